//! The strands of one table's links, and how long they wait for the grid.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::parcel::{Address, Parcel};
use super::strand::{Action, PROBE_EVERY, Strand, Way, Wish};
use crate::links::{End, LinkId};

const REVIEW_EVERY: Duration = Duration::from_millis(4);

/// A gateway waits three usual trips. Where all nodes are slow, leaving the grid would only add to
/// their work. One slow go-between has too few of the trips to stretch that much.
const PATIENCE_MIN: Duration = Duration::from_millis(25);
const PATIENCE_MAX: Duration = PROBE_EVERY;

#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// Messages sent through the grid.
    pub sent: u64,
    /// Times that a link left it.
    pub fallbacks: u64,
}

#[derive(Default)]
pub struct Strands {
    pub counts: Counts,
    by_link: FxHashMap<LinkId, (End, Strand)>,
    by_token: FxHashMap<u64, LinkId>,
    /// On average, through the grid.
    trip: Duration,
    next_review: Option<Duration>,
    outputs: VecDeque<(End, Output)>,
    /// Scratch space, empty between calls.
    scratch: Vec<Action>,
}

pub enum Output {
    Send(Way, Parcel),
    Deliver(Bytes),
}

impl Strands {
    /// For a link that this node's gateway has dialled. Until then its messages are bare.
    pub fn open(&mut self, end: End, me: usize) {
        let (gateway, host) = (me as u16, end.route.node as u16);
        self.insert(end, Address { is_for_host: true, gateway, host, token: rand::random() });
    }

    fn insert(&mut self, end: End, address: Address) {
        self.by_token.insert(address.token, end.id);
        self.by_link.insert(end.id, (end, Strand::new(address)));
    }

    pub fn close(&mut self, id: LinkId) {
        if let Some((_, strand)) = self.by_link.remove(&id) {
            self.by_token.remove(&strand.address.token);
        }
    }

    pub fn contains(&self, id: LinkId) -> bool {
        self.by_link.contains_key(&id)
    }

    /// The link to which a parcel from the grid belongs, if that still exists.
    pub fn find(&self, parcel: &Parcel) -> Option<End> {
        Some(self.by_link.get(self.by_token.get(&parcel.header.address.token)?)?.0)
    }

    pub fn send(
        &mut self,
        now: Duration,
        id: LinkId,
        wish: Wish,
        message: (usize, impl FnOnce(&mut Vec<u8>)),
    ) {
        let way = self.with(now, id, |strand, actions| strand.send(now, wish, message, actions));
        self.counts.sent += u64::from(way == Way::Grid);
    }

    /// After an error the link must be closed.
    pub fn receive(
        &mut self,
        now: Duration,
        end: End,
        way: Way,
        parcel: Parcel,
    ) -> Result<(), &'static str> {
        let address = parcel.header.address;
        if !self.contains(end.id) {
            if end.dialled || !address.is_for_host || usize::from(address.gateway) != end.route.node
            {
                return Err("it sent a parcel of another link");
            }
            self.insert(end, address.reversed());
        }
        let patience = self.patience();
        self.with(now, end.id, |strand, actions| {
            strand.receive(now, (way, parcel), patience, actions)
        })
    }

    pub fn next_review(&self) -> Duration {
        self.next_review.unwrap_or(Duration::MAX)
    }

    pub fn review(&mut self, now: Duration) {
        if self.next_review.take_if(|due| now >= *due).is_none() {
            return;
        }
        let patience = self.patience();
        let waiting = self.by_link.iter().filter(|(_, (_, strand))| strand.is_waiting());
        for id in waiting.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.with(now, id, |strand, actions| strand.review(now, patience, actions));
        }
    }

    pub fn poll(&mut self) -> Option<(End, Output)> {
        self.outputs.pop_front()
    }

    fn patience(&self) -> Duration {
        (self.trip * 3).clamp(PATIENCE_MIN, PATIENCE_MAX)
    }

    fn with<T>(
        &mut self,
        now: Duration,
        id: LinkId,
        act: impl FnOnce(&mut Strand, &mut Vec<Action>) -> T,
    ) -> T {
        let (end, strand) = self.by_link.get_mut(&id).expect("the caller found it");
        let result = act(strand, &mut self.scratch);
        if strand.is_waiting() {
            self.next_review.get_or_insert(now + REVIEW_EVERY);
        }
        for action in self.scratch.drain(..) {
            match action {
                Action::Send(way, parcel) => {
                    self.outputs.push_back((*end, Output::Send(way, parcel)))
                }
                Action::Deliver(message) => {
                    self.outputs.push_back((*end, Output::Deliver(message)))
                }
                Action::Timed(trip) => self.trip = (self.trip * 255 + trip.min(PATIENCE_MAX)) / 256,
                Action::GaveUp => self.counts.fallbacks += 1,
            }
        }
        result
    }
}
