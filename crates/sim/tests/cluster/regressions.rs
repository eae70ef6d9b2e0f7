//! Bugs that seeds once found. Any change to the code sends a seed down another path, so each is
//! kept as a script.

use std::time::Duration;

use waybill_sim::system::history::{Answer, Ask, Reads};
use waybill_sim::system::troubles::AFTERMATH;
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, barrier, millis, read, write};

#[test]
fn a_pop_that_parks_and_is_woken_in_one_batch_leaves_nothing_behind() {
    let mut script = Script::new(Plan::new(1, 1));
    let (worker, producer) = (script.client(0), script.client(0));
    script.wait(10);
    script.pause(0, 0, millis(300));
    script.wait(150);
    script.send(worker, vec![write("BLPOP {0}q {0}1 5")]);
    script.wait(10);
    script.ask(producer, write("RPUSH {0}q i1"));
    script.wait(10);
    assert_eq!(script.history.trails[0].len(), 1, "both must be in one envelope");
    script.end();
}

#[test]
fn a_first_write_after_all_clocks_have_leapt_goes_through() {
    let mut script = Script::new(Plan::new(1, 3));
    (0..3).for_each(|node| script.skew(node, 86_400_000));
    script.wait(3000);
    let client = script.client(0);
    assert_eq!(script.ask(client, write("APPEND {0}a 1,")), "2");
    script.end();
}

#[test]
fn a_replica_that_loses_power_while_it_starts_is_dialled_again() {
    let mut script = Script::new(Plan::new(2, 1));
    script.crash(1, Crash::Kill);
    script.start(1);
    script.wait(200);
    assert!(!script.is_whole(), "the gateway must last hear that it is starting");
    script.crash(1, Crash::PowerLoss);
    script.start(1);
    script.wait(5000);
    let (client, tag) = (script.client(0), script.tag(1));
    assert_eq!(script.ask(client, write(format!("APPEND {tag}a 1,"))), "2");
    script.end();
}

#[test]
fn an_item_that_a_repeated_once_can_still_deliver_is_never_called_undelivered() {
    let mut script = Script::new(Plan::new(1, 3));
    let [producer, first, second] = [0, 1, 2].map(|node| script.client(node));
    let pop = Ask::Once("{0}1".into(), "LMPOP 2 {0}q {0}1 LEFT COUNT 1".into());
    script.ask(producer, write("RPUSH {0}q i1"));
    script.send(first, vec![pop.clone()]);
    script.wait(10);
    script.hang_up(first, true);
    script.wait(1000);
    assert!(script.ask(producer, Ask::Unclaimed("{0}q".into())).ends_with("in-doubt]]"));
    assert_eq!(script.ask(second, pop), "[{0}q [i1]]");
    script.end();
}

#[test]
fn a_replica_that_hears_its_peers_late_does_not_set_its_clock_back() {
    let mut script = Script::new(Plan { distance: 0.02, ..Plan::new(1, 4) });
    // A little at a time, so that it is neither suspected nor taken for a backlog.
    for lag in 1..10 {
        script.lag(2, millis(lag * 10));
        script.wait(1000);
    }
    script.end();
}

/// A cluster whose one shard is full, and a client of it.
fn full_shard() -> (Script, usize) {
    let mut script = Script::new(Plan { max_memory: 1 << 10, ..Plan::new(1, 1) });
    let client = script.client(0);
    script.ask(client, write(format!("RPUSH {{0}}q {:02000}", 0)));
    script.wait(100);
    (script, client)
}

#[test]
fn a_cut_lasts_until_its_error_has_left_the_node_and_no_longer() {
    let mut was_frozen_with_the_error = false;
    for steps in 0..60 {
        let (mut script, client) = full_shard();
        let other = script.client(0);
        let refused = script.send(client, vec![write("RPUSH {0}q i1")]).start;
        // The pop must not make room before the node has decided to refuse the push.
        script.wait(5);
        script.send(other, vec![write("LMPOP 2 {0}q {0}1 LEFT COUNT 1")]);
        script.wait(11);
        script.pause(0, steps, millis(300));
        script.wait(100);
        let is_told = script.answer(refused).is_some();
        was_frozen_with_the_error |= !is_told;
        let expected = if is_told { "1" } else { "OOM" };
        assert_eq!(script.ask(client, write("RPUSH {0}q i2")), expected, "after {steps} steps");
    }
    assert!(was_frozen_with_the_error);
}

#[test]
fn a_client_that_sends_again_on_reading_its_error_is_not_refused_for_that() {
    let (mut script, client) = full_shard();
    let other = script.client(0);
    let refused = script.send(client, vec![write("RPUSH {0}q i1")]);
    script.wait(5);
    script.ask(other, write("LMPOP 2 {0}q {0}1 LEFT COUNT 1"));
    script.finish(refused.clone());
    assert!(!script.all_succeeded(refused));
    assert_eq!(script.ask(client, write("RPUSH {0}q i2")), "1");
}

/// The audit saw keys go up to 124 ms early. A node stamps its writes ahead for as long as it thinks
/// that its links are slow, and order time follows it.
#[test]
fn a_key_does_not_expire_early_while_order_time_is_ahead() {
    let mut script = Script::new(Plan::new(2, 4));
    let (holder, far) = (script.client(0), script.client(7));
    let tags = [0, 1].map(|shard| script.tag(shard));
    let keep_busy = |script: &mut Script, time: u64| {
        for _ in 0..time / 10 {
            script.send(far, tags.iter().map(|tag| write(format!("INCR {tag}busy"))).collect());
            script.wait(10);
        }
    };
    for life in (2000..2600).step_by(50) {
        let (key, set_at) = (format!("{}lock{life}", tags[0]), script.now());
        script.ask(holder, write(format!("SET {key} held PX {life}")));
        [6, 7].into_iter().for_each(|node| script.lag(node, millis(400)));
        keep_busy(&mut script, 1700);
        script.heal();
        while script.ask(holder, read(format!("STRLEN {key}"))) == "4" {
            keep_busy(&mut script, 10);
        }
        let lasted = script.now() - set_at;
        assert!(lasted >= millis(life), "{key} lasted {lasted:?} of {life} ms");
    }
}

#[test]
fn a_cut_lasts_for_the_part_of_a_pipeline_that_the_node_left_in_the_socket() {
    let mut script = Script::new(Plan::new(2, 1));
    let (client, [sound, failing]) = (script.client(0), [0, 1].map(|shard| script.tag(shard)));
    script.crash(1, Crash::Kill);
    let first = script.send(client, vec![write(format!("APPEND {failing}a 1,")), barrier()]).start;
    let backlog = format!("SET {sound}e1 {}", "0".repeat(100_000));
    script.send(client, vec![write(format!("BLPOP {sound}q {sound}1 6")), write(backlog)]);
    script.wait(10);
    let last = script.send(client, vec![write(format!("APPEND {failing}a 2,"))]);
    script.finish(first..first + 1);
    script.start(1);
    script.finish(last.clone());
    for call in [first, last.start] {
        assert_eq!(script.answer(call).unwrap().code(), Some("TRYAGAIN"));
    }
}

#[test]
fn a_run_through_a_distant_replica_is_not_applied_before_its_time() {
    let mut script = Script::new(Plan::new(2, 3));
    let (client, near, far) = (script.client(1), script.tag(0), script.tag(1));
    script.crash(4, Crash::Kill);
    script.crash(3, Crash::Kill);
    script.start(3);
    script.cut(1, 3);
    script.wait(3000);
    for round in 0..10 {
        let appends = [&near, &far, &near].into_iter().zip(0..);
        let appends = appends.map(|(tag, n)| write(format!("APPEND {tag}a {round}.{n},")));
        let calls = script.send(client, appends.collect());
        script.finish(calls);
    }
    assert!(script.end().writes > 20);
}

#[test]
fn a_shard_that_missed_a_flush_in_a_failover_gets_it_again() {
    let mut script = Script::new(Plan::new(2, 3));
    let client = script.client(0);
    let [first, second] = [0, 1].map(|shard| script.tag(shard));
    script.ask(client, write(format!("APPEND {first}a 1,")));
    script.ask(client, write(format!("APPEND {second}a 2,")));
    // The replica of shard 1 still takes writes, but none will get out.
    [4, 5].into_iter().for_each(|peer| script.cut(3, peer));
    let calls = script.send(client, Ask::flush("FLUSHALL", 2));
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    assert_eq!(script.ask(client, read(format!("MGET {first}a {second}a"))), "[nil nil]");
    script.end();
}

/// Default seeds 7007271 and 9004347 got `UNKNOWN`, though the slots moved between shards that had run it.
#[test]
fn a_flush_that_one_shard_runs_late_succeeds_though_the_others_exchange_slots() {
    let mut script = Script::new(Plan { moves_slots: true, ..Plan::new(3, 3) });
    let (client, operator) =
        (script.connect(0, Reads::Linearizable, millis(20_000)), script.client(1));
    script.ask(client, Ask::begin_strict_pipeline());
    let slot = script.plan().slot_of(&script.tag(0));
    for peer in [4, 5] {
        [0, 3].into_iter().for_each(|node| script.cut(node, peer));
    }
    let calls = script.send(client, Ask::flush("FLUSHALL", 3));
    script.wait(1000);
    assert_eq!(script.ask(operator, Ask::Setting(format!("WB.MOVE START 0 2 {slot}"))), "OK");
    script.wait(4000);
    assert!(script.freshest(2).unwrap().owned_slots().contains(slot));
    assert!(script.answer(calls.start).is_none());
    script.heal();
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.end();
}

/// The simulator's own mistake: it demanded progress of a disk that it was still holding up.
#[test]
fn a_run_waits_out_a_long_disk_stall_that_a_short_one_has_followed() {
    let mut script = Script::new(Plan::new(1, 3));
    script.stall_disk(2, millis(40_000));
    script.wait(2000);
    script.stall_disk(2, millis(100));
    script.end();
}

/// Each repeat waited for a quorum again, and so overshot the time that its gateway had chosen.
#[test]
fn quorum_reads_of_busy_keys_in_two_shards_do_not_make_each_other_stale_for_ever() {
    let mut script = Script::new(Plan { reads: cluster::ReadProof::Quorum, ..Plan::new(2, 4) });
    let [first, second] = [0, 1].map(|shard| script.tag(shard));
    let writers = [script.client(0), script.client(4)];
    // The reader's nearest replica of the first shard is in another region.
    script.leave(2);
    script.wait(1500);
    let reader = script.client(6);
    for turn in 0..200 {
        for (writer, tag) in writers.into_iter().zip([&first, &second]) {
            script.send(writer, vec![write(format!("APPEND {tag}a {turn},"))]);
        }
        if script.unanswered(reader) == 0 {
            script.send(reader, vec![read(format!("MGET {first}a {second}a"))]);
        }
        script.wait(20);
    }
    script.end();
}

/// Waking used to be put off whenever the envelope had been costly, whoever had made it so.
#[test]
fn a_costly_script_does_not_let_a_new_pop_pass_one_that_waits() {
    let mut script = Script::new(Plan::new(1, 3));
    let (worker, producer) = (script.client(1), script.client(0));
    script.send(worker, vec![write("BLPOP {0}q {0}1 5")]);
    script.wait(500);
    // A space would end the argument.
    let spin = Ask::Setting("EVAL for\ti=1,4500000\tdo\tend 1 {0}".into());
    let calls =
        script.send(producer, vec![spin, write("RPUSH {0}q i1"), write("LMPOP 1 {0}q LEFT")]);
    script.finish(calls.clone());
    assert_eq!(script.answer(calls.end - 1), Some(&Answer::Nil));
    script.end();
}

/// The judge used to wake every pop at once, where a shard may put some off behind large values.
#[test]
fn pops_that_are_woken_late_behind_large_items_are_judged_at_their_own_time() {
    let mut script = Script::new(Plan::new(1, 1));
    let [producer, reader] = [0, 0].map(|node| script.client(node));
    for number in 0..7 {
        let worker = script.client(0);
        script.send(worker, vec![write(format!("BLPOP {{0}}q {{0}}{number} 5"))]);
        script.wait(200);
    }
    let commands = (0..7).map(|it| format!("RPUSH {{0}}q i{it}*4500000*")).collect();
    script.ask(producer, Ask::Transaction { guard: None, commands });
    assert_ne!(script.ask(reader, read("LRANGE {0}q 0 -1")), "[]", "no waking was put off");
    assert_eq!(script.end().woken, 7);
}

/// Each move's parcels used to fill the session's outbox just ahead of the other's steps. That put its
/// hand-over off, and could do so for ever.
#[test]
fn two_moves_end_at_the_first_try_although_each_reply_fills_the_outbox() {
    for delay in [0, 40, 80] {
        let plan = Plan { is_packed: true, max_outbox_bytes: 30, ..Plan::new(2, 4) };
        let mut script = Script::new(plan);
        script.history.has_faults = true;
        for (giver, taker, slot) in [(0, 1, 1), (1, 0, 9000)] {
            let operator = script.client(1);
            script.send(
                operator,
                vec![Ask::Setting(format!("WB.MOVE START {giver} {taker} {slot}"))],
            );
            script.wait(delay);
        }
        assert_eq!(script.end().gives, 2);
    }
}

/// Default seed 5014922: the audit read only the first 8 MB of the ledger, and missed the jobs behind.
#[test]
fn the_audit_reads_all_of_a_ledger_that_holds_large_items() {
    let mut script = Script::new(Plan { retained_bytes: 16 << 20, ..Plan::new(1, 3) });
    let client = script.client(0);
    for item in ["i1*4500000*", "i2*4500000*", "i3"] {
        script.ask(client, write(format!("RPUSH {{0}}q {item}")));
    }
    script.send(client, vec![write("LMPOP 2 {0}q {0}1 LEFT COUNT 3")]);
    script.wait(10);
    script.hang_up(client, true);
    assert_eq!(script.end().unclaimed, 3);
}

/// Default seed 5011907: the judge counted only from the second large write.
#[test]
fn a_pop_may_be_doubted_if_one_large_write_after_another_has_kept_its_socket_unread() {
    let mut script = Script::new(Plan { distance: 0.1, ..Plan::new(1, 3) });
    let client = script.client(0);
    script.ask(client, write("RPUSH {0}q i1"));
    let wait = |number, seconds| write(format!("BLPOP {{0}}r {{0}}{number} {seconds}"));
    let large = |number| write(format!("SET {{0}}e{number} {number}*1100000* PX 50"));
    script.send(client, vec![wait(2, "2.500"), large(3), wait(4, "0.800")]);
    script.wait(2400);
    script.send(client, vec![large(5)]);
    script.wait(600);
    let pop = script.send(client, vec![write("LMPOP 2 {0}q {0}6 LEFT COUNT 1")]);
    assert!(script.finish(pop) < millis(600));
    script.wait(1000);
    assert_eq!(script.end().unclaimed, 1);
}

/// Default seed 5008923. To its node, the command may have come before the jump.
#[test]
fn a_once_that_a_node_first_sees_after_its_clock_has_jumped_by_a_day_is_served() {
    let mut script = Script::new(Plan::new(1, 1));
    for number in 0..5 {
        let client = script.connect(0, Reads::Linearizable, millis(60_000));
        script.wait(3007);
        script.jump_monotonic(0, millis(86_400_000));
        script.run_for(Duration::from_micros(10)).unwrap();
        let once = Ask::Once(format!("{{0}}{number}"), format!("APPEND {{0}}a {number},"));
        assert_eq!(script.ask(client, once), (2 * number + 2).to_string());
    }
    script.end();
}

/// Default seed 5006012: the rejection was in the part of the log that the replica skipped.
#[test]
fn a_late_batch_is_sent_again_if_its_replica_installs_a_checkpoint_in_place_of_rejecting_it() {
    let mut script = Script::new(Plan { retained_bytes: 2048, distance: 0.02, ..Plan::new(2, 3) });
    let tag = script.tag(0);
    let (client, busy) = (script.connect(3, Reads::Linearizable, millis(60_000)), script.client(2));
    script.ask(client, write(format!("APPEND {tag}a 1,")));
    (0..3).for_each(|node| script.cut(3, node));
    let late = script.send(client, vec![write(format!("APPEND {tag}a 2,"))]);
    script.wait(750);

    // Node 0 misses a write that its peers do not keep, and its lane stays open.
    (1..3).for_each(|node| script.cut(node, 0));
    script.send(busy, vec![write(format!("APPEND {tag}b {},", "3".repeat(20_000)))]);
    script.wait(20);
    script.mend(1, 0);
    script.wait(50);
    script.mend(3, 0);
    script.wait(2000);
    script.heal();
    script.wait(3000);
    assert!(script.transfers > 0 && script.all_succeeded(late));
    script.end();
}

/// Default seeds 7000244 and 7003720 among others: the audit's own writes filled a log, and a slow
/// checkpoint then got its lane sealed.
#[test]
fn the_audit_meets_no_fault_though_the_logs_are_tiny() {
    for distance in [0.02, 0.1, 0.3] {
        let upload_sizes = gateway::UploadSizes { whole_bytes_max: 30, fragment_bytes: 16 };
        let plan = Plan { log_size: 16 << 10, has_scripts: true, upload_sizes, ..Plan::new(3, 5) };
        let mut script = Script::new(Plan { distance, ..plan });
        script.history.has_faults = true;
        script.end();
    }
}

/// Cluster seed 18100482. The bounds stay wide after the jumps, so each commit is slow. A write has time for one, but not for a
/// wait for some key's end on top.
#[test]
fn no_write_is_refused_long_after_the_clocks_of_a_few_nodes_have_jumped() {
    let mut script = Script::new(Plan { jitter: millis(10), ..Plan::new(2, 5) });
    let tags = [script.tag(0), script.tag(1)];
    (0..4).for_each(|node| script.jump_both(node, millis(480)));
    script.wait(2000);
    (0..4).for_each(|node| script.jump_both(node, millis(400)));
    script.run_for(AFTERMATH / 2).unwrap();
    let set = |it: usize| write(format!("SET {}e{it} 1 PX {}", tags[it % 2], 100 + 20 * it));
    let [setter, popper] = [4, 4].map(|node| script.client(node));
    script.send(setter, (0..300).map(set).collect());
    script.run_for(AFTERMATH / 2).unwrap();
    let calls = script.send(popper, tags.map(|it| write(format!("LMPOP 1 {it}q LEFT"))).into());
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls), "a write was refused");
}

/// Cluster seed 18100573. A simulated checkpoint can take 0.3 s, and so small a log must hold what is written meanwhile.
#[test]
fn tiny_logs_close_no_lane_under_a_light_load() {
    let mut script = Script::new(Plan { log_size: 16 << 10, ..Plan::new(1, 5) });
    let clients = Vec::from_iter((0..5).map(|node| script.client(node)));
    for _ in 0..300 {
        for &client in &clients {
            script.send(client, vec![write("SET {0}e 1 PX 600000")]);
        }
        script.wait(100);
        assert!(script.is_whole(), "a lane has closed");
    }
}

/// Seed 74100135. The first write has a later one in another shard, so its gateway would rather not send it again.
#[test]
fn a_pipeline_is_answered_though_its_replica_must_fetch_a_checkpoint() {
    waybill_sim::jitter::passes_all(|| {
        let mut script = Script::new(Plan { retained_bytes: 2048, ..Plan::new(2, 4) });
        let (stranded, author) = (7, 5);
        let (client, writer) = (script.client(3), script.client(author));
        let [here, there] = [1, 0].map(|shard| script.tag(shard));
        script.wait(3000);
        script.cut(author, stranded);
        script.send(writer, vec![write(format!("APPEND {here}b 1{},", "x".repeat(4000)))]);
        script.wait(60);
        let asks = [here, there].map(|tag| write(format!("APPEND {tag}a 2,")));
        let calls = script.send(client, asks.into());
        script.finish(calls.clone());
        assert!(script.all_succeeded(calls.clone()), "{}", script.history.describe(calls.start));
        script.wait(3000);
        assert!(script.transfers > 0, "the replica did not need a checkpoint");
        script.end();
    });
}
