//! Ways in which a few machines could move order time. The world objects if any does.

use super::world::{EPOCH, Verdict, World};
use super::{machines, widest};
use crate::{MILLISECOND, Nanos, Rule, SECOND, Wait, to_time};

const DAY: Nanos = 86_400 * SECOND;

/// Plays the scene, and again without the rule, which the world must then object to in these words.
fn assert_needs(rule: Rule, objection: &str, scene: impl Fn() -> Verdict) {
    scene().unwrap();
    switch::take_out([rule]);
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

/// The wall clocks go back for a moment, and so cannot show the jump.
fn jump_unseen(world: &mut World, nodes: &[usize], by: Nanos) -> Verdict {
    for &node in nodes {
        world.jump_monotonic(node, by);
        world.nodes[node].wall_error -= SECOND;
    }
    world.run(130 * MILLISECOND)?;
    nodes.iter().for_each(|&node| world.nodes[node].wall_error += SECOND);
    Ok(())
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
            jump_unseen(&mut world, &[0], 200 * MILLISECOND)?;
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
            jump_unseen(&mut world, nodes, DAY)?;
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

/// All wall clocks step a day ahead while shard 1 is down. The others stop too, and it starts first.
fn start_the_shard_that_missed_a_step_first(shards: usize) -> Verdict {
    let mut world = running(3, shards)?;
    let (stale, others): (Vec<_>, Vec<_>) = (0..3 * shards).partition(|node| node % shards == 1);
    stale.iter().for_each(|&node| world.nodes[node].clock = None);
    set_walls(&mut world, DAY);
    world.run(4 * SECOND)?;
    others.iter().for_each(|&node| world.nodes[node].clock = None);
    stale.iter().for_each(|&node| world.start(node));
    world.run(8 * SECOND)?;
    // One node is too few for its shard to confirm its disk, and enough for most of the wall clocks.
    for nodes in [&others[..1], &others[1..]] {
        nodes.iter().for_each(|&node| world.start(node));
        world.run(6 * SECOND)?;
    }
    assert!(world.ahead(1).unwrap().abs() < 200 * MILLISECOND, "the stop counts");
    assert_dates(&world, DAY);
    Ok(())
}

#[test]
fn a_calendar_that_missed_a_step_does_not_move_a_cold_start() {
    start_the_shard_that_missed_a_step_first(3).unwrap();
    for rule in [Rule::EarliestCalendar, Rule::HalfStartsIfCleared, Rule::CalendarFollowsHalf] {
        switch::take_out::<Rule>([]);
        let scene = || start_the_shard_that_missed_a_step_first(2);
        assert_needs(rule, "ahead of the right time", scene);
    }
}

#[test]
fn half_of_the_cluster_starts_a_clock_once_an_operator_has_vouched_for_it() -> Verdict {
    let mut world = running(3, 2)?;
    world.nodes.iter_mut().for_each(|node| node.clock = None);
    [0, 2, 4].into_iter().for_each(|node| world.start(node));
    world.run(6 * SECOND)?;
    assert_eq!(wait_of(&world, 0), Some(Wait::Walls));
    world.nodes[0].clock.as_mut().unwrap().handle_cleared();
    world.run(2 * SECOND)?;
    widest(&mut world, [0, 2, 4].into_iter()).map(drop)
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
fn a_node_with_a_newer_cluster_file_does_not_take_a_minority_of_walls_for_most() {
    assert_needs(Rule::WallListsCountWhole, "ahead of the right date", || {
        let mut world = running(3, 4)?;
        [0, 5, 6, 8, 9].into_iter().for_each(|node| world.nodes[node].wall_error = 5 * SECOND);
        world.revise(7, 1..4);
        world.run(2 * SECOND)
    });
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

/// The node wakes with its monotonic clock where it was.
fn suspend(world: &mut World, node: usize, length: Nanos) {
    world.nodes[node].paused_until = world.now + length;
    world.jump_monotonic(node, -length);
}

/// For the next while, these nodes have the right time or none.
fn keep_time(world: &mut World, nodes: &[usize], span: Nanos) -> Verdict {
    for _ in 0..span / (10 * MILLISECOND) {
        world.run(10 * MILLISECOND)?;
        let is_behind = |node: &&usize| world.ahead(**node).is_some_and(|it| it < -SECOND / 10);
        if let Some(node) = nodes.iter().find(is_behind) {
            return Err(format!("node {node} has fallen behind"));
        }
    }
    Ok(())
}

/// Cluster seeds 10373 and 20340. The sound voter is out of touch when the others start.
#[test]
fn a_starting_node_does_not_take_the_time_of_one_that_was_suspended() {
    assert_needs(Rule::TrailingVotersYield, "fallen behind", || {
        let mut world = running(5, 1)?;
        world.is_judged = |node| node != 0;
        suspend(&mut world, 0, 2 * SECOND);
        world.run(2 * SECOND)?;
        world.nodes[4].paused_until = world.now + 2 * SECOND;
        (1..4).for_each(|node| world.nodes[node].clock = None);
        world.run(SECOND / 2)?;
        (1..4).for_each(|node| world.start(node));
        keep_time(&mut world, &[1, 2, 3], 8 * SECOND)?;
        assert_dates(&world, 0);
        Ok(())
    });
}

/// Had they taken its time, their own disks would have fenced them off.
#[test]
fn disks_and_wall_clocks_outweigh_the_only_voter_after_a_long_suspension() {
    assert_needs(Rule::TrailingVotersYield, "below an `earliest`", || {
        let mut world = running(3, 1)?;
        world.is_judged = |node| node != 0;
        world.run(60 * SECOND)?;
        suspend(&mut world, 0, 60 * SECOND);
        world.run(59 * SECOND)?;
        (1..3).for_each(|node| world.nodes[node].clock = None);
        world.run(2 * SECOND)?;
        (1..3).for_each(|node| world.start(node));
        keep_time(&mut world, &[1, 2], 15 * SECOND)?;
        assert_dates(&world, 0);
        Ok(())
    });
}

#[test]
fn two_voters_of_five_that_were_suspended_do_not_outvote_one_that_was_not() {
    assert_needs(Rule::MinoritiesSetNothingBack, "fallen behind", || {
        // Prompt answers would end the danger too, and so would dropping the old ones.
        switch::set(crate::GapRule::DropOldAnswers, false);
        switch::set(Rule::SuspensionsPromptPings, false);
        let mut world = running(5, 2)?;
        world.is_judged = |node| node >= 4;
        (0..4).for_each(|node| suspend(&mut world, node, 2 * SECOND));
        (6..10).for_each(|node| world.nodes[node].clock = None);
        keep_time(&mut world, &[4, 5], 8 * SECOND)
    });
}

/// Cluster seed 10401. Only two wall clocks are in touch, and one has stood still too.
#[test]
fn a_sound_voter_is_not_set_back_in_a_tie_that_the_wall_clocks_cannot_break() {
    assert_needs(Rule::DoubtfulTiesStay, "fallen behind", || {
        let mut world = running(1, 3)?;
        world.is_judged = |node| node != 0;
        suspend(&mut world, 0, 2 * SECOND);
        world.nodes[0].wall_error = -2 * SECOND;
        world.nodes[2].clock = None;
        keep_time(&mut world, &[1], 6 * SECOND)?;
        world.start(2);
        world.run(12 * SECOND)?;
        keep_time(&mut world, &[0, 1, 2], SECOND)
    });
}

/// Seed 313. The first peer that the node hears, after a long search, has no time either.
#[test]
fn a_node_whose_links_come_back_listens_for_voters_before_it_starts_cold() {
    assert_needs(Rule::ColdStartsListen, "ahead of the right time", || {
        let mut world = running(1, 4)?;
        world.nodes[0].side = 1;
        world.start(0);
        world.run(6 * SECOND)?;
        set_walls(&mut world, DAY);
        world.nodes[3].side = 1;
        world.start(3);
        // Otherwise half of the cluster would not start a clock at all.
        for node in [0, 3] {
            world.nodes[node].clock.as_mut().unwrap().handle_cleared();
        }
        world.run(SECOND)?;
        world.nodes.iter_mut().for_each(|node| node.side = 0);
        world.run(6 * SECOND)?;
        widest(&mut world, 0..4).map(drop)
    });
}

/// Cluster seed 1000267. Too few wall clocks are heard to outvote one that is behind.
#[test]
fn a_wall_clock_that_is_behind_does_not_make_a_cold_start_leap_to_the_disks() {
    assert_needs(Rule::AnyWallDelays, "ahead of the right time", || {
        let mut world = running(3, 1)?;
        world.nodes.iter_mut().for_each(|node| node.clock = None);
        world.nodes[1].disk = to_time(EPOCH + world.now + 4 * SECOND);
        world.nodes[0].wall_error = -8 * SECOND;
        (0..2).for_each(|node| world.start(node));
        world.run(10 * SECOND)?;
        widest(&mut world, 0..2).map(drop)
    });
}

#[test]
fn a_short_jump_of_a_monotonic_clock_shows_against_the_wall_clock() {
    assert_needs(Rule::WallRevealsJumps, "ahead of the right time", || {
        let mut world = running(3, 1)?;
        // Until its next turn, nothing can tell the node.
        world.is_judged = |node| node != 0;
        world.jump_monotonic(0, 300 * MILLISECOND);
        world.run(60 * MILLISECOND)?;
        world.is_judged = |_| true;
        world.run(6 * SECOND)
    });
}

#[test]
fn a_tie_is_broken_once_every_wall_clock_is_heard_though_they_are_split_too() -> Verdict {
    let mut world = running(1, 4)?;
    world.is_judged = |_| false;
    for node in 0..2 {
        suspend(&mut world, node, 5 * SECOND);
        world.nodes[node].wall_error = -5 * SECOND;
    }
    world.run(20 * SECOND)?;
    assert!(widest(&mut world, 0..4)? < 2 * MILLISECOND);
    Ok(())
}

/// Cluster seed 3017. Each of the three is tied with its only neighbour.
#[test]
fn a_clock_that_has_jumped_wins_no_tie_by_what_the_wall_clocks_said_before() -> Verdict {
    for delay in 0..10 {
        let mut world = running(4, 2)?;
        world.run(delay * 25 * MILLISECOND)?;
        world.is_judged = |node| ![0, 2, 4].contains(&node);
        [0, 2, 4].into_iter().for_each(|node| world.jump_monotonic(node, 150 * MILLISECOND));
        world.run(4 * SECOND)?;
    }
    Ok(())
}

/// Cluster seed 1002742. Both nodes start cold before either hears the other's vote.
#[test]
fn neighbours_that_start_cold_over_a_slow_link_keep_the_order_across_shards() {
    let scene = |error: Nanos| {
        let mut world = running(1, 2)?;
        world.nodes.iter_mut().for_each(|node| (node.clock, node.drift_ppm) = (None, 0));
        set_walls(&mut world, 0);
        world.run(60 * SECOND)?;
        world.nodes[0].wall_error += error;
        world.nodes[1].slowness = 200 * MILLISECOND;
        (0..2).for_each(|node| world.start(node));
        for _ in 0..2000 {
            world.run(5 * MILLISECOND)?;
            for (node, other) in [(0, 1), (1, 0)] {
                if world.bounds(node).latest.is_some_and(|it| it < world.bounds(other).earliest) {
                    return Err(format!("node {node}'s `latest` is below {other}'s `earliest`"));
                }
            }
        }
        widest(&mut world, 0..2).map(drop)
    };
    scene(0).unwrap();
    // With right wall clocks both start at the right time. A wrong one may be within the doubt, or beyond it.
    for error in [50 * MILLISECOND, SECOND] {
        switch::set(Rule::ColdVotesCoverDelay, true);
        assert_needs(Rule::ColdVotesCoverDelay, "is below", || scene(error));
    }
}

/// Cluster seed 40. The witnesses would bear out a clock that is this little ahead.
#[test]
fn a_jump_that_the_wall_clock_shows_is_not_believed_however_short() {
    assert_needs(Rule::JumpsAreUndone, "kept its jump", || {
        let mut world = running(3, 2)?;
        world.is_judged = |node| node % 2 == 1;
        let before = world.ahead(0).unwrap();
        [0, 2, 4].into_iter().for_each(|node| world.jump_monotonic(node, 47 * MILLISECOND));
        // Until its next turn, nothing can tell a node.
        world.run(130 * MILLISECOND)?;
        for _ in 0..1000 {
            world.run(5 * MILLISECOND)?;
            let is_ahead = |node: &usize| world.ahead(*node) > Some(before + 10 * MILLISECOND);
            if let Some(node) = (0..6).find(is_ahead) {
                return Err(format!("node {node} has kept its jump"));
            }
        }
        Ok(())
    });
}

/// Cluster seed 3000203. An RTT that is too short widens the bounds for as long as the node runs.
#[test]
fn pings_that_are_under_way_through_a_suspension_leave_no_false_round_trip() {
    assert_needs(Rule::SuspensionsSpoilPings, "stay wide", || {
        let mut world = running(3, 1)?;
        world.is_judged = |node| node != 0;
        for _ in 0..40 {
            suspend(&mut world, 0, 60 * MILLISECOND);
            world.run(90 * MILLISECOND)?;
        }
        world.run(30 * SECOND)?;
        match widest(&mut world, 0..3)? {
            width if width > 2 * MILLISECOND => Err(format!("the bounds stay wide, at {width} ns")),
            _ => Ok(()),
        }
    });
}

/// Cluster seeds 3001272 and 5011712. A node wakes with one fresh reading of a neighbour and one old one.
#[test]
fn a_shard_that_wakes_from_a_suspension_steps_no_calendar() {
    assert_needs(Rule::SleepersStepNoCalendar, "ahead of the right date", || {
        // Waiting for new answers would end the danger too.
        switch::set(Rule::NewAnswersBearOutSteps, false);
        // Prompt answers would end the danger too, and so would dropping the old ones.
        switch::set(crate::GapRule::DropOldAnswers, false);
        switch::set(Rule::SuspensionsPromptPings, false);
        let mut world = running(3, 3)?;
        world.is_judged = |node| node % 3 != 0;
        for turn in 0..10 {
            [0, 3, 6].into_iter().for_each(|node| suspend(&mut world, node, SECOND));
            for _ in 0..8000 + turn * 23 {
                world.run(MILLISECOND)?;
                if world.calendars[0].millis() != 0 {
                    return Err("shard 0 is ahead of the right date".into());
                }
            }
        }
        Ok(())
    });
}

/// Lets time pass, in which each node that runs takes a turn as often as a real one does.
fn take_turns(world: &mut World, span: Nanos) -> Verdict {
    (0..span / (10 * MILLISECOND)).try_for_each(|_| {
        world.watch_clocks();
        world.run(10 * MILLISECOND)
    })
}

/// It looks to them just like a stall.
fn jump_both(world: &mut World, nodes: &[usize], by: Nanos) {
    for &node in nodes {
        world.jump_monotonic(node, by);
        world.nodes[node].wall_error += by;
    }
}

/// Cluster seed 60204. The third replica is down, so the other two are tied.
#[test]
fn a_node_whose_clocks_have_both_jumped_wins_no_tie_by_its_old_readings() {
    assert_needs(Rule::GapsVouchForNoWalls, "ahead of the right time", || {
        for delay in 0..10 {
            let mut world = running(3, 3)?;
            world.nodes[6].clock = None;
            take_turns(&mut world, 3 * SECOND + delay * 30 * MILLISECOND)?;
            world.is_judged = |node| node >= 3;
            jump_both(&mut world, &[0, 1, 2], 360 * MILLISECOND);
            take_turns(&mut world, 3 * SECOND)?;
        }
        Ok(())
    });
}

/// Cluster seed 60157. The nodes are waiting for the time on their disks.
#[test]
fn nor_does_it_start_a_clock_by_them() {
    assert_needs(Rule::GapsVouchForNoWalls, "ahead of the right time", || {
        let mut world = running(3, 1)?;
        (0..3).for_each(|node| world.start(node));
        take_turns(&mut world, 800 * MILLISECOND)?;
        jump_both(&mut world, &[0], 360 * MILLISECOND);
        take_turns(&mut world, 3 * SECOND)?;
        widest(&mut world, 0..3).map(drop)
    });
}

/// Cluster seed 61170. The third node of the first region has a sound clock, and reports a wrong median.
#[test]
fn a_region_whose_median_has_jumped_wins_no_tie_by_the_word_of_its_sound_node() {
    assert_needs(Rule::WallsJudgeTheTiedClock, "ahead of the right time", || {
        for delay in 0..10 {
            let mut world = running(2, 3)?;
            take_turns(&mut world, SECOND + delay * 30 * MILLISECOND)?;
            world.is_judged = |node| node >= 2;
            // So the two do not find out.
            [3, 4].into_iter().for_each(|node| world.nodes[node].clock = None);
            jump_both(&mut world, &[0, 1], 190 * MILLISECOND);
            take_turns(&mut world, 5 * SECOND)?;
        }
        Ok(())
    });
}

/// Cluster seed 7003095. The only voter has jumped, and the others start beside it.
#[test]
fn starting_nodes_take_no_jump_from_the_only_voter() {
    for starting in [&[1][..], &[1, 2]] {
        switch::take_out::<Rule>([]);
        assert_needs(Rule::JoinersTakeNoJump, "has taken the jump", || {
            let mut world = running(3, 1)?;
            (world.is_judged, world.ahead_max) = (|node| node != 0, SECOND);
            world.date_ahead_max = SECOND;
            [1, 2].into_iter().for_each(|node| world.nodes[node].clock = None);
            take_turns(&mut world, 4 * SECOND)?;
            jump_both(&mut world, &[0], 236 * MILLISECOND);
            take_turns(&mut world, 4 * SECOND)?;
            starting.iter().for_each(|&node| world.start(node));
            for _ in 0..1000 {
                take_turns(&mut world, 10 * MILLISECOND)?;
                let is_sound = |&node: &usize| world.ahead(node) < Some(60 * MILLISECOND);
                expect(starting.iter().all(is_sound), "a node has taken the jump")?;
            }
            expect(starting.iter().all(|&node| world.width(node).is_some()), "no proof")
        });
    }
}

/// Cluster seed 9010942. While one region is down, two nodes of the other jump and the third follows them.
#[test]
fn nor_from_one_that_has_followed_a_jump_whatever_the_wall_clocks_then_do() {
    for step in [0, -20 * SECOND] {
        switch::take_out::<Rule>([]);
        assert_needs(Rule::FollowersNeedWitnesses, "has taken the jump", || {
            let mut world = running(2, 3)?;
            (world.is_judged, world.ahead_max) = (|node| node < 3, SECOND);
            world.date_ahead_max = 30 * SECOND;
            [0, 1, 2].into_iter().for_each(|node| world.nodes[node].clock = None);
            take_turns(&mut world, 4 * SECOND)?;
            jump_both(&mut world, &[3, 4], 360 * MILLISECOND);
            take_turns(&mut world, 4 * SECOND)?;
            world.nodes.iter_mut().for_each(|node| node.wall_error += step);
            [0, 1, 2].into_iter().for_each(|node| world.start(node));
            for _ in 0..1000 {
                take_turns(&mut world, 10 * MILLISECOND)?;
                let is_sound = |node| world.ahead(node) < Some(60 * MILLISECOND);
                expect([0, 1, 2].into_iter().all(is_sound), "a node has taken the jump")?;
            }
            expect([0, 1, 2].into_iter().all(|node| world.width(node).is_some()), "no proof")
        });
    }
}

/// Cluster seed 2095, with `--only --moves --scripts --sets --clocks --streamed-reads`.
#[test]
fn two_voters_of_five_that_jump_while_two_are_paused_take_no_other_along() {
    assert_needs(Rule::MinoritiesLeadNoFurther, "has taken the jump", || {
        let mut world = running(5, 1)?;
        (world.is_judged, world.ahead_max, world.date_ahead_max) =
            (|node| node > 1, SECOND, SECOND);
        [2, 3].into_iter().for_each(|node| world.nodes[node].paused_until = world.now + 5 * SECOND);
        take_turns(&mut world, 2500 * MILLISECOND)?;
        jump_both(&mut world, &[0, 1], 150 * MILLISECOND);
        for _ in 0..1000 {
            take_turns(&mut world, 10 * MILLISECOND)?;
            expect(world.ahead(4) < Some(60 * MILLISECOND), "a node has taken the jump")?;
        }
        expect((0..5).all(|node| world.ahead(node) < Some(60 * MILLISECOND)), "one stays ahead")
    });
}

/// Cluster seed 8004934. The only voter has stalled, and two wall clocks of the four that are heard are behind.
#[test]
fn two_wall_clocks_of_six_start_no_node_behind_a_voter_that_has_stalled() {
    assert_needs(Rule::OwnWallBearsVotersOut, "has started behind", || {
        let mut world = running(3, 2)?;
        [0, 1].into_iter().for_each(|node| world.nodes[node].wall_error = -100 * MILLISECOND);
        [2, 3, 4, 5].into_iter().for_each(|node| world.nodes[node].clock = None);
        take_turns(&mut world, 4 * SECOND)?;
        world.nodes[0].paused_until = world.now + 200 * MILLISECOND;
        world.nodes[1].paused_until = world.now + 200 * MILLISECOND;
        take_turns(&mut world, SECOND)?;
        [2, 4].into_iter().for_each(|node| world.start(node));
        for _ in 0..1000 {
            take_turns(&mut world, 10 * MILLISECOND)?;
            let is_sound = |node| world.ahead(node).is_none_or(|it| it > -40 * MILLISECOND);
            expect([0, 2, 4].into_iter().all(is_sound), "a node has started behind")?;
        }
        expect(world.width(2).is_some(), "no proof")
    });
}

/// Every wall clock is right, but half of them seem to be behind, since their nodes answer late.
#[test]
fn nor_do_neighbours_that_answer_late() -> Verdict {
    let mut world = running(3, 2)?;
    set_walls(&mut world, 0);
    (1..6).for_each(|node| world.nodes[node].clock = None);
    take_turns(&mut world, 4 * SECOND)?;
    world.nodes[0].paused_until = world.now + 200 * MILLISECOND;
    take_turns(&mut world, SECOND)?;
    [1, 3, 5].into_iter().for_each(|node| world.nodes[node].slowness = 150 * MILLISECOND);
    (1..6).for_each(|node| world.start(node));
    for _ in 0..1000 {
        take_turns(&mut world, 10 * MILLISECOND)?;
        let is_sound = |node| world.ahead(node).is_none_or(|it| it > -20 * MILLISECOND);
        expect((0..6).all(is_sound), "a node has started behind")?;
    }
    expect(world.width(2).is_some(), "no proof")
}

/// Every clock is right, but the bounds are so wide for so long that the nodes take it for a stall.
#[test]
fn late_answers_step_no_calendar_however_long_they_last() -> Verdict {
    let mut world = running(3, 2)?;
    set_walls(&mut world, 0);
    world.run(60 * SECOND)?;
    world.nodes.iter_mut().for_each(|node| node.slowness = 300 * MILLISECOND);
    // After a pause they forget what the prompt answers had shown.
    world.nodes.iter_mut().for_each(|node| node.paused_until = world.now + SECOND);
    for _ in 0..400 {
        world.run(100 * MILLISECOND)?;
        let is_sound = |node| world.date_ahead(node).is_none_or(|it| it > -40 * MILLISECOND);
        expect((0..6).all(is_sound), "the date has gone back")?;
    }
    Ok(())
}

/// Seed 1863, with the cut healed. One wrong wall clock makes the two start from their disks, behind node 2.
#[test]
fn a_node_that_was_cut_off_while_the_others_restarted_does_not_serve_ahead_of_them() {
    let scene = |has_proof_within| {
        let mut world = running(3, 1)?;
        world.nodes[2].side = 1;
        world.nodes[0].wall_error = -DAY;
        (0..2).for_each(|node| world.start(node));
        world.run(6 * SECOND)?;
        expect(world.ahead(0).is_some_and(|it| it < -SECOND), "they did not start behind")?;
        world.nodes[2].side = 0;
        world.run(10 * SECOND)?;
        widest(&mut world, 0..2)?;
        world.run(has_proof_within - 10 * SECOND)?;
        widest(&mut world, 0..3).map(drop)
    };
    // It stands back until its vote has come down. Before that, its bounds are too wide to write by.
    scene(40 * SECOND).unwrap();
    switch::take_out([crate::StallRule::NodesAheadStandBack]);
    assert_needs(Rule::RunOnAwaitsNewClocks, "`earliest` in its shard", || scene(10 * SECOND));
}

/// Regions of three, three and one. Shard 0 is on nodes 0, 3 and 6.
fn unequal_regions() -> Result<World, String> {
    let mut world = machines(3, 3);
    world.is_listed = |node| node < 7;
    world.start_all()?;
    world.run(6 * SECOND)?;
    Ok(world)
}

fn keep_calendar(world: &mut World, span: Nanos) -> Verdict {
    (0..span / MILLISECOND).try_for_each(|_| {
        world.run(MILLISECOND)?;
        expect(world.calendars[0].millis() == 0, "shard 0 is ahead of the right date")
    })
}

/// Cluster seed 7005177. By region, these three of the seven wall clocks are most.
#[test]
fn a_minority_of_the_nodes_steps_no_calendar_however_small_their_regions() {
    assert_needs(Rule::CalendarCountsNodes, "ahead of the right date", || {
        let mut world = unequal_regions()?;
        [1, 4, 6].into_iter().for_each(|node| world.nodes[node].wall_error = 700 * MILLISECOND);
        keep_calendar(&mut world, 3 * SECOND)?;
        set_walls(&mut world, DAY);
        world.run(2 * SECOND)?;
        expect((world.date_ahead(6).unwrap() - DAY).abs() < 60 * MILLISECOND, "no step")
    });
}

/// Cluster seed 18100063. The node that wakes is alone in its region, so no neighbour shows that it has slept.
#[test]
fn nor_does_one_wall_clock_when_another_region_wakes() {
    assert_needs(Rule::WakingRegionsStepNoCalendar, "ahead of the right date", || {
        let mut world = running(3, 1)?;
        world.is_judged = |node| node == 2;
        world.nodes[1].wall_error = 700 * MILLISECOND;
        (0..10).try_for_each(|turn| {
            suspend(&mut world, 0, SECOND);
            keep_calendar(&mut world, 8 * SECOND + turn * 23 * MILLISECOND)
        })
    });
}

/// The wall clocks of the last region are an hour ahead, and all other nodes are suspended for a moment.
fn wake_beside_wrong_walls(shards: usize, is_listed: fn(usize) -> bool) -> Verdict {
    for length in [300 * MILLISECOND, SECOND] {
        let mut world = machines(2, shards);
        (world.is_listed, world.is_judged) = (is_listed, |_| false);
        world.start_all()?;
        world.run(6 * SECOND)?;
        world.nodes[shards].wall_error = 3600 * SECOND;
        world.run(3 * SECOND)?;
        (0..shards).for_each(|node| suspend(&mut world, node, length));
        for _ in 0..800 {
            world.run(10 * MILLISECOND)?;
            // Order time may have lost the suspension, which the calendar then makes up.
            let step = world.calendars[0].millis() * MILLISECOND;
            expect(step < length + 50 * MILLISECOND, "shard 0 is ahead of the right date")?;
        }
    }
    Ok(())
}

#[test]
fn a_region_that_wakes_still_counts_against_the_wall_clocks_of_the_other() -> Verdict {
    wake_beside_wrong_walls(1, |_| true)
}

/// The three that wake do not move their clocks at the same moment, so their replica says that it may have slept.
#[test]
fn one_wall_clock_of_four_steps_no_calendar_while_the_others_are_left_out() {
    assert_needs(Rule::CalendarAwaitsSleepers, "ahead of the right date", || {
        wake_beside_wrong_walls(3, |node| node < 4)
    });
}

/// Region 0 sleeps again and again, while just under half of the wall clocks are ahead.
fn wake_again_and_again(mut world: World, wrong: &[usize], frozen: &[usize]) -> Verdict {
    const LENGTH: Nanos = 400 * MILLISECOND;
    world.is_judged = |_| false;
    wrong.iter().for_each(|&node| world.nodes[node].wall_error = 700 * MILLISECOND);
    (0..12).try_for_each(|turn| {
        (0..world.shape.shards).for_each(|node| suspend(&mut world, node, LENGTH));
        frozen.iter().for_each(|&node| world.nodes[node].wall_error -= LENGTH);
        keep_calendar(&mut world, 6 * SECOND + turn * 23 * MILLISECOND)
    })
}

/// A ping that has waited through the suspension says too little of the time to show that the region is behind.
#[test]
fn nor_does_it_when_the_waking_region_answers_an_old_ping() {
    assert_needs(Rule::NewAnswersBearOutSteps, "ahead of the right date", || {
        wake_again_and_again(running(3, 1)?, &[1], &[])
    });
}

/// Both clocks of node 0 stand still, so it takes its old answers for new, and its neighbours' wall clocks for ahead.
#[test]
fn nor_does_a_minority_when_a_frozen_node_wakes_with_its_region() {
    assert_needs(Rule::NewAnswersBearOutSteps, "ahead of the right date", || {
        wake_again_and_again(running(3, 3)?, &[3, 5, 6, 8], &[0])
    });
}

/// Cluster seed 11022432. Node 4 is alone in its region, so its wall clock and any other are most by region.
#[test]
fn nor_does_it_win_a_tie_for_a_node_that_has_jumped() {
    assert_needs(Rule::TiesCountNodes, "ahead of the right time", || {
        let mut world = machines(2, 4);
        world.is_listed = |node| node < 5;
        world.start_all()?;
        world.run(6 * SECOND)?;
        world.is_judged = |node| node != 4;
        world.nodes[3].wall_error = 400 * MILLISECOND;
        take_turns(&mut world, SECOND)?;
        jump_both(&mut world, &[4], 290 * MILLISECOND);
        take_turns(&mut world, 5 * SECOND)?;
        // The tie ends once either wall clock is put right.
        world.nodes[3].wall_error = 0;
        take_turns(&mut world, 10 * SECOND)?;
        expect(widest(&mut world, 0..5)? < 5 * MILLISECOND, "the tie has stayed open")
    });
}

/// Cluster seed 7003075. Node 6 follows the two that wake, and its sound wall clock then seems to have stepped.
#[test]
fn nor_does_a_node_that_its_waking_peers_have_set_back() {
    let scene = || {
        for (turn, wrong) in (0..10).zip([&[0, 3][..], &[0, 1, 3]].into_iter().cycle()) {
            let mut world = unequal_regions()?;
            world.is_judged = |node| node % 3 != 0;
            wrong.iter().for_each(|&node| world.nodes[node].wall_error = 5 * SECOND);
            world.run(SECOND + turn * 27 * MILLISECOND)?;
            [0, 3].into_iter().for_each(|node| suspend(&mut world, node, 1444 * MILLISECOND));
            keep_calendar(&mut world, 4 * SECOND)?;
        }
        Ok(())
    };
    scene().unwrap();
    assert_needs(Rule::SetBackClocksStepNoCalendar, "ahead of the right date", || {
        // Waiting for new answers would end the danger too.
        switch::set(Rule::NewAnswersBearOutSteps, false);
        // Leaving out the regions that are behind would end the danger too.
        switch::set(Rule::WakingRegionsStepNoCalendar, false);
        scene()
    });
}

fn expect(is_so: bool, objection: &str) -> Verdict {
    if is_so { Ok(()) } else { Err(objection.into()) }
}

fn status_of(world: &World, node: usize) -> crate::Status {
    world.nodes[node].clock.as_ref().unwrap().status()
}

#[test]
fn a_long_jump_does_not_run_an_old_proof_on() {
    assert_needs(Rule::ProofsExpire, "below an `earliest`", || {
        let mut world = running(3, 1)?;
        world.nodes[0].paused_until = world.now + SECOND;
        world.jump_monotonic(0, DAY);
        world.run(3 * SECOND)
    });
}

/// Seed 562. The others may start a new clock, which its old `earliest` would outrun.
#[test]
fn a_node_that_has_lost_the_time_keeps_no_bound() {
    assert_needs(Rule::LostTimeEndsProof, "runs on", || {
        let mut world = running(3, 1)?;
        (world.nodes[0].side, world.nodes[0].paused_until) = (1, world.now + SECOND);
        world.run(2 * SECOND)?;
        expect(world.bounds(0) == crate::Bounds::default(), "its `earliest` runs on")
    });
}

/// Cluster seed 2247. The jump is shorter than the RTTs, so the new measurements overlap the old.
#[test]
fn a_short_jump_leaves_no_narrow_and_wrong_offset() {
    let after = |jump: fn(&mut World) -> Verdict| {
        let mut world = running(3, 1)?;
        world.is_judged = |_| false;
        jump(&mut world)?;
        world.run(10 * SECOND)?;
        let lead = world.ahead(0).unwrap() - world.ahead(1).unwrap();
        expect(lead.abs() < 2 * MILLISECOND, "node 0 stays ahead of the right time")
    };
    // A wall clock that goes back makes its node measure afresh. One that jumps too shows nothing.
    assert_needs(Rule::NarrowOverlapsAreDropped, "ahead of the right time", || {
        after(|world| jump_unseen(world, &[0], 60 * MILLISECOND))?;
        after(|world| {
            world.jump_monotonic(0, 60 * MILLISECOND);
            world.nodes[0].wall_error += 60 * MILLISECOND;
            Ok(())
        })
    });
}

/// Node 2 is cut off, and may still be using the votes that nodes 0 and 1 have forgotten.
#[test]
fn restarted_nodes_cast_no_vote_while_their_former_ones_may_be_in_use() {
    assert_needs(Rule::FormerVotesExpireFirst, "votes again", || {
        let mut world = running(3, 3)?;
        world.nodes[6].side = 1;
        [0, 3].into_iter().for_each(|node| world.start(node));
        world.run(2200 * MILLISECOND)?;
        expect(world.ahead(0).is_none(), "node 0 votes again")?;
        world.run(2 * SECOND)?;
        widest(&mut world, [0, 3].into_iter()).map(drop)
    });
}

/// Seed 503. The same in a region, where node 2 is the one that is cut off.
#[test]
fn nor_do_they_count_as_a_majority_of_their_region() {
    assert_needs(Rule::FormerVotesUnsettle, "counts a majority", || {
        let mut world = running(3, 3)?;
        world.nodes[2].side = 1;
        [0, 1].into_iter().for_each(|node| world.start(node));
        world.run(2 * SECOND)?;
        assert!(world.width(0).is_some());
        expect(!status_of(&world, 0).has_region, "node 0 counts a majority")?;
        world.run(10 * SECOND)?;
        expect(status_of(&world, 0).has_region, "the roster stays unsettled")
    });
}

/// Cluster seed 20321.
#[test]
fn a_starting_node_does_not_take_the_time_from_an_answer_that_was_held_up() {
    assert_needs(Rule::JoinersAwaitClearAnswers, "fallen behind", || {
        let mut world = running(3, 1)?;
        (1..3).for_each(|node| world.nodes[node].slowness = 400 * MILLISECOND);
        world.nodes[0].wall_error = -DAY;
        world.start(0);
        keep_time(&mut world, &[0], 1200 * MILLISECOND)?;
        (1..3).for_each(|node| world.nodes[node].slowness = 0);
        keep_time(&mut world, &[0], 3 * SECOND)?;
        widest(&mut world, 0..3).map(drop)
    });
}

/// Cluster seed 3001705. Without one it could not stand firm against a voter that was suspended.
#[test]
fn a_joining_node_has_a_calendar_before_its_replica_does() {
    assert_needs(Rule::JoinersTakeCalendar, "has no calendar", || {
        let mut world = running(3, 1)?;
        // So its replica never catches up.
        world.nodes[0].is_stray = true;
        world.start(0);
        world.run(2 * SECOND)?;
        expect(status_of(&world, 0).ahead_of_wall.is_some(), "node 0 has no calendar")
    });
}

/// Stops every node for a minute, and puts the wall clocks of these ahead.
fn stop_and_set_ahead(world: &mut World, nodes: &[usize], by: Nanos) -> Verdict {
    world.nodes.iter_mut().for_each(|node| node.clock = None);
    nodes.iter().for_each(|&node| world.nodes[node].wall_error = by);
    world.run(60 * SECOND)
}

/// Node 6 is alone in its region, so three wall clocks of seven are most if regions count equally.
#[test]
fn three_wall_clocks_of_seven_move_no_cold_start() {
    for (by, head_start) in [(5 * SECOND, 0), (DAY, 0), (5 * SECOND, 10 * SECOND)] {
        switch::set(Rule::ColdStartsCountNodes, true);
        assert_needs(Rule::ColdStartsCountNodes, "ahead of the right time", || {
            let mut world = unequal_regions()?;
            stop_and_set_ahead(&mut world, &[0, 3, 6], by)?;
            [0, 3, 6].into_iter().for_each(|node| world.start(node));
            world.run(head_start)?;
            [1, 2, 4, 5].into_iter().for_each(|node| world.start(node));
            keep_time(&mut world, &[0, 1, 2, 3, 4, 5, 6], 10 * SECOND)?;
            widest(&mut world, 0..7).map(drop)
        });
    }
}

#[test]
fn nor_do_three_of_six() {
    assert_needs(Rule::ColdStartsCountNodes, "ahead of the right time", || {
        let mut world = machines(4, 2);
        world.is_listed = |node| node < 5 || node == 6;
        world.start_all()?;
        world.run(6 * SECOND)?;
        // Half of the nodes may step the calendar, which ends no life.
        world.date_ahead_max += 15 * SECOND;
        stop_and_set_ahead(&mut world, &[0, 4, 6], 15 * SECOND)?;
        world.start_all()?;
        keep_time(&mut world, &[0, 1, 2, 3, 4, 6], 10 * SECOND)?;
        widest(&mut world, [0, 1, 2, 3, 4, 6].into_iter()).map(drop)
    });
}

#[test]
fn most_regions_start_cold_though_the_one_that_is_down_has_most_of_the_nodes() -> Verdict {
    let mut world = machines(3, 3);
    world.is_listed = |node| node <= 3 || node == 6;
    world.start_all()?;
    world.run(6 * SECOND)?;
    stop_and_set_ahead(&mut world, &[6], 5 * SECOND)?;
    [3, 6].into_iter().for_each(|node| world.start(node));
    keep_time(&mut world, &[3, 6], 10 * SECOND)?;
    widest(&mut world, [3, 6].into_iter()).map(drop)
}

/// Three wall clocks of five are heard, and one of those is a minute behind.
#[test]
fn a_cold_start_does_not_go_by_a_wall_clock_that_is_far_behind() {
    assert_needs(Rule::WallsMustAgree, "fallen behind", || {
        let mut world = running(5, 1)?;
        world.nodes.iter_mut().for_each(|node| node.clock = None);
        world.run(600 * SECOND)?;
        world.nodes[0].wall_error = -60 * SECOND;
        (0..3).for_each(|node| world.start(node));
        keep_time(&mut world, &[0, 1, 2], 5 * SECOND)?;
        world.start(3);
        keep_time(&mut world, &[0, 1, 2, 3], 5 * SECOND)?;
        widest(&mut world, 0..4).map(drop)
    });
}

#[test]
fn a_node_that_was_paused_keeps_its_clock_though_the_only_voter_was_suspended() {
    assert_needs(Rule::TimelyClocksStand, "has no time", || {
        let mut world = running(3, 1)?;
        world.is_judged = |node| node != 0;
        suspend(&mut world, 0, 2 * SECOND);
        (1..3).for_each(|node| world.nodes[node].paused_until = world.now + 3 * SECOND);
        keep_time(&mut world, &[1, 2], 4 * SECOND)?;
        expect(world.ahead(1).is_some(), "node 1 has no time")
    });
}

/// Cluster seed 7100247, with `--clocks`. The node takes the step for a jump, and used to pull the other back.
#[test]
fn wall_clocks_that_step_back_during_a_pause_set_no_clock_back() -> Verdict {
    let mut world = running(1, 2)?;
    let before = world.ahead(0).unwrap();
    world.nodes[1].paused_until = world.now + SECOND;
    world.run(SECOND - MILLISECOND)?;
    world.nodes.iter_mut().for_each(|node| node.wall_error -= 150 * MILLISECOND);
    world.date_ahead_max = Nanos::MAX;
    for _ in 0..2000 {
        world.run(MILLISECOND)?;
        let is_behind = |node| world.ahead(node).is_some_and(|it| it < before - 10 * MILLISECOND);
        expect(!is_behind(0) && !is_behind(1), "a node has fallen behind")?;
    }
    Ok(())
}

#[test]
fn the_date_does_not_follow_a_fast_disk_at_a_cold_start() -> Verdict {
    let mut world = running(4, 1)?;
    world.nodes.iter_mut().for_each(|node| node.clock = None);
    (world.is_judged, world.date_ahead_max) = (|_| false, Nanos::MAX);
    world.nodes[1].wall_error = 120 * SECOND;
    world.nodes[1].disk += std::time::Duration::from_secs(120);
    (0..3).for_each(|node| world.start(node));
    world.run(10 * SECOND)?;
    expect(world.ahead(0).is_some_and(|it| it > 100 * SECOND), "order time has not leapt")?;
    expect(world.date_ahead(0).is_some_and(|it| it.abs() < SECOND), "the date has leapt too")
}

#[test]
fn a_stall_without_a_leap_lets_no_slow_wall_clock_set_the_date() -> Verdict {
    let mut world = running(4, 1)?;
    world.is_judged = |_| false;
    world.nodes[3].clock = None;
    world.nodes[1].wall_error = -3600 * SECOND;
    world.nodes.iter_mut().for_each(|node| node.slowness = 400 * MILLISECOND);
    world.nodes[0].paused_until = world.now + SECOND;
    world.run(15 * SECOND)?;
    world.nodes.iter_mut().for_each(|node| node.slowness = 0);
    world.run(10 * SECOND)?;
    expect(world.calendars[0].millis().abs() < 1000, "the calendar has stepped")
}
