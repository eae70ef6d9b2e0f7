//! An operator who installs a later release on one node after another, takes some back, and then finishes
//! the upgrade in one shard at a time, whether or not all have it.
//!
//! A node takes up what is installed when a fault or a rolling restart next starts it. The later release
//! computes what this one does. What a run shows is that no replica is ever asked to apply a level beyond
//! its build, at which it would panic, and that no promise suffers between shards of two levels.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use replica::Level;

use super::rebalancer::Line;
use super::{Feature, Plan, World};
use crate::dice::Dice;

pub const LATER: Level = Level(Level::OF_THIS_BUILD.0 + 1);

/// Which release each node has.
#[derive(Clone, Default)]
pub struct Releases {
    /// The nodes on which the later one is installed.
    upgraded: BTreeSet<usize>,
    /// By node and shard, what each replica that has ever run the later one was last started with.
    started: BTreeMap<(usize, usize), Level>,
    /// The later one is on every machine, and so also on a spare that has yet to take a seat.
    is_everywhere: bool,
}

impl Releases {
    pub fn at_the_start(plan: &Plan, seed: u64) -> Releases {
        let mut dice = Feature::Upgrades.dice(seed);
        let is_drawn = plan.features.contains(Feature::Upgrades);
        let share = if is_drawn { dice.pick(&[0.3, 0.8, 0.9, 1.0]) } else { 0.0 };
        let upgraded = (0..plan.nodes()).filter(|_| dice.chance(share)).collect();
        Releases { upgraded, ..Releases::default() }
    }

    pub fn install(&mut self, node: usize, level: Level) {
        self.upgraded.remove(&node);
        self.upgraded.extend((level == LATER).then_some(node));
    }

    /// Notes that a replica starts, and returns the level of its build.
    pub fn start(&mut self, node: usize, shard: usize) -> Level {
        let is_later = self.is_everywhere || self.upgraded.contains(&node);
        let level = if is_later { LATER } else { Level::OF_THIS_BUILD };
        if level == LATER || self.started.contains_key(&(node, shard)) {
            self.started.insert((node, shard), level);
        }
        level
    }

    /// Its shard may not have heard of that yet, which is why `waybill upgrade` asks the nodes themselves.
    fn has_any_gone_back(&self) -> bool {
        self.started.values().any(|&level| level < LATER)
    }
}

impl World {
    /// The node runs this release from its next start.
    pub fn install_release(&mut self, node: usize, level: Level) {
        self.net.releases.install(node, level);
    }
}

pub struct Upgrader {
    dice: Dice,
    line: Line,
    finishes_from: Duration,
}

impl Upgrader {
    pub fn new(world: &World, seed: u64) -> Upgrader {
        let mut dice = Feature::Upgrades.dice(seed);
        let finishes_from = world.now() + dice.millis(&[0, 1000, 2500]);
        Upgrader { dice, line: Line::default(), finishes_from }
    }

    pub fn poll(&mut self, world: &mut World) {
        if !self.dice.chance(0.003) {
            return;
        }
        let is_finishing = world.now() >= self.finishes_from;
        let node = self.dice.below(world.plan().nodes());
        if is_finishing || self.dice.chance(0.7) {
            world.net.releases.upgraded.insert(node);
        } else {
            world.net.releases.upgraded.remove(&node);
        }
        if is_finishing {
            // A node that runs the later release must not find the older one at its next start.
            let Releases { upgraded, started, .. } = &mut world.net.releases;
            upgraded.extend(started.keys().map(|&(node, _)| node));
        }
        if is_finishing && !world.net.releases.has_any_gone_back() && !world.takers.is_empty() {
            // The others are being added or removed, and may not serve.
            let shard = self.dice.pick(&world.takers);
            if shard < world.plan().shards || world.history.has_opened(shard) {
                self.line.ask(format!("WB.UPGRADE {shard} {LATER}"), &mut self.dice, world);
            }
        }
    }

    /// Installs the later release everywhere, since any shard may yet be restored from a backup of its level.
    pub fn finish(self, world: &mut World) {
        world.net.releases.is_everywhere = true;
    }
}
