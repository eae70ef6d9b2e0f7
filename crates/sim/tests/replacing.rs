//! A replacement must win its lane, whatever it heard first and however the old machine restarts.
//!
//! In each story lane `d` is on its second machine, when it is given to a third. One of the two
//! has to number a boot before it has heard all that its peers know. A machine that a peer is to miss
//! starts on an operator's word, since it would otherwise wait for that peer.

use std::time::Duration;

use order::Config;
use waybill_sim::ordering::{Link, World};

const C: usize = 2;
const D: usize = 3;
const SECOND: usize = 4;
const THIRD: usize = 5;

fn run(world: &mut World, machines: &[usize]) {
    machines.iter().try_for_each(|&machine| world.power_on(machine)).unwrap();
    world.run_for(Duration::from_secs(1)).unwrap();
}

fn heal(world: &mut World) {
    world.links.iter_mut().for_each(|links| links.fill(Link::default()));
}

/// Lets only `c` and `d` hear each other.
fn isolate_pair(world: &mut World) {
    (0..C).for_each(|lane| world.cut_off(lane));
}

/// `before` happens on the first machine, and `blindly` once the third exists.
fn assert_third_machine_wins(before: fn(&mut World), blindly: fn(&mut World)) {
    for seed in 0..50 {
        let ceiling_lead = Duration::from_millis(100);
        let mut world = World::new(Config { ceiling_lead, ..Config::new(0, 4, seed) });
        before(&mut world);
        world.replace(D);
        world.take_over(SECOND);
        run(&mut world, &[0, 1, SECOND]);
        [0, 1].into_iter().for_each(|machine| world.excuse(machine, C));
        (0..3).for_each(|_| run(&mut world, &[]));
        assert!(world.order(SECOND).unwrap().is_started());
        world.crash(SECOND);

        world.replace(SECOND);
        isolate_pair(&mut world);
        blindly(&mut world);
        heal(&mut world);
        run(&mut world, &[C, THIRD]);
        assert!(world.order(THIRD).unwrap().is_started());

        world.cut_off(D);
        for _ in 0..3 {
            world.crash(SECOND);
            run(&mut world, &[SECOND]);
        }
        heal(&mut world);
        run(&mut world, &[]);
        let retired = [SECOND, THIRD].map(|machine| world.has_retired(machine));
        assert_eq!(retired, [true, false], "seed {seed}");
    }
}

fn restart_third(world: &mut World) {
    run(world, &[THIRD]);
    world.crash(THIRD);
    run(world, &[THIRD]);
}

#[test]
fn after_a_restart_before_it_has_heard_anyone() {
    assert_third_machine_wins(|_| {}, restart_third);
}

#[test]
fn after_an_empty_peer_has_echoed_its_earlier_boot() {
    assert_third_machine_wins(
        |_| {},
        |world| {
            world.wipe(C);
            run(world, &[C]);
            restart_third(world);
        },
    );
}

#[test]
fn after_a_peer_that_was_away_has_told_it_of_the_first_machine() {
    assert_third_machine_wins(
        |world| {
            run(world, &[0, 1, C, D]);
            [C, D].into_iter().for_each(|machine| world.crash(machine));
        },
        |world| run(world, &[C, THIRD]),
    );
}

#[test]
fn after_the_second_machine_has_told_one_peer_of_a_boot_and_forgotten_it() {
    for seed in 0..50 {
        let ceiling_lead = Duration::from_millis(100);
        let mut world = World::new(Config { ceiling_lead, ..Config::new(0, 4, seed) });
        run(&mut world, &[0, 1, C, D]);
        world.crash(D);
        world.replace(D);
        isolate_pair(&mut world);
        run(&mut world, &[SECOND]);
        world.crash(C);
        world.wipe(SECOND);
        world.take_over(SECOND);

        heal(&mut world);
        run(&mut world, &[SECOND]);
        assert!(world.order(SECOND).unwrap().is_started());
        world.replace(SECOND);
        world.take_over(THIRD);
        run(&mut world, &[THIRD]);
        assert!(world.order(THIRD).unwrap().is_started());

        run(&mut world, &[C]);
        let retired = [SECOND, THIRD].map(|machine| world.has_retired(machine));
        assert_eq!(retired, [true, false], "seed {seed}");
    }
}
