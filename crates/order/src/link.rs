//! Sending, and getting round a broken link.
//!
//! Every message says whom its author does not hear. While a peer says so, the others pass it the
//! missing replica's messages, byte for byte. On a healthy network nothing is relayed.

use std::cmp::Reverse;
use std::time::Duration;

use bytes::Bytes;

use crate::head_start::Delays;
use crate::message::{Body, Message};
use crate::order::Order;
use crate::peer::{RTT_MAX, within};
use crate::{Config, MAX_REPLICAS, nanos, nth_highest, record};

/// A message for the peer of lane `to`.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// The lane of the replica to send it to.
    pub to: usize,
    /// Catch-up traffic, already paced. Send it where it cannot queue ahead of a beat.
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

/// A peer that has been silent this long is not worth sending anything extra to.
const PRESENCE: Duration = Duration::from_millis(500);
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
            wall: self.now.wall,
            deaf_to: unheard.map(|peer| 1 << peer).sum(),
            envelopes,
            body,
            challenge: self.lineage.challenge(),
            founding: self.lineage.founding().cloned(),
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

    pub(crate) fn hears_directly(&self, peer: usize) -> bool {
        // On a starved machine every link seems to stall, and relaying would only add to the load.
        let stalled_after = (self.beat_interval() * 3).max(self.watch.patience * 2 / 5);
        within(self.peers[peer].heard_directly, self.now.mono, stalled_after)
    }

    pub(crate) fn is_present(&self, peer: usize) -> bool {
        self.peers[peer].heard_within(self.now.mono, PRESENCE + self.config.idle_beat * 2)
    }

    /// The round trip that replica `from` measures to `to`, if both are present.
    pub(crate) fn rtt_between(&self, from: usize, to: usize) -> Option<Duration> {
        if from == self.config.me {
            return self.peers[to].measured_rtt().filter(|_| self.is_present(to));
        }
        let rtt = Duration::from_micros(self.peers[from].word.rtts[to].into());
        (self.is_present(from) && !rtt.is_zero()).then_some(rtt.min(RTT_MAX))
    }

    /// The delays among the replicas that are in service, this one included.
    ///
    /// A replica whose lane is closed is dead, slow or behind, so its acknowledgements cannot be
    /// relied on, and its gateways go elsewhere. It counts only if there is no majority without it.
    pub(crate) fn delays(&self) -> Delays {
        let Config { me, replicas, .. } = self.config;
        let is_open = |it: usize| !self.lanes[it].is_decided(self.lanes[it].top);
        let in_service = |it: usize| it == me || (self.is_present(it) && is_open(it));
        let suffice = (0..replicas).filter(|&it| in_service(it)).count() >= self.config.majority();
        let counts = |it: usize| in_service(it) || (!suffice && self.is_present(it));

        let mut delays = Delays::default();
        for from in (0..replicas).filter(|&it| counts(it)) {
            delays[from][from] = Some(Duration::ZERO);
            for to in (0..from).filter(|&it| counts(it)) {
                let reports = [self.rtt_between(from, to), self.rtt_between(to, from)];
                let delay = reports.into_iter().flatten().min().map(|rtt| rtt / 2);
                delays[from][to] = delay;
                delays[to][from] = delay;
            }
        }
        delays
    }

    /// How much later than directly a lane's promises come by the quickest third replica.
    pub(crate) fn detour(&self, lane: usize) -> Duration {
        let me = self.config.me;
        let via = |third| Some(self.rtt_between(me, third)? + self.rtt_between(third, lane)?);
        let quickest = self.config.others().filter_map(via).min().unwrap_or_default();
        quickest.saturating_sub(self.peers[lane].rtt()) / 2
    }

    /// The round trip from a replica to its nearest majority.
    pub(crate) fn majority_rtt(&self, from: usize) -> Option<Duration> {
        let mut rtts = [None; MAX_REPLICAS];
        for (to, rtt) in rtts.iter_mut().enumerate().take(self.config.replicas) {
            *rtt = if to == from { Some(Duration::ZERO) } else { self.rtt_between(from, to) };
        }
        let nearness = rtts.into_iter().map(|rtt| rtt.map(Reverse));
        Some(nth_highest(nearness, self.config.majority())?.0)
    }

    /// The round trip to the farthest peer that is present.
    pub(crate) fn widest_rtt(&self) -> Duration {
        let present = self.config.others().filter(|&peer| self.is_present(peer));
        present.map(|peer| self.peers[peer].rtt()).max().unwrap_or_default()
    }
}
