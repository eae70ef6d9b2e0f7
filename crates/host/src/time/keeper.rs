//! Works out, once in each turn, all that the gateway needs to know of time.
//!
//! A suspended machine's monotonic clock stands still, unless its kernel knows of the suspension. Three other clocks
//! can show the gap. Every gain counts, though it may be only a step of that clock, and though another clock may have
//! shown the same gap: a needless entry in the ledger loses nothing.
//!
//! - **Its wall clock** shows the gap at once.
//! - **[The cluster's clock](super::expectation)** shows it even if the wall clock stood still too.
//! - **Most wall clocks** show it if the cluster's clock stood still as well, as when other nodes restart and take the
//!   time from the suspended ones. A replica has heard them before it can commit again, and says so in its status.

use std::collections::BTreeMap;
use std::time::Duration;

use gateway::{Gap, GapKind, ReplicaId, Turn};
use wire::{Request, Response, Status};

use super::expectation::Expectation;
use super::{BACKLOG, GatewayProof, HEAD_START_MAX, MachineTime, NOISE, Rule};

#[derive(Default)]
pub struct Timekeeper {
    first: Option<MachineTime>,
    last: Option<MachineTime>,
    /// When the gateway wanted its next turn.
    due: Duration,
    /// When the wall clock leapt, until the replica side has compared the clocks too and still gives a proof.
    /// Either side may be the first to run after a suspension.
    leapt: Option<Duration>,
    expectation: Expectation,
    /// When each replica last told its [calendar](wire::Calendar), and its milliseconds.
    calendars: BTreeMap<ReplicaId, (Duration, i64)>,
    gaps: Vec<Gap>,
}

impl Timekeeper {
    /// Returns the turn, and whether the replicas' proofs may be used in it. [`Self::take_gaps`] must follow.
    pub fn begin_turn(&mut self, machine: MachineTime, proof: GatewayProof) -> (Turn, bool) {
        let now = machine.mono;
        self.first.get_or_insert(machine);
        let last = self.last.replace(machine).unwrap_or(machine);
        self.compare_clocks(last, machine);
        let skip = machine.unseen.saturating_sub(last.unseen);
        if !skip.is_zero() {
            self.expectation.note_skip(now, skip, &mut self.gaps);
        }
        let GatewayProof { proof, holds_across_shards } = proof;
        self.leapt.take_if(|leapt| proof.is_renewed_since(*leapt));
        let is_trusted = self.leapt.is_none() || !Rule::LeapsSuspendProofs.is_kept();
        let proof = if is_trusted { proof } else { Default::default() };
        self.expectation.note_proof(now, &proof, &mut self.gaps);
        let clock::Bounds { earliest, latest } = proof.at(now);
        let expected = self.expectation.at(now).filter(|_| Rule::BoundsShowFreezes.is_kept());
        let lateness = now.saturating_sub(self.due.max(last.mono));
        (Turn { earliest, latest, holds_across_shards, expected, lateness, skip }, is_trusted)
    }

    pub fn take_gaps(&mut self) -> impl Iterator<Item = Gap> {
        self.gaps.drain(..)
    }

    pub fn end_turn(&mut self, next_due: Duration) {
        self.due = next_due;
    }

    #[inline]
    pub fn note_request(&mut self, request: &Request) {
        if let &Request::Testify(question) = request {
            self.expectation.note_question(question);
        }
    }

    #[inline]
    pub fn note_response(&mut self, now: Duration, replica: ReplicaId, response: &Response) {
        match response {
            Response::Testimony(it) => self.expectation.note_testimony(now, it, &mut self.gaps),
            Response::Status(status) | Response::Pong(status) if status.term.is_some() => {
                self.expectation.note_order_time(now, status.clock, &mut self.gaps);
                self.note_dates(now, replica, status);
            }
            _ => {}
        }
    }

    fn compare_clocks(&mut self, last: MachineTime, MachineTime { mono, wall, .. }: MachineTime) {
        let expected = last.wall + mono.saturating_sub(last.mono);
        let length = wall.since(expected);
        // A wall clock that was set back can hide any gap.
        if length > NOISE || wall < last.wall && expected.since(wall) > NOISE {
            self.leapt = Some(mono);
        }
        if length > NOISE && Rule::WallShowsSuspensions.is_kept() {
            let kind = GapKind::Wall { after: last.mono };
            self.gaps.push(Gap { until: mono + BACKLOG, length, kind, is_hindsight: false });
        }
    }

    fn note_dates(&mut self, now: Duration, replica: ReplicaId, status: &Status) {
        let mut report = |length, shard| {
            let kind = GapKind::Calendar(shard);
            self.gaps.push(Gap { until: now + BACKLOG, length, kind, is_hindsight: true });
        };
        // Until now, a gap can only have left the wall clock behind the others. One that is wrong may hide any gap.
        if let Some(first) = self.first.filter(|_| self.calendars.is_empty()) {
            let wall = first.wall + now.saturating_sub(first.mono);
            let is_wrong = status.calendar.date(status.clock).abs_diff(wall) > HEAD_START_MAX;
            if is_wrong && Rule::WrongWallsMayHideGaps.is_kept() {
                report(Duration::MAX, None);
            }
        }
        let millis = status.calendar.millis();
        let own = self.calendars.insert(replica, (now, millis));
        if own.is_some_and(|(_, former)| millis <= former) {
            return;
        }
        // A replica that is new, or has been away, starts from what the rest of its shard has said meanwhile.
        let away_from = own.map(|(heard, _)| heard + BACKLOG);
        let meanwhile = self.calendars.iter().filter(|&(&it, &(heard, _))| {
            it != replica && it.shard == replica.shard && Some(heard) > away_from
        });
        let former = meanwhile.map(|(_, it)| it.1).min().max(own.map(|it| it.1));
        let step = millis.saturating_sub(former.unwrap_or(millis));
        if step > 0 && Rule::CalendarsShowSuspensions.is_kept() {
            report(Duration::from_millis(step as u64), Some(replica.shard));
        }
    }
}
