//! Keeps some keys below their limit: those of the whole shard, or of a database that has a cap.

use std::collections::VecDeque;

use bytes::Bytes;
use cluster::Database;
use keyspace::{Candidate, Sketch};
use order::Time;

use super::candidates::{Candidates, Draw};
use crate::state::State;

/// The names of one envelope's victims end at this size.
const NAMES_BYTES_MAX: usize = 1 << 20;

pub struct Pool {
    /// Absent for the whole shard.
    database: Option<Database>,
    /// It evicts above this size.
    pub mark: usize,
    pub candidates: Candidates,
    /// This lane's envelopes that have yet to be applied, and the sums of their sizes.
    in_flight: VecDeque<InFlight>,
    written_bytes: usize,
    victim_bytes: usize,
    /// What could not be evicted, when that was last known.
    kept_bytes: usize,
}

struct InFlight {
    time: Time,
    written_bytes: usize,
    victim_bytes: usize,
    victims: Vec<Candidate>,
}

/// The victims of an envelope that is about to be appended at `time`.
pub struct Hunt<'a> {
    pub time: Time,
    pub state: &'a State,
    pub sketch: &'a Sketch,
    /// How many lanes are writing, and how many more candidates may be drawn.
    pub writers: usize,
    pub draws: usize,
    pub names: Vec<Bytes>,
    pub names_bytes: usize,
}

impl Pool {
    pub fn new(lane: usize, database: Option<Database>) -> Pool {
        Pool {
            database,
            mark: 0,
            candidates: Candidates::new(lane, database),
            in_flight: VecDeque::new(),
            written_bytes: 0,
            victim_bytes: 0,
            kept_bytes: 0,
        }
    }

    /// Other keys may be evicted from now on, or none.
    pub fn begin_anew(&mut self, lane: usize, is_on: bool) {
        (self.candidates, self.kept_bytes) = (Candidates::new(lane, self.database), 0);
        if is_on {
            self.candidates.begin_survey();
        }
    }

    fn used_bytes(&self, state: &State) -> usize {
        self.database.map_or_else(|| state.used_bytes(), |it| state.keyspace.database_bytes(it))
    }

    /// The part that eviction cannot free. While there are victims, it can be out of date, and too low.
    pub fn kept_bytes(&self, state: &State) -> usize {
        let unnamed = self.used_bytes(state).saturating_sub(self.victim_bytes);
        if self.candidates.is_exhausted() { unnamed } else { unnamed.min(self.kept_bytes) }
    }

    pub fn makes_room(&self, state: &State) -> bool {
        self.kept_bytes(state) <= self.mark
    }

    pub fn wants_envelope(&self, state: &State) -> bool {
        self.used_bytes(state) > self.mark && self.candidates.len() > 0
    }

    pub fn may_evict_soon(&self, state: &State) -> bool {
        self.used_bytes(state) > self.mark / 2
    }

    /// Whether it would be above its mark once this lane's writes have landed.
    pub fn is_pressed(&self, state: &State) -> bool {
        self.used_bytes(state) + self.written_bytes > self.mark
    }

    pub fn has_hunted(&self, time: Time) -> bool {
        self.in_flight.back().is_some_and(|last| last.time == time)
    }

    /// All envelopes up to `applied` have been applied, or never will be.
    pub fn land(&mut self, applied: Time, state: &State) {
        while let Some(landed) = self.in_flight.pop_front_if(|it| it.time <= applied) {
            self.written_bytes -= landed.written_bytes;
            self.victim_bytes -= landed.victim_bytes;
            let spared = landed.victims.into_iter().filter_map(|it| state.keyspace.evictable(it));
            self.candidates.extend(spared.map(|key| key.candidate));
        }
    }

    /// Goes on finding out what cannot be evicted.
    pub fn review(&mut self, is_on: bool, state: &State) {
        if is_on && let Some(kept) = self.candidates.advance(state) {
            let tables = state.used_bytes() - state.keyspace.used_bytes();
            self.kept_bytes = kept + if self.database.is_none() { tables } else { 0 };
        }
        if self.candidates.is_exhausted() {
            self.kept_bytes = self.kept_bytes(state);
        }
        self.kept_bytes = self.kept_bytes.min(self.used_bytes(state));
    }

    /// Names this lane's victims for an envelope that is known to write so much here.
    pub fn hunt(&mut self, hunt: &mut Hunt, written_bytes: usize) {
        self.written_bytes += written_bytes;
        let (time, wanted) = (hunt.time, self.wanted_bytes(hunt.writers, hunt.state));
        let mut own = InFlight { time, written_bytes, victim_bytes: 0, victims: Vec::new() };
        while hunt.draws > 0 && own.victim_bytes < wanted && hunt.names_bytes < NAMES_BYTES_MAX {
            hunt.draws -= 1;
            match self.candidates.draw(hunt.state, hunt.sketch) {
                Some(Draw::Victim(victim)) => {
                    own.victim_bytes += victim.bytes;
                    own.victims.push(victim.candidate);
                    hunt.names_bytes += victim.key.len();
                    hunt.names.push(victim.database.qualify(victim.key).into_owned().into());
                }
                Some(Draw::Nothing) => {}
                None => break,
            }
        }
        self.victim_bytes += own.victim_bytes;
        self.in_flight.push_back(own);
        if self.candidates.is_exhausted() {
            self.kept_bytes = self.kept_bytes(hunt.state);
        }
    }

    /// How much this lane should evict, beyond the victims that it has in flight.
    fn wanted_bytes(&self, writers: usize, state: &State) -> usize {
        let used = self.used_bytes(state);
        let share = used.saturating_sub(self.mark).div_ceil(writers);
        // So much from each of four lanes fits between the mark and the limit.
        let allowance = self.mark / 28;
        let burst = (used + self.written_bytes).saturating_sub(self.mark + allowance);
        share.max(burst).saturating_sub(self.victim_bytes)
    }
}
