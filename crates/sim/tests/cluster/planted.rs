//! Each verdict can fail: a real history is given one flaw, and the judge must name it.

use std::time::Duration;

use replica::{Step, StepKind};
use waybill_sim::system::history::{Answer, Ask, Clocks, Reads, Subscription, TopicKind};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::teams::user;
use waybill_sim::system::troubles::Trouble;
use waybill_sim::system::workload::bookers::{Job, JobAsk, JobCall};
use waybill_sim::system::{History, Plan};

use super::script::{Script, barrier, millis, read, write};

fn text(text: &str) -> Answer {
    Answer::Text(text.into())
}

/// `{2}` is in shard 0, and `{0}` in shard 1.
fn sound_history() -> (History, Plan) {
    let plan = Plan::new(2, 3);
    let mut script = Script::new(plan.clone());
    let [writer, reader, first, second] = [0, 1, 2, 3].map(|node| script.client(node));
    script.ask(writer, write("APPEND {0}b 0,"));
    let calls = script.send(writer, vec![write("APPEND {2}a 1,"), write("APPEND {0}a 2,")]);
    script.finish(calls);
    script.send(first, vec![write("BLPOP {0}q {0}1 9")]);
    script.wait(300);
    script.send(second, vec![write("BLPOP {0}q {0}2 9")]);
    script.wait(300);
    let calls = script.send(writer, vec![write("RPUSH {0}q i1"), write("RPUSH {0}q i2")]);
    script.finish(calls);
    script.ask(writer, write("BLPOP {0}q {0}3 1"));
    script.ask(reader, read("MGET {0}a {2}a"));
    script.ask(reader, read("MGET {0}a {0}a"));
    script.ask(first, write("LMPOP 2 {2}r {2}4 LEFT COUNT 1"));
    script.ask(second, write("LMPOP 2 {2}q {2}5 LEFT COUNT 1"));
    script.ask(first, write("SET {0}e1 x PX 60000"));
    script.ask(first, read("GET {0}e1"));
    let newcomer = script.client(4);
    script.ask(newcomer, read("MGET {0}b"));
    script.wind_down().unwrap();
    (script.history.clone(), plan)
}

fn find(history: &History, command: &str) -> usize {
    history.calls.iter().position(|call| call.ask.commands().concat().starts_with(command)).unwrap()
}

fn answer(history: &mut History, command: &str, answer: Answer) {
    let call = find(history, command);
    history.calls[call].answer.as_mut().unwrap().1 = answer;
}

fn steps(history: &mut History, shard: usize) -> Vec<&mut Step> {
    history.trails[shard].values_mut().flatten().collect()
}

fn holds(step: &Step, word: &str) -> bool {
    step.op.windows(word.len()).any(|window| window == word.as_bytes())
}

fn swap(history: &mut History, shard: usize, words: [&str; 2]) {
    let mut steps = steps(history, shard);
    let places = words.map(|word| steps.iter().position(|step| holds(step, word)).unwrap());
    let [first, second] = steps.get_disjoint_mut(places).unwrap();
    std::mem::swap(*first, *second);
}

fn forget(history: &mut History, shard: usize, word: &str) {
    history.trails[shard].values_mut().for_each(|steps| steps.retain(|step| !holds(step, word)));
}

fn list_as_unclaimed(history: &mut History, item: &str, mark: &str) {
    let entry = Answer::List(["1", item, "0", "n0", mark].map(text).into());
    answer(history, "WB.UNCLAIMED {0}q", Answer::List(vec![entry]));
}

fn miss_an_old_write(history: &mut History) {
    answer(history, "MGET {0}b", Answer::List(vec![Answer::Nil]));
}

fn allow_stale_reads(history: &mut History, command: &str) {
    let call = find(history, command);
    history.connections[history.calls[call].connection].reads = Reads::ReadOnly;
}

/// As if faults had struck everywhere, throughout the run.
fn excuse_errors(history: &mut History) {
    history.has_faults = true;
    history.troubles.note(Trouble::Everywhere, Duration::ZERO..Duration::MAX);
}

type Flaw = fn(&mut History);

const FLAWS: &[(&str, Flaw)] = &[
    ("durability", |it| forget(it, 0, "1,")),
    ("answers", |it| answer(it, "BLPOP {0}q {0}2", Answer::List(vec![text("{0}q"), text("i1")]))),
    // The later waiter is served first.
    ("waiters", |it| swap(it, 1, ["{0}1", "{0}2"])),
    ("answers", |it| answer(it, "MGET {0}b", Answer::List(vec![text("9,")]))),
    ("exactly once", |it| {
        let first = it.trails[0].values().next().unwrap().clone();
        it.trails[0].insert(order::Time::MAX, first);
    }),
    // It sees the second write of a pipeline without the first.
    ("serial order", |it| {
        answer(it, "MGET {0}a {2}a", Answer::List(vec![text("2,"), Answer::Nil]))
    }),
    // It sees state go backward.
    ("serial order", |it| answer(it, "MGET {0}a {0}a", Answer::List(vec![Answer::Nil; 2]))),
    // Another client's read misses a write that had been answered.
    ("serial order", miss_an_old_write),
    ("serial order", |it| {
        it.clocks = Clocks::Faulty;
        miss_an_old_write(it);
    }),
    ("serial order", |it| {
        it.clocks = Clocks::MostlyWrong;
        miss_an_old_write(it);
    }),
    // It allows stale reads, but its shard was in touch.
    ("serial order", |it| {
        allow_stale_reads(it, "MGET {0}b");
        miss_an_old_write(it);
    }),
    // Whatever the clocks do, a node's clients do not go backward, nor does one stale connection.
    ("serial order", |it| {
        it.clocks = Clocks::MostlyWrong;
        let call = find(it, "MGET {0}b");
        it.connections[it.calls[call].connection].node = 0;
        miss_an_old_write(it);
    }),
    ("serial order", |it| {
        (it.clocks, it.has_faults) = (Clocks::MostlyWrong, true);
        allow_stale_reads(it, "MGET {0}a {0}a");
        answer(it, "MGET {0}a {0}a", Answer::List(vec![Answer::Nil; 2]));
    }),
    ("linearizable writes", |it| swap(it, 0, ["{2}4", "{2}5"])),
    ("order times", |it| {
        steps(it, 0).into_iter().for_each(|step| step.stamp += Duration::from_millis(1))
    }),
    ("no errors", |it| answer(it, "APPEND {0}a", Answer::Error("UNKNOWN".into()))),
    // The faults came only afterwards.
    ("no errors", |it| {
        excuse_errors(it);
        it.calm_until = it.calls[find(it, "APPEND {0}a")].answered() + millis(1);
        answer(it, "APPEND {0}a", Answer::Error("UNKNOWN".into()));
    }),
    ("refusals", |it| {
        excuse_errors(it);
        answer(it, "APPEND {0}a", Answer::Error("TRYAGAIN".into()));
    }),
    ("no holes", |it| {
        excuse_errors(it);
        let (skipped, later) = (find(it, "APPEND {2}a"), find(it, "APPEND {0}a"));
        it.calls[skipped].ask = Ask::Write("APPEND {0}a never,".into());
        it.calls[skipped].answer.as_mut().unwrap().1 = Answer::Error("TRYAGAIN".into());
        assert_eq!(it.calls[skipped].pipeline, it.calls[later].pipeline);
    }),
    ("answer time", |it| {
        let call = find(it, "LMPOP 2 {2}q");
        it.calls[call].answer.as_mut().unwrap().0 += millis(1500);
    }),
    ("waiters", |it| {
        let call = find(it, "BLPOP {0}q {0}3");
        it.calls[call].answer.as_mut().unwrap().0 -= millis(500);
    }),
    // A waiter is left beside its item.
    ("waiters", |it| {
        let trail = it.trails[1].values_mut();
        trail.for_each(|steps| steps.retain(|step| !matches!(step.kind, StepKind::Woken(_))));
    }),
    // The later waiter pretends to have waited longest.
    ("waiters", |it| {
        let step = steps(it, 1).into_iter().find(|step| holds(step, "{0}2"));
        step.unwrap().kind = StepKind::Parked(order::Time::ZERO);
    }),
    ("strict pipelines", |it| {
        let strict = find(it, "APPEND {0}b");
        forget(it, 1, "{0}b");
        it.calls[strict].ask = Ask::begin_strict_pipeline();
        forget(it, 0, "1,");
        excuse_errors(it);
        answer(it, "APPEND {2}a", Answer::Error("TRYAGAIN".into()));
    }),
    // A strict write is refused late, though no change of shard stood in its way.
    ("no errors", |it| {
        let (strict, late) = (find(it, "MGET {0}a {2}a"), find(it, "MGET {0}a {0}a"));
        it.calls[strict].ask = Ask::begin_strict_pipeline();
        it.calls[late].ask = Ask::Write("APPEND {0}a never,".into());
        let at = it.calls[late].sent + millis(1200);
        it.calls[late].answer = Some((at, Answer::Error("TRYAGAIN".into())));
    }),
    ("holding", |it| {
        let (strict, held) = (find(it, "MGET {0}a {2}a"), find(it, "MGET {0}a {0}a"));
        it.calls[strict].ask = Ask::begin_strict_pipeline();
        it.calls[held].ask = Ask::Write("APPEND {0}a never,".into());
        it.calls[held].answer.as_mut().unwrap().1 = Answer::Error("TRYAGAIN".into());
        it.connections[it.calls[held].connection].hold = millis(60_000);
        excuse_errors(it);
    }),
    // A write is stamped below another client's earlier one, in another shard.
    ("order times", |it| {
        let earlier = steps(it, 1).into_iter().find(|step| holds(step, "{0}3")).unwrap().stamp;
        let step = steps(it, 0).into_iter().find(|step| holds(step, "{2}4"));
        step.unwrap().stamp = earlier;
    }),
    ("expiry", |it| answer(it, "GET {0}e1", Answer::Nil)),
    ("accounting", |it| {
        excuse_errors(it);
        answer(it, "BLPOP {0}q {0}1", Answer::Error("UNKNOWN".into()));
    }),
    ("ledger", |it| list_as_unclaimed(it, "i1", "in-doubt")),
    ("ledger", |it| {
        excuse_errors(it);
        list_as_unclaimed(it, "i1", "undelivered");
    }),
];

/// Keys go away, in every manner.
fn history_of_deletions() -> (History, Plan) {
    let plan = Plan::new(2, 3);
    let mut script = Script::new(plan.clone());
    let (client, other) = (script.client(0), script.client(1));
    for command in ["APPEND {2}a 1,", "APPEND {2}b 2,", "DEL {2}b"] {
        script.ask(client, write(command));
    }
    script.ask(client, read("GET {2}b"));
    for command in
        ["SET {2}e1 x PX 300", "PERSIST {2}e1", "SET {2}e2 x PX 9000", "PEXPIRE {2}e2 50"]
    {
        script.ask(client, write(command));
    }
    script.wait(500);
    script.ask(client, write("APPEND {0}a 3,"));
    script.ask(client, read("MGET {2}e1 {2}e2"));

    script.ask(client, Ask::Watch("{0}b".into()));
    script.ask(client, read("GET {0}b"));
    let guard = Some(script.history.calls.len() - 1);
    script.wait(10);
    script.ask(other, write("APPEND {0}b 4,"));
    script.ask(other, write("DEL {0}b"));
    script.ask(client, Ask::Transaction { guard, commands: vec!["APPEND {0}e3 5,".into()] });

    let calls = script.send(client, Ask::flush("FLUSHALL", 2));
    script.finish(calls);
    script.ask(client, read("GET {2}a"));
    script.wind_down().unwrap();
    (script.history.clone(), plan)
}

const FLAWS_IN_DELETIONS: &[(&str, Flaw)] = &[
    // It misses its own deletion, and its own flush.
    ("serial order", |it| answer(it, "GET {2}b", text("2,"))),
    ("serial order", |it| answer(it, "GET {2}a", text("1,"))),
    // One shard skips the flush, and a flush that was refused runs.
    ("durability", |it| forget(it, 1, "FLUSHALL")),
    ("refusals", |it| {
        excuse_errors(it);
        answer(it, "FLUSHALL", Answer::Error("TRYAGAIN".into()));
    }),
    // A key expires though it was made to last, and one outlives a time that its client has reached.
    ("serial order", |it| answer(it, "MGET {2}e1", Answer::List(vec![Answer::Nil; 2]))),
    ("order times", |it| answer(it, "MGET {2}e1", Answer::List(vec![text("x"); 2]))),
    // A `WATCH` misses that its key came and went.
    ("answers", |it| {
        answer(it, "MULTI", Answer::List(vec![Answer::Number(2)]));
        let step = steps(it, 1).into_iter().find(|step| holds(step, "{0}e3"));
        step.unwrap().kind = StepKind::Ran("*1\r\n:2\r\n".into());
    }),
];

fn assert_named(flaws: &[(&str, Flaw)], (sound, plan): (History, Plan)) {
    judge_history(&sound, &plan).unwrap();
    for (number, (promise, plant)) in flaws.iter().enumerate() {
        let mut history = sound.clone();
        plant(&mut history);
        let verdict = judge_history(&history, &plan).map_err(|broken| broken.promise);
        assert_eq!(verdict, Err(*promise), "flaw {number}");
    }
}

#[test]
fn every_flaw_is_named() {
    assert_named(FLAWS, sound_history());
}

#[test]
fn a_stale_read_is_excused_only_by_readonly_in_a_fault() {
    let (mut stale, plan) = sound_history();
    miss_an_old_write(&mut stale);
    excuse_errors(&mut stale);
    judge_history(&stale, &plan).unwrap_err();
    allow_stale_reads(&mut stale, "MGET {0}b");
    judge_history(&stale, &plan).unwrap();
}

#[test]
fn a_stale_read_is_named_in_a_region_that_was_added() {
    let (mut history, plan) = sound_history();
    let plan = Plan { spare_nodes: plan.regions + 1, ..plan };
    let reader = history.calls[find(&history, "MGET {0}b")].connection;
    history.connections[reader].node = plan.nodes() - 1;
    judge_history(&history, &plan).unwrap();
    miss_an_old_write(&mut history);
    assert_eq!(judge_history(&history, &plan).unwrap_err().promise, "serial order");
}

#[test]
fn every_flaw_in_deleting_is_named() {
    assert_named(FLAWS_IN_DELETIONS, history_of_deletions());
}

#[test]
fn a_script_that_goes_on_past_a_refusal_is_found() {
    let plan = Plan::new(1, 3);
    let mut script = Script::new(plan.clone());
    let client = script.client(0);
    script.ask(client, write("RPUSH {0}q i1"));
    assert_eq!(script.ask(client, write("DOOMED {0}q 4")), "ERR");
    script.wind_down().unwrap();
    let mut history = script.history.clone();
    assert!(judge_history(&history, &plan).is_ok());
    let step = steps(&mut history, 0).into_iter().find(|it| holds(it, "DOOMED"));
    step.unwrap().kind = StepKind::Ran(":1\r\n".into());
    assert!(judge_history(&history, &plan).is_err_and(|it| it.to_string().contains("went on")));
}

/// Judges one connection's failed writes, of which the last has an applied write to `{0}a` behind it.
/// Each has its key, the milliseconds for which the client waited before it, and its error.
fn judge_failures(hold: u64, failures: &[(&str, u64, &str)]) -> Result<(), &'static str> {
    let plan = Plan { max_memory: 1 << 30, ..Plan::new(1, 3) };
    let mut script = Script::new(plan.clone());
    let (client, mut failed) = (script.client(0), Vec::new());
    for (id, &(_, pause, _)) in failures.iter().enumerate() {
        script.wait(pause);
        let applied = (id + 1 == failures.len()).then(|| write("APPEND {0}a 1,"));
        let calls = script.send(client, [barrier()].into_iter().chain(applied).collect());
        failed.push(calls.start);
    }
    script.finish(failed[0]..script.history.calls.len());
    script.wind_down().unwrap();
    let mut history = script.history.clone();
    history.connections[client].hold = millis(hold);
    history.note_memory(0, 0, Duration::ZERO, true);
    excuse_errors(&mut history);
    for (id, &(key, _, error)) in failed.into_iter().zip(failures) {
        let call = &mut history.calls[id];
        call.ask = write(format!("APPEND {key} never,"));
        call.answer.as_mut().unwrap().1 = Answer::Error(error.into());
    }
    judge_history(&history, &plan).map(drop).map_err(|it| it.promise)
}

const BEHIND: &str = "UNKNOWN an earlier write failed";

#[test]
fn a_write_may_pass_a_refusal_but_not_the_failure_that_caused_it() {
    let behind = |error| judge_failures(0, &[("{0}a", 0, "UNKNOWN"), ("{0}a", 0, error)]);
    assert_eq!(behind(BEHIND), Ok(()));
    assert_eq!(behind("UNKNOWN"), Err("no holes"));
}

#[test]
fn a_held_write_is_judged_though_an_earlier_one_has_failed() {
    let second = |error| judge_failures(60_000, &[("{2}a", 0, "OOM"), ("{2}a", 100, error)]);
    assert_eq!(second(BEHIND), Ok(()));
    assert_eq!(second("UNKNOWN"), Err("holding"));
}

/// Two attempts of one `WB.ONCE` run before any fault, and the first gets `UNKNOWN`. A later write of its connection
/// gets this error.
fn judge_race(command: &str, later: &str) -> Result<(), &'static str> {
    let plan = Plan::new(1, 3);
    let mut script = Script::new(plan.clone());
    let [first, second] = [0, 1].map(|node| script.client(node));
    let attempt = || vec![Ask::Once("id".into(), command.into())];
    let taken_over = script.send(first, attempt()).start;
    let behind = script.send(first, vec![barrier()]);
    script.wait(500);
    let calls = script.send(second, attempt());
    script.finish(calls);
    script.finish(behind.clone());
    script.wind_down().unwrap();
    let mut history = script.history.clone();
    (history.has_faults, history.calm_until) = (true, Duration::MAX);
    history.calls[behind.start].ask = write("APPEND {0}a never,");
    for (call, error) in [(taken_over, "UNKNOWN"), (behind.start, later)] {
        history.calls[call].answer.as_mut().unwrap().1 = Answer::Error(error.into());
    }
    judge_history(&history, &plan).map(drop).map_err(|it| it.promise)
}

#[test]
fn a_race_of_one_id_excuses_only_a_blocked_attempt_and_the_writes_that_it_cuts_off() {
    assert_eq!(judge_race("BLPOP {0}q {0}1 2", BEHIND), Ok(()));
    assert_eq!(judge_race("BLPOP {0}q {0}1 2", "UNKNOWN"), Err("no errors"));
    assert_eq!(judge_race("APPEND {0}b 1,", BEHIND), Err("no errors"));
}

#[test]
fn a_stale_read_long_after_the_last_fault_is_named() {
    let mut script = Script::new(Plan::new(1, 3));
    let [writer, reader] = [0, 1].map(|node| script.client(node));
    script.reset_links(2, 0);
    script.wait(30_000);
    script.ask(writer, write("APPEND {0}b 0,"));
    script.wait(1000);
    script.ask(reader, read("MGET {0}b"));
    script.wind_down().unwrap();
    let mut history = script.history.clone();
    allow_stale_reads(&mut history, "MGET {0}b");
    miss_an_old_write(&mut history);
    let verdict = |history: &History| {
        judge_history(history, script.plan()).map(drop).map_err(|it| it.promise)
    };
    assert_eq!(verdict(&history), Err("serial order"));

    // A fault ended so long before the read, and the lane that it had closed opened so long after.
    let sent = history.calls[find(&history, "MGET {0}b")].sent;
    let with_fault = |ago, opens_after| {
        let (mut history, end) = (history.clone(), sent - millis(ago));
        history.troubles.note(Trouble::Lag(1), end - millis(1000)..end);
        history.closures.insert((0, 1), vec![(end, end + millis(opens_after))]);
        verdict(&history)
    };
    assert_eq!(with_fault(2900, 100), Ok(()));
    assert_eq!(with_fault(3100, 100), Err("serial order"));
    assert_eq!(with_fault(5000, 5100), Ok(()));
    assert_eq!(with_fault(5000, 4900), Err("serial order"));
}

/// Shard 1 has the key, and is on the nodes from 3 on.
#[test]
fn a_stale_read_is_named_if_the_only_fault_has_struck_another_shard() {
    let (mut stale, plan) = sound_history();
    allow_stale_reads(&mut stale, "MGET {0}b");
    miss_an_old_write(&mut stale);
    let is_excused_by = |trouble| {
        let mut history = History { has_faults: true, ..stale.clone() };
        history.troubles.note(trouble, Duration::ZERO..Duration::MAX);
        judge_history(&history, &plan).is_ok()
    };
    assert!(!is_excused_by(Trouble::Slow(0)) && !is_excused_by(Trouble::Path(0, 1)));
    assert!(!is_excused_by(Trouble::Outbox(4)));
    assert!(is_excused_by(Trouble::Slow(3)) && is_excused_by(Trouble::Path(3, 4)));
}

/// Judges this error for a write of node 1 to shard 1, which is on the nodes from 3 on. `cause` is told when it was sent.
fn judge_error(
    ask: Ask,
    error: &str,
    cause: impl Fn(&mut History, Duration),
) -> Result<(), &'static str> {
    let (mut history, plan) = sound_history();
    let failed = find(&history, "MGET {0}a {0}a");
    let call = &mut history.calls[failed];
    call.ask = ask;
    call.answer.as_mut().unwrap().1 = Answer::Error(error.into());
    let sent = call.sent;
    cause(&mut history, sent);
    let plan = Plan { max_memory: 1 << 30, ..plan };
    judge_history(&history, &plan).map(drop).map_err(|it| it.promise)
}

#[test]
fn oom_needs_a_shard_of_the_write_that_has_just_been_full() {
    let full = |shard, ago| {
        judge_error(write("APPEND {0}a never,"), "OOM", |history, sent| {
            history.note_memory(shard, 3 * shard, Duration::ZERO, true);
            history.note_memory(shard, 3 * shard, sent - millis(ago), false);
        })
    };
    assert_eq!(full(1, 100), Ok(()));
    assert_eq!([full(1, 1100), full(0, 0)], [Err("no errors"); 2]);
}

#[test]
fn a_refusal_behind_an_oom_needs_that_oom() {
    let error =
        "TRYAGAIN not applied: an earlier write of this pipeline to the same slot found no room";
    assert_eq!(judge_error(write("APPEND {0}a never,"), error, |_, _| {}), Err("no errors"));
}

#[test]
fn oom_for_a_pop_is_named_though_its_shard_is_full() {
    let full = |history: &mut History, _| history.note_memory(1, 3, Duration::ZERO, true);
    assert_eq!(judge_error(write("RPUSH {0}q never"), "OOM", full), Ok(()));
    assert_eq!(judge_error(write("LPOP {0}q"), "OOM", full), Err("no errors"));
}

#[test]
fn an_oom_that_only_follows_another_excuses_no_third() {
    let chain = |length: usize| {
        let (mut script, mut failed) = (Script::new(Plan::new(1, 3)), Vec::new());
        let client = script.client(0);
        script.wait(5000);
        for _ in 0..length {
            failed.push(script.send(client, vec![barrier()]).start);
            script.wait(200);
        }
        script.wait(1000);
        script.wind_down().unwrap();
        let mut history = script.history.clone();
        history.note_memory(0, 0, Duration::ZERO, true);
        history.note_memory(0, 0, history.calls[failed[0]].sent - millis(900), false);
        for id in failed {
            let call = &mut history.calls[id];
            call.ask = write("APPEND {0}a never,");
            call.answer = Some((call.sent + millis(300), Answer::Error("OOM".into())));
        }
        let plan = Plan { max_memory: 1 << 30, ..script.plan().clone() };
        judge_history(&history, &plan).map(drop).map_err(|it| it.promise)
    };
    assert_eq!([chain(2), chain(3)], [Ok(()), Err("no errors")]);
}

#[test]
fn only_a_subscription_that_is_ending_in_an_outage_may_end_with_its_connection() {
    let (sound, plan) = sound_history();
    let down = sound.calls.last().unwrap().answered() + millis(1000);
    let dropped = |(sent, end_sent)| {
        let mut history = sound.clone();
        history.has_faults = true;
        (3..5).for_each(|node| history.troubles.note(Trouble::Away(node), down..Duration::MAX));
        let mut line = history.connections[history.calls[find(&sound, "APPEND {0}b")].connection];
        (line.ended, line.is_dropped) = (Some(down + millis(6000)), true);
        history.broadcasts.subscriptions.push(Subscription {
            connection: history.connections.len(),
            kind: TopicKind::Channel,
            topic: "news".into(),
            sent,
            begun: Some(sent + millis(200)),
            end_sent,
            ended: None,
            received: Vec::new(),
            missed: Vec::new(),
        });
        history.connections.push(line);
        judge_history(&history, &plan).map(drop).map_err(|it| it.promise)
    };
    for sent in [down - millis(500), down + millis(4000)] {
        let ends = [(sent, Some(down + millis(5000))), (sent, None)];
        assert_eq!(ends.map(dropped), [Ok(()), Err("no errors")]);
    }
}

#[test]
fn only_a_fault_at_its_own_shard_lets_later_commands_overtake_a_write() {
    let slow = |node| {
        let error = "TRYAGAIN later commands of this pipeline have already taken effect";
        judge_error(write("APPEND {0}a never,"), error, |history, _| {
            history.has_faults = true;
            history.troubles.note(Trouble::Slow(node), Duration::ZERO..Duration::MAX);
        })
    };
    assert_eq!([slow(3), slow(0)], [Ok(()), Err("no errors")]);
}

#[test]
fn a_held_once_may_not_be_left_unknown_before_its_hold_is_over() {
    let held = |hold| {
        judge_error(Ask::Once("id".into(), "APPEND {0}a never,".into()), "UNKNOWN", |history, _| {
            excuse_errors(history);
            let strict = find(history, "MGET {0}a {2}a");
            history.calls[strict].ask = Ask::begin_strict_pipeline();
            history.connections[history.calls[strict].connection].hold = millis(hold);
        })
    };
    assert_eq!([held(0), held(60_000)], [Ok(()), Err("holding")]);
}

/// Cluster seed 1031 with `--whole-jobs`. The holder's slots visit the decider, from the decision's envelope to the next.
#[test]
fn a_decision_may_have_guests_only_until_the_step_that_takes_their_slot() {
    let plan = Plan::new(2, 3);
    let mut script = Script::new(plan.clone());
    let client = script.client(0);
    assert_eq!(script.ask(client, write("MSET {0}joint 1, {2}joint 2,")), "OK");
    script.wind_down().unwrap();
    let judge = |is_taken_first: bool| {
        let mut history = script.history.clone();
        let decision = steps(&mut history, 0).into_iter().find(|it| holds(it, "MSET"));
        let stamp = decision.unwrap().stamp;
        let [own, lent] = [0, 1].map(|it| cluster::founding_slots(cluster::ShardId(it), 2));
        let changes = [
            (1, stamp.previous(), Default::default()),
            (0, stamp, own.union(&lent)),
            (0, stamp.next(), own),
            (1, stamp.next().next(), lent),
        ];
        for (shard, stamp, slots) in changes {
            let steps = history.trails[shard].entry(stamp).or_default();
            let step = Step { stamp, op: Default::default(), kind: StepKind::Owns(slots) };
            steps.insert(if is_taken_first { 0 } else { steps.len() }, step);
        }
        judge_history(&history, &plan).map(drop).map_err(|it| it.promise)
    };
    assert_eq!([false, true].map(judge), [Ok(()), Err("one owner")]);
}

#[test]
fn no_rival_excuses_a_failed_booking_with_a_take_behind_it() {
    let (sound, plan) = sound_history();
    let is_named = |earlier: JobAsk| {
        let call = |connection, ask, sent, answer| JobCall {
            connection,
            ask,
            allows_stale_reads: false,
            is_audit: false,
            sent: millis(sent),
            answer: Some((millis(sent + 100), answer)),
        };
        let bookings = vec![
            call(0, earlier, 1000, Answer::Number(1)),
            call(1, JobAsk::Book(Job(3)), 1200, Answer::Error("TRYAGAIN".into())),
            call(1, JobAsk::Take, 1200, Answer::Nil),
        ];
        let history = History { bookings, calm_until: Duration::MAX, ..sound.clone() };
        judge_history(&history, &plan).is_err_and(|it| it.promise == "errors")
    };
    assert_eq!([JobAsk::Enqueue(Job(3)), JobAsk::Poke(Job(3))].map(is_named), [true, true]);
}

/// Judges a pipeline of reads under a tight share, which are answered after so many milliseconds.
fn judge_share(hold: u64, times: &[u64], slowed_for: u64) -> Result<(), &'static str> {
    let mut script = Script::new(Plan::new(1, 3));
    script.wait(10_000);
    let client = script.client(0);
    let calls = script.send(client, vec![read("GET {0}a"); times.len()]);
    script.wait(5000);
    script.wind_down().unwrap();
    let (mut history, sent) = (script.history.clone(), script.history.calls[calls.start].sent);
    (history.has_faults, history.calm_until) = (true, Duration::ZERO);
    history.connections[client].hold = millis(hold);
    history.slowed.insert((client, sent + millis(slowed_for)));
    for (call, &time) in calls.zip(times) {
        history.calls[call].answer.as_mut().unwrap().0 = sent + millis(time);
    }
    let plan = Plan { users: vec![user("team", Some(1.0))], ..script.plan().clone() };
    let verdict = judge_history(&history, &plan).map(drop).map_err(|it| it.promise);
    // No seed has a tight share in calm weather.
    verdict.or_else(|it| if it == "calm answer time" { Ok(()) } else { Err(it) })
}

/// Cluster seeds 78000011 and 78000019 with `--teams`.
#[test]
fn a_tight_share_excuses_only_the_wait_for_it() {
    assert_eq!(judge_share(0, &[1200, 2400], 1100), Ok(()));
    assert_eq!(judge_share(0, &[1200, 2400], 0), Err("service after a heal"));
    assert_eq!(judge_share(60_000, &[3000], 2900), Ok(()));
    assert_eq!(judge_share(60_000, &[3000], 1000), Err("answer time"));
    assert_eq!(judge_share(0, &[3000], 2900), Err("answer time"));
}
