//! The judge of consumer groups can say no: a real history is given one flaw, and the judge must name it.

use replica::StepKind;
use waybill_sim::system::history::{Answer, Ask, CallId};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::{History, Plan};

use super::script::{Script, write};

fn answer(history: &mut History, call: CallId) -> &mut Answer {
    &mut history.calls[call].answer.as_mut().unwrap().1
}

#[test]
fn each_flaw_of_a_group_is_named() {
    let mut script = Script::new(Plan::new(1, 3));
    let [producer, first, second] = [0, 1, 2].map(|node| script.client(node));
    let ask = |script: &mut Script, client, ask| {
        let calls = script.send(client, vec![ask]);
        script.finish(calls.clone());
        calls.start
    };
    let commands = vec!["XGROUP CREATE {0}w g 0 MKSTREAM".into(), "GET {0}a".into()];
    ask(&mut script, producer, Ask::Transaction { guard: None, commands });
    let woken = script.send(first, vec![write("XREADGROUP GROUP g c1 BLOCK 9000 STREAMS {0}w >")]);
    script.wait(1000);
    let added = ask(&mut script, producer, write("XADD {0}w IDMP p m1 * f 1"));
    script.finish(woken.clone());
    let repeat = ask(&mut script, producer, write("XADD {0}w IDMP p m1 * f 2"));
    let nothing = ask(&mut script, second, write("XREADGROUP GROUP g c2 STREAMS {0}w >"));
    let claim = ask(
        &mut script,
        second,
        write("XREADGROUP GROUP g c2 BLOCK 9000 CLAIM 2000 STREAMS {0}w >"),
    );
    script.wind_down().unwrap();
    let waited = script.history.calls[claim].answered() - script.history.calls[added].answered();
    assert!((1800..2400).contains(&waited.as_millis()), "the entry was claimed after {waited:?}");

    let expect = |promise, plant: &dyn Fn(&mut History)| {
        let mut history = script.history.clone();
        plant(&mut history);
        let verdict = judge_history(&history, script.plan());
        assert_eq!(verdict.as_ref().err().map(|it| it.promise), promise, "{verdict:?}");
    };
    expect(None, &|_| {});
    expect(Some("answers"), &|it| *answer(it, nothing) = answer(it, woken.start).clone());
    expect(Some("answers"), &|it| *answer(it, claim) = Answer::Nil);
    expect(Some("answers"), &|it| *answer(it, repeat) = Answer::Text("1-1".into()));
    expect(Some("no errors"), &|it| *answer(it, nothing) = Answer::Error("NOGROUP no such".into()));
    expect(Some("waiters"), &|it| {
        let envelopes = it.trails.iter_mut().flat_map(|trail| trail.values_mut());
        envelopes.for_each(|steps| steps.retain(|step| !matches!(step.kind, StepKind::Woken(_))));
    });
}
