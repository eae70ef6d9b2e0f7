//! The promises about time and availability, which a random run cannot judge. Time is virtual, so
//! the limits here are exact and do not depend on the machine.

use std::time::Duration;

use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, millis, read, write};

#[test]
fn a_thousand_pipelined_writes_over_all_shards_take_three_commits_at_most() {
    let mut script = Script::new(Plan::new(4, 4));
    let tags: Vec<String> = (0..4).map(|shard| script.tag(shard)).collect();
    for (node, with_reads) in (0..4).flat_map(|node| [(node, false), (node, true)]) {
        let client = script.client(node);
        let one = script.send(client, vec![write(format!("APPEND {}a c{client},", tags[0]))]);
        let commit = script.finish(one);
        let asks = (0..1000).flat_map(|number| {
            let append = write(format!("APPEND {}a {client}.{number},", tags[number % 4]));
            let get = with_reads.then(|| read(format!("GET {}b", tags[number % 3])));
            [Some(append), get].into_iter().flatten()
        });
        let calls = script.send(client, asks.collect());
        let took = script.finish(calls);
        assert!(took <= 3 * commit, "n{node}: {took:?}, and one commit takes {commit:?}");
    }
    script.end();
}

#[test]
fn reads_stay_in_their_region() {
    let mut script = Script::new(Plan::new(2, 4));
    let (client, near, far) = (script.client(3), script.tag(0), script.tag(1));
    script.wait(500);
    script.ask(client, write(format!("APPEND {near}a 1,")));
    script.wait(100);
    let calls = script.send(client, vec![read(format!("MGET {near}a {far}a"))]);
    assert!(script.finish(calls) < millis(5));
    script.end();
}

#[test]
fn the_first_read_of_a_connection_is_local_too() {
    let mut script = Script::new(Plan::new(2, 4));
    let (writer, tag) = (script.client(0), script.tag(1));
    for node in 0..8 {
        script.ask(writer, write(format!("APPEND {tag}a {node},")));
        script.wait(20);
        let reader = script.client(node);
        let calls = script.send(reader, vec![read(format!("GET {tag}a"))]);
        assert!(script.finish(calls) < millis(10), "n{node}");
    }
    script.end();
}

#[test]
fn parked_workers_of_all_regions_are_served_in_turn_and_in_one_commit() {
    let mut script = Script::new(Plan::new(2, 4));
    let tag = script.tag(1);
    let mut pops = Vec::new();
    for worker in 0..40 {
        let client = script.client(worker * 3 % 8);
        pops.push(script.send(client, vec![write(format!("BLPOP {tag}q {tag}{worker} 60"))]));
        script.wait(10);
    }
    // Long enough for leases to lapse, if they were not renewed.
    script.wait(5000);
    let producer = script.client(0);
    for (job, pop) in pops.into_iter().enumerate() {
        let pushed = script.now();
        script.send(producer, vec![write(format!("RPUSH {tag}q i{job}"))]);
        script.finish(pop.clone());
        assert_eq!(script.answer(pop.start).unwrap().to_string(), format!("[{tag}q i{job}]"));
        assert!(script.now() - pushed < millis(175), "{:?}", script.now() - pushed);
    }
    script.end();
}

#[test]
fn waiters_that_timed_out_left_or_died_take_no_jobs() {
    let mut script = Script::new(Plan::new(1, 4));
    let workers = [0, 1, 2].map(|node| script.client(node));
    for (worker, timeout) in workers.into_iter().zip([1, 0, 0]) {
        script.send(worker, vec![write(format!("BLPOP {{0}}q {{0}}{worker} {timeout}"))]);
    }
    script.wait(500);
    script.hang_up(workers[1], false);
    script.crash(2, Crash::PowerLoss);
    script.wait(3000);
    let producer = script.client(3);
    assert_eq!(script.ask(producer, write("RPUSH {0}q i1")), "1");
    assert_eq!(script.ask(producer, read("LRANGE {0}q 0 -1")), "[i1]");
    script.end();
}

#[test]
fn a_pop_whose_node_dies_is_in_the_ledger_within_six_seconds() {
    let mut script = Script::new(Plan::new(1, 4));
    let (producer, worker) = (script.client(0), script.client(3));
    script.ask(producer, write("RPUSH {0}q i1"));
    script.send(worker, vec![write("LMPOP 2 {0}q {0}1 LEFT COUNT 1")]);
    script.wait(100);
    script.crash(3, Crash::Kill);
    script.wait(5900);
    let ledger = script.ask(producer, Ask::Unclaimed("{0}q".into()));
    assert!(ledger.starts_with("[[1 i1 ") && ledger.ends_with(" n3 in-doubt]]"), "{ledger}");
    script.end();
}

#[test]
fn a_reply_that_the_host_of_a_dying_worker_acknowledges_is_in_the_ledger() {
    let mut script = Script::new(Plan::new(1, 1));
    let (producer, worker) = (script.client(0), script.client(0));
    script.send(worker, vec![write("BLPOP {0}q {0}1 0")]);
    script.wait(100);
    script.die_slowly(worker, millis(200));
    script.ask(producer, write("RPUSH {0}q i1"));
    script.wait(1000);
    let ledger = script.ask(producer, Ask::Unclaimed("{0}q".into()));
    assert!(ledger.starts_with("[[1 i1 ") && ledger.ends_with(" n0 in-doubt]]"), "{ledger}");
    script.end();
}

/// One that closes ahead of the later reply may have timed a pipeline out, and dropped the job with it.
#[test]
fn a_worker_that_reads_its_job_and_closes_leaves_a_doubt_only_ahead_of_a_later_reply() {
    for awaits_later_reply in [true, false] {
        let mut script = Script::new(Plan::new(1, 4));
        let (producer, worker) = (script.client(0), script.client(3));
        script.ask(producer, write("RPUSH {0}q i1"));
        let pop = script.send(worker, vec![write("LMPOP 2 {0}q {0}1 LEFT COUNT 1")]);
        script.wait(60);
        let later = script.send(worker, vec![write("APPEND {0}a 1,")]);
        script.finish(if awaits_later_reply { later } else { pop });
        script.hang_up(worker, false);
        script.wait(2000);
        let ledger = script.ask(producer, Ask::Unclaimed("{0}q".into()));
        if awaits_later_reply {
            assert_eq!(ledger, "[]");
        } else {
            assert!(
                ledger.starts_with("[[1 i1 ") && ledger.ends_with(" n3 in-doubt]]"),
                "{ledger}"
            );
            assert_eq!(ledger.matches("i1").count(), 1);
        }
        assert_eq!(script.ask(producer, write("LMPOP 2 {0}q {0}2 LEFT COUNT 1")), "nil");
        script.end();
    }
}

#[test]
fn outcomes_and_receipts_are_dropped_soon_after_delivery() {
    let mut script = Script::new(Plan::new(1, 4));
    let client = script.client(1);
    script.ask(client, write("RPUSH {0}q i1"));
    script.ask(client, write("LMPOP 2 {0}q {0}1 LEFT COUNT 1"));
    let kept = |script: &Script| {
        let stats = script.replicas().map(|(_, replica)| replica.stats());
        stats.map(|it| it.uncollected + it.unconfirmed + it.unclaimed).sum::<usize>()
    };
    assert!(kept(&script) > 0);
    script.wait(1500);
    assert_eq!(kept(&script), 0);
    script.end();
}

#[test]
fn a_region_that_is_cut_off_writes_nothing_and_reads_only_for_those_who_allow_stale_reads() {
    let mut script = Script::new(Plan::new(2, 4));
    let (old, tag) = (script.client(2), script.tag(1));
    script.ask(old, write(format!("APPEND {tag}a 1,")));
    let old_read_only = script.connect(2, Reads::ReadOnly, Duration::ZERO);
    script.wait(1000);
    script.cut_off(2);
    script.wait(20_000);
    let get = || read(format!("GET {tag}a"));
    let (new, read_only) = (script.client(2), script.connect(2, Reads::ReadOnly, Duration::ZERO));
    assert_eq!(script.ask(old, write(format!("APPEND {tag}a 2,"))), "TRYAGAIN");
    assert_eq!(script.ask(old, get()), "TRYAGAIN");
    assert_eq!(script.ask(old_read_only, get()), "1,");
    assert_eq!(script.ask(new, get()), "TRYAGAIN");
    assert_eq!(script.ask(read_only, get()), "1,");
    let elsewhere = script.client(0);
    assert_eq!(script.ask(elsewhere, write(format!("APPEND {tag}a 3,"))), "4");
    assert_eq!(script.ask(read_only, get()), "1,");
    script.ask(read_only, Ask::Setting("READWRITE".into()));
    assert_eq!(script.ask(read_only, get()), "TRYAGAIN");
    script.end();
}

#[test]
fn held_writes_outlast_a_long_cut_wherever_it_finds_them() {
    // From one cut to the next, the first writes are further on their way.
    for (shards, head_start) in
        [1, 2].into_iter().flat_map(|n| [0, 20, 60, 100, 130].map(|t| (n, t)))
    {
        let mut script = Script::new(Plan::new(shards, 4));
        let tags: Vec<String> = (0..shards).map(|shard| script.tag(shard)).collect();
        let [patient, leaver] =
            [(); 2].map(|()| script.connect(3, Reads::Linearizable, millis(600_000)));
        script.wait(10);
        let jobs = |numbers: std::ops::Range<usize>| {
            let push = |n: usize| write(format!("RPUSH {}q i{n}", tags[n % shards]));
            numbers.map(push).collect::<Vec<_>>()
        };
        let first = script.send(patient, jobs(0..50)).start;
        script.wait(head_start);
        script.cut_off(3);
        for round in 1..20 {
            script.send(patient, jobs(round * 50..round * 50 + 50));
            script.wait(1000);
        }
        let held = first..script.history.calls.len();
        script.send(leaver, vec![write(format!("APPEND {}a 1,", tags[0]))]);
        script.wait(100);
        script.hang_up(leaver, false);
        script.wait(100);
        script.heal();
        script.finish(held.clone());
        let failed = held.clone().find(|&call| !script.all_succeeded(call..call + 1));
        assert_eq!(failed.map(|it| script.history.describe(it)), None, "{shards} {head_start}");
        assert_eq!(script.ask(patient, read(format!("GET {}a", tags[0]))), "nil");
        script.end();
    }
}

#[test]
fn a_full_shard_refuses_pushes_takes_pops_and_leaves_the_others_alone() {
    let mut script = Script::new(Plan { max_memory: 8 << 10, ..Plan::new(2, 3) });
    let (client, full, other) = (script.client(0), script.tag(0), script.tag(1));
    let push = |tag: &str, number| write(format!("RPUSH {tag}q {number:01000}"));
    let pushed = (0..100).take_while(|&n| script.ask(client, push(&full, n)) != "OOM").count();
    assert!((5..20).contains(&pushed), "{pushed}");
    assert_eq!(script.ask(client, push(&other, 0)), "1");
    script.ask(client, write(format!("LMPOP 2 {full}q {full}1 LEFT COUNT {pushed}")));
    script.wait(50);
    assert_eq!(script.ask(client, push(&full, 1000)), "1");
    script.end();
}

#[test]
fn a_blocked_pop_sent_again_elsewhere_under_once_gets_the_same_job() {
    let mut script = Script::new(Plan::new(2, 4));
    let (tag, home) = (script.tag(0), script.tag(1));
    let pop = Ask::Once(format!("{home}1"), format!("BLPOP {tag}q {tag}1 30"));
    let (producer, first) = (script.client(0), script.client(7));
    script.send(first, vec![pop.clone()]);
    script.wait(1000);
    script.crash(7, Crash::Kill);
    let calls =
        script.send(producer, (1..3).map(|n| write(format!("RPUSH {tag}q i{n}"))).collect());
    script.finish(calls);
    script.wait(7000);
    let second = script.client(2);
    assert_eq!(script.ask(second, pop), format!("[{tag}q i1]"));
    assert_eq!(script.end().unclaimed, 0);
}

/// Sent that late, it would probably end as `UNKNOWN`.
#[test]
fn a_write_that_is_nearly_out_of_time_is_not_sent_again() {
    for (cut_for, error) in [(800, None), (1100, Some("TRYAGAIN"))] {
        let mut script = Script::new(Plan::new(2, 1));
        let (client, tag) = (script.client(0), script.tag(1));
        script.cut(0, 1);
        let calls = script.send(client, vec![write(format!("APPEND {tag}a 1,"))]);
        script.wait(cut_for);
        script.heal();
        script.finish(calls.clone());
        assert_eq!(script.answer(calls.start).unwrap().code(), error);
        script.end();
    }
}

#[test]
fn a_worker_whose_region_was_cut_off_gets_its_place_in_line_back() {
    let mut script = Script::new(Plan::new(1, 4));
    let pops = [3, 0, 3, 1].map(|node| {
        let worker = script.client(node);
        let pop = script.send(worker, vec![write(format!("BLPOP {{0}}q {{0}}{worker} 60"))]);
        script.wait(300);
        pop
    });
    script.cut_off(3);
    script.wait(4000);
    assert_eq!(script.replicas().next().unwrap().1.stats().waiters, 2);
    script.heal();
    script.wait(3000);
    let producer = script.client(0);
    script.send(producer, (0..4).map(|job| write(format!("RPUSH {{0}}q i{job}"))).collect());
    for (job, pop) in pops.into_iter().enumerate() {
        script.finish(pop.clone());
        assert_eq!(script.answer(pop.start).unwrap().to_string(), format!("[{{0}}q i{job}]"));
    }
    script.end();
}

#[test]
fn a_fault_can_cut_a_held_pipeline_across_shards_short_unless_it_is_strict() {
    let times_cut_short = |is_strict: bool| {
        let is_cut_short = |&head_start: &u64| {
            let mut script = Script::new(Plan::new(2, 3));
            let client = script.connect(0, Reads::Linearizable, millis(60_000));
            if is_strict {
                script.ask(client, Ask::begin_strict_pipeline());
            }
            let tags = [0, 1].map(|shard| script.tag(shard));
            // The replica of shard 1 still takes writes, but none will get out.
            [4, 5].into_iter().for_each(|peer| script.cut(3, peer));
            script.wait(head_start);
            let pushes = (0..6).map(|n| write(format!("RPUSH {}q i{n}", tags[n % 2])));
            let calls = script.send(client, pushes.collect());
            script.finish(calls.clone());
            let is_whole = script.all_succeeded(calls);
            script.end();
            !is_whole
        };
        [0, 30, 100].iter().filter(|it| is_cut_short(it)).count()
    };
    assert!(times_cut_short(false) > 0);
    assert_eq!(times_cut_short(true), 0);
}
