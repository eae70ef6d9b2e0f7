//! A write leaves its gateway late, is held up on its way, and is given up.
//!
//! `tests/mutations.rs` plays it too, with a copy that outlives its client's `UNKNOWN`.

use std::time::Duration;

use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::judge::judge;
use waybill_sim::system::{Plan, Verdict, World};

const MILLISECOND: Duration = Duration::from_millis(1);

/// The client's node hosts shard 0, and its write is for shard 1.
pub fn plan() -> Plan {
    Plan::new(2, 1)
}

pub fn play(plan: Plan) -> Verdict {
    let [near, far] = [0, 1].map(|shard| plan.tags(shard).next().unwrap());
    let mut world = World::new(plan, 1);
    world.wait_until_whole()?;
    world.run_for(1000 * MILLISECOND)?;
    let client = world.connect(0, Reads::Linearizable, Duration::ZERO);
    // The write has to wait until shard 0 has saved its script.
    world.stall_disk(0, 950 * MILLISECOND);
    let commands = vec![format!("APPEND {far}a 1,"), "SCRIPT LOAD return".into()];
    let late = world.send(client, vec![Ask::Transaction { guard: None, commands }]).start;
    world.run_for(940 * MILLISECOND)?;
    world.cut(0, 1);
    world.run_until(1000 * MILLISECOND, |it| it.unanswered(client) == 0)?;
    assert_eq!(world.history.calls[late].error_code(), Some("UNKNOWN"));
    world.send(client, vec![Ask::Write(format!("APPEND {near}a 2,"))]);
    world.run_for(50 * MILLISECOND)?;
    world.wind_down()?;
    judge(&world).map(drop)
}

#[test]
fn a_write_that_left_late_does_not_take_effect_after_the_next_one() {
    play(plan()).unwrap();
}
