//! Backups of slots that are moving or have moved, restored whole or a shard at a time.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use cluster::SlotSet;
use lab::Client;
use lab::local::{REGIONS, key_in_shard};
use resp::Reply;

use super::rig::*;
use crate::common::{TestCluster, call, eventually, text};

/// A client whose commands wait out any slowness of the machine that runs the test.
pub fn patient(cluster: &TestCluster, target: &str) -> Client {
    let mut client = cluster.client(target);
    assert_eq!(call(&mut client, "WB.HOLD 60000"), Reply::OK);
    client
}

fn elements(reply: Reply) -> Vec<Reply> {
    let Reply::Array(elements) = reply else { panic!("{reply:?}") };
    elements
}

pub fn status(client: &mut Client, shard: usize, field: &str) -> String {
    let words = elements(call(client, &format!("WB.MOVE STATUS {shard}")));
    text(&words.chunks(2).find(|pair| text(&pair[0]) == field).unwrap()[1])
}

pub fn begin_move(client: &mut Client, words: &str) {
    let start = format!("WB.MOVE START {words}");
    eventually(words, || (call(client, &start) == Reply::OK).then_some(()));
}

pub fn await_idle(client: &mut Client, shard: usize) {
    eventually("a move to end", || (status(client, shard, "phase") == "idle").then_some(()));
}

pub fn complete_move(client: &mut Client, giver: usize, taker: usize, slots: &str) {
    begin_move(client, &format!("{giver} {taker} {slots}"));
    await_idle(client, giver);
    assert_eq!(status(client, giver, "last"), "done");
}

pub fn assert_one_owner_each(client: &mut Client, shards: usize) {
    let mut all = SlotSet::default();
    (0..shards).for_each(|shard| await_idle(client, shard));
    for shard in 0..shards {
        let owned: SlotSet = status(client, shard, "owns").parse().unwrap();
        assert!(all.is_disjoint(&owned), "shard {shard} owns {owned}, and others {all}");
        all = all.union(&owned);
    }
    assert_eq!(all, SlotSet::all());
}

pub fn back_up(cluster: &TestCluster, name: &str) -> PathBuf {
    let to = cluster.dir().join(name);
    succeeds(waybill("backup", &cluster.config_path(), "eu-0", &format!("--to {}", to.display())));
    to
}

pub fn restore(cluster: &TestCluster, node: &str, from: &Path, rest: &str) -> Command {
    let rest = format!("--replace --from {} {rest}", from.display());
    waybill("restore", &cluster.config_path(), node, &rest)
}

pub fn nodes_of(shard: usize) -> [String; 4] {
    REGIONS.map(|region| format!("{region}-{shard}"))
}

pub fn kill_shard(cluster: &TestCluster, shard: usize) {
    nodes_of(shard).iter().for_each(|node| cluster.kill(node).unwrap());
}

pub fn restore_shard(cluster: &TestCluster, shard: usize, from: &Path, rest: &str) {
    thread::scope(|scope| {
        for node in nodes_of(shard) {
            scope.spawn(move || succeeds(restore(cluster, &node, from, rest)));
        }
    });
}

pub fn start_shard(cluster: &TestCluster, shard: usize) {
    nodes_of(shard).iter().for_each(|node| start_again(cluster, node));
}

/// Slots 0 to 8191 have the tag `{b}`, and database 1 is on the same shard.
const HALF: &str = "0-8191,16384-17407";

#[test]
fn a_backup_of_moving_slots_is_one_point_of_the_order_in_any_number_of_shards() {
    let (old, done) = (start(2, ""), AtomicBool::new(false));
    let mut admin = patient(&old, "eu-0");
    fill(&old, "eu", 0..500);
    let typed = [
        ("HSET {b}hash a 1", "HGETALL {b}hash"),
        ("SADD {b}set a", "SMEMBERS {b}set"),
        ("ZADD {b}zset 1.5 a", "ZRANGE {b}zset 0 -1 WITHSCORES"),
        ("XADD {b}stream 1-1 a b", "XRANGE {b}stream - +"),
        ("SET {b}brief 1 EX 9000", "PEXPIRETIME {b}brief"),
        ("WB.ONCE id INCR {b}once", "WB.ONCE id INCR {b}once"),
        ("WB.ONCE {b}id INCR {a}once", "WB.ONCE {b}id INCR {a}once"),
    ];
    let read_all = |client: &mut Client| {
        let mut replies = Vec::new();
        for database in [1, 2, 0] {
            call(client, &format!("SELECT {database}"));
            replies.extend(typed.map(|(_, read)| call(client, read)));
        }
        replies
    };
    for database in [1, 2, 0] {
        call(&mut admin, &format!("SELECT {database}"));
        typed.iter().for_each(|(write, _)| assert!(!call(&mut admin, write).is_error()));
    }
    let expected = read_all(&mut admin);
    let sha = text(&admin.call(&["SCRIPT", "LOAD", "return 7"]).unwrap());
    let library = "#!lua name=a\nredis.register_function('eight', function() return 8 end)";
    assert_eq!(admin.call(&["FUNCTION", "LOAD", library]).unwrap(), Reply::bulk("a"));
    let counters = [0, 1, 2].map(|shard| key_in_shard("counter", shard, 3));

    // The slots go to and fro while backups are taken.
    let backups = thread::scope(|scope| {
        scope.spawn(|| {
            let mut client = patient(&old, "ap-0");
            for (step, key) in counters.iter().cycle().enumerate() {
                assert_eq!(call(&mut client, &format!("SET {key} {}", step / 3)), Reply::OK);
                if done.load(Relaxed) {
                    return;
                }
            }
        });
        scope.spawn(|| {
            for (giver, taker) in [(0, 1), (1, 0)].into_iter().cycle() {
                complete_move(&mut admin, giver, taker, HALF);
                if done.load(Relaxed) {
                    return;
                }
            }
        });
        let backups = scope.spawn(|| ["first", "second"].map(|name| back_up(&old, name))).join();
        done.store(true, Relaxed);
        backups.unwrap()
    });
    old.kill("all").unwrap();

    for (backup, shards) in backups.iter().zip([3, 1]) {
        let new = start(shards, "");
        new.kill("all").unwrap();
        (0..shards).for_each(|shard| restore_shard(&new, shard, backup, ""));
        new.start("all").unwrap();
        new.wait_ready("all").unwrap();
        let mut client = patient(&new, "us-west");
        assert_one_owner_each(&mut client, shards);
        assert_has(&mut client, 0..500);
        assert_eq!(read_all(&mut client), expected);
        // An id that was forgotten would give the same reply, but count again.
        for key in ["{a}once", "{b}once"] {
            assert_eq!(text(&call(&mut client, &format!("GET {key}"))), "1");
        }
        let count = |key| text(&call(&mut client, &format!("GET {key}"))).parse::<i64>().unwrap();
        let [a, b, c] = counters.each_ref().map(count);
        assert!(a >= b && b >= c && c >= a - 1, "the cluster was never at {a}, {b}, {c}");
        for key in &counters {
            assert_eq!(call(&mut client, &format!("EVALSHA {sha} 1 {key}")), Reply::Integer(7));
            assert_eq!(call(&mut client, &format!("FCALL eight 1 {key}")), Reply::Integer(8));
        }
        let keys = BTreeSet::from_iter(elements(call(&mut client, "KEYS *")).iter().map(text));
        assert_eq!(call(&mut client, "DBSIZE"), Reply::Integer(keys.len() as i64));
        new.assert_replicas_agree();
    }
}

/// Slots 3300 (`b`) and 7365 (`c`) change places after the backup, and a third move is under way.
#[test]
fn some_shards_are_restored_with_the_slots_that_the_running_ones_do_not_own() {
    let cluster = start(3, "");
    // This gateway runs throughout.
    let mut admin = patient(&cluster, "eu-2");
    fill(&cluster, "eu", 0..500);
    let set_both = |client: &mut Client, value| {
        for key in ["c", "b"] {
            assert_eq!(call(client, &format!("SET {key} {value}")), Reply::OK);
        }
    };
    set_both(&mut admin, "saved");
    let saved = back_up(&cluster, "saved");

    let survivor = cluster.dir().join("survivor");
    cluster.kill("ap-0").unwrap();
    let rest = format!("--shard 0 --to {}", survivor.display());
    succeeds(waybill("recover", &cluster.config_path(), "ap-0", &rest));
    start_again(&cluster, "ap-0");

    complete_move(&mut admin, 0, 1, "3300");
    complete_move(&mut admin, 1, 0, "7365");
    set_both(&mut admin, "later");
    // More than a parcel, in slot 3168, so that this move cannot end.
    assert_eq!(call(&mut admin, &format!("SET f {}", "x".repeat(300 << 10))), Reply::OK);
    begin_move(&mut admin, "0 1 0-3299 PACE 1");
    eventually("the copy to begin", || {
        (status(&mut admin, 0, "copied_bytes") != "0").then_some(())
    });
    kill_shard(&cluster, 0);

    thread::scope(|scope| {
        let refuses = |node, from: &Path, rest, reason| {
            let command = restore(&cluster, node, from, rest);
            scope.spawn(move || is_refused(command, reason));
        };
        refuses("eu-0", &saved, "", "shard 1 is running, and its slots have moved");
        refuses("us-west-0", &saved, "--shard 0,1", "shard 1 is running. Stop all its nodes");
        refuses("ap-0", &survivor, "--shard 0", "must own slots 7365, which");
    });
    restore_shard(&cluster, 0, &saved, "--shard 0");
    start_shard(&cluster, 0);
    assert_one_owner_each(&mut admin, 3);
    assert_eq!(["GET c", "GET b"].map(|get| text(&call(&mut admin, get))), ["saved", "later"]);
    assert_has(&mut admin, 0..500);
    complete_move(&mut admin, 0, 1, "0-3299");
    assert_has(&mut admin, 0..500);

    // Two shards are lost, and each has one survivor.
    set_both(&mut admin, "last");
    // These reads are answered by the region's own replicas, which therefore have the writes.
    for (node, key) in [("eu-0", "c"), ("eu-1", "b")] {
        assert_eq!(text(&call(&mut patient(&cluster, node), &format!("GET {key}"))), "last");
    }
    let both = cluster.dir().join("both");
    (0..2).for_each(|shard| kill_shard(&cluster, shard));
    std::fs::create_dir(&both).unwrap();
    for shard in 0..2 {
        let to = cluster.dir().join(format!("survivor-{shard}"));
        let rest = format!("--shard {shard} --to {}", to.display());
        succeeds(waybill("recover", &cluster.config_path(), &format!("eu-{shard}"), &rest));
        for file in std::fs::read_dir(to).unwrap().map(Result::unwrap) {
            std::fs::rename(file.path(), both.join(file.file_name())).unwrap();
        }
    }
    // Each slot stays with its last owner, whichever shard had it in the backup.
    for (from, value) in [(&both, "last"), (&saved, "saved")] {
        (0..2).for_each(|shard| kill_shard(&cluster, shard));
        (0..2).for_each(|shard| restore_shard(&cluster, shard, from, "--shard 0,1"));
        start_again(&cluster, "all");
        assert_one_owner_each(&mut admin, 3);
        assert_eq!(["GET c", "GET b"].map(|get| text(&call(&mut admin, get))), [value; 2]);
        assert_has(&mut admin, 0..500);
    }
    cluster.assert_replicas_agree();
}
