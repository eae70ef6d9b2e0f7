//! An item whose reply was never sent goes back to its queue by itself. Meanwhile later ones pass it, and pops find
//! nothing. Each such absence needs an unanswered pop of its own, which can have taken the item in time.

use std::cmp::Reverse;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Judge;
use super::queues::Stay;
use crate::history::{ItemId, Kind, OpId, Outcome};
use crate::record::Micros;

/// A pop takes effect this long after its `UNKNOWN`, at the latest. One with no reply may wait in a paused node.
const LAPSES_AFTER: Micros = 3_000_000;

impl Judge<'_> {
    /// The items of one queue that were missed in it, as far as its unanswered pops can explain that.
    pub(super) fn away(
        &self,
        stays: &[Stay],
        pops: &[OpId],
        takes: &[(OpId, ItemId)],
    ) -> FxHashSet<ItemId> {
        let history = self.history;
        let unanswered = pops.iter().map(|&op| &history.ops[op]);
        let unanswered = unanswered
            .filter(|op| op.outcome == Outcome::Unknown && op.kind == Kind::Pop && !op.is_once);
        let mut unanswered = Vec::from_iter(unanswered);
        if unanswered.is_empty() {
            return FxHashSet::default();
        }
        unanswered.sort_unstable_by_key(|op| Reverse(op.sent));
        let mut missed = Vec::from_iter(
            self.missed(stays, pops, takes).into_iter().map(|(item, at)| (at, item)),
        );
        missed.sort_unstable();
        // Each gets the pop that lapses first, of those that were sent in time and had not lapsed before its push.
        let (mut lapses, mut away) = (Vec::new(), FxHashSet::default());
        for (at, item) in missed {
            while let Some(pop) = unanswered.pop_if(|op| op.sent <= at) {
                let lapse =
                    if pop.got_no_reply { Micros::MAX } else { pop.answered + LAPSES_AFTER };
                let place = lapses.partition_point(|&it| it < lapse);
                lapses.splice(place..place, std::iter::repeat_n(lapse, pop.most.into()));
            }
            let pushed = history.ops[history.items[item].added_by.expect("it has a stay")].sent;
            let place = lapses.partition_point(|&it| it < pushed);
            if place < lapses.len() {
                lapses.remove(place);
                away.insert(item);
            }
        }
        away
    }

    /// The items that were not in the queue before their last exit, each with a time by which that had happened.
    fn missed(
        &self,
        stays: &[Stay],
        pops: &[OpId],
        takes: &[(OpId, ItemId)],
    ) -> FxHashMap<ItemId, Micros> {
        let (ops, items) = (&self.history.ops, &self.history.items);
        let place = |stay: &Stay| items[stay.item].listed.first().map_or(0, |&(_, place)| place);
        let gone = |stay: &Stay| match self.takers[stay.item] {
            Some(pop) => (ops[pop].answered + self.slack, u32::MAX),
            None => (Micros::MAX, place(stay)),
        };
        // What began at the first time had got to the head by the second, with all before it gone.
        let nils = pops.iter().map(|&op| &ops[op]).filter(|op| op.is_done() && op.value == 0);
        let nils = nils.map(|op| (op.sent, (op.answered + self.slack, u32::MAX)));
        let mut signs =
            Vec::from_iter(stays.iter().map(|it| (ops[it.push].sent, gone(it))).chain(nils));
        signs.sort_unstable();
        for index in (1..signs.len()).rev() {
            signs[index - 1].1 = signs[index - 1].1.min(signs[index].1);
        }
        let (mut missed, mut behind) = (FxHashMap::default(), None);
        for (index, stay) in stays.iter().enumerate().rev() {
            let push = &ops[stay.push];
            let later = signs.get(signs.partition_point(|it| it.0 <= push.answered + self.slack));
            behind = behind.filter(|_| ops[stays[index + 1].push].shares_pipeline_with(push));
            let first =
                later.filter(|_| push.is_done()).map(|it| it.1).into_iter().chain(behind).min();
            missed.extend(
                first
                    .filter(|&it| it < (stay.earliest_exit, place(stay)))
                    .map(|it| (stay.item, it.0)),
            );
            behind = behind.into_iter().chain([gone(stay)]).min();
        }
        // A client's own takes show more than their times do.
        let mut taken = FxHashMap::<u32, OpId>::default();
        for &(pop, item) in takes {
            let Some(push) = items[item].added_by else { continue };
            let is_passed_by = |&other: &OpId| {
                ops[push].shares_pipeline_with(&ops[other]) && push < other
                    || ops[push].is_done() && ops[push].answered + self.slack < ops[other].sent
            };
            if taken.get(&ops[pop].client).is_some_and(is_passed_by) {
                missed.entry(item).or_insert(ops[pop].answered);
            } else if !missed.contains_key(&item) {
                taken.insert(ops[pop].client, push);
            }
        }
        // A slow pop's nil may fall within no one stay. It has missed those of the moment that had the fewest.
        for nil in self.nils_during(stays.iter().filter(|it| !missed.contains_key(&it.item)), pops)
        {
            let (sent, answered) = (ops[nil].sent, ops[nil].answered + self.slack);
            let present = stays.iter().filter(|it| !missed.contains_key(&it.item));
            let spans = present.filter_map(|it| Some((self.span_of(it)?, it.item)));
            let spans =
                Vec::from_iter(spans.filter(|(span, _)| span.0 < answered && sent < span.1));
            let at = |time| spans.iter().filter(move |(span, _)| span.0 < time && time < span.1);
            let exits = spans.iter().map(|(span, _)| span.1).filter(|&it| it <= answered);
            let emptiest = exits
                .chain([sent, answered])
                .min_by_key(|&it| (at(it).count(), Reverse(it)))
                .unwrap_or(sent);
            missed.extend(at(emptiest).map(|&(_, item)| (item, emptiest)));
        }
        missed
    }
}
