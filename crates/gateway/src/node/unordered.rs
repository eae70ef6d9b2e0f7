//! The held writes that have had [an early reply](crate::pipeline::Pipeline::forewarn), and have no place in the order yet.
//!
//! Their program goes on, perhaps through another connection. So its host's later writes to their slots wait for them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use crate::event::ClientId;
use crate::follow_ups::Peer;

/// `None` stands for all slots.
type Slot = Option<u16>;

#[derive(Default)]
pub struct Unordered {
    /// When each connection had its early replies.
    told: BTreeMap<(IpAddr, Slot), BTreeSet<(Duration, ClientId)>>,
    /// The same time, and by slot the number of the connection's last write.
    by_client: BTreeMap<ClientId, (Duration, BTreeMap<Slot, u64>)>,
}

impl Unordered {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_client.is_empty()
    }

    pub fn insert(&mut self, now: Duration, peer: Peer, slots: BTreeMap<Slot, u64>) {
        self.remove(peer);
        for &slot in slots.keys() {
            self.told.entry((peer.host, slot)).or_default().insert((now, peer.client));
        }
        self.by_client.insert(peer.client, (now, slots));
    }

    /// The connection's write with this number has its place in the order, and no earlier one can follow it.
    pub fn note_applied(&mut self, peer: Peer, number: u64, slots: &[Slot]) {
        for slot in slots {
            if let Some(&mut (at, ref mut pending)) = self.by_client.get_mut(&peer.client)
                && pending.get(slot).is_some_and(|&last| last <= number)
            {
                pending.remove(slot);
                self.release(peer, at, *slot);
            }
        }
    }

    pub fn remove(&mut self, peer: Peer) {
        let Some((at, slots)) = self.by_client.remove(&peer.client) else { return };
        slots.into_keys().for_each(|slot| self.release(peer, at, slot));
    }

    fn release(&mut self, peer: Peer, at: Duration, slot: Slot) {
        let told = self.told.get_mut(&(peer.host, slot)).expect("it was inserted");
        told.remove(&(at, peer.client));
        if told.is_empty() {
            self.told.remove(&(peer.host, slot));
        }
    }

    /// Whether a write that came from this host at this time must follow one of them.
    pub fn precedes(&self, host: IpAddr, slot: Slot, came: Duration) -> bool {
        let has_earlier = |from: Slot, to: Slot| {
            let mut found = self.told.range((host, from)..=(host, to));
            found.any(|(_, told)| told.first().is_some_and(|&(at, _)| at < came))
        };
        has_earlier(None, None) || has_earlier(slot, slot.or(Some(u16::MAX)))
    }
}
