//! Clients that stream reads on one connection, of keys in several shards that are written all the time.
//!
//! Requests take a while to reach some replicas, so the reads often find later writes already applied.

use std::time::Duration;

use super::Workload;
use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Ask, ConnectionId, Reads};

/// It streams for a part of each period, so that its calls do not crowd out the others.
const PERIOD: Duration = Duration::from_millis(1500);
const WRITING: Duration = Duration::from_millis(200);
const READING: Duration = Duration::from_millis(400);
const UNANSWERED_MAX: usize = 100;

pub(super) struct Streamer {
    /// It sends long pipelines, and waits for the replies to each.
    waits: bool,
    dice: Dice,
    began: Duration,
    /// The writer's and the reader's, for this period.
    connections: Option<[ConnectionId; 2]>,
    slow_node: usize,
}

impl Streamer {
    pub fn new(waits: bool, dice: Dice) -> Streamer {
        Streamer { waits, dice, began: Duration::ZERO, connections: None, slow_node: 0 }
    }

    fn begin_period(&mut self, world: &mut World) {
        let is_busy = |&it: &ConnectionId| world.is_open(it) && world.unanswered(it) > 0;
        if self.connections.iter().flatten().any(is_busy) {
            return;
        }
        self.connections.into_iter().flatten().for_each(|it| world.hang_up(it, false));
        let plan = world.plan().clone();
        let [writer, reader] = [(); 2].map(|()| self.dice.below(plan.nodes()));
        let reads = if self.dice.chance(0.15) { Reads::ReadOnly } else { Reads::Linearizable };
        self.connections = Some([
            world.connect(writer, Reads::Linearizable, Duration::ZERO),
            world.connect(reader, reads, Duration::ZERO),
        ]);
        let mut near = Vec::from_iter(0..plan.nodes());
        near.retain(|&node| plan.region(node) == plan.region(reader));
        world.delay_requests(self.slow_node, Duration::ZERO);
        self.slow_node = self.dice.pick(&near);
        world.delay_requests(self.slow_node, self.dice.millis(&[0, 2, 10, 20]));
        self.began = world.now();
    }
}

impl Workload {
    pub(super) fn stream(&mut self, streamer: &mut Streamer, world: &mut World) {
        if streamer.connections.is_none() || world.now() >= streamer.began + PERIOD * self.slowness
        {
            streamer.begin_period(world);
        }
        let Some([writer, reader]) = streamer.connections else { return };
        let age = world.now() - streamer.began;
        let has_room =
            |world: &World, it| world.is_open(it) && world.unanswered(it) < UNANSWERED_MAX;
        if age < WRITING && has_room(world, writer) && streamer.dice.chance(0.4) {
            let tag = self.tag();
            let write = match streamer.dice.below(8) {
                0 => self.set_expiring(&tag),
                1 => self.push(&tag),
                2 => self.pop(&tag),
                _ => self.append(&tag),
            };
            world.send(writer, vec![Ask::Write(write)]);
        }
        let is_waiting = streamer.waits && world.is_open(reader) && world.unanswered(reader) > 0;
        if age < READING && has_room(world, reader) && !is_waiting && streamer.dice.chance(0.5) {
            let count = streamer.dice.pick(if streamer.waits { &[8, 9, 14] } else { &[1, 1, 3] });
            // An `MGET` of several shards would end a bunch.
            let read = |index| match streamer.waits && index < 8 {
                true => Ask::Read(format!("GET {}", self.string())),
                false => self.read(),
            };
            let reads = (0..count).map(read).collect();
            world.send(reader, reads);
        }
    }
}
