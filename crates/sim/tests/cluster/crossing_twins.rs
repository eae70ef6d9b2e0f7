//! The same commands do the same across shards as in one slot, in their replies, their events and what they leave.
//!
//! A story is a list of steps. `1: GET {x}k; DEL {y}k` has connection 1 send a pipeline and await its replies, and with `1&` it
//! does not wait. A number is so many milliseconds. Across shards, that of `{x}` decides and that of `{y}` holds.

use std::collections::BTreeMap;

use waybill_sim::dice::Dice;
use waybill_sim::system::{Plan, World};

use super::script::{Script, millis};

#[derive(Debug, Default, PartialEq)]
struct Outcome {
    replies: [Vec<String>; 3],
    /// For each key, in their order.
    events: BTreeMap<String, Vec<String>>,
}

/// Any two keys of the story must differ in more than their tags.
fn play(story: &[String], shard_of_y: usize) -> Outcome {
    let mut script = Script::new(Plan::new(2, 4));
    let [x, y] = [0, shard_of_y].map(|it| script.tag(it));
    script.call_at(0, &format!("DEL {x}k0 {y}k1"));
    script.call_at(0, "CONFIG SET notify-keyspace-events KAnoc");
    script.wait(2000);
    let subscriber = script.subscriber(0, "psubscribe", &["__keyspace@0__:*".into()]);
    let (lines, mut outcome) = ([0; 3].map(|it| script.connect_raw(it)), Outcome::default());
    let untagged = |text: String| text.replace(&x, "").replace(&y, "");
    for step in story {
        if let Ok(time) = step.parse() {
            script.wait(time);
            continue;
        }
        let index: usize = step[..1].parse().unwrap();
        let tagged = step[3..].replace("{x}", &x).replace("{y}", &y);
        let commands = Vec::from_iter(tagged.split("; ").map(String::from));
        script.send_raw(lines[index], &commands);
        if step[1..].starts_with(':') {
            let heard = script.hear(lines[index], commands.len());
            outcome.replies[index].extend(heard.into_iter().map(untagged));
        }
    }
    for (line, replies) in lines.into_iter().zip(&mut outcome.replies) {
        replies.extend(script.heard_within(line, 1500).into_iter().map(untagged));
    }
    for message in script.heard_within(subscriber, 1).into_iter().map(untagged) {
        let (key, event) = message.rsplit_once(':').unwrap().1.split_once(' ').unwrap();
        outcome.events.entry(key.into()).or_default().push(event.into());
    }
    outcome
}

#[track_caller]
fn assert_same(story: &[impl ToString]) -> Outcome {
    let story = Vec::from_iter(story.iter().map(ToString::to_string));
    let (across, in_one_slot) = (play(&story, 1), play(&story, 0));
    assert_eq!(across, in_one_slot, "{story:#?}");
    across
}

#[test]
fn a_key_that_came_and_went_breaks_a_watch() {
    for writes in ["SET {y}k1 1; DEL {y}k1", "SET {y}k1 1 PX 20", "SET {y}k1 1; RENAME {y}k1 {x}k3"]
    {
        let outcome = assert_same(&[
            "1: WATCH {y}k1",
            &format!("0: MULTI; INCR {{x}}k2; {writes}; EXEC"),
            "2000",
            "1: MULTI; SET {y}k1 mine; EXEC",
        ]);
        assert_eq!(outcome.replies[1][3], "NilArray");
    }
}

#[test]
fn a_writer_hears_that_its_copy_is_invalid_before_its_reply() {
    let outcome =
        assert_same(&["0: HELLO 3; CLIENT TRACKING ON; GET {y}k1", "0: MSET {y}k1 new {x}k2 new"]);
    assert_eq!(outcome.replies[0][3..], ["invalidate k1", "OK"]);
}

#[test]
fn each_list_that_is_renamed_reaches_a_waiting_pop() {
    assert_same(&[
        "0: RPUSH {x}k2 first; RPUSH {x}k3 second",
        "1& BLPOP {y}k1 3",
        "300",
        "2& BLPOP {y}k1 3",
        "300",
        "0: RENAME {x}k2 {y}k1; RENAME {x}k3 {y}k1",
    ]);
}

#[test]
fn a_list_that_has_been_deleted_is_no_obstacle() {
    assert_same(&[
        "0: RPUSH {y}k1 job",
        "0: DEL {y}k1 {x}k2; MULTI; HSET {y}k1 field 1; RPUSH {x}k3 job; EXEC",
    ]);
}

#[test]
fn a_blocking_read_begins_at_the_end_of_a_stream_that_has_just_been_renamed() {
    assert_same(&[
        "0: XADD {x}k2 1-1 field old",
        "0: RENAME {x}k2 {y}k1",
        "0: XREAD BLOCK 900 STREAMS {y}k1 $",
    ]);
}

#[test]
fn a_key_that_is_replaced_shows_its_kind_and_its_own_expiry() {
    assert_same(&[
        "0: HSETEX {y}k1 EX 90 FIELDS 1 field 1; RPUSH {y}k3 old; RPUSH {x}k4 new",
        "0: MSETEX 2 {y}k1 kept {x}k2 kept KEEPTTL; PTTL {y}k1",
        "0: RENAME {x}k4 {y}k3",
    ]);
}

/// The two differ in when they run, so each life is judged by the reply.
#[test]
fn a_life_has_its_event_only_if_it_ended_before_the_decision() {
    for life in (100..700).step_by(50) {
        let story = [
            format!("0: SET {{y}}k1 1 PX {life}; SET {{y}}k3 1 PX {life}"),
            "0: MULTI; DEL {y}k1; MSET {y}k3 lasting {x}k2 1; EXEC".into(),
        ];
        let Outcome { replies: [replies, ..], events } = play(&story, 1);
        let expected = match replies.last().unwrap().as_str() {
            "1 OK" => ["new set expire del", "new set expire set overwritten"],
            _ => ["new set expire expired", "new set expire expired new set"],
        };
        let sorted = |text: &str| text.replace("overwritten set", "set overwritten");
        assert_eq!(
            ["k1", "k3"].map(|it| sorted(&events[it].join(" "))),
            expected,
            "{life}: {replies:?}"
        );
    }
}

#[test]
fn an_end_is_told_once_and_before_the_next_value() {
    for life in (200..500).step_by(50) {
        // The first round has the deciding shard time such lives.
        let round = [
            format!("0: SET {{y}}k1 1 PX {life}; SET {{y}}k3 1 PX {life}"),
            "0: MULTI; SET {y}k3 2; DEL {y}k1 {y}k3 {x}k2; EXEC; MSET {y}k1 2 {x}k2 2".into(),
            "1500".into(),
        ];
        let Outcome { events, .. } = play(&[round.clone(), round].concat(), 1);
        assert_eq!(["k1", "k3"].map(|it| events[it].last().unwrap()), ["set", "del"], "{life}");
    }
}

/// Lettuce would keep a copy for good whose invalidation came straight behind it.
#[test]
fn a_copy_of_a_held_key_is_good_until_the_decision() {
    let mut script = Script::new(Plan::new(2, 4));
    let ([x, y], [writer, reader]) =
        ([0, 1].map(|it| script.tag(it)), [0; 2].map(|it| script.connect_raw(it)));
    script.call(writer, &format!("MSET {x} old {y} old"));
    ["HELLO 3", "CLIENT TRACKING ON"].iter().for_each(|it| _ = script.call(reader, it));
    script.wait(2000);
    script.send_raw(writer, &[format!("MSET {x} new {y} new")]);
    let is_held = |world: &World| world.freshest(1).is_some_and(|it| it.stats().holds.keys > 0);
    assert!(script.run_until(millis(1000), is_held).unwrap());
    assert_eq!(script.call(reader, &format!("GET {y}")), "old");
    assert_eq!(script.heard_within(reader, 30), [""; 0]);
    assert_eq!(script.hear(writer, 1), ["OK"]);
    assert_eq!(script.heard_within(reader, 10), [format!("invalidate {y}")]);
}

fn some_write(dice: &mut Dice) -> String {
    let (own, held) = (dice.pick(&["{x}k2", "{x}k4"]), dice.pick(&["{y}k1", "{y}k3"]));
    let (first, second) = if dice.chance(0.5) { (own, held) } else { (held, own) };
    let command = dice.pick(&[
        "SET 1st 1",
        "SET 1st 2 NX EX 900",
        "HSET 1st field 1",
        "HSETEX 1st EX 900 FIELDS 1 field 1",
        "APPEND 1st 0",
        "PERSIST 1st",
        "DEL 1st 2nd",
        "MSET 1st 3 2nd 4",
        "MSETNX 1st 5 2nd 6",
        "MSETEX 2 1st 7 2nd 8 KEEPTTL",
        "RENAME 1st 2nd",
        "RENAMENX 1st 2nd",
        "COPY 1st 2nd REPLACE",
    ]);
    command.replace("1st", first).replace("2nd", second)
}

#[test]
fn random_pipelines_and_transactions_do_the_same() {
    for seed in 0..12 {
        let (mut dice, mut story) = (Dice::new(seed), Vec::new());
        for _ in 0..10 {
            let writes =
                Vec::from_iter((0..=dice.below(4)).map(|_| some_write(&mut dice))).join("; ");
            story.push("1: WATCH {y}k1".to_string());
            story.push(if dice.chance(0.5) {
                format!("0: MULTI; {writes}; EXEC")
            } else {
                format!("0: {writes}")
            });
            story.extend(
                ["{y}k1", "{y}k3"].map(|it| format!("0: TYPE {it}; GET {it}; HGETALL {it}")),
            );
            story.extend(["600", "1: MULTI; EXPIRE {y}k1 900 XX; EXEC"].map(String::from));
        }
        assert_same(&story);
    }
}
