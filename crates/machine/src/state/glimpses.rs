//! The streams that the last envelope gave entries for clients in `XREAD BLOCK`. This is not replicated.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use keyspace::{Glimpse, Keyspace, StreamId, position_of};
use timestamp::Time;

/// The ids after which clients wait for entries.
pub trait Cursors: Send + Sync {
    /// The lowest in this stream that is at least `from`. See [`keyspace::Resumption::cursors`].
    fn lowest(&self, stream: u64, from: StreamId) -> Option<StreamId>;
}

#[derive(Default)]
pub struct Glimpses {
    cursors: Option<Arc<dyn Cursors>>,
    /// In each stream, the cursors below this id have their glimpse.
    served: BTreeMap<u64, StreamId>,
    taken: Vec<Glimpse>,
}

impl Glimpses {
    /// Has the next envelope take a glimpse after the first request that gives each of these cursors an entry.
    pub fn begin(&mut self, cursors: Arc<dyn Cursors>) {
        *self = Glimpses { cursors: Some(cursors), ..Glimpses::default() };
    }

    /// Returns them in the order in which they were taken.
    pub fn end(&mut self) -> Vec<Glimpse> {
        std::mem::take(self).taken
    }

    pub(super) fn note_growth(&mut self, key: &Bytes, keyspace: &Keyspace, time: Time) {
        let stream = position_of(key);
        let from = self.served.get(&stream).copied().unwrap_or(StreamId::MIN);
        if let Some(after) = self.cursors.as_ref().and_then(|it| it.lowest(stream, from))
            && let Some(glimpse) = keyspace.glimpse(key, after, time)
        {
            self.served.insert(stream, glimpse.newest);
            self.taken.push(glimpse);
        }
    }
}
