//! Slows a connection whose user has had its [share of work](crate::node::shares).
//!
//! Its next command is left in the input, so nothing has been ordered or held for it, and the client feels backpressure.
//! One that cannot be sent in its time is refused like any other. What a full shard lets pass, such as a pop or a delete,
//! passes here too unless it is costly, so that a team can always drain its queues and free its memory.
//! A stopping node slows nobody, since its clients have little time left to write the jobs that they hold.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cluster::ShardId;
use keyspace::{Access, Group};
use wire::billing::{CREDIT, Payer, work_of_op};
use wire::fingerprint;

use super::Client;
use crate::follow_ups::FollowUps;
use crate::front::connection::Profile;
use crate::node::Node;
use crate::node::shares::{Kind, Shares};
use crate::pipeline::plan::{DataCommand, Planned, routing_slot};
use crate::pipeline::{Arrival, Wait};
use crate::shards::Shards;
use crate::timing::ANSWER_WITHIN;
use crate::words::is;

/// A write that adds no data passes if its kind costs no more than this.
const PASSING_WORK: u32 = 100_000;

/// Connections that wait for one opening are woken within this time, those first that have waited longest.
const WAKE_SPREAD: Duration = Duration::from_millis(2);

pub struct Sharing {
    pub payer: Payer,
    /// What has been decided about the command that was parsed last.
    next: Next,
    /// The commands in the pipeline that have been paid for and have had no result, in their order.
    prepaid: VecDeque<Prepaid>,
}

enum Next {
    /// It needs no shard.
    Free,
    Waits {
        arrived: Duration,
        since: Duration,
        until: Duration,
    },
    Goes(Quote),
    Refused,
}

/// What a command is likely to cost, and where.
#[derive(Clone, Copy)]
struct Quote {
    /// Absent if it names no key.
    shard: Option<ShardId>,
    kind: Kind,
    /// The work that follows from its size alone.
    least_work: u32,
    may_pass: bool,
    pops: bool,
}

struct Prepaid {
    number: u64,
    quote: Quote,
    shard: ShardId,
    time: Duration,
}

impl Quote {
    /// Absent for a command that goes to no shard, or not yet.
    fn of(args: &[Bytes], profile: &Profile, shards: &Shards) -> Option<Quote> {
        if profile.transaction.is_open() {
            let queued = profile.transaction.commands().iter().map(DataCommand::args);
            let quotes = queued.filter_map(|args| Quote::of_command(args, profile, shards));
            return is(&args[0], "exec").then(|| quotes.reduce(Quote::and))?.map(Quote::compound);
        }
        let args = if is(&args[0], "wb.once") && args.len() > 2 { &args[2..] } else { args };
        Quote::of_command(args, profile, shards)
    }

    fn of_command(args: &[Bytes], profile: &Profile, shards: &Shards) -> Option<Quote> {
        let spec = keyspace::lookup(&args[0]).filter(|it| keyspace::fits_arity(it.arity, args))?;
        let (database, keys) = (profile.database, spec.keys(args));
        let key = keys.first().map(|it| &it[..]).or(database.is_undivided().then_some(b""));
        let is_write = spec.access == Access::Write;
        Some(Quote {
            shard: key.map(|key| shards.map().owner(routing_slot(database, key))),
            kind: match args.get(1).filter(|_| spec.group == Group::Scripting) {
                Some(script) => Kind::Compound(fingerprint(script)),
                None => Kind::Command(fingerprint(spec.name.as_bytes())),
            },
            least_work: work_of_op(0, if is_write { args.iter().map(Bytes::len).sum() } else { 0 }),
            may_pass: is_write
                && !spec.grows
                && !matches!(spec.group, Group::Scripting | Group::PubSub),
            pops: spec.pops,
        })
    }

    /// That of a transaction with both commands.
    fn and(self, other: Quote) -> Quote {
        Quote {
            shard: self.shard.or(other.shard),
            kind: Kind::Compound(self.kind.mark().wrapping_mul(31) ^ other.kind.mark()),
            least_work: self.least_work.saturating_add(other.least_work),
            may_pass: self.may_pass && other.may_pass,
            pops: false,
        }
    }

    fn compound(self) -> Quote {
        Quote { kind: Kind::Compound(self.kind.mark()), ..self }
    }

    /// The shards that it may need.
    fn shards<'a>(&'a self, shards: &'a Shards) -> &'a [ShardId] {
        self.shard.as_ref().map_or(shards.map().shard_list(), std::slice::from_ref)
    }
}

impl Sharing {
    pub fn new(payer: Payer) -> Sharing {
        Sharing { payer, next: Next::Free, prepaid: VecDeque::new() }
    }

    /// When to look again at the command that waits, if one does.
    pub fn waits_until(&self) -> Option<Duration> {
        if let Next::Waits { until, .. } = self.next { Some(until) } else { None }
    }

    fn prepay(
        &mut self,
        now: Duration,
        number: u64,
        (quote, shard): (Quote, ShardId),
        shares: &mut Shares,
    ) {
        let price = shares.price(self.payer, quote.kind).or(quote.may_pass.then_some(0));
        let work = price.map(|it| it.saturating_add(quote.least_work));
        let time = shares.charge(now, self.payer, shard, work);
        self.prepaid.push_back(Prepaid { number, quote, shard, time });
    }

    /// A shard has done so much work for a command. Only work that `is_own`, and no preparation, shows the command's price.
    pub fn settle(
        &mut self,
        now: Duration,
        number: u64,
        (shard, work, is_own): (ShardId, u32, bool),
        shares: &mut Shares,
    ) {
        let place = self.prepaid.binary_search_by_key(&number, |it| it.number).ok();
        match place.filter(|_| is_own && work > 0).and_then(|it| self.prepaid.remove(it)) {
            Some(prepaid) => {
                shares.learn(
                    self.payer,
                    prepaid.quote.kind,
                    work.saturating_sub(prepaid.quote.least_work),
                );
                let is_here = prepaid.shard == shard;
                shares.settle(
                    now,
                    self.payer,
                    prepaid.shard,
                    prepaid.time,
                    if is_here { work } else { 0 },
                );
                if !is_here {
                    shares.charge(now, self.payer, shard, Some(work));
                }
            }
            None => _ = shares.charge(now, self.payer, shard, Some(work)),
        }
    }

    /// Refunds the commands below this number that have ended with no result. Their bytes have been read all the same.
    pub fn end_below(&mut self, now: Duration, number: u64, shares: &mut Shares) {
        while let Some(it) = self.prepaid.pop_front_if(|it| it.number < number) {
            shares.settle(now, self.payer, it.shard, it.time, it.quote.least_work);
        }
    }
}

impl Client {
    /// Whether the command is put off because its user has had its share.
    #[inline]
    pub(super) fn awaits_share(
        &mut self,
        args: &[Bytes],
        arrival: Arrival,
        node: &mut Node,
    ) -> bool {
        self.billing.sharing.is_some() && self.review_share(args, arrival, node)
    }

    fn review_share(&mut self, args: &[Bytes], arrival: Arrival, node: &mut Node) -> bool {
        let (Node { server, shards, follow_ups, .. }, now) = (node, arrival.now);
        let sharing = self.billing.sharing.as_mut().expect("its user has a share");
        let Some(quote) = Quote::of(args, &self.profile, shards) else {
            sharing.next = Next::Free;
            return false;
        };
        let price = server.shares.price(sharing.payer, quote.kind).unwrap_or(0);
        let passes =
            quote.may_pass && (quote.pops || price <= PASSING_WORK) || follow_ups.is_stopping();
        let opening = |&shard| server.shares.opens_at(now, sharing.payer, shard);
        let opens_at = quote.shards(shards).iter().filter_map(opening).max().filter(|_| !passes);
        let Some(opens_at) = opens_at else {
            sharing.next = Next::Goes(quote);
            return false;
        };
        let since = match sharing.next {
            Next::Waits { since, .. } => since,
            _ => {
                server.accounts[self.billing.account].slowed += 1;
                now
            }
        };
        let last_moment = self.pipeline.last_moment_to_take(now, arrival.waiting_since, shards);
        if now >= last_moment {
            sharing.next = Next::Refused;
            return false;
        }
        // A refund may open the share sooner, and wakes nobody.
        let opens_at = opens_at.min(now + CREDIT);
        let waited = opens_at.saturating_sub(since).div_duration_f64(ANSWER_WITHIN).min(1.0);
        let until = last_moment.min(opens_at + WAKE_SPREAD.mul_f64(1.0 - waited));
        sharing.next = Next::Waits { arrived: arrival.waiting_since, since, until };
        true
    }

    /// Has the user pay for the command that is about to join the pipeline. Returns true if that must be refused instead.
    #[inline]
    pub(super) fn pay_share(&mut self, now: Duration, planned: &Planned, node: &mut Node) -> bool {
        let Some(sharing) = &mut self.billing.sharing else { return false };
        let next = std::mem::replace(&mut sharing.next, Next::Free);
        let shard = match planned {
            Planned::Read { slot, .. } => Some(node.shards.map().owner(*slot)),
            Planned::Other(plan) => plan.work.shards(node.shards.map()).next(),
        };
        if let (&Next::Goes(quote), Some(shard)) = (&next, shard) {
            let (number, shard) = (self.pipeline.next_number(), quote.shard.unwrap_or(shard));
            sharing.prepay(now, number, (quote, shard), &mut node.server.shares);
        }
        matches!(next, Next::Refused)
    }

    /// Whether its deferred command waits only for its user's share.
    #[inline]
    pub fn is_slowed(&self) -> bool {
        self.billing.sharing.as_ref().is_some_and(|it| it.waits_until().is_some())
    }

    /// A slowed command may be the push of a job that its user holds, or have that behind it.
    pub(super) fn report_slowing(&self, follow_ups: &mut FollowUps) {
        let sharing = self.billing.sharing.as_deref();
        let slowed = sharing.and_then(|it| match it.next {
            Next::Waits { arrived, .. } => Some((it.payer, arrived)),
            _ => None,
        });
        follow_ups.note_slowed(self.profile.id, slowed);
        sharing.into_iter().for_each(|it| follow_ups.note_payer(self.profile.id, it.payer));
    }

    /// When it must be served again for that. Without a time, something else keeps its command waiting too.
    #[inline]
    pub(super) fn review_slowing(&mut self, now: Duration) -> Option<Duration> {
        let until = self.billing.sharing.as_ref()?.waits_until().filter(|&until| until > now)?;
        if self.wait == Wait::Input {
            self.wait = Wait::Until(until);
        }
        Some(until)
    }
}
