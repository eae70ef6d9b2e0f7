//! Chooses the cache keys that this replica's envelopes evict.
//!
//! A shard is kept at its *mark*, a little below `max_memory`. Each lane that is writing names victims for its share
//! of the excess. They go only when that envelope is applied, so the shard stays above the mark by what is written
//! in one commit. Where that would be much, as in a burst, room is also made for the lane's writes in flight.
//! It is not made for all of those, since most writes to a busy queue add nothing that stays.
//!
//! A database that has a cap is kept at a mark of its own in the same way, with only its own keys as victims.
//!
//! To name too many costs no key, since eviction stops at the mark. See `journal/eviction.md`.

mod candidates;
mod pool;
mod popularity;

use std::collections::BTreeMap;
use std::iter::once;
use std::time::Duration;

use cluster::{Database, DatabaseCaps};
use keyspace::{CacheKeys, Level};
use level::fixed::format::VICTIMS_MAX;
use order::{Envelope, Order, Time};

use crate::Config;
use crate::payload::Payload;
use crate::state::{CacheNews, DatabaseLimit, Eviction, State};
use pool::{Hunt, Pool};
use popularity::Popularity;

/// About what a small key takes beside its name and value.
const KEY_BYTES: usize = 128;

/// An envelope draws this many candidates at most, which takes about a millisecond, and one more for each so many
/// bytes that it writes. No key is smaller than that, so eviction keeps up with any writer.
const DRAWS: usize = 512;
const BYTES_FOR_A_DRAW: usize = 48;

/// How far, beyond an eighth, a database's hard limit exceeds its cap.
const DATABASE_SLACK: usize = 1 << 20;

pub struct Evictor {
    lane: usize,
    popularity: Popularity,
    shard: Pool,
    caps: DatabaseCaps,
    /// One for each of `caps`.
    databases: BTreeMap<Database, Pool>,
    /// The shard has got cache keys since this replica last told of its reads.
    has_grown: bool,
}

/// Whether envelopes can carry the limits of databases. Until then only gateways enforce a cap, and it evicts nothing.
fn knows_caps(state: &State) -> bool {
    state.level().reaches(Level::FOURTH)
}

impl Evictor {
    pub fn new(config: &Config) -> Evictor {
        let mut evictor = Evictor {
            lane: config.lane,
            popularity: Popularity::default(),
            shard: Pool::new(config.lane, None),
            caps: DatabaseCaps::new(),
            databases: BTreeMap::new(),
            has_grown: false,
        };
        evictor.set_limits(config, config.max_memory);
        evictor.set_keys(config.cache_keys.clone());
        evictor
    }

    pub fn set_limits(&mut self, config: &Config, max_memory: usize) {
        // It is below the fifteen sixteenths at which a shard refuses a move.
        let mark_of = |limit: usize| limit / 8 * 7;
        self.shard.mark = config.eviction_mark.min(mark_of(max_memory));
        self.caps.clone_from(&config.database_caps);
        self.databases.retain(|database, _| self.caps.contains_key(database));
        let (lane, is_on) = (self.lane, self.is_on());
        for (&database, &cap) in &self.caps {
            let pool = self.databases.entry(database).or_insert_with(|| {
                let mut pool = Pool::new(lane, Some(database));
                pool.begin_anew(lane, is_on);
                pool
            });
            pool.mark = mark_of(cap);
        }
    }

    pub fn set_keys(&mut self, keys: CacheKeys) {
        if keys != self.popularity.usage().keys {
            let lane = self.lane;
            self.pools_mut().for_each(|pool| pool.begin_anew(lane, !keys.is_empty()));
            self.popularity.set_keys(keys);
        }
    }

    fn is_on(&self) -> bool {
        !self.popularity.usage().keys.is_empty()
    }

    /// Those that can evict.
    fn pools(&self, state: &State) -> impl Iterator<Item = &Pool> {
        let knows_caps = knows_caps(state);
        once(&self.shard).chain(self.databases.values().filter(move |_| knows_caps))
    }

    fn pools_mut(&mut self) -> impl Iterator<Item = &mut Pool> {
        once(&mut self.shard).chain(self.databases.values_mut())
    }

    /// The part of the state that eviction cannot free. While there are victims, it can be out of date, and too low.
    pub fn kept_bytes(&self, state: &State) -> usize {
        self.shard.kept_bytes(state)
    }

    /// See [`wire::Status::full_databases`].
    pub fn full_databases(&self, state: &State) -> u32 {
        let kept_bytes = |database: Database| match knows_caps(state) {
            true => self.databases[&database].kept_bytes(state),
            false => state.keyspace.database_bytes(database),
        };
        let full = self.caps.iter().filter(|&(&database, &cap)| kept_bytes(database) >= cap);
        full.map(|(database, _)| 1 << database.number()).sum()
    }

    /// Whether [`Evictor::advance`] has more to do at once.
    pub fn has_backlog(&self) -> bool {
        once(&self.shard).chain(self.databases.values()).any(|it| it.candidates.is_surveying())
    }

    /// Whether an envelope with no writes would be of use.
    pub fn wants_envelope(&self, state: &State) -> bool {
        self.pools(state).any(|pool| pool.wants_envelope(state)) || self.owes_news(state)
    }

    /// Its peers have a use for its reads only if they will soon evict.
    fn owes_news(&self, state: &State) -> bool {
        self.has_grown
            && self.pools(state).any(|pool| pool.may_evict_soon(state))
            && self.popularity.has_news()
    }

    /// Has the state count its uses of keys where this looks for them.
    pub fn share_usage(&self, state: &mut State) {
        state.keyspace.share_usage(self.popularity.usage());
    }

    /// A peer's state has replaced this replica's.
    pub fn note_skip(&mut self, state: &mut State) {
        self.share_usage(state);
        if self.is_on() {
            self.pools_mut().for_each(|pool| pool.candidates.begin_survey());
        }
    }

    pub fn note_applied(&mut self, envelope: &Envelope, news: CacheNews) {
        if !self.is_on() {
            return;
        }
        for pool in self.pools_mut() {
            pool.candidates.note_written(envelope.ops.len() + news.candidates.len() * KEY_BYTES);
            pool.candidates.extend(news.candidates.iter().copied());
        }
        self.has_grown |= !news.candidates.is_empty();
        self.popularity.note_new_keys(news.candidates.len());
        if envelope.lane != self.lane {
            self.popularity.hear(&news.reads);
        }
    }

    /// Call it before any envelope is applied. All up to `applied` have been, or never will be.
    pub fn advance(&mut self, now: Duration, applied: Time, state: &State) {
        self.pools_mut().for_each(|pool| pool.land(applied, state));
        let is_on = self.is_on();
        if is_on {
            self.popularity.advance(now, self.shard.candidates.len());
        }
        self.pools_mut().for_each(|pool| pool.review(is_on, state));
    }

    /// Adds limits, victims and news to an envelope that is about to be appended at `time`, unless that has been done.
    pub fn complete(&mut self, time: Time, payload: &mut Payload, order: &Order, state: &State) {
        if self.is_on() && !self.shard.has_hunted(time) {
            self.name_victims(time, payload, order, state);
        }
        let limit = |(database, &cap): (&Database, &usize)| DatabaseLimit {
            database: database.number().into(),
            limit: cap.saturating_add(cap / 8 + DATABASE_SLACK) as u64,
            mark: self.databases[database].mark as u64,
            makes_room: self.databases[database].makes_room(state) && self.is_on(),
        };
        if knows_caps(state) {
            payload.database_limits = self.caps.iter().map(limit).collect();
        }
    }

    fn name_victims(&mut self, time: Time, payload: &mut Payload, order: &Order, state: &State) {
        let size =
            |it: &wire::Batch| it.ops.len() + it.repeated_bytes() + it.keys.len() * KEY_BYTES;
        let written_bytes = payload.batches.iter().map(size).sum();
        let is_writing = |&lane: &usize| {
            lane == self.lane || order.unapplied_in(lane, Time::ZERO).next().is_some()
        };
        let mut hunt = Hunt {
            time,
            state,
            sketch: &self.popularity.usage().sketch,
            writers: (0..order.replicas()).filter(is_writing).count(),
            draws: VICTIMS_MAX.min(DRAWS + written_bytes / BYTES_FOR_A_DRAW),
            names: Vec::new(),
            names_bytes: 0,
        };
        self.shard.hunt(&mut hunt, written_bytes);
        if knows_caps(state) {
            // A batch does not say how much it writes to each database, so they make no room in advance.
            self.databases.values_mut().for_each(|pool| pool.hunt(&mut hunt, 0));
        }
        let victims = hunt.names;

        let tells = self.owes_news(state);
        self.has_grown &= !tells;
        if tells || self.shard.is_pressed(state) || !victims.is_empty() {
            payload.eviction = Some(Eviction {
                mark: self.shard.mark as u64,
                chosen: state.tables.stamp,
                victims,
                reads: if tells { self.popularity.take_news() } else { Vec::new() },
                makes_room: self.shard.makes_room(state),
            });
        }
    }
}
