//! The ordering protocol under seeded faults, and on the networks that it is meant for.
//! All times here are virtual, so none depends on the machine.

use std::time::Duration;

use order::{Config, Now, Order, Time};
use waybill_sim::ordering::World;
use waybill_sim::ordering::adversary::{self, Options, Tally};
use waybill_sim::ordering::latency::{DEFAULT_RTTS, Experiment, Outcome, Trouble};
use waybill_sim::seeds::sweep;

pub fn attack(seeds: u64, options: Options) -> Tally {
    let mut total = Tally::default();
    let verdict = sweep(0..seeds, 2, |seed| adversary::run(seed, options).0, |it| total += it);
    if let Err((seed, violation)) = verdict {
        panic!("seed {seed} with {options:?} breaks {violation}");
    }
    total
}

#[test]
fn promises_hold_under_seeded_faults() {
    let total = attack(2000, Options::default());
    let Tally { runs, commits, seals_learned, disks_lost, checkpoints_installed, .. } = total;
    assert!(commits.min(seals_learned).min(total.barriers).min(disks_lost) > runs, "{total:?}");
    assert!(checkpoints_installed > runs / 10, "{total:?}");
    assert!(total.commits_allowing_pairs > runs && total.last_words_heard > runs / 10, "{total:?}");
}

#[test]
fn promises_hold_with_large_ops_on_slow_links() {
    let total = attack(500, Options { narrow: true, ..Options::default() });
    assert!(total.commits > 5 * total.runs, "{total:?}");
}

#[test]
fn a_seed_replays_exactly() {
    let options = Options { trace: true, ..Options::default() };
    for seed in 0..20 {
        assert_eq!(adversary::run(seed, options), adversary::run(seed, options));
    }
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn experiment(trouble: Trouble) -> Experiment {
    Experiment { length: ms(6000), load: 0.2, ..Experiment::new(Config::new(0, 4, 1), trouble) }
}

fn assert_p99_within(outcome: &Outcome, limits: [u64; 4]) {
    let p99s = [0, 1, 2, 3].map(|region| outcome.percentile(region, 99.0).unwrap());
    assert!(p99s.iter().zip(limits).all(|(&p99, limit)| p99 <= ms(limit)), "{p99s:?}");
}

#[test]
fn latency_sits_on_the_floor() {
    assert_p99_within(&experiment(Trouble::None).run().unwrap(), [118, 118, 148, 158]);
}

#[test]
fn a_lost_region_holds_the_others_up_briefly() {
    for region in 0..4 {
        for trouble in [Trouble::Kill, Trouble::Cut, Trouble::HangDisk, Trouble::Restart] {
            let outcome = experiment(trouble(region)).run().unwrap();
            assert!(outcome.slowest() < ms(320), "{:?}: {:?}", trouble(region), outcome.slowest());
        }
        assert!(experiment(Trouble::Sever(region)).run().unwrap().slowest() < ms(390));
        assert!(experiment(Trouble::Leave(region)).run().unwrap().slowest() < ms(160));
    }
}

#[test]
fn a_last_word_spares_the_others_the_wait_for_the_seal() {
    for (region, pairs) in (0..4).flat_map(|region| [(region, false), (region, true)]) {
        let mut experiment = experiment(Trouble::LastWord(region));
        experiment.config.pairs = pairs;
        let outcome = experiment.run().unwrap();
        assert!(outcome.slowest() < ms(160), "{region}, {pairs}: {:?}", outcome.slowest());
        assert_eq!(outcome.seals, 1);
    }
}

#[test]
fn a_bad_link_seals_no_lane() {
    for trouble in [Trouble::BrokenLink(0, 1), Trouble::BadLink(0, 1, 0.002)] {
        let outcome = experiment(trouble).run().unwrap();
        assert_eq!(outcome.seals, 0);
        assert_p99_within(&outcome, [170; 4]);
    }
}

#[test]
fn a_wide_and_jittery_network_seals_no_lane() {
    let rtts = DEFAULT_RTTS.map(|row| row.map(|rtt| rtt * 2));
    assert_eq!(Experiment { rtts, ..experiment(Trouble::Jitter(ms(50))) }.run().unwrap().seals, 0);
}

#[test]
fn a_starved_machine_sets_off_no_storm_of_seals() {
    let starved = Experiment { length: ms(30_000), ..experiment(Trouble::Starved(ms(200))) };
    assert!(starved.run().unwrap().seals <= 3);
}

#[test]
fn a_lane_that_comes_and_goes_leaves_no_growing_trace() {
    let mut world = World::new(Config { ceiling_lead: ms(100), ..Config::new(0, 4, 1) });
    for _ in 0..100 {
        (0..4).try_for_each(|machine| world.power_on(machine)).unwrap();
        world.run_for(ms(200)).unwrap();
        world.leave(3);
        world.run_for(ms(50)).unwrap();
    }
    let order = world.order(0).unwrap();
    assert!(order.status(Now { mono: ms(0), cluster_time: Time::ZERO }).lanes[3].term >= 100);
    let records = order.restate(&order.cut()).len();
    assert!(records < 20, "{records} records");
}

#[test]
fn a_peers_checkpoint_carries_only_the_envelopes_that_it_does_not_cover() {
    let mut world = World::new(Config::new(0, 4, 1));
    (0..4).try_for_each(|machine| world.power_on(machine)).unwrap();
    world.run_for(ms(2000)).unwrap();
    let [halfway, _] = [(); 2].map(|()| {
        for machine in (0..4).cycle().take(100) {
            world.write(machine).unwrap().expect("its lane is open");
            world.run_for(ms(10)).unwrap();
        }
        world.order(0).unwrap().cut()
    });
    // Until it has heard from its peers, it applies none of its log.
    world.crash(3);
    world.power_on(3).unwrap();
    let restarted = world.order(3).unwrap();
    assert_eq!(restarted.unapplied(Time::ZERO, Time::MAX).count(), 200);

    let records = restarted.restate(&halfway);
    assert!(records.len() < 120, "{} records", records.len());
    let now = Now { mono: ms(0), cluster_time: Time::ZERO };
    let recovered = Order::recover(Config::new(3, 4, 1), Some(halfway), records, now).unwrap();
    assert_eq!(recovered.unapplied(Time::ZERO, Time::MAX).count(), 100);
}

#[test]
fn an_owner_that_still_beats_may_hold_its_promises_for_twice_the_patience() {
    let is_sealed_after = |hold| {
        let mut world = World::new(Config { patience: ms(200), ..Config::new(0, 4, 1) });
        (0..4).try_for_each(|machine| world.power_on(machine)).unwrap();
        world.run_for(ms(2000)).unwrap();
        let term = world.order(3).unwrap().open_term().unwrap();
        for (holds, time) in [(true, hold), (false, 1000)] {
            world.limit_promises(3, holds);
            world.run_for(ms(time)).unwrap();
        }
        world.order(3).unwrap().open_term() != Some(term)
    };
    assert_eq!([300, 500].map(is_sealed_after), [false, true]);
}

#[test]
fn promises_hold_if_a_replica_is_excused() {
    attack(2000, Options { replicas: Some(4), excuses: true, ..Options::default() });
}
