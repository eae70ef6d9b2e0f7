//! A replica that restarts votes before it has loaded its keys.

use waybill_sim::system::{Crash, Feature, Plan, World};

use super::log_only::length;
use super::script::{Script, millis, write};
use super::seeds::run_with;

/// One shard that has checkpoints, which take 10 to 20 s to load.
fn checkpointed() -> Script {
    let plan = Plan { checkpoint_gap: millis(1000), log_size: 16 << 10, ..Plan::new(1, 4) };
    let mut script = Script::new(Plan { loading_time: millis(20_000), ..plan });
    let client = script.client(0);
    for item in 0..100 {
        script.ask(client, write(format!("RPUSH q i{item}")));
    }
    assert!(script.checkpoints() >= 4);
    script
}

fn is_loading(world: &World) -> bool {
    world.voters().any(|(_, it)| it.order().is_loading())
}

#[test]
fn a_good_disk_votes_within_two_seconds_and_answers_only_with_its_keys() {
    let mut script = checkpointed();
    script.crash(1, Crash::PowerLoss);
    script.start(1);
    script.wait(2000);
    script.cut_off(3);
    let (far, near) = (script.client(0), script.client(1));
    assert_eq!(script.ask(far, write("RPUSH q i100")), "101");
    assert_eq!(length(&mut script, 1), 101);
    assert!(is_loading(&script));

    assert!(script.run_until(millis(20_000), |it| !is_loading(it)).unwrap());
    script.wait(1000);
    assert_eq!(script.ask(near, write("RPUSH q i101")), "102");
    script.end();
}

/// Only the first node is left of those that have the last write, and the fourth has never seen it.
#[test]
fn an_old_disk_that_loads_does_not_vote_before_it_has_caught_up() {
    let mut script = checkpointed();
    let old = script.copy_disks(1);
    script.cut_off(3);
    let client = script.client(0);
    assert_eq!(script.ask(client, write("RPUSH q i100")), "101");
    script.heal();
    script.cut_off(0);
    script.cut_off(2);
    script.swap_disks(1, Some(old));
    script.start(1);
    script.wait(5000);
    assert!(is_loading(&script));
    assert!(script.voters().any(|(_, it)| it.order().is_loading() && !it.order().is_started()));

    script.heal();
    script.wait_until_whole().unwrap();
    assert_eq!(length(&mut script, 1), 101);
    script.end();
}

#[test]
fn seeded_faults_break_no_promise() {
    use Feature::*;
    run_with(0..6, [Loading]);
    run_with(12..16, [Loading, LogOnly, Leases, Moves, Upgrades, Spares, Archive]);
}
