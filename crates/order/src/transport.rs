//! Sends messages, and relays them around a broken link.
//!
//! Every message says whom its author does not hear. While a peer says so, the others pass it the
//! missing replica's messages, byte for byte. On a healthy network nothing is relayed.

use std::time::Duration;

use bytes::Bytes;

use crate::message::{Body, Message};
use crate::order::Order;
use crate::{nanos, record};

/// A message for the peer of lane `to`.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// The lane of the replica to send it to.
    pub to: usize,
    /// Whether this is catch-up traffic, whose rate is already limited. Send that on a link where
    /// it cannot queue ahead of a heartbeat.
    pub bulk: bool,
    /// The message.
    pub bytes: Bytes,
}

/// An encoded message, for one replica or for all.
pub(crate) struct Packet {
    to: Option<usize>,
    bulk: bool,
    bytes: Bytes,
}

/// A new process gives its links this long to come up before it calls any of them broken.
const LISTEN_FIRST: Duration = Duration::from_millis(200);

impl Order {
    /// The next message to send.
    pub fn poll_message(&mut self) -> Option<Outgoing> {
        self.outbox.pop_front()
    }

    pub(crate) fn pack(
        &self,
        to: Option<usize>,
        body: Option<Body>,
        envelopes: Vec<Bytes>,
    ) -> Packet {
        let bulk = matches!(body, Some(Body::Chunk(_)));
        let has_listened = self.now.mono >= self.launched + LISTEN_FIRST;
        let unheard = self.config.others().filter(|&it| has_listened && !self.hears_directly(it));
        let message = Message {
            author: self.config.me as u32,
            to: to.map(|to| to as u32),
            boots: self.boots.clone(),
            sent: nanos(self.now.mono),
            cluster_time: self.now.cluster_time,
            deaf_to: unheard.map(|peer| 1 << peer).sum(),
            envelopes,
            body,
            challenge: self.lineage.challenge(),
            founding: self.lineage.founding().cloned(),
            is_cleared: self.is_cleared,
        };
        Packet { to, bulk, bytes: record::encode(&message) }
    }

    pub(crate) fn broadcast(&mut self, body: Body) {
        self.post(self.pack(None, Some(body), Vec::new()));
    }

    pub(crate) fn send(&mut self, to: usize, body: Body) {
        self.post(self.pack(Some(to), Some(body), Vec::new()));
    }

    pub(crate) fn post(&mut self, Packet { to, bulk, bytes }: Packet) {
        let detour = to.is_some_and(|to| self.peers[to].is_deaf_to(self.config.me));
        for peer in self.config.others() {
            if to.is_none_or(|to| to == peer) || detour {
                self.enqueue(peer, bulk, bytes.clone());
            }
        }
    }

    fn enqueue(&mut self, to: usize, bulk: bool, bytes: Bytes) {
        self.counters.messages_sent += 1;
        self.counters.bytes_sent += bytes.len() as u64;
        self.outbox.push_back(Outgoing { to, bulk, bytes });
    }

    /// Passes on a message that came straight from its author, to those who would miss it.
    pub(crate) fn relay(&mut self, message: &Message, bytes: &Bytes) {
        let author = message.author as usize;
        let bulk = matches!(message.body, Some(Body::Chunk(_)));
        for peer in self.config.others().filter(|&peer| peer != author) {
            let wanted = match message.to {
                Some(to) => to as usize == peer,
                None => self.peers[peer].is_deaf_to(author) && self.is_present(peer),
            };
            if wanted {
                self.counters.relayed += 1;
                self.enqueue(peer, bulk, bytes.clone());
            }
        }
    }
}
