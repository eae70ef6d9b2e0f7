//! One attempt to copy a peer's state into memory, on top of whatever earlier attempts brought.

use cluster::Lane;
use order::{Cut, Time};
use prost::Message;
use replica::Level;
use replica::Snapshot;
use replica::transfer::{Error, Piece, Receiver, Stripe};

/// What a replica that catches up asks of its peer.
#[derive(Clone, PartialEq, Message)]
pub struct Changes {
    /// How far the asker has applied.
    #[prost(message, optional, tag = "4")]
    pub cut: Option<Cut>,
    /// For each slot, the time up to which the asker has all changes.
    #[prost(message, repeated, tag = "2")]
    pub since: Vec<Time>,
    /// The asker has just copied a state, and the envelopes after it were gone by the end.
    #[prost(bool, tag = "3")]
    pub is_repeat: bool,
    /// The asker keeps only the log, and wants [`replica::Replica::outline`].
    #[prost(bool, tag = "5")]
    pub wants_outline: bool,
}

impl Changes {
    /// Whether a state at `cut` is of any use to the asker.
    pub(super) fn would_gain_from(&self, cut: &Cut) -> bool {
        self.cut.as_ref().is_none_or(|own| cut.is_past(own))
    }
}

/// What the receiver holds.
#[derive(Clone, Copy, PartialEq)]
enum Base {
    /// The replica's own state, which has no keys.
    Empty,
    /// The replica's own state.
    Own,
    /// Some of a peer's slots as well.
    Partial,
    /// A peer's whole state, which the log can no longer continue.
    Outdated,
}

/// It does not touch the replica, so another thread can fill it.
pub struct Fetch {
    lane: Lane,
    /// How far the replica has applied, if there is one yet.
    cut: Option<Cut>,
    receiver: Receiver,
    base: Base,
    build: Level,
    wants_outline: bool,
}

impl Fetch {
    pub(super) fn new(lane: Lane, own: Snapshot, partial: Option<Receiver>, build: Level) -> Fetch {
        let cut = Some(own.cut.clone());
        let (base, receiver) = match partial {
            Some(receiver) => (Base::Partial, receiver),
            None if own.keyspace.key_count() == 0 => (Base::Empty, Receiver::on_top_of(own)),
            None => (Base::Own, Receiver::on_top_of(own)),
        };
        Fetch { lane, cut, receiver: receiver.in_build(build), base, build, wants_outline: false }
    }

    /// For a log-only replica that has applied up to `cut`.
    pub(super) fn of_outline(lane: Lane, cut: Cut, build: Level) -> Fetch {
        Fetch {
            cut: Some(cut),
            base: Base::Own,
            wants_outline: true,
            ..Fetch::from_nothing(lane, build)
        }
    }

    /// For a spare, which has no replica.
    pub(crate) fn from_nothing(lane: Lane, build: Level) -> Fetch {
        let receiver = Receiver::empty().in_build(build);
        Fetch { lane, cut: None, receiver, base: Base::Empty, build, wants_outline: false }
    }

    /// The lane of the peer to ask.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// Has the rest come from another peer.
    pub fn turn_to(&mut self, lane: Lane) {
        self.lane = lane;
    }

    pub fn request(&self) -> Changes {
        let Fetch { wants_outline, ref cut, .. } = *self;
        let since = if wants_outline { Vec::new() } else { self.receiver.since().to_vec() };
        Changes { cut: cut.clone(), since, is_repeat: self.is_repeat(), wants_outline }
    }

    /// Whether it has nothing yet, so that a large state may first come in stripes from all peers.
    pub fn is_empty(&self) -> bool {
        self.base == Base::Empty
    }

    /// The size of the keys that it holds, in memory.
    pub(crate) fn data_bytes(&self) -> usize {
        self.receiver.used_bytes()
    }

    pub fn is_resumed(&self) -> bool {
        self.base == Base::Partial
    }

    pub fn is_repeat(&self) -> bool {
        self.base == Base::Outdated
    }

    pub fn add_stripe(&mut self, stripe: Stripe, received: Snapshot) {
        self.note_received();
        self.receiver.add_stripe(stripe, received);
    }

    /// Takes the next piece of the peer's answer, and returns its state after the last. An error
    /// makes what it holds suspect, so the next fetch copies everything.
    pub fn add(&mut self, piece: Piece) -> Result<Option<Snapshot>, Error> {
        self.note_received();
        self.receiver
            .add(piece)
            .inspect_err(|_| self.receiver = Receiver::empty().in_build(self.build))
    }

    pub(super) fn repeated(self, cut: Cut) -> Fetch {
        Fetch { cut: Some(cut), base: Base::Outdated, ..self }
    }

    /// The receiver, unless nothing has come from a peer.
    pub(super) fn into_received(self) -> Option<Receiver> {
        matches!(self.base, Base::Partial | Base::Outdated).then_some(self.receiver)
    }

    fn note_received(&mut self) {
        if !self.is_repeat() {
            self.base = Base::Partial;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shard may be unable to move its applied time until the asker is back.
    #[test]
    fn a_state_with_more_envelopes_is_of_use_even_at_the_same_applied_time() {
        const TIME: Time = Time::from_nanos(5_000_000);
        let [own, mut further] = [TIME, Time::from_nanos(2 * TIME.nanos())]
            .map(|it| order::founding_at(it, 0, 2, 1).unwrap().0);
        let mut same_time = Vec::new();
        prost::encoding::message::encode(2, &TIME, &mut same_time);
        further.merge(&same_time[..]).unwrap();
        assert_eq!(further.time(), own.time());

        let changes = Changes { cut: Some(own.clone()), ..Changes::default() };
        assert!(changes.would_gain_from(&further));
        assert!(!changes.would_gain_from(&own));
    }
}
