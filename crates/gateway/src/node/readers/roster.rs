//! The first gateway's list of its reading gateways: which take connections, and which have answered a roll call.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use wire::GatewayId;

use super::balance::{Balance, Change, Reading};
use super::{Dispatch, Order, REVIEW_EVERY, Report};
use crate::config::ReadSharing;
use crate::event::ClientId;

/// A reading gateway retires if it reaches fewer shards than the first gateway for this long.
const UNFIT_MAX: Duration = Duration::from_secs(2);
/// No other then starts for this long.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Starting,
    Serving,
    Retiring,
}

struct Reader {
    phase: Phase,
    /// Since when it has reached fewer shards than the first gateway.
    unfit_since: Option<Duration>,
    lent: usize,
    busy: f32,
    /// It owes no answer to this roll call or an earlier one. It never hears those from before its start.
    answered: u64,
    heard: Duration,
}

#[derive(Default)]
pub struct Roster {
    readers: BTreeMap<GatewayId, Reader>,
    balance: Balance,
    starts: u64,
    paused_until: Duration,
    last_dealt: GatewayId,
    /// The first gateway keeps the connections that are passed on to it.
    keeps_reads: bool,
    last_call: u64,
    /// No connection is lent until this call has been answered, and its callers have been served.
    recall: Option<u64>,
    callers: Vec<(u64, ClientId)>,
    /// For each reload since the lent connections left, the users whose logins it has left valid.
    pub kept_users: Vec<Vec<cluster::User>>,
    is_leaving: bool,
    /// When the load was last reviewed, and the count of plain reads by then.
    reviewed: (Duration, u64),
    /// The letters that are due. A reading gateway has its own here too.
    pub dispatches: VecDeque<Dispatch>,
}

impl Roster {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.readers.is_empty()
    }

    pub fn count(&self) -> usize {
        self.readers.len()
    }

    /// How many connections the reading gateways have, or are on their way to or from them.
    pub fn lent(&self) -> usize {
        self.readers.values().map(|it| it.lent).sum()
    }

    /// Whether a reading gateway that has connections has stood still. A write may be waiting there to come back.
    pub fn has_silent_reader(&self, now: Duration) -> bool {
        self.readers.values().any(|it| it.lent > 0 && now >= it.heard + REVIEW_EVERY * 3)
    }

    #[inline]
    pub fn may_lend(&self) -> bool {
        !self.is_empty() && self.recall.is_none()
    }

    pub fn takes_connections(&self, id: GatewayId) -> bool {
        let is_fit = |it: &Reader| it.phase == Phase::Serving && it.unfit_since.is_none();
        self.may_lend() && self.readers.get(&id).is_some_and(is_fit)
    }

    /// The reading gateway for a connection that has had this place before, if it should have one.
    pub fn deal(&mut self, place: Option<GatewayId>) -> Option<GatewayId> {
        match place {
            Some(GatewayId::FIRST) if self.keeps_reads => None,
            Some(id) if self.takes_connections(id) => Some(id),
            _ => {
                let later = self.readers.range((Excluded(self.last_dealt), Unbounded));
                let mut all = later.chain(&self.readers).map(|(&id, _)| id);
                self.last_dealt = all.find(|&id| self.takes_connections(id))?;
                Some(self.last_dealt)
            }
        }
    }

    pub fn note_lent(&mut self, id: GatewayId) {
        self.reader(id).lent += 1;
    }

    pub fn note_returned(&mut self, id: GatewayId) {
        self.reader(id).lent -= 1;
    }

    pub fn next_start(&mut self) -> u64 {
        self.starts += 1;
        self.starts
    }

    /// Has every reading gateway report, and if it `recalls`, first send its connections back. Returns the call's number.
    pub fn call_roll(&mut self, recalls: bool, caller: Option<ClientId>) -> u64 {
        self.last_call += 1;
        let number = self.last_call;
        for id in self.active() {
            self.dispatches.push_back(Dispatch::Order(id, Order::RollCall { number, recalls }));
        }
        self.recall = self.recall.max(recalls.then_some(number));
        self.callers.extend(caller.map(|client| (number, client)));
        number
    }

    pub fn is_answered(&self, call: u64) -> bool {
        self.readers.values().all(|it| it.answered >= call)
    }

    /// The settings have changed. Each lent connection takes them up as it comes back.
    pub fn note_revision(&mut self) {
        let is_due = self.dispatches.iter().any(|it| matches!(it, Dispatch::Revision(_)));
        if !self.is_empty() && !is_due {
            self.dispatches.extend(self.active().into_iter().map(Dispatch::Revision));
            self.call_roll(true, None);
        }
    }

    pub fn leave(&mut self) {
        self.is_leaving = true;
        self.active().into_iter().for_each(|id| self.retire(id));
    }

    /// `readable` is the first gateway's own count. Returns the clients whose roll calls have now been answered.
    pub fn take_report(
        &mut self,
        now: Duration,
        (id, report): (GatewayId, &Report),
        readable: usize,
    ) -> Vec<ClientId> {
        let reader = self.reader(id);
        reader.lent -= report.ended;
        (reader.busy, reader.heard) = (report.busy, now);
        reader.answered = report.answers.unwrap_or(reader.answered);
        let is_fit = report.readable >= readable.max(usize::from(reader.phase == Phase::Starting));
        reader.unfit_since = (!is_fit).then(|| reader.unfit_since.unwrap_or(now));
        let is_hopeless = reader.unfit_since.is_some_and(|since| now >= since + UNFIT_MAX);
        if reader.phase != Phase::Retiring && (is_hopeless || report.is_last) {
            self.paused_until = now + PAUSE_AFTER_FAILURE;
            self.retire(id);
        } else if reader.phase == Phase::Starting && is_fit {
            self.admit(now, id);
        }
        if report.is_last {
            assert_eq!(self.readers.remove(&id).map(|it| it.lent), Some(0));
        }
        let mut callers = std::mem::take(&mut self.callers);
        let answered = callers.extract_if(.., |it| self.is_answered(it.0)).map(|it| it.1).collect();
        self.callers = callers;
        answered
    }

    /// Call it once the turn's clients have been served.
    pub fn end_turn(&mut self) {
        if self.recall.is_some_and(|call| self.is_answered(call)) {
            self.recall = None;
            self.kept_users.clear();
        }
    }

    /// Starts and retires reading gateways. `may_start` says that every replica can tell a node's gateways apart, and `reads` counts
    /// the first gateway's plain reads. Returns any share of its own connections that it should pass on.
    pub fn review(
        &mut self,
        now: Duration,
        read_sharing: ReadSharing,
        (busy, reads): (f32, u64),
        may_start: impl FnOnce() -> bool,
    ) -> Option<(f32, GatewayId)> {
        let (then, reads_then) = std::mem::replace(&mut self.reviewed, (now, reads));
        let reads = (reads - reads_then) as f32 / now.saturating_sub(then).as_secs_f32();
        self.keeps_reads = !read_sharing.are_fixed && self.count() >= read_sharing.most;
        if self.is_leaving || self.readers.values().any(|it| it.phase != Phase::Serving) {
            return None;
        }
        let readers = Vec::from_iter(self.readers.iter().map(|(&id, it)| (id, it.busy)));
        let (lent, most) = (self.lent(), read_sharing.most);
        let change = match read_sharing.are_fixed && self.count() <= most {
            true => Change::Start(most - self.count()),
            false => {
                let reading = Reading { first: busy, reads, readers: &readers, lent, most };
                self.balance.review(now, reading)?
            }
        };
        match change {
            Change::Start(count @ 1..) if now >= self.paused_until && may_start() => {
                (0..count).for_each(|_| self.start(now));
            }
            Change::Start(_) => {}
            Change::Retire(id) => self.retire(id),
            Change::Shed { from: GatewayId::FIRST, share, to } => return Some((share, to)),
            Change::Shed { from, share, to } => {
                self.dispatches.push_back(Dispatch::Order(from, Order::Shed { share, to }));
            }
        }
        None
    }

    fn start(&mut self, now: Duration) {
        let id =
            (1..).map(GatewayId).find(|id| !self.readers.contains_key(id)).expect("one is free");
        let (phase, answered) = (Phase::Starting, self.last_call);
        let reader = Reader { phase, unfit_since: None, lent: 0, busy: 0.0, answered, heard: now };
        self.readers.insert(id, reader);
        self.dispatches.push_back(Dispatch::Start(id));
    }

    /// Gives a new reading gateway its share of each other's connections.
    fn admit(&mut self, now: Duration, to: GatewayId) {
        let serving = self.readers.iter().filter(|(_, it)| it.phase == Phase::Serving);
        let serving = Vec::from_iter(serving.map(|(&id, _)| id));
        let share = 1.0 / (serving.len() + 1) as f32;
        let shed = |from| Dispatch::Order(from, Order::Shed { share, to });
        self.dispatches.extend(serving.into_iter().map(shed));
        self.reader(to).phase = Phase::Serving;
        self.balance.note_change(now);
    }

    fn retire(&mut self, id: GatewayId) {
        self.reader(id).phase = Phase::Retiring;
        self.dispatches.push_back(Dispatch::Order(id, Order::Retire));
    }

    /// Those that have not been told to retire.
    fn active(&self) -> Vec<GatewayId> {
        self.readers.iter().filter(|(_, it)| it.phase != Phase::Retiring).map(|it| *it.0).collect()
    }

    fn reader(&mut self, id: GatewayId) -> &mut Reader {
        self.readers.get_mut(&id).expect("a reading gateway is listed until its last report")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;

    fn grow_to(roster: &mut Roster, most: usize) {
        let read_sharing = ReadSharing { most, are_fixed: true, reads_in_row: 1 };
        roster.review(NOW, read_sharing, (0.0, 0), || true);
        assert_eq!(roster.count(), most);
    }

    fn hear(roster: &mut Roster, id: u32, answers: Option<u64>) -> Vec<ClientId> {
        let report = Report { answers, readable: 1, ..Report::default() };
        roster.take_report(NOW, (GatewayId(id), &report), 1)
    }

    #[test]
    fn a_roll_call_does_not_wait_for_a_reader_that_started_after_it() {
        let (roster, caller) = (&mut Roster::default(), 7);
        grow_to(roster, 1);
        hear(roster, 1, None);
        let call = roster.call_roll(true, Some(caller));
        grow_to(roster, 2);
        assert_eq!(hear(roster, 2, None), []);
        assert_eq!(hear(roster, 1, Some(call)), [caller]);
        hear(roster, 1, None);
        roster.end_turn();
        assert!(roster.is_answered(call) && roster.may_lend());
    }
}
