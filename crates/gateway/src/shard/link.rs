//! One connection to one replica, and whether it is alive.
//!
//! A gateway has a link to every shard, far too many for heartbeats. It pings only when an answer
//! is overdue, so an idle link costs nothing.

use std::time::Duration;

use wire::{Request, Reserve, Response, Status, Time, span};

use crate::context::Outputs;
use crate::{Event, ReplicaId};

/// Beyond the round trip, how long a ping may go unanswered before other replicas are dialled,
/// before they are used, and before the link is dialled afresh.
const LATE_AFTER: Duration = Duration::from_millis(50);
const SILENT_AFTER: Duration = Duration::from_millis(100);
const DEAD_AFTER: Duration = Duration::from_secs(3);

const FIRST_REDIAL: Duration = Duration::from_millis(50);
const URGENT_REDIAL: Duration = Duration::from_millis(250);
const LAST_REDIAL: Duration = Duration::from_secs(1);

/// A round trip below this is not worth planning for.
const MOMENT: Duration = Duration::from_millis(5);
const MAX_SLOWNESS: Duration = Duration::from_millis(70);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);

/// How often a detour is timed, and for how long a crowded one is left to other gateways.
const TIME_EVERY: Duration = Duration::from_millis(200);
const CROWDED_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    New,
    Dialling,
    Up,
    Down { since: Duration },
}

pub struct Link {
    pub replica: ReplicaId,
    /// All false until the replica has spoken.
    pub status: Status,
    /// Unanswered reads.
    pub reads: usize,
    phase: Phase,
    failures: u32,
    status_heard: Duration,
    /// When something was last heard, or nothing was expected.
    quiet_since: Duration,
    /// When the unanswered ping was sent, and since when nothing else has come either.
    pub ping_sent: Option<Duration>,
    doubted_since: Option<Duration>,
    is_silent: bool,
    reserve_sent: Option<(u64, Duration)>,
    /// On average.
    round_trip: Option<Duration>,
    last_round_trip: Option<Duration>,
    best_round_trip: Duration,
    /// By how much the last few were worse than the best.
    queueing: [Duration; 3],
    next_timing: Duration,
    crowded_until: Option<Duration>,
}

impl Link {
    pub fn new(replica: ReplicaId) -> Link {
        Link {
            replica,
            status: Status::default(),
            reads: 0,
            phase: Phase::New,
            failures: 0,
            status_heard: Duration::ZERO,
            quiet_since: Duration::ZERO,
            ping_sent: None,
            doubted_since: None,
            is_silent: false,
            reserve_sent: None,
            round_trip: None,
            last_round_trip: None,
            best_round_trip: MAX_ROUND_TRIP,
            queueing: Default::default(),
            next_timing: Duration::ZERO,
            crowded_until: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.phase == Phase::Up
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    /// Whether a farther replica would serve better, because this one has too much to do.
    pub fn is_crowded(&self) -> bool {
        self.crowded_until.is_some()
    }

    pub fn is_late(&self, now: Duration) -> bool {
        self.has_been_doubted(now, LATE_AFTER)
    }

    pub fn takes_reads(&self) -> bool {
        self.status.serving && !self.is_silent
    }

    pub fn takes_writes(&self) -> bool {
        self.status.term.is_some() && !self.is_silent
    }

    /// The replica's order time, roughly.
    pub fn clock(&self, now: Duration) -> Time {
        self.status.clock.saturating_add(span(now.saturating_sub(self.status_heard)))
    }

    pub fn lead(&self) -> Duration {
        // A run waits for the whole lead, so one slow answer must not set it for long.
        let lead = self.round_trip.min(self.last_round_trip);
        lead.filter(|&lead| lead > MOMENT).unwrap_or_default()
    }

    pub fn dial(&mut self, now: Duration, is_urgent: bool, outputs: &mut Outputs) {
        let longest = if is_urgent { URGENT_REDIAL } else { LAST_REDIAL };
        let is_due = match self.phase {
            Phase::New => true,
            Phase::Down { since } => now >= since + longest.min(FIRST_REDIAL * self.failures),
            Phase::Dialling | Phase::Up => false,
        };
        if is_due {
            self.phase = Phase::Dialling;
            outputs.events.push_back(Event::Dial(self.replica));
        }
    }

    pub fn connected(&mut self, now: Duration, outputs: &mut Outputs) {
        (self.phase, self.quiet_since) = (Phase::Up, now);
        self.ping(now, outputs);
    }

    pub fn disconnected(&mut self, now: Duration) {
        let failures = self.failures.saturating_add(1).min(1000);
        *self = Link { phase: Phase::Down { since: now }, failures, ..Link::new(self.replica) };
    }

    pub fn send(&mut self, request: Request, outputs: &mut Outputs) {
        if self.is_up() {
            outputs.requests.push_back((self.replica, request));
        }
    }

    pub fn reserve(&mut self, now: Duration, reserve: Reserve, outputs: &mut Outputs) {
        // An earlier one that is still unanswered is the one to time: it shows how slow the link is.
        self.reserve_sent.get_or_insert((reserve.round, now));
        self.send(Request::Reserve(reserve), outputs);
    }

    /// False for a straggler from a link that is closed.
    pub fn hear(&mut self, now: Duration, response: &Response) -> bool {
        if !self.is_up() {
            return false;
        }
        let asked = match response {
            Response::Pong(_) => self.ping_sent.take(),
            Response::Reserved(reservation) => {
                let timed = self.reserve_sent.take_if(|(round, _)| *round <= reservation.round);
                timed.filter(|(round, _)| *round == reservation.round).map(|(_, sent)| sent)
            }
            _ => None,
        };
        if let Some(asked) = asked {
            let sample = now.saturating_sub(asked).min(MAX_ROUND_TRIP);
            self.best_round_trip = self.best_round_trip.min(sample);
            self.queueing = [sample - self.best_round_trip, self.queueing[0], self.queueing[1]];
            self.last_round_trip = Some(sample);
            self.round_trip = Some(self.round_trip.map_or(sample, |old| (old * 3 + sample) / 4));
        }
        (self.quiet_since, self.doubted_since, self.is_silent, self.failures) =
            (now, None, false, 0);
        true
    }

    pub fn set_status(&mut self, now: Duration, status: Status) {
        (self.status, self.status_heard) = (status, now);
    }

    /// `quiet` is how much silence is normal, if an answer is expected at all. `lost` is time in
    /// which this node did not run. True if the link should be dialled afresh.
    pub fn watch(
        &mut self,
        now: Duration,
        lost: Duration,
        quiet: Option<Duration>,
        outputs: &mut Outputs,
    ) -> bool {
        if !self.is_up() {
            return false;
        }
        self.crowded_until.take_if(|until| now >= *until);
        if let Some(since) = &mut self.doubted_since {
            *since = now.min(*since + lost);
        }
        match quiet {
            None => self.quiet_since = now,
            Some(quiet) if now >= self.quiet_since + quiet + self.slowness() => {
                self.ping(now, outputs)
            }
            Some(_) => {}
        }
        self.is_silent = self.has_been_doubted(now, SILENT_AFTER);
        self.has_been_doubted(now, DEAD_AFTER)
    }

    /// For a link that is in use as a detour. It is crowded if its answers keep queueing for longer
    /// than `tolerance`.
    pub fn watch_detour(&mut self, now: Duration, tolerance: Duration, outputs: &mut Outputs) {
        if self.queueing.iter().all(|&queueing| queueing > tolerance) {
            (self.crowded_until, self.queueing) = (Some(now + CROWDED_FOR), Default::default());
        }
        if self.is_up() && now >= self.next_timing {
            self.next_timing = now + TIME_EVERY;
            self.ping(now, outputs);
        }
    }

    /// On a busy machine every answer is late, and a ping for each would only add to the load.
    fn slowness(&self) -> Duration {
        (self.round_trip.unwrap_or_default() * 3).min(MAX_SLOWNESS)
    }

    pub fn ping(&mut self, now: Duration, outputs: &mut Outputs) {
        self.doubted_since.get_or_insert(now);
        if self.ping_sent.is_none() {
            self.ping_sent = Some(now);
            self.send(Request::Ping(()), outputs);
        }
    }

    fn has_been_doubted(&self, now: Duration, patience: Duration) -> bool {
        let round_trip = self.round_trip.unwrap_or(MAX_ROUND_TRIP);
        self.doubted_since.is_some_and(|since| now >= since + round_trip + patience)
    }
}
