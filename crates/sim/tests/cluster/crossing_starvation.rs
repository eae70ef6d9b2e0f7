//! A steady stream of requests across shards starves no other request, and no other starves it.

use waybill_sim::jitter;
use waybill_sim::system::Plan;
use waybill_sim::system::history::ConnectionId;

use super::script::{Script, millis};

/// Has each connection send its pipeline again whenever it is answered, for ten seconds. `#` stands for a new number.
/// Returns how often each was answered.
fn repeat(pipelines: &[&str]) -> Vec<usize> {
    let mut script = Script::new(Plan::new(2, 4));
    let [x, y] = [0, 1].map(|it| script.tag(it));
    let lines: Vec<ConnectionId> =
        (0..pipelines.len()).map(|it| script.connect_raw(it % 8)).collect();
    let mut sent = vec![0; lines.len()];
    for step in 0..1000 {
        for (index, &line) in lines.iter().enumerate().take(step / 3) {
            if script.unanswered(line) == 0 {
                let text = pipelines[index].replace("{x}", &x).replace("{y}", &y);
                let text = text.replace('#', &format!("{step}.{index}"));
                script.send_raw(line, &Vec::from_iter(text.split("; ").map(String::from)));
                sent[index] += 1;
            }
            let error = script.take_raw(line).into_iter().find(|(_, reply)| reply.is_error());
            assert_eq!(error, None, "{}", pipelines[index]);
        }
        script.wait(10);
    }
    sent.into_iter().map(|it| it - 1).collect()
}

#[test]
fn a_read_of_all_keys_passes_short_lives() {
    let producers = ["MULTI; SET {y}debounce:# 1 PX 20; RPUSH {x}jobs 1; EXEC"; 32];
    let counts = repeat(&[&producers[..], &["DBSIZE"]].concat());
    assert!(counts[32] > 100, "{counts:?}");
}

#[test]
fn transactions_pass_a_read_of_all_keys_between_writes() {
    let counts = repeat(
        &[&["MSET {x}job:# 1 {y}job:# 1"; 8][..], &["INCR {y}n; DBSIZE; INCR {y}n"]].concat(),
    );
    assert!(counts.iter().all(|&it| it > 15), "{counts:?}");
}

#[test]
fn a_write_of_several_held_keys_gets_its_turn() {
    let producers =
        [0, 1, 2, 3].map(|it| format!("MULTI; INCR {{y}}count:{it}; RPUSH {{x}}jobs 1; EXEC"));
    let reset = "MULTI; DEL {y}count:0; DEL {y}count:1; DEL {y}count:2; DEL {y}count:3; RPUSH {y}log 1; EXEC";
    let all = producers.iter().map(String::as_str).cycle().take(16).chain([reset]);
    let counts = repeat(&Vec::from_iter(all));
    assert!(counts.iter().all(|&it| it > 4), "{counts:?}");
}

#[test]
fn a_region_that_is_cut_off_serves_stale_reads_of_held_keys() {
    let mut script = Script::new(Plan::new(2, 4));
    let ([x, y], [writer, reader]) =
        ([0, 1].map(|it| script.tag(it)), [0; 2].map(|it| script.connect_raw(it)));
    script.send_raw(writer, &[format!("MSET {x} 1 {y} 1")]);
    while script.replicas().any(|(shard, it)| shard == 1 && it.stats().holds.keys == 0) {
        script.wait(1);
    }
    let region = script.plan().region(0);
    script.cut_off(region);
    script.wait(3000);
    script.call(reader, "READONLY");
    assert!(!script.call(reader, &format!("GET {y}other")).contains("TRYAGAIN"));
    assert!(
        !script.call(reader, &format!("GET {y}")).contains("TRYAGAIN"),
        "a stale read was refused"
    );
}

#[test]
fn a_pipeline_does_not_wait_for_the_notice_of_another_word() {
    use wire::holds::{family_of, word_of};
    assert_eq!(family_of(word_of(b"part")), family_of(word_of(b"lock")));
    let time_after_holding = |word| {
        let mut script = Script::new(Plan::new(2, 4));
        let ([x, y], line) = ([0, 1].map(|it| script.tag(it)), script.connect_raw(0));
        script.call_at(1, &format!("MSET {x}{word} 1 {y}{word} 1"));
        script.wait(3000);
        let began = script.now();
        script.send_raw(line, &[format!("SET {y}lock:1 1"), format!("SET {x}lock:1 1")]);
        script.hear(line, 2);
        script.now() - began
    };
    assert!(time_after_holding("part") * 3 / 2 < time_after_holding("lock"));
}

/// Rails gives up after a second.
#[test]
fn writes_of_hot_cache_keys_are_answered_within_a_second() {
    jitter::passes_all(write_hot_cache_keys);
}

fn write_hot_cache_keys() {
    let mut slow = Vec::new();
    let cache = cluster::Cache { keys: vec!["views/*".into()], databases: None };
    let mut script = Script::new(Plan { cache, ..Plan::new(4, 4) });
    let mut dice = waybill_sim::dice::Dice::new(1);
    let mut clients = Vec::from_iter((0..64).map(|it| (script.connect_raw(it % 16), script.now())));
    for _ in 0..1500 {
        for (line, due) in &mut clients {
            for (at, reply) in script.take_raw(*line) {
                slow.extend(
                    (reply.is_error() || at > *due + millis(1000)).then_some((*due, at - *due)),
                );
                *due = at + millis(dice.below(2000) as u64);
            }
            if script.unanswered(*line) == 0 && *due <= script.now() {
                let (count, is_set) = (dice.pick(&[1, 1, 2, 3]), dice.chance(0.5));
                let (verb, value) = if is_set { ("MSET", " page") } else { ("DEL", "") };
                let keys = (0..count).map(|_| format!(" views/{}{value}", dice.below(20)));
                script.send_raw(*line, &[format!("{verb}{}", String::from_iter(keys))]);
                *due = script.now();
            }
        }
        script.wait(10);
    }
    assert!(slow.is_empty(), "{slow:?}");
}

/// The time and the reply of a write whose holder is slow by so many ms, while younger requests keep holding its other key.
fn write_beside_rivals(delay: u64) -> (std::time::Duration, resp::Reply) {
    let mut script = Script::new(Plan::new(3, 4));
    let ([count, other, queue], slow) = ([0, 1, 2].map(|it| script.tag(it)), script.connect_raw(0));
    let write = format!("MSET {count} 0 {other} 0");
    let push =
        ["MULTI".into(), format!("INCR {count}"), format!("RPUSH {queue} job"), "EXEC".into()];
    script.call(slow, &write);
    script.plan().hosts(1).into_iter().for_each(|it| script.delay_requests(it, millis(delay)));
    let sent = script.now();
    script.send_raw(slow, &[write]);
    while script.unanswered(slow) > 0 {
        script.wait(50);
        let rival = script.connect_raw(3);
        script.send_raw(rival, &push);
    }
    let (at, reply) = script.take_raw(slow).remove(0);
    (at - sent, reply)
}

#[test]
fn a_write_keeps_its_turn_in_its_deciding_shard_while_a_holder_is_slow() {
    for (time, reply) in [200, 300, 400].map(write_beside_rivals) {
        assert!(time < millis(2500) && !reply.is_error(), "{reply:?} after {time:?}");
    }
}

/// Younger requests pass it, and waiting for them earns it time as if they were older.
#[test]
#[should_panic(expected = "it waits behind younger requests")]
fn known_bug_a_write_at_held_keys_is_answered_in_time_though_a_holder_is_slow() {
    let times = [400, 500].map(|it| write_beside_rivals(it).0);
    assert!(
        times.iter().all(|&it| it <= millis(1500)),
        "it waits behind younger requests: {times:?}"
    );
}

/// The region's replica of the deciding shard was cut off first, and knows nothing as late as the key's last write.
#[test]
fn a_held_key_is_read_stale_though_its_decider_was_cut_off_sooner() {
    let mut script = Script::new(Plan::new(2, 4));
    let ([x, y], [reader, writer]) =
        ([0, 1].map(|it| script.tag(it)), [0, 1].map(|it| script.connect_raw(it)));
    let region = script.plan().region(0);
    for other in 1..4 {
        script.cut(0, other);
        script.cut(other, 0);
    }
    script.wait(3000);
    script.call(writer, &format!("SET {y} 0"));
    script.send_raw(writer, &[format!("MSET {x} 1 {y} 1")]);
    while script.replicas().any(|(shard, it)| shard == 1 && it.stats().holds.keys == 0) {
        script.wait(1);
    }
    script.cut_off(region);
    script.wait(3000);
    script.call(reader, "READONLY");
    assert!(!script.call(reader, &format!("GET {y}other")).contains("TRYAGAIN"));
    for _ in 0..2 {
        script.send_raw(reader, &[format!("GET {y}")]);
        script.wait(2000);
        assert_eq!(script.take_raw(reader).remove(0).1, resp::Reply::Bulk("0".into()));
    }
}

/// The region has seen the decision, and its replica of the holder has seen only the hold.
#[test]
fn a_stale_read_of_a_held_key_shows_a_decision_that_its_connection_has_seen() {
    let mut script = Script::new(Plan::new(2, 4));
    let ([x, y], [reader, writer]) =
        ([0, 1].map(|it| script.tag(it)), [0, 1].map(|it| script.connect_raw(it)));
    script.call(writer, &format!("MSET {x} 0 {y} 0"));
    script.wait(3000);
    script.send_raw(writer, &[format!("MSET {x} 1 {y} 1")]);
    while script.replicas().any(|(shard, it)| shard == 0 && it.stats().holds.decisions == 0) {
        script.wait(1);
    }
    let region = script.plan().region(0);
    script.cut_off(region);
    script.wait(3000);
    script.call(reader, "READONLY");
    for key in [x, y] {
        script.send_raw(reader, &[format!("GET {key}")]);
        script.wait(2000);
        assert_eq!(script.take_raw(reader).remove(0).1, resp::Reply::Bulk("1".into()));
    }
}

/// As in seed 61000467. Four clients keep flushing, four write across shards, and a slot keeps moving.
#[test]
fn flushes_that_overlap_get_no_error_among_holds_and_moves() {
    let mut script = Script::new(Plan { moves_slots: true, ..Plan::new(2, 4) });
    let [x, y] = [0, 1].map(|it| script.plan().tags(it).nth(1).unwrap());
    let (slot, operator) = (script.plan().slot_of(&script.tag(0)), script.connect_raw(0));
    let lines = Vec::from_iter((0..8).map(|it| script.connect_raw(it)));
    let (mut dice, mut moves) = (waybill_sim::dice::Dice::new(1), ["0 1", "1 0"].iter().cycle());
    for step in 0..3000 {
        if script.unanswered(operator) == 0 {
            script.send_raw(operator, &[format!("WB.MOVE START {} {slot}", moves.next().unwrap())]);
        }
        for (index, &line) in lines.iter().enumerate() {
            let (command, chance) = match index < 4 {
                true => ("FLUSHALL".into(), 0.02),
                false => (format!("MSET {x}n:{step} 1 {y}n:{step} 1"), 0.5),
            };
            if script.unanswered(line) == 0 && dice.chance(chance) {
                script.send_raw(line, &[command]);
            }
        }
        script.wait(10);
    }
    assert!(script.history.maps.changes.len() > 5);
    for line in lines {
        let replies = script.take_raw(line);
        assert!(replies.len() > 10);
        assert_eq!(replies.iter().find(|it| it.1.is_error()), None);
    }
}
