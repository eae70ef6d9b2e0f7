//! Feeds the heuristics of `liveness`, and acts on their advice through the rules of `safety`.

use crate::liveness::ballots::BallotTimers;
use crate::liveness::failure_detector::FailureDetector;
use crate::liveness::pace::Pace;
use crate::liveness::start_delay::StartDelay;
use crate::message::Message;
use crate::order::Order;
use crate::safety::lane::Lane;
use crate::status::Event;
use crate::{Now, Time};

impl Order {
    /// Reports that the link to the replica of `lane` has ended. If that replica now stays silent,
    /// it is suspected after the shortest patience: a process that was only short of CPU would have
    /// kept its links.
    pub fn handle_link_lost(&mut self, now: Now, lane: usize) {
        self.set_now(now);
        self.links[lane].note_link_lost(self.now.mono);
    }

    /// Notes a message from its author's latest boot, which came over the link from `from`.
    pub(crate) fn note_heard(&mut self, from: usize, message: &Message) {
        let (now, author) = (self.now.mono, message.author as usize);
        if from == author {
            self.links[author].note_direct_message(now);
        }
        let peer = &mut self.peers[author];
        if message.sent > peer.newest || peer.newest == 0 {
            peer.newest = message.sent;
            peer.deaf_to = message.deaf_to;
            self.links[author].note_message(now);
        }
    }

    /// Notes a heartbeat that vouches for a later `time` than its author had before.
    pub(crate) fn note_tick(&mut self, message: &Message, time: Time) {
        let (now, author) = (self.now.mono, message.author as usize);
        let is_first = self.peers[author].time == Time::ZERO;
        if !is_first {
            let (gap, overdue) = (self.links[author].since_tick(now), self.overdue(message, time));
            self.straggler.note_heartbeat(now, author, gap, overdue);
        }
        self.links[author].note_tick(now, is_first);
    }

    /// Begins to seal each lane that the failure detector suspects.
    pub(crate) fn seal_suspects(&mut self) {
        let (mut detector, mut alarm) = (self.failure_detector, self.alarm);
        let suspicions = detector.review(self, &mut alarm);
        self.failure_detector = detector;
        self.alarm = alarm;
        for (lane, suspicion) in suspicions.into_iter().enumerate() {
            if let Some(suspicion) = suspicion
                && let Some(term) = self.lanes[lane].lowest_unsealed()
                && self.lanes[lane].term(term).fence.is_none()
            {
                self.counters.suspicions += 1;
                self.emit(Event::Suspected { lane, term, suspicion });
                self.join_first_ballot(lane, term);
            }
        }
    }

    pub(crate) fn review_reopening(&mut self) {
        let (mut reopening, mut alarm) = (self.reopening, self.alarm);
        reopening.review(self, &mut alarm);
        self.reopening = reopening;
        self.alarm = alarm;
    }

    /// Recomputes the head start and the lateness report, which the next heartbeat depends on.
    pub(crate) fn review_before_heartbeat(&mut self) {
        let (now, me) = (self.now.mono, self.config.me);
        let mut head_start = self.head_start;
        head_start.review(self);
        self.head_start = head_start;

        self.peers[me].lateness = self.straggler.report(now, me, self.disk.waiting(now));
        let (was_slow, reports) = (self.is_slow(), self.lateness_reports());
        let closed = std::array::from_fn(|it| self.lanes.get(it).is_none_or(Lane::is_closed));
        self.straggler.review(now, &self.config, &reports, closed);
        if self.is_slow() != was_slow {
            self.emit(if was_slow { Event::NoLongerSlow } else { Event::Slow });
        }
    }

    /// Resets the heuristics for a new boot. The measurements of the network are kept.
    pub(crate) fn reset_heuristics(&mut self) {
        self.failure_detector = FailureDetector::default();
        self.pace = Pace::default();
        self.ballot_timers = BallotTimers::default();
        self.start_delay = StartDelay::default();
    }
}
