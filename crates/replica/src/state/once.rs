//! The ids that clients have used with `WB.ONCE`, and the replies that they got.

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use order::Time;
use prost::Message;
use wire::{ONCE_WINDOW, Once, span};

/// A record's share of the two maps, roughly.
const RECORD_BYTES: usize = 256;

#[derive(Clone, Message)]
pub struct OnceRecord {
    #[prost(bytes = "bytes", tag = "1")]
    pub id: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub digest: Bytes,
    /// In lossless form. Empty if the id is only claimed here.
    #[prost(bytes = "bytes", tag = "3")]
    pub reply: Bytes,
    /// When it was last claimed or answered, and to which session. The window starts then.
    #[prost(fixed64, tag = "4")]
    pub time: Time,
    #[prost(fixed64, tag = "5")]
    pub session: u64,
}

impl OnceRecord {
    fn bytes(&self) -> usize {
        RECORD_BYTES + self.id.len() + self.reply.len()
    }
}

#[derive(Clone, Default)]
pub struct OnceTable {
    records: OrdMap<Bytes, OnceRecord>,
    oldest_first: OrdSet<(Time, Bytes)>,
    bytes: usize,
}

impl OnceTable {
    pub fn get(&self, id: &Bytes, time: Time) -> Option<&OnceRecord> {
        self.records.get(id).filter(|record| time < record.time + span(ONCE_WINDOW))
    }

    pub fn record(&mut self, once: &Once, reply: Bytes, session: u64, time: Time) {
        // Copied, or the table would keep whole envelopes alive.
        let (id, digest) = (Bytes::copy_from_slice(&once.id), Bytes::copy_from_slice(&once.digest));
        self.restore(OnceRecord { id, digest, reply, time, session });
    }

    pub fn restore(&mut self, record: OnceRecord) {
        self.remove(&record.id);
        self.bytes += record.bytes();
        self.oldest_first.insert((record.time, record.id.clone()));
        self.records.insert(record.id.clone(), record);
    }

    pub fn next_expiry(&self) -> Option<Time> {
        self.oldest_first.get_min().map(|(time, _)| time + span(ONCE_WINDOW))
    }

    pub fn forget_expired(&mut self, time: Time, budget: usize) {
        for _ in 0..budget {
            if self.next_expiry().is_none_or(|expiry| time < expiry) {
                return;
            }
            let (_, id) = self.oldest_first.get_min().expect("one has expired").clone();
            self.remove(&id);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &OnceRecord> {
        self.records.values()
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn remove(&mut self, id: &Bytes) {
        if let Some(record) = self.records.remove(id) {
            self.bytes -= record.bytes();
            self.oldest_first.remove(&(record.time, record.id));
        }
    }
}
