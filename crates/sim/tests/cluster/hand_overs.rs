//! Slots move from shard 0 to shard 1, with one thing going on at the worst moment.
//!
//! `tests/mutations.rs` plays each scene too, without the rule that it needs.

use std::time::Duration;

use replica::{Departure, MovePhase};
use waybill_sim::system::history::{Ask, ConnectionId, Reads};
use waybill_sim::system::judge::judge;
use waybill_sim::system::{Plan, Verdict, World};

const SECOND: Duration = Duration::from_secs(1);

/// Nodes 0 to 3 host the giver, and 4 to 7 the taker.
pub fn plan() -> Plan {
    Plan { moves_slots: true, ..Plan::new(2, 4) }
}

/// A running cluster, and the tag of the slot that is to move.
fn found(plan: Plan) -> Verdict<(World, String)> {
    let tag = plan.tags(0).next().unwrap();
    let mut world = World::new(plan, 1);
    world.wait_until_whole()?;
    world.run_for(SECOND)?;
    Ok((world, tag))
}

fn send(world: &mut World, node: usize, ask: Ask) -> ConnectionId {
    let connection = world.connect(node, Reads::Linearizable, Duration::ZERO);
    world.send(connection, vec![ask]);
    connection
}

fn ask(world: &mut World, node: usize, ask: Ask) -> Verdict {
    let connection = send(world, node, ask);
    world.run_until(5 * SECOND, |it| it.unanswered(connection) == 0).map(drop)
}

pub fn start(world: &mut World, tag: &str) {
    let slot = cluster::slot_of(tag.as_bytes());
    send(world, 0, Ask::Setting(format!("WB.MOVE START 0 1 {slot}")));
}

/// Runs until some replica of the giver has got so far.
pub fn reach(world: &mut World, is_so: impl Fn(&Departure) -> bool) -> Verdict {
    let is_so = |world: &World| world.replicas().any(|(_, it)| it.departure().is_some_and(&is_so));
    let is_reached = world.run_until(20 * SECOND, is_so)?;
    waybill_sim::require(is_reached, "progress", || "the move is stuck".into())
}

/// Runs until `lead` before the time of *give*.
fn approach_give(world: &mut World, lead: Duration) -> Verdict {
    let is_near = |world: &World| {
        world.replicas().any(|(_, replica)| {
            let give_at = replica.departure().and_then(|it| it.give_at);
            give_at.is_some_and(|it| replica.order().applied_time() + lead >= it)
        })
    };
    world.run_until(20 * SECOND, is_near).map(drop)
}

fn end(mut world: World) -> Verdict {
    world.wind_down()?;
    judge(&world).map(drop)
}

pub fn repeat_after_the_move(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    let once = Ask::Once(format!("{tag}1"), format!("APPEND {tag}a 1,"));
    ask(&mut world, 1, once.clone())?;
    start(&mut world, &tag);
    reach(&mut world, Departure::has_ended)?;
    ask(&mut world, 2, once)?;
    end(world)
}

pub fn parked_pops(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    for node in [3, 0, 6] {
        send(&mut world, node, Ask::Write(format!("BLPOP {tag}q {tag}{node} 20")));
        world.run_for(SECOND / 2)?;
    }
    start(&mut world, &tag);
    reach(&mut world, Departure::has_ended)?;
    for item in 1..=3 {
        ask(&mut world, 1, Ask::Write(format!("RPUSH {tag}q i{item}")))?;
    }
    end(world)
}

/// Every region pipelines writes to the moving slot and to one of the taker's, without a pause.
pub fn pipelines(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    let other = world.plan().tags(1).next().unwrap();
    let clients = [0, 1, 2, 3].map(|it| world.connect(it, Reads::Linearizable, Duration::ZERO));
    start(&mut world, &tag);
    approach_give(&mut world, SECOND / 2)?;
    for number in 0..240 {
        let append = |tag| Ask::Write(format!("APPEND {tag}a {number},"));
        world.send(clients[number % 4], vec![append(&tag), append(&other)]);
        world.run_for(SECOND / 200)?;
    }
    end(world)
}

/// A pop is applied just before *give*, and turns out long after *take* to have reached nobody.
fn lose_a_reply(plan: Plan, pop: impl FnOnce(String) -> Ask) -> Verdict {
    let (mut world, tag) = found(plan)?;
    world.history.has_faults = true;
    ask(&mut world, 1, Ask::Write(format!("RPUSH {tag}q i1")))?;
    start(&mut world, &tag);
    approach_give(&mut world, SECOND / 2)?;
    let worker = send(&mut world, 5, pop(format!("LMPOP 2 {tag}q {tag}2 LEFT COUNT 1")));
    world.run_for(SECOND / 50)?;
    world.stall_clients(5, 3 * SECOND);
    world.run_for(2 * SECOND)?;
    world.hang_up(worker, true);
    end(world)
}

pub fn pop_in_doubt(plan: Plan) -> Verdict {
    lose_a_reply(plan, Ask::Write)
}

pub fn once_pop_in_doubt(plan: Plan) -> Verdict {
    lose_a_reply(plan, |pop| Ask::Once("{0}3".into(), pop))
}

pub fn cancel_just_after_give(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    ask(&mut world, 1, Ask::Write(format!("APPEND {tag}a 1,")))?;
    start(&mut world, &tag);
    approach_give(&mut world, SECOND / 20)?;
    ask(&mut world, 0, Ask::Setting("WB.MOVE CANCEL 0".into()))?;
    end(world)
}

/// The whole taker loses power as the slots are given, and comes back without *take*.
pub fn taker_fails_at_give(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    world.history.has_faults = true;
    ask(&mut world, 1, Ask::Write(format!("APPEND {tag}a 1,")))?;
    start(&mut world, &tag);
    approach_give(&mut world, SECOND / 20)?;
    (4..8).for_each(|node| world.crash(node, waybill_sim::system::Crash::PowerLoss));
    reach(&mut world, |it| it.phase() != MovePhase::Copying)?;
    world.run_for(3 * SECOND)?;
    end(world)
}

#[test]
fn no_scene_breaks_a_promise() {
    let scenes = [
        repeat_after_the_move,
        parked_pops,
        pipelines,
        pop_in_doubt,
        once_pop_in_doubt,
        cancel_just_after_give,
        taker_fails_at_give,
    ];
    for (number, scene) in scenes.into_iter().enumerate() {
        scene(plan()).unwrap_or_else(|broken| panic!("scene {number} breaks {broken}"));
    }
}
