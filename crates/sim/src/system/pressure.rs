//! The adversary's overloads: in a storm, finite nodes run short of something, and the load surges.

use std::time::Duration;

use super::load::{Command, Load, Traffic};
use super::{Capacity, Feature, Verdict, World};
use crate::bandwidth::Bandwidth;
use crate::dice::Dice;

/// With no shortage, this carries the seeded workload with ease.
pub const CAPACITY: Capacity = Capacity { scale: 5, ..Capacity::VM };

const SURGE: f64 = 8.0;

/// What a node runs short of.
#[derive(Clone, Copy, Debug)]
pub enum Shortage {
    GatewayCpu,
    ReplicaCpu,
    Cores,
    Packets,
    Outbound,
    Inbound,
    Disk,
}

/// One overload comes at a time, beside whatever faults the adversary draws.
enum Phase {
    Calm,
    Overload { nodes: Vec<usize>, surge: f64 },
}

pub struct Pressure {
    dice: Dice,
    load: Load,
    phase: Phase,
    phase_ends: Duration,
}

impl Pressure {
    pub fn new(world: &World, seed: u64) -> Pressure {
        let mut dice = Feature::Overload.dice(seed);
        let mut load = Load::new(Dice::new(dice.bits()));
        let (nodes, shard) = (world.plan().founding_nodes(), dice.below(world.plan().shards));
        for command in [Command::Push, Command::Pop, Command::Pop, Command::Get(4), Command::Set(4)]
        {
            let traffic = Traffic::new(dice.below(nodes), shard, command, 25.0);
            load.add(world, Traffic { depth: dice.pick(&[1, 16, 100]), ..traffic });
        }
        let phase_ends = world.now() + dice.up_to(Duration::from_secs(2));
        Pressure { dice, load, phase: Phase::Calm, phase_ends }
    }

    pub fn poll(&mut self, world: &mut World) -> Verdict {
        if world.now() >= self.phase_ends {
            let longest = self.dice.millis(&[500, 2000, 6000]);
            self.phase_ends = world.now() + self.dice.up_to(longest);
            match self.phase {
                Phase::Calm => self.begin_overload(world),
                Phase::Overload { .. } => self.end_overload(world),
            }
        }
        self.load.poll(world)
    }

    /// The load's clients leave at once, whatever they still wait for.
    pub fn finish(mut self, world: &mut World) {
        self.end_overload(world);
        self.load.hang_up(world);
    }

    fn begin_overload(&mut self, world: &mut World) {
        use Shortage::*;
        let (plan, one) = (world.plan(), self.dice.below(world.plan().nodes()));
        let nodes = match self.dice.below(4) {
            0 => Vec::from_iter(0..plan.nodes()),
            1 => {
                Vec::from_iter((0..plan.nodes()).filter(|&it| plan.region(it) == plan.region(one)))
            }
            _ => vec![one],
        };
        let shortage =
            self.dice.pick(&[GatewayCpu, ReplicaCpu, Cores, Packets, Outbound, Inbound, Disk]);
        let mut severity = self.dice.pick(&[1.0, 3.0, 10.0]);
        // A transfer keeps the pace at which it began, and would outlast the shortage by minutes.
        if matches!(shortage, Packets | Outbound | Inbound | Disk)
            && plan.features.contains(Feature::LargeValues)
        {
            severity /= 50.0;
        }
        let capacity = shortage.capacity(severity);
        world.net.has_short_queues = false;
        for &node in &nodes {
            world.starve(node, capacity, self.phase_ends);
        }
        let surge = self.dice.pick(&[1.0, SURGE]);
        self.load.scale_rate(|_| true, surge);
        self.phase = Phase::Overload { nodes, surge };
    }

    fn end_overload(&mut self, world: &mut World) {
        if let Phase::Overload { nodes, surge } = std::mem::replace(&mut self.phase, Phase::Calm) {
            nodes.into_iter().for_each(|node| world.set_capacity(node, CAPACITY));
            self.load.scale_rate(|_| true, 1.0 / surge);
            world.net.has_short_queues = true;
        }
    }
}

impl Shortage {
    /// With a `severity` of 1 it is about what a surge needs.
    fn capacity(self, severity: f64) -> Capacity {
        let mut capacity = CAPACITY;
        match self {
            Shortage::GatewayCpu => capacity.gateway_cores = 0.1 / severity,
            Shortage::ReplicaCpu => capacity.replica_cores = 0.1 / severity,
            Shortage::Cores => {
                capacity = capacity.with_cores(0.3);
                capacity.longest_wait_for_core = Duration::from_millis(20).mul_f64(severity);
            }
            Shortage::Packets => capacity.packets_per_second = 5000.0 / severity,
            Shortage::Outbound => capacity.network_bytes_per_second = 1e6 / severity,
            Shortage::Inbound => {
                let bytes_per_second = (300e3 / severity) as u32;
                capacity.inbound = Bandwidth { bytes_per_second, ..capacity.inbound };
            }
            Shortage::Disk => capacity.disk_bytes_per_second = 500e3 / severity,
        }
        capacity
    }
}
