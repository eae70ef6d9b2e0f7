//! One shard's order with large envelopes on slow links, at their real sizes and default settings.
//! All times here are virtual.

use std::time::Duration;

use order::{Config, Counters, Now};
use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::ordering::World;
use waybill_sim::ordering::latency::DEFAULT_RTTS;

const MB: usize = 1_000_000;
const STEP: Duration = Duration::from_millis(10);

/// Four running replicas. The links of the lanes in `slow` have this rate.
fn shard(slow: &[usize], bytes_per_second: u32) -> World {
    let mut world = World::new(Config::new(0, 4, 1));
    for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
        world.links[from][to].delay = Duration::from_millis(DEFAULT_RTTS[from][to]) / 2;
        world.bandwidths[from][to] = (slow.contains(&from) || slow.contains(&to))
            .then_some(Bandwidth { bytes_per_second, queue_bytes: 256 << 20 });
    }
    (0..4).try_for_each(|machine| world.power_on(machine)).unwrap();
    world.run_for(Duration::from_secs(5)).unwrap();
    world
}

/// Returns how many seconds it took.
fn run_until(world: &mut World, is_so: impl Fn(&World) -> bool) -> f64 {
    for step in 0..20_000 {
        if is_so(world) {
            return (STEP * step).as_secs_f64();
        }
        world.run_for(STEP).unwrap();
    }
    panic!("it never happens");
}

fn total(world: &World, counter: fn(Counters) -> u64) -> u64 {
    let orders = (0..4).filter_map(|machine| world.order(machine));
    orders
        .map(|order| {
            counter(order.status(Now { mono: STEP, cluster_time: order::Time::ZERO }).counters)
        })
        .sum()
}

fn all_have_applied(world: &World, count: u64) -> bool {
    (0..4).all(|machine| world.order(machine).is_some_and(|order| order.cut().count() == count))
}

#[test]
fn a_large_write_crosses_each_link_once_and_gets_no_lane_sealed() {
    for slow in [&[3][..], &[2, 3], &[0]] {
        for bytes in [MB / 10, MB, 60 * MB] {
            let mut world = shard(slow, 5_000_000);
            let seals = total(&world, |counters| counters.seals);
            world.write_large(0, bytes).unwrap().unwrap();
            let seconds = run_until(&mut world, |world| all_have_applied(world, 1));
            let sent = total(&world, |counters| counters.bytes_sent) as usize;
            println!("{slow:?} {bytes}: {seconds} s, {sent} bytes sent");
            assert_eq!(total(&world, |counters| counters.seals), seals);
            assert!(seconds < 0.5 + 1.1 * bytes as f64 / 5e6);
            assert!(sent < 3 * bytes + 5 * MB);
        }
    }
}

#[test]
fn a_cut_does_not_lose_the_part_of_an_envelope_that_has_arrived() {
    let mut world = shard(&[2, 3], 5_000_000);
    let op = world.write_large(0, 60 * MB).unwrap().unwrap();
    world.run_for(Duration::from_secs(9)).unwrap();
    let links = world.links.clone();
    [2, 3].into_iter().for_each(|lane| world.cut_off(lane));
    world.run_for(Duration::from_secs(3)).unwrap();
    assert!(!world.is_acknowledged(op));
    world.links = links;
    let seconds = run_until(&mut world, |world| world.is_acknowledged(op));
    assert!(seconds < 6.0, "{seconds} s, and the whole envelope takes 12");
}

#[test]
fn a_fetch_runs_at_nearly_the_speed_of_its_link_however_slow_that_is() {
    for (bytes, bytes_per_second) in [(60 * MB, 5_000_000), (20 * MB, 500_000), (2 * MB, 60_000)] {
        let mut world = shard(&[3], bytes_per_second);
        world.crash(3);
        world.write_large(0, bytes).unwrap().unwrap();
        world.run_for(Duration::from_secs(3)).unwrap();
        world.power_on(3).unwrap();
        let seconds = run_until(&mut world, |world| all_have_applied(world, 1));
        let least = bytes as f64 / f64::from(bytes_per_second);
        println!("{bytes} at {bytes_per_second}: {seconds} s");
        assert!(seconds < 2.0 + 1.2 * least, "{seconds} s, and the link needs {least}");
    }
}

#[test]
fn a_lane_that_would_hold_the_shard_up_for_many_minutes_is_sealed() {
    let mut world = shard(&[0], 150_000);
    world.write_large(0, 60 * MB).unwrap().unwrap();
    world.run_for(STEP).unwrap();
    let op = world.write(1).unwrap().unwrap();
    assert!(run_until(&mut world, |world| world.is_acknowledged(op)) < 5.0);
}

/// A gateway sends its write again after a cut. That copy is pushed while the first is fetched.
#[test]
fn a_push_and_a_fetch_of_one_lane_do_not_spoil_each_other() {
    let mut world = shard(&[2, 3], 1_000_000);
    world.write_large(0, 8 * MB).unwrap().unwrap();
    world.run_for(Duration::from_secs(2)).unwrap();
    let links = world.links.clone();
    [2, 3].into_iter().for_each(|lane| world.cut_off(lane));
    world.run_for(Duration::from_secs(3)).unwrap();
    world.links = links;
    run_until(&mut world, |world| world.order(0).unwrap().hears_majority());
    world.write_large(0, 8 * MB).unwrap().unwrap();
    let seconds = run_until(&mut world, |world| all_have_applied(world, 2));
    assert!(seconds < 16.0, "{seconds} s, and what is left takes 14");
}
