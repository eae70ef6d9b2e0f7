//! A node follows its suspended peers back in time, while the time that it has proved runs on.

use waybill_sim::system::{Crash, Plan};

use super::script::{Script, millis};

/// The judge of dates watches every turn.
fn suspend_half_as_another_restarts(shards: usize, regions: usize) {
    for (gap, stall) in [100, 1500, 2500].into_iter().flat_map(|it| [(it, 0), (it, 515)]) {
        let mut script = Script::new(Plan::new(shards, regions));
        script.skew(0, -4000);
        script.wait(4000);
        script.stall_disk(3, millis(stall));
        (0..2).for_each(|node| script.suspend(node, millis(1180)));
        script.skew(0, -4000);
        script.wait(400);
        script.crash(2, Crash::PowerLoss);
        script.start(2);
        script.wait(780 + gap);
        (0..2).for_each(|node| script.suspend(node, millis(3500)));
        script.wait(6000);
    }
}

/// Seed 62000177.
#[test]
fn no_date_runs_ahead_if_half_of_a_region_is_suspended_as_another_node_restarts() {
    waybill_sim::jitter::passes_all(|| suspend_half_as_another_restarts(4, 1));
}

#[test]
fn nor_does_one_if_they_are_the_replicas_of_a_shard() {
    waybill_sim::jitter::passes_all(|| suspend_half_as_another_restarts(1, 4));
}

#[test]
fn nor_if_they_are_spread_over_shards_and_regions() {
    waybill_sim::jitter::passes_all(|| suspend_half_as_another_restarts(2, 2));
}
