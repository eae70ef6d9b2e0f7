//! The reads that a gateway runs itself, while the replica holds still behind its [`Window`].

use std::cell::Cell;
use std::time::Duration;

use keyspace::ReadOptions;
use order::Time;
use resp::Sink;
use wire::{Answer, Found, Op, Outlay, Question, Read, StillReplica};

use super::window::{Awaited, Facts, Window};
use super::{Decoded, Ground, Obstacle, REPLY_BYTES, Wishes, is_scattered};
use crate::state::State;
use crate::unapplied::Index;

pub struct Still<'a> {
    window: &'a Window,
    facts: Facts,
    ground: Ground<'a>,
    /// The first write that any answer has had to wait for, and whether the last has had to wait for one.
    awaited_write: Cell<Time>,
    last_awaits_write: Cell<bool>,
}

/// What has become of a read that was meant for the replica's link.
pub enum Attempt {
    Answered(Answer),
    Waits(Awaited),
    /// Only the replica's own thread can deal with it.
    PassedOn,
}

impl<'a> Still<'a> {
    pub(super) fn new(
        window: &'a Window,
        facts: Facts,
        state: &'a State,
        index: &'a Index,
    ) -> Self {
        let ground = Ground { state, index, times: facts.times };
        Still {
            window,
            facts,
            ground,
            awaited_write: Time::MAX.into(),
            last_awaits_write: false.into(),
        }
    }

    /// What the first of the reads that [await writes](StillReplica::last_awaits_write) needs.
    pub fn awaited_write(&self) -> Awaited {
        Awaited { write: self.awaited_write.get(), ..Awaited::NOTHING }
    }

    /// The floor of a read that arrived then, if the clock had a proof. `least` is its gateway's.
    #[inline]
    pub fn floor(&self, least: Time, arrived: Duration) -> Option<Time> {
        self.facts.rules.floor(least, self.facts.clock.at(arrived))
    }

    #[inline]
    pub fn has_reached(&self, awaited: Awaited) -> bool {
        awaited.is_reached(self.facts.times)
    }

    /// Loads the keys of reads that are about to be attempted into the processor's cache.
    pub fn warm_reads<'r>(&self, reads: impl Iterator<Item = &'r Read>) {
        self.ground.state.warm(reads.map(|read| &read.op[..]));
    }

    /// Answers by the replica's own rule. `arrived` must have been read after the request had come.
    pub fn attempt(&self, read: &Read, arrived: Duration, outlay: &mut Outlay) -> Attempt {
        let (rules, bounds) = (self.facts.rules, self.facts.clock.at(arrived));
        let chosen = rules.chosen_floor(read, bounds);
        let is_plain = read.poll.is_none()
            && read.follower.is_none()
            && !read.is_detour
            && read.payer.is_none();
        let floor = chosen.or_else(|| rules.floor(read.floor, bounds)).filter(|_| is_plain);
        let (Some(floor), Ok(decoded)) = (floor, Decoded::new(&read.op)) else {
            return Attempt::PassedOn;
        };
        if floor > self.ground.times.known_through {
            return Attempt::Waits(Awaited { horizon: floor, ..Awaited::NOTHING });
        } else if self.window.long.is(&decoded.op) {
            return Attempt::PassedOn;
        }
        let wishes = Wishes { exact_time: chosen.is_some(), ..Wishes::default() };
        let mut written = Vec::new();
        let found = match wire::bunch::reads(&decoded.op) {
            Some(ops) => self.ground.look_at_bunch(ops, &decoded, (floor, wishes), read.id, outlay),
            None => {
                written.reserve(REPLY_BYTES);
                Sink::lend(&mut written, decoded.protocol, |sink| {
                    let options = ReadOptions { salt: read.id, trail: None, sink: Some(sink) };
                    self.look((decoded.database, &decoded.op), floor, wishes, options, outlay)
                })
            }
        };
        match found {
            Ok(found) if written.is_empty() => {
                Attempt::Answered(found.into_answer(read.id, decoded.protocol))
            }
            Ok(Found { stamp, valid_until, work, .. }) => Attempt::Answered(Answer {
                id: read.id,
                stamp,
                valid_until,
                reply: written.into(),
                work,
            }),
            // The replica wakes by itself only for an envelope.
            Err(Obstacle::Write(write)) if self.ground.index.has_write_at(write) => {
                Attempt::Waits(Awaited { write, ..Awaited::NOTHING })
            }
            Err(_) => Attempt::PassedOn,
        }
    }

    #[inline(always)]
    fn look(
        &self,
        read: (cluster::Database, &Op),
        floor: Time,
        wishes: Wishes,
        options: ReadOptions,
        outlay: &mut Outlay,
    ) -> Result<Found, Obstacle> {
        let found = self.ground.look(read, floor, wishes, options, outlay);
        if let Err(Obstacle::Length(_)) = found {
            self.window.long.set(read.1);
        }
        found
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
        self.last_awaits_write.set(false);
        let floor =
            self.floor(floor, arrived).filter(|&it| it <= self.ground.times.known_through)?;
        let options = ReadOptions { salt, trail, sink };
        let found = self.look((database, op), floor, Wishes::default(), options, outlay);
        if let Err(Obstacle::Write(write)) = found
            && self.ground.index.has_write_at(write)
        {
            self.awaited_write.update(|first| first.min(write));
            self.last_awaits_write.set(true);
        }
        found.ok().filter(|it| !is_scattered(it))
    }

    fn last_awaits_write(&self) -> bool {
        self.last_awaits_write.get()
    }

    fn is_wanted(&self) -> bool {
        self.window.is_shut()
    }
}
