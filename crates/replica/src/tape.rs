//! Records the applied envelopes in *segments*, and takes the snapshots that they can be replayed on. The `archive`
//! crate decides what becomes of them.
//!
//! A *timeline* lasts from one cold start of the shard to the next, and is named by the time that the shard logs for
//! that. Only at a cold start can a shard have been restored or have gone back. So within a timeline, all replicas
//! record the same.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cluster::ScriptCall;
use order::{Calendar, Envelope, Now, Time};
use prost::Message;

use crate::{Claims, Level, Replica, Snapshot, payload};

/// A segment ends early at this size.
const SEGMENT_BYTES: usize = 4 << 20;

/// Segments end, and snapshots are taken, at the multiples of these in order time.
#[derive(Clone, Copy, PartialEq)]
pub struct Cadence {
    pub segments: Duration,
    pub snapshots: Option<Duration>,
}

/// Where in its cluster's life a segment or a snapshot stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Context {
    pub timeline: Time,
    pub calendar: Calendar,
    /// How many shards may have slots. Zero if this is none of them.
    pub shards: usize,
    /// Present in a *link*: the segment that begins in this earlier timeline, and ends with the cold start.
    pub parent: Option<Time>,
}

/// All envelopes with `after < time <= through`.
#[derive(Clone)]
pub struct Segment {
    pub context: Context,
    pub after: Time,
    pub through: Time,
    /// How many envelopes the shard had applied before it, and what it claimed then.
    pub count: u64,
    pub claims: Claims,
    /// The level in force at its end.
    pub level: Level,
    pub stops: Vec<ScriptCall>,
    /// Each [`Entry`], behind its length. They are copies, and so keep no larger buffer in memory.
    pub entries: Vec<u8>,
}

/// Archives hold these, so a tag keeps its meaning for good.
#[derive(Message)]
pub struct Entry {
    #[prost(message, required, tag = "1")]
    pub time: Time,
    #[prost(bytes = "bytes", tag = "2")]
    pub payload: Bytes,
    /// The shard's claims after it, if they have changed.
    #[prost(message, optional, tag = "3")]
    pub claims: Option<Claims>,
}

/// The state that holds exactly the envelopes up to `time`. Unlike that of [`Replica::snapshot_at`], it has
/// nothing from later ones.
#[derive(Clone)]
pub struct Still {
    pub context: Context,
    pub time: Time,
    pub snapshot: Snapshot,
}

pub enum Taped {
    Segment(Box<Segment>),
    Still(Box<Still>),
    /// The state at the beginning of a timeline that has no parent, since the shard was formed or restored.
    Origin(Box<Still>),
    /// What some replica has given to [`Replica::tell_archived`].
    News(Bytes),
}

pub(crate) struct Tape {
    cadence: Cadence,
    /// The cluster's clock was below this when the recording began.
    began: Option<Time>,
    /// The time of the last envelope.
    last: Time,
    /// The applied time at the last look.
    seen: Time,
    /// Whether it was live at that look.
    was_live: bool,
    /// The shard has had no timeline yet.
    awaits_origin: bool,
    open: Option<Segment>,
    /// Those that were last recorded.
    claims: Claims,
    finished: VecDeque<Taped>,
}

/// The last multiple of `period` up to `time`.
pub fn last_multiple(time: Time, period: Duration) -> Time {
    Time::from_nanos(time.nanos() - time.nanos() % period.as_nanos() as u64)
}

impl Replica {
    /// Starts, changes or ends the recording.
    pub fn set_tape(&mut self, cadence: Option<Cadence>) {
        let Some(cadence) = cadence else { return self.tape = None };
        let tape = self.tape.get_or_insert_with(|| Tape {
            cadence,
            began: None,
            last: self.state.tables.stamp,
            seen: self.order.applied_time(),
            was_live: false,
            awaits_origin: self.state.tables.timeline().is_none(),
            open: None,
            claims: Claims::default(),
            finished: VecDeque::new(),
        });
        tape.cadence = cadence;
    }

    pub fn poll_tape(&mut self) -> Option<Taped> {
        self.tape.as_mut()?.finished.pop_front()
    }

    /// Where the unfinished segment begins.
    pub fn taping_after(&self) -> Option<Time> {
        Some(self.tape.as_ref()?.open.as_ref()?.after)
    }

    /// The present state, unless that is between two envelopes of one time, or its timeline may be over.
    pub fn still(&self) -> Option<Still> {
        self.still_at(self.order.applied_time())
    }

    /// Has every replica's tape show this, unless the lane closes first.
    pub fn tell_archived(&mut self, news: Bytes) {
        if self.can_append() {
            self.intake.tell_archived(news);
        }
    }

    pub fn timeline(&self) -> Option<Time> {
        self.state.tables.timeline()
    }

    pub fn can_append(&self) -> bool {
        self.status.term.is_some()
    }

    fn still_at(&self, time: Time) -> Option<Still> {
        let tape = self.tape.as_ref().filter(|it| it.last <= time && self.is_tape_live())?;
        let (calendar, shards) = (self.calendar(), self.needed_shards());
        let context = Context { calendar, shards, parent: None, ..tape.open.as_ref()?.context };
        Some(Still { context, time, snapshot: self.snapshot() })
    }

    /// Whether the applied state is surely of the present timeline. Until then, a time without envelopes may be one in
    /// which the shard had others, and has lost them.
    fn is_tape_live(&self) -> bool {
        self.tape.as_ref().is_some_and(|tape| tape.began.is_some_and(|it| tape.last > it))
            && !self.state.tables.is_cold_start_news(self.cold_start)
    }

    fn needed_shards(&self) -> usize {
        let needed = self.slots_report().needed;
        if needed.contains(&self.config.shard) { needed.len() } else { 0 }
    }

    /// Has a quiet shard write the envelope that makes the tape live.
    pub(crate) fn start_tape(&mut self, now: Now) {
        let Some(tape) = &mut self.tape else { return };
        tape.began = tape.began.or_else(|| self.clock.at(now.mono).latest);
        if self.can_append() && !self.is_tape_live() {
            self.intake.request_envelope_after(now, self.state.lifetimes().chore_interval() / 10);
        }
    }

    /// Call it before each envelope is applied, and after the last.
    pub(crate) fn roll_tape(&mut self) {
        let (applied, is_live) = (self.order.applied_time(), self.is_tape_live());
        let Some(tape) = self.tape.as_mut().filter(|it| it.last <= applied) else { return };
        tape.was_live = is_live;
        let (seen, last, cadence) =
            (std::mem::replace(&mut tape.seen, applied), tape.last, tape.cadence);
        if let Some(open) = &tape.open {
            let end = last_multiple(applied, cadence.segments);
            // A tape that is not live can end a segment only at an envelope.
            let must_end = open.entries.len() >= SEGMENT_BYTES
                || last.since(open.after) > cadence.segments
                || open.context.calendar != self.state.tables.calendar();
            let is_link = open.context.parent.is_some();
            if end > open.after && is_live && !is_link {
                self.end_segment(end.max(last));
            } else if must_end || is_link {
                self.end_segment(last);
            }
        } else {
            self.begin_segment(last);
            self.tape_origin();
        }
        let due = cadence.snapshots.map(|it| last_multiple(applied, it)).filter(|&it| it > seen);
        if let Some((still, tape)) = due.and_then(|it| self.still_at(it)).zip(self.tape.as_mut()) {
            tape.finished.push_back(Taped::Still(still.into()));
        }
    }

    fn tape_origin(&mut self) -> Option<()> {
        let open = self.tape.as_ref().filter(|it| it.awaits_origin)?.open.as_ref()?;
        let context = Context { shards: self.needed_shards(), ..open.context };
        let still = Still { context, time: open.after, snapshot: self.snapshot() };
        let tape = self.tape.as_mut()?;
        tape.awaits_origin = false;
        tape.finished.push_back(Taped::Origin(still.into()));
        Some(())
    }

    /// A copy of the unfinished segment, up to its last envelope.
    pub fn taped_so_far(&self) -> Option<Segment> {
        let tape = self.tape.as_ref()?;
        // A tape that begins at a checkpoint of this state goes on from its stamp.
        let through = tape.last.max(self.state.tables.stamp);
        let open = tape.open.as_ref().filter(|it| it.after < through)?;
        let context = Context { shards: self.needed_shards(), ..open.context };
        (through <= self.order.applied_time()).then(|| Segment {
            context,
            through,
            level: self.level(),
            ..open.clone()
        })
    }

    /// Ends the segment now, so that the archive gets the last writes of a cluster that is being stopped.
    pub(crate) fn flush_tape(&mut self) {
        let applied = self.order.applied_time();
        let is_exact = self.tape.as_ref().is_some_and(|it| it.last <= applied);
        if is_exact && self.is_tape_live() && self.taping_after().is_some() {
            self.end_segment(applied);
        }
    }

    /// Call it after each envelope is applied.
    pub(crate) fn tape_envelope(&mut self, envelope: &Envelope) {
        self.follow_timeline(envelope.time);
        let (Some(tape), tables) = (&mut self.tape, &self.state.tables) else { return };
        tape.last = envelope.time;
        tape.finished.extend(payload::archived(envelope.ops.clone()).map(Taped::News));
        let Some(open) = &mut tape.open else { return };
        let claims = (!tape.claims.stand_in(tables)).then(|| tables.claims());
        claims.iter().for_each(|it| tape.claims.clone_from(it));
        let entry = Entry { time: envelope.time, payload: envelope.ops.clone(), claims };
        entry.encode_length_delimited(&mut open.entries).expect("a vector grows");
    }

    /// Begins a link if the envelope with this time has begun a timeline.
    fn follow_timeline(&mut self, time: Time) -> Option<()> {
        let (timeline, calendar) = (self.timeline()?, self.state.tables.calendar());
        let tape = self.tape.as_mut()?;
        let open = tape.open.as_ref().filter(|it| it.context.timeline != timeline)?;
        let parent = open.context.parent.or(Some(open.context.timeline));
        let context = Context { timeline, calendar, shards: 0, parent };
        // Only a replica that was running knows that the time since the last envelope was idle.
        let idle = if std::mem::take(&mut tape.was_live) { time } else { tape.last };
        let after = idle.min(time.previous());
        let link = if after <= open.after || open.context.parent.is_some() {
            Segment { context, ..tape.open.take()? }
        } else {
            let (claims, stops) = (tape.claims.clone(), open.stops.clone());
            let count = self.order.cut().count() - 1;
            let link = Segment { context, after, count, claims, stops, entries: vec![], ..*open };
            self.finish_segment(after);
            link
        };
        self.tape.as_mut()?.open = Some(link);
        Some(())
    }

    /// Call it after installing a peer's state.
    pub(crate) fn skip_tape(&mut self) {
        if let Some(tape) = &mut self.tape {
            tape.open = None;
            tape.awaits_origin = self.state.tables.timeline().is_none();
            tape.last = self.state.tables.stamp;
        }
    }

    fn begin_segment(&mut self, after: Time) {
        let (Some(tape), tables) = (&mut self.tape, &self.state.tables) else { return };
        tape.claims = tables.claims();
        tape.open = tables.timeline().map(|timeline| Segment {
            context: Context { timeline, calendar: tables.calendar(), shards: 0, parent: None },
            after,
            through: after,
            count: self.order.cut().count(),
            claims: tape.claims.clone(),
            level: self.state.level(),
            stops: self.config.scripts.stops.clone(),
            entries: Vec::new(),
        });
    }

    fn end_segment(&mut self, through: Time) {
        self.finish_segment(through);
        self.begin_segment(through);
    }

    fn finish_segment(&mut self, through: Time) {
        let (shards, level) = (self.needed_shards(), self.level());
        let Some(tape) = &mut self.tape else { return };
        if let Some(open) = tape.open.take().filter(|it| it.after < through) {
            let context = Context { shards, ..open.context };
            tape.finished
                .push_back(Taped::Segment(Segment { context, through, level, ..open }.into()));
        }
    }
}
