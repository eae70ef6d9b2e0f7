//! A `WATCH` aborts only for a change to its own key.

use std::time::Duration;

use waybill_sim::system::Plan;
use waybill_sim::system::history::{Answer, Ask, Reads};
use waybill_sim::system::judge::judge_history;

use crate::lives::Scene;
use crate::script::{Script, millis, read, write};

/// arq takes an abort to mean that its job is already queued, and so never queues it.
#[test]
fn a_watch_of_an_absent_key_outlasts_the_deletion_of_another() {
    let mut scene = Scene::new(Plan::new(1, 4));
    scene.ask(0, "SET {jobs}finished 1");
    let client = scene.0.connect(0, Reads::Linearizable, Duration::ZERO);
    scene.0.send(client, vec![Ask::Setting("WATCH {jobs}new".into())]);
    scene.wait(500);
    assert_eq!(scene.ask(1, "DEL {jobs}finished"), "1");
    let commands = ["MULTI", "SET {jobs}new 1", "EXEC"].map(|it| Ask::Setting(it.into()));
    let exec = scene.0.send(client, commands.into()).end - 1;
    scene.wait(1000);
    let (_, answer) = scene.0.history.calls[exec].success().unwrap();
    assert!(answer.to_string().contains("OK"), "EXEC has answered {answer}");
}

/// The `GET` finds the key gone, just as the `EXEC` does, so only the time of the `WATCH` shows that it has changed.
#[test]
fn the_judge_accepts_an_abort_for_an_expiry_only_if_the_watch_may_have_come_before_it() {
    for (regions, has_faults) in [(1, false), (4, false), (1, true), (4, true)] {
        let mut script = Script::new(Plan::new(1, regions));
        let client = script.client(0);
        script.ask(client, write("SET {0}a x PX 1000"));
        let (set, watch) = (script.now(), script.history.calls.len());
        script.ask(client, Ask::Watch("{0}a".into()));
        script.wait(3000);
        assert_eq!(script.ask(client, read("GET {0}a")), "nil");
        let (guard, commands) = (Some(watch + 1), vec!["APPEND {0}b 1,".into()]);
        script.ask(client, Ask::Transaction { guard, commands });
        assert_eq!(script.answer(watch + 2), Some(&Answer::Nil));
        script.ask(client, write("APPEND {0}b 2,"));
        script.wind_down().unwrap();
        let mut history = script.history.clone();
        history.has_faults = has_faults;
        judge_history(&history, script.plan()).unwrap();

        // A fault may make a life longer, so then only the envelope that has ended it shows that it was over.
        let ages = history.ages[0].values();
        let next = ages.map(|it| it.applied).find(|&it| it > set + millis(1500)).unwrap();
        let sent = if has_faults { next } else { set + millis(1001) } + millis(1);
        history.calls[watch].sent = sent;
        history.calls[watch].answer.as_mut().unwrap().0 = sent;
        assert_eq!(judge_history(&history, script.plan()).unwrap_err().promise, "answers");
    }
}

/// That transaction may have been the job's push, and its client has got an error.
#[test]
fn an_exec_that_cannot_tell_puts_only_its_own_connections_job_in_doubt() {
    let mut script = Script::new(Plan::new(1, 3));
    let (client, other) = (script.client(0), script.client(0));
    let transaction = |guard, it: &str| Ask::Transaction { guard, commands: vec![it.into()] };
    script.ask(other, write("RPUSH {0}q i1"));
    script.ask(client, transaction(None, "LMPOP 2 {0}q {0}1 LEFT COUNT 1"));
    let watch = script.history.calls.len();
    script.ask(client, Ask::Watch("{0}a".into()));
    script.ask(client, read("GET {0}a"));
    script.ask(other, write("APPEND {0}b 1,"));
    script.ask(other, Ask::Flush { command: "FLUSHALL".into(), is_first: true });
    let exec = script.history.calls.len();
    script.ask(client, transaction(Some(watch + 1), "APPEND {0}b 2,"));
    assert!(script.history.calls[exec].is_undecided());
    script.wait(10_000);
    script.wind_down().unwrap();
    let mut history = script.history.clone();
    assert_eq!(judge_history(&history, script.plan()).unwrap().unclaimed, 1);
    for call in [watch, watch + 1, exec] {
        history.calls[call].connection = other;
    }
    assert_eq!(judge_history(&history, script.plan()).unwrap_err().promise, "ledger");
}
