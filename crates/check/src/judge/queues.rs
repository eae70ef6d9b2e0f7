//! The queues, item by item.
//!
//! With unique items, a queue's history is linearizable unless an item is made up, or returned
//! twice, or overtakes another, or a pop finds nothing while something is certainly there
//! (Henzinger, Sezgin and Vafeiadis, 2013). An item that has been passed over may also have been
//! [away](super::returns).

use rustc_hash::FxHashMap;
use serde::Serialize;

use super::{Highest, Judge, Promise};
use crate::history::{ItemId, KeyId, Kind, Op, OpId, Outcome};
use crate::keys::{self, QUEUE};
use crate::record::Micros;

/// Where the acknowledged pushes went.
#[derive(Debug, Default, Serialize)]
pub struct Tally {
    pub pushed: usize,
    pub popped: usize,
    pub listed: usize,
    pub unclaimed: usize,
    pub lost: usize,
    /// How many of the popped items were duplicated.
    pub duplicated: usize,
}

/// An item's time in its queue.
pub(super) struct Stay {
    pub item: ItemId,
    pub push: OpId,
    /// When the pop that took it was sent; never, if it is still there.
    pub earliest_exit: Micros,
}

impl Judge<'_> {
    pub(super) fn queues(&mut self) -> Tally {
        let history = self.history;
        let mut tally = Tally::default();
        for &(op, item) in &history.takes {
            if let Some(first) = self.takers[item].replace(op) {
                tally.duplicated += 1;
                self.verdicts.breach(Promise::PoppedOnce, || {
                    let [first, second] = [first, op].map(|op| history.describe(op));
                    format!("{} went to {first} and to {second}", history.items[item].name)
                });
            }
        }
        let mut queues: Vec<Vec<ItemId>> = vec![Vec::new(); history.keys.len()];
        for (id, item) in history.items.iter().enumerate() {
            match item.added_by {
                Some(push) if history.ops[push].kind == Kind::Push => queues[item.key].push(id),
                Some(_) => {}
                None => self
                    .verdicts
                    .breach(Promise::PoppedOnce, || format!("nobody pushed {:?}", item.name)),
            }
        }
        let mut pops: Vec<Vec<OpId>> = vec![Vec::new(); history.keys.len()];
        for (id, op) in history.ops.iter().enumerate() {
            if matches!(op.kind, Kind::Pop | Kind::Move) {
                pops[op.key].push(id);
            }
        }
        let mut takes: Vec<Vec<(OpId, ItemId)>> = vec![Vec::new(); history.keys.len()];
        history.takes.iter().for_each(|&take| takes[history.ops[take.0].key].push(take));
        for (key, (items, pops)) in queues.iter().zip(&pops).enumerate() {
            items.iter().for_each(|&item| self.account_for(item, &mut tally));
            self.silent_takes(key, items, pops);
            let mut stays = self.stays(items);
            let away = self.away(&stays, pops, &takes[key]);
            stays.retain(|stay| !away.contains(&stay.item));
            takes[key].retain(|(_, item)| !away.contains(item));
            self.overtaking(&stays);
            self.false_nils(&stays, pops);
            self.order_of_takes(&takes[key]);
        }
        self.queue_evidence(&tally);
        tally
    }

    fn queue_evidence(&mut self, tally: &Tally) {
        let took = |op: &Op| op.is_done() && op.value > 0;
        let nils = self.count(|op| op.kind == Kind::Pop && op.is_done() && op.value == 0);
        let blocking = self.count(|op| op.verb.starts_with("BL") && took(op));
        let moves = self.count(|op| op.kind == Kind::Move && took(op));
        self.verdicts.saw(Promise::PoppedOnce, self.history.takes.len(), "items taken", 100);
        self.verdicts.saw(Promise::PoppedOnce, blocking, "by blocking commands", 3);
        self.verdicts.saw(Promise::Accounted, tally.pushed, "pushes", 100);
        self.verdicts.saw(Promise::Linearizable, nils, "nil pops", 3);
        self.verdicts.saw(Promise::Atomic, moves, "moves", 3);
        if !self.history.ledger_entries.is_empty() {
            self.verdicts.saw(Promise::Ledger, self.history.ledger_entries.len(), "entries", 0);
        }
    }

    fn account_for(&mut self, id: ItemId, tally: &mut Tally) {
        let history = self.history;
        let (item, taker) = (&history.items[id], self.takers[id]);
        let push = item.added_by.expect("it is in a queue");
        let mut breach = |promise, what: &str| {
            self.verdicts.breach(promise, || {
                let taken = taker.map(|op| format!(", taken by {},", history.describe(op)));
                let (push, taken) = (history.describe(push), taken.unwrap_or_default());
                format!("{} of {push}{taken} {what}", item.name)
            });
        };
        let is_moved = taker.is_some_and(|op| history.ops[op].kind == Kind::Move);
        let is_at_work = item.listed.iter().any(|&(key, _)| key != item.key);
        let is_popped = taker.is_some() && !(is_moved && is_at_work);
        // A pop in doubt may have been delivered all the same.
        let is_unclaimed = |&&is_undelivered: &&bool| is_undelivered || !is_popped || is_moved;
        let unclaimed = item.unclaimed.iter().filter(is_unclaimed).count();
        let places = usize::from(is_popped) + item.listed.len() + unclaimed;
        if places > 1 || item.unclaimed.len() > 1 {
            let what =
                format!("is also listed {} and unclaimed {unclaimed} times", item.listed.len());
            breach(Promise::PoppedOnce, &what);
        }
        // It may have gone back since, and to another pop.
        let was_taken_by = |at| taker.is_some_and(|op| history.ops[op].answered < at);
        if item.undelivered_at.is_some_and(was_taken_by) && !is_moved {
            breach(Promise::Ledger, "was called undelivered");
        }
        let is_read = history.keys[item.key].end.is_some();
        let finish = item.finished_by.map(|op| &history.ops[op]);
        let is_misplaced = match finish.map(|finish| (finish.outcome, finish.value)) {
            Some((Outcome::Done, removed)) => removed != 1 || is_at_work,
            Some((Outcome::Unknown, _)) => false,
            _ => is_read && !is_at_work,
        };
        if is_moved && is_misplaced {
            breach(Promise::Atomic, "was not in the work list from LMOVE until LREM");
        }
        match history.ops[push].outcome {
            Outcome::Refused | Outcome::Full if places > 0 => {
                breach(Promise::Errors, "was applied")
            }
            Outcome::Done if is_read => {
                tally.pushed += 1;
                if is_popped {
                    tally.popped += 1;
                } else if !item.listed.is_empty() {
                    tally.listed += 1;
                } else if unclaimed > 0 {
                    tally.unclaimed += 1;
                } else {
                    tally.lost += 1;
                    breach(Promise::Accounted, "is not popped, listed or unclaimed");
                }
            }
            _ => {}
        }
    }

    /// An item that left the queue and reached no client needs an unanswered pop to explain it.
    fn silent_takes(&mut self, key: KeyId, items: &[ItemId], pops: &[OpId]) {
        let history = self.history;
        let (queue, pops) = (&history.keys[key], pops.iter().map(|&op| &history.ops[op]));
        let silent = items.iter().filter(|&&id| self.takers[id].is_none()).filter(|&&id| {
            let item = &history.items[id];
            !item.unclaimed.is_empty() || item.listed.iter().any(|&(list, _)| list != key)
        });
        let unanswered = pops.clone().filter(|op| op.outcome == Outcome::Unknown);
        let (silent, room) = (silent.count(), unanswered.map(|op| op.most as usize).sum::<usize>());
        if silent > room {
            self.verdicts.breach(Promise::Errors, || {
                format!(
                    "{silent} items left {} unseen, but pops in doubt explain {room}",
                    queue.name
                )
            });
        }
        let is_calm = history.knows_faults
            && history.faults.is_empty()
            && pops.clone().all(|op| !op.got_no_reply && op.outcome != Outcome::Unknown);
        if is_calm && queue.end.as_ref().is_some_and(|end| !end.unclaimed.is_empty()) {
            self.verdicts.breach(Promise::Accounted, || {
                format!("nothing failed, yet {} has unclaimed items", queue.name)
            });
        }
    }

    /// Leaves out the items that were taken at an unknown time.
    fn stays(&self, items: &[ItemId]) -> Vec<Stay> {
        let history = self.history;
        let stay = |&id: &ItemId| {
            let item = &history.items[id];
            let is_queued = |&(key, _): &(KeyId, u32)| keys::role(&history.keys[key].name) == QUEUE;
            let earliest_exit = match self.takers[id] {
                Some(pop) => history.ops[pop].sent,
                None => item.listed.iter().any(is_queued).then_some(Micros::MAX)?,
            };
            Some(Stay { item: id, push: item.added_by?, earliest_exit })
        };
        let mut stays: Vec<Stay> = items.iter().filter_map(stay).collect();
        stays.sort_unstable_by_key(|stay| stay.push);
        stays
    }

    fn overtaking(&mut self, stays: &[Stay]) {
        let history = self.history;
        // Items that are still listed leave after all others, in the order listed.
        let exit = |stay: &Stay| {
            let listed = &history.items[stay.item].listed;
            (stay.earliest_exit, listed.first().map_or(0, |&(_, place)| place))
        };
        let certain = stays.iter().enumerate().filter(|(_, stay)| history.ops[stay.push].is_done());
        let pushed = Highest::new(certain.map(|(index, stay)| {
            (history.ops[stay.push].answered + self.slack, exit(stay), index)
        }));
        for (index, stay) in stays.iter().enumerate() {
            let push = &history.ops[stay.push];
            let gone = match self.takers[stay.item] {
                Some(pop) => (history.ops[pop].answered + self.slack, u32::MAX),
                None => exit(stay),
            };
            let in_time =
                pushed.before(push.sent).map(|(_, at)| (Promise::Linearizable, &stays[at]));
            let in_pipeline = (stays[..index].last())
                .filter(|ahead| history.ops[ahead.push].shares_pipeline_with(push))
                .map(|ahead| (Promise::Pipelines, ahead));
            for (promise, ahead) in in_time.into_iter().chain(in_pipeline) {
                if exit(ahead) > gone {
                    self.overtook(promise, stay.item, ahead.item);
                }
            }
        }
    }

    /// What one client takes from a queue, even in one command, comes in the order pushed.
    fn order_of_takes(&mut self, takes: &[(OpId, ItemId)]) {
        let history = self.history;
        let mut latest: FxHashMap<u32, ItemId> = FxHashMap::default();
        for &(pop, item) in takes {
            let pop = &history.ops[pop];
            if let Some(last) = latest.insert(pop.client, item)
                && let [Some(second), Some(first)] = [item, last].map(|i| history.items[i].added_by)
            {
                let (early, late) = (&history.ops[second], &history.ops[first]);
                if early.shares_pipeline_with(late) && second < first {
                    self.overtook(Promise::Pipelines, last, item);
                } else if early.is_done() && early.answered + self.slack < late.sent {
                    self.overtook(Promise::Linearizable, last, item);
                }
            }
        }
    }

    fn overtook(&mut self, promise: Promise, later: ItemId, earlier: ItemId) {
        let (history, takers) = (self.history, &self.takers);
        let story = |id: ItemId| {
            let ops = history.items[id].added_by.into_iter().chain(takers[id]);
            ops.fold(history.items[id].name.clone(), |text, op| text + " " + &history.describe(op))
        };
        self.verdicts.breach(promise, || format!("{} overtook {}", story(later), story(earlier)));
    }

    fn false_nils(&mut self, stays: &[Stay], pops: &[OpId]) {
        let history = self.history;
        for id in self.nils_during(stays.iter(), pops) {
            self.verdicts.breach(Promise::Linearizable, || {
                format!("{} found nothing, but the list was never empty", history.describe(id))
            });
        }
    }

    /// When the item was surely in its queue, unless it was away.
    pub(super) fn span_of(&self, stay: &Stay) -> Option<(Micros, Micros)> {
        let push = Some(&self.history.ops[stay.push]).filter(|it| it.is_done())?;
        Some((push.answered + self.slack, stay.earliest_exit)).filter(|(from, until)| from < until)
    }

    /// The pops that found nothing, though one stay or another lasted throughout.
    pub(super) fn nils_during<'s>(
        &self,
        stays: impl Iterator<Item = &'s Stay>,
        pops: &[OpId],
    ) -> Vec<OpId> {
        let mut spans = Vec::from_iter(stays.filter_map(|stay| self.span_of(stay)));
        spans.sort_unstable();
        spans.dedup_by(|next, joined| {
            let overlaps = next.0 < joined.1;
            joined.1 = if overlaps { joined.1.max(next.1) } else { joined.1 };
            overlaps
        });
        Vec::from_iter(pops.iter().copied().filter(|&id| {
            let pop = &self.history.ops[id];
            let span = spans[..spans.partition_point(|span| span.0 < pop.sent)].last();
            pop.is_done()
                && pop.value == 0
                && span.is_some_and(|span| pop.answered + self.slack < span.1)
        }))
    }
}
