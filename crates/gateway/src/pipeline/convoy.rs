//! Sends many jobs in two commits, and in the order sent.
//!
//! In a *convoy*, each [save](super::hand_outs) for another shard than the next hand-out's is a *guest*: it becomes a
//! [request across shards](super::crossing) which the hand-out's shard decides. All the guests' keys are held together. Then the
//! commands leave as any pipeline's do, and each job is in one log, which voids whatever follows a save that it leaves out.
//!
//! A job in `MULTI` is such a request already. It can be a member if one shard decides the whole convoy.

use std::collections::BTreeMap;

use cluster::{ShardId, SlotMap};
use smallvec::SmallVec;
use wire::fingerprint;
use wire::holds::{Loan, family_of, word_of};

use super::Pipeline;
use super::bundles::queue_of;
use super::command::{Command, Stage};
use super::crossing::{Crossing, PROMPT_BYTES};
use super::destinations::Destinations;
use super::ids::{SavedIds, Words, for_each_command};
use super::plan::{Plan, Work};
use crate::shards::{Order, View};

/// Fewer jobs are as quick if each waits for its saves, which holds no key.
const JOBS_MIN: usize = 4;

/// A transaction counts as so many, since it waits for its holds and for the commands on either side.
const TRANSACTION_JOBS: usize = 2;

/// So often a convoy may stop for a commit. Its holds must outlast that.
const WAITS_MAX: usize = 2;

/// The most commands that are looked at in one go.
const COMMANDS_MAX: u64 = 8192;

/// A key's whole value travels with each of its saves. A convoy ends before those of one key may add up to more than this.
const BYTES_OF_KEY_MAX: usize = 4 << 20;

/// What a value is taken to weigh until a loan has shown it.
const UNSEEN_VALUE_BYTES: usize = 128 << 10;

/// A connection's last convoy, and its search for the next.
#[derive(Default)]
pub struct Convoys {
    members: std::ops::Range<u64>,
    /// None is to begin below this number.
    surveyed_end: u64,
    /// One begins with the next command, once all ahead of that have been answered.
    is_due: bool,
    /// If it spans shards, the [families](wire::holds::family_of) of the keys that its other members use, but for hand-outs.
    families: u64,
    /// Where the writes of each slot have gone since it began.
    slots: BTreeMap<u16, Destinations>,
    /// Where all its members have gone.
    sent: Destinations,
    /// The bytes in the last loan of each key that several of its guests save, by fingerprint.
    weights: BTreeMap<u32, usize>,
}

impl Convoys {
    #[inline]
    pub fn has(&self, number: u64) -> bool {
        self.members.contains(&number)
    }

    #[inline]
    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Whether a write could outlive an earlier one of its slot that has gone to another shard, because one of them is a guest.
    #[inline]
    pub fn could_leave_hole(&self, plan: &Plan, target: Option<ShardId>, head: u64) -> bool {
        let spans_slots = || plan.crossing.is_some() && slot_of(plan).is_none();
        head < self.members.end
            && (has_sibling_outside(&self.slots, plan, target, head)
                || spans_slots() && self.sent.has_any_outside(target, head))
    }

    #[inline]
    pub fn note_logged(&mut self, number: u64, plan: &Plan, target: Option<ShardId>) {
        if self.has(number) {
            self.sent.note(number, target);
            if let Some(slot) = slot_of(plan) {
                self.slots.entry(slot).or_default().note(number, target);
            }
        }
    }

    /// All that has been sent is to be sent again.
    pub fn forget_sent(&mut self) {
        self.slots.clear();
        self.sent = Destinations::default();
    }

    pub fn note_loan(&mut self, loan: &Loan) {
        for guest in &loan.guests {
            let key = fingerprint(&guest.wanted.key);
            self.weights.entry(key).and_modify(|it| *it = guest.packed.len());
        }
    }
}

fn slot_of(plan: &Plan) -> Option<u16> {
    plan.change.as_ref()?.slot
}

fn has_sibling_outside(
    slots: &BTreeMap<u16, Destinations>,
    plan: &Plan,
    target: Option<ShardId>,
    head: u64,
) -> bool {
    slot_of(plan).and_then(|it| slots.get(&it)).is_some_and(|it| it.has_any_outside(target, head))
}

/// A command that a convoy could take.
struct Member<'a> {
    number: u64,
    plan: &'a Plan,
    home: ShardId,
    /// The place among the members of the next hand-out, which may be its own.
    job: usize,
}

impl Member<'_> {
    /// Whether it is a whole job in `MULTI`, whose `home` is its queue's shard.
    fn is_transaction(&self) -> bool {
        self.plan.crossing.is_some()
    }
}

/// How a convoy's members use one key.
struct Use {
    /// The shard that would decide it. Absent if some member needs it in another, or at home.
    decider: Option<ShardId>,
    first_job: usize,
    is_in_several_jobs: bool,
    is_named: bool,
    /// The bytes that its guests so far may add to it, and that would travel with them.
    added_bytes: usize,
    moved_bytes: usize,
}

/// What a convoy would be.
#[derive(Default)]
struct Survey {
    /// Each with its number and its deciding shard.
    guests: Vec<(u64, ShardId, Box<Crossing>)>,
    /// How many hand-outs have a guest, or are transactions.
    jobs: usize,
    /// One past the number of the last of those.
    end: u64,
    /// The number of the first command that it could not take.
    stop: u64,
    /// See [`Convoys::weights`].
    weights: BTreeMap<u32, usize>,
}

impl Pipeline {
    /// Forms a convoy that begins with the next command, if that is worth it.
    #[inline]
    pub(super) fn form_convoy(&mut self, shards: &mut View) {
        let (head, first) = self.progress();
        let end = self.jobs.end().min(first + COMMANDS_MAX).min(self.pushes.end_of_turn());
        if end < first + 2 * JOBS_MIN as u64
            || first < self.convoys.surveyed_end
            || self.parallel.is_active()
            || self.parallel.prefers_bundles
        {
            self.convoys.is_due = false;
        } else if (head == first || !self.convoys.is_due) && !self.policy.is_strict {
            self.form_convoy_within(first..end, shards);
        }
    }

    fn form_convoy_within(&mut self, numbers: std::ops::Range<u64>, shards: &mut View) {
        let ((head, first), map) = (self.progress(), shards.map());
        let is_mixed = self.is_mixed(first, map);
        let commands = numbers.clone().zip(self.queue.range(numbers.clone()));
        let (members, stop) = members_of(commands, map);
        let survey = survey(&members, stop.unwrap_or(numbers.end), is_mixed, &self.convoys.weights);
        let is_worth_it = survey.jobs >= JOBS_MIN;
        self.convoys.is_due = is_worth_it && head < first;
        if !is_worth_it {
            self.convoys.surveyed_end = survey.stop.max(first + 1);
        } else if head == first {
            (self.convoys.members, self.convoys.surveyed_end) = (first..survey.end, survey.end);
            self.convoys.families = families_at_home(&members, &survey);
            self.convoys.weights = survey.weights;
            self.convoys.forget_sent();
            for (number, shard, mut crossing) in survey.guests {
                crossing.invited_to = map.slots(shard).first();
                self.queue.replan(number, |command| command.cross(crossing));
                self.crossings.note_pushed(number);
            }
            self.end_notices_of_families(shards);
        }
    }

    /// The guests' holds give notice of all keys with their first word. Each change of shard behind another
    /// member's save would then wait for a commit, and the holds would lapse. So each guest needs its own notice.
    pub(super) fn end_notices_of_families(&self, shards: &mut View) {
        if self.convoys.families != 0 && self.convoys.has(self.queue.cursor()) {
            for shard in Vec::from_iter(shards.ids()) {
                shards.order(Order::TellOfPipeline(shard, self.convoys.families));
            }
        }
    }
}

/// See [`Convoys::families`].
fn families_at_home(members: &[Member], survey: &Survey) -> u64 {
    let is_guest = |number| survey.guests.binary_search_by_key(&number, |it| it.0).is_ok();
    let at_home = || members.iter().filter(|it| it.number < survey.end && !is_guest(it.number));
    let mut families = 0;
    if survey.guests.first().is_some_and(|first| at_home().any(|it| it.home != first.1)) {
        for member in at_home().filter(|it| !it.plan.hands_out()) {
            for_each_command(member.plan, |spec, args| {
                spec.keys(args).iter().for_each(|key| families |= family_of(word_of(key)));
            });
        }
    }
    families
}

pub(super) fn is_simple(command: &Command) -> bool {
    let plan = command.plan();
    plan.change.as_ref().is_none_or(|it| it.slot.is_some() && !it.is_tried)
        && plan.crossing.is_none()
        && plan.blocks_for().is_none()
        && !command.is_large()
}

/// Ends a convoy before it has both a transaction and members for several shards. Nothing can pass a transaction, which may be turned away from its queue.
#[derive(Default)]
struct OneDecider {
    first: Option<ShardId>,
    has_others: bool,
    has_transaction: bool,
}

impl OneDecider {
    fn admit(&mut self, plan: &Plan, shard: ShardId) -> bool {
        self.has_others |= *self.first.get_or_insert(shard) != shard;
        self.has_transaction |= plan.crossing.is_some();
        !(self.has_others && self.has_transaction)
    }
}

/// The first commands that can each go into one shard's batch as they are, up to the last hand-out among them.
/// Also gives the number of the first command that cannot.
fn members_of<'a>(
    commands: impl Iterator<Item = (u64, &'a Command)>,
    map: &SlotMap,
) -> (Vec<Member<'a>>, Option<u64>) {
    let (mut members, mut end, mut stop) = (Vec::<Member>::new(), 0, None);
    let mut queues = OneDecider::default();
    for (number, command) in commands.filter(|(_, it)| !it.is_answered()) {
        let plan = command.plan();
        let is_fit = matches!(command.stage(), Stage::Queued) && is_simple(command);
        let home = match plan.crossing {
            Some(_) => queue_of(command).map(|it| map.owner(it)),
            None => plan.work.only_shard(map).filter(|_| is_fit),
        };
        let Some(home) = home.filter(|&it| !plan.hands_out() || queues.admit(plan, it)) else {
            stop = Some(number);
            break;
        };
        let place = members.len();
        members.push(Member { number, plan, home, job: place });
        if plan.hands_out() {
            members[end..].iter_mut().for_each(|it| it.job = place);
            end = place + 1;
        }
    }
    members.truncate(end);
    (members, stop)
}

/// Chooses the guests, and ends the convoy where its members would have to wait too often all the same.
fn survey(members: &[Member], stop: u64, is_mixed: bool, weights: &BTreeMap<u32, usize>) -> Survey {
    let mut survey = Survey { stop, ..Survey::default() };
    let transactions = members.iter().filter(|it| it.is_transaction()).count();
    let guests = members.iter().filter(|it| decider_of(it, members).is_some()).count();
    // Whole jobs overlap as they are, whether or not each spans shards.
    let are_whole = members.iter().all(|it| it.plan.hands_out());
    if guests + TRANSACTION_JOBS * transactions < JOBS_MIN || are_whole && guests == 0 {
        return survey;
    }
    let mut uses = uses_of(members, is_mixed);
    // The data of job after job needs no names. But a shared connection's counters and cache keys are better not held.
    let has_only_jobs = members.iter().all(|it| it.plan.saves() || it.plan.hands_out());
    let is_wanted = |it: &Use| !is_mixed || it.is_named || has_only_jobs && !it.is_in_several_jobs;
    let mut guest_keys = Vec::from_iter(members.iter().map(|it| {
        let keys = &it.plan.change.as_ref()?.keys;
        let may_go = |key| uses.get(key).is_some_and(|it| it.decider.is_some() && is_wanted(it));
        keys.first().copied().filter(|_| keys.iter().all(may_go))
    }));
    if guest_keys.iter().flatten().count() + TRANSACTION_JOBS * transactions < JOBS_MIN {
        guest_keys.clear();
    }
    let (mut saves, mut ids, mut slots) =
        (Destinations::default(), SavedIds::default(), BTreeMap::new());
    // As if the members below `head` had been answered during the last wait.
    let (mut head, mut waits, mut jobs_before_wait) = (0, 0, 0);
    let mut deciders = OneDecider::default();
    for (member, guest_key) in members.iter().zip(guest_keys) {
        let Member { number, plan, .. } = *member;
        let mut shard = member.home;
        if let Some(key) = guest_key
            && let Some(known) = uses.get_mut(&key)
            && let Some((decider, crossing)) = known.decider.zip(as_guest(plan))
        {
            let weight = weights.get(&key).copied().unwrap_or(UNSEEN_VALUE_BYTES);
            if known.is_in_several_jobs {
                survey.weights.insert(key, weight);
            }
            known.added_bytes += crossing.request.len();
            known.moved_bytes += weight + known.added_bytes;
            if known.moved_bytes > BYTES_OF_KEY_MAX {
                survey.stop = number;
                break;
            }
            survey.guests.push((number, decider, crossing));
            shard = decider;
        }
        if !deciders.admit(plan, shard) {
            survey.stop = number;
            break;
        }
        let awaits_save = plan.hands_out()
            && saves.has_any_outside(Some(shard), head)
            && (!is_mixed || ids.are_named(plan, Some(shard), head));
        if awaits_save || has_sibling_outside(&slots, plan, Some(shard), head) {
            if waits == WAITS_MAX || survey.jobs < jobs_before_wait + JOBS_MIN {
                survey.stop = number;
                break;
            }
            (head, waits, jobs_before_wait) = (number, waits + 1, survey.jobs);
        }
        let has_guest = survey.guests.last().is_some_and(|it| it.0 >= survey.end);
        if plan.hands_out() && (has_guest || member.is_transaction()) {
            let jobs = if member.is_transaction() { TRANSACTION_JOBS } else { 1 };
            (survey.jobs, survey.end) = (survey.jobs + jobs, number + 1);
        }
        if let Some(slot) = slot_of(plan) {
            slots.entry(slot).or_default().note(number, Some(shard));
        }
        if plan.saves() {
            saves.note(number, Some(shard));
        }
        if is_mixed {
            ids.note(number, plan, Some(shard));
        }
    }
    survey.guests.retain(|it| it.0 < survey.end);
    survey
}

/// The shard of the member's hand-out, if it is a save for another.
fn decider_of(member: &Member, members: &[Member]) -> Option<ShardId> {
    Some(members[member.job].home).filter(|&it| it != member.home && member.plan.saves())
}

/// By the fingerprints of their keys.
fn uses_of(members: &[Member], is_mixed: bool) -> BTreeMap<u32, Use> {
    let mut uses = BTreeMap::new();
    for job in members.chunk_by(|a, b| a.job == b.job) {
        let words = std::cell::LazyCell::new(|| Words::of(members[job[0].job].plan));
        for member in job {
            let decider = decider_of(member, members);
            let is_named = is_mixed && decider.is_some() && words.has_an_id_of(member.plan);
            for key in keys_of(member.plan) {
                let known = uses.entry(key).or_insert(Use {
                    decider,
                    first_job: member.job,
                    is_in_several_jobs: false,
                    is_named,
                    added_bytes: 0,
                    moved_bytes: 0,
                });
                known.decider = known.decider.filter(|_| known.decider == decider);
                known.is_in_several_jobs |= known.first_job != member.job;
                known.is_named |= is_named;
            }
        }
    }
    uses
}

pub(super) fn keys_of(plan: &Plan) -> SmallVec<[u32; 4]> {
    if let Some(change) = &plan.change {
        return change.keys.iter().copied().collect();
    }
    let mut keys = SmallVec::new();
    for_each_command(plan, |spec, args| {
        keys.extend(spec.keys(args).into_iter().map(|key| fingerprint(key)));
    });
    keys
}

/// Absent unless it is a save that another shard can decide.
pub(super) fn as_guest(plan: &Plan) -> Option<Box<Crossing>> {
    let Work::One(piece) = &plan.work else { return None };
    Crossing::of_plain_write(&piece.op).filter(|_| piece.op.len() <= PROMPT_BYTES)
}
