//! A queue of keys that each need attention at some date, in Unix milliseconds.

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use prost::Message;

#[derive(Clone, Default)]
pub struct Deadlines {
    by_key: OrdMap<Bytes, u64>,
    earliest_first: OrdSet<(u64, Bytes)>,
}

/// The form of one in a checkpoint.
#[derive(Message)]
pub struct Deadline {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(uint64, tag = "2")]
    pub date: u64,
}

impl Deadlines {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    pub fn of(&self, key: &[u8]) -> Option<u64> {
        self.by_key.get(key).copied()
    }

    /// Replaces the key's deadline, or takes it away.
    pub fn set(&mut self, key: &Bytes, date: Option<u64>) {
        let old = self.of(key);
        if old == date {
            return;
        }
        if let Some(old) = old {
            self.earliest_first.remove(&(old, key.clone()));
        }
        if let Some(date) = date {
            self.by_key.insert(key.clone(), date);
            self.earliest_first.insert((date, key.clone()));
        } else {
            self.by_key.remove(key);
        }
    }

    pub fn first(&self) -> Option<u64> {
        self.earliest_first.get_min().map(|it| it.0)
    }

    /// Takes out the earliest key, if its deadline has come by this date.
    pub fn pop_due(&mut self, date: u64) -> Option<Bytes> {
        let (_, key) = self.earliest_first.get_min().filter(|it| it.0 <= date)?.clone();
        self.set(&key, None);
        Some(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = Deadline> {
        self.by_key.iter().map(|(key, &date)| Deadline { key: key.clone(), date })
    }
}
