//! What makes envelopes pile up unapplied in a stormy seed that has [`Feature::Backlogs`].

use std::time::Duration;

use super::features::Feature;
use super::{Crash, World};
use crate::dice::Dice;

#[derive(Clone, Copy)]
enum Fault {
    /// These two strike so many of a shard's disks that the others make no majority.
    HungDisks,
    SlowDisks,
    /// A node restarts in touch with one other region, so it gets every envelope and cannot start.
    RestartBehindCuts,
}

pub struct BacklogFaults {
    dice: Dice,
    /// When the present fault ends, and the links that are to be mended then.
    ends: Duration,
    cuts: Vec<(usize, usize)>,
    next_fault: Duration,
}

impl BacklogFaults {
    pub fn new(world: &World, seed: u64) -> BacklogFaults {
        let mut dice = Feature::Backlogs.dice(seed);
        let next_fault = world.now() + dice.up_to(Duration::from_secs(2));
        BacklogFaults { dice, ends: Duration::ZERO, cuts: Vec::new(), next_fault }
    }

    pub fn poll(&mut self, world: &mut World) {
        if world.now() >= self.ends {
            self.cuts.drain(..).for_each(|(from, to)| world.mend(from, to));
        }
        if world.now() < self.next_fault {
            return;
        }
        let (dice, plan) = (&mut self.dice, world.plan().clone());
        let length = dice.millis(&[2000, 4000, 7000]);
        self.ends = world.now() + length;
        self.next_fault = self.ends + dice.millis(&[2000, 5000]);
        world.backlogs += 1;
        let mut hosts = world.file().hosts(dice.below(plan.shards)).to_vec();
        let turn = dice.below(hosts.len().max(1));
        hosts.rotate_left(turn);
        let Some((&first, &last)) = hosts.first().zip(hosts.last()) else { return };
        let most = &hosts[..hosts.len().div_ceil(2)];
        match dice.pick(&[Fault::HungDisks, Fault::SlowDisks, Fault::RestartBehindCuts]) {
            Fault::HungDisks => most.iter().for_each(|&node| world.stall_disk(node, length)),
            Fault::SlowDisks => world.slow_disks(most, dice.millis(&[300, 800, 2000]), length),
            Fault::RestartBehindCuts => {
                let reached = [first, last].map(|node| plan.region(node));
                let others = (0..plan.nodes()).filter(|&it| !reached.contains(&plan.region(it)));
                self.cuts = others.flat_map(|other| [(first, other), (other, first)]).collect();
                self.cuts.iter().for_each(|&(from, to)| world.cut(from, to));
                world.crash(first, Crash::Kill);
                world.start(first);
            }
        }
    }
}
