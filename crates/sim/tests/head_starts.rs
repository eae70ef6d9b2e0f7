//! Reads find the order final up to the clock. All times here are virtual.

use std::time::Duration;

use order::{Config, Now};
use waybill_sim::ordering::latency::{DEFAULT_RTTS, Experiment, Rtts, Trouble, percentile};
use waybill_sim::ordering::{Link, World};

fn networks() -> [Rtts; 4] {
    let doubled = DEFAULT_RTTS.map(|row| row.map(|rtt| rtt * 2));
    [DEFAULT_RTTS, [[60; 5]; 5], [[150; 5]; 5], doubled]
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn experiment(replicas: usize, rtts: Rtts, trouble: Trouble, load: f64) -> Experiment {
    Experiment {
        rtts,
        length: ms(2000),
        load,
        ..Experiment::new(Config::new(0, replicas, 1), trouble)
    }
}

/// A running shard whose replicas are all `rtt` apart.
fn shard(replicas: usize, rtt: Duration) -> World {
    let mut world = World::new(Config::new(0, replicas, 1));
    let link = Link { delay: rtt / 2, ..Link::default() };
    world.links.iter_mut().for_each(|links| links.fill(link));
    (0..replicas).try_for_each(|machine| world.power_on(machine)).unwrap();
    world.run_for(ms(3007)).unwrap();
    world
}

#[test]
fn the_horizon_is_always_ahead_of_the_clock_on_a_wide_network() {
    for (replicas, rtts) in [3, 4, 5].into_iter().flat_map(|it| networks().map(|rtts| (it, rtts))) {
        for (trouble, load) in
            [(Trouble::None, 0.0), (Trouble::None, 0.2), (Trouble::Jitter(ms(5)), 0.2)]
        {
            let outcome = experiment(replicas, rtts, trouble, load).run().unwrap();
            let longest = outcome.horizon_lags.last().unwrap();
            assert!(longest.is_zero(), "{longest:?}: {replicas} {rtts:?} {trouble:?} {load}");
        }
    }
}

#[test]
fn every_envelope_is_final_before_its_time() {
    for replicas in [3, 4, 5] {
        for rtts in [[[60; 5]; 5], [[150; 5]; 5]] {
            let outcome = experiment(replicas, rtts, Trouble::None, 0.2).run().unwrap();
            let longest = outcome.final_lags.last().unwrap();
            assert!(longest.is_zero(), "{longest:?}: {replicas} {rtts:?}");
        }
    }
}

fn contended(trouble: Trouble) -> Experiment {
    Experiment { has_contended_reads: true, ..experiment(4, DEFAULT_RTTS, trouble, 0.2) }
}

#[test]
fn far_replicas_keep_contended_reads_from_waiting() {
    let longest_wait = |it: Experiment| *it.run().unwrap().final_lags.last().unwrap();
    assert!(longest_wait(experiment(4, DEFAULT_RTTS, Trouble::None, 0.2)) > ms(20));
    assert_eq!(longest_wait(contended(Trouble::None)), ms(0));
}

#[test]
fn the_margin_grows_until_jitter_seldom_delays_a_contended_read() {
    let outcome =
        Experiment { length: ms(8000), ..contended(Trouble::Jitter(ms(10))) }.run().unwrap();
    assert_eq!(percentile(&outcome.final_lags, 90.0), Some(ms(0)));
    assert!(percentile(&outcome.replies[0], 99.0).unwrap() < ms(140));
}

#[test]
fn their_longer_head_start_keeps_a_failover_under_350_ms() {
    for trouble in (0..4).flat_map(|region| [Trouble::Kill(region), Trouble::Cut(region)]) {
        let slowest = contended(trouble).run().unwrap().slowest();
        assert!(slowest < ms(350), "{trouble:?}: {slowest:?}");
    }
}

#[test]
fn a_write_pays_no_more_than_the_margin_for_its_head_start() {
    for (rtts, limits) in [(DEFAULT_RTTS, [119, 119, 149, 159]), ([[0; 5]; 5], [2; 4])] {
        let outcome = experiment(4, rtts, Trouble::None, 0.2).run().unwrap();
        let p99s = [0, 1, 2, 3].map(|region| percentile(&outcome.replies[region], 99.0).unwrap());
        assert!(p99s.iter().zip(limits).all(|(&p99, limit)| p99 <= ms(limit)), "{p99s:?}");
    }
}

#[test]
fn the_head_start_allows_for_a_replica_that_is_down() {
    let mut world = World::new(Config::new(0, 4, 1));
    for (from, links) in world.links.iter_mut().enumerate() {
        for (to, link) in links.iter_mut().enumerate() {
            link.delay = ms(DEFAULT_RTTS[from][to]) / 2;
        }
    }
    let mut us_east_with = |is_eu_up: bool| {
        (0..4).try_for_each(|machine| world.power_on(machine)).unwrap();
        if !is_eu_up {
            world.crash(2);
        }
        world.run_for(ms(if is_eu_up { 5000 } else { 450 })).unwrap();
        world.order(0).unwrap().head_start().as_millis()
    };
    assert_eq!([true, false, true].map(&mut us_east_with), [118, 133, 118]);
}

#[test]
fn a_read_in_one_region_gets_the_horizon_within_an_rtt() {
    for (replicas, within) in [(1, ms(0)), (3, ms(1)), (4, ms(1)), (5, ms(1))] {
        let mut world = shard(replicas, ms(1));
        let floor = world.await_horizon(0);
        if replicas > 1 {
            assert!(world.order(0).unwrap().horizon() < floor);
            world.run_for(within).unwrap();
        }
        assert!(world.order(0).unwrap().horizon() >= floor, "{replicas} replicas");
    }
}

#[test]
fn reads_that_wait_on_a_wide_network_send_nothing() {
    let messages_with = |reads: bool| {
        let mut world = shard(4, ms(60));
        world.crash(3);
        for _ in 0..300 {
            if reads {
                world.await_horizon(0);
            }
            world.run_for(ms(1)).unwrap();
        }
        world
            .order(0)
            .unwrap()
            .status(Now { mono: ms(0), cluster_time: order::Time::ZERO })
            .counters
            .messages_sent
    };
    assert_eq!(messages_with(true), messages_with(false));
}

#[test]
fn a_restart_neither_drags_the_clock_ahead_nor_waits_for_the_head_start_to_pass() {
    let mut world = shard(4, ms(150));
    world.crash(3);
    world.power_on(3).unwrap();
    for _ in 0..150 {
        world.write(0).unwrap().expect("its lane is open");
        world.run_for(ms(10)).unwrap();
        let (floor, order) = (world.await_horizon(0), world.order(0).unwrap());
        assert!(order.promised() <= floor + ms(160));
    }
    assert!(world.order(3).unwrap().is_started());
}
