//! The judge of streams can say no: a real history is given one flaw, and the judge must name it.

use waybill_sim::system::history::{Answer, CallId};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::{History, Plan};

use super::script::{Script, millis, read, write};

fn answer(history: &mut History, call: CallId) -> &mut Answer {
    &mut history.calls[call].answer.as_mut().unwrap().1
}

#[test]
fn each_flaw_of_a_stream_is_named() {
    let mut script = Script::new(Plan::new(1, 3));
    let [writer, reader, follower] = [0, 1, 2].map(|node| script.client(node));
    let mut ask = |client, ask| {
        let calls = script.send(client, vec![ask]);
        script.finish(calls.clone());
        calls.start
    };
    let first = ask(writer, write("XADD {0}x * f v1"));
    let length = ask(reader, read("XLEN {0}x"));
    let old = ask(reader, read("XREAD STREAMS {0}x 0-0"));
    let blocked = script.send(follower, vec![read("XREAD BLOCK 9000 STREAMS {0}x $")]).start;
    script.wait(1000);
    let second = script.send(writer, vec![write("XADD {0}x * f v2")]);
    script.finish(second.clone());
    let both = script.send(reader, vec![read("XREAD STREAMS {0}x 0-0")]);
    script.finish(both.clone());
    script.wind_down().unwrap();

    let expect = |promise, plant: &dyn Fn(&mut History)| {
        let mut history = script.history.clone();
        plant(&mut history);
        let verdict = judge_history(&history, script.plan());
        assert_eq!(verdict.as_ref().err().map(|it| it.promise), promise, "{verdict:?}");
    };
    let copy = |it: &mut History, from, to| *answer(it, to) = answer(it, from).clone();
    expect(None, &|_| {});
    expect(Some("answers"), &|it| copy(it, first, second.start));
    expect(Some("answers"), &|it| *answer(it, length) = Answer::Number(3));
    expect(Some("answers"), &|it| copy(it, blocked, both.start));
    expect(Some("serial order"), &|it| *answer(it, length) = Answer::Number(0));
    expect(Some("serial order"), &|it| copy(it, old, both.start));
    expect(Some("followers"), &|it| copy(it, both.start, blocked));
    expect(Some("followers"), &|it| it.calls[blocked].answer.as_mut().unwrap().0 += millis(1000));
}
