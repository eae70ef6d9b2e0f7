//! A machine that was replaced while it was only cut off never joins a majority again, and the starts
//! that cannot let it do so wait for nobody.

use std::time::Duration;

use order::Config;
use waybill_sim::ordering::World;
use waybill_sim::{Violation, require};

type Verdict<T = ()> = Result<T, Violation>;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;

fn running(replicas: usize) -> Verdict<World> {
    let ceiling_lead = Duration::from_millis(100);
    let mut world = World::new(Config { ceiling_lead, ..Config::new(0, replicas, 1) });
    run(&mut world, &Vec::from_iter(0..replicas))?;
    assert!(commits(&mut world, A)?);
    Ok(world)
}

fn run(world: &mut World, machines: &[usize]) -> Verdict {
    for _ in 0..1 + usize::from(world.links.len() == 2) {
        machines.iter().try_for_each(|&machine| world.end_wait_for_former_holder(machine))?;
        world.run_for(Duration::from_secs(4))?;
    }
    Ok(())
}

fn commits(world: &mut World, machine: usize) -> Verdict<bool> {
    let op = world.write(machine)?;
    run(world, &[])?;
    Ok(op.is_some_and(|op| world.is_acknowledged(op)))
}

fn awaited(world: &World, machine: usize) -> Option<usize> {
    world.order(machine).unwrap().awaited_peer()
}

/// `c` is replaced while it is cut off with `d`. Then `a` comes to their side with an old or empty disk.
pub fn disk_is_lost_beside_a_former_holder(is_empty: bool, raises_generation: bool) -> Verdict {
    let mut world = running(4)?;
    let old = world.copy_disk(A);
    let successor = if raises_generation { world.succeed(C) } else { world.replace(C) };
    world.divide(&[C, D]);
    run(&mut world, &[successor])?;
    commits(&mut world, B)?;

    world.swap_disk(A, if is_empty { Default::default() } else { old });
    run(&mut world, &[])?;
    world.divide(&[A, C, D]);
    run(&mut world, &[A])?;
    commits(&mut world, D)?;

    world.divide(&[]);
    run(&mut world, &[])?;
    assert!(commits(&mut world, successor)? && world.has_retired(C));
    Ok(())
}

#[test]
fn a_former_holder_and_a_lost_disk_make_no_second_majority() -> Verdict {
    for is_empty in [false, true] {
        disk_is_lost_beside_a_former_holder(is_empty, true)?;
        disk_is_lost_beside_a_former_holder(is_empty, false)?;
    }
    Ok(())
}

pub fn former_holder_is_reinstalled(replicas: usize) -> Verdict {
    let mut world = running(replicas)?;
    world.wipe(B);
    let successor = world.succeed(B);
    run(&mut world, &[successor])?;
    run(&mut world, &[B])?;
    let retired = [B, successor].map(|machine| world.has_retired(machine));
    require(retired == [true, false], "retirement", || format!("{retired:?}"))?;
    assert!(commits(&mut world, successor)?);
    Ok(())
}

#[test]
fn an_earlier_generation_never_retires_a_later_one() -> Verdict {
    (2..=5).try_for_each(former_holder_is_reinstalled)
}

/// The first `b` never hears of either successor. The first `d` and `c` have both forgotten them.
pub fn two_former_holders_meet_an_old_disk() -> Verdict {
    let mut world = running(4)?;
    let old = world.copy_disk(C);
    for lane in [B, D] {
        world.crash(lane);
        let successor = world.succeed(lane);
        run(&mut world, &[successor])?;
        assert!(commits(&mut world, successor)?);
    }
    world.wipe(D);
    world.swap_disk(C, old);
    run(&mut world, &[])?;
    world.divide(&[B, C, D]);
    run(&mut world, &[B, C, D])?;
    assert!(!commits(&mut world, B)?);
    assert_eq!(awaited(&world, D), Some(A));
    Ok(())
}

#[test]
fn a_reinstalled_former_holder_does_not_revive_the_old_shard() -> Verdict {
    two_former_holders_meet_an_old_disk()
}

#[test]
fn a_successor_names_the_peer_that_it_waits_for_and_starts_when_that_returns() -> Verdict {
    // The founding lists no disk of `c`, so a formed one could be a founder that comes late.
    let mut world = World::new(Config::new(0, 4, 1));
    run(&mut world, &[A, B, D])?;
    run(&mut world, &[C])?;
    [C, D].into_iter().for_each(|machine| world.crash(machine));
    let successor = world.succeed(C);
    for restart in [World::form, World::crash, World::form, World::wipe, World::crash] {
        restart(&mut world, successor);
        run(&mut world, &[successor])?;
        assert_eq!(awaited(&world, successor), Some(D));
    }
    run(&mut world, &[D])?;
    assert!(commits(&mut world, successor)?);
    Ok(())
}

#[test]
fn two_lost_machines_of_four_are_replaced_on_the_operators_word_for_one() -> Verdict {
    let mut world = running(4)?;
    [C, D].into_iter().for_each(|machine| world.crash(machine));
    let successors = [C, D].map(|machine| world.succeed(machine));
    run(&mut world, &successors)?;
    assert_eq!(successors.map(|machine| awaited(&world, machine)), [Some(D), Some(C)]);
    world.take_over(successors[0]);
    run(&mut world, &successors)?;
    assert!(commits(&mut world, successors[1])?);
    Ok(())
}

#[test]
fn an_empty_disk_needs_its_third_peer_or_an_excuse_in_any_generation() -> Verdict {
    let mut world = running(4)?;
    let successor = world.succeed(C);
    run(&mut world, &[successor])?;
    world.crash(D);
    for machine in [A, successor] {
        world.wipe(machine);
        run(&mut world, &[machine])?;
        assert_eq!(awaited(&world, machine), Some(D));
        world.excuse(machine, D);
        run(&mut world, &[])?;
        assert!(commits(&mut world, machine)?);
    }
    Ok(())
}

/// `c` misses a write, and all but `d` then go back to before it.
#[test]
fn old_disks_wait_for_the_only_one_that_has_a_write() -> Verdict {
    for old in [&[A, B][..], &[A, B, C]] {
        let mut world = running(4)?;
        let disks = Vec::from_iter(old.iter().map(|&it| (it, world.copy_disk(it))));
        world.divide(&[C]);
        run(&mut world, &[])?;
        assert!(commits(&mut world, D)?);
        world.crash(D);
        disks.into_iter().for_each(|(machine, disk)| world.swap_disk(machine, disk));
        run(&mut world, &[])?;
        world.divide(&[]);
        run(&mut world, old)?;
        assert_eq!(awaited(&world, A), Some(D));
        run(&mut world, &[D])?;
        assert!(commits(&mut world, A)?);
    }
    Ok(())
}

#[test]
fn four_replicas_come_back_from_a_power_cut_that_empties_two_disks() -> Verdict {
    let mut world = running(4)?;
    [A, B].into_iter().for_each(|machine| world.crash(machine));
    [C, D].into_iter().for_each(|machine| world.wipe(machine));
    run(&mut world, &[A, B, C, D])?;
    assert!(commits(&mut world, D)?);
    Ok(())
}

#[test]
fn a_disk_moves_to_a_machine_of_the_next_generation_in_a_shard_of_any_size() -> Verdict {
    for replicas in 1..=5 {
        let mut world = running(replicas)?;
        world.crash(A);
        let successor = world.succeed(A);
        world.swap_disk(successor, world.copy_disk(A));
        run(&mut world, &[successor])?;
        assert!(commits(&mut world, successor)?, "{replicas} replicas");
    }
    Ok(())
}
