//! One seeded run: a random cluster meets random faults, and must then recover.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::world::{EPOCH, Shape, Verdict, World};
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND, Wait};

const DAY: Nanos = 86_400 * SECOND;
const FAULTS: usize = 14;
/// Without a stop, walls cannot move order time. This much is for its start, and for trimming.
const AHEAD_MAX: Nanos = 100 * MILLISECOND;
/// A node must have a proof after this long without a new fault. It may first wait out its disk.
const PROOF_WITHIN: Nanos = 4 * SECOND;
struct Adversary {
    world: World,
    /// The nodes whose clocks may do anything: one region, or a few nodes.
    unreliable: Vec<usize>,
    /// The error that all other wall clocks share, give or take 20 ms.
    common_error: Nanos,
}

pub fn run(seed: u64) -> Verdict {
    let mut dice = ChaCha8Rng::seed_from_u64(!seed);
    let mut pick = |options: &[Nanos]| *options.choose(&mut dice).expect("there are options");
    let shape = Shape {
        regions: pick(&[1, 3, 3, 4, 4, 5]) as usize,
        shards: pick(&[1, 2, 3, 3, 4, 5]) as usize,
        jitter: pick(&[0, 0, 100, 3_000]) * MICROSECOND,
        asymmetry: pick(&[0, 0, 0, 20]) * MILLISECOND,
        states_round_trips: pick(&[0, 1]) == 1,
    };
    let common_error = pick(&[0, 0, 0, -EPOCH + DAY]);
    let world = World::new(seed, shape);
    let mut adversary = Adversary { world, unreliable: Vec::new(), common_error };
    adversary.play().map_err(|why| format!("seed {seed}, {shape:?}: {why}"))
}

impl Adversary {
    fn play(&mut self) -> Verdict {
        let Shape { regions, shards, .. } = self.world.shape;
        if regions >= 3 {
            let count = self.pick(&[1, shards]);
            self.unreliable = (0..count).collect();
        }
        for node in 0..self.world.nodes.len() {
            self.world.nodes[node].drift_ppm = self.pick(&[-99, -30, 0, 50, 99]);
        }
        self.set_walls(self.common_error);
        self.allow_cold_start();
        self.world.start_all()?;
        self.world.run(SECOND)?;
        for _ in 0..FAULTS {
            self.strike()?;
            let calm = self.pick(&[0, 50, 300, 1_000, 2_500, 5_000]) * MILLISECOND;
            if calm >= PROOF_WITHIN { self.await_proofs(calm)? } else { self.world.run(calm)? }
        }
        if crate::Rule::Steering.is_kept() { self.heal() } else { Ok(()) }
    }

    fn strike(&mut self) -> Verdict {
        let count = self.world.nodes.len();
        let victim = self.world.dice.random_range(0..count);
        let (region, shard) = (self.world.nodes[victim].region, self.world.nodes[victim].shard);
        let reach = self.pick(&["node", "node", "region", "shard"]);
        let is_hit = |&index: &usize| match reach {
            "region" => self.world.nodes[index].region == region,
            "shard" => self.world.nodes[index].shard == shard,
            _ => index == victim,
        };
        let victims: Vec<_> = (0..count).filter(is_hit).collect();
        let until = self.world.now + self.pick(&[30, 400, 900]) * MILLISECOND;
        let side = self.pick(&[1, 2]);
        let slowness = self.pick(&[2, 30, 300]) * MILLISECOND;
        let fault = self.world.dice.random_range(0..14);
        if fault <= 3 || fault == 11 {
            self.allow_cold_start();
        }
        match fault {
            0 => victims.iter().for_each(|&node| self.world.nodes[node].clock = None),
            1 | 2 => victims.iter().for_each(|&node| self.world.start(node)),
            3 => victims.iter().for_each(|&node| self.world.nodes[node].paused_until = until),
            4 | 5 => victims.iter().for_each(|&node| self.world.nodes[node].side = side),
            6 => return self.slow_down(victim, slowness),
            7 => self.mend(),
            8 => self.jump_unreliable_walls(),
            9 => self.set_walls(self.common_error),
            10 => self.step_walls(),
            11 => self.jump_unreliable_monotonic_clocks(),
            12 => return self.start_on_a_slow_link(victim, slowness),
            _ => return self.start_cold(),
        }
        Ok(())
    }

    /// Only a link that has been measured can be known to have slowed down in one direction.
    fn slow_down(&mut self, node: usize, slowness: Nanos) -> Verdict {
        self.mend();
        self.world.run(PROOF_WITHIN)?;
        self.world.nodes[node].slowness = slowness;
        self.world.run(PROOF_WITHIN)?;
        self.world.nodes[node].slowness = 0;
        self.check_proofs()
    }

    /// Without the stated RTTs, nothing tells the node that it is not simply further away.
    fn start_on_a_slow_link(&mut self, node: usize, slowness: Nanos) -> Verdict {
        if !self.world.shape.states_round_trips {
            return Ok(());
        }
        self.allow_cold_start();
        self.world.nodes[node].slowness = slowness;
        self.world.start(node);
        self.world.run(PROOF_WITHIN)?;
        self.world.nodes[node].slowness = 0;
        Ok(())
    }

    fn jump_unreliable_monotonic_clocks(&mut self) {
        let by = self.pick(&[700 * MILLISECOND, 5 * SECOND, DAY]);
        let wall_too = self.pick(&[0, 1]);
        for &node in &self.unreliable {
            self.world.jump_monotonic(node, by);
            self.world.nodes[node].wall_error += by * wall_too;
        }
    }

    /// A cold start believes most of the wall clocks, less a calendar that may not have followed them.
    fn allow_cold_start(&mut self) {
        let calendars = self.world.calendars.iter().map(|it| it.millis() * MILLISECOND);
        let leap = self.common_error - calendars.min().expect("there is a shard");
        self.world.ahead_max = self.world.ahead_max.max(leap + AHEAD_MAX);
    }

    fn start_cold(&mut self) -> Verdict {
        self.world.nodes.iter_mut().for_each(|node| node.clock = None);
        let outage = self.pick(&[0, 2 * SECOND]);
        self.world.run(outage)?;
        let set_back = self.pick(&[0, 0, DAY]);
        self.set_walls((self.common_error - set_back).max(-EPOCH + DAY / 2));
        self.allow_cold_start();
        self.world.nodes.iter_mut().for_each(|node| node.side = 0);
        self.world.start_all()
    }

    fn step_walls(&mut self) {
        let stepped = self.common_error.max(0) + self.pick(&[0, 60 * MILLISECOND, 2 * SECOND, DAY]);
        self.set_walls(stepped);
        if (0..self.world.nodes.len()).any(|node| self.world.ahead(node).is_none()) {
            self.allow_cold_start();
        }
    }

    fn set_walls(&mut self, common_error: Nanos) {
        self.common_error = common_error;
        if common_error != 0 {
            // The date is then judged only after the healing.
            self.world.date_ahead_max = Nanos::MAX;
        }
        for node in &mut self.world.nodes {
            node.wall_error = common_error + self.world.dice.random_range(-20..=20) * MILLISECOND;
        }
        self.jump_unreliable_walls();
    }

    fn jump_unreliable_walls(&mut self) {
        let error = self.pick(&[3 * MILLISECOND, 200 * MILLISECOND, 5 * SECOND, 30 * DAY]);
        let error = self.common_error + error * self.pick(&[-1, 1]);
        self.unreliable.iter().for_each(|&node| self.world.nodes[node].wall_error = error);
    }

    fn mend(&mut self) {
        for node in 0..self.world.nodes.len() {
            self.world.nodes[node].side = 0;
            if self.world.nodes[node].clock.is_none() {
                self.world.start(node);
            }
        }
    }

    /// Lets the time pass, and then expects proofs. A cold start that was still waiting for its disks a second
    /// before has longer, since it would otherwise have to leap to them.
    fn await_proofs(&mut self, calm: Nanos) -> Verdict {
        self.world.run(calm - SECOND)?;
        let mut clocks = self.world.nodes.iter().filter_map(|it| it.clock.as_ref());
        let awaits_disks = clocks.any(|it| it.status().wait == Some(Wait::Disks));
        self.world.run(SECOND)?;
        if awaits_disks && self.check_proofs().is_err() {
            self.world.run(SECOND)?;
        }
        self.check_proofs()
    }

    fn check_proofs(&self) -> Verdict {
        let running = || self.world.nodes.iter().enumerate().filter(|(_, it)| it.clock.is_some());
        for (index, node) in running() {
            let in_touch =
                running().filter(|(_, it)| it.shard == node.shard && it.side == node.side);
            let hears_most = in_touch.count() > self.world.shape.regions / 2;
            if hears_most && self.world.width(index).is_none() && !self.must_await_walls(index) {
                return Err(format!("node {index} hears most of its shard, but has no proof"));
            }
        }
        Ok(())
    }

    /// Whether the node cannot tell a long stop from wrong wall clocks: nobody in touch knows the
    /// time, and no more than half of the cluster is in touch.
    fn must_await_walls(&self, index: usize) -> bool {
        let nodes = &self.world.nodes;
        let is_in_touch =
            |&it: &usize| nodes[it].clock.is_some() && nodes[it].side == nodes[index].side;
        // It hears of each region through its shard's replica there.
        let relay = |it: usize| nodes[it].region * self.world.shape.shards + nodes[index].shard;
        let is_heard_of = |it: &usize| is_in_touch(it) && is_in_touch(&relay(*it));
        let in_touch = Vec::from_iter((0..nodes.len()).filter(is_heard_of));
        in_touch.iter().all(|&it| self.world.ahead(it).is_none())
            && 2 * in_touch.len() <= nodes.len()
    }

    fn heal(&mut self) -> Verdict {
        self.mend();
        self.world.run(15 * SECOND)?;
        let Shape { jitter, asymmetry, .. } = self.world.shape;
        let widest = 2 * MILLISECOND + 3 * jitter + 2 * asymmetry;
        for node in 0..self.world.nodes.len() {
            let width = self.world.width(node);
            if width.is_none_or(|width| width > widest) {
                return Err(format!("after healing, the bounds of node {node} span {width:?} ns"));
            }
            let error = self.world.date_ahead(node).expect("it runs") - self.common_error;
            if error.abs() > 80 * MILLISECOND {
                return Err(format!("after healing, the date on node {node} is off by {error} ns"));
            }
        }
        Ok(())
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.world.dice).expect("there are options")
    }
}
