//! `CLIENT TRACKING` and keyspace notifications. `cluster --tracking --notifications` runs them under random faults.

use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::{Crash, Feature, Features, History, Plan};

use super::script::{Script, millis};
use super::subscribers::words;

/// Nodes 0 to 2 host the first shard, and 3 to 5 the second.
pub fn plan() -> Plan {
    super::resized_feeds::plan(2)
}

impl Script {
    pub fn tracker(&mut self, node: usize, options: &str) -> ConnectionId {
        let line = self.connect_raw(node);
        self.call(line, "HELLO 3");
        assert_eq!(self.call(line, format!("CLIENT TRACKING ON {options}").trim()), "OK");
        line
    }

    /// All that comes within so many milliseconds.
    pub fn heard_within(&mut self, line: ConnectionId, time: u64) -> Vec<String> {
        self.wait(time);
        self.take_raw(line).iter().map(|(_, reply)| words(reply)).collect()
    }

    pub fn call_at(&mut self, node: usize, command: &str) -> String {
        let line = self.connect_raw(node);
        self.call(line, command)
    }

    pub fn move_slot_of(&mut self, key: &str, giver: usize, taker: usize) {
        let slot = cluster::slot_of(key.as_bytes());
        assert_eq!(self.call_at(1, &format!("WB.MOVE START {giver} {taker} {slot}")), "OK");
        self.wait(3000);
    }
}

#[test]
fn a_reader_is_told_once_of_a_write_an_expiry_and_a_flush_and_of_nothing_else() {
    let mut script = Script::new(plan());
    let line = script.tracker(0, "");
    for key in [script.tag(0), script.tag(1)] {
        assert_eq!(script.call(line, &format!("GET {key}")), "Nil");
        script.call_at(2, &format!("SET {key}other 1"));
        assert_eq!(script.heard_within(line, 100), [""; 0]);
        script.call_at(2, &format!("SET {key} 1"));
        script.call_at(2, &format!("SET {key} 2 PX 1000"));
        assert_eq!(script.heard_within(line, 100), [format!("invalidate {key}")]);
        assert_eq!(script.call(line, &format!("GET {key}")), "2");
        assert_eq!(script.heard_within(line, 800), [""; 0]);
        assert_eq!(script.heard_within(line, 400), [format!("invalidate {key}")]);
    }
    script.call_at(2, "FLUSHALL");
    assert_eq!(script.heard_within(line, 100), ["invalidate Nil"]);
}

#[test]
fn a_writers_own_invalidation_comes_ahead_of_its_reply_unless_it_has_asked_for_none() {
    let mut script = Script::new(plan());
    let key = script.tag(1);
    for options in ["", "BCAST", "NOLOOP", "BCAST NOLOOP"] {
        let line = script.tracker(0, options);
        script.call(line, &format!("GET {key}"));
        script.send_raw(line, &[format!("SET {key} mine")]);
        if options.ends_with("NOLOOP") {
            assert_eq!(script.heard_within(line, 200), ["OK"]);
            script.call_at(0, &format!("SET {key} theirs"));
            assert_eq!(script.heard_within(line, 1), [format!("invalidate {key}")]);
        } else {
            assert_eq!(script.heard_within(line, 200), [&format!("invalidate {key}"), "OK"]);
        }
    }
}

#[test]
fn a_transaction_that_only_reads_takes_no_commit_and_misses_no_write() {
    let mut script = Script::new(Plan::new(2, 4));
    let (line, key) = (script.tracker(0, "OPTIN"), script.tag(1));
    for value in ["1", "2"] {
        script.call_at(3, &format!("SET {key} {value}"));
        let (began, miss) =
            (script.now(), format!("CLIENT CACHING YES;MULTI;PTTL {key};GET {key};EXEC"));
        script.send_raw(line, &Vec::from_iter(miss.split(';').map(String::from)));
        let mut heard = script.hear(line, if value == "1" { 5 } else { 6 });
        heard.retain(|it| !it.starts_with("invalidate"));
        assert_eq!(heard, ["OK", "OK", "QUEUED", "QUEUED", &format!("-1 {value}")]);
        assert!(script.now() < began + millis(30));
    }
}

#[test]
fn a_dead_shard_costs_only_the_copies_of_its_own_keys() {
    let mut script = Script::new(plan());
    let ([kept, lost], line) = ([0, 1].map(|it| script.tag(it)), script.tracker(0, ""));
    script.call(line, &format!("MGET {kept} {lost}"));
    (3..6).for_each(|node| script.crash(node, Crash::PowerLoss));
    assert_eq!(script.heard_within(line, 1500), [format!("invalidate {lost}")]);
    let late = script.tracker(0, "BCAST");
    script.call_at(1, &format!("SET {kept} 1"));
    for line in [line, late] {
        assert_eq!(script.heard_within(line, 100), [format!("invalidate {kept}")]);
    }
    (3..6).for_each(|node| script.start(node));
    assert_eq!(script.hear(late, 1), ["invalidate Nil"]);
}

/// What can come between a read and a write.
#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    /// The reply waits for another shard until the write has been applied.
    LateReply,
    Move,
    LostReplica,
}

/// Whether the reader is told after its reply.
pub fn is_told(plan: Plan, options: &str, mishap: Mishap) -> bool {
    let mut script = Script::new(plan);
    let ([other, key], line) = ([0, 1].map(|it| script.tag(it)), script.tracker(0, options));
    script.send_raw(line, &[format!("MGET {key} {other}")]);
    match mishap {
        Mishap::LateReply => {
            // The two share an envelope, whose news comes ahead of its outcomes.
            script.hear(line, 1);
            let commands = format!("MULTI;PING;GET {key}x;EXEC;SET {key}x 1");
            script.send_raw(line, &Vec::from_iter(commands.split(';').map(String::from)));
        }
        Mishap::Move => script.move_slot_of(&key, 1, 0),
        Mishap::LostReplica => {
            script.wait(100);
            script.crash(3, Crash::Kill);
        }
    }
    if !matches!(mishap, Mishap::LateReply) {
        assert_eq!(script.call_at(1, &format!("SET {key} 1")), "OK");
    }
    script.heard_within(line, 1000).last().is_some_and(|it| it.starts_with("invalidate"))
}

#[test]
fn no_mishap_keeps_a_reader_from_being_told() {
    for mishap in [Mishap::LateReply, Mishap::Move, Mishap::LostReplica] {
        assert!(is_told(plan(), "", mishap) && is_told(plan(), "BCAST", mishap), "{mishap:?}");
    }
}

#[test]
fn the_setting_reaches_a_shard_that_was_down_and_a_new_one_and_outlasts_a_restart() {
    let mut script = Script::new(plan());
    (3..6).for_each(|node| script.crash(node, Crash::Kill));
    assert!((0..3).any(|_| script.call_at(0, "CONFIG SET notify-keyspace-events Ex") == "OK"));
    (0..3).for_each(|node| script.crash(node, Crash::PowerLoss));
    (0..6).for_each(|node| script.start(node));
    script.wait_until_whole().unwrap();
    script.add_shard(vec![6, 7, 8]);
    (0..6).for_each(|node| assert!(script.reload(node)));
    for node in 6..9 {
        script.install_file(node);
        script.start(node);
    }
    script.wait(8000);
    script.move_slot_of(&script.tag(0), 0, 2);
    let line = script.subscriber(7, "subscribe", &["__keyevent@0__:expired".into()]);
    for key in [script.tag(0), script.tag(1)] {
        assert_eq!(script.call_at(2, &format!("SET {key} 1 PX 5000")), "OK");
        assert_eq!(script.heard_within(line, 4900), [""; 0]);
        assert_eq!(
            script.heard_within(line, 400),
            [format!("message __keyevent@0__:expired {key}")]
        );
    }
    assert_eq!(script.call_at(8, "CONFIG GET notify-keyspace-events"), "notify-keyspace-events xE");
}

#[test]
fn the_judge_finds_each_flaw() {
    let alter =
        |plan: &mut Plan| Features::from([Feature::Tracking, Feature::Notifications]).add_to(plan);
    let world = adversary::play_altered(1, Some(Weather::Calm), false, alter).unwrap();
    let expect = |complaint: &str, plant: &dyn Fn(&mut History)| {
        let mut history = world.history.clone();
        plant(&mut history);
        let verdict = judge_history(&history, world.plan()).map(drop);
        assert!(format!("{verdict:?}").contains(complaint), "{complaint}: {verdict:?}");
    };
    expect("Ok(())", &|_| {});
    expect("was kept", &|it| {
        (it.copies[0].outdated, it.copies[0].invalidated) = (Some(it.copies[0].made), None)
    });
    expect("missing", &|it| it.sessions.listeners[0].events.retain(|it| it.1 != 20));
    expect("repeated", &|it| it.sessions.listeners[0].events.extend_from_within(..1));
    expect("too early", &|it| it.sessions.sessions.iter_mut().for_each(|it| it.life *= 10));
}

#[test]
fn a_write_across_shards_invalidates_each_key_and_has_each_event_once() {
    let mut script = Script::new(plan());
    let [a, b] = [0, 1].map(|shard| script.tag(shard));
    script.call_at(2, "CONFIG SET notify-keyspace-events KAn");
    let (line, listener) =
        (script.tracker(0, ""), script.subscriber(4, "psubscribe", &["*".into()]));
    for (command, events) in [
        (format!("MSET {a} 1 {b} 2"), vec![(&a, "new"), (&a, "set"), (&b, "new"), (&b, "set")]),
        (format!("RENAME {a} {b}"), vec![(&a, "rename_from"), (&b, "new"), (&b, "rename_to")]),
        (format!("RENAME {b} {a}"), vec![(&b, "rename_from"), (&a, "new"), (&a, "rename_to")]),
    ] {
        script.call(line, &format!("MGET {a} {b}"));
        assert_eq!(script.call_at(2, &command), "OK");
        let told = Vec::from_iter([&a, &b].map(|key| format!("invalidate {key}")));
        let events =
            events.iter().map(|(key, name)| format!("pmessage * __keyspace@0__:{key} {name}"));
        for (line, mut wanted) in [(line, told), (listener, events.collect())] {
            let mut heard = script.heard_within(line, 300);
            [&mut heard, &mut wanted].into_iter().for_each(|it| it.sort());
            assert_eq!(heard, wanted, "{command}");
        }
    }
}

#[test]
fn a_reader_of_a_hash_is_told_when_a_field_expires() {
    let mut script = Script::new(plan());
    let line = script.tracker(0, "");
    script.call_at(2, "HSET h stays 1");
    script.call_at(2, "HSETEX h PX 1000 FIELDS 1 ends 2");
    assert_eq!(script.call(line, "HGET h ends"), "2");
    assert_eq!(script.heard_within(line, 800), [""; 0]);
    assert_eq!(script.heard_within(line, 400), ["invalidate h"]);
}

#[test]
fn a_reader_does_not_wait_for_the_sweep_of_very_many_other_keys() {
    let mut script = Script::new(plan());
    let (line, key) = (script.tracker(0, ""), script.tag(0));
    let follower = script.tracker(0, "BCAST PREFIX other");
    script.call_at(2, &format!("SET {key} 1 PX 5000"));
    let end = script.call_at(2, &format!("PEXPIRETIME {key}"));
    let fill = "for\ti=1,1e4\tdo\tredis.call('set',KEYS[1]..i,1,'pxat',ARGV[1]-1)\tend";
    for round in 0..6 {
        assert_eq!(script.call_at(2, &format!("EVAL {fill} 1 {key}{round}: {end}")), "Nil");
    }
    let left: u64 = script.call(line, &format!("PTTL {key}")).parse().unwrap();
    script.wait(left - 100);
    assert_eq!(script.call(line, &format!("GET {key}")), "1");
    assert_eq!(script.heard_within(line, 350), [format!("invalidate {key}")]);
    assert!(script.heard_within(follower, 2000).contains(&"invalidate Nil".into()));
    assert_eq!(script.heard_within(line, 1), [""; 0], "only prefixes wait for the sweep");
}
