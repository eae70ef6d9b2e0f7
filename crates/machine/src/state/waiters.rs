//! Blocked pops, waiting their turn. They are replicated so that a push finds the longest-waiting
//! worker of any region within its own commit.
//!
//! A waiter takes effect only under a *lease*. That is its batch's deadline at first, and is
//! renewed only by a gateway that knows of it and still wants it. So the gateway can always name a
//! time after which a pop that it has given up does nothing, whatever has become of the cancel.

use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use keyspace::Kind;
use level::fixed::size;
use prost::Message;
use timestamp::Time;
use wire::OpId;

#[derive(Clone, Message)]
pub struct Waiter {
    /// Breaks ties between waiters with the same `since`.
    #[prost(uint64, tag = "1")]
    pub ticket: u64,
    #[prost(fixed64, tag = "2")]
    pub session: u64,
    #[prost(message, required, tag = "3")]
    pub id: OpId,
    /// The encoded op. It is run again when one of `keys` has an item.
    #[prost(bytes = "bytes", tag = "4")]
    pub op: Bytes,
    #[prost(bytes = "bytes", repeated, tag = "5")]
    pub keys: Vec<Bytes>,
    /// Its `WB.ONCE` id, or empty.
    #[prost(bytes = "bytes", tag = "6")]
    pub once: Bytes,
    /// The list to which it will push, if it is a move.
    #[prost(bytes = "bytes", optional, tag = "7")]
    pub destination: Option<Bytes>,
    /// When it first parked. It may have been dismissed since, while its gateway was out of touch.
    #[prost(message, required, tag = "8")]
    pub since: Time,
    /// The deadline of the copy that parked it. Only a renewal lets it take effect later.
    #[prost(message, required, tag = "9")]
    pub deadline: Time,
    /// The number of the outcomes that say that it is parked.
    #[prost(uint64, tag = "10")]
    pub parked_in: u64,
    /// The number of the [`Kind`] that it waits for one of its keys to become.
    #[prost(uint32, tag = "11")]
    pub awaits: u32,
    /// It gets nil as soon as its keys have no item. Its lease ends at `deadline`, whatever is renewed.
    #[prost(bool, tag = "12")]
    pub has_timed_out: bool,
}

impl Waiter {
    /// Whether a key that holds this would end the wait.
    pub fn is_served_by(&self, kind: Option<Kind>) -> bool {
        kind.is_some_and(|kind| kind as u32 == self.awaits)
    }

    fn place_in_line(&self, key: &Bytes) -> PlaceInLine {
        (key.clone(), self.awaits, self.since, self.ticket)
    }
}

/// A key has a line for each kind of value that is awaited, so that a pop from a list never stands
/// in the way of one from a sorted set.
type PlaceInLine = (Bytes, u32, Time, u64);

#[derive(Clone, Default)]
pub struct Waiters {
    by_op: OrdMap<(u64, OpId), Arc<Waiter>>,
    lines: OrdMap<PlaceInLine, Arc<Waiter>>,
    by_once: OrdMap<Bytes, Arc<Waiter>>,
    timed_out: OrdSet<(u64, OpId)>,
    pub last_ticket: u64,
    /// How many parked moves will push to each list.
    destinations: OrdMap<Bytes, usize>,
    bytes: usize,
}

/// The memory that a waiter with this many keys takes, roughly.
pub fn bytes(keys: usize, op_bytes: usize) -> usize {
    size::WAITER + size::WAITER_KEY * keys + 2 * op_bytes
}

impl Waiters {
    /// Puts the waiter behind all that have waited at least as long.
    pub fn park(&mut self, waiter: Waiter) {
        self.last_ticket += 1;
        self.restore(Waiter { ticket: self.last_ticket, ..waiter });
    }

    pub fn restore(&mut self, waiter: Waiter) {
        let waiter = Arc::new(waiter);
        for key in &waiter.keys {
            self.lines.insert(waiter.place_in_line(key), waiter.clone());
        }
        if !waiter.once.is_empty() {
            self.by_once.insert(waiter.once.clone(), waiter.clone());
        }
        self.bytes += bytes(waiter.keys.len(), waiter.op.len());
        if let Some(key) = &waiter.destination {
            *self.destinations.entry(key.clone()).or_default() += 1;
        }
        if waiter.has_timed_out {
            self.timed_out.insert((waiter.session, waiter.id));
        }
        self.by_op.insert((waiter.session, waiter.id), waiter);
    }

    pub fn remove(&mut self, session: u64, id: OpId) {
        let waiter = self.by_op.remove(&(session, id)).expect("the caller found it");
        for key in &waiter.keys {
            self.lines.remove(&waiter.place_in_line(key));
        }
        self.by_once.remove(&waiter.once);
        self.timed_out.remove(&(session, id));
        if let Some(key) = &waiter.destination
            && let Some(count @ 2..) = self.destinations.remove(key)
        {
            self.destinations.insert(key.clone(), count - 1);
        }
        self.bytes -= bytes(waiter.keys.len(), waiter.op.len());
    }

    pub fn get(&self, session: u64, id: OpId) -> Option<&Arc<Waiter>> {
        self.by_op.get(&(session, id))
    }

    pub fn first_for(&self, key: &Bytes, kind: Kind) -> Option<Arc<Waiter>> {
        let (found, waiter) = self.lines.get_next(&(key.clone(), kind as u32, Time::ZERO, 0))?;
        (found.0 == key && found.1 == kind as u32).then(|| waiter.clone())
    }

    /// Those that wait for this key to become of this kind, first to last.
    pub fn line(&self, key: Bytes, kind: Kind) -> impl Iterator<Item = &Waiter> {
        let (first, last) =
            ((key.clone(), kind as u32, Time::ZERO, 0), (key, kind as u32, Time::MAX, u64::MAX));
        self.lines.range(first..=last).map(|(_, waiter)| waiter.as_ref())
    }

    #[inline]
    pub fn has_moves(&self) -> bool {
        !self.destinations.is_empty()
    }

    pub fn is_awaited(&self, key: &Bytes) -> bool {
        self.lines
            .get_next(&(key.clone(), 0, Time::ZERO, 0))
            .is_some_and(|(found, _)| found.0 == key)
    }

    pub fn first_of(&self, session: u64) -> Option<OpId> {
        let (&(found, id), _) = self.by_op.get_next(&(session, OpId::default()))?;
        (found == session).then_some(id)
    }

    /// The sessions and ids of those that have timed out.
    pub fn timed_out(&self) -> &OrdSet<(u64, OpId)> {
        &self.timed_out
    }

    pub fn with_once(&self, id: &Bytes) -> Option<Arc<Waiter>> {
        self.by_once.get(id).cloned()
    }

    pub fn has_any(&self, session: u64) -> bool {
        self.first_of(session).is_some()
    }

    pub fn is_destination(&self, key: &[u8]) -> bool {
        self.destinations.contains_key(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Waiter> {
        self.by_op.values().map(Arc::as_ref)
    }

    pub fn len(&self) -> usize {
        self.by_op.len()
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn check_invariants(&self) {
        for ((key, ..), waiter) in &self.lines {
            assert!(waiter.keys.contains(key) && self.get(waiter.session, waiter.id).is_some());
        }
        for waiter in self.iter() {
            let place = |key| waiter.place_in_line(key);
            assert!(waiter.keys.iter().all(|key| self.lines.contains_key(&place(key))));
        }
        assert_eq!(self.by_once.len(), self.iter().filter(|it| !it.once.is_empty()).count());
        assert_eq!(self.timed_out.len(), self.iter().filter(|it| it.has_timed_out).count());
        let moves = self.iter().filter(|it| it.destination.is_some()).count();
        assert_eq!(self.destinations.values().sum::<usize>(), moves);
        assert_eq!(self.bytes, self.iter().map(|it| bytes(it.keys.len(), it.op.len())).sum());
    }
}

#[cfg(test)]
mod tests {
    use keyspace::Keyspace;
    use wire::{Batch, Cancel, Op, Outcome, push_op};

    use super::super::{Payload, State, Tables};
    use super::*;

    const DEADLINE: u64 = 1000;
    const POP: OpId = OpId { seq: 1, index: 0 };

    fn command(session: u64, words: &[&'static str]) -> Batch {
        let mut ops = Vec::new();
        let op = Op::Command(words.iter().map(|&word| word.into()).collect());
        push_op(&mut ops, &op.encode(resp::Protocol::Resp2));
        Batch { session, seq: 1, ops: ops.into(), ..empty() }
    }

    fn empty() -> Batch {
        Batch { session: 1, deadline: Time::MAX, ..Batch::default() }
    }

    fn push() -> Batch {
        command(2, &["rpush", "q", "job"])
    }

    fn renewal(received: u64, until: u64) -> Batch {
        Batch { received, renewal: Some(Time::from_nanos(until)), ..empty() }
    }

    /// What becomes of a pop that parked at time 1. The tables go through a checkpoint at each
    /// step.
    fn fate(later: impl IntoIterator<Item = (u64, Batch)>) -> Outcome {
        let pop =
            Batch { deadline: Time::from_nanos(DEADLINE), ..command(1, &["blpop", "q", "0"]) };
        let mut state = State::new(0..16384, Keyspace::new(0..16384), Tables::default());
        for (time, batch) in [(1, pop)].into_iter().chain(later) {
            let payload = Payload { batches: vec![batch], ..Payload::empty() };
            state.apply(Time::from_nanos(time), payload.encode_to_vec().into());
            state.tables = Tables::decode(state.tables.encode().into()).unwrap();
        }
        let outcomes = state.tables.outcomes_after(1, 0).filter(|it| it.first == POP);
        outcomes.last().unwrap().iter().next().unwrap().1
    }

    #[test]
    fn a_pop_is_served_up_to_its_deadline_or_the_end_of_a_renewal() {
        assert_eq!(fate([(DEADLINE, push())]), Outcome::Took);
        assert_eq!(fate([(DEADLINE + 1, push())]), Outcome::Void);
        assert_eq!(fate([(2, renewal(1, 5000)), (5000, push())]), Outcome::Took);
        assert_eq!(fate([(2, renewal(1, 5000)), (5001, push())]), Outcome::Void);
    }

    #[test]
    fn a_renewal_does_not_cover_a_pop_that_its_gateway_has_not_heard_of() {
        assert_eq!(fate([(2, renewal(0, 5000)), (2000, push())]), Outcome::Void);
    }

    #[test]
    fn a_cancel_comes_before_the_ops_of_its_batch() {
        let cancels = vec![Cancel::withdrawal(POP)];
        let push = Batch { session: 1, seq: 2, cancels, ..push() };
        assert_eq!(fate([(2, push)]), Outcome::Void);
    }

    #[test]
    fn a_timeout_needs_the_lease_too_and_gets_none_from_its_own_batch() {
        let cancels = vec![Cancel::timeout(POP, None)];
        let timeout = Batch { cancels, ..renewal(1, 5000) };
        assert_eq!(fate([(DEADLINE, timeout.clone())]), Outcome::Replied);
        assert_eq!(fate([(DEADLINE + 1, timeout)]), Outcome::Void);
    }
}
