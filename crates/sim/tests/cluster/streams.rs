//! The judge of streams can say no: a real history is given one flaw, and the judge must name it.

use waybill_sim::system::history::{Answer, CallId};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::{Crash, History, Plan};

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

#[test]
fn a_blocked_reader_gets_an_entry_that_is_removed_at_once() {
    let stories = [
        ("s $", "XADD s 1-1 n 1; XDEL s 1-1", "s 1-1 n 1"),
        ("s $", "XADD s 1-1 n 1; DEL s", "s 1-1 n 1"),
        ("s $", "XADD s 1-1 n 1; DEL s; XADD s 1-1 n 2", "s 1-1 n 1"),
        ("s $", "XADD s 1-1 n 1; SET s text", "s 1-1 n 1"),
        ("s $", "XADD s 1-1 n 1; FLUSHALL", "s 1-1 n 1"),
        ("s $", "XADD s MAXLEN 1 1-1 n 1; XADD s MAXLEN 1 2-1 n 2", "s 1-1 n 1"),
        ("s $", "XADD s 1-1 n 1; XADD s 2-1 n 2", "s 1-1 n 1 2-1 n 2"),
        ("s 5", "XADD s 1-1 n 1; XADD s 6-1 n 6; XTRIM s MAXLEN 0", "s 6-1 n 6"),
        ("s $", "XADD s MAXLEN 0 1-1 n 1; XADD s 2-1 n 2; DEL s", "s 2-1 n 2"),
        ("s $", "MULTI; XADD s 1-1 n 1; XADD s 2-1 n 2; XDEL s 1-1; EXEC; DEL s", "s 2-1 n 2"),
        ("{s}t s $ $", "XADD {s}u 1-1 n 1; RENAME {s}u s; RENAME s {s}u", "s 1-1 n 1"),
    ];
    for (index, (streams, writes, expected)) in stories.into_iter().enumerate() {
        let mut script = Script::new(Plan::new(1, 3));
        let [reader, writer] = [0, 1].map(|it| script.connect_raw(it));
        for line in [reader, writer] {
            script.call(line, &format!("SELECT {}", index % 2));
        }
        script.send_raw(reader, &[format!("XREAD BLOCK 3000 STREAMS {streams}")]);
        script.wait(500);
        script.send_raw(writer, &Vec::from_iter(writes.split("; ").map(String::from)));
        assert_eq!(script.hear(reader, 1), [expected], "{writes}");
    }
}

#[test]
fn a_blocked_reader_gets_no_entry_that_had_gone_before_it_began() {
    let mut script = Script::new(Plan::new(1, 3));
    let [reader, writer] = [0, 1].map(|it| script.connect_raw(it));
    let nothing = script.call(reader, "XREAD BLOCK 10 STREAMS s 0");
    script.send_raw(writer, &["XADD s 1-1 n 1".into(), "XDEL s 1-1".into()]);
    script.hear(writer, 2);
    assert_eq!(script.call(reader, "XREAD BLOCK 10 STREAMS s 0"), nothing);
}

/// A reader on node 0 waits for a stream of shard 1, whose replica in that region is on node 3. An entry comes and
/// goes between two faults. Another had come and gone before the reader began.
fn expect_a_fleeting_entry(before: fn(&mut Script, &str), after: fn(&mut Script, &str)) {
    for (writes, entry) in [
        (&["XADD KEY 1-1 n 1", "XDEL KEY 1-1"][..], "1-1 n 1"),
        (&["XADD KEY 1-1 n 1", "DEL KEY", "XADD KEY 1-1 n 2"], "1-1 n 1"),
        (&["XADD KEY MAXLEN 1 1-1 n 1", "XADD KEY MAXLEN 1 2-1 n 2"], "1-1 n 1"),
        (
            &["MULTI", "XADD KEY 1-1 n 1", "XADD KEY 2-1 n 2", "XDEL KEY 2-1", "EXEC", "DEL KEY"],
            "1-1 n 1",
        ),
        (&["XADD KEYu 3-1 n 3", "RENAME KEYu KEY", "DEL KEY"], "3-1 n 3"),
    ] {
        let mut script = Script::new(super::events::plan());
        let key = script.tag(1);
        let [reader, writer] = [0, 1].map(|it| script.connect_raw(it));
        for earlier in ["XADD KEY 0-5 n 0", "XDEL KEY 0-5"] {
            script.call(writer, &earlier.replace("KEY", &key));
        }
        script.send_raw(reader, &[format!("XREAD BLOCK 9000 STREAMS {key} 0")]);
        script.wait(100);
        before(&mut script, &key);
        script.send_raw(writer, &Vec::from_iter(writes.iter().map(|it| it.replace("KEY", &key))));
        script.hear(writer, writes.len());
        after(&mut script, &key);
        let heard = script.heard_within(reader, 12_000);
        assert_ne!(heard, ["NilArray"], "the reader has missed the entry");
        assert_eq!(heard, [format!("{key} {entry}")], "{writes:?}");
    }
}

fn nothing(_: &mut Script, _: &str) {}

fn pause_the_reader(script: &mut Script, _: &str) {
    script.pause(0, 0, millis(5000));
}

fn move_the_slot(script: &mut Script, key: &str) {
    script.move_slot_of(key, 1, 0);
}

#[test]
fn a_blocked_reader_gets_an_entry_that_comes_and_goes_as_its_replica_fails() {
    expect_a_fleeting_entry(|script, _| script.crash(3, Crash::PowerLoss), nothing);
    expect_a_fleeting_entry(|script, _| script.pause(3, 0, millis(20_000)), nothing);
}

#[test]
fn a_blocked_reader_gets_an_entry_that_comes_and_goes_while_its_node_is_paused() {
    expect_a_fleeting_entry(pause_the_reader, nothing);
}

#[test]
fn a_blocked_reader_gets_an_entry_that_comes_and_goes_after_its_slot_has_moved() {
    expect_a_fleeting_entry(move_the_slot, nothing);
}

#[test]
fn a_blocked_reader_gets_an_entry_that_comes_and_goes_before_it_has_followed_a_move() {
    let both = |script: &mut Script, key: &str| {
        pause_the_reader(script, key);
        move_the_slot(script, key);
    };
    expect_a_fleeting_entry(both, nothing);
}

#[test]
fn a_blocked_reader_gets_an_entry_that_comes_and_goes_just_before_a_move() {
    expect_a_fleeting_entry(pause_the_reader, move_the_slot);
}

/// The taker has seen only the second entry come, and the giver is not there to tell of the first.
#[test]
fn a_blocked_reader_skips_no_entry_that_came_before_a_move() {
    let mut script = Script::new(super::events::plan());
    let key = script.tag(1);
    let [reader, writer] = [0, 1].map(|it| script.connect_raw(it));
    script.send_raw(reader, &[format!("XREAD BLOCK 20000 STREAMS {key} 0")]);
    script.wait(100);
    script.pause(0, 0, millis(8000));
    script.call(writer, &format!("XADD {key} 1-1 n 1"));
    move_the_slot(&mut script, &key);
    script.call(writer, &format!("XADD {key} 2-1 n 2"));
    for node in script.file().hosts(1).to_vec() {
        script.crash(node, Crash::PowerLoss);
    }
    assert_eq!(script.heard_within(reader, 12_000), [format!("{key} 1-1 n 1 2-1 n 2")]);
}
