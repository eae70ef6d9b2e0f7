//! After a false excuse, the replica that has the only copy of a write halts, and leaves it on its disk.

use std::time::Duration;

use order::Config;
use waybill_sim::ordering::World;

const HOLDER: usize = 3;

fn run(world: &mut World) {
    world.run_for(Duration::from_secs(4)).unwrap();
}

fn write(world: &mut World, machine: usize) {
    let op = world.write(machine).unwrap().expect("the lane is open");
    run(world);
    assert!(world.is_acknowledged(op));
}

fn restart(world: &mut World, machine: usize) {
    world.crash(machine);
    world.power_on(machine).unwrap();
    run(world);
}

#[test]
fn the_only_holder_of_a_lost_write_halts_at_every_start_and_stops_no_other() {
    let scenes = [(HOLDER, false, false), (0, false, false), (0, true, false), (0, false, true)];
    for (writer, reuses_term, checkpoints) in scenes {
        let mut world = World::new(Config::new(0, 4, 1));
        (0..4).for_each(|machine| world.power_on(machine).unwrap());
        run(&mut world);
        write(&mut world, writer);
        let disks = [0, 1, 2].map(|machine| world.copy_disk(machine));
        if reuses_term {
            restart(&mut world, writer);
        }
        write(&mut world, writer);
        world.crash(HOLDER);
        disks.into_iter().enumerate().for_each(|(machine, disk)| world.swap_disk(machine, disk));
        run(&mut world);
        world.has_lost_writes = true;
        for machine in 0..HOLDER {
            world.power_on(machine).unwrap();
            world.excuse(machine, HOLDER);
        }
        run(&mut world);
        for _ in 0..2 {
            assert!(world.write(0).unwrap().is_some());
            run(&mut world);
        }
        for machine in (0..HOLDER).filter(|_| checkpoints) {
            world.checkpoint(machine);
            run(&mut world);
            world.crash(machine);
            world.power_on(machine).unwrap();
            run(&mut world);
        }
        for _ in 0..2 {
            world.power_on(HOLDER).unwrap();
            run(&mut world);
            assert!(
                world.order(HOLDER).unwrap().is_retired(),
                "{writer} {reuses_term} {checkpoints}"
            );
            assert!((0..HOLDER).all(|machine| world.order(machine).unwrap().is_started()));
            world.crash(HOLDER);
        }
    }
}

#[test]
fn a_disk_is_not_trusted_if_a_peer_knows_of_a_start_that_it_lacks() {
    waybill_sim::jitter::passes_all(|| {
        let mut world = World::new(Config::new(0, 3, 1));
        (0..3).for_each(|machine| world.power_on(machine).unwrap());
        run(&mut world);
        [0, 1].into_iter().for_each(|machine| world.crash(machine));
        let snapshot = world.copy_disk(0);
        for is_first_use in [true, false] {
            world.swap_disk(0, snapshot.clone());
            world.trust_disk(0).unwrap();
            restart(&mut world, 0);
            assert_eq!(world.order(0).unwrap().is_started(), is_first_use);
        }
    });
}

/// An operator seldom runs `trust-disk` first. The node has waited, and its hellos have given the peers later boots.
#[test]
fn an_old_disk_is_not_trusted_whatever_has_restarted_since_its_peer_saw_the_later_start() {
    for (seed, tries) in (0..16).flat_map(|seed| [0, 1, 3].map(|tries| (seed, tries))) {
        for is_old in [false, true] {
            let mut world = World::new(Config::new(0, 3, seed));
            (0..3).for_each(|machine| world.power_on(machine).unwrap());
            run(&mut world);
            let snapshot = world.copy_disk(0);
            restart(&mut world, 0);
            world.checkpoint(2);
            run(&mut world);
            restart(&mut world, 2);
            world.crash(1);
            if is_old {
                world.swap_disk(0, snapshot);
            }
            (0..tries).for_each(|_| restart(&mut world, 0));
            world.trust_disk(0).unwrap();
            restart(&mut world, 0);
            assert_eq!(world.order(0).unwrap().is_started(), !is_old, "{seed} {tries}");
        }
    }
}
