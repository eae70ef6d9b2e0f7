//! One command on its way through a connection's queue.

use std::time::Duration;

use bytes::Bytes;
use keyspace::Merge;
use resp::{Protocol, Reply};
use smallvec::SmallVec;
use wire::{OpId, ReceiptId, Time};

use crate::latency::Kind;
use crate::local::Kept;
use crate::plan::{Plan, Slots, Step};

/// Stands for an entry's claim where a part's position is expected.
pub const CLAIM: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Unsent,
    /// Being read outside the log.
    Reading,
    /// In a batch. A read goes this way too when it stands between writes.
    Logged,
    /// A blocking pop that waits for a push.
    Parked,
    /// It came back unapplied, or part of it. Whether it may be sent again depends on the entries behind it.
    Void,
    /// Every part has its reply, or there is a `verdict`.
    Done,
}

impl State {
    /// Whether it is in a batch or parked, and its last outcome has not come.
    pub fn awaits_outcome(self) -> bool {
        matches!(self, State::Logged | State::Parked)
    }
}

/// How an entry was sent, which it remembers until its reply is written.
#[derive(Clone, Copy, PartialEq)]
pub enum Path {
    None,
    Read,
    Log,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    Unavailable,
    Overloaded,
    Full,
    /// A later command of the connection has taken effect.
    Overtaken,
    BehindCut,
    /// Behind a failed write of a strict pipeline.
    Stopped,
    /// A strict pipeline did not get as far as this command in time.
    OutOfTime,
    /// A `WB.ONCE` has waited for as long as ids are remembered.
    OutlivedId,
    Unreadable,
    /// A read whose reply, or its connection's replies together, cannot be held.
    TooLarge,
    Unknown,
}

impl Failure {
    pub fn reply(self) -> Reply {
        Reply::error(match self {
            Failure::Unavailable => {
                "TRYAGAIN not applied: this node cannot get a write through to a majority of the \
                 key's shard"
            }
            Failure::Overloaded => "TRYAGAIN not applied: this node is overloaded",
            Failure::Full => "OOM command not allowed when used memory > 'maxmemory'.",
            Failure::Overtaken => {
                "TRYAGAIN not applied: a replica failed, and later commands of this pipeline have \
                 already taken effect"
            }
            Failure::BehindCut => {
                "TRYAGAIN not applied: an earlier write of this pipeline to the same slot failed"
            }
            Failure::Stopped => {
                "TRYAGAIN not applied: an earlier write failed; send WB.WRITES STRICT to go on"
            }
            Failure::OutOfTime => {
                "TRYAGAIN not applied: this strict pipeline ran out of time; each change of shard \
                 takes a commit, so send fewer at once or allow longer with WB.HOLD"
            }
            Failure::OutlivedId => {
                "TRYAGAIN not applied: it has waited for longer than WB.ONCE remembers an id"
            }
            Failure::Unreadable => {
                "TRYAGAIN no replica in reach is known to have all that this connection may have \
                 seen; READONLY allows older data on a new connection"
            }
            Failure::TooLarge => return keyspace::errors::REPLY_TOO_LARGE,
            Failure::Unknown => {
                "UNKNOWN the write was not confirmed in time and may or may not be applied; send \
                 it again only under WB.ONCE"
            }
        })
    }
}

/// What an entry asks of one shard.
pub struct Part {
    pub shard: usize,
    pub op: Bytes,
    pub reply: Option<Bytes>,
    /// The reply holds from `stamp` to `valid_until`.
    pub stamp: Time,
    pub valid_until: Time,
    pub receipt: Option<ReceiptId>,
}

impl From<Step> for Part {
    fn from(Step { shard, op }: Step) -> Part {
        Part { shard, op, reply: None, stamp: 0, valid_until: 0, receipt: None }
    }
}

/// What few entries have, kept out of line so that millions of held writes stay small.
#[derive(Default)]
pub struct Extras {
    /// The reply, if it does not come from the parts.
    pub verdict: Option<Reply>,
    /// Present until it has succeeded.
    pub claim: Option<Step>,
    /// Of a `WB.ONCE`: since when a repeat may have run without this copy's hearing of it.
    pub repeatable_since: Option<Duration>,
    pub blocking: Option<Blocking>,
    /// The keys of a `WATCH`, one for each part.
    pub watched: Vec<Bytes>,
    /// What an `EXEC` adds to its shard's replies.
    pub kept: Kept,
}

#[derive(Default)]
pub struct Blocking {
    /// When the client wants nil.
    pub until: Option<Duration>,
    /// The timeout that the client gave, or `MAX` for none.
    pub timeout: Duration,
    /// Once sent, what to cancel.
    pub op: Option<OpId>,
    /// When it first parked, which is its place in line if it has to park again.
    pub parked_at: Option<Time>,
    pub is_cancelled: bool,
    /// Unlike `is_cancelled`, this stays set if the pop is sent again.
    pub has_timed_out: bool,
    /// Its connection is being closed. Nil would say that its time is up, so like Redis, say nothing.
    pub is_dismissed: bool,
}

impl Blocking {
    /// Whether its time is up, and it has not been cancelled for that yet.
    pub fn is_due(&self, now: Duration) -> bool {
        !self.is_cancelled && self.until.is_some_and(|until| until <= now)
    }
}

pub struct Entry {
    pub state: State,
    pub path: Path,
    pub parts: SmallVec<[Part; 1]>,
    pub merge: Option<Merge>,
    /// Parts whose result is outstanding.
    pub pending: u32,
    /// The time at which a read was last asked to hold, or zero.
    pub aim: Time,
    /// That it may change. Empty for a read.
    pub slots: Slots,
    pub grows: bool,
    /// Where its latency is counted.
    pub kind: Kind,
    pub protocol: Protocol,
    /// Its timeouts run from here.
    pub began: Duration,
    /// The earliest time at which it may have reached this node's host.
    pub sent: Duration,
    /// Every earlier reply had been written when it was parsed.
    pub begins_pipeline: bool,
    pub failure: Option<Failure>,
    /// What it counts for against the limits on queues, and whether against that of `WB.HOLD`.
    pub bytes: usize,
    pub is_held: bool,
    pub extras: Option<Box<Extras>>,
}

impl Entry {
    /// A command that needed no shard.
    pub fn answered(reply: Reply, protocol: Protocol, now: Duration) -> Entry {
        let mut entry = Entry::empty(protocol, now);
        entry.bytes += reply.weight();
        entry.conclude(reply);
        entry
    }

    #[inline]
    pub fn planned(plan: Plan, protocol: Protocol, now: Duration) -> Entry {
        let Plan { steps, merge, traits, claim } = plan;
        let mut entry = Entry::empty(protocol, now);
        entry.bytes += steps.iter().map(|step| step.op.len()).sum::<usize>();
        entry.bytes += (steps.len() - 1) * size_of::<Part>();
        entry.parts = match steps.into_inner() {
            Ok([only]) => SmallVec::from_buf([only.into()]),
            Err(several) => several.into_iter().map(Part::from).collect(),
        };
        (entry.merge, entry.slots, entry.grows) = (merge, traits.slots, traits.grows);
        entry.kind = match (traits.pops, entry.is_write()) {
            (true, _) => Kind::Pop,
            (_, true) => Kind::Write,
            _ => Kind::Read,
        };
        if traits.is_once {
            let extras = entry.extras_mut();
            (extras.claim, extras.repeatable_since) = (claim, Some(now));
        }
        if let Some(timeout) = traits.blocks {
            let until = timeout.and_then(|timeout| now.checked_add(timeout));
            let timeout = timeout.unwrap_or(Duration::MAX);
            entry.extras_mut().blocking = Some(Blocking { until, timeout, ..Blocking::default() });
        }
        entry
    }

    fn empty(protocol: Protocol, now: Duration) -> Entry {
        Entry {
            state: State::Unsent,
            path: Path::None,
            parts: SmallVec::new(),
            merge: None,
            pending: 0,
            aim: 0,
            slots: Slots::new(),
            grows: false,
            kind: Kind::Local,
            protocol,
            began: now,
            sent: now,
            begins_pipeline: false,
            failure: None,
            bytes: size_of::<Entry>(),
            is_held: false,
            extras: None,
        }
    }

    pub fn is_write(&self) -> bool {
        !self.slots.is_empty()
    }

    /// Whether some shard has run this write. Of a `FLUSHALL`, others may not have.
    pub fn has_taken_effect(&self) -> bool {
        self.is_write() && self.parts.iter().any(|part| part.reply.is_some())
    }

    pub fn reply_bytes(&self) -> usize {
        self.parts.iter().filter_map(|part| part.reply.as_ref()).map(Bytes::len).sum()
    }

    /// Whether nothing behind it may be parsed before it is answered.
    pub fn is_barrier(&self) -> bool {
        self.extras.as_ref().is_some_and(|it| it.blocking.is_some() || !it.watched.is_empty())
    }

    pub fn claim(&self) -> Option<&Step> {
        self.extras.as_ref()?.claim.as_ref()
    }

    pub fn blocking(&mut self) -> Option<&mut Blocking> {
        self.extras.as_mut()?.blocking.as_mut()
    }

    pub fn extras_mut(&mut self) -> &mut Extras {
        self.extras.get_or_insert_default()
    }

    pub fn conclude(&mut self, verdict: Reply) {
        self.state = State::Done;
        self.extras_mut().verdict = Some(verdict);
    }
}
