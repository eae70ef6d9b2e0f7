//! One connection to one replica, with its failure detector.
//!
//! A gateway has a link to every shard, which is far too many for heartbeats. It pings only when an
//! answer is overdue, so an idle link costs nothing unless it leads to a [home](super::home).

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Request, Reserve, Response, Status, Time};

use crate::event::{Event, ReplicaId};

/// How long past the RTT a ping may go unanswered before other replicas are dialled, before they
/// are used, and before this link is closed and dialled again.
const LATE_AFTER: Duration = Duration::from_millis(50);
const SILENT_AFTER: Duration = Duration::from_millis(100);
const DEAD_AFTER: Duration = Duration::from_secs(3);

/// A link is *backlogged* while a ping is this long past its RTT, whatever else comes meanwhile. The
/// replica may well have sent its gateways away by then, but that status waits in the same queue.
const BACKLOGGED_AFTER: Duration = Duration::from_millis(150);
/// While a write is overdue, the link is pinged this often.
const PROBE_EVERY: Duration = Duration::from_millis(100);

/// The wait before dialling again, while commands need the link and while none does.
const URGENT_REDIAL_AFTER: Duration = Duration::from_millis(100);
const REDIAL_AFTER: Duration = Duration::from_millis(500);

/// The most that a slow link adds to the silence that prompts a ping.
const MAX_SLOWNESS: Duration = Duration::from_millis(70);
const MAX_RTT: Duration = Duration::from_millis(500);

/// What the links have for the gateway's caller.
#[derive(Default)]
pub struct Outbox {
    pub requests: VecDeque<(ReplicaId, Request)>,
    pub events: VecDeque<Event>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    New,
    Dialling,
    Up,
    Down { since: Duration },
}

pub struct Link {
    replica: ReplicaId,
    phase: Phase,
    /// What the replica last said of itself, and when. All false until it has spoken.
    status: Status,
    status_heard: Duration,
    /// The monotonic clock has skipped since, so the times in the status cannot be brought up to date.
    is_status_outdated: bool,
    /// The last date that the replica told while it served, and when.
    date: Option<(Time, Duration)>,
    /// When something was last heard, or nothing was expected.
    quiet_since: Duration,
    ping_sent: Option<Duration>,
    /// Since when a ping has been out and nothing at all has been heard.
    doubted_since: Option<Duration>,
    is_silent: bool,
    /// Since when a ping has been out, leaving out the time in which this node did not run.
    pong_awaited_since: Option<Duration>,
    is_backlogged: bool,
    next_probe: Duration,
    /// The round and the departure of a reservation that is being timed.
    reserve_sent: Option<(u64, Duration)>,
    smoothed_rtt: Option<Duration>,
    last_rtt: Option<Duration>,
    least_rtt: Option<Duration>,
}

impl Link {
    pub fn new(replica: ReplicaId) -> Link {
        Link {
            replica,
            phase: Phase::New,
            status: Status::default(),
            status_heard: Duration::ZERO,
            is_status_outdated: false,
            date: None,
            quiet_since: Duration::ZERO,
            ping_sent: None,
            doubted_since: None,
            is_silent: false,
            pong_awaited_since: None,
            is_backlogged: false,
            next_probe: Duration::ZERO,
            reserve_sent: None,
            smoothed_rtt: None,
            last_rtt: None,
            least_rtt: None,
        }
    }

    pub fn replica(&self) -> ReplicaId {
        self.replica
    }

    pub fn status(&self) -> &Status {
        &self.status
    }

    pub fn is_up(&self) -> bool {
        self.phase == Phase::Up
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub fn quiet_since(&self) -> Duration {
        self.quiet_since
    }

    pub fn is_late(&self, now: Duration) -> bool {
        self.is_overdue(self.doubted_since, now, LATE_AFTER)
    }

    pub fn is_dead(&self, now: Duration) -> bool {
        self.is_overdue(self.doubted_since, now, DEAD_AFTER)
    }

    pub fn takes_reads(&self) -> bool {
        self.status.serving && !self.is_silent
    }

    pub fn takes_writes(&self) -> bool {
        self.status.term.is_some() && !self.is_silent && !self.is_status_outdated
    }

    /// Among the replicas that take writes, those with the least of this are used.
    pub fn reluctance(&self) -> u8 {
        if self.status.leaving { 2 } else { (self.status.slow || self.is_backlogged).into() }
    }

    /// An estimate of the order time that the replica would give a batch now.
    pub fn order_time(&self, now: Duration) -> Time {
        let elapsed = now.saturating_sub(self.status_heard);
        self.status.clock + if self.is_status_outdated { Duration::ZERO } else { elapsed }
    }

    /// The date by the shard's calendar, if the replica has told it.
    pub fn time_of_day(&self, now: Duration) -> Option<Time> {
        self.date.map(|(date, heard)| date + now.saturating_sub(heard))
    }

    /// The monotonic clock has skipped. If it jumped, deadlines that were worked out from the last
    /// status would be far ahead, and so would the floors that follow from them.
    pub fn ask_time_again(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.is_up() {
            self.is_status_outdated = true;
            self.ping(now, outbox);
        }
    }

    /// An estimate of the RTT that one slow answer does not raise for long.
    pub fn rtt(&self) -> Duration {
        self.smoothed_rtt.min(self.last_rtt).unwrap_or_default()
    }

    /// The RTT with no queue on the way, as far as that has been seen.
    pub fn least_rtt(&self) -> Duration {
        self.least_rtt.unwrap_or_default()
    }

    pub fn dial(&mut self, now: Duration, is_urgent: bool, outbox: &mut Outbox) {
        let wait = if is_urgent { URGENT_REDIAL_AFTER } else { REDIAL_AFTER };
        let is_due = match self.phase {
            Phase::New => true,
            Phase::Down { since } => now >= since + wait,
            Phase::Dialling | Phase::Up => false,
        };
        if is_due {
            self.phase = Phase::Dialling;
            outbox.events.push_back(Event::Dial(self.replica));
        }
    }

    pub fn connected(&mut self, now: Duration, outbox: &mut Outbox) {
        self.phase = Phase::Up;
        self.quiet_since = now;
        self.ping(now, outbox);
    }

    pub fn disconnected(&mut self, now: Duration) {
        *self = Link { phase: Phase::Down { since: now }, ..Link::new(self.replica) };
    }

    pub fn send(&mut self, request: Request, outbox: &mut Outbox) {
        if self.is_up() {
            outbox.requests.push_back((self.replica, request));
        }
    }

    pub fn reserve(&mut self, now: Duration, reserve: Reserve, outbox: &mut Outbox) {
        // If an earlier one is still unanswered, that one shows how slow the link is.
        self.reserve_sent.get_or_insert((reserve.round, now));
        self.send(Request::Reserve(reserve), outbox);
    }

    /// Takes any response as a sign of life, and notes the status and the RTT if it shows them.
    pub fn hear(&mut self, now: Duration, response: &Response) {
        let asked = match response {
            Response::Pong(_) => {
                (self.pong_awaited_since, self.is_backlogged) = (None, false);
                self.ping_sent.take()
            }
            Response::Reserved(reservation) => {
                let timed = self.reserve_sent.take_if(|(round, _)| *round <= reservation.round);
                timed.filter(|(round, _)| *round == reservation.round).map(|(_, sent)| sent)
            }
            _ => None,
        };
        if let Some(asked) = asked {
            let sample = now.saturating_sub(asked).min(MAX_RTT);
            self.last_rtt = Some(sample);
            self.least_rtt = Some(self.least_rtt.map_or(sample, |least| least.min(sample)));
            self.smoothed_rtt =
                Some(self.smoothed_rtt.map_or(sample, |old| (old * 3 + sample) / 4));
        }
        if let Response::Status(status) | Response::Pong(status) = response {
            self.status = *status;
            self.status_heard = now;
            self.is_status_outdated = false;
            let date = status.date.filter(|_| status.serving);
            self.date = date.map(|date| (date, now)).or(self.date);
        }
        self.quiet_since = now;
        self.doubted_since = None;
        self.is_silent = false;
    }

    /// Runs the failure detector. `normal_silence` is absent if no answer is expected. `lost` is
    /// time in which this node did not run, which says nothing about the replica.
    pub fn watch(
        &mut self,
        now: Duration,
        lost: Duration,
        normal_silence: Option<Duration>,
        outbox: &mut Outbox,
    ) {
        if !self.is_up() {
            return;
        }
        for since in self.doubted_since.iter_mut().chain(&mut self.pong_awaited_since) {
            *since = now.min(*since + lost);
        }
        // On a busy machine every answer is late, and a ping for each would only add to the load.
        let slowness = (self.smoothed_rtt.unwrap_or_default() * 3).min(MAX_SLOWNESS);
        match normal_silence {
            None => self.quiet_since = now,
            Some(silence) if now >= self.quiet_since + silence + slowness => self.ping(now, outbox),
            Some(_) => {}
        }
        self.is_silent = self.is_overdue(self.doubted_since, now, SILENT_AFTER);
        self.is_backlogged = self.is_overdue(self.pong_awaited_since, now, BACKLOGGED_AFTER);
    }

    /// Finds out whether the link is backlogged. Call it while a write is overdue.
    pub fn probe(&mut self, now: Duration, outbox: &mut Outbox) {
        if now >= self.next_probe {
            self.next_probe = now + PROBE_EVERY;
            self.send_ping(now, outbox);
        }
    }

    pub fn ping(&mut self, now: Duration, outbox: &mut Outbox) {
        self.doubted_since.get_or_insert(now);
        self.send_ping(now, outbox);
    }

    fn send_ping(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.ping_sent.is_none() {
            (self.ping_sent, self.pong_awaited_since) = (Some(now), Some(now));
            self.send(Request::Ping(()), outbox);
        }
    }

    fn is_overdue(&self, since: Option<Duration>, now: Duration, patience: Duration) -> bool {
        let rtt = self.smoothed_rtt.unwrap_or(MAX_RTT);
        since.is_some_and(|since| now >= since + rtt + patience)
    }
}
