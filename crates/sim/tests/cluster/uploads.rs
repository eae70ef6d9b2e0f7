//! Large writes, with the sizes that ship. Time is virtual, so the limits here are exact.

use std::ops::Range;
use std::time::Duration;

use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::system::history::{Answer, Ask, CallId, Reads};
use waybill_sim::system::{Crash, Plan};

use crate::script::{Script, millis, write};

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
