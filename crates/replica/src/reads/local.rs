//! Reads of this node's own gateway, which it runs itself while the replica holds still.

use std::sync::OnceLock;

use clock::Proof;
use keyspace::ReadOptions;
use resp::Sink;
use wire::{Found, Op, Outlay, Question, StillReplica, Visit};

use super::{Ground, Obstacle, Reads, View, Wishes, hurry_horizon, is_scattered};

struct Still<'a> {
    reads: &'a Reads,
    ground: Ground<'a>,
    clock: &'a Proof,
    /// A read that has proved long.
    long: OnceLock<Op>,
}

impl Reads {
    pub fn receive_visit(&mut self, visit: Visit, view: &mut View) -> Option<()> {
        let bounds = view.clock.at(visit.arrived);
        let floor = self.floor(visit.floor, bounds).filter(|_| !self.needs_quorum)?;
        if view.order.horizon() < floor {
            hurry_horizon(floor, bounds, view);
        }
        let known_through = floor.min(view.order.horizon());
        let ground = self.ground_through(known_through, view);
        let still = Still { reads: self, ground, clock: view.clock, long: OnceLock::new() };
        let outlay = (visit.visitor)(&still);
        if let Some(op) = still.long.into_inner() {
            self.long_local = Some(op);
        }
        self.count(outlay);
        Some(())
    }
}

impl StillReplica for Still<'_> {
    fn warm(&self, keys: &[(u16, &[u8])], trails: &mut [Option<u64>]) {
        self.ground.state.keyspace.warm(keys, trails);
    }

    fn answer(
        &self,
        question: Question,
        sink: Option<&mut Sink>,
        outlay: &mut Outlay,
    ) -> Option<Found> {
        let Question { op, database, floor, salt, trail, arrived } = question;
        let floor = self.reads.floor(floor, self.clock.at(arrived))?;
        if floor > self.ground.known_through {
            return None;
        }
        let (wishes, ground) = (Wishes::default(), &self.ground);
        let options = ReadOptions { salt, trail, sink };
        let found = self.reads.look((database, op), floor, wishes, options, ground, outlay);
        if let Err(Obstacle::Length(_)) = found {
            self.long.get_or_init(|| op.clone());
        }
        found.ok().filter(|it| !is_scattered(it))
    }
}
