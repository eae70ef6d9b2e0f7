//! A write that takes 8 s to cross the links to two regions of four, with a cut in between.
//!
//! `tests/mutations.rs` plays it too, with the order's rule for large envelopes removed.

use std::time::Duration;

use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::judge::judge;
use waybill_sim::system::{Plan, Verdict, World};

const SECOND: Duration = Duration::from_secs(1);

pub fn play(plan: Plan) -> Verdict {
    let slow = Some(Bandwidth { bytes_per_second: 1_000_000, queue_bytes: 32 << 20 });
    let plan = Plan { bandwidths: vec![None, None, slow, slow], retained_bytes: 16 << 20, ..plan };
    let mut world = World::new(plan, 1);
    world.wait_until_whole()?;
    let client = world.connect(0, Reads::Linearizable, 60 * SECOND);
    let write = Ask::Write(format!("APPEND {{0}}a {},", "1".repeat(8_000_000)));
    let call = world.send(client, vec![write]).start;
    world.run_for(2 * SECOND)?;
    for (near, far) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        world.cut(near, far);
        world.cut(far, near);
    }
    world.run_for(3 * SECOND)?;
    world.heal();
    let has_succeeded = |world: &World| world.history.calls[call].success().is_some();
    let has_succeeded = world.run_until(50 * SECOND, has_succeeded)?;
    waybill_sim::require(has_succeeded, "progress", || "the large write never commits".into())?;
    world.wind_down()?;
    judge(&world).map(drop)
}

#[test]
fn an_upload_succeeds_over_slow_links_through_a_cut() {
    let plan = Plan { upload_sizes: Default::default(), ..Plan::new(1, 4) };
    play(plan).unwrap_or_else(|broken| panic!("{:.500}", broken.to_string()));
}

#[test]
fn a_large_write_succeeds_over_slow_links_through_a_cut() {
    play(Plan::new(1, 4)).unwrap_or_else(|broken| panic!("{:.500}", broken.to_string()));
}
