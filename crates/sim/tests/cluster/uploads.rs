//! Large writes, with the sizes that ship. Time is virtual, so the limits here are exact.

use std::ops::Range;
use std::time::Duration;

use resp::Reply;
use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::system::history::{Answer, Ask, CallId, Reads};
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, millis, raw, write};

const HOLD: Duration = Duration::from_secs(60);

/// No majority has a write until it has crossed a link of 5 MB/s, if `is_slow`.
fn start(is_slow: bool) -> Script {
    let link = is_slow.then_some(Bandwidth { bytes_per_second: 5_000_000, queue_bytes: 32 << 20 });
    let (bandwidths, upload_sizes) = (vec![None, None, link, link], Default::default());
    Script::new(Plan { bandwidths, upload_sizes, retained_bytes: 64 << 20, ..Plan::new(1, 4) })
}

fn large(megabytes: usize) -> Ask {
    write(format!("APPEND {{0}}a {},", "1".repeat(megabytes * 1_000_000)))
}

/// Writes through two nodes until the calls are answered. Returns the longest that one was held up.
fn stand_by(script: &mut Script, calls: Range<CallId>) -> Duration {
    let bystanders = [0, 2].map(|node| script.client(node));
    let mut writes = [Vec::new(), Vec::new()];
    while script.answer(calls.end - 1).is_none() {
        for (client, writes) in bystanders.into_iter().zip(&mut writes) {
            let number = script.history.calls.len();
            writes.push(script.send(client, vec![write(format!("APPEND {{0}}b {number},"))]));
        }
        script.wait(20);
    }
    let held = writes.map(|writes| {
        let took = Vec::from_iter(writes.iter().map(|it| script.finish(it.clone())));
        assert!(writes.into_iter().all(|it| script.all_succeeded(it)));
        *took.iter().max().unwrap() - *took.iter().min().unwrap()
    });
    held[0].max(held[1])
}

fn used_bytes(script: &Script) -> usize {
    script.replicas().map(|(_, replica)| replica.stats().used_bytes).max().unwrap()
}

#[test]
fn a_large_write_and_the_one_behind_it_succeed_in_time_and_hold_nobody_up() {
    let mut script = start(false);
    let client = script.client(3);
    let calls = script.send(client, vec![large(15), write("APPEND {0}a 2,")]);
    let held = stand_by(&mut script, calls.clone());
    assert!(script.all_succeeded(calls) && held < millis(20), "{held:?}");
    script.end();
}

#[test]
fn a_held_large_write_crosses_slow_links_and_holds_nobody_up() {
    let mut script = start(true);
    let client = script.connect(0, Reads::Linearizable, HOLD);
    let calls = script.send(client, vec![large(15)]);
    let held = stand_by(&mut script, calls.clone());
    assert!(script.all_succeeded(calls.clone()) && held < millis(100), "{held:?}");
    assert!(script.finish(calls) < millis(3500), "the link needs 3 s");
    script.end();
}

#[test]
fn a_write_that_cannot_cross_in_time_is_refused_and_leaves_nothing_behind() {
    let mut script = start(true);
    let client = script.client(0);
    script.history.has_faults = true;
    let calls = script.send(client, vec![large(15)]);
    stand_by(&mut script, calls.clone());
    let Some(Answer::Error(text)) = script.answer(calls.start) else { panic!("it succeeded") };
    assert!(text.starts_with("TRYAGAIN") && text.contains("WB.HOLD"), "{text}");
    assert!(used_bytes(&script) > 2_000_000, "its fragments count as memory");
    script.wait(7000);
    assert!(used_bytes(&script) < 100_000);
    script.end();
}

#[test]
fn an_upload_goes_on_after_a_cut_and_a_restart_of_every_other_replica() {
    let mut script = start(true);
    let client = script.connect(0, Reads::Linearizable, HOLD);
    script.history.has_faults = true;
    let calls = script.send(client, vec![large(15)]);
    script.wait(2000);
    script.cut_off(0);
    script.wait(500);
    script.heal();
    for node in 1..4 {
        script.crash(node, Crash::PowerLoss);
        script.start(node);
        script.wait(600);
    }
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.end();
}

/// Seed 10014049. Its fragments went to two replicas, and the window took that for a sign of congestion.
#[test]
fn an_upload_goes_on_in_time_through_another_region_when_its_replica_stops_politely() {
    waybill_sim::jitter::passes_all(upload_while_the_replica_stops);
}

fn upload_while_the_replica_stops() {
    for region in 0..4 {
        let (upload_sizes, jitter) = (Default::default(), millis(10));
        let mut script =
            Script::new(Plan { upload_sizes, distance: 1.4, jitter, ..Plan::new(2, 4) });
        let (client, tag) = (script.client(4 + region), script.tag(0));
        let calls = script.send(client, vec![write(format!("RPUSH {tag}q i1*4500000*"))]);
        script.wait(1);
        script.leave(region);
        script.finish(calls.clone());
        assert!(script.all_succeeded(calls), "region {region}");
    }
}

/// The gateway gives up the fragments that it sent before the cut, and once went on counting them.
#[test]
fn a_cut_that_outlasts_the_session_leaves_room_for_the_next_upload() {
    // With one region, an hour takes little to simulate.
    let mut script = Script::new(Plan { upload_sizes: Default::default(), ..Plan::new(2, 1) });
    let tag = script.tag(1);
    let large = |digit: &str| write(format!("APPEND {tag}a {},", digit.repeat(3_000_000)));
    let client = script.connect(0, Reads::Linearizable, millis(5000));
    script.wait(10);
    script.cut(0, 1);
    script.cut(1, 0);
    assert_eq!(script.ask(client, large("1")), "TRYAGAIN");
    script.run_for(wire::SESSION_LIFE).unwrap();
    script.heal();
    script.wait(5000);
    let calls = script.send(client, vec![large("2")]);
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.end();
}

/// The link carries 5 MB/s, and the four clients alone would fill it.
#[test]
fn a_long_upload_and_a_stream_of_short_ones_share_the_link() {
    let mut script = start(true);
    let [long, shorts @ ..] = [(); 5].map(|()| script.connect(0, Reads::Linearizable, HOLD));
    let mut sent = Vec::new();
    let mut keep_busy = |script: &mut Script| {
        for client in shorts {
            if script.unanswered(client) == 0 {
                let number = sent.len();
                let set = format!("SET {{0}}e{number} {number}{} PX 50", "0".repeat(2_200_000));
                sent.push(script.send(client, vec![write(set)]).start);
            }
        }
        script.wait(20);
        sent.len()
    };
    keep_busy(&mut script);
    let (call, deadline) = (script.send(long, vec![large(8)]).start, script.now() + millis(6000));
    while script.answer(call).is_none() {
        assert!(script.now() < deadline, "the long one starves");
        keep_busy(&mut script);
    }
    assert!(keep_busy(&mut script) >= shorts.len() + 2, "the short ones starve");
    assert!(script.all_succeeded(call..call + 1));
    script.end();
}

/// Seed 12016657 was refused so.
#[test]
fn a_large_write_that_shares_a_new_window_with_larger_ones_is_in_time_on_links_that_jitter() {
    let (upload_sizes, retained_bytes, jitter) = (Default::default(), 64 << 20, millis(30));
    let mut script = Script::new(Plan { upload_sizes, retained_bytes, jitter, ..Plan::new(1, 4) });
    for item in 2..5 {
        let held = script.connect(3, Reads::Linearizable, HOLD);
        script.send(held, vec![write(format!("RPUSH {{0}}q i{item}*9000000*"))]);
    }
    script.wait(100);
    let client = script.client(3);
    let calls = script.send(client, vec![write("RPUSH {0}q i1*4500000*")]);
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
}

/// Seed 7 of calm weather. Every fragment was paced as if it had the full size.
#[test]
fn many_uploads_of_short_fragments_are_not_refused() {
    let mut plan = Plan::new(1, 4);
    plan.shrink_uploads();
    let mut script = Script::new(plan);
    let clients = [(); 20].map(|()| script.client(0));
    let append = |number: usize| write(format!("APPEND {{0}}a {number:0100},"));
    let calls = clients.map(|it| script.send(it, (0..3).map(|n| append(it * 3 + n)).collect()));
    for calls in calls {
        script.finish(calls.clone());
        assert!(script.all_succeeded(calls));
    }
    script.end();
}

/// Seeds 7028, 7084 and 7112. The replies to its own fragments filled the outbox, so a reference came
/// back void. Its write then ran out of time, or had been passed by the next one.
#[test]
fn an_upload_does_not_fill_its_sessions_outbox() {
    let mut plan = Plan { max_outbox_bytes: 30, ..Plan::new(2, 3) };
    plan.shrink_uploads();
    let mut script = Script::new(plan);
    let (client, [first, second]) = (script.client(1), [0, 1].map(|shard| script.tag(shard)));
    let long = write(format!("APPEND {first}a {:0300},", 1));
    let calls = script.send(client, vec![long, write(format!("APPEND {second}a 2,"))]);
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.end();
}

/// The simulator's TCP loses nothing, so a narrow connection stands in for one that loss has slowed.
fn on_links_of_4_mb() -> Script {
    let link = Some(Bandwidth { bytes_per_second: 4_000_000, queue_bytes: 32 << 20 });
    let (bandwidths, upload_sizes) = (vec![link; 4], Default::default());
    Script::new(Plan { bandwidths, upload_sizes, ..Plan::new(1, 4) })
}

#[test]
fn a_transaction_of_very_many_arguments_has_time_for_as_long_as_its_fragments_commit() {
    let mut script = on_links_of_4_mb();
    let push = format!("RPUSH many{}", format!(" {}", "x".repeat(60)).repeat(70_000));
    let client = script.connect_raw(0);
    script.send_raw(client, &["MULTI".into(), push.clone(), push, "EXEC".into()]);
    script.run_for(Duration::from_secs(8)).unwrap();
    let lengths = [70_000, 140_000].map(Reply::Integer);
    assert_eq!(script.take_raw(client)[3].1, Reply::Array(lengths.into()));
}

/// Sends the command on a new connection, and returns its reply 3 s later.
fn try_once(script: &mut Script, command: String) -> Reply {
    let connection = raw(script, 3, command);
    script.wait(3000);
    script.take_raw(connection).remove(0).1
}

fn is_refusal(reply: &Reply) -> bool {
    format!("{reply:?}").contains("TRYAGAIN")
}

#[test]
fn a_write_that_cannot_cross_in_one_try_succeeds_within_five_and_takes_effect_once() {
    for bytes in [8_000_000, 16_000_000] {
        let mut script = on_links_of_4_mb();
        let command = format!("APPEND {{0}}large {}", "x".repeat(bytes));
        let reply =
            (0..5).map(|_| try_once(&mut script, command.clone())).find(|it| !is_refusal(it));
        assert_eq!(reply, Some(Reply::Integer(bytes as i64)));
    }
}

#[test]
fn a_write_never_goes_on_from_the_upload_of_another() {
    let mut script = on_links_of_4_mb();
    let set = |first: &str| format!("SET {{0}}large {first}{}", "x".repeat(6_000_000));
    assert!(is_refusal(&try_once(&mut script, set("1"))));
    assert!((0..5).any(|_| try_once(&mut script, set("2")) == Reply::OK));
    let first = try_once(&mut script, "GETRANGE {0}large 0 0".into());
    assert_eq!(first, Reply::Bulk("2".into()));
}

/// Two clients send the same op, so each goes on from what the other left, with a fault among the tries.
#[test]
fn only_the_tries_that_succeed_take_effect_when_clients_share_their_remnants() {
    for crashed in [None, Some(0), Some(3)] {
        let mut script = on_links_of_4_mb();
        let command = format!("APPEND {{0}}large {}", "x".repeat(5_000_000));
        let (mut done, mut refused, mut unknown) = (0, 0, 0);
        for round in 0..6 {
            let connections = [(); 2].map(|()| raw(&mut script, 3, command.clone()));
            script.wait(700);
            if let Some(node) = crashed.filter(|_| round == 1) {
                script.crash(node, Crash::Kill);
                script.wait(300);
                script.start(node);
            }
            script.wait(2300);
            for connection in connections {
                match script.take_raw(connection).first() {
                    Some((_, Reply::Integer(_))) => done += 1,
                    Some((_, reply)) if is_refusal(reply) => refused += 1,
                    _ => unknown += 1,
                }
            }
        }
        script.wait(6000);
        let length = try_once(&mut script, "STRLEN {0}large".into());
        let fits = |writes: i64| length == Reply::Integer(writes * 5_000_000);
        assert!(done > 0 && refused > 0, "{crashed:?}: {done} done, {refused} refused");
        assert!((done..=done + unknown).any(fits), "{crashed:?}: {done}, {unknown}, {length:?}");
    }
}
