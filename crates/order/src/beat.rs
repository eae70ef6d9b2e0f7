//! Beats: the one message that carries acknowledgements, clocks and promises.
//!
//! A replica beats when it has envelopes to send, as soon as an fsync gives it more to acknowledge,
//! and on a timer otherwise. All peers get the same bytes.
//!
//! Beats are also the heartbeat, so they must stay small. Envelopes that do not fit in one go by
//! the bulk link instead, where they hold up no later beat.

use std::time::Duration;

use bytes::Bytes;

use crate::envelope::{Envelope, Position};
use crate::message::{Beat, Body, Echo, LaneReport, Message, Promise, Stock};
use crate::order::Order;
use crate::peer::within;
use crate::record::TermRecord;
use crate::status::Event;
use crate::{Config, Error, Rule, Time, nanos};

/// How long after its last envelope a shard still beats at the active rate.
const ACTIVE_FOR: Duration = Duration::from_secs(1);
/// From this round trip on, gaps have their full length.
const WIDE: Duration = Duration::from_millis(100);
const GAP_MIN: Duration = Duration::from_micros(250);
/// A longer silence is an outage, and says nothing of how bumpy the network is.
const OUTAGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Beats {
    /// There is news that should not wait for the timer.
    pub wanted: bool,
    /// The next beat should ask for echoes at once.
    pub hurry: bool,
    /// The time of the last beat that did. Its echoes will get the horizon that far.
    pub hurried_to: Time,
    /// The highest time that someone is waiting for the horizon to reach.
    pub awaited: Time,
    /// My envelopes since the last beat.
    pub unsent: Vec<Envelope>,
    last_sent: Option<Duration>,
    last_envelope: Option<Duration>,
}

impl Beats {
    pub fn note_envelope(&mut self, now: Duration, time: Time) {
        self.last_envelope = Some(now);
        self.awaited = self.awaited.max(time);
    }
}

impl Order {
    pub(crate) fn beat_interval(&self) -> Duration {
        self.beat_interval_at(self.now.mono)
    }

    /// The longest that it can be until the next beat, since the shard may turn idle meanwhile.
    pub(crate) fn next_beat_interval(&self) -> Duration {
        self.beat_interval_at(self.now.mono + self.config.active_beat)
    }

    fn beat_interval_at(&self, instant: Duration) -> Duration {
        let active = within(self.beats.last_envelope, instant, ACTIVE_FOR);
        if active { self.config.active_beat } else { self.config.idle_beat }
    }

    /// Beats soon, and has every peer answer at once.
    pub(crate) fn hurry_beats(&mut self) {
        self.beats.wanted = true;
        self.beats.hurry = true;
        self.wake_now();
    }

    /// How long news may wait for more to join it: `wanted`, or less on a short round trip.
    pub(crate) fn gap(&self, wanted: Duration) -> Duration {
        let round_trip = self.majority_rtt(self.config.me).unwrap_or_default();
        let scaled = wanted.as_nanos() * round_trip.min(WIDE).as_nanos() / WIDE.as_nanos();
        Duration::from_nanos(scaled as u64).max(GAP_MIN).min(wanted)
    }

    /// Whether a beat now would vouch or promise further towards a time that is awaited.
    pub(crate) fn owes_time(&self) -> bool {
        let reachable = self.beats.awaited.min(self.sendable());
        self.peers[self.config.me].word.time < reachable || self.can_promise(reachable)
    }

    pub(crate) fn advance_beats(&mut self) {
        // With records queued, the beat that acknowledges them will bring the time along.
        let urgent = self.beats.wanted || (self.owes_time() && !self.disk.has_records());
        let pause = if urgent { self.gap(self.config.beat_gap) } else { self.beat_interval() };
        let due = self.beats.last_sent.map_or(Duration::ZERO, |last| last + pause);
        if !self.beats.unsent.is_empty() || self.is_due(due) {
            self.beat();
            self.is_due(self.now.mono + self.beat_interval());
        }
    }

    pub(crate) fn beat(&mut self) {
        let (me, now) = (self.config.me, self.now.mono);
        let time = self.tick();
        let promise = self.promise(time);
        let own = &mut self.peers[me];
        if time > own.word.time {
            (own.word.time, own.ticked) = (time, Some(now));
        }
        (own.word.promise, own.word.echoed) = (promise, Some((now, time)));
        (self.beats.last_sent, self.beats.wanted) = (Some(now), false);

        let hurry = std::mem::take(&mut self.beats.hurry);
        if hurry {
            self.beats.hurried_to = time;
        }
        let unsent = std::mem::take(&mut self.beats.unsent);
        if self.config.replicas == 1 {
            return;
        }
        let (records, chunks_after) = self.fill_beat(unsent);
        let lateness = self.straggler.report(now, me, self.disk.waiting(now));
        self.peers[me].word.lateness = lateness;
        self.review_straggler();
        let lanes = (0..self.config.replicas).map(|lane| self.report(lane)).collect();
        let beat = Beat { time, lanes, hurry, chunks_after };
        self.post(self.pack(None, Some(Body::Beat(beat)), records));
        if let Some(after) = chunks_after {
            self.config.others().for_each(|peer| self.send_unasked(peer, me, after));
        }
    }

    /// The records that fit in a beat, and the position after which the rest did not.
    fn fill_beat(&self, unsent: Vec<Envelope>) -> (Vec<Bytes>, Option<Position>) {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for Envelope { term, seq, record, .. } in unsent {
            bytes += record.len();
            if bytes > self.config.beat_bytes && self.config.keeps(Rule::Pieces) {
                return (records, Some(Position::new(term, seq - 1)));
            }
            records.push(record);
        }
        (records, None)
    }

    fn report(&self, index: usize) -> LaneReport {
        let (lane, word) = (&self.lanes[index], &self.peers[index].word);
        let durable = self.disk.durable.lanes[index];
        let echo = |(echo, arrived)| Echo { age: nanos(self.now.mono - arrived), ..echo };
        LaneReport {
            term: durable.top,
            stock: Stock { kept: lane.kept, held: durable.held },
            fenced: durable.fenced,
            seal: lane.seals_from(0).next_back(),
            promise: word.promise,
            echo: word.beat.map(echo),
            rtt: self.rtt_between(self.config.me, index).map_or(0, |rtt| rtt.as_micros() as u32),
            lateness: self.peers[self.config.me].word.lateness[index].as_millis() as u32,
        }
    }

    pub(crate) fn handle_beat(&mut self, message: &Message, beat: &Beat) -> Result<(), Error> {
        let (author, me) = (message.author as usize, self.config.me);
        // Terms come first: the beat's time vouches only together with them.
        for (lane, report) in beat.lanes.iter().enumerate() {
            self.learn_term(lane, report.term);
            self.learn_term(lane, report.promise.map_or(0, |promise| promise.last.term));
            if let Some(end) = report.seal {
                self.learn(TermRecord::sealed(lane, end))?;
            }
        }
        if beat.chunks_after.is_some_and(|after| self.lanes[author].holds(after)) {
            self.expect_chunks(author, author);
        }
        let word = &mut self.peers[author].word;
        if message.sent == word.newest {
            for (lane, report) in beat.lanes.iter().enumerate() {
                (word.stocks[lane], word.rtts[lane]) = (report.stock, report.rtt);
                word.lateness[lane] = Duration::from_millis(report.lateness.into());
            }
            word.knows_my_seal =
                beat.lanes[me].seal.is_some_and(|it| it.term == self.lanes[me].top);
        }
        if !self.is_started() {
            self.life.note_beat(beat.time);
            return Ok(());
        }
        self.count_time(message, beat.time);
        for (lane, report) in beat.lanes.iter().enumerate() {
            let seen = &mut self.peers[author].word.seen[lane];
            *seen = report.seen().max(*seen);
            let names_latest_boot = message.boots[lane] == self.boots[lane];
            if lane == author || (lane != me && names_latest_boot) {
                self.count_promise(lane, report.promise);
            }
        }
        let word = &mut self.peers[author].word;
        word.my_term = word.my_term.max(beat.lanes[me].term);
        if let Some(echo) = beat.lanes[me].echo.filter(|_| message.boots[me] == self.boot()) {
            self.count_echo(author, echo, message.wall);
        }
        if beat.hurry {
            // If my promises are held back now, I beat again as soon as they are let go.
            self.beats.awaited = self.beats.awaited.max(beat.time);
            self.beats.wanted = true;
        }
        Ok(())
    }

    /// How long a peer's last time had been behind the clock when its next came, after `gap`.
    ///
    /// A wrong clock is no reason to close a lane. So this is at most what the gap and the RTT
    /// explain, given how far ahead of its own clock the peer sends its times.
    fn overdue(&self, message: &Message, time: Time, gap: Duration) -> Duration {
        let peer = &self.peers[message.author as usize];
        let behind = Duration::from_nanos(self.wall(self.now).saturating_sub(peer.word.time));
        let lead = Duration::from_nanos(time.saturating_sub(message.wall));
        behind.min((gap + peer.rtt()).saturating_sub(lead + self.config.idle_beat))
    }

    fn review_straggler(&mut self) {
        let Config { me, replicas, .. } = self.config;
        let reports = std::array::from_fn(|it| {
            (it == me || (it < replicas && self.is_present(it)))
                .then(|| self.peers[it].word.lateness)
        });
        let was_slow = self.is_slow();
        self.straggler.review(self.now.mono, &self.config, &reports, self.lanes[me].is_closed());
        if self.is_slow() != was_slow {
            self.emit(if was_slow { Event::NoLongerSlow } else { Event::Slow });
        }
    }

    /// Whether this replica is late while a majority of the others are not: it stutters, is starved
    /// or has a slow disk. Its lane is then kept closed, and reads are better sent to a peer.
    pub fn is_slow(&self) -> bool {
        self.straggler.is_me()
    }

    fn count_time(&mut self, message: &Message, time: Time) {
        let (author, sent, now) = (message.author as usize, message.sent, self.now.mono);
        let gap = now - self.peers[author].ticked.unwrap_or(now);
        let overdue = self.overdue(message, time, gap);
        self.clock.raise(time);
        let peer = &mut self.peers[author];
        if peer.word.beat.is_none_or(|(echo, _)| (sent, time) > (echo.sent, echo.time)) {
            peer.word.beat = Some((Echo { sent, time, age: 0 }, now));
        }
        if time > peer.word.time {
            let same_boot = peer.word.time > 0;
            if same_boot {
                self.straggler.note_heartbeat(now, author, gap, overdue);
            }
            if same_boot && gap <= OUTAGE {
                peer.gaps.record(now, gap);
            }
            (peer.word.time, peer.ticked) = (time, Some(now));
        }
    }

    fn count_promise(&mut self, lane: usize, promise: Option<Promise>) {
        let word = &mut self.peers[lane].word;
        word.promise = word.promise.max(promise);
        if promise.is_some_and(|promise| promise.last <= self.lanes[lane].head) {
            word.usable_promise = word.usable_promise.max(promise);
        }
    }

    fn count_echo(&mut self, author: usize, echo: Echo, wall: Time) {
        let (now, peer) = (self.now.mono, &mut self.peers[author]);
        let sent = Duration::from_nanos(echo.sent);
        if let Some(elapsed) = now.checked_sub(sent) {
            let rtt = elapsed.saturating_sub(Duration::from_nanos(echo.age));
            peer.record_rtt(now, rtt);
            peer.bound_wall(now, wall, rtt);
            peer.word.echoed = peer.word.echoed.max(Some((sent, echo.time)));
        }
    }
}
