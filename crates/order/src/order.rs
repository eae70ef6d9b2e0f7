//! The state of one replica, and its entry points: recovery, messages and the passing of time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::alarm::Alarm;
use crate::envelope::{Envelope, Position};
use crate::liveness::ballots::BallotTimers;
use crate::liveness::failure_detector::FailureDetector;
use crate::liveness::fetch_server::FetchServer;
use crate::liveness::head_start::HeadStart;
use crate::liveness::heartbeat_timer::HeartbeatTimer;
use crate::liveness::link_stats::LinkStats;
use crate::liveness::pace::Pace;
use crate::liveness::reopening::Reopening;
use crate::liveness::repair::Repair;
use crate::liveness::retention::Retention;
use crate::liveness::start_delay::StartDelay;
use crate::liveness::straggler::Straggler;
use crate::message::{Body, Message};
use crate::record::{self, Boot, Member, Record, TermRecord};
use crate::safety::barrier::Barriers;
use crate::safety::clock::Clock;
use crate::safety::commit::Progress;
use crate::safety::cut::Cut;
use crate::safety::disk::Disk;
use crate::safety::founding::Lineage;
use crate::safety::lane::Lane;
use crate::safety::peer::Peer;
use crate::safety::seal::Sealings;
use crate::safety::start::Life;
use crate::safety::tenure::Tenure;
use crate::status::{Counters, Event};
use crate::transport::Outgoing;
use crate::{Config, Error, MAX_REPLICAS, MAX_TIME, Now, Rule, ensure};

/// Events that nobody polls are dropped, oldest first.
const EVENTS_MAX: usize = 1024;

/// Says what is wrong with an envelope's ops, if anything.
pub type CheckOps = fn(Bytes) -> Result<(), &'static str>;

/// One replica's part in ordering a shard. The crate's documentation says how to drive it.
pub struct Order {
    pub(crate) config: Config,
    pub(crate) now: Now,
    pub(crate) launched: Duration,
    pub(crate) rng: ChaCha8Rng,
    check_ops: CheckOps,

    // The state of the safety rules that is kept on disk.
    pub(crate) lineage: Lineage,
    pub(crate) lanes: Vec<Lane>,
    pub(crate) boots: Vec<Boot>,
    pub(crate) member: Option<Member>,
    pub(crate) clock: Clock,

    // The state of the safety rules that is lost in a crash.
    pub(crate) life: Life,
    /// What each replica has said, by lane. The entry for my own lane has my acknowledgements, time
    /// and promise.
    pub(crate) peers: Vec<Peer>,
    pub(crate) progress: Progress,
    pub(crate) tenure: Tenure,
    pub(crate) barriers: Barriers,
    pub(crate) sealings: Sealings,
    pub(crate) is_cleared: bool,

    // The heuristics.
    /// My measurements of each replica, by lane.
    pub(crate) links: Vec<LinkStats>,
    pub(crate) failure_detector: FailureDetector,
    pub(crate) straggler: Straggler,
    pub(crate) head_start: HeadStart,
    pub(crate) heartbeat_timer: HeartbeatTimer,
    pub(crate) pace: Pace,
    pub(crate) reopening: Reopening,
    pub(crate) ballot_timers: BallotTimers,
    pub(crate) start_delay: StartDelay,
    pub(crate) repair: Repair,
    pub(crate) fetch_server: FetchServer,
    pub(crate) retention: Retention,

    // Output.
    pub(crate) disk: Disk,
    pub(crate) outbox: VecDeque<Outgoing>,
    pub(crate) counters: Counters,
    events: VecDeque<Event>,
    pub(crate) alarm: Alarm,
}

impl Order {
    /// Rebuilds a replica from its checkpoint's cut and its log, and begins a new boot.
    ///
    /// Envelopes past the cut come out of [`Order::poll_commit`] again once the start is done.
    pub fn recover(
        config: Config,
        cut: Option<Cut>,
        records: impl IntoIterator<Item = Bytes>,
        now: Now,
    ) -> Result<Order, Error> {
        ensure((1..=MAX_REPLICAS).contains(&config.replicas), "number of replicas")?;
        ensure(config.me < config.replicas, "lane")?;
        let mut order = Order::empty(config, now);
        if let Some(cut) = cut {
            ensure(cut.lanes() == order.lanes.len(), "checkpoint: another number of replicas")?;
            if let Some(founding) = cut.founding() {
                order.lineage.replay_founding(founding.clone(), &order.config)?;
            }
            order.skip_to(&cut);
        }
        for record in records {
            order.replay(record)?;
        }
        if order.config.keeps(Rule::ClockCeiling) {
            order.clock.raise(order.clock.ceiling);
        }
        order.disk.durable = order.summarize();
        order.is_cleared = order.is_trusted();
        if order.member.is_some_and(|it| it.retired && it.address == order.config.address) {
            order.retire();
        } else {
            order.begin_life();
        }
        Ok(order)
    }

    fn empty(config: Config, now: Now) -> Order {
        let replicas = config.replicas;
        Order {
            rng: ChaCha8Rng::seed_from_u64(config.seed ^ now.cluster_time.nanos().rotate_left(32)),
            check_ops: |_| Ok(()),
            config,
            now,
            launched: now.mono,
            lineage: Lineage::default(),
            lanes: (0..replicas).map(Lane::new).collect(),
            boots: vec![Boot::default(); replicas],
            member: None,
            clock: Clock::default(),
            life: Life::Flushing,
            peers: (0..replicas).map(|_| Peer::default()).collect(),
            progress: Progress::default(),
            tenure: Tenure::default(),
            barriers: Barriers::default(),
            sealings: Sealings::default(),
            is_cleared: false,
            links: (0..replicas).map(|_| LinkStats::default()).collect(),
            failure_detector: FailureDetector::default(),
            straggler: Straggler::default(),
            head_start: HeadStart::default(),
            heartbeat_timer: HeartbeatTimer::default(),
            pace: Pace::default(),
            reopening: Reopening::default(),
            ballot_timers: BallotTimers::default(),
            start_delay: StartDelay::default(),
            repair: Repair::default(),
            fetch_server: FetchServer::default(),
            retention: Retention::default(),
            disk: Disk::default(),
            outbox: VecDeque::new(),
            counters: Counters::default(),
            events: VecDeque::new(),
            alarm: Alarm::default(),
        }
    }

    fn replay(&mut self, bytes: Bytes) -> Result<(), Error> {
        let replicas = self.config.replicas;
        match Record::from_bytes(bytes.clone())? {
            Record::Envelope(fields) => {
                let envelope = Envelope::from_record(fields, bytes, replicas)?;
                self.clock.raise(envelope.time);
                let lane = &mut self.lanes[envelope.lane];
                if lane.fits(&envelope) {
                    lane.push(envelope);
                }
            }
            Record::Term(term) => {
                term.check(replicas)?;
                self.lanes[term.lane as usize].learn(term)?;
            }
            Record::Boots(logged) => {
                record::check_boots(&logged.boots, replicas)?;
                for (known, logged) in self.boots.iter_mut().zip(logged.boots) {
                    *known = logged.max(*known);
                }
            }
            Record::Ceiling(ceiling) => {
                ensure(ceiling < MAX_TIME, "ceiling")?;
                self.clock.ceiling = self.clock.ceiling.max(ceiling);
            }
            Record::Member(member) => self.member = Some(member),
            Record::Mark(mark) => self.lineage.replay_mark(mark, &self.config)?,
            Record::Founding(founding) => self.lineage.replay_founding(founding, &self.config)?,
        }
        Ok(())
    }

    /// Makes [`Order::handle_message`] refuse envelopes that fail `check`, so that none can commit.
    pub fn check_ops_with(&mut self, check: CheckOps) {
        self.check_ops = check;
    }

    /// Takes a message that arrived on the link from the replica of lane `from`.
    pub fn handle_message(&mut self, now: Now, from: usize, bytes: Bytes) -> Result<(), Error> {
        self.set_now(now);
        let Config { me, replicas, .. } = self.config;
        let message = Message::from_bytes(bytes.clone(), replicas)?;
        let author = message.author as usize;
        ensure(from < replicas && from != me && author != me, "sender")?;
        if self.is_retired() || !self.admit(&message) || self.is_fenced_from(&message) {
            return Ok(());
        }
        // Boots come first, so that nothing below is counted together with a vote they cancel.
        self.learn_boots(&message.boots);
        let is_current =
            message.boots[author] == self.boots[author] || !self.config.keeps(Rule::CrashVectors);
        if is_current {
            self.note_heard(from, &message);
            self.is_cleared |= message.is_cleared && message.boots[me] == self.boot();
            if from == author {
                self.relay(&message, &bytes);
            }
        }
        if message.to.is_some_and(|to| to as usize != me) {
            return Ok(());
        }
        if let Some(Body::Chunk(chunk)) = &message.body {
            return self.handle_chunk(author, chunk, &message.envelopes);
        }
        self.learn_envelopes(&message.envelopes)?;
        match &message.body {
            _ if !is_current => {}
            Some(Body::Heartbeat(heartbeat)) => self.handle_heartbeat(&message, heartbeat)?,
            Some(Body::Vote(vote)) => self.handle_vote(author, *vote)?,
            Some(Body::Hello(hello)) => self.handle_hello(&message, *hello),
            Some(Body::Answer(answer)) => self.handle_answer(&message, answer)?,
            Some(Body::Fetch(fetch)) => self.handle_fetch(author, *fetch),
            Some(Body::Chunk(_) | Body::Confirm(_)) | None => {}
        }
        Ok(())
    }

    /// Does whatever is due. Call it after each batch of input, and at [`Order::next_wake`].
    pub fn advance(&mut self, now: Now) {
        self.set_now(now);
        self.alarm = Alarm::new(self.now.mono, self.now.mono + self.config.idle_heartbeat);
        if self.is_retired() {
            return self.advance_disk();
        }
        self.review_fence();
        self.advance_founding();
        self.advance_start();
        if self.is_started() {
            self.renew_ceiling();
            self.seal_suspects();
            self.advance_seals();
            self.advance_tenure();
            self.advance_heartbeats();
            self.advance_commit();
            self.pace = self.pace.reviewed(self);
            self.advance_barriers();
        }
        self.advance_fetches();
        self.advance_disk();
        self.prune();
    }

    /// When [`Order::advance`] must next be called, on the monotonic clock.
    pub fn next_wake(&self) -> Duration {
        self.alarm.rings_at()
    }

    /// The next event, for the operator's log.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub(crate) fn set_now(&mut self, now: Now) {
        self.now = Now { mono: now.mono.max(self.now.mono), cluster_time: now.cluster_time };
    }

    pub(crate) fn wake_now(&mut self) {
        self.alarm.ring(self.now.mono);
    }

    pub(crate) fn emit(&mut self, event: Event) {
        if self.events.len() == EVENTS_MAX {
            self.events.pop_front();
        }
        self.events.push_back(event);
    }

    pub(crate) fn boot(&self) -> Boot {
        self.boots[self.config.me]
    }

    pub(crate) fn learn_envelopes(&mut self, records: &[Bytes]) -> Result<(), Error> {
        for record in records {
            let envelope = Envelope::decode(record.clone(), self.config.replicas)?;
            (self.check_ops)(envelope.ops.clone()).map_err(Error::Ops)?;
            self.learn_envelope(envelope);
        }
        Ok(())
    }

    fn learn_envelope(&mut self, envelope: Envelope) {
        let lane = envelope.lane;
        self.learn_term(lane, envelope.term);
        self.clock.raise(envelope.time);
        self.heartbeat_timer.note_envelope(self.now.mono, envelope.time);
        if self.lanes[lane].fits(&envelope) && !self.is_disk_behind() {
            self.hold(envelope);
            self.hold_early(lane);
        } else {
            self.lanes[lane].push_early(envelope);
        }
    }

    /// Logs the next envelope of a lane, and adds it to the lane.
    pub(crate) fn hold(&mut self, envelope: Envelope) {
        self.disk.log(envelope.record.clone());
        self.lanes[envelope.lane].push(envelope);
    }

    /// Holds those of the lane's early envelopes that now fit, as far as the disk keeps up.
    pub(crate) fn hold_early(&mut self, lane: usize) {
        while !self.is_disk_behind()
            && let Some(envelope) = self.lanes[lane].pop_early()
        {
            self.hold(envelope);
        }
    }

    pub(crate) fn learn_term(&mut self, lane: usize, term: u64) {
        if term > self.lanes[lane].top {
            self.learn_own(TermRecord::bare(lane, term));
        }
    }

    /// As [`Order::learn`], for a record that has no seal and so cannot contradict anything.
    pub(crate) fn learn_own(&mut self, news: TermRecord) {
        self.learn(news).expect("only a seal can conflict");
    }

    /// Merges in what has been learned about a term, and logs it if it is new.
    pub(crate) fn learn(&mut self, news: TermRecord) -> Result<(), Error> {
        let lane = news.lane as usize;
        if !self.lanes[lane].learn(news)? {
            return Ok(());
        }
        self.log(Record::Term(news));
        if let Some(seq) = news.seal {
            self.counters.seals += 1;
            self.heartbeat_timer.note_news();
            self.emit(Event::Sealed { lane, end: Position::new(news.term, seq) });
        }
        self.hold_early(lane);
        Ok(())
    }
}
