//! A hand-over is short whatever is written and whatever becomes of its driver, and the move ends.
//!
//! `tests/mutations.rs` plays some of these scenes too, without the rule that they need.

use std::time::Duration;

use replica::{Departure, MovePhase, StepKind};
use resp::Reply;
use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::require;
use waybill_sim::system::history::{Ask, ConnectionId};
use waybill_sim::system::{Crash, Plan, Side, Verdict, World};

use super::hand_overs::{SECOND, approach_give, ask, driver, end, found, plan, reach, send, start};

const HAND_OVER_MAX: Duration = Duration::from_millis(500);

/// The most commands that a writer has unanswered.
const PIPELINE_MAX: usize = 40;

/// Every link between regions carries so many megabytes a second.
fn narrow(plan: Plan, megabytes: u32) -> Plan {
    let link = Bandwidth { bytes_per_second: megabytes * 1_000_000, queue_bytes: 32 << 20 };
    Plan { bandwidths: vec![Some(link); 4], retained_bytes: 16 << 20, ..plan }
}

/// Requires that the slots have moved, and were never long without an owner. Returns how often they
/// were given.
fn check_hand_overs(world: &World) -> Verdict<usize> {
    let steps = world.history.trails.iter().flat_map(|trail| trail.values().flatten());
    let changes = steps.filter(|step| matches!(step.kind, StepKind::Owns(_)));
    let mut times = Vec::from_iter(changes.map(|step| step.stamp));
    times.sort();
    let lengths = Vec::from_iter(times.chunks(2).map(|pair| pair[1].since(pair[0])));
    println!("hand-overs of {lengths:?}, and the end at {:?}", world.now());
    let is_short = lengths.iter().all(|&length| length <= HAND_OVER_MAX);
    require(is_short, "short hand-overs", || format!("{lengths:?}"))?;
    let is_done = |it: &Departure| it.phase() == MovePhase::Done;
    let is_done = world.replicas().any(|(_, it)| it.departure().is_some_and(is_done));
    require(is_done, "progress", || "the move has not ended".into())?;
    Ok(lengths.len())
}

/// Runs until the driver has applied *give*, or just before. Returns its node.
fn catch_driver_at_give(world: &mut World) -> Verdict<usize> {
    approach_give(world, SECOND / 50)?;
    Ok(driver(world))
}

/// Each connection sends its command at its own interval, for `limit` or until the move has ended.
fn write_during_the_move(world: &mut World, limit: Duration, writers: &mut [Writer]) -> Verdict {
    for step in 0..(limit.as_millis() / 10) as usize {
        for writer in writers.iter_mut().filter(|it| step % (it.every_millis / 10) == 0) {
            if world.unanswered(writer.connection) < PIPELINE_MAX {
                world.send_raw(writer.connection, &[(writer.command)(step)]);
                writer.sent.push(world.now());
            }
        }
        world.run_for(SECOND / 100)?;
        if world.replicas().any(|(_, it)| it.departure().is_some_and(Departure::has_ended)) {
            break;
        }
    }
    world.run_for(2 * SECOND)
}

struct Writer {
    connection: ConnectionId,
    every_millis: usize,
    command: Box<dyn Fn(usize) -> String>,
    sent: Vec<Duration>,
}

impl Writer {
    fn new(
        world: &mut World,
        node: usize,
        every_millis: usize,
        command: impl Fn(usize) -> String + 'static,
    ) -> Writer {
        let connection = world.connect_raw(node);
        Writer { connection, every_millis, command: Box::new(command), sent: Vec::new() }
    }

    fn counting(world: &mut World, node: usize, tag: &str) -> Writer {
        let command = format!("INCR {tag}counter");
        Writer::new(world, node, 50, move |_| command.clone())
    }

    /// Its slowest answer. None may be an error.
    fn slowest(&self, world: &mut World) -> Duration {
        let replies = world.take_raw(self.connection);
        assert_eq!(replies.iter().find(|(_, reply)| reply.is_error()), None);
        assert_eq!(replies.len(), self.sent.len());
        let slowest = replies.iter().zip(&self.sent).map(|((at, _), sent)| *at - *sent).max();
        println!("the slowest answer took {slowest:?}");
        slowest.unwrap()
    }
}

fn call(world: &mut World, command: String) -> Verdict<Reply> {
    let connection = world.connect_raw(1);
    world.send_raw(connection, &[command]);
    world.run_until(5 * SECOND, |it| it.unanswered(connection) == 0)?;
    Ok(world.take_raw(connection).pop().expect("it has its reply").1)
}

pub fn driver_dies_at_give(plan: Plan, crash: Crash) -> Verdict {
    let (mut world, tag) = found(plan)?;
    ask(&mut world, 1, Ask::Write(format!("APPEND {tag}a 1,")))?;
    start(&mut world, &tag);
    let driver = catch_driver_at_give(&mut world)?;
    world.crash(driver, crash);
    reach(&mut world, Departure::has_ended)?;
    assert_eq!(check_hand_overs(&world)?, 2);
    end(world)
}

/// The driver's gateway sends *take* only when the slots are back with the giver.
pub fn take_comes_late(plan: Plan) -> Verdict {
    let (mut world, tag) = found(plan)?;
    start(&mut world, &tag);
    let driver = catch_driver_at_give(&mut world)?;
    world.stall_thread(driver, Side::Gateway, SECOND * 3 / 5);
    for number in 0..10 {
        send(&mut world, (driver + 1) % 4, Ask::Write(format!("APPEND {tag}a {number},")));
        world.run_for(SECOND / 10)?;
    }
    let slot = cluster::slot_of(tag.as_bytes());
    let owners = world.replicas().filter(|(_, it)| it.owned_slots().contains(slot));
    require(owners.count() == 4, "one owner", || "both shards have the slot".into())?;
    end(world)
}

/// One small command makes a large value under a new key again and again, faster than the links could carry it.
pub fn writer_outruns_the_copy(plan: Plan) -> Verdict {
    let (mut world, tag) = found(narrow(plan, 5))?;
    let calm = world.plan().tags(0).nth(1).unwrap();
    let slots = [&tag, &calm].map(|tag| cluster::slot_of(tag.as_bytes()));
    call(&mut world, format!("SETRANGE {tag}large0 1500000 x"))?;
    let rename = move |step| format!("RENAME {tag}large{step} {tag}large{}", step + 10);
    let mut writers =
        [Writer::new(&mut world, 2, 100, rename), Writer::counting(&mut world, 2, &calm)];
    call(&mut world, format!("WB.MOVE START 0 1 {},{}", slots[0], slots[1]))?;
    let writers_stop = world.now() + 30 * SECOND;
    write_during_the_move(&mut world, 30 * SECOND, &mut writers)?;
    require(world.now() < writers_stop, "progress", || "the move outlasted its writers".into())?;
    check_hand_overs(&world)?;
    assert!(writers[1].slowest(&mut world) < 2 * HAND_OVER_MAX);
    Ok(())
}

/// Cluster seed 39800021. A parcel filled its courier's first window, and clients' writes waited for its commit.
#[test]
fn a_parcel_takes_no_room_from_the_writes_of_the_gateway_that_carries_it() -> Verdict {
    let (mut world, tag) = found(plan())?;
    let filler = world.connect_raw(0);
    let letters = (0..400_000).map(|it: usize| char::from(b'a' + (it * it % 23) as u8));
    world.send_raw(filler, &[format!("SET {tag}large {}", String::from_iter(letters))]);
    world.run_for(SECOND)?;
    let taker = world.plan().tags(1).next().unwrap();
    let mut writers = Vec::from_iter((0..world.plan().nodes()).map(|node| {
        let command = format!("INCR {taker}count");
        Writer::new(&mut world, node, 20, move |_| command.clone())
    }));
    start(&mut world, &tag);
    write_during_the_move(&mut world, 5 * SECOND, &mut writers)?;
    for writer in &writers {
        let slowest = writer.slowest(&mut world);
        assert!(slowest < SECOND / 5, "{slowest:?}");
    }
    check_hand_overs(&world).map(drop)
}

/// One such value alone makes a pass long, so the brake falls to zero.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_a_move_on_slow_links_refuses_no_writer_of_large_values() {
    let (mut world, tag) = found(narrow(plan(), 2)).unwrap();
    let mut writers = [0, 2].map(|node| {
        let key = format!("{tag}{node}");
        Writer::new(&mut world, node, 120, move |step| {
            let letters = (0..200_000).map(|it| char::from(b'a' + ((it * it + step) % 23) as u8));
            format!("SET {key} {}", String::from_iter(letters))
        })
    });
    start(&mut world, &tag);
    write_during_the_move(&mut world, 40 * SECOND, &mut writers).unwrap();
    world.run_for(10 * SECOND).unwrap();
    check_hand_overs(&world).unwrap();
    let mut replies = writers.iter().flat_map(|it| world.take_raw(it.connection));
    assert_eq!(replies.find(|it| it.1.is_error()), None, "bug 57: nothing failed");
}

/// No two of the lists have the same waiters.
#[test]
fn one_hand_over_carries_the_places_of_many_waiters() -> Verdict {
    let (mut world, tag) = found(narrow(plan(), 1))?;
    let workers = Vec::from_iter((0..500).map(|it| world.connect_raw(it % 4)));
    for &worker in &workers {
        let lists = (0..40).filter(|&it| it != worker % 40).map(|it| format!(" {tag}{it}"));
        world.send_raw(worker, &[format!("BLPOP{} 0", String::from_iter(lists))]);
        world.run_for(SECOND / 250)?;
    }
    start(&mut world, &tag);
    write_during_the_move(&mut world, 40 * SECOND, &mut [])?;
    assert_eq!(check_hand_overs(&world)?, 1);
    assert!(workers.into_iter().all(|it| world.take_raw(it).is_empty()));
    Ok(())
}

#[test]
fn a_request_across_shards_has_time_for_a_hand_over_and_then_a_notice() -> Verdict {
    let (mut world, tag) = found(Plan { distance: 2.6, ..plan() })?;
    let others = [0, 1].map(|it| world.plan().tags(it).nth(1).unwrap());
    let lines = [0, 1, 2].map(|it| world.connect_raw(it));
    start(&mut world, &tag);
    approach_give(&mut world, Duration::ZERO)?;
    for line in lines {
        let pairs = [&tag, &others[0], &others[1]].map(|it| format!(" {it}new{line} 1"));
        world.send_raw(line, &[format!("MSET{}", pairs.concat())]);
    }
    world.run_for(3 * SECOND)?;
    assert_eq!(lines.map(|it| world.take_raw(it).remove(0).1), [Reply::OK; 3]);
    Ok(())
}

/// It has no rival, so its hand-over, its notice and its holds must not each give it another second.
#[test]
fn a_request_across_shards_that_cannot_commit_after_a_hand_over_is_answered_in_time() -> Verdict {
    for stalled_after in [400, 700, 1000].map(Duration::from_millis) {
        let (mut world, tag) = found(plan())?;
        let other = world.plan().tags(0).nth(1).unwrap();
        let line = world.connect_raw(0);
        start(&mut world, &tag);
        approach_give(&mut world, Duration::ZERO)?;
        (0..4).for_each(|node| world.delay_requests(node, SECOND / 8));
        let sent = world.now();
        world.send_raw(line, &[format!("MSET {tag}new 1 {other}new 1")]);
        world.run_for(stalled_after)?;
        (1..4).for_each(|node| world.pause(node, 0, 5 * SECOND));
        world.run_for(4 * SECOND)?;
        let (at, reply) = world.take_raw(line).remove(0);
        assert!(at - sent <= SECOND * 3 / 2, "{reply:?} after {:?}", at - sent);
    }
    Ok(())
}

/// Seed 4001044. Writes were stamped at the clock's upper bound, far above the order's own clock, by
/// which the driver timed *give*. So each was ordered after its warning had lapsed.
#[test]
fn a_move_ends_though_the_clock_is_known_only_roughly() -> Verdict {
    let tag = plan().tags(0).next().unwrap();
    let mut world = World::new(Plan { distance: 0.3, ..plan() }, 1);
    world.lag_clock_messages(SECOND / 5);
    world.wait_until_whole()?;
    start(&mut world, &tag);
    reach(&mut world, |it| it.phase() == MovePhase::Done)
}

/// Seed 2239 of `--pubsub --resizing --weather rolling`. The node had once bid for the lease, and so
/// stayed for a hand-over that another announced after it had begun to leave.
#[test]
fn a_stopping_node_stays_for_no_hand_over_that_is_announced_later() -> Verdict {
    let (mut world, tag) = found(plan())?;
    start(&mut world, &tag);
    reach(&mut world, |it| it.driver.is_some())?;
    let node = (driver(&world) + 1) % 4;
    // A client that does not read keeps it up until the warning has come.
    let client = world.connect_raw(node);
    world.stall_clients(node, 2 * SECOND);
    world.send_raw(client, &["PING".into()]);
    world.run_for(SECOND / 100)?;
    world.leave(node);
    reach(&mut world, |it| it.give_at.is_some())?;
    world.run_for(SECOND / 5)?;
    assert!(world.is_up(node));
    world.stall_clients(node, Duration::ZERO);
    world.hang_up(client, true);
    let has_given =
        |it: &World| it.freshest(0).unwrap().departure().unwrap().phase() != MovePhase::Copying;
    assert!(world.run_until(5 * SECOND, has_given)?);
    assert!(!world.is_up(node));
    Ok(())
}

#[test]
fn the_slots_return_to_the_giver_in_time_when_the_driver_dies() {
    driver_dies_at_give(plan(), Crash::Kill).unwrap();
    driver_dies_at_give(plan(), Crash::PowerLoss).unwrap();
}

/// The way back to the giver takes three commits, and the seal of that replica's lane comes on top.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_the_slots_return_in_time_though_a_replica_of_the_taker_stalls_too() {
    let stall = |(node, after): (usize, u64)| {
        let (mut world, tag) = found(plan()).unwrap();
        start(&mut world, &tag);
        let driver = catch_driver_at_give(&mut world).unwrap();
        world.crash(driver, Crash::Kill);
        world.run_for(Duration::from_millis(after)).unwrap();
        world.pause(node, 0, 5 * SECOND);
        reach(&mut world, Departure::has_ended).unwrap();
        let broken = check_hand_overs(&world).err();
        broken.inspect(|it| assert_eq!(it.promise, "short hand-overs"))
    };
    let mut moments = (12..24).flat_map(|tens| (4..8).map(move |node| (node, 10 * tens)));
    let broken = moments.find_map(stall);
    assert!(broken.is_none(), "bug 57: {broken:?}");
}

#[test]
fn a_take_that_comes_after_the_slots_have_returned_takes_nothing() {
    take_comes_late(plan()).unwrap();
}

#[test]
fn a_writer_that_outruns_the_copy_is_stopped_and_no_other() {
    writer_outruns_the_copy(plan()).unwrap();
}

#[test]
fn a_heavy_writer_is_slowed_and_a_light_one_in_its_slot_is_not() -> Verdict {
    let (mut world, tag) = found(narrow(plan(), 2))?;
    let (key, value) = (tag.clone(), "x".repeat(8_000));
    let mut writers = Vec::from_iter((0..4).map(|node| {
        let (key, value) = (key.clone(), value.clone());
        Writer::new(&mut world, node, 10, move |step| {
            format!("SET {key}{node}-{} {value}", step % 100)
        })
    }));
    writers.push(Writer::counting(&mut world, 0, &tag));
    start(&mut world, &tag);
    write_during_the_move(&mut world, 30 * SECOND, &mut writers)?;
    check_hand_overs(&world)?;
    assert!(writers[4].slowest(&mut world) < 2 * HAND_OVER_MAX);
    assert!(writers[1].slowest(&mut world) > 2 * HAND_OVER_MAX);
    Ok(())
}

#[test]
fn a_large_value_that_is_written_just_before_give_only_puts_the_hand_over_off() -> Verdict {
    let (mut world, tag) = found(narrow(plan(), 5))?;
    start(&mut world, &tag);
    approach_give(&mut world, SECOND * 23 / 100)?;
    call(&mut world, format!("SETRANGE {tag}large 6000000 x"))?;
    reach(&mut world, Departure::has_ended)?;
    assert_eq!(check_hand_overs(&world)?, 2);
    assert_eq!(call(&mut world, format!("STRLEN {tag}large"))?, Reply::Integer(6_000_001));
    Ok(())
}

#[test]
fn a_large_queue_that_changes_in_its_middle_moves_at_the_first_try() -> Verdict {
    let (mut world, tag) = found(narrow(plan(), 8))?;
    let job = |number: usize| format!("{number:020000}");
    for hundred in 0..5_usize {
        let filler = world.connect_raw(0);
        let push = |number: usize| format!("RPUSH {tag}q {}", job(hundred * 100 + number));
        world.send_raw(filler, &Vec::from_iter((0..100).map(push)));
        world.run_for(SECOND / 2)?;
    }
    start(&mut world, &tag);
    let cancel = move |step| format!("LREM {tag}q 1 {}", job(100 + step / 10 * 37 % 300));
    let mut writers = [Writer::new(&mut world, 2, 100, cancel)];
    write_during_the_move(&mut world, 8 * SECOND, &mut writers)?;
    assert_eq!(check_hand_overs(&world)?, 1);
    assert!(writers[0].slowest(&mut world) < HAND_OVER_MAX);
    Ok(())
}

#[test]
fn a_large_value_on_narrow_links_does_not_stall_the_taker() -> Verdict {
    let (mut world, tag) = found(narrow(plan(), 5))?;
    let takers_own = world.plan().tags(1).next().unwrap();
    call(&mut world, format!("SETRANGE {tag}large 15000000 x"))?;
    let mut writers = [4, 6, 7].map(|node| Writer::counting(&mut world, node, &takers_own));
    start(&mut world, &tag);
    write_during_the_move(&mut world, 10 * SECOND, &mut writers)?;
    check_hand_overs(&world)?;
    assert!(writers.iter().all(|it| it.slowest(&mut world) < SECOND / 4));
    Ok(())
}

/// The taker runs one op of a session for each commit, and voids the next. A driver that heeded only
/// the answers to its latest copies heard nothing, and lost its lease to one that did the same.
#[test]
fn a_move_ends_though_the_taker_voids_most_parcels() -> Verdict {
    let (mut world, tag) = found(Plan { max_outbox_bytes: 30, ..plan() })?;
    call(&mut world, format!("SET {tag}a 1"))?;
    call(&mut world, "FLUSHALL".into())?;
    call(
        &mut world,
        format!("WB.MOVE START 0 1 {}", cluster::founding_slots(cluster::ShardId(0), 2)),
    )?;
    let mut drivers = Vec::new();
    for _ in 0..100 {
        world.run_for(SECOND / 10)?;
        let departure = world.replicas().find_map(|(_, it)| it.departure());
        drivers.extend(departure.and_then(|it| Some(it.driver.as_ref()?.lane)));
    }
    drivers.dedup();
    assert_eq!(drivers.len(), 1, "{drivers:?}");
    check_hand_overs(&world).map(drop)
}
