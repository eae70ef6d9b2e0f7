//! What pairs gain, and what they cost: for how long around one replica's death another cannot restart without it.

use std::time::Duration;

use order::Config;
use waybill_sim::ordering::latency::{DEFAULT_RTTS, Experiment, Trouble, percentile};
use waybill_sim::ordering::{Link, World};

fn shard(pairs: bool) -> World {
    let mut world = World::new(Config { pairs, fence: None, ..Config::new(0, 4, 1) });
    for (from, rtts) in DEFAULT_RTTS.iter().enumerate().take(4) {
        for (link, &rtt) in world.links[from].iter_mut().zip(rtts) {
            *link =
                Link { delay: Duration::from_millis(rtt) / 2, in_order: true, ..Link::default() };
        }
        world.power_on(from).unwrap();
    }
    world.run_for(Duration::from_secs(3)).unwrap();
    world
}

fn run(world: &mut World, millis: u64, is_busy: bool) {
    for _ in 0..millis / 5 {
        (0..4).filter(|_| is_busy).for_each(|lane| _ = world.write(lane).unwrap());
        world.run_for(Duration::from_millis(5)).unwrap();
    }
}

fn commits_again(world: &mut World, lane: usize) -> bool {
    run(world, 6000, false);
    let op = world.write(lane).unwrap();
    run(world, 1000, false);
    op.is_some_and(|op| world.is_acknowledged(op))
}

/// `dead` dies for good, and `other` crashes `gap` ms later, or earlier if that is negative. It then
/// starts with an empty disk.
fn recovers(pairs: bool, is_busy: bool, dead: usize, other: usize, gap: i64) -> bool {
    let mut world = shard(pairs);
    let [first, second] = if gap < 0 { [other, dead] } else { [dead, other] };
    run(&mut world, 500, is_busy);
    world.crash(first);
    run(&mut world, gap.unsigned_abs(), is_busy);
    world.crash(second);
    run(&mut world, 500, is_busy);
    world.wipe(other);
    world.power_on(other).unwrap();
    world.excuse(other, dead);
    commits_again(&mut world, other)
}

#[test]
fn only_two_failures_within_a_quarter_of_a_second_tie_a_start_to_a_dead_peer() {
    let couples = (0..4).flat_map(|a| (0..4).map(move |b| (a, b))).filter(|(a, b)| a != b);
    for ((dead, other), is_busy) in couples.flat_map(|it| [(it, true), (it, false)]) {
        assert!(recovers(false, is_busy, dead, other, 0));
        let gaps = [-2000, -260, -100, 0, 100, 260, 2000].into_iter();
        let tied = Vec::from_iter(gaps.filter(|&gap| !recovers(true, is_busy, dead, other, gap)));
        assert!(tied.contains(&0) && tied.iter().all(|gap| gap.abs() <= 250), "{tied:?}");
    }
}

#[test]
fn the_three_that_outlive_a_region_can_all_restart_at_once() {
    for dead in 0..4 {
        let mut world = shard(true);
        run(&mut world, 500, true);
        world.crash(dead);
        run(&mut world, 500, true);
        (0..4).for_each(|lane| world.checkpoint(lane));
        run(&mut world, 100, true);
        (0..4).for_each(|lane| world.crash(lane));
        (0..4).filter(|&it| it != dead).for_each(|it| world.power_on(it).unwrap());
        excuse(&mut world, dead);
        assert!(commits_again(&mut world, (dead + 1) % 4));
    }
}

#[test]
fn after_all_four_have_crashed_at_once_three_wait_for_the_fourth() {
    for pairs in [false, true] {
        let mut world = shard(pairs);
        run(&mut world, 500, true);
        (0..4).for_each(|lane| world.crash(lane));
        (0..3).for_each(|lane| world.power_on(lane).unwrap());
        excuse(&mut world, 3);
        assert_eq!(commits_again(&mut world, 0), !pairs);
        world.power_on(3).unwrap();
        assert!(commits_again(&mut world, 0));
    }
}

#[test]
fn two_disks_that_are_lost_at_once_stop_the_shard() {
    for (pairs, gap) in [(false, 0), (true, 0), (true, 300)] {
        let mut world = shard(pairs);
        run(&mut world, 500, true);
        world.wipe(0);
        run(&mut world, gap, true);
        world.wipe(1);
        (0..2).for_each(|lane| world.power_on(lane).unwrap());
        assert_eq!(commits_again(&mut world, 0), !pairs || gap > 0);
    }
}

#[test]
fn a_write_waits_only_for_the_nearest_region() {
    let config = Config { pairs: true, ..Config::new(0, 4, 1) };
    let length = Duration::from_secs(4);
    let outcome = Experiment { length, ..Experiment::new(config, Trouble::None) }.run().unwrap();
    // The farthest region waits for its RTT to the nearest, two ticks and an fsync.
    for (replies, limit) in outcome.replies.iter().zip([95, 90, 95, 105]) {
        let p99 = percentile(replies, 99.0).unwrap();
        assert!(p99 <= Duration::from_millis(limit), "{p99:?}");
    }
}

#[test]
fn a_replica_that_allows_no_pairs_is_named_by_nobody() {
    let mut world = shard(true);
    let partners = |world: &World| [0, 1, 2, 3].map(|it| world.order(it).unwrap().partner_count());
    assert_eq!(partners(&world), [3; 4]);
    world.allow_pairs(2, false);
    run(&mut world, 500, false);
    assert_eq!(partners(&world), [2, 2, 0, 2]);
    [1, 2].into_iter().for_each(|lane| world.crash(lane));
    world.wipe(1);
    world.power_on(1).unwrap();
    excuse(&mut world, 2);
    assert!(commits_again(&mut world, 1));
}

fn excuse(world: &mut World, absent: usize) {
    (0..4).for_each(|lane| world.excuse(lane, absent));
    run(world, 5000, false);
}
