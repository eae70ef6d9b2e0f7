//! Slots move from shard 0 to shard 1, with one thing going on at the worst moment.
//!
//! `tests/mutations.rs` plays each scene too, without the rule that it needs.

use std::time::Duration;

use replica::{Departure, MovePhase};
use waybill_sim::system::history::{Ask, ConnectionId, Reads};
use waybill_sim::system::judge::judge;
use waybill_sim::system::{Crash, Plan, Side, Verdict, World};

pub const SECOND: Duration = Duration::from_secs(1);

/// Nodes 0 to 3 host the giver, and 4 to 7 the taker.
pub fn plan() -> Plan {
    Plan { moves_slots: true, ..Plan::new(2, 4) }
}

/// A running cluster, and the tag of the slot that is to move.
pub fn found(plan: Plan) -> Verdict<(World, String)> {
    let tag = plan.tags(0).next().unwrap();
    let mut world = World::new(plan, 1);
    world.wait_until_whole()?;
    world.run_for(SECOND)?;
    Ok((world, tag))
}

pub fn send(world: &mut World, node: usize, ask: Ask) -> ConnectionId {
    let connection = world.connect(node, Reads::Linearizable, Duration::ZERO);
    world.send(connection, vec![ask]);
    connection
}

pub fn ask(world: &mut World, node: usize, ask: Ask) -> Verdict {
    let connection = send(world, node, ask);
    world.run_until(5 * SECOND, |it| it.unanswered(connection) == 0).map(drop)
}

pub fn start(world: &mut World, tag: &str) {
    let slot = cluster::slot_of(tag.as_bytes());
    send(world, 0, Ask::Setting(format!("WB.MOVE START 0 1 {slot}")));
}

/// Moves the tag's slot from `giver` to the other shard, and waits for the end of that.
pub fn move_from(world: &mut World, giver: usize, tag: &str) -> Verdict {
    let slot = cluster::slot_of(tag.as_bytes());
    ask(world, 0, Ask::Setting(format!("WB.MOVE START {giver} {} {slot}", 1 - giver)))?;
    reach(world, |it| it.giver as usize == giver && it.slots.contains(slot) && it.has_ended())?;
    world.run_for(SECOND / 2)
}

/// Runs until some replica of the giver has got so far.
pub fn reach(world: &mut World, is_so: impl Fn(&Departure) -> bool) -> Verdict {
    let is_so = |world: &World| world.replicas().any(|(_, it)| it.departure().is_some_and(&is_so));
    let is_reached = world.run_until(20 * SECOND, is_so)?;
    waybill_sim::require(is_reached, "progress", || "the move is stuck".into())
}

/// Runs until `lead` before the time of *give*.
pub fn approach_give(world: &mut World, lead: Duration) -> Verdict {
    let is_near = |world: &World| {
        world.replicas().any(|(_, replica)| {
            let give_at = replica.departure().and_then(|it| it.give_at);
            give_at.is_some_and(|it| replica.order().applied_time() + lead >= it)
        })
    };
    world.run_until(20 * SECOND, is_near).map(drop)
}

pub fn end(mut world: World) -> Verdict {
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

/// The first pop in line is slow to come back, and the pushes are not.
pub fn pushes_amid_parked_pops(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    for node in [3, 4, 0] {
        send(&mut world, node, Ask::Write(format!("BLPOP {tag}q {tag}{node} 20")));
        world.run_for(SECOND / 2)?;
    }
    start(&mut world, &tag);
    reach(&mut world, |it| it.phase() == MovePhase::Given)?;
    world.stall_thread(3, Side::Gateway, SECOND / 3);
    for item in 1..=3 {
        ask(&mut world, 4, Ask::Write(format!("RPUSH {tag}q i{item}")))?;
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

/// Each write of a strict pipeline waits for a commit in the other shard, and one for the hand-over
/// too. That takes longer than a lone write may wait, but replies keep coming.
pub fn strict_pipeline(plan: Plan) -> Verdict {
    let (mut world, tag) = found(Plan { batch_interval: Duration::from_millis(24), ..plan })?;
    let other = world.plan().tags(1).next().unwrap();
    let client = send(&mut world, 3, Ask::begin_strict_pipeline());
    start(&mut world, &tag);
    approach_give(&mut world, SECOND * 2 / 5)?;
    let append = |(number, tag)| Ask::Write(format!("APPEND {tag}a {number},"));
    let stays = world.plan().tags(0).nth(1).unwrap();
    world.send(client, (1..).zip([&tag, &other, &tag, &stays]).map(append).collect());
    world.run_for(2 * SECOND)?;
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

/// A node is paused before it can confirm two pops. The taker gives the second one's entry another
/// id, and its old id to the entry of another job. The node wakes when the slot is back.
pub fn confirmation_after_a_move_back(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    let stays = world.plan().tags(0).nth(1).unwrap();
    ask(&mut world, 1, Ask::Write(format!("RPUSH {stays}q i1")))?;
    ask(&mut world, 1, Ask::Write(format!("RPUSH {tag}q i2")))?;
    ask(&mut world, 1, Ask::Write(format!("RPUSH {tag}q i3")))?;
    let pop = |tag: &str, name| Ask::Write(format!("LMPOP 2 {tag}q {tag}{name} LEFT COUNT 1"));
    let worker = world.connect(7, Reads::Linearizable, Duration::ZERO);
    world.send(worker, vec![pop(&stays, 4), pop(&tag, 5)]);
    world.run_until(SECOND, |it| it.unanswered(worker) == 0)?;
    world.pause(7, 0, 18 * SECOND);
    let wakes = world.now() + 18 * SECOND;
    move_from(&mut world, 0, &tag)?;
    // Under `WB.ONCE` its job is in doubt, and so keeps its entry.
    let last = format!("LMPOP 2 {tag}q {tag}6 LEFT COUNT 1");
    let dying = send(&mut world, 1, Ask::Once(format!("{tag}7"), last));
    world.run_for(SECOND / 30)?;
    world.hang_up(dying, true);
    world.run_for(SECOND)?;
    move_from(&mut world, 1, &tag)?;
    assert!(world.now() < wakes);
    world.run_for(wakes - world.now() + 2 * SECOND)?;
    end(world)
}

/// A cluster client's write is forwarded, and the slot then moves to its node's own shard. The read behind
/// it has waited for a blocking pop, so it finds the connection idle.
pub fn local_read_behind_a_forwarded_write(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    let own = world.plan().tags(1).next().unwrap();
    let client = world.connect_to_cluster(4, Duration::ZERO);
    world.run_for(4 * SECOND)?;
    start(&mut world, &tag);
    approach_give(&mut world, SECOND / 2)?;
    let asks = vec![
        Ask::Write(format!("APPEND {tag}a 1,")),
        Ask::Write(format!("BLPOP {own}q {own}2 1")),
        Ask::Read(format!("GET {tag}a")),
    ];
    let first = world.send(client, asks).start;
    world.run_for(2 * SECOND)?;
    assert!(world.history.calls[first].success().is_some());
    end(world)
}

/// The node of the driver, as the giver's replicas know it.
pub fn driver(world: &World) -> usize {
    let mut departures = world.replicas().filter_map(|(_, it)| it.departure());
    departures.find_map(|it| Some(it.driver.as_ref()?.lane as usize)).unwrap()
}

/// A write is held up until after *give*, and its gateway does not hear that it was turned away. A
/// later write of its pipeline must not take effect in the taker meanwhile.
pub fn write_behind_one_that_is_turned_away(plan: Plan) -> Verdict {
    // The moment is brief, and the giver's applied time does not move smoothly.
    [180, 210].into_iter().try_for_each(|lead| hold_up_a_write(plan.clone(), lead))
}

fn hold_up_a_write(plan: Plan, lead: u64) -> Verdict {
    let (mut world, tag) = found(plan)?;
    let other = world.plan().tags(1).next().unwrap();
    start(&mut world, &tag);
    approach_give(&mut world, Duration::from_millis(lead))?;
    world.stall_thread(3, Side::Replicas, SECOND * 11 / 100);
    let client = world.connect(7, Reads::Linearizable, Duration::ZERO);
    // Any other write would wait for the stalled replica's word on its keys that are due, and not be held up there.
    let set = |(number, tag)| Ask::Write(format!("SET {tag}e{number} {number} PX 60000"));
    // If the first write were read alone, the others would wait for its reply anyway.
    world.stall_thread(7, Side::Gateway, Duration::from_millis(5));
    world.send(client, (1..).zip([&tag, &other, &tag]).map(set).collect());
    world.run_for(SECOND * 13 / 100)?;
    (0..4).for_each(|node| world.cut(node, 7));
    world.run_for(SECOND / 2)?;
    end(world)
}

/// A replica of the giver sleeps through the hand-over, and through a write in the taker. A read comes
/// `lead` milliseconds before it wakes, holds *give* and has yet to apply it.
pub fn read_as_a_replica_wakes(plan: Plan, lead: u64) -> Verdict {
    let (mut world, tag) = found(plan)?;
    ask(&mut world, 0, Ask::Write(format!("APPEND {tag}a 1,")))?;
    start(&mut world, &tag);
    approach_give(&mut world, SECOND * 3 / 100)?;
    (4..8).for_each(|node| world.cut(node, 3));
    let (sleep, began) = (SECOND * 45 / 100, world.now());
    world.stall_thread(3, Side::Replicas, sleep);
    ask(&mut world, 4, Ask::Write(format!("APPEND {tag}a 2,")))?;
    world.run_for(began + sleep - Duration::from_millis(lead) - world.now())?;
    ask(&mut world, 3, Ask::Read(format!("GET {tag}a")))?;
    end(world)
}

/// A move is cancelled while its taker is down, and the giver goes on with another.
pub fn cancel_while_the_taker_is_down(plan: Plan) -> Verdict {
    let (mut world, tag) = found(Plan { shards: 3, ..plan })?;
    let slot = cluster::slot_of(tag.as_bytes());
    let has_copy =
        |world: &World| world.replicas().any(|(at, it)| at == 1 && it.stats().used_bytes > 10_000);
    ask(&mut world, 1, Ask::Write(format!("APPEND {tag}a {},", "1".repeat(20_000))))?;
    start(&mut world, &tag);
    assert!(world.run_until(SECOND, has_copy)?);
    (4..8).for_each(|node| world.crash(node, Crash::Kill));
    ask(&mut world, 0, Ask::Setting("WB.MOVE CANCEL 0".into()))?;
    ask(&mut world, 0, Ask::Setting(format!("WB.MOVE START 0 2 {slot}")))?;
    reach(&mut world, |it| it.taker == 2)?;
    world.wait_until_whole()?;
    world.run_for(2 * SECOND)?;
    waybill_sim::require(!has_copy(&world), "bounds", || "the taker keeps its copy".into())?;
    end(world)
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
    (4..8).for_each(|node| world.crash(node, Crash::PowerLoss));
    reach(&mut world, |it| it.phase() != MovePhase::Copying)?;
    world.run_for(3 * SECOND)?;
    end(world)
}

#[test]
fn no_scene_breaks_a_promise() {
    let scenes = [
        repeat_after_the_move,
        parked_pops,
        pushes_amid_parked_pops,
        pipelines,
        strict_pipeline,
        pop_in_doubt,
        once_pop_in_doubt,
        confirmation_after_a_move_back,
        local_read_behind_a_forwarded_write,
        write_behind_one_that_is_turned_away,
        |plan| read_as_a_replica_wakes(plan, 20),
        cancel_while_the_taker_is_down,
        cancel_just_after_give,
        taker_fails_at_give,
    ];
    for (number, scene) in scenes.into_iter().enumerate() {
        // `tests/mutations.rs` takes its rules out of the plan without witnesses, so that must be sound too.
        for reads in [cluster::ReadProof::Witness, cluster::ReadProof::Local] {
            let verdict = scene(Plan { reads, ..plan() });
            verdict.unwrap_or_else(|broken| panic!("scene {number}, {reads:?}, breaks {broken}"));
        }
    }
}
