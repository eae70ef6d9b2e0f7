//! A run of plain reads that goes through the pipeline as one command, with [one op](wire::bunch) for each shard.
//!
//! The requests stay in the input, and nothing behind them is parsed. So a bunch can be given up at any time, and
//! is at any sign of trouble. Its reads then go one by one, each with its own retries and its own error.

use std::time::Duration;

use cluster::ShardId;
use keyspace::Merge;
use smallvec::SmallVec;

use super::{Client, Life};
use crate::front::connection::Vouching;
use crate::front::quick::{self, AnsweredRead, PlainRead};
use crate::grace::Departure;
use crate::node::Node;
use crate::pipeline::plan::{Piece, Plan};
use crate::pipeline::{Arrival, Command, Stage};
use crate::timing::IDLE_TICK;

/// The fewest reads that are worth a bunch.
const READS_MIN: usize = 8;
/// The same for a connection that sends without waiting for its replies, since a bunch holds up what comes behind it.
const SHARED_READS_MIN: usize = 128;
const READS_MAX: usize = 512;
/// So much more input goes singly after a bunch has been given up, or an overloaded replica would run every read twice.
const BYTES_AFTER_FAILURE: u64 = 1 << 20;
/// No read is shorter.
const READ_BYTES_MIN: usize = 19;

#[derive(Default)]
pub struct Bunching {
    open: Option<Box<Bunch>>,
    /// The input up to here goes in no further bunch.
    tried_through: u64,
    is_shared: bool,
}

struct Bunch {
    reads: Vec<AnsweredRead>,
    /// The part of each read, and where it ends.
    places: Vec<(usize, usize)>,
    given_up_at: Duration,
    /// The shards tell only the work of all reads together.
    work: u32,
}

impl Bunching {
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    pub fn next_timeout(&self) -> Duration {
        self.open.as_ref().map_or(Duration::MAX, |it| it.given_up_at)
    }

    pub fn note_work(&mut self, work: u32) {
        self.open.iter_mut().for_each(|it| it.work = it.work.saturating_add(work));
    }

    /// Input has come while commands were unanswered.
    pub fn note_overlap(&mut self) {
        self.is_shared = true;
    }
}

impl Client {
    /// Returns whether its next commands have become a bunch.
    #[inline]
    pub(super) fn begin_bunch(&mut self, now: Duration, node: &Node) -> bool {
        let least = if self.bunching.is_shared { SHARED_READS_MIN } else { READS_MIN };
        self.input.len() >= least * READ_BYTES_MIN
            && self.may_go_quickly(node)
            && self.input.taken_up() >= self.bunching.tried_through
            && self.profile.permissions.is_none()
            && !self.profile.entrance.is_cluster()
            && !node.shards.witnesses().has_gone_far()
            && self.push_bunch(now, least, node)
    }

    fn push_bunch(
        &mut self,
        now: Duration,
        least: usize,
        Node { server, shards, .. }: &Node,
    ) -> bool {
        let (input, database) =
            (quick::window(self.input.ahead(), server.config.limits), self.profile.database);
        let is_near = |shard: ShardId| {
            let link = shards.get(shard).nearest();
            link.takes_reads() && link.least_rtt() < server.config.busy_tick
        };
        let mut groups = SmallVec::<[(ShardId, u16, Vec<u8>); 4]>::new();
        let (mut reads, mut places, mut start) = (Vec::new(), Vec::new(), 0);
        while reads.len() < READS_MAX
            && let Some(PlainRead { spec, key, end, slot, shard }) =
                PlainRead::at(input, start, (database, shards.map()), drop)
        {
            let part = groups.iter().position(|it| it.0 == shard).unwrap_or(groups.len());
            if part == groups.len() {
                if !is_near(shard) {
                    break;
                }
                let slot = if database.is_undivided() { database.slots().start } else { slot };
                groups.push((shard, slot, Vec::with_capacity(READS_MIN * (end - start))));
            }
            groups[part].2.extend_from_slice(&input[start..end]);
            reads.push(AnsweredRead { spec, key, work: 0, has_failed: false });
            places.push((part, end));
            start = end;
        }
        if reads.len() < least {
            return false;
        }
        let piece = |(_, slot, requests)| Piece {
            slot,
            op: wire::bunch::op(requests).encode_in(database, self.profile.protocol),
        };
        let mut plan = Plan::reads(groups.into_iter().map(piece).collect(), Merge::Concat);
        self.bunching.tried_through = self.input.taken_up() + start as u64;
        if Vouching::is_needed_by_reads(self.pipeline.allows_stale_reads(), shards) {
            plan.question = self.vouching.mark_at(self.bunching.tried_through).question;
        }
        self.pipeline.push(plan, Arrival::at(now));
        self.bunching.open =
            Some(Box::new(Bunch { reads, places, given_up_at: now + IDLE_TICK, work: 0 }));
        true
    }

    #[inline]
    pub(super) fn review_bunch(&mut self, now: Duration, node: &mut Node) {
        let is_leaving =
            self.life >= Life::Draining || !matches!(self.departure, Departure::Staying);
        if self.bunching.open.as_ref().is_some_and(|it| is_leaving || now >= it.given_up_at) {
            node.shards.show(|view| self.pipeline.withdraw_reads(view));
        }
    }

    /// Writes the replies up to the first that is missing.
    pub(super) fn end_bunch(&mut self, now: Duration, command: &Command, node: &mut Node) {
        let Bunch { mut reads, places, work, .. } = *self.bunching.open.take().expect("it is open");
        let (Stage::Read(parts), true) = (command.stage(), self.life < Life::Draining) else {
            self.bunching.tried_through += BYTES_AFTER_FAILURE;
            return;
        };
        if self.output.is_empty() {
            self.pipeline.note_idle();
        }
        let mut replies =
            Vec::from_iter(parts.answers().map(|(_, it)| wire::bunch::replies(&it.reply)));
        let (mut count, mut bytes) = (0, 0);
        for (part, end) in places {
            let Some(reply) = replies[part].next() else { break };
            self.output.push(reply, None);
            reads[count].has_failed = reply.starts_with(b"-");
            (count, bytes) = (count + 1, end);
        }
        let each = work / count.max(1) as u32;
        reads[..count].iter_mut().for_each(|it| it.work = each);
        self.skip_answered(now, (&reads[..count], bytes), now - command.began(), &mut node.server);
    }
}
