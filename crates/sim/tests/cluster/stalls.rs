//! Whatever the clocks have done, a cluster serves again once most of its nodes are up and in touch.
//!
//! `tests/mutations.rs` plays these too, each without the rule that it needs.

use std::time::Duration;

use waybill_sim::dice::Dice;
use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::{Crash, Plan, Verdict, World};

const SECOND: Duration = Duration::from_secs(1);

fn ask(world: &mut World, node: usize, commands: Vec<String>) -> Verdict<Option<Vec<String>>> {
    let client = world.connect(node, Reads::Linearizable, Duration::ZERO);
    let calls = world.send(client, commands.into_iter().map(Ask::Setting).collect());
    world.run_for(2 * SECOND)?;
    let answer = |call: usize| world.history.calls[call].success().map(|(_, it)| it.to_string());
    Ok(calls.map(answer).collect())
}

/// Whether each shard takes a write through this node. The write begins a life, so the shard measures from then on.
fn serves(world: &mut World, node: usize) -> Verdict<bool> {
    let plan = world.plan();
    let write = |shard| format!("SET {}life 1 EX 100000", plan.tags(shard).next().unwrap());
    Ok(ask(world, node, (0..plan.shards).map(write).collect())?.is_some())
}

fn serves_within(world: &mut World, node: usize, limit: Duration) -> Verdict<bool> {
    let end = world.now() + limit;
    while world.now() < end {
        if serves(world, node)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn begin(plan: Plan, seed: u64) -> Verdict<World> {
    let mut world = World::new(plan, seed);
    world.wait_until_whole()?;
    world.run_for(SECOND)?;
    assert!(serves(&mut world, 0)?);
    Ok(world)
}

/// With one region of three down, the wall clocks cannot break the tie between a frozen node and a sound one.
pub fn tie_ends() -> Verdict<bool> {
    let mut world = begin(Plan::new(1, 3), 1)?;
    world.crash(2, Crash::Kill);
    world.freeze(1, 10 * SECOND);
    world.run_for(13 * SECOND)?;
    serves_within(&mut world, 0, 30 * SECOND)
}

#[test]
fn a_tie_between_a_frozen_node_and_a_sound_one_ends() {
    assert!(tie_ends().unwrap());
}

/// Nodes that restart beside one that was frozen take its time, and their own disks are then far ahead of it.
pub fn fence_falls() -> Verdict<bool> {
    let mut world = begin(Plan::new(1, 4), 1)?;
    world.freeze(3, 100 * SECOND);
    world.run_for(99 * SECOND)?;
    (0..3).for_each(|node| world.crash(node, Crash::Kill));
    world.run_for(2 * SECOND)?;
    (0..2).for_each(|node| world.start(node));
    world.run_for(10 * SECOND)?;
    world.start(2);
    serves_within(&mut world, 0, 30 * SECOND)
}

#[test]
fn one_frozen_node_does_not_fence_the_others_off() {
    assert!(fence_falls().unwrap());
}

/// A cluster of one region gains shards in two. It restarts, one group after the other, while its founders' wall
/// clocks are fast. Each group then has a clock of its own, and hears no reason to leave it.
pub fn two_clocks_meet() -> Verdict<bool> {
    let mut plan = Plan::new(2, 1);
    plan.add_resizing();
    let mut world = begin(plan, 1)?;
    let plan = world.plan().clone();
    let spares = |region| Vec::from_iter((2..plan.nodes()).filter(|&it| plan.region(it) == region));
    let (bridge, far) = (spares(0)[0], spares(1)[0]);
    world.add_shard(vec![bridge, far]);
    (0..2).for_each(|node| assert!(world.reload(node)));
    for node in [bridge, far] {
        world.install_file(node);
        world.start(node);
    }
    world.run_for(5 * SECOND)?;
    [0, 1, bridge, far].into_iter().for_each(|node| world.crash(node, Crash::Kill));
    (0..2).for_each(|node| world.skew(node, 6000));
    [bridge, far].into_iter().for_each(|node| world.start(node));
    world.run_for(7 * SECOND)?;
    world.crash(bridge, Crash::Kill);
    (0..2).for_each(|node| world.start(node));
    world.run_for(7 * SECOND)?;
    world.start(bridge);
    world.run_for(10 * SECOND)?;
    (0..2).for_each(|node| world.skew(node, 0));
    Ok(world.run_until(30 * SECOND, World::is_whole)? && serves_within(&mut world, 0, 30 * SECOND)?)
}

#[test]
fn two_clocks_meet_in_the_end() {
    assert!(two_clocks_meet().unwrap());
}

/// Both clocks of a node that is cut off gain 100 s, and it returns as another dies. Its time wins.
/// Returns whether a key that is given a date a minute ahead then outlives the command.
pub fn dated_life_survives() -> Verdict<bool> {
    let mut world = begin(Plan::new(1, 3), 1)?;
    [(0, 1), (1, 0), (1, 2), (2, 1)].into_iter().for_each(|(from, to)| world.cut(from, to));
    world.run_for(3 * SECOND)?;
    for step in 1..=1000 {
        world.jump_monotonic(1, SECOND / 10);
        world.skew(1, 100 * step);
        world.run_for(SECOND / 50)?;
    }
    world.crash(2, Crash::Kill);
    [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| world.mend(from, to));
    for _ in 0..20 {
        let date = (world.true_time() + 60 * SECOND).nanos() / 1_000_000;
        let commands = vec![format!("SET key 1 PXAT {date}"), "EXISTS key".into()];
        if let Some(answers) = ask(&mut world, 0, commands)? {
            return Ok(answers[1] == "1");
        }
    }
    panic!("the stall does not end");
}

#[test]
fn the_latest_time_does_not_take_the_date_along() {
    assert!(dated_life_survives().unwrap());
}

/// The monotonic clocks of three nodes of four stand still for 2.5 s, so the sound one is outvoted and set back.
/// Returns whether every node serves from 5 s after they wake.
pub fn writes_go_on_after_a_clock_is_set_back(
    fault: fn(&mut World, usize, Duration),
) -> Verdict<bool> {
    let mut world = begin(Plan::new(1, 4), 1)?;
    (0..3).for_each(|node| fault(&mut world, node, 5 * SECOND / 2));
    world.run_for(15 * SECOND / 2)?;
    (0..16).try_fold(true, |so_far, turn| Ok(so_far && serves(&mut world, turn % 4)?))
}

#[test]
fn a_clock_that_is_set_back_holds_writes_up_only_once() {
    for fault in [World::suspend, World::freeze] {
        assert!(writes_go_on_after_a_clock_is_set_back(fault).unwrap());
    }
}

/// One node's clocks freeze and jump at random, among restarts and cuts.
fn serves_after_a_storm(seed: u64) -> Verdict<bool> {
    let mut dice = Dice::new(seed);
    let (shards, regions) = dice.pick(&[(1, 3), (1, 4), (1, 4), (2, 3), (2, 2), (3, 1), (2, 4)]);
    let (mut world, nodes) = (begin(Plan::new(shards, regions), seed)?, shards * regions);
    let (victim, mut skew, mut wakes) = (dice.below(nodes), 0, Duration::ZERO);
    for _ in 0..4 + dice.below(12) {
        let (node, length) = (dice.below(nodes), dice.millis(&[2000, 5000, 25_000, 120_000]));
        let others = (0..nodes).filter(|&it| it != victim);
        match dice.below(9) {
            0 | 1 if world.now() >= wakes => {
                world.suspend(victim, length);
                skew -= length.as_millis() as i64;
                world.skew(victim, skew);
                wakes = world.now() + length;
            }
            2 => {
                world.jump_monotonic(victim, length);
                skew += length.as_millis() as i64;
                world.skew(victim, skew);
            }
            3 => others.for_each(|it| world.crash(it, Crash::Kill)),
            4 => world.crash(node, Crash::Kill),
            5 => others.filter(|&it| it != node).for_each(|it| world.start(it)),
            6 => world.start(node),
            7 => (0..nodes).filter(|&it| it != node).for_each(|it| {
                world.cut(it, node);
                world.cut(node, it);
            }),
            _ => world.run_for(wakes.saturating_sub(world.now()))?,
        }
        world.run_for(dice.millis(&[0, 500, 4000, 10_000]))?;
    }
    world.run_for(wakes.saturating_sub(world.now()))?;
    world.heal();
    serves_within(&mut world, dice.below(nodes), 60 * SECOND)
}

/// `STALL_SEEDS=2000` tries more.
#[test]
fn no_clock_of_one_node_stops_a_cluster() {
    let seeds = std::env::var("STALL_SEEDS").map_or(14, |it| it.parse().unwrap());
    let verdicts = (0..seeds).map(|seed| (seed, serves_after_a_storm(seed)));
    let failed = Vec::from_iter(verdicts.filter(|(_, it)| !matches!(it, Ok(true))));
    assert!(failed.is_empty(), "{failed:#?}");
}
