//! Ways in which a few machines could move order time. The world objects if any does.

use super::world::{EPOCH, Verdict, World};
use super::{TAKEN_OUT, machines, widest};
use crate::{MILLISECOND, Nanos, Rule, SECOND, Wait, to_time};

const DAY: Nanos = 86_400 * SECOND;

/// Plays the scene, and again without the rule, which the world must then object to in these words.
fn assert_needs(rule: Rule, objection: &str, scene: impl Fn() -> Verdict) {
    scene().unwrap();
    TAKEN_OUT.set(Some(rule));
    let why = scene().expect_err("the rule is needed");
    assert!(why.contains(objection), "{why}");
}

fn running(regions: usize, shards: usize) -> Result<World, String> {
    let mut world = machines(regions, shards);
    world.start_all()?;
    world.run(6 * SECOND)?;
    Ok(world)
}

fn set_walls(world: &mut World, error: Nanos) {
    world.date_ahead_max = world.date_ahead_max.max(error + 100 * MILLISECOND);
    world.nodes.iter_mut().for_each(|node| node.wall_error = error);
}

fn assert_dates(world: &World, error: Nanos) {
    for node in 0..world.nodes.len() {
        let off = world.date_ahead(node).unwrap() - error;
        assert!(off.abs() < 60 * MILLISECOND, "node {node} is off by {off} ns");
    }
}

fn wait_of(world: &World, node: usize) -> Option<Wait> {
    world.nodes[node].clock.as_ref().unwrap().status().wait
}

#[test]
fn the_calendar_follows_the_walls_both_ways_and_the_bounds_stay_narrow() -> Verdict {
    let mut world = running(4, 2)?;
    for error in [2 * SECOND, 100 * 365 * DAY, -EPOCH + DAY, 0] {
        set_walls(&mut world, error);
        assert!(widest(&mut world, 0..8)? < 2 * MILLISECOND);
        assert_dates(&world, error);
    }
    Ok(())
}

/// Without a third of the nodes, a sound clock is tied with one that runs fast, or has stood still.
#[test]
fn the_walls_break_a_tie() {
    assert_needs(Rule::WallsBreakTies, "ahead of the right time", || {
        let mut world = running(3, 1)?;
        world.nodes[2].clock = None;
        world.is_judged = |node| node != 0;
        for _ in 0..5 {
            world.jump_monotonic(0, 200 * MILLISECOND);
            world.run(8 * SECOND)?;
        }
        world.nodes[0].paused_until = world.now + 60 * SECOND;
        world.jump_monotonic(0, -60 * SECOND);
        world.run(190 * SECOND)?;
        assert!(widest(&mut world, 0..2)? < 2 * MILLISECOND);
        assert!(world.ahead(0).unwrap().abs() < 200 * MILLISECOND);
        Ok(())
    });
}

#[test]
fn trimming_closes_a_gap_that_is_too_small_for_a_step() -> Verdict {
    let mut world = running(3, 1)?;
    set_walls(&mut world, -30 * MILLISECOND);
    world.run(600 * SECOND)?;
    let ahead_of_wall = world.nodes[1].clock.as_ref().unwrap().status().ahead_of_wall.unwrap();
    assert!(ahead_of_wall.abs() < 2 * MILLISECOND, "{ahead_of_wall}");
    assert_eq!(world.calendars[0].millis(), 0);
    Ok(())
}

#[test]
fn a_jump_of_the_monotonic_clocks_of_a_node_a_shard_or_all_moves_nothing() {
    assert_needs(Rule::SkipsNeedWitnesses, "ahead of the right time", || {
        let mut world = running(3, 3)?;
        for nodes in [&[4][..], &[0, 3, 6], &[0, 1, 2, 3, 4, 5, 6, 7, 8]] {
            nodes.iter().for_each(|&node| world.jump_monotonic(node, DAY));
            world.run(8 * SECOND)?;
            assert!(widest(&mut world, 0..9)? < 2 * MILLISECOND);
        }
        Ok(())
    });
}

/// It looks just like a pause, and the voters that could tell are paused themselves.
#[test]
fn a_jump_of_both_clocks_of_a_shard_that_hears_no_voter_moves_nothing() -> Verdict {
    let mut world = running(3, 3)?;
    for node in 0..9 {
        if node % 3 == 0 {
            world.jump_monotonic(node, DAY);
            world.nodes[node].wall_error = DAY;
        } else {
            world.nodes[node].paused_until = world.now + 4 * SECOND;
        }
    }
    world.run(14 * SECOND)?;
    widest(&mut world, 0..9).map(drop)
}

#[test]
fn a_shard_that_was_paused_while_cut_off_from_the_others_loses_no_time() -> Verdict {
    let mut world = running(3, 3)?;
    for node in [0, 3, 6] {
        (world.nodes[node].side, world.nodes[node].paused_until) = (1, world.now + SECOND);
    }
    world.run(7 * SECOND)?;
    assert_dates(&world, 0);
    assert_eq!(world.calendars[0].millis(), 0);
    Ok(())
}

#[test]
fn a_cluster_that_was_paused_as_a_whole_goes_on_within_two_round_trips() -> Verdict {
    let mut world = running(4, 2)?;
    world.nodes.iter_mut().for_each(|node| node.paused_until = world.now + 5 * SECOND);
    world.run(5 * SECOND + 450 * MILLISECOND)?;
    assert!(widest(&mut world, 0..8)? < 10 * MILLISECOND);
    assert_dates(&world, 0);
    Ok(())
}

/// The three added shards have most of the nodes, and the old ones do not know them yet.
#[test]
fn added_shards_start_no_clock() {
    assert_needs(Rule::FoundersStart, "ahead of the right time", || {
        let mut world = machines(3, 4);
        world.founding_shards = 1;
        let (old, new): (Vec<_>, Vec<_>) = (0..12).partition(|node| node % 4 == 0);
        old.iter().for_each(|&node| world.nodes[node].known_shards = 0..1);
        old.iter().for_each(|&node| world.start(node));
        new.iter().for_each(|&node| world.nodes[node].wall_error = DAY);
        new.iter().for_each(|&node| world.start(node));
        world.run(6 * SECOND)?;
        assert_eq!(wait_of(&world, 1), Some(Wait::RunningCluster));
        set_walls(&mut world, 0);
        old.iter().for_each(|&node| world.revise(node, 0..4));
        world.run(12 * SECOND)?;
        widest(&mut world, 0..12).map(drop)
    });
}

#[test]
fn a_cold_start_takes_the_calendar_off_the_walls() {
    assert_needs(Rule::StartLessCalendar, "ahead of the right time", || {
        let mut world = running(3, 2)?;
        set_walls(&mut world, DAY);
        world.run(3 * SECOND)?;
        world.nodes.iter_mut().for_each(|node| node.clock = None);
        world.run(60 * SECOND)?;
        world.start_all()?;
        world.run(3 * SECOND)?;
        assert!(world.ahead(0).unwrap().abs() < 60 * MILLISECOND, "the stop counts");
        Ok(())
    });
}

#[test]
fn a_node_that_restarts_cut_off_from_most_starts_no_clock() -> Verdict {
    let mut world = running(1, 4)?;
    world.nodes[1].side = 1;
    world.start(1);
    world.run(10 * SECOND)?;
    assert_eq!(wait_of(&world, 1), Some(Wait::Walls));
    Ok(())
}

/// Five wall clocks of twelve are wrong, and three of the nine that will stay.
#[test]
fn a_node_with_a_newer_cluster_file_does_not_take_a_minority_of_walls_for_most() -> Verdict {
    let mut world = running(3, 4)?;
    [0, 5, 6, 8, 9].into_iter().for_each(|node| world.nodes[node].wall_error = 5 * SECOND);
    world.revise(7, 1..4);
    world.run(2 * SECOND)
}

#[test]
fn a_stray_disk_does_not_move_a_cold_start() {
    assert_needs(Rule::DisksAreConfirmed, "ahead of the right time", || {
        let mut world = running(3, 1)?;
        world.nodes.iter_mut().for_each(|node| node.clock = None);
        (world.nodes[0].is_stray, world.nodes[0].disk) = (true, to_time(EPOCH + DAY));
        world.start_all()?;
        world.run(8 * SECOND)?;
        widest(&mut world, 1..3).map(drop)
    });
}

/// The first direction slows down by far more than the bounds could absorb, for ten minutes.
#[test]
fn lasting_delay_in_one_direction_widens_the_bounds_and_does_not_shift_them() {
    assert_needs(Rule::LeastRoundTripEver, "below an `earliest`", || {
        let mut world = running(3, 1)?;
        world.nodes[0].slowness = 200 * MILLISECOND;
        world.run(600 * SECOND)
    });
}

#[test]
fn a_first_start_in_2200_leaves_order_time_room_to_count() -> Verdict {
    let mut world = machines(3, 1);
    (world.ahead_max, world.date_ahead_max) = (Nanos::MAX, Nanos::MAX);
    world.nodes.iter_mut().for_each(|node| node.wall_error = 173 * 365 * DAY);
    for _ in 0..2 {
        world.start_all()?;
        world.run(10 * SECOND)?;
        assert!(widest(&mut world, 0..3)? < 2 * MILLISECOND);
    }
    set_walls(&mut world, 0);
    world.run(2 * SECOND)?;
    assert_dates(&world, 0);
    Ok(())
}

#[test]
fn a_node_that_is_cut_off_stops_using_votes_before_the_others_start_cold() {
    assert_needs(Rule::VotesExpire, "below an `earliest`", || {
        let mut world = running(3, 1)?;
        (world.nodes[0].side, world.ahead_max) = (1, 2 * DAY);
        set_walls(&mut world, DAY);
        (1..3).for_each(|node| world.start(node));
        world.run(6 * SECOND)?;
        widest(&mut world, 1..3).map(drop)
    });
}
