//! An operator who adds and removes shards, and with them nodes and regions, by the steps of
//! docs/reference/resizing.md. The [`Rebalancer`](super::rebalancer::Rebalancer) goes on meanwhile.

use std::time::Duration;

use cluster::ShardId;
use replica::Replica;

use super::history::Ask;
use super::rebalancer::Line;
use super::{Crash, Verdict, World, promise};
use crate::dice::Dice;

/// A run goes on for at most this much longer, so that one shard can be removed in it.
const OVERTIME: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Rest,
    /// The running nodes take up the file that adds this shard.
    Announce(usize),
    /// Its new nodes are formed and started.
    Start(usize),
    /// The first shard gives all its slots to the second, and is closed.
    Drain(usize, usize),
    /// The nodes take up the file that removes a shard.
    Remove,
}

pub struct Resizer {
    dice: Dice,
    step: Step,
    next_at: Duration,
    line: Line,
    has_removed: bool,
}

impl Resizer {
    pub fn new(dice: Dice) -> Resizer {
        let (next_at, line) = Default::default();
        Resizer { dice, step: Step::Rest, next_at, line, has_removed: false }
    }

    pub fn overtime(&self) -> Duration {
        if self.has_removed { Duration::ZERO } else { OVERTIME }
    }

    pub fn poll(&mut self, world: &mut World) {
        if world.now() < self.next_at {
            return;
        }
        let step = match self.step {
            Step::Rest => self.begin(world),
            Step::Announce(shard) => self.announce(shard, world),
            Step::Start(shard) => self.start(shard, world),
            Step::Drain(shard, taker) => self.drain(shard, taker, world),
            Step::Remove => self.remove(world),
        };
        // Between two steps, the cluster must work as it is for however long that lasts.
        let rests: &[u64] = if step == self.step { &[5, 20, 100] } else { &[0, 0, 300, 1500] };
        (self.step, self.next_at) = (step, world.now() + self.dice.millis(rests));
    }

    /// Brings every node to the latest file. A shard that is being drained stays.
    pub fn finish(mut self, world: &mut World) -> Verdict {
        let deadline = world.now() + gateway::GRACE_PERIOD + Duration::from_secs(60);
        let patience_ends = world.now() + Duration::from_secs(10);
        world.end_holdups();
        while !matches!(self.step, Step::Rest | Step::Drain(..)) {
            promise!("progress", world.now() < deadline, "resizing is stuck at {:?}", self.step);
            retire_stopped(world);
            if self.step == Step::Remove && world.now() > patience_ends {
                restart_waiting(world);
            }
            world.heal();
            self.poll(world);
            world.run_for(Duration::from_millis(20))?;
        }
        Ok(())
    }

    fn begin(&mut self, world: &mut World) -> Step {
        let shards = Vec::from_iter(world.file().shards());
        let has_room = world.file().numbered() < world.plan().all_shards();
        if has_room && (shards.len() == 1 || self.dice.chance(0.7)) {
            let hosts = self.pick_hosts(world);
            Step::Announce(world.add_shard(hosts))
        } else {
            let taker = self.dice.pick(&shards);
            self.pick_giver(taker, world)
        }
    }

    /// The new shard may have a region more, or one less. Its nodes are new, or host others too.
    fn pick_hosts(&mut self, world: &World) -> Vec<usize> {
        let (plan, prefers_new) = (world.plan(), self.dice.chance(0.6));
        let fewest = if plan.regions > 3 { plan.regions - 1 } else { plan.regions };
        let lanes = self.dice.pick(&[fewest, plan.regions, plan.spare_nodes, plan.spare_nodes]);
        let pick = |region| {
            let nodes = || (0..plan.nodes()).filter(|&node| plan.region(node) == region);
            let new = nodes().find(|&node| plan.shards_on(node).is_empty());
            let old = Vec::from_iter(nodes().filter(|&node| world.file().has_node(node)));
            let old = (!old.is_empty()).then(|| self.dice.pick(&old));
            if prefers_new { new.or(old) } else { old.or(new) }
        };
        (0..lanes).map_while(pick).collect()
    }

    fn pick_giver(&mut self, taker: usize, world: &mut World) -> Step {
        let others = Vec::from_iter(world.file().shards().filter(|&shard| shard != taker));
        if others.is_empty() {
            return Step::Rest;
        }
        let giver = self.dice.pick(&others);
        world.takers.retain(|&shard| shard != giver);
        Step::Drain(giver, taker)
    }

    /// A node that is down gets the file once it is up, since only then can it found the shard.
    fn announce(&mut self, shard: usize, world: &mut World) -> Step {
        let behind = behind(world);
        if !behind.is_empty() {
            world.reload(self.dice.pick(&behind));
            return Step::Announce(shard);
        }
        let is_unstarted = world.file().hosts(shard).iter().all(|&node| !world.is_member(node));
        if is_unstarted && self.dice.chance(0.1) {
            world.remove_shard(shard);
            return Step::Remove;
        }
        Step::Start(shard)
    }

    fn start(&mut self, shard: usize, world: &mut World) -> Step {
        let hosts = world.file().hosts(shard).to_vec();
        if let Some(&node) = hosts.iter().find(|&&node| !world.is_member(node)) {
            world.install_file(node);
            world.start(node);
            return Step::Start(shard);
        }
        let is_up = |it: &Replica| it.is_serving() || it.order().is_log_only() && it.is_on_duty();
        if world.voters().filter(|it| it.0 == shard && is_up(it.1)).count() < hosts.len() {
            return Step::Start(shard);
        }
        hosts.into_iter().for_each(|node| world.add_to_balancer(node));
        world.takers.push(shard);
        self.pick_giver(shard, world)
    }

    fn drain(&mut self, shard: usize, taker: usize, world: &mut World) -> Step {
        if self.line.is_waiting(world) {
            return self.step;
        }
        let current = || world.replicas().filter(|(_, it)| it.is_serving());
        let is_spare = current().all(|(_, it)| it.can_spare(ShardId(shard)));
        if current().next().is_some() && is_spare && was_closed(shard, world) {
            world.takers.retain(|&it| it != shard);
            world.remove_shard(shard);
            return Step::Remove;
        }
        let Some(replica) = world.freshest(shard) else { return self.step };
        let command = match replica.departure().filter(|it| !it.has_ended()) {
            Some(it) if it.pace > 0 => format!("WB.MOVE START {shard} {} {}", it.taker, it.slots),
            Some(_) => return self.step,
            None if replica.owned_slots().is_empty() => {
                // Another operator may try to fill it again at any moment.
                if !world.takers.contains(&shard) && self.dice.chance(0.1) {
                    world.takers.push(shard);
                }
                format!("WB.MOVE CLOSE {shard}")
            }
            None => {
                let command = format!("WB.MOVE START {shard} {taker} {}", replica.owned_slots());
                world.takers.retain(|&it| it != shard);
                command
            }
        };
        self.line.ask(command, &mut self.dice, world);
        self.step
    }

    /// The nodes that stay go first. One that is down may start with the new file.
    fn remove(&mut self, world: &mut World) -> Step {
        let mut behind = behind(world);
        if behind.iter().any(|&node| world.file().has_node(node)) {
            behind.retain(|&node| world.file().has_node(node));
        }
        if behind.is_empty() {
            self.has_removed = true;
            let is_leaving = |node| world.is_up(node) && !world.is_member(node);
            return if (0..world.plan().nodes()).any(is_leaving) {
                Step::Remove
            } else {
                Step::Rest
            };
        }
        let node = self.dice.pick(&behind);
        if !world.is_up(node) {
            world.install_file(node);
        } else if !world.reload(node) && !world.file().has_node(node) {
            // It may have lost its peers before it heard that its shard was closed.
            world.leave(node);
        }
        Step::Remove
    }
}

/// `waybill remove-shards` closes even a shard that never had a slot, since a move to it may be about to begin.
fn was_closed(shard: usize, world: &World) -> bool {
    let close = Ask::Setting(format!("WB.MOVE CLOSE {shard}"));
    world.history.calls.iter().any(|call| call.ask == close && call.success().is_some())
}

/// Keeps a removed node from being started again once it has stopped, as `systemctl disable` does.
fn retire_stopped(world: &mut World) {
    let behind = behind(world);
    if behind.iter().all(|&node| !world.file().has_node(node)) {
        let stopped = Vec::from_iter(behind.into_iter().filter(|&node| !world.is_up(node)));
        stopped.into_iter().for_each(|node| world.install_file(node));
    }
}

/// A shard that was never started holds up those that have restarted since, and until they serve, their
/// nodes refuse to reload a file that removes it. The guide says to start them with that file.
fn restart_waiting(world: &mut World) {
    let file = world.file().clone();
    let is_never_started = |shard: &ShardId| {
        file.hosts(shard.0).is_empty()
            && world.history.trails[shard.0].is_empty()
            && world.replicas().all(|(hosted, _)| hosted != shard.0)
    };
    let awaits_it = |&node: &usize| {
        let hosted = world.nodes[node].process.iter().flat_map(|it| it.replica_side.hosted());
        hosted.flat_map(|it| it.replica.slots_report().awaited).any(|it| is_never_started(&it))
    };
    for node in Vec::from_iter(behind(world).into_iter().filter(awaits_it)) {
        world.crash(node, Crash::Kill);
        world.install_file(node);
    }
}

/// The nodes that are part of the cluster by their own files, and lack the latest.
fn behind(world: &World) -> Vec<usize> {
    let nodes = 0..world.plan().nodes();
    nodes.filter(|&node| world.is_member(node) && !world.has_latest_file(node)).collect()
}
