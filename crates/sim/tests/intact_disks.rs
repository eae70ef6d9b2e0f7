//! Replicas that restart beside an absent one go on if their machines remember that their disks are not old.

use std::time::Duration;

use order::Config;
use waybill_sim::ordering::World;

const SEEDS: std::ops::Range<u64> = 0..16;
const ABSENT: usize = 3;

fn run(world: &mut World) {
    world.run_for(Duration::from_secs(3)).unwrap();
}

fn start(world: &mut World, machines: impl IntoIterator<Item = usize>) {
    machines.into_iter().for_each(|machine| world.power_on(machine).unwrap());
    run(world);
}

fn shard(replicas: usize, seed: u64) -> World {
    let mut world = World::new(Config::new(0, replicas, seed));
    start(&mut world, 0..replicas);
    world
}

fn commits(world: &mut World, machine: usize) -> bool {
    let op = world.write(machine).unwrap();
    run(world);
    op.is_some_and(|op| world.is_acknowledged(op))
}

fn has_started(world: &World, machine: usize) -> bool {
    world.order(machine).unwrap().is_started()
}

#[test]
fn restarts_beside_an_absent_replica_wait_only_if_two_machines_have_lost_power() {
    for seed in SEEDS {
        let present = 3 + seed as usize % 2;
        for (restarts, power_cuts) in
            [(2, 0), (2, 1), (2, 2), (present, 0), (present, 1), (present, 2)]
        {
            let mut world = shard(present + 1, seed);
            world.crash(present);
            assert!(commits(&mut world, 0));
            (0..restarts).for_each(|machine| world.kill(machine));
            (0..power_cuts).for_each(|machine| world.crash(machine));
            start(&mut world, 0..restarts);
            assert_eq!(commits(&mut world, 0), power_cuts < 2, "{seed} {restarts} {power_cuts}");
        }
    }
}

#[test]
fn a_disk_stays_intact_through_starts_that_do_not_finish() {
    for seed in SEEDS {
        let mut world = shard(4, seed);
        (0..4).for_each(|machine| world.kill(machine));
        for machine in [0, 1, 2, 0] {
            start(&mut world, [machine]);
            world.kill(machine);
        }
        start(&mut world, 0..3);
        assert!(commits(&mut world, 0), "{seed}");
    }
}

/// Replica 2 misses a write, and then only the absent replica has it.
#[test]
fn old_disks_do_not_become_intact_by_restarting() {
    for seed in SEEDS {
        let mut world = shard(4, seed);
        let copies = [0, 1].map(|machine| world.copy_disk(machine));
        world.kill(2);
        assert!(commits(&mut world, ABSENT));
        world.kill(ABSENT);
        copies.into_iter().enumerate().for_each(|(machine, it)| world.swap_disk(machine, it));
        for _ in 0..3 {
            start(&mut world, 0..3);
            assert!(!(0..3).any(|machine| has_started(&world, machine)), "{seed}");
            (0..3).for_each(|machine| world.kill(machine));
        }
        start(&mut world, 0..4);
        assert!(commits(&mut world, 0), "{seed}");
    }
}

#[test]
fn a_note_is_not_believed_if_a_peer_has_seen_a_later_start() {
    for seed in SEEDS {
        let mut world = shard(4, seed);
        let copies = [0, 1].map(|machine| world.copy_disk(machine));
        (0..2).for_each(|machine| world.kill(machine));
        start(&mut world, 0..2);
        world.kill(2);
        assert!(commits(&mut world, ABSENT));
        world.kill(ABSENT);
        for (machine, copy) in copies.into_iter().enumerate() {
            world.revert_with_memory(machine, copy);
        }
        start(&mut world, 0..3);
        assert!(!(0..3).any(|machine| has_started(&world, machine)), "{seed}");
    }
}
