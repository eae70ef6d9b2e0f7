//! How long a failed write goes on refusing those behind it.

use std::time::Duration;

use waybill_gateway::ClientId;
use wire::{OpId, Outcome, Outcomes, Response};

use crate::rig::{FIRST, NEAR, Rig, SECOND};

/// Sends a pipeline whose first write finds its shard full, and reads that error. The shard then has
/// room again, so only the cut can refuse another write.
fn cut_short(rig: &mut Rig, keys: &[&str]) -> ClientId {
    let client = rig.client();
    rig.set_full(NEAR[0], true);
    keys.iter().for_each(|key| rig.increment(client, key));
    assert_eq!(rig.wait(client, 25), ["-OOM"]);
    rig.set_full(NEAR[0], false);
    client
}

#[test]
fn a_cut_lasts_while_a_refusal_waits_behind_a_slow_write() {
    let mut rig = Rig::new();
    let client = cut_short(&mut rig, &[FIRST, SECOND, FIRST]);
    assert!(rig.wait(client, 50).is_empty());
    rig.increment(client, FIRST);
    rig.tell(NEAR[1], 1, 1, Outcome::Replied);
    assert_eq!(rig.wait(client, 50), ["-OOM", "-OOM"]);
    rig.increment(client, FIRST);
    assert_eq!(rig.requests(), [(NEAR[0], "write")]);
}

#[test]
fn a_cut_that_has_ended_reopens_for_a_refusal_that_was_not_yet_made() {
    let mut rig = Rig::new();
    rig.gateway.handle_link_down(rig.now, NEAR[1]);
    let client = cut_short(&mut rig, &[FIRST, SECOND, FIRST]);
    assert!(rig.wait(client, 100).is_empty());
    rig.open(NEAR[1], Duration::ZERO);
    assert_eq!(rig.requests(), [(NEAR[1], "write")]);
    rig.increment(client, FIRST);
    rig.tell(NEAR[1], 1, 1, Outcome::Replied);
    assert_eq!(rig.wait(client, 50), ["-OOM", "-OOM"]);
}

/// Whether a write gets through to the failed slot within three seconds, from a client that sends
/// `piece` every 5 ms after `opening`.
fn stream_gets_through(opening: &str, piece: &str, is_reading: bool) -> bool {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.set_full(NEAR[0], true);
    rig.send(client, opening);
    let mut is_told = false;
    (0..600).any(|_| {
        rig.send(client, piece);
        let is_through = !rig.requests().is_empty();
        rig.set_full(NEAR[0], false);
        if is_told && !is_reading {
            rig.now += Duration::from_millis(5);
        } else {
            is_told |= rig.wait(client, 5).contains(&"-OOM".into());
        }
        is_through
    })
}

#[test]
fn a_cut_lapses_only_for_a_client_that_can_have_read_the_error() {
    assert!(stream_gets_through("", "INCR bar\r\n", true));
    assert!(!stream_gets_through("", "INCR bar\r\n", false));
    assert!(!stream_gets_through("INCR", " bar\r\nINCR", true));
}

#[test]
fn a_strict_pipeline_stays_cut_in_every_slot_until_its_client_begins_another() {
    assert!(!stream_gets_through("WB.WRITES STRICT\r\n", "INCR bar\r\n", true));

    let mut rig = Rig::new();
    let client = rig.client();
    rig.set_full(NEAR[0], true);
    rig.send(client, "WB.WRITES STRICT\r\nINCR bar\r\nINCR foo\r\n");
    assert_eq!(rig.wait(client, 5000), ["+OK", "-OOM", "-TRYAGAIN"]);
    rig.set_full(NEAR[0], false);
    rig.send(client, "INCR foo\r\nWB.WRITES STRICT\r\nINCR bar\r\n");
    assert_eq!(rig.requests(), [(NEAR[0], "write")]);
    assert_eq!(rig.wait(client, 1), ["-TRYAGAIN", "+OK"]);
}

/// The new copy says that the gateway has seen the `OOM`, so the shard would run the write.
#[test]
fn a_write_behind_a_shards_oom_is_left_out_of_a_new_copy_of_its_batch() {
    let mut rig = Rig::new();
    let client = rig.client();
    for _ in 0..2 {
        rig.increment(client, FIRST);
        assert_eq!(rig.requests(), [(NEAR[0], "write")]);
    }
    let (first, replies) = (OpId { seq: 1, index: 0 }, "-OOM no room\r\n".into());
    let codes = vec![Outcome::Replied.code(14)];
    let outcomes = Outcomes { number: 1, first, codes, replies, ..Outcomes::default() };
    rig.respond(NEAR[0], Response::Outcomes(outcomes));
    rig.fail_over();
    assert_eq!(rig.wait(client, 30), ["-OOM"]);
    let copy = &rig.submits.last().unwrap().1.batch;
    assert_eq!((copy.seq, copy.chained[0].chain), (2, first));
    assert!(wire::split_ops(&copy.whole_ops()).all(<[u8]>::is_empty));
}
