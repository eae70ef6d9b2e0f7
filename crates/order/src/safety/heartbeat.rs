//! Heartbeats: the one message that carries acknowledgements, clocks and promises.
//!
//! This module says what goes into one, and what may be counted of one. All peers get the same
//! bytes.
//!
//! Heartbeats also feed the failure detector, so they must stay small. Envelopes that do not fit in
//! one go by the bulk link instead, where they hold up no later heartbeat.

use std::time::Duration;

use bytes::Bytes;

use crate::envelope::{Envelope, Position};
use crate::message::{Body, Echo, Heartbeat, HeldRange, LaneReport, Message, Promise};
use crate::order::Order;
use crate::record::TermRecord;
use crate::{Error, Rule, Time, nanos};

impl Order {
    /// Sends a heartbeat soon, and asks every peer to answer it at once.
    pub(crate) fn hurry_heartbeat(&mut self) {
        self.heartbeat_timer.hurry();
        self.wake_now();
    }

    pub(crate) fn advance_heartbeats(&mut self) {
        let due = self.heartbeat_timer.next_due(self);
        if self.tenure.has_unsent() || self.now.mono >= due {
            self.review_before_heartbeat();
            self.send_heartbeat();
            self.alarm.set(self.now.mono + self.heartbeat_interval());
        } else {
            self.alarm.set(due);
        }
    }

    pub(crate) fn send_heartbeat(&mut self) {
        let (me, now) = (self.config.me, self.now.mono);
        let time = self.tick();
        let promise = self.promise(time);
        let own = &mut self.peers[me];
        if time > own.time {
            own.time = time;
            // Gaps between my own heartbeats say nothing about the network. Passing each tick as a
            // first one keeps them from being recorded.
            self.links[me].note_tick(now, true);
        }
        own.promise = promise;
        own.echoed = Some((now, time));

        let hurry = self.heartbeat_timer.hurries();
        self.heartbeat_timer.note_sent(now, time);
        let unsent = self.tenure.take_unsent();
        if self.config.replicas == 1 {
            return;
        }
        let (records, chunks_after) = self.fill_heartbeat(unsent);
        let lanes = (0..self.config.replicas).map(|lane| self.report(lane)).collect();
        let heartbeat =
            Heartbeat { time, lanes, hurry, chunks_after, applied: self.applied_time() };
        self.post(self.pack(None, Some(Body::Heartbeat(heartbeat)), records));
        if let Some(after) = chunks_after {
            self.config.others().for_each(|peer| self.send_unasked(peer, me, after));
        }
    }

    /// The records that fit in a heartbeat, and the position after which the rest did not.
    fn fill_heartbeat(&self, unsent: Vec<Envelope>) -> (Vec<Bytes>, Option<Position>) {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for Envelope { term, seq, record, .. } in unsent {
            bytes += record.len();
            if bytes > self.config.heartbeat_bytes && self.config.keeps(Rule::Pieces) {
                return (records, Some(Position::new(term, seq - 1)));
            }
            records.push(record);
        }
        (records, None)
    }

    fn report(&self, index: usize) -> LaneReport {
        let (lane, peer) = (&self.lanes[index], &self.peers[index]);
        let durable = self.disk.durable.lanes[index];
        let echo = |(echo, arrived)| Echo { age: nanos(self.now.mono - arrived), ..echo };
        LaneReport {
            term: durable.top,
            range: HeldRange { kept: lane.kept, held: durable.held },
            fenced: durable.fenced,
            seal: lane.seals_from(0).next_back(),
            promise: peer.promise,
            echo: peer.heartbeat.map(echo),
            rtt: self.rtt_between(self.config.me, index).map_or(0, |rtt| rtt.as_micros() as u32),
            lateness: self.peers[self.config.me].lateness[index].as_millis() as u32,
        }
    }

    pub(crate) fn handle_heartbeat(
        &mut self,
        message: &Message,
        heartbeat: &Heartbeat,
    ) -> Result<(), Error> {
        let (author, me) = (message.author as usize, self.config.me);
        // The terms are learned first, because the heartbeat's vouch is valid only for a replica
        // that knows them.
        for (lane, report) in heartbeat.lanes.iter().enumerate() {
            self.learn_term(lane, report.term);
            self.learn_term(lane, report.promise.map_or(0, |promise| promise.last.term));
            if let Some(end) = report.seal {
                self.learn(TermRecord::sealed(lane, end))?;
            }
        }
        if let Some(after) = heartbeat.chunks_after {
            self.expect_chunks(author, after);
        }
        let peer = &mut self.peers[author];
        if message.sent == peer.newest {
            for (lane, report) in heartbeat.lanes.iter().enumerate() {
                peer.ranges[lane] = report.range;
                peer.rtts[lane] = report.rtt;
                peer.lateness[lane] = Duration::from_millis(report.lateness.into());
            }
            peer.applied = heartbeat.applied;
            peer.knows_my_seal =
                heartbeat.lanes[me].seal.is_some_and(|it| it.term == self.lanes[me].top);
        }
        if !self.is_started() {
            self.start_delay.note_heartbeat(heartbeat.time);
            return Ok(());
        }
        self.count_time(message, heartbeat.time);
        for (lane, report) in heartbeat.lanes.iter().enumerate() {
            let seen = &mut self.peers[author].seen[lane];
            *seen = report.seen().max(*seen);
            let names_latest_boot = message.boots[lane] == self.boots[lane];
            if lane == author || (lane != me && names_latest_boot) {
                self.count_promise(lane, report.promise);
            }
        }
        let peer = &mut self.peers[author];
        peer.my_term = peer.my_term.max(heartbeat.lanes[me].term);
        if let Some(echo) = heartbeat.lanes[me].echo.filter(|_| message.boots[me] == self.boot()) {
            self.count_echo(author, echo);
        }
        if heartbeat.hurry {
            // If my promises are limited just now, another heartbeat will follow once the limit is
            // lifted.
            self.heartbeat_timer.note_awaited(heartbeat.time);
            self.heartbeat_timer.note_news();
        }
        Ok(())
    }

    fn count_time(&mut self, message: &Message, time: Time) {
        let (author, sent, now) = (message.author as usize, message.sent, self.now.mono);
        if time > self.peers[author].time {
            self.note_tick(message, time);
        }
        self.clock.raise(time);
        let peer = &mut self.peers[author];
        peer.time = peer.time.max(time);
        if peer.heartbeat.is_none_or(|(echo, _)| (sent, time) > (echo.sent, echo.time)) {
            peer.heartbeat = Some((Echo { sent, time, age: 0 }, now));
        }
    }

    fn count_promise(&mut self, lane: usize, promise: Option<Promise>) {
        let peer = &mut self.peers[lane];
        peer.promise = peer.promise.max(promise);
        if promise.is_some_and(|promise| promise.last <= self.lanes[lane].head) {
            peer.usable_promise = peer.usable_promise.max(promise);
        }
    }

    fn count_echo(&mut self, author: usize, echo: Echo) {
        let (now, peer) = (self.now.mono, &mut self.peers[author]);
        let sent = Duration::from_nanos(echo.sent);
        if let Some(elapsed) = now.checked_sub(sent) {
            let rtt = elapsed.saturating_sub(Duration::from_nanos(echo.age));
            self.links[author].record_rtt(now, rtt);
            peer.echoed = peer.echoed.max(Some((sent, echo.time)));
        }
    }
}
