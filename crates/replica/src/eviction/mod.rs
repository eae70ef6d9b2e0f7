//! Chooses the cache keys that this replica's envelopes evict.
//!
//! A shard is kept at its *mark*, a little below `max_memory`. Each lane that is writing names victims for its share
//! of the excess. They go only when that envelope is applied, so the shard stays above the mark by what is written
//! in one commit. Where that would be much, as in a burst, room is also made for the lane's writes in flight.
//! It is not made for all of those, since most writes to a busy queue add nothing that stays.
//!
//! To name too many costs no key, since eviction stops at the mark. See `journal/eviction.md`.

mod candidates;
mod popularity;

use std::collections::VecDeque;
use std::time::Duration;

use keyspace::{CacheKeys, Candidate};
use level::fixed::format::VICTIMS_MAX;
use order::{Envelope, Order, Time};

use crate::Config;
use crate::payload::Payload;
use crate::state::{CacheNews, Eviction, State};
use candidates::{Candidates, Draw};
use popularity::Popularity;

/// About what a small key takes beside its name and value.
const KEY_BYTES: usize = 128;

/// An envelope draws this many candidates at most, which takes about a millisecond, and one more for each so many
/// bytes that it writes. No key is smaller than that, so eviction keeps up with any writer.
const DRAWS: usize = 512;
const BYTES_FOR_A_DRAW: usize = 48;

/// The names of one envelope's victims end at this size.
const NAMES_BYTES_MAX: usize = 1 << 20;

pub struct Evictor {
    lane: usize,
    mark: usize,
    popularity: Popularity,
    candidates: Candidates,
    /// This lane's envelopes that have yet to be applied, and the sums of their sizes.
    in_flight: VecDeque<InFlight>,
    written_bytes: usize,
    victim_bytes: usize,
    /// What could not be evicted, when that was last known.
    kept_bytes: usize,
    /// The shard has got cache keys since this replica last told of its reads.
    has_grown: bool,
}

struct InFlight {
    time: Time,
    written_bytes: usize,
    victim_bytes: usize,
    victims: Vec<Candidate>,
}

impl Evictor {
    pub fn new(config: &Config) -> Evictor {
        let mut evictor = Evictor {
            lane: config.lane,
            mark: 0,
            popularity: Popularity::default(),
            candidates: Candidates::new(config.lane),
            in_flight: VecDeque::new(),
            written_bytes: 0,
            victim_bytes: 0,
            kept_bytes: 0,
            has_grown: false,
        };
        evictor.set_limits(config);
        evictor.set_keys(config.cache_keys.clone());
        evictor
    }

    pub fn set_limits(&mut self, config: &Config) {
        // It is below the fifteen sixteenths at which a shard refuses a move.
        self.mark = config.eviction_mark.min(config.max_memory / 8 * 7);
    }

    pub fn set_keys(&mut self, keys: CacheKeys) {
        if keys != self.popularity.usage().keys {
            (self.candidates, self.kept_bytes) = (Candidates::new(self.lane), 0);
            if !keys.is_empty() {
                self.candidates.begin_survey();
            }
            self.popularity.set_keys(keys);
        }
    }

    fn is_on(&self) -> bool {
        !self.popularity.usage().keys.is_empty()
    }

    /// The part of the state that eviction cannot free. While there are victims, it can be out of date, and too low.
    pub fn kept_bytes(&self, state: &State) -> usize {
        let unnamed = state.used_bytes().saturating_sub(self.victim_bytes);
        if self.candidates.is_exhausted() { unnamed } else { unnamed.min(self.kept_bytes) }
    }

    /// Whether [`Evictor::advance`] has more to do at once.
    pub fn has_backlog(&self) -> bool {
        self.candidates.is_surveying()
    }

    /// Whether an envelope with no writes would be of use.
    pub fn wants_envelope(&self, state: &State) -> bool {
        state.used_bytes() > self.mark && self.candidates.len() > 0 || self.owes_news(state)
    }

    /// Its peers have a use for its reads only if they will soon evict.
    fn owes_news(&self, state: &State) -> bool {
        self.has_grown && state.used_bytes() > self.mark / 2 && self.popularity.has_news()
    }

    /// A peer's state has replaced this replica's.
    pub fn note_skip(&mut self, state: &mut State) {
        state.keyspace.share_usage(self.popularity.usage());
        if self.is_on() {
            self.candidates.begin_survey();
        }
    }

    pub fn note_applied(&mut self, envelope: &Envelope, news: CacheNews) {
        if !self.is_on() {
            return;
        }
        self.candidates.note_written(envelope.ops.len() + news.candidates.len() * KEY_BYTES);
        self.has_grown |= !news.candidates.is_empty();
        self.popularity.note_new_keys(news.candidates.len());
        self.candidates.extend(news.candidates);
        if envelope.lane != self.lane {
            self.popularity.hear(&news.reads);
        }
    }

    /// Call it before any envelope is applied. All up to `applied` have been, or never will be.
    pub fn advance(&mut self, now: Duration, applied: Time, state: &mut State) {
        while let Some(landed) = self.in_flight.pop_front_if(|it| it.time <= applied) {
            self.written_bytes -= landed.written_bytes;
            self.victim_bytes -= landed.victim_bytes;
            let spared = landed.victims.into_iter().filter_map(|it| state.keyspace.evictable(it));
            self.candidates.extend(spared.map(|key| key.candidate));
        }
        if self.is_on() {
            self.popularity.advance(now, self.candidates.len());
        }
        state.keyspace.share_usage(self.popularity.usage());
        if self.is_on()
            && let Some(kept) = self.candidates.advance(state)
        {
            self.kept_bytes = kept + state.used_bytes() - state.keyspace.used_bytes();
        }
        if self.candidates.is_exhausted() {
            self.kept_bytes = self.kept_bytes(state);
        }
        self.kept_bytes = self.kept_bytes.min(state.used_bytes());
    }

    /// Adds victims and news to an envelope that is about to be appended at `time`, unless that has been done.
    pub fn complete(&mut self, time: Time, payload: &mut Payload, order: &Order, state: &State) {
        if !self.is_on() || self.in_flight.back().is_some_and(|last| last.time == time) {
            return;
        }
        let size =
            |it: &wire::Batch| it.ops.len() + it.repeated_bytes() + it.keys.len() * KEY_BYTES;
        let written_bytes = payload.batches.iter().map(size).sum();
        self.written_bytes += written_bytes;
        let wanted = self.wanted_bytes(order, state);

        let mut own = InFlight { time, written_bytes, victim_bytes: 0, victims: Vec::new() };
        let (mut names, mut names_bytes) = (Vec::new(), 0);
        for _ in 0..VICTIMS_MAX.min(DRAWS + written_bytes / BYTES_FOR_A_DRAW) {
            if own.victim_bytes >= wanted || names_bytes >= NAMES_BYTES_MAX {
                break;
            }
            match self.candidates.draw(state, &self.popularity.usage().sketch) {
                Some(Draw::Victim(victim)) => {
                    own.victim_bytes += victim.bytes;
                    own.victims.push(victim.candidate);
                    names_bytes += victim.key.len();
                    names.push(victim.database.qualify(victim.key).into_owned().into());
                }
                Some(Draw::Nothing) => {}
                None => break,
            }
        }
        self.victim_bytes += own.victim_bytes;
        self.in_flight.push_back(own);
        if self.candidates.is_exhausted() {
            self.kept_bytes = self.kept_bytes(state);
        }

        let tells = self.owes_news(state);
        self.has_grown &= !tells;
        if tells || state.used_bytes() + self.written_bytes > self.mark {
            payload.eviction = Some(Eviction {
                mark: self.mark as u64,
                chosen: state.tables.stamp,
                victims: names,
                reads: if tells { self.popularity.take_news() } else { Vec::new() },
                makes_room: self.kept_bytes(state) <= self.mark,
            });
        }
    }

    /// How much this lane should evict, beyond the victims that it has in flight.
    fn wanted_bytes(&self, order: &Order, state: &State) -> usize {
        let is_writing = |&lane: &usize| {
            lane == self.lane || order.unapplied_in(lane, Time::ZERO).next().is_some()
        };
        let writers = (0..order.replicas()).filter(is_writing).count();
        let share = state.used_bytes().saturating_sub(self.mark).div_ceil(writers);
        // So much from each of four lanes fits between the mark and `max_memory`.
        let allowance = self.mark / 28;
        let burst = (state.used_bytes() + self.written_bytes).saturating_sub(self.mark + allowance);
        share.max(burst).saturating_sub(self.victim_bytes)
    }
}
