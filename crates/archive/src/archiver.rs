//! Decides what one replica uploads.
//!
//! Every replica keeps the segments that it has not heard to be archived. The first in line uploads each at once, and any
//! other once it has waited for its turn. That one then goes on at once too, until it hears from one that is ahead of
//! it. Two writers do no harm, so nobody is elected. Whoever writes the log also writes the snapshots.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use order::{Now, Time};
use prost::Message;
use replica::Replica;
use replica::tape::{Cadence, Segment, Still, Taped, last_multiple};

use crate::job::{Job, Outcome, Work};
use crate::progress::Progress;
use crate::snapshot::OBJECT_BYTES;
use crate::{Error, Settings};

/// How long each replica waits for the one ahead of it to upload a segment and say so. A failed upload is tried
/// again after as long.
const TURN: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub struct Status {
    pub is_writer: bool,
    /// How far the latest time that can be restored is behind the applied one.
    pub lag: Duration,
    pub snapshot_age: Duration,
    pub is_late: bool,
    pub backlog_bytes: usize,
    pub uploaded_bytes: u64,
    pub failures: u64,
    /// How often it has dropped its backlog while it was a writer.
    pub gaps: u64,
    /// Why its last upload failed, if it is still trying.
    pub problem: Option<String>,
}

/// The uploads of the log, or those of snapshots. Each has one at a time.
#[derive(Default)]
struct Line {
    is_busy: bool,
    retry_at: Duration,
    problem: Option<String>,
}

impl Line {
    fn is_ready(&self, now: Now) -> bool {
        !self.is_busy && now.mono >= self.retry_at
    }
}

pub struct Archiver {
    settings: Arc<Settings>,
    /// Each with the time at which it was finished.
    backlog: VecDeque<(Duration, Arc<Segment>)>,
    /// From when this replica has lost none of the log, and where its last segment ends.
    unbroken: Option<(Time, Time)>,
    known: Progress,
    /// It has taken over from the replicas ahead of it.
    is_standing_in: bool,
    log: Line,
    snapshots: Line,
    still: Option<Box<Still>>,
    /// That of the last snapshot that it has begun.
    snapshot_timeline: Time,
    /// Where the last link ends. A snapshot follows it, in case the store lacks what it builds on.
    linked: Time,
    /// The applied time at which its replica first served.
    began: Option<Time>,
    counts: Status,
}

impl Archiver {
    pub fn new(settings: Settings) -> Archiver {
        Archiver {
            known: Progress { destination: settings.destination(), ..Progress::default() },
            settings: Arc::new(settings),
            backlog: VecDeque::new(),
            unbroken: None,
            is_standing_in: false,
            log: Line::default(),
            snapshots: Line::default(),
            still: None,
            snapshot_timeline: Time::ZERO,
            linked: Time::ZERO,
            began: None,
            counts: Status::default(),
        }
    }

    /// Makes `current` follow the settings. Call it before the replica's first turn too. Returns whether it goes on
    /// with the same store. If not, the outcomes of its jobs must be dropped.
    pub fn configure(
        current: &mut Option<Archiver>,
        settings: Option<Settings>,
        replica: &mut Replica,
    ) -> bool {
        let goes_on = current.as_ref().map(|it| it.known.destination)
            == settings.as_ref().map(Settings::destination);
        match (current.as_mut(), settings) {
            (Some(archiver), Some(settings)) if goes_on => archiver.settings = Arc::new(settings),
            (_, settings) => *current = settings.map(Archiver::new),
        }
        replica.set_tape(current.as_ref().map(|it| it.cadence(false)));
        goes_on
    }

    /// The next upload, which must run away from the event loop. Call it after the replica has advanced.
    pub fn poll_job(&mut self, now: Now, replica: &mut Replica) -> Option<Job> {
        self.collect(now, replica);
        let work = self.next_segments(now, replica).or_else(|| self.next_snapshot(now, replica));
        replica.set_tape(Some(self.cadence(self.may_take_snapshot(now, replica))));
        work.map(|work| Job { settings: self.settings.clone(), work })
    }

    pub fn handle_outcome(&mut self, now: Now, replica: &mut Replica, outcome: &Outcome) {
        let line = if outcome.is_snapshot { &mut self.snapshots } else { &mut self.log };
        *line = Line::default();
        match &outcome.result {
            Ok(written) => {
                self.counts.uploaded_bytes += written.bytes;
                self.known.merge(&written.progress);
                self.known.rank = self.settings.rank;
                self.drop_archived();
                replica.tell_archived(self.known.encode_to_vec().into());
            }
            Err(Error::Cancelled) => {}
            Err(problem) => {
                self.counts.failures += 1;
                line.retry_at = now.mono + TURN;
                line.problem = Some(problem.to_string());
            }
        }
    }

    /// Whether a snapshot that is being written should be finished.
    pub fn wants_snapshot(&self, replica: &Replica) -> bool {
        self.is_writer() && replica.timeline() == Some(self.snapshot_timeline)
    }

    fn is_writer(&self) -> bool {
        self.settings.rank == 0 || self.is_standing_in
    }

    /// See [`Status::gaps`].
    pub fn gaps(&self) -> u64 {
        self.counts.gaps
    }

    pub fn status(&self, replica: &Replica) -> Status {
        let (applied, backup) = (replica.order().applied_time(), &self.settings.backup);
        let snapshot = Some(self.known.snapshot).filter(|&it| it > Time::ZERO);
        let age = |time: Option<Time>| applied.since(time.or(self.began).unwrap_or(applied));
        let (lag, snapshot_age) =
            (age(snapshot.map(|it| self.known.around(it).through)), age(snapshot));
        let grace = 2 * backup.log_every + TURN * self.settings.replicas;
        // The time for which a shard was down has nothing to archive.
        let is_settled = age(None) > grace;
        Status {
            is_writer: self.is_writer(),
            lag,
            snapshot_age,
            is_late: is_settled && (lag > grace || snapshot_age > 2 * backup.every + grace),
            problem: self.log.problem.clone().or(self.snapshots.problem.clone()),
            ..self.counts.clone()
        }
    }

    fn cadence(&self, takes_snapshots: bool) -> Cadence {
        let backup = &self.settings.backup;
        Cadence { segments: backup.log_every, snapshots: takes_snapshots.then_some(backup.every) }
    }

    fn collect(&mut self, now: Now, replica: &mut Replica) {
        if self.began.is_none() && replica.is_serving() {
            self.began = Some(replica.order().applied_time().max(now.cluster_time));
        }
        while let Some(taped) = replica.poll_tape() {
            match taped {
                Taped::Segment(segment) => {
                    self.keep(now, *segment, replica.order().retention_limit())
                }
                Taped::Still(still) => self.still = Some(still),
                Taped::News(news) => self.hear(&Progress::decode(news).unwrap_or_default()),
            }
        }
    }

    fn keep(&mut self, now: Now, mut segment: Segment, limit: usize) {
        let mut since = self.unbroken_since(segment.after);
        if self.counts.backlog_bytes > limit {
            // The rest would be of no use without its beginning.
            self.backlog.clear();
            self.counts.backlog_bytes = 0;
            self.counts.gaps += u64::from(self.is_writer());
            since = segment.after;
        }
        self.unbroken = Some((since, segment.through));
        self.linked = segment.context.parent.map_or(self.linked, |_| segment.through);
        if !self.known.has(segment.after, segment.through) {
            segment.entries.shrink_to_fit();
            self.counts.backlog_bytes += weight(&segment);
            self.backlog.push_back((now.mono, Arc::new(segment)));
        }
    }

    /// From when it has all of the log, up to a segment that begins at `after`.
    fn unbroken_since(&self, after: Time) -> Time {
        self.unbroken.filter(|it| it.1 == after).map_or(after, |it| it.0)
    }

    fn hear(&mut self, news: &Progress) {
        if news.destination != self.known.destination {
            return;
        }
        self.known.merge(news);
        self.drop_archived();
        if news.rank < self.settings.rank {
            self.is_standing_in = false;
            (self.log.problem, self.snapshots.problem) = (None, None);
        }
    }

    fn drop_archived(&mut self) {
        self.backlog.retain(|(_, it)| !self.known.has(it.after, it.through));
        self.counts.backlog_bytes = self.backlog.iter().map(|it| weight(&it.1)).sum();
    }

    fn next_segments(&mut self, now: Now, replica: &Replica) -> Option<Work> {
        let (finished, first) = self.backlog.front().filter(|_| self.log.is_ready(now))?;
        let turn = match replica.can_append() {
            // Nobody would hear of its uploads.
            false => self.settings.replicas,
            true if self.is_standing_in => 0,
            true => self.settings.rank,
        };
        if now.mono < *finished + TURN * turn {
            return None;
        }
        self.log.is_busy = true;
        self.is_standing_in = replica.can_append();
        let (mut reached, mut bytes) = (first.after, 0);
        let segments = self.backlog.iter().map(|it| &it.1).take_while(|next| {
            let joins =
                next.after == reached && next.context == first.context && bytes < OBJECT_BYTES;
            reached = next.through;
            bytes += next.entries.len();
            joins
        });
        Some(Work::Log(segments.cloned().collect()))
    }

    /// A snapshot keeps old data in memory, so none waits for a store that is known to fail.
    fn may_take_snapshot(&self, now: Now, replica: &Replica) -> bool {
        self.is_writer()
            && replica.can_append()
            && self.snapshots.is_ready(now)
            && self.log.problem.is_none()
    }

    fn next_snapshot(&mut self, now: Now, replica: &Replica) -> Option<Work> {
        let punctual = self.still.take();
        if !self.may_take_snapshot(now, replica) {
            return None;
        }
        let log_begins = self.known.around(self.unbroken_since(replica.taping_after()?)).after;
        let (applied, log_begins) = (replica.order().applied_time(), log_begins.max(self.linked));
        let due = last_multiple(applied, self.settings.backup.every).max(log_begins);
        // Each replica may log a cold start of its own, so the first timelines last only a moment.
        if self.known.snapshot >= due || applied < log_begins.max(self.began?) + TURN / 5 {
            return None;
        }
        let still = punctual.or_else(|| replica.still().map(Box::new))?;
        self.snapshots.is_busy = true;
        self.snapshot_timeline = still.context.timeline;
        Some(Work::Snapshot(still))
    }
}

fn weight(segment: &Segment) -> usize {
    size_of::<Segment>() + segment.claims.encoded_len() + segment.entries.len()
}
