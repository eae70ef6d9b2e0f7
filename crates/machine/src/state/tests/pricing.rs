//! Requests whose charge must follow their real work, in either direction.

use super::refusing::{ADMIN, script};
use super::*;

fn with_default_limit() -> Rig {
    Rig { long_work: Some(1_250_000_000), ..Rig::new() }
}

fn run_all(rig: &mut Rig, lines: impl Iterator<Item = String>) {
    for ops in Vec::from_iter(lines.map(|it| command(&it))).chunks(500) {
        rig.time += Duration::from_millis(100);
        let outcomes = rig.send(1, ops);
        assert!(outcomes.iter().all(|it| it.0 != Outcome::Void && !it.1.is_error()));
    }
}

#[test]
fn a_request_that_is_refused_before_it_works_delays_no_other() {
    let mut rig = with_default_limit();
    let line = format!("hsetex x:200000 ex 100 fields 10000{}", numbered("f", 20_000));
    (0..5).for_each(|_| assert_error(rig.run(&line), "TOOCOSTLY "));
    assert_eq!(rig.state.costly, CostlyCounts { long: 0, refused: 5, put_off: 0 });
}

#[test]
fn edits_of_long_strings_pay_for_one_copy_of_each_unless_they_are_shared_again() {
    let mut rig = with_default_limit();
    rig.run_op(multi(["setbit day 10000000 1", "setbit week 10000000 1"]));
    let round = ["setrange day 7 a", "append week a", "set last 1", "rename last first"];
    assert!(!rig.run_op(multi(round.repeat(2100))).is_error());
    assert!(rig.state.last_work() < WORK_MAX);
    let copying = ["setrange day 7 a", "copy day old replace"];
    assert_error(rig.run_op(multi(copying.repeat(2100))), "EXECABORT ");
}

#[test]
fn lcs_takes_the_strings_that_redis_takes() {
    let mut rig = with_default_limit();
    rig.run("mset a x:11000 b x:12000");
    assert_eq!(rig.run("lcs a b len"), Reply::Integer(11_000));
    assert_error(rig.run("lcs b b len"), "ERR Insufficient memory");
}

#[test]
fn pending_entries_are_charged_for_the_stored_names_that_are_looked_up() {
    for (group, owner, line) in [
        ("x:100000", "c", "xtrim s maxlen 0 delref"),
        ("x:100000", "c", "xdelex s delref ids 3 1 2 3"),
        ("g", "x:100000", "xautoclaim s g other 0 0 justid"),
        ("g", "x:100000", "xclaim s g other 0 1 2 3 justid"),
        ("g", "x:100000", "xreadgroup group g other claim 0 streams s >"),
        ("g", "x:100000", "xack s g 1 2 3"),
        ("g", "x:100000", "xnack s g fail ids 3 1 2 3"),
    ] {
        let mut rig = Rig::new();
        run_all(&mut rig, (1..4).map(|id| format!("xadd s {id} f v")));
        rig.run(&format!("xgroup create s {group} 0"));
        rig.run(&format!("xreadgroup group {group} {owner} streams s >"));
        assert!(!rig.run(line).is_error());
        assert!(rig.state.last_metered() > 290_000, "{line}");
    }
}

#[test]
fn an_add_trims_an_acknowledged_entry_behind_many_pending_ones() {
    let mut rig = Rig::new();
    run_all(&mut rig, (1..=30_000).map(|id| format!("xadd s {id} f v")));
    run_all(&mut rig, (0..2).map(|group| format!("xgroup create s g{group} $")));
    run_all(&mut rig, (1..29_999).map(|id| format!("xclaim s g{} c 0 {id} force justid", id % 2)));
    rig.run("xadd s acked maxlen 30000 30001 f v");
    assert_eq!(rig.read("xlen s"), Reply::Integer(30_000));
    assert_eq!(rig.read("xrange s 29999 29999"), Reply::Array(Vec::new()));
}

/// Each of 500 groups of the streams `a` and `b` has a consumer that waits for both.
fn with_waiting_groups() -> Rig {
    let mut rig = with_default_limit();
    let lines = (0..500).flat_map(|group| {
        [
            format!("xgroup create a g{group} $ mkstream"),
            format!("xgroup create b g{group} $ mkstream"),
            format!("xreadgroup group g{group} c block 0 claim 99999 streams a b > >"),
        ]
    });
    lines.for_each(|line| drop(rig.send(1, &[command(&line)])));
    rig
}

#[test]
fn what_one_group_does_costs_the_same_however_many_others_wait() {
    let mut rig = with_waiting_groups();
    for line in [
        "xgroup createconsumer a g7 d",
        "xreadgroup group g7 d block 0 streams a >",
        "expire a 1000",
    ] {
        rig.send(1, &[command(line)]);
        assert!(rig.state.last_work() < 20_000, "{line}: {}", rig.state.last_work());
    }
}

#[test]
fn the_waiters_of_a_stream_are_looked_at_once_after_a_transaction() {
    let mut rig = with_waiting_groups();
    let lines = Vec::from_iter((1..500).map(|id| format!("xsetid {} {id}", ["a", "b"][id % 2])));
    rig.run_op(multi(lines.iter().map(String::as_str)));
    assert!(rig.state.last_work() < WORK_MAX / 8, "{}", rig.state.last_work());
}

#[test]
fn a_pipeline_that_stirs_many_waiters_keeps_to_the_budget_of_its_envelope() {
    let mut rig = with_waiting_groups();
    run_all(&mut rig, (1..500).map(|id| format!("xsetid a {id}")));
    assert!(rig.state.last_work() < WORK_MAX);
}

#[test]
fn expired_keys_are_freed_as_fast_as_they_are_written() {
    let mut rig = Rig::new();
    for round in 0..100 {
        rig.time += Duration::from_millis(1);
        lives::settle(&mut rig);
        let pairs = String::from_iter((0..3000).map(|it| format!(" {round}:{it} v")));
        rig.run(&format!("msetex 3000{pairs} px 5"));
    }
    assert!(rig.state.stats().keys < 30_000, "{}", rig.state.stats().keys);
}

#[test]
fn the_items_of_one_large_pop_go_to_the_ledger_in_steps_and_keep_their_names() {
    for is_doubted in [true, false] {
        let mut rig = with_default_limit();
        rig.fill_list("jobs", 100_000);
        rig.send(2, &[command("lpop jobs 100000")]);
        let receipts = rig.state.tables.sessions[&2].receipts.iter();
        let names = Vec::from_iter(receipts.flat_map(|it| it.named(2)).map(|it| it.0));
        if is_doubted {
            rig.doubt(2, 1);
        }
        for _ in 0..80 {
            assert!(rig.state.stats().unclaimed == 0 || rig.state.last_work() < WORK_MAX);
            rig.wait(1, CHORE_INTERVAL);
            if rig.state.tables.sessions[&2].has_receipts() {
                rig.restart();
            }
        }
        assert_eq!(names.len(), 100_000);
        assert!(rig.state.tables.ledger.iter().map(|it| it.name).eq(names));
    }
}

#[test]
fn a_long_read_lists_very_many_channels() {
    let mut rig = Rig::new();
    for first in (0..180_000).step_by(500) {
        let topic =
            |it| wire::TopicCount { kind: 0, name: format!("room:{it}").into(), subscribers: 1 };
        let topics = (first..first + 500).map(topic).collect();
        rig.run_op(Op::Census(wire::Census {
            starts_over: first == 0,
            topics,
            extra_life: 0,
            offer: None,
        }));
    }
    let (at, op) = ((Database::ZERO, rig.time), command("pubsub channels"));
    let reply = rig.state.read_long(at, &op, 0, 1_250_000_000).reply;
    assert!(matches!(reply, Reply::Array(names) if names.len() == 180_000));
}

/// Writes 100,000 keys that end in a second, and lets so many milliseconds pass.
fn after_mass_write(millis: u64) -> Rig {
    let mut rig = with_default_limit();
    let pairs = String::from_iter((0..100_000).map(|it| format!(" {it} v")));
    rig.run(&format!("msetex 100000{pairs} px 1000"));
    rig.wait(1, Duration::ZERO);
    rig.wait(1, Duration::from_millis(millis));
    rig
}

#[test]
fn a_sweep_that_is_far_behind_leaves_most_of_the_time_to_writes() {
    let mut rig = after_mass_write(3000);
    let before = rig.state.stats().keys;
    (0..10).for_each(|_| drop(rig.wait(1, Duration::from_millis(10))));
    assert!((12_000..25_000).contains(&(before - rig.state.stats().keys)));
}

#[test]
#[should_panic(expected = "some keys have yet to be reported")]
fn known_bug_expired_events_are_late_when_very_many_keys_end_together() {
    let mut rig = after_mass_write(1000);
    (0..10).for_each(|_| drop(rig.wait(1, Duration::from_millis(10))));
    assert_eq!(rig.state.stats().expired, 100_000, "some keys have yet to be reported");
}

/// Runs the script so many times, with the number of each in `round`.
fn run_rounds(rig: &mut Rig, rounds: usize, source: &str) {
    for round in 0..rounds {
        rig.time += Duration::from_secs(1);
        let source = format!("local round = {round} {source}");
        assert!(!rig.run_op(Op::Command(script(ADMIN, &source, "unused"))).is_error());
    }
}

#[test]
fn a_consumer_with_a_million_pending_entries_can_be_deleted() {
    let mut rig = with_default_limit();
    rig.run("xgroup create s g 0 mkstream");
    let fill = "for i = 1, 4000 do redis.call('xadd', 's', '*', 'f', 'v') end \
        redis.call('xreadgroup', 'group', 'g', 'c', 'streams', 's', '>')";
    run_rounds(&mut rig, 250, fill);
    rig.time += Duration::from_secs(20);
    assert_eq!(rig.run("xgroup delconsumer s g c"), Reply::Integer(1_000_000));
}

/// BullMQ's script that finishes a job does this, once `removeOnComplete` has a count.
#[test]
#[should_panic(expected = "TOOCOSTLY")]
fn known_bug_one_script_can_remove_250_000_finished_jobs() {
    let mut rig = with_default_limit();
    let fill = "for id = round * 2500, round * 2500 + 2499 do \
        redis.call('hset', 'bull:mail:' .. id, 'data', ('x'):rep(200)) \
        redis.call('zadd', 'completed', id, id) end";
    run_rounds(&mut rig, 100, fill);
    rig.time += Duration::from_secs(20);
    let trim = "for _, id in ipairs(redis.call('zrevrange', 'completed', 1000, -1)) do \
        local key = 'bull:mail:' .. id redis.call('hget', key, 'parentKey') \
        redis.call('del', key, key .. ':logs', key .. ':dependencies', key .. ':processed', \
        key .. ':failed', key .. ':unsuccessful') end \
        return redis.call('zremrangebyrank', 'completed', 0, -1001)";
    let op = Op::Command(script(ADMIN, trim, "unused"));
    assert_eq!(rig.send(1, std::slice::from_ref(&op))[0].0, Outcome::Deferred);
    rig.time += Duration::from_secs(2);
    assert_eq!(rig.run_op(op), Reply::Integer(249_000));
}
