//! What a stream remembers of `XADD IDMP`, so that an entry which is sent again is added once.

use super::StreamId;
use super::Title;
use super::keys::{ById, ByName};
use level::Prices;
use level::fixed::size;

/// Each `XADD` frees up to this many records that have lapsed. The others merely count as absent.
const FREED_AT_ONCE: usize = 4;

#[derive(Clone, Default)]
pub struct Producers {
    pub settings: Idempotence,
    /// By the id of the entry that each made, whose milliseconds say when it lapses.
    pub(super) sent: ById<Sent>,
    by_name: ByName<Producer>,
    weight: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Idempotence {
    /// How long a message is remembered.
    pub seconds: u64,
    /// How many of each producer's messages are.
    pub most: u64,
    pub added: u64,
    pub duplicates: u64,
}

impl Idempotence {
    /// The duration and the size that `XCFGSET` sets.
    pub fn limits(self) -> [u64; 2] {
        [self.seconds, self.most]
    }
}

impl Default for Idempotence {
    fn default() -> Idempotence {
        Idempotence { seconds: 100, most: 100, added: 0, duplicates: 0 }
    }
}

#[derive(Clone, PartialEq)]
pub(super) struct Sent {
    pub producer: Title,
    pub message: Title,
}

#[derive(Clone, Default)]
struct Producer {
    entries: ById<()>,
    messages: ByName<StreamId>,
}

impl Producers {
    /// The work of finding and remembering a message, given the bytes of its and its producer's names.
    pub fn change_cost(name_bytes: usize, prices: Prices) -> usize {
        8 * prices.lookup() + 16 * prices.compare(name_bytes)
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn producer_count(&self) -> usize {
        self.by_name.len()
    }

    pub fn message_count(&self, now: u64) -> usize {
        self.sent.len() - self.sent.rank(self.first_kept(now))
    }

    /// Each message's producer, name and entry, oldest first.
    pub fn messages(&self) -> impl Iterator<Item = (&[u8], &[u8], StreamId)> {
        let ids = (0..).map_while(|rank| self.sent.nth(rank));
        ids.filter_map(|id| self.sent.get(id).map(|it| (&it.producer[..], &it.message[..], id)))
    }

    /// The entry that this message has made, if that is remembered at the date `now`.
    pub fn find(&self, producer: &[u8], message: &[u8], now: u64) -> Option<StreamId> {
        let id = *self.by_name.get(producer)?.messages.get(message)?;
        (id >= self.first_kept(now)).then_some(id)
    }

    pub fn remember(&mut self, producer: &[u8], message: &[u8], id: StreamId) {
        self.put(producer, message, id);
        self.settings.added = self.settings.added.wrapping_add(1);
        let entries = &self.by_name.get(producer).expect("it has a message").entries;
        if let Some(oldest) = entries.nth(0).filter(|_| entries.len() as u64 > self.settings.most) {
            self.forget(oldest);
        }
    }

    pub fn free_lapsed(&mut self, now: u64) {
        for _ in 0..FREED_AT_ONCE {
            let Some(id) = self.sent.nth(0).filter(|id| *id < self.first_kept(now)) else { return };
            self.forget(id);
        }
    }

    /// Forgets every message, as new settings do in Redis.
    pub fn reset(&mut self, settings: Idempotence) {
        let old = std::mem::replace(self, Producers { settings, ..Producers::default() });
        let (bytes, allocations) = (old.weight, old.sent.len());
        crate::reaper::discard_value(old, bytes, allocations);
    }

    pub(super) fn put(&mut self, producer: &[u8], message: &[u8], id: StreamId) {
        let lapsed = self.by_name.get(producer).and_then(|it| it.messages.get(message)).copied();
        lapsed.into_iter().chain([id]).for_each(|id| self.forget(id));
        if self.by_name.get(producer).is_none() {
            self.by_name.insert(producer.into(), Producer::default());
            self.weight += size::PRODUCER;
        }
        let (name, known) = self.by_name.get_mut(producer).expect("it has been made");
        let sent = Sent { producer: name.clone(), message: message.into() };
        known.entries.insert(id, ());
        known.messages.insert(sent.message.clone(), id);
        self.weight += sent.weight();
        self.sent.insert(id, sent);
    }

    pub(super) fn forget(&mut self, id: StreamId) {
        let Some(sent) = self.sent.remove(id) else { return };
        let (_, known) = self.by_name.get_mut(&sent.producer).expect("it has a message");
        known.entries.remove(id);
        known.messages.remove(&sent.message);
        if known.entries.len() == 0 {
            self.by_name.remove(&sent.producer);
            self.weight -= size::PRODUCER;
        }
        self.weight -= sent.weight();
    }

    fn first_kept(&self, now: u64) -> StreamId {
        StreamId::new((now + 1).saturating_sub(self.settings.seconds.saturating_mul(1000)), 0)
    }
}

impl Sent {
    fn weight(&self) -> usize {
        size::SENT_MESSAGE + self.producer.len() + self.message.len()
    }
}
