//! The steps of a request that commits in all its slots at once. docs/internals/transactions.md explains them.
//!
//! Each shard logs its [`Part`], and each slot of that keeps a *pledge* with the part's time. The verdict follows from the pledges alone.

use std::time::Duration;

use bytes::Bytes;
use prost::{Enumeration, Message};

use crate::holds::{AttemptId, is_slot};
use crate::{Leases, Time};

/// What all parts of a request know of it.
#[derive(Clone, PartialEq, Message)]
pub struct Pact {
    #[prost(message, required, tag = "1")]
    pub id: AttemptId,
    /// The first is the queue's, whose part is the *decision*.
    #[prost(uint32, repeated, tag = "2")]
    pub slots: Vec<u32>,
    /// The other parts only vouch for the saves of a pipeline, and have nothing to settle.
    #[prost(bool, tag = "3")]
    pub is_pipeline: bool,
    /// So many slots behind the first are in the decision too.
    #[prost(uint32, tag = "4")]
    pub companions: u32,
    /// The decision is only ever sent [firmly](Role::DecideFirmly), so its own pledge shows the verdict.
    #[prost(bool, tag = "5")]
    pub is_firm: bool,
}

impl Pact {
    pub fn slots(&self) -> impl Iterator<Item = u16> {
        self.slots.iter().map(|&it| it as u16)
    }

    /// The queue's slot.
    pub fn anchor(&self) -> u16 {
        self.slots[0] as u16
    }

    fn other_slots(&self) -> impl Iterator<Item = u16> {
        self.slots().skip(1).skip(self.companions as usize)
    }

    pub fn slots_with_intents(&self) -> Vec<u16> {
        match (self.is_pipeline, self.is_firm) {
            (true, _) => vec![self.anchor()],
            (_, true) => self.other_slots().collect(),
            _ => self.slots().collect(),
        }
    }

    /// The slots whose pledges give the verdict. The first is the anchor.
    pub fn deciding_slots(&self) -> impl Iterator<Item = u16> {
        let others = self.other_slots().take(if self.is_firm { 0 } else { usize::MAX });
        [self.anchor()].into_iter().chain(others)
    }

    pub(crate) fn is_sound(&self) -> bool {
        !self.slots.is_empty() && self.slots.iter().all(|&it| is_slot(it))
    }

    /// When the request has committed, if these pledges show that it has. A pledge counts for `life`.
    pub fn commit_time(
        &self,
        life: Duration,
        pledge_of: impl Fn(u16) -> Option<Time>,
    ) -> Option<Time> {
        let decided = pledge_of(self.anchor())?;
        let counts = |slot| pledge_of(slot).is_some_and(|it| it < decided && decided <= it + life);
        self.deciding_slots().skip(1).all(counts).then_some(decided)
    }
}

/// Whether these are slots in ascending order, and at least one.
fn are_slots(slots: &[u32]) -> bool {
    slots.is_sorted_by(|a, b| a < b) && slots.last().is_some_and(|&it| is_slot(it))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum Role {
    /// Writes of strings and hashes. The reply is theirs, or nil if the slot does not take them.
    Prepare = 0,
    /// It stands strictly behind a pipeline's saves, so its pledge says that those have run.
    Vouch = 1,
    /// The queue's part, while the others are on their way. It is void if the slot cannot keep it in doubt.
    Decide = 2,
    /// The queue's part once all others have their pledges. It runs as any write does.
    DecideFirmly = 3,
}

#[derive(Clone, PartialEq, Message)]
pub struct Part {
    #[prost(message, required, tag = "1")]
    pub pact: Pact,
    /// In ascending order.
    #[prost(uint32, repeated, tag = "2")]
    pub slots: Vec<u32>,
    #[prost(enumeration = "Role", tag = "3")]
    pub role: i32,
    /// An encoded [`crate::Op`] with these slots' commands.
    #[prost(bytes = "bytes", tag = "4")]
    pub request: Bytes,
    /// Its keys must have had notice for this long.
    #[prost(uint32, tag = "5")]
    pub notice_ms: u32,
    /// For a firm decision, the times of the other parts' pledges.
    #[prost(message, repeated, tag = "6")]
    pub pledges: Vec<Time>,
    /// The request books a job, whose own hash needs no notice.
    #[prost(bool, tag = "7")]
    pub books_job: bool,
}

impl Part {
    pub fn has(&self, slot: u16) -> bool {
        self.slots.binary_search(&slot.into()).is_ok()
    }

    pub fn is_decision(&self) -> bool {
        matches!(self.role(), Role::Decide | Role::DecideFirmly)
    }

    /// The slot by which it is routed.
    pub fn home(&self) -> u16 {
        if self.is_decision() { self.pact.anchor() } else { self.slots[0] as u16 }
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.pact.is_sound() && are_slots(&self.slots) && self.has(self.home())
    }
}

/// Names the pledges and intents that a request has in some slots.
#[derive(Clone, PartialEq, Message)]
pub struct PartId {
    #[prost(message, required, tag = "1")]
    pub attempt: AttemptId,
    /// In ascending order.
    #[prost(uint32, repeated, tag = "2")]
    pub slots: Vec<u32>,
}

impl PartId {
    pub fn new(attempt: AttemptId, slots: impl IntoIterator<Item = u16>) -> PartId {
        let mut slots = Vec::from_iter(slots.into_iter().map(u32::from));
        slots.sort_unstable();
        slots.dedup();
        PartId { attempt, slots }
    }

    pub fn slots(&self) -> impl Iterator<Item = u16> {
        self.slots.iter().map(|&it| it as u16)
    }

    pub fn has(&self, slot: u16) -> bool {
        self.slots.binary_search(&slot.into()).is_ok()
    }

    pub(crate) fn is_sound(&self) -> bool {
        are_slots(&self.slots)
    }
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Pledge {
    #[prost(uint32, tag = "1")]
    pub slot: u32,
    #[prost(message, required, tag = "2")]
    pub time: Time,
}

impl Pledge {
    pub fn slot(&self) -> u16 {
        self.slot as u16
    }
}

/// A request, and the pledges that one shard has given it.
#[derive(Clone, PartialEq, Message)]
pub struct Case {
    #[prost(message, required, tag = "1")]
    pub pact: Pact,
    /// In the order of their slots.
    #[prost(message, repeated, tag = "2")]
    pub pledges: Vec<Pledge>,
}

impl Case {
    pub fn pledged(&self, slot: u16) -> Option<Time> {
        let position = self.pledges.binary_search_by_key(&slot, Pledge::slot).ok()?;
        Some(self.pledges[position].time)
    }

    /// No more than is needed to find its verdict, and to end its intents in these slots.
    pub fn abridged(&self, slots: impl IntoIterator<Item = u16>) -> Case {
        let Pact { id, is_pipeline, is_firm, .. } = self.pact;
        let deciding = self.pact.deciding_slots().map(u32::from).collect();
        let named = PartId::new(id, self.pact.deciding_slots().chain(slots));
        let pledge = |slot: u16| Some(Pledge { slot: slot.into(), time: self.pledged(slot)? });
        Case {
            pact: Pact { id, slots: deciding, is_pipeline, companions: 0, is_firm },
            pledges: named.slots().filter_map(pledge).collect(),
        }
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.pact.is_sound() && self.pledges.iter().all(|it| is_slot(it.slot))
    }
}

/// A request's verdict, for some of its slots.
#[derive(Clone, PartialEq, Message)]
pub struct Ruling {
    #[prost(message, required, tag = "1")]
    pub part: PartId,
    /// Absent if it never will commit.
    #[prost(message, optional, tag = "2")]
    pub committed: Option<Time>,
    /// The order time at which this was so. It is zero if the request's own gateway has given it up.
    #[prost(message, required, tag = "3")]
    pub as_of: Time,
}

/// Ends intents. The reply is nil unless the shard has taken all these rulings.
#[derive(Clone, PartialEq, Message)]
pub struct Settle {
    #[prost(message, repeated, tag = "1")]
    pub rulings: Vec<Ruling>,
}

/// Drops the pledges of requests that were settled everywhere between these two times.
#[derive(Clone, PartialEq, Message)]
pub struct Discard {
    #[prost(message, repeated, tag = "1")]
    pub parts: Vec<PartId>,
    #[prost(message, required, tag = "2")]
    pub first_settled: Time,
    #[prost(message, required, tag = "3")]
    pub last_settled: Time,
}

/// A read. The reply is [`Pledged`], or nil unless the shard has all these slots.
#[derive(Clone, PartialEq, Message)]
pub struct Ask {
    #[prost(message, repeated, tag = "1")]
    pub parts: Vec<PartId>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Pledged {
    /// For each slot that was asked about. It is zero if there is no pledge.
    #[prost(message, repeated, tag = "1")]
    pub times: Vec<Time>,
    /// It may have dropped the pledges of requests that were settled up to this time.
    #[prost(message, required, tag = "2")]
    pub forgotten: Time,
}

/// A replica's errand: what had become of these requests by `time`? The reply is [`Judged`].
#[derive(Clone, PartialEq, Message)]
pub struct Judge {
    #[prost(message, repeated, tag = "1")]
    pub cases: Vec<Case>,
    #[prost(message, required, tag = "2")]
    pub time: Time,
    /// See [`crate::holds::Peek::stale_floor`].
    #[prost(message, optional, tag = "3")]
    pub stale_floor: Option<Time>,
    /// They are overdue. The gateway is to settle them, and need not reply.
    #[prost(bool, tag = "4")]
    pub settles: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Judged {
    /// For each case, when it committed. It is zero if it had not by `as_of`.
    #[prost(message, repeated, tag = "1")]
    pub times: Vec<Time>,
    #[prost(message, required, tag = "2")]
    pub as_of: Time,
}

/// The reply of a second [`crate::Outcome::Parked`]: the take has this job if the request commits.
/// Its last outcome follows when that is settled.
#[derive(Clone, PartialEq, Message)]
pub struct Promise {
    #[prost(message, required, tag = "1")]
    pub pact: Pact,
    #[prost(bytes = "bytes", tag = "2")]
    pub reply: Bytes,
    #[prost(message, required, tag = "3")]
    pub leases: Leases,
}

impl Promise {
    pub fn in_outcome(reply: Bytes) -> Option<Promise> {
        Promise::decode(reply).ok().filter(|it| it.pact.is_sound())
    }
}

/// A Bloom filter of the names of lists.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct ListFilter {
    #[prost(fixed64, tag = "1")]
    first: u64,
    #[prost(fixed64, tag = "2")]
    second: u64,
    #[prost(fixed64, tag = "3")]
    third: u64,
}

impl ListFilter {
    pub fn of(list: &[u8]) -> ListFilter {
        let bit = |shift: u32| 1 << (crate::fingerprint(list) >> shift & 63);
        ListFilter { first: bit(0), second: bit(8), third: bit(16) }
    }

    pub fn and(self, other: ListFilter) -> ListFilter {
        ListFilter {
            first: self.first | other.first,
            second: self.second | other.second,
            third: self.third | other.third,
        }
    }

    pub fn may_have(self, list: &[u8]) -> bool {
        self.and(ListFilter::of(list)) == self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_commits_only_if_every_other_pledge_is_just_before_its_decision() {
        let pact = Pact { slots: vec![0, 1, 2], ..Pact::default() };
        let commit_time = |pledges: [u64; 3]| {
            let pledge_of = |slot: u16| Some(pledges[usize::from(slot)]).filter(|&it| it > 0);
            let life = Duration::from_nanos(10);
            pact.commit_time(life, |slot| pledge_of(slot).map(Time::from_nanos)).map(Time::nanos)
        };
        assert_eq!(commit_time([20, 10, 19]), Some(20));
        for pledges in [[0, 10, 19], [20, 0, 19], [20, 10, 20], [20, 10, 21], [20, 9, 19]] {
            assert_eq!(commit_time(pledges), None, "{pledges:?}");
        }
    }

    #[test]
    fn an_abridged_case_has_the_same_verdict() {
        let pledge = |(slot, time)| Pledge { slot, time: Time::from_nanos(time) };
        let pledges = Vec::from([(0, 20), (1, 20), (2, 15), (3, 21)].map(pledge));
        for (count, is_firm, has_committed) in
            [(3, false, true), (4, false, false), (4, true, true)]
        {
            let pact =
                Pact { slots: (0..count).collect(), companions: 1, is_firm, ..Pact::default() };
            let whole = Case { pact, pledges: pledges.clone() };
            for case in [whole.abridged([1]), whole] {
                let time = case.pact.commit_time(Duration::from_nanos(10), |it| case.pledged(it));
                assert_eq!(time.is_some(), has_committed);
            }
        }
    }
}
