//! What is left of [ids and items](super::once) that have lapsed, for the retries that an outage has kept away.
//!
//! - Each item of `clients.unique_pushes` leaves a trace. A push that was held is judged as of its arrival.
//! - A `WB.ONCE` id leaves one only in a long outage, and its retry is then refused. No node can date a retry that
//!   comes to it from another, and at other times an id may be used again.
//!
//! Traces have a bound of their own, and do not count as data.

use std::time::Duration;

use level::Level;
use prost::Message;
use timestamp::Time;
use wire::Malformed;

use super::once::{Identity, OnceId, OnceRecord, OnceTable, SavedOnceTable, ShortDigest};
use crate::Rule;

const LIFE: Duration = Level::THIRD.lifetimes().trace();

/// All its times are the shard's measured ages.
#[derive(Clone, Default)]
pub struct Traces {
    /// Each expires [`LIFE`] after the record that it stands for, and has no reply.
    records: OnceTable,
    /// Every item that has lapsed after this has its trace.
    complete_after: Time,
    /// Until then, ids leave traces too.
    outage_ends: Time,
    /// When an author last heard all its peers. From level 4.
    all_heard: Option<Time>,
    /// The bound of the envelope that is being applied.
    most_bytes: usize,
}

#[derive(Message)]
pub struct SavedTraces {
    #[prost(message, required, tag = "1")]
    records: SavedOnceTable,
    #[prost(message, required, tag = "2")]
    complete_after: Time,
    #[prost(message, required, tag = "3")]
    outage_ends: Time,
    #[prost(message, optional, tag = "4")]
    all_heard: Option<Time>,
}

impl Traces {
    pub fn begin(age: Time) -> Traces {
        Traces { complete_after: age, ..Traces::default() }
    }

    pub fn begin_envelope(&mut self, age: Time, level: Level, payload: &crate::payload::Payload) {
        let share = payload.memory_limit.map_or(usize::MAX, |it| it as usize / 8);
        self.most_bytes = share.min(level.limits().trace_bytes());
        // An author knows nothing of an outage that has just ended, or that began before it started.
        let is_long = |heard| age.since(heard) >= level.lifetimes().long_outage();
        if payload.is_in_long_outage || self.all_heard.is_some_and(is_long) {
            self.outage_ends = age + level.lifetimes().first_retry();
        }
        if payload.hears_all && level.reaches(Level::FOURTH) && Rule::LogTimesOutages.is_kept() {
            self.all_heard = Some(age);
        }
        self.records.forget_expired(age, level.limits().swept());
    }

    /// The shard has gained slots, whose items' traces have stayed behind.
    pub fn note_gap(&mut self, age: Time) {
        self.complete_after = self.complete_after.max(age);
    }

    pub fn is_complete_after(&self, age: Time) -> bool {
        self.complete_after <= age
    }

    pub fn is_in_outage(&self, age: Time) -> bool {
        age < self.outage_ends
    }

    /// A record that had this expiry is being freed at this age.
    pub fn keep(&mut self, Identity { id, digest, slots }: Identity, expiry: Time, age: Time) {
        let keeps_ids = self.is_in_outage(age) && self.has_room_for_id();
        if digest != ShortDigest::default() && !keeps_ids {
            return;
        }
        let trace = OnceRecord { digest, slots, reply: Default::default(), custody: None };
        self.records.put_until(&id, trace, age, expiry + LIFE);
        if self.records.bytes() > self.most_bytes
            && let Some(oldest) = self.records.next_expiry()
        {
            self.records.forget_expired(oldest, 2);
            self.note_gap(oldest - LIFE);
        }
    }

    fn has_room_for_id(&self) -> bool {
        self.records.bytes() < self.most_bytes / 2
    }

    pub fn records(&self) -> &OnceTable {
        &self.records
    }

    /// Takes the trace of an id whose slot is coming here. See [`OnceTable::import`].
    pub fn import(&mut self, exported: &[u8], theirs: Time, age: Time, time: Time) -> Option<()> {
        if self.has_room_for_id() {
            self.records.import(exported, theirs, age, time)
        } else {
            Some(())
        }
    }

    /// Whether the item was still remembered at this age.
    pub fn had_item(&self, id: &OnceId, age: Time) -> bool {
        self.records.get(id, age + LIFE).is_some()
    }

    pub fn has_id(&self, identity: &Identity, age: Time) -> bool {
        self.records.get(&identity.id, age).is_some_and(|it| it.digest == identity.digest)
    }

    pub fn save(&self) -> SavedTraces {
        let Traces { complete_after, outage_ends, all_heard, .. } = *self;
        SavedTraces { records: self.records.save(), complete_after, outage_ends, all_heard }
    }

    pub fn load(saved: SavedTraces) -> Result<Traces, Malformed> {
        let SavedTraces { records, complete_after, outage_ends, all_heard } = saved;
        Ok(Traces {
            records: OnceTable::load(records)?,
            complete_after,
            outage_ends,
            all_heard,
            most_bytes: 0,
        })
    }
}
