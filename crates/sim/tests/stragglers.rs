//! One bad machine keeps its trouble to itself. All times here are virtual.

use std::time::Duration;

use order::Config;
use waybill_sim::ordering::World;
use waybill_sim::ordering::latency::{DEFAULT_RTTS, Experiment, Rtts, Trouble};

const ONE_REGION: Rtts = [[1; 5]; 5];

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn experiment(replicas: usize, rtts: Rtts, trouble: Trouble, load: f64) -> Experiment {
    Experiment {
        rtts,
        length: ms(16_000),
        load,
        ..Experiment::new(Config::new(0, replicas, 1), trouble)
    }
}

/// The trouble lasts from 4 s to 12 s, which is longer than a closed lane waits to keep pace.
fn assert_kept_to_itself(replicas: usize, rtts: Rtts, trouble: Trouble, load: f64) {
    let victim = experiment(replicas, rtts, trouble, load).run().unwrap().victim;
    let case = format!("{trouble:?} of {replicas}, {} ms apart, at {load}", rtts[0][1]);
    // In one region the horizon trails by the heartbeat interval, unless a read asks for more.
    let usual_lag = if rtts == ONE_REGION { ms(26) } else { ms(0) };
    for (millis, it) in victim.iter().enumerate().take(12_000).skip(6000) {
        let is_contained = !it.is_waited_for && it.knows_it_is_slow && it.horizon_lag <= usual_lag;
        assert!(is_contained, "{case}: {it:?} at {millis} ms");
    }
    for it in [victim[3999], victim[16_000]] {
        assert!(it.is_waited_for && !it.knows_it_is_slow, "{case}: {it:?} while healthy");
    }
}

#[test]
fn a_node_that_stutters_is_left_out_within_two_seconds_and_taken_back_afterwards() {
    for (region, load) in [(0, 0.05), (1, 0.05), (2, 0.05), (3, 0.05), (0, 0.0), (3, 0.0)] {
        assert_kept_to_itself(4, DEFAULT_RTTS, Trouble::Pulsed(region, ms(150), ms(200)), load);
    }
    let trouble = Trouble::Pulsed(2, ms(150), ms(200));
    for (replicas, rtts) in
        [(3, DEFAULT_RTTS), (5, DEFAULT_RTTS), (4, [[60; 5]; 5]), (3, ONE_REGION)]
    {
        assert_kept_to_itself(replicas, rtts, trouble, 0.05);
    }
}

#[test]
fn so_is_a_node_that_is_starved() {
    for (stop, period) in [(120, 121), (400, 500), (900, 1000)] {
        assert_kept_to_itself(4, DEFAULT_RTTS, Trouble::Pulsed(3, ms(stop), ms(period)), 0.05);
    }
}

#[test]
fn so_is_a_node_with_a_slow_disk() {
    for (region, fsync) in [(0, 80), (1, 200), (3, 500)] {
        assert_kept_to_itself(4, DEFAULT_RTTS, Trouble::SlowDisk(region, ms(fsync)), 0.05);
    }
}

#[test]
fn a_disk_that_hangs_costs_reads_nothing() {
    let outcome = experiment(4, DEFAULT_RTTS, Trouble::HangDisk(0), 0.05).run().unwrap();
    assert_eq!(outcome.horizon_lags.last(), Some(&ms(0)));
}

#[test]
fn trouble_that_all_share_closes_no_lane() {
    for trouble in [Trouble::SlowDisks(ms(100)), Trouble::Jitter(ms(50))] {
        let outcome = experiment(4, DEFAULT_RTTS, trouble, 0.05).run().unwrap();
        assert_eq!(outcome.seals, 0, "{trouble:?}");
    }
}

/// The failure detector may seal a lane or two before its patience has stretched.
#[test]
fn nodes_that_all_stutter_alike_set_off_no_storm_of_seals() {
    for stop in [100, 150, 190] {
        let trouble = Trouble::AllPulsed(ms(stop), ms(200));
        let outcome = experiment(4, DEFAULT_RTTS, trouble, 0.05).run().unwrap();
        assert!(outcome.seals <= 2, "{trouble:?}: {}", outcome.seals);
    }
}

/// A seal then needs every replica that is left, and must give the slowest disk time to vote.
#[test]
fn a_slow_disk_does_not_keep_a_dead_replicas_lane_from_being_sealed() {
    for fsync in [300, 600, 1000].map(ms) {
        let mut world = World::new(Config::new(0, 4, 1));
        for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
            world.links[from][to].delay = ms(DEFAULT_RTTS[from][to]) / 2;
        }
        (0..4).try_for_each(|machine| world.power_on(machine)).unwrap();
        world.run_for(ms(2000)).unwrap();
        world.set_sync_time(2, fsync);
        world.run_for(ms(3000)).unwrap();
        world.crash(3);
        let op = world.write(0).unwrap().unwrap();
        world.run_for(ms(1000) + fsync * 7).unwrap();
        assert!(world.is_acknowledged(op), "{fsync:?}");
    }
}

/// A doubling wait let it reopen every second at first, and in the end kept it closed for 8 s.
#[test]
fn a_lane_that_keeps_failing_reopens_once_in_four_seconds() {
    let mut world = World::new(Config::new(0, 4, 1));
    (0..4).try_for_each(|machine| world.power_on(machine)).unwrap();
    world.run_for(ms(2000)).unwrap();
    let mut time_closed = || {
        world.pause(3);
        world.run_for(ms(300)).unwrap();
        world.resume(3);
        let is_open = |_: &u64| {
            world.run_for(ms(100)).unwrap();
            world.order(3).unwrap().open_term().is_some()
        };
        (4..).find(is_open).unwrap() * 100
    };
    let millis = [(); 7].map(|()| time_closed());
    assert!(
        millis[0] < 2000 && millis[1..].iter().all(|it| it.abs_diff(4000) <= 100),
        "{millis:?}"
    );
}
