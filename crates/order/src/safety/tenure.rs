//! A replica's own lane: knocking, writing, promising and leaving.
//!
//! A term belongs to one boot. To open it, the owner *knocks* by promising in it, and waits until a
//! majority has the term on disk. Their answers raise its clock above every horizon that was worked
//! out in ignorance of the term, and everything it then writes is stamped above that.

use std::time::Duration;

use bytes::Bytes;

use crate::envelope::Envelope;
use crate::message::Promise;
use crate::order::Order;
use crate::record::EnvelopeRecord;
use crate::status::Event;
use crate::{Now, Rule, Time, plausible};

/// A lane that has had this many terms without an envelope writes an empty one, a *filler*. Old
/// seals can be dropped from memory only once a later envelope is applied.
const EMPTY_TERMS_MAX: u64 = 3;
/// A leaving replica that has not had its lane sealed in this time exits anyway.
const LEAVE_WITHIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
struct Running {
    term: u64,
    since: Duration,
    open: bool,
}

#[derive(Default)]
pub(crate) struct Tenure {
    running: Option<Running>,
    /// Whatever I write next must be stamped above this.
    promised: Time,
    /// The limit set by [`Order::limit_promises`].
    limit: Option<Time>,
    /// My envelopes since the last heartbeat.
    unsent: Vec<Envelope>,
    leaving_since: Option<Duration>,
}

impl Tenure {
    /// Forgets the running term. A new boot never resumes one.
    pub fn abandon(&mut self) {
        self.running = None;
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn take_unsent(&mut self) -> Vec<Envelope> {
        std::mem::take(&mut self.unsent)
    }

    pub fn is_knocking(&self) -> bool {
        self.running.is_some_and(|running| !running.open)
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving_since.is_some()
    }
}

impl Order {
    /// The term in which this replica may write now.
    pub fn open_term(&self) -> Option<u64> {
        let running = self.running().filter(|running| running.open)?;
        let fenced = self.lanes[self.config.me].is_fenced();
        (!fenced && !self.tenure.is_leaving()).then_some(running.term)
    }

    /// My next envelope must be stamped above this.
    pub fn promised(&self) -> Time {
        self.tenure.promised
    }

    /// Keeps this lane from promising beyond `limit` until the next call, so that the caller can
    /// still write just above it. Every replica waits meanwhile: keep a limit for a few
    /// milliseconds at most.
    pub fn limit_promises(&mut self, limit: Option<Time>) {
        self.tenure.limit = limit;
        if self.heartbeat_timer.owes_time(self) {
            self.wake_now();
        }
    }

    /// Writes an envelope, which leaves with the next [`Order::advance`].
    ///
    /// Returns false, having done nothing, if the disk is not ready for it: try again later.
    ///
    /// # Panics
    /// Unless [`Order::open_term`] is some and `time` is above [`Order::promised`].
    pub fn append(&mut self, now: Now, time: Time, ops: Bytes) -> bool {
        self.set_now(now);
        assert!(self.open_term().is_some(), "append to a lane that is not open");
        assert!(time > self.tenure.promised, "append at a time already promised");
        let written = self.write(time, ops, false);
        if written {
            self.wake_now();
        }
        written
    }

    fn write(&mut self, time: Time, ops: Bytes, filler: bool) -> bool {
        self.clock.raise(plausible(time));
        if time > self.sendable() || self.is_log_full() {
            self.renew_ceiling();
            return false;
        }
        let (me, replicas) = (self.config.me, self.config.replicas);
        let envelope = Envelope::new(EnvelopeRecord {
            lane: me as u32,
            position: self.lanes[me].head.next(),
            time,
            seen: self.disk.durable.lanes[..replicas].iter().map(|lane| lane.seen()).collect(),
            ops,
            filler,
        });
        self.tenure.promised = time;
        self.heartbeat_timer.note_envelope(self.now.mono, time);
        self.tenure.unsent.push(envelope.clone());
        self.counters.appended += 1;
        self.hold(envelope);
        true
    }

    /// Stops writing, and has the lane sealed while still promising, so that no one waits for it.
    pub fn leave(&mut self, now: Now) {
        self.set_now(now);
        self.tenure.leaving_since.get_or_insert(self.now.mono);
        self.wake_now();
    }

    /// Whether, after [`Order::leave`], the process may exit.
    pub fn has_left(&self) -> bool {
        let Some(since) = self.tenure.leaving_since else { return false };
        let mut present = self.config.others().filter(|&peer| self.is_present(peer));
        let all_know = present.all(|peer| self.peers[peer].knows_my_seal);
        let done = self.lanes[self.config.me].is_closed() && all_know;
        done || !self.hears_majority() || self.now.mono >= since + LEAVE_WITHIN
    }

    /// The term that I am knocking for or writing, unless it has ended.
    fn running(&self) -> Option<Running> {
        let lane = &self.lanes[self.config.me];
        self.tenure.running.filter(|it| it.term == lane.top && !lane.is_decided(it.term))
    }

    fn promise_limit(&self) -> Time {
        self.tenure.limit.filter(|_| self.open_term().is_some()).unwrap_or(Time::MAX)
    }

    pub(crate) fn can_promise(&self, time: Time) -> bool {
        let told = self.peers[self.config.me].promise.map_or(Time::ZERO, |promise| promise.time);
        self.running().is_some() && told < time.min(self.promise_limit())
    }

    /// The promise for a heartbeat at `time`.
    pub(crate) fn promise(&mut self, time: Time) -> Option<Promise> {
        self.running()?;
        self.tenure.promised = self.tenure.promised.max(time.min(self.promise_limit()));
        let last = self.lanes[self.config.me].head;
        Some(Promise { last, time: self.tenure.promised.min(time) })
    }

    pub(crate) fn advance_tenure(&mut self) {
        let me = self.config.me;
        let running = self.running();
        if let Some(ended) = self.tenure.running.take_if(|_| running.is_none()) {
            self.reopening.note_term_ended(self.now.mono, ended.since);
        }
        match running {
            Some(_) if self.tenure.is_leaving() => {
                if self.lanes[me].next_unapplied().is_none() {
                    self.ask_for_seal();
                }
            }
            Some(running) if !running.open => self.count_answers(running),
            // Once this lane is sealed, no one waits for it, and its gateways write through
            // another.
            Some(_) if self.is_outrun() || self.is_slow() => self.ask_for_seal(),
            Some(_) => {}
            None if self.lanes[me].is_closed() => self.knock_if_fit(),
            // An earlier boot left this term unsealed. Asking spares the others the wait for
            // silence.
            None => self.ask_for_seal(),
        }
    }

    fn knock_if_fit(&mut self) {
        self.review_reopening();
        if self.tenure.is_leaving() || !self.reopening.should_knock(self) {
            return;
        }
        let me = self.config.me;
        let term = self.lanes[me].top + 1;
        self.learn_term(me, term);
        self.tenure.running = Some(Running { term, since: self.now.mono, open: false });
        self.heartbeat_timer.note_news();
        self.emit(Event::Knocked { term });
    }

    fn count_answers(&mut self, running: Running) {
        let me = self.config.me;
        self.peers[me].my_term = self.disk.durable.lanes[me].top;
        let answers = self.peers.iter().filter(|peer| peer.my_term >= running.term).count();
        let excused = usize::from(!self.config.keeps(Rule::KnockQuorum));
        if answers + excused >= self.config.majority() {
            self.tenure.running = Some(Running { open: true, ..running });
            self.tenure.promised = self.tenure.promised.max(self.clock.latest);
            self.emit(Event::Opened { term: running.term });
            if running.term > self.lanes[me].cursor.term + EMPTY_TERMS_MAX {
                self.write(self.tenure.promised.next(), Bytes::new(), true);
            }
        }
    }
}
