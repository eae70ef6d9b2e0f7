//! With right clocks, no fault moves the date of an expiry. Nor do one node's wrong clocks lengthen a life.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::{Crash, Plan, Side, World};

use super::lives::{HOUR, Scene};

/// Each round strikes some nodes with a write under way, and perhaps kills one. Returns the first round after which a
/// date had moved, and what it did.
fn first_move(seed: u64) -> Option<String> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let &(shards, regions) = [(1, 3), (1, 4), (2, 4), (3, 3), (1, 5), (2, 2)].choose(&mut dice)?;
    let distance = *[0.1, 1.0].choose(&mut dice)?;
    let jitter = Duration::from_millis(*[0, 0, 2, 20].choose(&mut dice)?);
    let plan = Plan { distance, jitter, ..Plan::new(shards, regions) };
    let (nodes, mut scene) = (plan.nodes(), Scene::new(plan));
    let tag = |shard| scene.0.plan().tags(shard).next().unwrap().to_string();
    let tags = Vec::from_iter((0..shards).map(tag));
    tags.iter().for_each(|tag| _ = scene.begin(0, &format!("{tag}key")));
    let dates = |scene: &mut Scene| {
        let date = |tag| scene.ask(0, &format!("PEXPIRETIME {tag}key")).parse::<i64>().unwrap();
        Vec::from_iter(tags.iter().map(date))
    };
    let (before, mut faults) = (dates(&mut scene), Vec::new());
    for _ in 0..6 {
        let (kind, longest) = (dice.random_range(0..7), *[80, 400, 3000].choose(&mut dice)?);
        let share = *[0.3, 0.7, 1.0].choose(&mut dice)?;
        for _ in 0..if longest < 1000 { 8 } else { 1 } {
            for node in Vec::from_iter((0..nodes).filter(|&node| scene.0.is_up(node))) {
                let client = scene.0.connect(node, Reads::Linearizable, Duration::ZERO);
                let write = format!("SET {}lock{node} 1 PX 5000", tags.choose(&mut dice)?);
                scene.0.send(client, vec![Ask::Setting(write)]);
            }
            scene.wait(dice.random_range(0..30));
            for node in 0..nodes {
                let length = Duration::from_millis(dice.random_range(longest / 2..longest));
                let kind = if kind == 6 { dice.random_range(0..6) } else { kind };
                match kind {
                    _ if !dice.random_bool(share) => {}
                    0 => scene.0.pause(node, dice.random_range(0..4), length),
                    1 => scene.0.stall_disk(node, length),
                    2 => scene.0.stall_thread(node, Side::Replicas, length),
                    3 => scene.0.lag(node, length / 4),
                    4 => (0..nodes).filter(|&it| it != node).for_each(|it| scene.0.cut(node, it)),
                    _ => scene.0.crash(node, Crash::PowerLoss),
                }
            }
            scene.wait(longest / 2);
            if dice.random_bool(0.2) {
                scene.0.crash(dice.random_range(0..nodes), Crash::Kill);
            }
            scene.wait(longest / 2);
            (0..nodes).filter(|_| dice.random_bool(0.7)).for_each(|node| scene.0.start(node));
        }
        scene.wait(dice.random_range(0..3000));
        scene.0.heal();
        scene.wait(3000);
        faults.push((kind, longest, share));
        let after = dates(&mut scene);
        if after != before {
            let moved = Vec::from_iter(after.iter().zip(&before).map(|(new, old)| new - old));
            let layout = (shards, regions, distance, jitter);
            return Some(format!("seed {seed} in {layout:?}: by {moved:?} ms after {faults:?}"));
        }
    }
    None
}

#[test]
fn no_stall_pause_or_outage_moves_a_date() {
    let moves = Vec::from_iter((0..8).filter_map(first_move));
    assert!(moves.is_empty(), "{moves:#?}");
}

/// The stalls are just long enough for a gap, so reads that came before one are answered in it.
#[test]
fn nor_does_a_read_that_waits_through_a_stall_find_another_date() {
    for seed in [1, 7, 16] {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut scene = Scene::new(Plan { distance: 0.2, ..Plan::new(2, 4) });
        let key = format!("{}key", scene.0.plan().tags(0).next().unwrap());
        scene.begin(0, &key);
        let (read, mut calls) = (format!("PEXPIRETIME {key}"), Vec::new());
        let date = scene.ask(0, &read);
        for _ in 0..5 {
            for node in 0..8 {
                let length = Duration::from_millis(dice.random_range(1800..2400));
                match dice.random_range(0..5) {
                    0 => scene.0.pause(node, dice.random_range(0..4), length),
                    1 | 2 => scene.0.stall_disk(node, length),
                    3 => scene.0.stall_thread(node, Side::Replicas, length),
                    _ => {}
                }
            }
            for _ in 0..100 {
                let node = dice.random_range(0..8);
                let client = scene.0.connect(node, Reads::Linearizable, Duration::ZERO);
                let reads = (0..dice.random_range(1..3)).map(|_| Ask::Setting(read.clone()));
                calls.extend(scene.0.send(client, reads.collect()));
                scene.wait(30);
            }
        }
        scene.wait(5000);
        let answers = calls.iter().filter_map(|&call| scene.0.history.calls[call].success());
        let dates = BTreeSet::from_iter(answers.map(|(_, answer)| answer.to_string()));
        assert_eq!(dates, BTreeSet::from([date]), "in seed {seed}");
    }
}

/// All nodes lose power, and the fault strikes every `stride`th as they start. Returns how far a date has moved.
fn move_by_cold_start(plan: Plan, stride: usize, fault: impl Fn(&mut Scene, usize)) -> i64 {
    let (nodes, mut scene) = (plan.nodes(), Scene::new(plan));
    scene.begin(0, "key");
    let date = |scene: &mut Scene| scene.ask(0, "PEXPIRETIME key").parse::<i64>().unwrap();
    let before = date(&mut scene);
    (0..nodes).for_each(|node| scene.0.crash(node, Crash::PowerLoss));
    scene.wait(10_000);
    (0..nodes).for_each(|node| scene.0.start(node));
    for _ in 0..10 {
        (0..nodes).step_by(stride).for_each(|node| fault(&mut scene, node));
        scene.wait(400);
    }
    scene.0.heal();
    scene.wait(5000);
    date(&mut scene) - before
}

#[test]
fn nor_does_a_cold_start_on_slow_links_or_starved_machines() {
    for (shards, regions) in [(1, 3), (1, 4), (2, 4), (3, 3), (3, 1)] {
        for (stride, millis) in [(1, 100), (1, 350), (2, 100), (2, 350)] {
            let length = Duration::from_millis(millis);
            let plan = || Plan::new(shards, regions);
            let lag = move_by_cold_start(plan(), stride, |it, node| it.0.lag(node, length));
            let pause = |it: &mut Scene, node| it.0.pause(node, node % 3, length);
            let pause = move_by_cold_start(plan(), stride, pause);
            let case = (shards, regions, stride, millis);
            assert_eq!((lag, pause), (0, 0), "in {case:?}");
        }
    }
}

/// That clock seems to show that order time has fallen behind. Most of the outages are too short to be a gap.
#[test]
fn nor_does_a_cold_start_with_one_regions_wall_clock_ahead() {
    let read = "PEXPIRETIME key";
    for (regions, wrong) in [(3, 0), (4, 1), (4, 2)] {
        for (down, ahead) in [(300, 4000), (700, 7_200_000), (1000, 600), (2000, 4000)] {
            let mut scene = Scene::new(Plan::new(1, regions));
            scene.begin(0, "key");
            let date = scene.ask(1, read);
            for node in (0..regions).cycle().take(40) {
                let client = scene.0.connect(node, Reads::Linearizable, Duration::ZERO);
                scene.0.send(client, vec![Ask::Setting(format!("SET other 1 PX {HOUR}"))]);
                scene.wait(5);
            }
            (0..regions).for_each(|node| scene.0.crash(node, Crash::Kill));
            scene.0.skew(wrong, ahead);
            scene.wait(down);
            (0..regions).for_each(|node| scene.0.start(node));
            scene.ask(1, "SET ready 1");
            scene.wait(4000);
            assert_eq!(scene.ask(1, read), date, "in {:?}", (regions, wrong, down, ahead));
        }
    }
}

/// Begins lives before and all through a fault of node 0's clocks. Returns by how many milliseconds the longest is
/// longer than the one from before, which must itself be sound, and the most by which one lasts too long from its reply.
fn lengthening(fault: impl Fn(&mut World)) -> (i64, i64) {
    let mut scene = Scene::new(Plan { distance: 0.2, ..Plan::new(1, 3) });
    let mut ends = vec![scene.begin(1, "k0")];
    let mut replies = vec![scene.0.now()];
    scene.wait(500);
    fault(&mut scene.0);
    let until = scene.0.now() + Duration::from_millis(3500);
    while scene.0.now() < until {
        ends.push(scene.begin(1, &format!("k{}", ends.len())));
        replies.push(scene.0.now());
    }
    scene.0.skew(0, 0);
    scene.wait(5000);
    let mut overrun = i64::MIN;
    let errors = Vec::from_iter(ends.iter().enumerate().map(|(key, end)| {
        let asked = scene.0.now();
        let left: i64 = scene.ask(1, &format!("PTTL k{key}")).parse().unwrap();
        overrun = overrun.max(left + (asked - replies[key]).as_millis() as i64 - HOUR as i64);
        left + scene.0.now().as_millis() as i64 - end.as_millis() as i64
    }));
    assert!((0..COMMIT).contains(&errors[0]), "{errors:?}");
    (errors.iter().max().unwrap() - errors[0], overrun)
}

/// In milliseconds, a commit takes less than this there.
const COMMIT: i64 = 50;

#[test]
fn no_life_is_longer_for_a_node_that_stands_still_or_whose_monotonic_clock_jumps() {
    for fault in [World::freeze, World::suspend, World::jump_monotonic] {
        for length in [400, 1000].map(Duration::from_millis) {
            let (longer, _) = lengthening(|world| fault(world, 0, length));
            assert!(longer < COMMIT, "by {longer} ms, after {length:?}");
        }
    }
}

/// Its peers' stamps follow its own, so a write can take effect later by the jump. Its reply is then as much later.
#[test]
fn no_life_is_longer_for_a_jump_of_both_clocks_of_one_node() {
    let (_, overrun) = lengthening(|world| world.jump_both(0, Duration::from_millis(400)));
    assert!(overrun <= 1, "a life is longer by {overrun} ms");
}

/// Nodes that start on slow links have wide votes, and no time that they can use. The latest time then wins.
#[test]
fn long_lags_move_no_date() {
    for restarted in 1..4 {
        let mut scene = Scene::new(Plan::new(1, 4));
        scene.begin(0, "key");
        let date = scene.ask(0, "PEXPIRETIME key");
        (0..4).for_each(|node| scene.0.lag(node, Duration::from_millis(600)));
        for node in (0..restarted).cycle().take(6) {
            scene.kill([node]);
            scene.start([node]);
            scene.wait(5000);
        }
        scene.0.heal();
        scene.wait(5000);
        assert_eq!(scene.ask(0, "PEXPIRETIME key"), date, "with {restarted} restarting");
    }
}

/// Such a read has a floor that is a head start ahead of the clock, or more after a node's clock has jumped.
#[test]
fn a_quorum_read_tells_no_less_of_a_life_than_is_left() {
    let mut scene = Scene::new(Plan { reads: cluster::ReadProof::Quorum, ..Plan::new(1, 4) });
    scene.begin(0, "key");
    scene.wait(2000);
    let end = Duration::from_millis(scene.ask(0, "PEXPIRETIME key").parse().unwrap());
    for jump in [0, 400] {
        scene.0.jump_monotonic(3, Duration::from_millis(jump));
        for read in ["PTTL key", "EVAL_RO return(redis.call('PTTL',KEYS[1])) 1 key"] {
            for node in 0..4 {
                let left = Duration::from_millis(scene.ask(node, read).parse().unwrap());
                let date = Duration::from_nanos(scene.0.true_time().nanos());
                let short = end.saturating_sub(date + left);
                assert!(short <= Duration::from_millis(2), "{read} is {short:?} short at {node}");
            }
        }
    }
}

/// One of two replicas restarts, so its debt is a quorum's, as in any bare majority of three or five. Its wall clock is wrong by
/// `skew`, so it goes by answers, which come `lag` milliseconds late.
/// Returns by how many milliseconds a life from before has become longer.
fn lengthening_by_slow_answers(skew: i64, lag: u64) -> i64 {
    let mut scene = Scene::new(Plan::new(1, 2));
    scene.begin(0, "key");
    let date = |scene: &mut Scene| scene.ask(0, "PEXPIRETIME key").parse::<i64>().unwrap();
    let before = date(&mut scene);
    scene.wait(3000);
    scene.kill([1]);
    scene.0.skew(1, skew);
    scene.0.lag(1, Duration::from_millis(lag));
    scene.start([1]);
    scene.wait(3000);
    scene.0.lag(1, Duration::ZERO);
    scene.0.skew(1, 0);
    scene.wait(10_000);
    date(&mut scene) - before
}

#[test]
fn no_life_is_longer_for_a_clock_that_was_found_on_slow_answers() {
    for lag in [200, 400] {
        assert_eq!(lengthening_by_slow_answers(5000, lag), 0, "with a lag of {lag} ms");
    }
}

/// The replica can time an envelope only from when it came, by a clock that is behind. It has one stopwatch for all lives.
#[test]
fn known_bug_lives_are_longer_if_envelopes_come_while_that_clock_is_behind() {
    waybill_sim::jitter::fails_some("lives are longer", || {
        let [prompt, slow] = [0, 200].map(|lag| lengthening_by_slow_answers(-300, lag));
        assert!(slow <= prompt + 25, "lives are longer by {slow} ms, and not by {prompt}");
    });
}

/// An expiry is kept as an age, so its date follows the calendar. In Redis the date stays, and the TTL changes.
#[test]
#[should_panic(expected = "the date has moved")]
fn known_bug_a_correction_of_all_wall_clocks_moves_a_given_date() {
    const DATE: &str = "4000010000005";
    let mut scene = Scene::new(Plan::new(1, 4));
    scene.ask(0, &format!("SET key 1 PXAT {DATE}"));
    assert_eq!(scene.ask(0, "PEXPIRETIME key"), DATE);
    scene.0.step_all_walls(200);
    scene.wait(20_000);
    assert_eq!(scene.ask(0, "PEXPIRETIME key"), DATE, "the date has moved");
}

/// It sees what it would see if its neighbour had died, and all wall clocks had been put right.
#[test]
#[should_panic(expected = "the calendar has followed one clock")]
fn known_bug_one_of_two_nodes_that_cannot_hear_the_other_goes_by_its_own_wall_clock() {
    let mut scene = Scene::new(Plan::new(2, 1));
    let key = format!("{}key", scene.0.plan().tags(0).next().unwrap());
    scene.begin(0, &key);
    let date = scene.ask(0, &format!("PEXPIRETIME {key}"));
    scene.0.cut(1, 0);
    scene.0.skew(0, 270);
    scene.wait(20_000);
    let moved = scene.ask(0, &format!("PEXPIRETIME {key}"));
    assert_eq!(moved, date, "the calendar has followed one clock");
}
