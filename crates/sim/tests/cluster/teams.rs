//! Teams that share a cluster: one floods it, and a cap or a share keeps the others from feeling that.

use std::ops::Range;
use std::time::Duration;

use cluster::{Database, DatabaseCaps};
use resp::Reply;
use waybill_sim::seeds::sweep;
use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::teams::user;
use waybill_sim::system::{Crash, Feature, Features, Plan, adversary};

use super::script::{Script, millis, write};

const MIB: usize = 1 << 20;

/// The meter counts about 20 ms for it. It writes, so every replica runs it.
const COSTLY: &str = "EVAL for\ti=1,4e6\tdo\tend\treturn\tredis.call('INCR',KEYS[1]) 1 report";

fn third() -> Database {
    Database::new(3).unwrap()
}

fn cap(bytes: usize) -> DatabaseCaps {
    [(third(), bytes)].into()
}

/// The judged clients are `dispatch`, in database 0.
fn plan(base: Plan, percent: Option<f64>, database_caps: DatabaseCaps) -> Plan {
    Plan { users: vec![user("dispatch", None), user("reports", percent)], database_caps, ..base }
}

/// A connection of `reports` in its own database, which the judge does not see.
fn join(script: &mut Script, node: usize) -> ConnectionId {
    let connection = script.connect_as(node, "reports");
    assert_eq!(ask(script, connection, "SELECT 3"), "ok");
    connection
}

/// The text of each error, and `ok` for any other reply.
fn collect(script: &mut Script, connection: ConnectionId) -> Vec<String> {
    assert!(script.run_until(millis(60_000), |it| it.unanswered(connection) == 0).unwrap());
    let text =
        |(_, reply)| if let Reply::Error(text) = reply { text.to_string() } else { "ok".into() };
    script.take_raw(connection).into_iter().map(text).collect()
}

fn ask(script: &mut Script, connection: ConnectionId, command: &str) -> String {
    script.send_raw(connection, &[command.into()]);
    collect(script, connection).remove(0)
}

fn sets(prefix: &str, numbers: Range<usize>) -> Vec<String> {
    numbers.map(|it| format!("SET {prefix}{it} {}", "x".repeat(10_000))).collect()
}

/// Writes until the database is at its cap.
fn fill(script: &mut Script, connection: ConnectionId) {
    for round in 0..100 {
        script.send_raw(connection, &sets("data", round * 20..(round + 1) * 20));
        if let Some(error) = collect(script, connection).iter().find(|it| *it != "ok") {
            return assert!(
                error.starts_with("OOM") && error.contains("Database 3 is at its cap"),
                "{error}"
            );
        }
    }
    panic!("the cap has not held");
}

/// The judge follows only its own clients, so these scenes compare the replicas instead.
fn end(mut script: Script) {
    script.wait(1000);
    script.compare_states().unwrap();
}

#[test]
fn a_full_database_refuses_only_what_would_add_to_it() {
    let script =
        &mut Script::new(plan(Plan { max_memory: 8 * MIB, ..Plan::new(1, 4) }, None, cap(MIB)));
    let (dispatch, [near, far]) = (script.client(0), [0, 3].map(|node| join(script, node)));
    assert_eq!(ask(script, near, "RPUSH jobs a b c"), "ok");
    fill(script, near);
    assert!(script.database_bytes(third()) < 2 * MIB);

    let script_of = |call: &str| format!("EVAL return\tredis.call({call}) 0");
    for refused in ["SET more 1", "WB.ONCE id RPUSH jobs d", &script_of("'SET','more',1")] {
        assert!(ask(script, far, refused).starts_with("OOM"), "{refused}");
    }
    for passing in
        ["GET data0", "LPOP jobs", "BLMOVE jobs taken LEFT LEFT 1", &script_of("'LPOP','jobs'")]
    {
        assert_eq!(ask(script, far, passing), "ok", "{passing}");
    }
    assert_eq!(script.ask(dispatch, write("RPUSH {0}q job")), "1");

    script.send_raw(far, &Vec::from_iter((0..60).map(|it| format!("DEL data{it}"))));
    assert_eq!(collect(script, far), ["ok"; 60]);
    script.wait(300);
    assert_eq!(ask(script, near, "SET more 1"), "ok");
}

/// They are all ordered before any gateway hears that the database is full.
#[test]
fn short_commands_that_add_megabytes_stop_at_the_hard_limit() {
    let grows: [fn(usize) -> String; 2] = [
        |it| format!("SETRANGE key{it} 1000000 x"),
        |it| format!("EVAL return\tredis.call('SETRANGE','key{it}',1000000,'x') 0"),
    ];
    for grow in grows {
        let mut script =
            Script::new(plan(Plan { max_memory: 16 * MIB, ..Plan::new(1, 4) }, None, cap(MIB)));
        let (dispatch, flooder) = (script.client(1), join(&mut script, 0));
        script.send_raw(flooder, &Vec::from_iter((0..40).map(grow)));
        let replies = collect(&mut script, flooder);
        assert!(
            replies[0] == "ok" && replies[3..].iter().all(|it| it.starts_with("OOM")),
            "{replies:?}"
        );
        assert!(script.database_bytes(third()) < 4 * MIB);
        assert_eq!(script.ask(dispatch, write("RPUSH {0}q job")), "1");
        end(script);
    }
}

#[test]
fn a_capped_cache_evicts_its_own_keys_and_no_others() {
    let cache = cluster::Cache { keys: vec!["page*".into()], databases: None };
    let mut script = Script::new(plan(Plan { cache, ..Plan::new(1, 4) }, None, cap(MIB)));
    let (other, writers) =
        (script.connect_as(1, "dispatch"), [0, 2].map(|node| join(&mut script, node)));
    script.send_raw(other, &sets("page", 0..50));
    assert_eq!(ask(&mut script, writers[0], "RPUSH page-queue job"), "ok");
    for round in 0..12 {
        for writer in writers {
            script.send_raw(writer, &sets(&format!("page{writer}-"), round * 40..(round + 1) * 40));
        }
        writers.iter().for_each(|&writer| assert_eq!(collect(&mut script, writer), ["ok"; 40]));
    }
    script.wait(3000);
    assert!((MIB * 3 / 4..MIB).contains(&script.database_bytes(third())));
    assert!(script.database_bytes(Database::ZERO) > 50 * 10_000);
    script.send_raw(writers[0], &["LLEN page-queue".into()]);
    script.wait(500);
    assert_eq!(script.take_raw(writers[0])[0].1, Reply::Integer(1));

    fill(&mut script, writers[0]);
    end(script);
}

#[test]
fn a_cap_follows_its_database_through_a_move_a_restore_and_a_reload() {
    let mut script = Script::new(plan(Plan::new(2, 3), None, cap(MIB)));
    let flooder = join(&mut script, 0);
    fill(&mut script, flooder);
    let (slots, bytes) = (third().slots(), script.database_bytes(third()));
    let has_it = |world: &waybill_sim::system::World, shard| {
        world.freshest(shard).is_some_and(|it| it.owned_slots().contains(slots.start))
    };
    let from = usize::from(has_it(&script, 1));
    let start = format!("WB.MOVE START {from} {} {}-{}", 1 - from, slots.start, slots.end - 1);
    let operator = script.connect_as(0, "dispatch");
    assert_eq!(ask(&mut script, operator, &start), "ok");
    assert!(script.run_until(millis(60_000), |it| has_it(it, 1 - from)).unwrap());
    script.wait(5000);
    assert!(ask(&mut script, flooder, "SET more 1").contains("at its cap"));
    assert_eq!(script.freshest(from).unwrap().databases().map(|it| it.bytes).sum::<usize>(), 0);

    script.stop_shard(1 - from);
    let disks = script.copy_shard(1 - from);
    script.put_in(disks);
    script.start_shard(1 - from);
    script.wait_until_whole().unwrap();
    script.wait(3000);
    let flooder = join(&mut script, 1);
    assert_eq!(script.database_bytes(third()), bytes);
    assert!(ask(&mut script, flooder, "SET more 1").contains("at its cap"));

    for (caps, expected) in
        [(cap(4 * MIB), "ok"), (cap(MIB / 2), "OOM"), (DatabaseCaps::new(), "ok")]
    {
        let users = script.plan().users.clone();
        script.set_caps(users, caps);
        script.wait(300);
        assert!(ask(&mut script, flooder, "SET more 1").starts_with(expected));
    }
    end(script);
}

fn work_of_reports(script: &Script) -> Duration {
    Duration::from_nanos(script.accounts("reports").map(|it| it.work).sum())
}

/// Keeps each connection busy with the command for so many rounds of a judged write. Returns the share of that
/// time which `reports` has had, and the slowest of those writes.
fn flood(
    script: &mut Script,
    flooders: &[ConnectionId],
    command: &str,
    rounds: usize,
) -> (f64, Duration) {
    let (dispatch, mut slowest) = (script.client(0), Duration::ZERO);
    let (began, before) = (script.now(), work_of_reports(script));
    for _ in 0..rounds {
        let calls = script.send(dispatch, vec![write("APPEND {0}a x")]);
        while script.unanswered(dispatch) > 0 {
            for &flooder in flooders {
                if script.unanswered(flooder) == 0 {
                    script.send_raw(flooder, &[command.into()]);
                }
            }
            script.wait(2);
        }
        slowest = slowest.max(script.finish(calls));
    }
    ((work_of_reports(script) - before).div_duration_f64(script.now() - began), slowest)
}

#[test]
fn scripts_through_every_region_get_one_share_together() {
    let run = |percent| {
        let script = &mut Script::new(plan(Plan::finite(1, 4), percent, DatabaseCaps::new()));
        let flooders = Vec::from_iter((0..16).map(|it| join(script, it % 4)));
        let (_, calm) = flood(script, &[], COSTLY, 5);
        flood(script, &flooders, COSTLY, 30);
        let (share, slowest) = flood(script, &flooders, COSTLY, 60);
        println!(
            "{percent:?}: {share:.3} of the shard; writes take {slowest:?}, and {calm:?} when calm"
        );
        (share, slowest - calm)
    };
    let (free, capped) = (run(None), run(Some(5.0)));
    assert!(free.0 > 0.3, "{free:?}");
    assert!((0.04..0.06).contains(&capped.0) && capped.1 < millis(30), "{capped:?}");
}

#[test]
fn costly_reads_get_the_share_too_whichever_node_answers_them() {
    for node in [0, 4] {
        let script = &mut Script::new(plan(Plan::new(2, 4), Some(2.0), DatabaseCaps::new()));
        let flooders = [(); 4].map(|()| join(script, node));
        let items = String::from_iter((0..20_000).map(|it| format!(" {it}")));
        assert_eq!(ask(script, flooders[0], &format!("RPUSH long{items}")), "ok");
        flood(script, &flooders, "LPOS long absent", 5);
        let (share, _) = flood(script, &flooders, "LPOS long absent", 40);
        assert!((0.012..0.024).contains(&share), "{share} through n{node}");
    }
}

#[test]
fn a_bulk_load_is_slowed_to_its_share_and_gets_no_error() {
    let mut script = Script::new(plan(Plan::new(1, 4), Some(0.5), DatabaseCaps::new()));
    let (loader, began) = (join(&mut script, 0), script.now());
    script.send_raw(loader, &sets("data", 0..600));
    assert_eq!(collect(&mut script, loader), ["ok"; 600]);
    let share = work_of_reports(&script).div_duration_f64(script.now() - began);
    assert!((0.004..0.0055).contains(&share), "{share}");
    end(script);
}

#[test]
fn a_user_in_debt_can_pop_and_delete_and_a_reload_ends_its_wait() {
    let mut script = Script::new(plan(Plan::new(1, 4), Some(0.05), DatabaseCaps::new()));
    let [near, far, held] = [0, 3, 0].map(|node| join(&mut script, node));
    for command in ["RPUSH jobs a b", "SET old 1", COSTLY] {
        assert_eq!(ask(&mut script, near, command), "ok");
    }
    // A gateway hears of the debt with the first command that it lets through.
    assert_eq!(ask(&mut script, far, "SET first 1"), "ok");
    for connection in [near, far] {
        for refused in ["SET more 1", "GET old", COSTLY] {
            let began = script.now();
            assert!(ask(&mut script, connection, refused).contains("work_share"), "{refused}");
            assert!(script.now() - began < millis(1500));
        }
        for passing in ["PING", "LPOP jobs", "DEL old", "FLUSHDB"] {
            assert_eq!(ask(&mut script, connection, passing), "ok", "{passing}");
        }
    }
    assert_eq!(ask(&mut script, held, "WB.HOLD 20000"), "ok");
    script.send_raw(held, &["SET more 1".into()]);
    script.wait(3000);
    assert_eq!(script.unanswered(held), 1);
    script.set_caps(vec![user("dispatch", None), user("reports", Some(50.0))], DatabaseCaps::new());
    script.wait(500);
    assert_eq!((script.unanswered(held), collect(&mut script, held)), (0, vec!["ok".into()]));
    end(script);
}

/// A script that takes a job as a scheduler does.
const TAKE: &str = "EVAL return\tredis.call('LPOP',KEYS[1]) 1 due";

/// `reports` takes a job at node 0 and uses up its share. Its push, on another connection, has then waited for 10 s.
fn slowed_scheduler(take: &str) -> (Script, ConnectionId) {
    let mut script = Script::new(plan(Plan::new(1, 4), Some(0.05), DatabaseCaps::new()));
    let [taker, pusher] = [(); 2].map(|()| join(&mut script, 0));
    assert_eq!(ask(&mut script, pusher, "WB.HOLD 600000"), "ok");
    for command in ["RPUSH due job", take, COSTLY] {
        assert_eq!(ask(&mut script, taker, command), "ok");
    }
    script.send_raw(pusher, &["GET report".into(), "RPUSH ready job".into()]);
    script.wait(10_000);
    assert_eq!(script.unanswered(pusher), 2);
    (script, pusher)
}

fn ask_of_team(script: &mut Script, command: &str) -> Reply {
    let operator = script.connect_as(1, "dispatch");
    script.send_raw(operator, &["SELECT 3".into(), command.into()]);
    assert!(script.run_until(millis(10_000), |it| it.unanswered(operator) == 0).unwrap());
    script.take_raw(operator).remove(1).1
}

#[test]
fn a_job_whose_push_is_slowed_is_listed_if_its_node_dies() {
    let (mut script, _) = slowed_scheduler(TAKE);
    script.crash(0, Crash::Kill);
    script.wait(5000);
    script.start(0);
    assert!(script.run_until(millis(90_000), |it| it.unclaimed(1) == 1).unwrap());
    end(script);
}

#[test]
fn a_stopping_node_runs_a_push_that_is_slowed() {
    for take in [TAKE, "LPOP due"] {
        let (mut script, _) = slowed_scheduler(take);
        script.leave(0);
        assert!(script.run_until(millis(10_000), |it| !it.is_up(0)).unwrap());
        assert_eq!(ask_of_team(&mut script, "LLEN ready"), Reply::Integer(1), "{take}");
        assert_eq!(script.unclaimed(1), 0);
        end(script);
    }
}

#[test]
fn a_node_says_that_a_slowed_write_waits() {
    let (mut script, pusher) = slowed_scheduler(TAKE);
    assert!(script.has_waiting_writes(0));
    assert_eq!(collect(&mut script, pusher), ["ok"; 2]);
    assert!(!script.has_waiting_writes(0));
    end(script);
}

#[test]
fn a_slowed_team_keeps_no_receipt_of_another_open() {
    let (mut script, pusher) = slowed_scheduler("LPOP due");
    let other = script.connect_as(0, "dispatch");
    for command in ["RPUSH due job", TAKE] {
        assert_eq!(ask(&mut script, other, command), "ok");
    }
    script.wait(6000);
    assert_eq!(script.unanswered(pusher), 2);
    script.crash(0, Crash::Kill);
    script.wait(5000);
    script.start(0);
    assert!(!script.run_until(millis(90_000), |it| it.unclaimed(1) > 0).unwrap());
    end(script);
}

fn keep_their_promises(seeds: Range<u64>, features: Features) {
    let mut slowed = 0;
    let run = |seed| adversary::run_with(seed, None, false, features);
    let note =
        |(_, exercised): (_, Features)| slowed += usize::from(exercised.contains(Feature::Teams));
    if let Err((seed, violation)) = sweep(seeds, crate::threads(), run, note) {
        panic!("seed {seed} breaks {violation}");
    }
    assert!(slowed > 0, "no run has slowed a command");
}

#[test]
fn caps_and_shares_break_no_promise_in_a_storm() {
    keep_their_promises(0..8, [Feature::Teams, Feature::Scripts, Feature::Gateways].into());
}

#[test]
fn nor_do_they_while_slots_move_and_keys_are_evicted() {
    let features = [Feature::Teams, Feature::Moves, Feature::Eviction, Feature::Crossings];
    keep_their_promises(20..26, features.into());
}
