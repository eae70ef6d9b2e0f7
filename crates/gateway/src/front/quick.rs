//! The quick route: plain reads go from a connection's input to this node's replica, and on to its output.
//!
//! They get no plan and no place in the pipeline. The reads of several connections are taken together, so that their
//! cache misses overlap, and nothing here changes the node, so that several threads can share the connections out.
//! Whatever this route does not answer stays in the input, and takes the usual one.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, ShardId, SlotMap, slot_of};
use keyspace::{Access, Command, Group, Guard, KeySpec, Meter, Scope};
use resp::{Args, Limits, Words};
use smallvec::SmallVec;
use wire::{Op, Outlay, Question, StillReplica, Time};

use super::connection::{Output, Profile};

/// One turn takes no more of a connection's input, nor once it has made this much output for it.
const INPUT_BYTES: usize = 32 << 10;
const OUTPUT_BYTES: usize = 256 << 10;
/// So many reads have their keys loaded together.
pub const BATCH: usize = 32;
/// The most that a thread's local reads may cost in one turn, in estimated nanoseconds. Those that keep
/// finding it spent queue at the replica, which shares its time fairly.
pub const TURN_WORK: u64 = 4 << 20;

/// The part of the input at which a turn looks. No request in it is over the limits.
#[inline]
pub fn window(input: &[u8], limits: Limits) -> &[u8] {
    let most = INPUT_BYTES.min(limits.max_bulk_bytes).min(limits.max_request_bytes);
    &input[..input.len().min(most).min(limits.max_args)]
}

/// A read that names its keys first, cannot block, and needs nothing of the gateway.
pub struct PlainRead {
    pub spec: &'static Command,
    /// Where its first key is in the input, and where it ends.
    pub key: Range<usize>,
    pub end: usize,
    pub shard: ShardId,
}

impl PlainRead {
    /// The request at `start`, if it is whole and is such a read of one shard. `take` is shown each word but its name.
    #[inline]
    pub fn at(
        input: &[u8],
        start: usize,
        (database, map): (Database, &SlotMap),
        mut take: impl FnMut(Range<usize>),
    ) -> Option<PlainRead> {
        let mut words = Words::at(input, start)?;
        let count = i32::try_from(words.missing()).ok()?;
        let spec = keyspace::lookup(&input[words.next()?])?;
        let is_plain = spec.access == Access::Read
            && !spec.blocking
            && !matches!(spec.group, Group::PubSub | Group::Scripting)
            && (count == spec.arity || spec.arity < 0 && count >= -spec.arity);
        let has_only_keys = match (spec.scope, spec.key_spec) {
            _ if !is_plain => return None,
            (Scope::Keys, KeySpec::Range { first: 1, last: 1, .. }) => false,
            (Scope::EachKey(_), _) => true,
            _ => return None,
        };
        let owner = |key: &Range<usize>| match database.is_undivided() {
            true => map.owner(database.slots().start),
            false => map.owner(slot_of(&input[key.clone()])),
        };
        let key = words.next()?;
        let shard = owner(&key);
        take(key.clone());
        for word in words.by_ref() {
            if has_only_keys && owner(&word) != shard {
                return None;
            }
            take(word);
        }
        Some(PlainRead { spec, key, end: words.end()?, shard })
    }
}

/// Why a connection's next command is still in its input.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stop {
    /// It is not for this route, or not yet.
    #[default]
    Other,
    /// The replica cannot answer it at once.
    Declined,
    /// It is for the next turn.
    Yielded,
}

/// What the route has done for one connection in a turn.
#[derive(Default)]
pub struct Progress {
    /// The reads that were answered, each with where its key is.
    pub reads: SmallVec<[(&'static Command, Range<usize>); 1]>,
    /// How much input they are, and how much output they have made.
    pub bytes: usize,
    pub output_bytes: usize,
    /// The latest order time that they have shown.
    pub stamp: Time,
    pub outlay: Outlay,
    pub stop: Stop,
}

/// One connection's reads, for which a witness has vouched.
pub struct Run<'a> {
    pub profile: &'a Profile,
    pub input: &'a [u8],
    pub output: &'a mut Output,
    pub floor: Time,
    pub arrived: Duration,
    pub progress: &'a mut Progress,
}

/// What all the runs of one shard share.
pub struct Route<'a> {
    pub replica: &'a dyn StillReplica,
    pub shard: ShardId,
    pub map: &'a SlotMap,
    pub limits: Limits,
    pub may_show: &'a (dyn Fn(Time) -> bool + Sync),
    /// What the turn's local reads have cost so far, and may cost.
    pub work: AtomicU64,
    pub work_max: u64,
    /// Beyond that cost, the reads that have come since then wait for the next turn.
    pub patient_since: Duration,
}

struct Parsed {
    run: usize,
    read: PlainRead,
    op: Op,
}

impl Route<'_> {
    pub fn answer(&self, runs: &mut [Run]) {
        let mut batch = SmallVec::<[Parsed; BATCH]>::new();
        for index in 0..runs.len() {
            let Run { profile, input, .. } = runs[index];
            let text = Bytes::copy_from_slice(window(input, self.limits));
            let mut start = 0;
            while runs[index].progress.stop == Stop::Other
                && let Some((read, op)) = self.parse(&text, start, profile)
            {
                start = read.end;
                batch.push(Parsed { run: index, read, op });
                if batch.len() == BATCH {
                    self.answer_batch(&batch, runs);
                    batch.clear();
                }
            }
        }
        self.answer_batch(&batch, runs);
        for Run { input, progress, .. } in runs {
            let seen = window(input, self.limits).len();
            if progress.stop == Stop::Other && seen < input.len() && progress.bytes > seen / 2 {
                progress.stop = Stop::Yielded;
            }
        }
    }

    #[inline]
    fn parse(&self, text: &Bytes, start: usize, profile: &Profile) -> Option<(PlainRead, Op)> {
        let mut args = Args::new();
        args.push(Bytes::new());
        let take = |word| args.push(text.slice(word));
        let read = PlainRead::at(text, start, (profile.database, self.map), take)?;
        args[0] = Bytes::from_static(read.spec.name.as_bytes());
        let is_allowed = profile.permissions.as_ref().is_none_or(|it| {
            Guard::new(it, &Meter::default()).check(profile.database, read.spec, &args).is_ok()
        });
        (read.shard == self.shard && is_allowed).then_some((read, Op::Command(args)))
    }

    fn answer_batch(&self, batch: &[Parsed], runs: &mut [Run]) {
        if batch.len() > 1 {
            let key = |it: &Parsed| {
                let run = &runs[it.run];
                (run.profile.database, &run.input[it.read.key.clone()])
            };
            self.replica.warm(&SmallVec::<[_; BATCH]>::from_iter(batch.iter().map(key)));
        }
        let (allowed, mut work) = (self.work_max.saturating_sub(self.work.load(Relaxed)), 0);
        for Parsed { run, read, op } in batch {
            let Run { profile, ref mut output, floor, arrived, ref mut progress, .. } = runs[*run];
            if progress.stop != Stop::Other {
                continue;
            } else if self.replica.is_wanted()
                || work >= allowed && arrived > self.patient_since
                || progress.output_bytes > OUTPUT_BYTES
            {
                progress.stop = Stop::Yielded;
                continue;
            }
            let salt = profile.id.rotate_left(20) ^ (output.written() + output.len() as u64);
            let question = Question { op, database: profile.database, floor, salt, arrived };
            let before = progress.outlay.work;
            let found =
                (work < allowed).then(|| self.replica.answer(question, &mut progress.outlay));
            work += progress.outlay.work - before;
            match &found {
                Some(Some(it)) if it.stamp <= it.valid_until && (self.may_show)(it.stamp) => {
                    let unwritten = output.len();
                    output.push_reply(&it.reply, profile.protocol);
                    progress.output_bytes += output.len() - unwritten;
                    progress.reads.push((read.spec, read.key.clone()));
                    (progress.bytes, progress.stamp) = (read.end, progress.stamp.max(it.stamp));
                }
                _ => progress.stop = Stop::Declined,
            }
        }
        self.work.fetch_add(work, Relaxed);
    }
}
