//! Remembers the takes whose items their connections have not stored again.
//!
//! A shard cannot tell a scheduler's push from another producer's push of an equal job. Only the scheduler's gateway sees
//! whether the connection that took a job has pushed it. `waybill lost` asks for that, and otherwise says that it cannot tell.
//! No command's outcome depends on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use keyspace::Group;
use resp::Reply;
use wire::{LoneTakes, Time, fingerprint};

use crate::pipeline::plan::{Plan, WriteKind};
use crate::pipeline::{Command, Stage};
use crate::shards::Answer;

/// A connection that has this many strings to store is a worker's. It is followed no further, and all its takes are lone.
const OWED_MAX: usize = 1024;

/// The takes of so many ended connections are kept apart.
const ENDED_MAX: usize = 1 << 16;

/// What one connection has taken, and has yet to store.
pub enum TakeRun {
    Followed(Owed),
    /// Its latest takes from one slot.
    Worker(LoneTakes),
}

#[derive(Default)]
pub struct Owed {
    /// Each take by its number, with how many of its items are not stored.
    takes: BTreeMap<u32, (LoneTakes, usize)>,
    /// The fingerprint of each string that may be such an item, with the number of its take and its place there.
    strings: BTreeSet<(u32, u32, usize)>,
    last_number: u32,
}

impl Default for TakeRun {
    fn default() -> TakeRun {
        TakeRun::Followed(Owed::default())
    }
}

impl TakeRun {
    #[inline]
    pub fn note(&mut self, command: &Command, past: &mut PastTakes) {
        let (Stage::Applied(parts), plan) = (command.stage(), command.plan()) else { return };
        let Some(((_, answer), piece)) = parts.answers().next().zip(plan.work.pieces().first())
        else {
            return;
        };
        if !plan.is_write() || answer.reply.starts_with(b"-") {
            return;
        }
        if let TakeRun::Followed(owed) = self
            && !owed.takes.is_empty()
            && plan.may_store()
        {
            stored_items(plan, answer).iter().for_each(|item| owed.note_stored(item));
        }
        let has_claimed = plan.write_kind() == Some(WriteKind::Removal)
            && matches!(answer.reply[..], [b':', b'1'..=b'9', ..]);
        if answer.receipt.is_some() || has_claimed {
            self.note_take(piece.slot, answer.time, || taken_items(plan, answer), past);
        }
    }

    /// `items` gives the strings among which the items are, and the number of items.
    fn note_take(
        &mut self,
        slot: u16,
        time: Time,
        items: impl FnOnce() -> (Vec<Bytes>, usize),
        past: &mut PastTakes,
    ) {
        let take = LoneTakes { slot: slot.into(), first: time, last: time, is_over: false };
        match self {
            TakeRun::Followed(owed) if owed.strings.len().max(owed.takes.len()) < OWED_MAX => {
                let (strings, count) = items();
                owed.last_number = owed.last_number.wrapping_add(1);
                let number = owed.last_number;
                let prints = strings.iter().map(|it| fingerprint(it));
                owed.strings.extend(prints.zip(0..).map(|(print, place)| (print, number, place)));
                owed.takes.insert(number, (take, count.max(1)));
            }
            TakeRun::Worker(latest) if latest.slot == take.slot => widen(latest, take),
            _ => {
                self.lone_takes().for_each(|it| past.merge(it));
                *self = TakeRun::Worker(take);
            }
        }
    }

    /// One span for each slot.
    pub fn lone_takes(&self) -> impl Iterator<Item = LoneTakes> + use<> {
        let mut spans = BTreeMap::new();
        let mut add = |take: LoneTakes| widen(spans.entry(take.slot).or_insert(take), take);
        match self {
            TakeRun::Followed(owed) => owed.takes.values().for_each(|it| add(it.0)),
            TakeRun::Worker(latest) => add(*latest),
        }
        spans.into_values()
    }
}

impl Owed {
    fn note_stored(&mut self, item: &[u8]) {
        let print = fingerprint(item);
        let mut alike = self.strings.range((print, 0, 0)..=(print, u32::MAX, usize::MAX));
        let Some(&found) = alike.rfind(|it| self.takes.contains_key(&it.1)) else { return };
        self.strings.remove(&found);
        match self.takes.get_mut(&found.1).expect("it was just found") {
            (_, 1) => drop(self.takes.remove(&found.1)),
            (_, unstored) => *unstored -= 1,
        }
        if self.takes.is_empty() {
            *self = Owed::default();
        }
    }
}

fn widen(span: &mut LoneTakes, other: LoneTakes) {
    (span.first, span.last) = (span.first.min(other.first), span.last.max(other.last));
}

fn decode(answer: &Answer) -> Reply {
    Reply::decode(&answer.reply).ok().flatten().map_or(Reply::Nil, |it| it.0)
}

fn request_of(plan: &Plan) -> Option<wire::Op> {
    Some(wire::Op::decode(plan.request()?.clone()).ok()?.0)
}

fn add_strings(reply: Reply, strings: &mut Vec<Bytes>) {
    match reply {
        Reply::Bulk(string) | Reply::Double(string) => strings.push(string),
        Reply::Array(all) | Reply::Set(all) => {
            all.into_iter().for_each(|it| add_strings(it, strings))
        }
        _ => {}
    }
}

/// The strings among which a take's items are, and the number of those.
fn taken_items(plan: &Plan, answer: &Answer) -> (Vec<Bytes>, usize) {
    let (reply, op) = (decode(answer), request_of(plan));
    let commands = op.as_ref().map_or(&[][..], wire::Op::commands);
    let lone = commands.first().and_then(|args| Some((keyspace::lookup(&args[0])?, args)));
    if let (Reply::Integer(claimed), Some((_, args)), None) = (&reply, lone, answer.removed) {
        return (args.get(2..).unwrap_or_default().to_vec(), *claimed as usize);
    }
    let mut strings = Vec::new();
    add_strings(reply, &mut strings);
    if let Some((command, _)) = lone.filter(|_| answer.removed.is_none()) {
        // A pop that takes several keys names one first, and each member of a sorted set is followed by its score.
        let names_key = !matches!(command.key_spec, keyspace::KeySpec::Range { last: 1, .. });
        let step = if command.group == Group::SortedSet { 2 } else { 1 };
        strings = strings.into_iter().skip(names_key.into()).step_by(step).collect();
    }
    let count = answer.removed.map_or(strings.len(), |it| it as usize);
    (strings, count)
}

/// What a write has put into lists, sets and sorted sets. A script may have put any of its arguments there.
fn stored_items(plan: &Plan, answer: &Answer) -> Vec<Bytes> {
    let Some(op) = request_of(plan) else { return Vec::new() };
    let is_transaction = matches!(op, wire::Op::Transaction { .. });
    let replies = match decode(answer) {
        Reply::Array(replies) if is_transaction => replies,
        Reply::Nil | Reply::NilArray if is_transaction => Vec::new(),
        reply => vec![reply],
    };
    let mut items = Vec::new();
    for (args, reply) in op.commands().iter().zip(replies).filter(|it| !it.1.is_error()) {
        let Some(command) = keyspace::lookup(&args[0]) else { continue };
        match command.group {
            Group::Scripting => items.extend_from_slice(&args[2..]),
            Group::List | Group::Set | Group::SortedSet if matches!(reply, Reply::Integer(1..)) => {
                items.extend(command.stored_values(args).cloned());
            }
            _ => {}
        }
    }
    items
}

/// The lone takes that their connections no longer account for.
#[derive(Default)]
pub struct PastTakes {
    ended: VecDeque<LoneTakes>,
    /// One span that covers all the others of a slot. So to forget one can only widen the doubt.
    merged: BTreeMap<u32, LoneTakes>,
}

impl PastTakes {
    pub fn note_end(&mut self, run: TakeRun) {
        self.ended.extend(run.lone_takes());
        while self.ended.len() > ENDED_MAX
            && let Some(oldest) = self.ended.pop_front()
        {
            self.merge(oldest);
        }
    }

    fn merge(&mut self, takes: LoneTakes) {
        widen(self.merged.entry(takes.slot).or_insert(takes), takes);
    }

    pub fn lone_takes(&self) -> impl Iterator<Item = LoneTakes> {
        self.ended.iter().chain(self.merged.values()).map(|&it| LoneTakes { is_over: true, ..it })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: usize) -> Time {
        Time::ZERO + std::time::Duration::from_secs(100 + second as u64)
    }

    fn take(run: &mut TakeRun, (slot, second): (u16, usize), items: &str, past: &mut PastTakes) {
        let items = Vec::from_iter(items.split(' ').map(|it| Bytes::from(it.to_owned())));
        run.note_take(slot, at(second), || (items.clone(), items.len()), past);
    }

    fn is_lone(second: usize, mut all: impl Iterator<Item = LoneTakes>) -> bool {
        all.any(|it| (it.first..=it.last).contains(&at(second)))
    }

    #[test]
    fn a_take_is_lone_until_its_connection_has_stored_each_of_its_items() {
        let (mut run, past) = (TakeRun::default(), &mut PastTakes::default());
        take(&mut run, (7, 1), "a a b", past);
        take(&mut run, (8, 2), "c", past);
        let steps = [("x", 2), ("a", 2), ("b", 2), ("b", 2), ("c", 1), ("a", 0)];
        for (item, lone) in steps {
            let TakeRun::Followed(owed) = &mut run else { panic!("it is no worker") };
            owed.note_stored(item.as_bytes());
            assert_eq!([1, 2].map(|it| is_lone(it, run.lone_takes())), [lone > 0, lone > 1]);
        }
    }

    #[test]
    fn a_worker_is_not_followed_for_long_and_all_its_takes_stay_lone() {
        let (mut run, past) = (TakeRun::default(), &mut PastTakes::default());
        (0..2 * OWED_MAX).for_each(|it| take(&mut run, ((it % 3 / 2) as u16, it), "job", past));
        assert!(matches!(run, TakeRun::Worker(_)));
        assert!((0..2 * OWED_MAX).all(|it| is_lone(it, run.lone_takes().chain(past.lone_takes()))));
    }

    #[test]
    fn a_flood_of_connections_hides_no_end_and_takes_bounded_memory() {
        let past = &mut PastTakes::default();
        for second in 0..2 * ENDED_MAX {
            let mut run = TakeRun::default();
            take(&mut run, ((second > 0).into(), second), "job", past);
            past.note_end(run);
        }
        assert!(is_lone(0, past.lone_takes()));
        assert_eq!(past.lone_takes().count(), ENDED_MAX + 2);
    }
}
