//! While replies flow, a pipeline is slowed and not refused. Without them it is answered in time.

use std::time::Duration;

use waybill_gateway::GRACE_PERIOD;
use wire::Outcome;

use crate::rig::{FIRST, NEAR, Rig, SECOND};

#[test]
fn a_pipeline_goes_on_while_replies_flow_and_fails_in_one_go_when_they_stop() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, &format!("WB.WRITES STRICT\r\n{}", "INCR bar\r\nINCR foo\r\n".repeat(4)));
    assert_eq!(rig.wait(client, 1300), ["+OK"]);
    for turn in 0..5 {
        rig.count(NEAR[turn % 2], turn as u64 / 2 + 1);
        assert_eq!(rig.wait(client, 1300), [":1"]);
    }
    assert_eq!(rig.wait(client, 200), ["-UNKNOWN", "-TRYAGAIN", "-TRYAGAIN"]);
}

#[test]
fn a_stopping_node_goes_on_with_a_pipeline_until_its_grace_period_ends() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, &format!("WB.WRITES STRICT\r\n{}", "INCR bar\r\nINCR foo\r\n".repeat(24)));
    assert_eq!(rig.wait(client, 1), ["+OK"]);
    rig.gateway.leave(rig.now);
    let (mut replies, turns) = (rig.wait(client, 1300), GRACE_PERIOD.as_millis() as usize / 1300);
    for turn in 0..=turns {
        assert_eq!(rig.gateway.needs_grace(), turn < turns);
        rig.count(NEAR[turn % 2], turn as u64 / 2 + 1);
        replies.extend(rig.wait(client, 1300));
    }
    assert_eq!(replies, [vec![":1"; turns + 1], vec!["-TRYAGAIN"]].concat());
}

#[test]
fn a_reply_behind_a_failed_write_gives_the_next_write_no_more_time() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.set_full(NEAR[0], true);
    rig.send(client, "INCR bar\r\nINCR foo\r\n");
    assert_eq!(rig.wait(client, 10).len(), 0);
    rig.increment(client, SECOND);
    rig.increment(client, FIRST);
    assert_eq!(rig.wait(client, 1000), ["-OOM"]);
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(client, 490), [":1", "-UNKNOWN", "-OOM"]);
}

/// A write in doubt must not take effect after its client's next one.
#[test]
fn a_write_that_leaves_late_runs_out_before_its_client_is_told_unknown() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.increment(client, FIRST);
    rig.wait(client, 900);
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    assert!(rig.wait(client, 490).is_empty());
    assert_eq!(rig.wait(client, 100), ["-UNKNOWN"]);
    rig.increment(client, SECOND);
    rig.wait(client, 1);
    let [_, (_, late), (_, next)] = &rig.submits[..] else { panic!("{:?}", rig.submits) };
    assert_eq!(late.batch.deadline.since(late.batch.born), Duration::from_millis(500));
    assert!(next.floor >= late.batch.deadline);
}

#[test]
fn a_pipeline_that_would_fill_its_node_is_slowed_and_leaves_room_for_others() {
    let mut rig = Rig::with_queue_of(8 << 10);
    let (loader, other) = (rig.client(), rig.client());
    rig.send(loader, &"INCR bar\r\n".repeat(100));
    rig.increment(other, SECOND);
    assert!(rig.wait(loader, 1000).is_empty());
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(other, 1), [":1"]);
    assert_eq!(rig.gateway.stats().refused, 0);
    // What was left unparsed is owed its answer as soon as the rest.
    assert_eq!(rig.wait(loader, 490).len(), 100);
}
