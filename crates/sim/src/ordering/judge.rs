//! The promises, checked from outside: only what a replica returns and what is on the disks count.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use order::{Envelope, Position, Time};

use super::disk::decode_op;
use super::machine::{EPOCH, Machine, Process};
use crate::{Violation, require};

pub struct Op {
    pub lane: usize,
    pub position: Position,
    pub time: Time,
    bytes: Bytes,
    /// Its place in the order, once some replica has applied it.
    pub place: Option<usize>,
    /// Its author has applied it, which is when a client would get its reply.
    pub acknowledged: bool,
    /// Some horizon passed it by, so it must never commit.
    missed: bool,
    /// Its envelope says that two disks may save it.
    allows_pair: bool,
}

#[derive(Default)]
pub struct Judge {
    pub ops: Vec<Op>,
    by_time: BTreeSet<(Time, usize)>,
    names: BTreeMap<(usize, u64, u64), usize>,
    /// The one sequence that every replica must follow.
    pub order: Vec<usize>,
    pub highest_horizon: Time,
    /// Ops below this number were written in an earlier founding.
    first_op: usize,
    /// This founding began with a backup's state, which every replica must have.
    pub is_restored: bool,
}

impl Judge {
    /// Begins a new order, which has none of the earlier ops.
    pub fn begin_founding(&mut self, is_restored: bool) {
        let ops = std::mem::take(&mut self.ops);
        *self = Judge { first_op: ops.len(), ops, is_restored, ..Judge::default() };
    }

    pub fn written(&mut self, envelope: &Envelope) -> Result<(), Violation> {
        let Envelope { lane, term, seq, time, .. } = *envelope;
        let (op, missed) = (self.ops.len(), time <= self.highest_horizon);
        let position = envelope.position();
        let bytes = envelope.ops.clone();
        let (place, allows_pair) = (None, envelope.may_be_saved_by_pair());
        self.ops.push(Op {
            lane,
            position,
            time,
            bytes,
            place,
            acknowledged: false,
            missed,
            allows_pair,
        });
        self.by_time.insert((time, op));
        let is_new = self.names.insert((lane, term, seq), op).is_none();
        require(is_new, "agreement", || format!("two envelopes are named {}", name(envelope)))
    }

    /// Checks the envelope that a replica applied at `place`, and returns its op.
    pub fn applied(&mut self, place: usize, envelope: &Envelope) -> Result<usize, Violation> {
        let op = decode_op(&envelope.ops).expect("every op is one of ours");
        require(op >= self.first_op, "founding", || {
            format!("{} is applied, though it is of an earlier founding", name(envelope))
        })?;
        let intact = (self.ops[op].lane, self.ops[op].time) == (envelope.lane, envelope.time)
            && self.ops[op].bytes == envelope.ops
            && self.ops[op].allows_pair == envelope.may_be_saved_by_pair();
        require(intact, "agreement", || format!("{} was altered", name(envelope)))?;
        require(!self.ops[op].missed, "horizon", || {
            format!("{} commits below a horizon that passed it by", name(envelope))
        })?;
        if place == self.order.len() {
            let key = |op: usize| (self.ops[op].time, self.ops[op].lane);
            let ascends = self.order.last().is_none_or(|&last| key(last) < key(op));
            require(ascends, "agreement", || format!("{} is out of order", name(envelope)))?;
            self.order.push(op);
            self.ops[op].place = Some(place);
        }
        require(self.order[place] == op, "agreement", || {
            format!("{} is applied at place {place}, which another has", name(envelope))
        })?;
        Ok(op)
    }

    /// A committed op must be on `quorum` disks, or on two if it allows a pair, counting one that is being rebuilt.
    pub fn durable(&self, op: usize, machines: &[Machine], quorum: usize) -> Result<(), Violation> {
        let place = self.ops[op].place.expect("the op has committed");
        let copies = machines.iter().filter(|machine| !machine.replaced).filter(|machine| {
            machine.rebuilding
                || !machine.is_log_only && machine.disk.checkpointed() > place
                || machine.disk.has_op(op)
        });
        let (copies, quorum) = (copies.count(), if self.ops[op].allows_pair { 2 } else { quorum });
        require(copies >= quorum, "durability", || {
            format!("the envelope at place {place} has committed, but is on {copies} disks")
        })
    }

    /// How many committed ops allowed a pair.
    pub fn paired(&self) -> usize {
        self.order.iter().filter(|&&op| self.ops[op].allows_pair).count()
    }

    /// Whatever a horizon passes without holding must never commit, and whatever the applied time
    /// passes must have been applied.
    pub fn horizon(&mut self, process: &mut Process) -> Result<(), Violation> {
        let (order, horizon) = (&process.order, process.order.horizon());
        require(horizon >= process.horizon, "horizon", || "it went back".into())?;
        for &(time, op) in self.by_time.range((process.horizon.next(), 0)..(horizon.next(), 0)) {
            let mut unapplied = order.unapplied(time.previous(), time);
            let held = self.ops[op].place.is_some_and(|place| place < process.applied)
                || unapplied.any(|envelope| decode_op(&envelope.ops) == Some(op));
            self.ops[op].missed |= !held;
            require(held || self.ops[op].place.is_none(), "horizon", || {
                format!("it passed a committed envelope at {} without holding it", millis(time))
            })?;
        }
        process.horizon = horizon;
        self.highest_horizon = self.highest_horizon.max(horizon);
        let next = self.order.get(process.applied).map_or(Time::MAX, |&op| self.ops[op].time);
        require(order.applied_time() < next && order.applied_time() <= horizon, "horizon", || {
            "the applied time is past an envelope that was not applied".into()
        })
    }
}

/// An envelope as traces show it: `b2.7` is the seventh of term 2 in lane b.
pub fn name(envelope: &Envelope) -> String {
    format!("{}{}", letter(envelope.lane), envelope.position())
}

pub fn letter(lane: usize) -> char {
    (b'a' + lane as u8) as char
}

/// An order time in milliseconds since the run began.
pub fn millis(time: Time) -> String {
    format!("{:.1}", time.nanos().wrapping_sub(EPOCH.nanos()) as i64 as f64 / 1e6)
}
