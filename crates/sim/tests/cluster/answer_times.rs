//! How long calls may take with no fault, and how soon they are served after one. Each bound has a planted flaw
//! that it must name.

use std::ops::Range;
use std::time::Duration;

use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::history::{Answer, Ask, CallId, Reads};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::troubles::Trouble;
use waybill_sim::system::{Crash, Feature, History, Plan};

use super::script::{Script, barrier, millis, read, write};

const LATE: Result<(), &str> = Err("calm answer time");
const UNSERVED: Result<(), &str> = Err("service after a heal");

/// A sound run of two shards in four regions, in which `{2}` is in one shard and `{0}` in the other.
struct Run {
    history: History,
    plan: Plan,
    calls: Range<CallId>,
}

impl Run {
    /// One connection sends these, `gap` milliseconds apart.
    fn of(node: usize, gap: u64, asks: impl IntoIterator<Item = Ask>) -> Run {
        let mut script = Script::new(Plan::new(2, 4));
        let client = script.client(node);
        script.wait(12_000);
        let first = script.history.calls.len();
        for ask in asks {
            script.send(client, vec![ask]);
            script.wait(gap);
        }
        let calls = first..script.history.calls.len();
        script.wait(3000);
        script.wind_down().unwrap();
        let run = Run { history: script.history.clone(), plan: script.plan().clone(), calls };
        assert_eq!(run.verdict(|_| {}), Ok(()));
        run
    }

    fn verdict(&self, plant: impl FnOnce(&mut History)) -> Result<(), &'static str> {
        let mut history = self.history.clone();
        plant(&mut history);
        judge_history(&history, &self.plan).map(drop).map_err(|it| it.promise)
    }

    fn time_of(&self, call: CallId) -> Duration {
        self.history.calls[call].answered() - self.history.calls[call].sent
    }
}

fn delay(history: &mut History, call: CallId, by: Duration) {
    history.calls[call].answer.as_mut().unwrap().0 += by;
}

/// The fault has lasted for a second, and has ended so many milliseconds before the call was sent.
fn add_fault(history: &mut History, trouble: Trouble, call: CallId, ago: u64) {
    let end = history.calls[call].sent - millis(ago);
    history.has_faults = true;
    history.troubles.note(trouble, end - millis(1000)..end);
}

#[test]
fn only_a_command_for_another_shard_may_wait_for_a_watched_transaction() {
    let plan = Plan::new(2, 4);
    let is_neighbour = |it: &String| it != "{0}" && plan.shard_of(it) == plan.shard_of("{0}");
    let near = (0..).map(|it| format!("{{{it}}}")).find(is_neighbour).unwrap();
    for (tag, verdict) in [("{2}", Ok(())), (&near, LATE)] {
        for between in [read(format!("MGET {tag}a")), write(format!("APPEND {tag}a 2,"))] {
            let mut script = Script::new(plan.clone());
            let client = script.client(0);
            script.wait(12_000);
            script.ask(client, Ask::Watch("{0}a".into()));
            let guard = Some(script.history.calls.len());
            script.ask(client, read("GET {0}a"));
            let watched = Ask::Transaction { guard, commands: vec!["APPEND {0}a 1,".into()] };
            let calls = script.send(client, vec![watched, between, write("APPEND {0}b 3,")]);
            script.wait(3000);
            script.wind_down().unwrap();
            let run = Run { history: script.history.clone(), plan: plan.clone(), calls };
            assert_eq!(run.verdict(|_| {}), Ok(()));
            let (commit, last) = (run.time_of(run.calls.start), run.calls.end - 1);
            let wait = (2 * commit).saturating_sub(run.time_of(last));
            assert_eq!(run.verdict(|it| delay(it, last, wait)), verdict, "{tag}");
        }
    }
}

#[test]
fn a_write_that_takes_two_commits_is_named_in_every_region() {
    for node in 0..4 {
        let run = Run::of(node, 0, [write("SET {2}e 1 PX 50"), write("RPUSH {0}q i1")]);
        for call in run.calls.clone() {
            let doubled = |it: &mut History| {
                (call..run.calls.end).for_each(|later| delay(it, later, run.time_of(call)));
            };
            assert_eq!(run.verdict(doubled), LATE, "node {node}");
        }
    }
}

#[test]
fn a_read_that_waits_for_a_commit_is_named_in_every_region() {
    for node in 0..4 {
        let run = Run::of(node, 500, [write("SET {2}e 1 PX 50"), read("MGET {2}e {0}a")]);
        let (set, get) = (run.calls.start, run.calls.start + 1);
        assert_eq!(run.verdict(|it| delay(it, get, run.time_of(set))), LATE, "node {node}");
    }
}

#[test]
fn a_connection_that_falls_behind_by_a_little_for_each_read_is_named() {
    let run = Run::of(0, 1, vec![read("GET {0}a"); 100]);
    let slipping = |it: &mut History| {
        (1..).zip(run.calls.clone()).for_each(|(count, call)| delay(it, call, millis(count)));
    };
    assert_eq!(run.verdict(slipping), LATE);
}

#[test]
fn a_slow_read_is_excused_by_a_fault_only_until_the_cluster_has_settled() {
    let run = Run::of(0, 0, [read("GET {0}a")]);
    let after_fault = |ago| {
        run.verdict(|it| {
            delay(it, run.calls.start, millis(200));
            add_fault(it, Trouble::Away(3), run.calls.start, ago);
        })
    };
    assert_eq!([7900, 8100].map(after_fault), [Ok(()), LATE]);
}

#[test]
fn a_refusal_over_a_second_after_a_heal_is_named() {
    let run = Run::of(0, 0, [barrier()]);
    let call = run.calls.start;
    for ask in [write("APPEND {0}a never,"), read("GET {0}a")] {
        let refused_after = |ago| {
            run.verdict(|it| {
                it.calls[call].ask = ask.clone();
                it.calls[call].answer.as_mut().unwrap().1 = Answer::Error("TRYAGAIN".into());
                (1..4).for_each(|peer| add_fault(it, Trouble::Path(0, peer), call, ago));
            })
        };
        assert_eq!([900, 1100].map(refused_after), [Ok(()), UNSERVED]);
    }
}

#[test]
fn a_read_that_is_left_waiting_after_a_heal_is_named() {
    let run = Run::of(0, 0, [read("GET {0}a")]);
    let answered_after = |wait| {
        run.verdict(|it| {
            delay(it, run.calls.start, millis(wait));
            add_fault(it, Trouble::Links(0), run.calls.start, 0);
        })
    };
    assert_eq!([2400, 2600].map(answered_after), [Ok(()), UNSERVED]);
}

#[test]
fn a_cache_with_short_ttls_keeps_its_pace_on_shared_connections() {
    for seed in [0, 6, 13] {
        let cache = [Feature::Cache].into();
        let verdict = adversary::run_with(seed, Some(Weather::Calm), false, cache);
        assert_eq!(verdict.map(|it| it.1).map_err(|it| it.to_string()), Ok(cache), "seed {seed}");
    }
}

/// A region is away for 5 s, while keys keep ending in both shards. Returns how long after its return a write that
/// was sent there first succeeded in each shard.
fn time_to_take_writes(take_away: impl Fn(&mut Script)) -> Duration {
    let mut script = Script::new(Plan::new(2, 4));
    let mut sets =
        (0..).map(|it| ["{2}", "{0}"].map(|tag| write(format!("SET {tag}e{it} 1 PX 300"))));
    let mut set = |script: &mut Script, client| script.send(client, sets.next().unwrap().into());
    let elsewhere = script.client(0);
    for round in 0..120 {
        if round == 20 {
            take_away(&mut script);
        }
        set(&mut script, elsewhere);
        script.wait(50);
    }
    script.heal();
    let (healed, mut attempts) = (script.now(), Vec::new());
    for _ in 0..80 {
        let returned = script.client(3);
        attempts.push(set(&mut script, returned));
        set(&mut script, elsewhere);
        script.wait(50);
    }
    let served = attempts.into_iter().find(|it| script.all_succeeded(it.clone()));
    let took = script.history.calls[served.expect("it serves again").end - 1].answered() - healed;
    script.end();
    took
}

#[test]
fn a_region_that_was_cut_off_takes_writes_within_a_second() {
    let took = time_to_take_writes(|it| it.cut_off(3));
    assert!(took < millis(1000), "{took:?}");
}

#[test]
fn a_region_that_was_killed_takes_writes_within_a_second() {
    let took =
        time_to_take_writes(|it| [3, 7].into_iter().for_each(|node| it.crash(node, Crash::Kill)));
    assert!(took < millis(1000), "{took:?}");
}

/// The cut also outlasts the shard's memory of the `WB.ONCE` id, and of the node's open receipts.
#[test]
fn a_cut_that_outlasts_the_longest_hold_breaks_no_promise() {
    let mut script = Script::new(Plan { batch_interval: millis(24), ..Plan::new(1, 3) });
    let [early, late] = [(); 2].map(|()| script.connect(0, Reads::Linearizable, cluster::MAX_HOLD));
    let (other, once) = (script.client(1), Ask::Once("{0}1".into(), "RPUSH {0}q i1".into()));
    script.cut_off(0);
    let first = script.send(early, vec![write("RPUSH {0}q i2"), once.clone()]);
    script.wait(60_000);
    assert_eq!(script.ask(other, once), "1");
    let second = script.send(late, vec![write("RPUSH {0}q i3")]);
    script.run_for(cluster::MAX_HOLD - millis(50_000)).unwrap();
    assert!(first.into_iter().all(|it| script.answer(it).is_some_and(|it| it.code().is_some())));
    script.heal();
    script.finish(second);
    assert_eq!(script.ask(other, read("LRANGE {0}q 0 -1")), "[i1 i3]");
    script.end();
}

#[test]
fn only_a_line_at_its_own_shard_gives_a_write_more_time() {
    let mut script = Script::new(Plan::new(2, 3));
    let (client, tag) = (script.client(0), script.tag(0));
    let call = script.send(client, vec![write(format!("APPEND {tag}a 1,"))]).start;
    script.wait(3000);
    script.wind_down().unwrap();
    let is_late = |shard| {
        let mut history = script.history.clone();
        let sent = history.calls[call].sent;
        history.calls[call].answer.as_mut().unwrap().0 = sent + millis(2000);
        history.crowded_commits.insert((0, sent + millis(1000), shard));
        judge_history(&history, script.plan()).is_err_and(|it| it.promise == "answer time")
    };
    assert_eq!([0, 1].map(is_late), [false, true]);
}

#[test]
#[should_panic(expected = "a read is late")]
fn known_bug_streamed_quorum_reads_of_busy_keys_in_two_shards_take_three_times_as_long() {
    let mut script = Script::new(Plan { reads: cluster::ReadProof::Quorum, ..Plan::new(2, 4) });
    let (writers, reader) = ([0, 1, 2, 3].map(|it| script.client(it)), script.client(2));
    script.wait(4000);
    for turn in 0..1500 {
        if turn % 3 == 0 {
            let tag = ["{0}", "{2}"][turn / 12 % 2];
            script.send(writers[turn % 4], vec![write(format!("APPEND {tag}a {turn},"))]);
        }
        let command = ["GET {0}a", "GET {2}a", "GET {2}a", "MGET {0}a {2}a", "GET {0}a"][turn % 5];
        script.send(reader, vec![read(command)]);
        script.wait(1);
    }
    script.wait(3000);
    script.wind_down().unwrap();
    if let Err(breach) = judge_history(&script.history, script.plan()) {
        assert!(Err(breach.promise) == LATE && breach.detail.contains("GET {"), "{breach}");
        panic!("a read is late: {breach}");
    }
}

/// Seed 74100083. No other shard can run a later write while this one turns the flush away.
#[test]
fn writes_share_a_commit_with_the_flush_ahead_of_them_in_a_cluster_of_one_shard() {
    let mut script = Script::new(Plan::new(1, 4));
    let client = script.client(0);
    script.wait(12_000);
    // The judge tells flushes apart by their spelling.
    let flush = |name: &str| Ask::Flush { command: name.into(), is_first: true };
    let pipelines = [vec![flush("FLUSHALL")], vec![flush("flushall"), write("APPEND {0}a 1,")]];
    let [alone, both] = pipelines.map(|asks| {
        let calls = script.send(client, asks);
        script.finish(calls)
    });
    assert!(both < alone * 3 / 2, "the pipeline takes {both:?}, and a flush alone {alone:?}");
    script.end();
}
