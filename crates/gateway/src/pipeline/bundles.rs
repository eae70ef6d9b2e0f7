//! Chooses the commands that [commit in all their shards at once](super::parallel).
//!
//! Neighbours in a pipeline may always take effect at one time. So a *bundle* of bookings, or of saves and pushes, goes as
//! one transaction, with one op in each shard. That keeps their order, and no push can outlive its save.

use std::time::Duration;

use cluster::{ShardId, slot_of};
use wire::intents::ListFilter;

use super::Pipeline;
use super::command::{Command, Stage};
use super::parts::{Form, Kind, Request, Shares};
use crate::config::Rule;
use crate::shards::Shards;

/// A bundle's requests have no more bytes than this. Its decision must follow its other parts within the life of a pledge.
const BYTES_MAX: usize = 256 << 10;
const COMMANDS_MAX: usize = 2048;

/// A read that meets a booking asks about all its slots, so a bundle of bookings is smaller.
const BOOKING_COMMANDS_MAX: usize = 256;

pub struct Bundle {
    /// The numbers of its commands. Those between them have their replies already.
    pub members: Vec<u64>,
    pub shares: Shares,
}

/// A bundle that is being gathered.
#[derive(Default)]
struct Gathered {
    members: Vec<u64>,
    requests: Vec<Request>,
    bytes: usize,
    commands: usize,
}

impl Gathered {
    /// Returns whether there was room for it.
    fn add(
        &mut self,
        (number, command): (u64, &Command),
        request: Request,
        commands_max: usize,
    ) -> bool {
        self.bytes += command.plan().request().map_or(0, |it| it.len());
        self.commands += request.len();
        let fits = self.requests.first().is_none_or(|first| {
            first.protocol == request.protocol
                && self.bytes <= BYTES_MAX
                && self.commands <= commands_max
        });
        if fits {
            self.members.push(number);
            self.requests.push(request);
        }
        fits
    }

    fn truncate(&mut self, count: usize) {
        self.members.truncate(count);
        self.requests.truncate(count);
    }
}

/// Present if the shard would probably take a part now. It has the lists at which a `WB.TAKE` waits.
pub(super) fn awaited_lists(shard: ShardId, shards: &Shards) -> Option<ListFilter> {
    let awaited = shards.get(shard).writer_status()?.awaited_lists;
    awaited.filter(|_| {
        !shards.get(shard).is_full_for(cluster::Database::ZERO)
            && Rule::JobsCommitInParallel.is_kept()
    })
}

/// Whether workers lease the jobs of this list.
fn is_leased(list: &[u8], shard: ShardId, shards: &Shards) -> bool {
    let leased =
        || shards.get(shard).writer_status().and_then(|it| it.leased_lists).unwrap_or_default();
    awaited_lists(shard, shards).is_some_and(|it| it.and(leased()).may_have(list))
}

fn request_of(command: &Command) -> Option<Request> {
    let plan = command.plan();
    let is_simple = matches!(command.stage(), Stage::Queued)
        && !command.is_large()
        && plan.setup.is_none()
        && plan
            .change
            .as_ref()
            .is_some_and(|it| it.memory.is_none() && !it.is_tried && !it.assumes_one_shard)
        && plan.crossing.as_ref().is_none_or(|it| it.attempts == 0 && !it.is_plain);
    Request::of(plan.request().filter(|_| is_simple)?)
}

/// The slot of its list, if it is an unsent and untried request that only saves data and pushes to that.
pub(super) fn queue_of(command: &Command) -> Option<u16> {
    let Kind::Enqueue(list) = request_of(command)?.kind else { return None };
    Some(slot_of(&list))
}

impl Pipeline {
    /// The commands from this number on that have no reply yet.
    pub(super) fn unanswered_from(&self, first: u64) -> impl Iterator<Item = (u64, &Command)> {
        (first..).zip(self.queue.range(first..u64::MAX)).filter(|it| !it.1.is_answered())
    }

    /// The bundle that begins with this command, which is the next to be sent. Nothing may be in flight.
    pub(super) fn bundle_from(
        &mut self,
        now: Duration,
        first: u64,
        shards: &Shards,
    ) -> Option<Bundle> {
        let command = self.queue.at(first);
        let request = command.plan().crossing.as_ref().and_then(|_| request_of(command));
        let (gathered, form, anchor) = match request.as_ref().map(|it| &it.kind) {
            Some(&Kind::Booking(slot)) => {
                (self.gather_bookings(first, request?)?, Form::Bookings, slot)
            }
            Some(Kind::Enqueue(list)) if self.crossings.is_last(first) => {
                let (slot, mut gathered) = (slot_of(list), Gathered::default());
                let awaited = awaited_lists(shards.map().owner(slot), shards)?;
                request.as_ref()?.lone_push().filter(|it| awaited.may_have(it))?;
                gathered.add((first, command), request?, COMMANDS_MAX);
                (gathered, Form::Handover, slot)
            }
            _ => {
                self.gather_enqueues(first, shards).map(|(it, slot)| (it, Form::Enqueues, slot))?
            }
        };
        let shares = Shares::of(gathered.requests, form, anchor, shards.map());
        let is_open = |shard| awaited_lists(shard, shards).is_some() && shards.get(shard).is_open();
        let is_moving = |slot| {
            shards.would_bounce(now, slot, Some(wire::Time::ZERO))
                || gathered.members.len() > 1 && shards.brake_on(slot).is_some()
        };
        let is_possible = shares.all.iter().any(|it| it.shard != shares.all[0].shard)
            && shares.all.iter().all(|it| is_open(it.shard))
            && !shares.slots().any(is_moving);
        if form == Form::Enqueues {
            self.parallel.prefers_bundles = is_possible;
            if !is_possible {
                self.parallel.surveyed_end = gathered.members[gathered.members.len() - 1] + 1;
            }
        }
        is_possible.then_some(Bundle { members: gathered.members, shares })
    }

    /// Whether this is a booking in several shards, which would go as parts if nothing were in flight.
    pub(super) fn could_book_as_parts(&self, now: Duration, number: u64, shards: &Shards) -> bool {
        let command = self.queue.at(number);
        let owners = || {
            let slots = command.plan().crossing.iter().flat_map(|it| it.slots());
            slots.map(|it| shards.map().owner(it))
        };
        self.parallel.may_try(now, number)
            && !self.convoys.has(number)
            && self.may_bundle()
            && owners().min() != owners().max()
            && owners().all(|it| awaited_lists(it, shards).is_some())
            && request_of(command).is_some_and(|it| matches!(it.kind, Kind::Booking(_)))
    }

    /// Whether its commands need not be sent or refused one by one. A strict pipeline must end at a refusal, behind which a transaction goes on.
    fn may_bundle(&self) -> bool {
        !self.is_strict()
            && !self.has_fences()
            && !self.holds_writes()
            && !self.is_kept(self.queue.head())
    }

    /// Absent if another kind of request across shards is next. Those overlap only by holds.
    fn gather_bookings(&self, first: u64, request: Request) -> Option<Gathered> {
        let (kind, mut gathered) = (request.kind.clone(), Gathered::default());
        gathered.add((first, self.queue.at(first)), request, BOOKING_COMMANDS_MAX);
        for next @ (_, command) in self.unanswered_from(first + 1) {
            let is_like = |it: &Request| it.kind == kind && self.may_bundle();
            match command
                .plan()
                .is_compound()
                .then(|| request_of(command))
                .flatten()
                .filter(is_like)
            {
                Some(request) => match gathered.add(next, request, BOOKING_COMMANDS_MAX) {
                    true => continue,
                    false => break,
                },
                None if command.plan().crossing.is_some() => return None,
                None => break,
            }
        }
        Some(gathered)
    }

    /// Finds two or more jobs for one shard's leased lists, and the slot of the first of those.
    fn gather_enqueues(&mut self, first: u64, shards: &Shards) -> Option<(Gathered, u16)> {
        if first < self.parallel.surveyed_end
            || !self.jobs.has_two_from(first)
            || self.pushes.end_of_turn() < first + 4
            || !self.may_bundle()
        {
            return None;
        }
        let (mut gathered, mut anchor, mut stop) = (Gathered::default(), None, first);
        let (mut jobs, mut count, mut has_new_save) = (0, 0, false);
        let end = self.pushes.end_of_turn();
        let mut is_at_end = true;
        for next @ (number, command) in self.unanswered_from(first).take_while(|it| it.0 < end) {
            (stop, is_at_end) = (number + 1, false);
            let Some(request) = request_of(command) else { break };
            let is_push = request.kind != Kind::Save;
            let fits = match &request.kind {
                Kind::Enqueue(list) => {
                    let shard = shards.map().owner(*anchor.get_or_insert(slot_of(list)));
                    shards.map().owner(slot_of(list)) == shard && is_leased(list, shard, shards)
                }
                kind => *kind == Kind::Save,
            };
            if !fits || !gathered.add(next, request, COMMANDS_MAX) {
                break;
            }
            is_at_end = true;
            has_new_save |= command.plan().saves();
            if is_push {
                jobs += usize::from(std::mem::take(&mut has_new_save));
                count = gathered.members.len();
            }
        }
        gathered.truncate(count);
        if jobs < 2 {
            (self.parallel.surveyed_end, self.parallel.prefers_bundles) =
                (stop, is_at_end && anchor.is_some());
        }
        Some((gathered, anchor.filter(|_| jobs >= 2)?))
    }
}
