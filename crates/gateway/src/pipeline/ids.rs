//! Tells which [saves](super::hand_outs) a hand-out names.
//!
//! A *word* is a run of ASCII letters and digits, or a run of bytes beyond ASCII. A key's *ids* are its words that are numbers,
//! or that are long and have a digit, as those of a UUID do. A key with no such word has its last word as its id.
//!
//! A hand-out *names* a save if its items have all the ids of the saved key, or of a saved field. So whatever holds a whole key names it.
//! One id is enough too, unless other jobs share it, as `job:3:17` and `job:3:18` share the 3.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::ShardId;
use keyspace::{Command, Group};
use resp::Args;
use smallvec::SmallVec;
use wire::{Op, fingerprint};

use super::destinations::Destinations;
use super::plan::Plan;
use crate::words::is;

/// A shorter word with letters, such as `v2`, is usually common to many keys.
const LONG_WORD_BYTES: usize = 8;

/// A larger hand-out is not searched, and counts as naming every save.
const SEARCHED_BYTES_MAX: usize = 64 << 10;

/// The fingerprints of one key's ids.
type Ids = SmallVec<[u32; 4]>;

/// The sorted fingerprints of the words in a hand-out's arguments, other than its own keys. Absent if it is too large.
pub struct Words(Option<Vec<u32>>);

impl Words {
    pub fn of(hand_out: &Plan) -> Words {
        if hand_out.request().is_some_and(|op| op.len() > SEARCHED_BYTES_MAX) {
            return Words(None);
        }
        let mut found = Vec::new();
        for_each_command(hand_out, |spec, args| {
            let keys = spec.keys(args);
            let mut key_indexes = Vec::from_iter(keys.iter().map(|key| args.element_offset(key)));
            key_indexes.sort_unstable();
            let is_item = |it: &usize| key_indexes.binary_search(&Some(*it)).is_err();
            let items = (1..args.len()).filter(is_item).filter(|_| spec.hands_out);
            found.extend(items.flat_map(|index| words(&args[index])).map(fingerprint));
        });
        found.sort_unstable();
        found.dedup();
        Words(Some(found))
    }

    fn has(&self, id: u32) -> bool {
        self.0.as_ref().is_none_or(|words| words.binary_search(&id).is_ok())
    }

    pub fn has_an_id_of(&self, save: &Plan) -> bool {
        let mut has_any = false;
        for_each_saved(save, |key, field| {
            has_any |= key.iter().chain(field).any(|&it| self.has(it))
        });
        has_any
    }
}

/// The saves that have one id, since a hand-out last carried it.
#[derive(Default)]
struct Bearers {
    saves: Destinations,
    /// A hand-out has carried it since the last of them, so a save with a new id belongs to another job.
    is_claimed: bool,
    /// All the ids of the first of them.
    first: Ids,
}

/// Where a connection's saves have gone, by their ids.
#[derive(Default)]
pub struct SavedIds {
    by_id: BTreeMap<u32, Bearers>,
    /// Each key or field stands under one of its ids.
    by_key: BTreeMap<u32, Vec<(Ids, Destinations)>>,
    /// How many ids may be noted before those of answered saves are looked for.
    room: usize,
}

impl SavedIds {
    /// Call this for each command, in their order.
    pub fn note(&mut self, number: u64, plan: &Plan, shard: Option<ShardId>) {
        if plan.hands_out() && !self.by_id.is_empty() {
            for word in Words::of(plan).0.into_iter().flatten() {
                self.by_id.entry(word).and_modify(|it| it.is_claimed = true);
            }
        }
        if plan.saves() {
            for_each_saved(plan, |key, field| self.note_save(number, key, field, shard));
        }
    }

    fn note_save(&mut self, number: u64, key: &Ids, field: &Ids, shard: Option<ShardId>) {
        let all = Ids::from_iter(key.iter().chain(field).copied());
        for &id in &all {
            let bearers = self.by_id.entry(id).or_default();
            let is_for_other_job = || all.iter().any(|it| !bearers.first.contains(it));
            if bearers.first.is_empty() || bearers.is_claimed && is_for_other_job() {
                *bearers = Bearers { first: all.clone(), ..Bearers::default() };
            }
            bearers.saves.note(number, shard);
            self.room = self.room.saturating_sub(1);
        }
        self.note_key(number, key, shard);
        if !field.is_empty() {
            self.note_key(number, field, shard);
        }
    }

    fn note_key(&mut self, number: u64, key: &Ids, shard: Option<ShardId>) {
        let company = |id: &&u32| self.by_key.get(id).map_or(0, Vec::len);
        let Some(&rarest) = key.iter().rev().min_by_key(company) else { return };
        let keys = self.by_key.entry(rarest).or_default();
        if keys.last().is_none_or(|(ids, _)| ids != key) {
            keys.push((key.clone(), Destinations::default()));
        }
        keys.last_mut().expect("it has this key").1.note(number, shard);
    }

    /// Whether the hand-out names a save from `head` on that has gone to another shard than its own.
    pub fn are_named(&self, hand_out: &Plan, shard: Option<ShardId>, head: u64) -> bool {
        let words = Words::of(hand_out);
        let is_elsewhere = |saves: &Destinations| saves.has_any_outside(shard, head);
        let names_any = |word: &u32| {
            let mut keys = self.by_key.get(word).into_iter().flatten();
            self.by_id.get(word).is_some_and(|it| is_elsewhere(&it.saves))
                || keys
                    .any(|(ids, saves)| is_elsewhere(saves) && ids.iter().all(|&it| words.has(it)))
        };
        words.0.as_ref().is_none_or(|all| all.iter().any(names_any))
    }

    /// The saves below `head` have been answered.
    pub fn note_head(&mut self, head: u64) {
        if self.room == 0 {
            self.by_id.retain(|_, it| it.saves.has_any(head));
            self.by_key.retain(|_, keys| {
                keys.retain(|(_, saves)| saves.has_any(head));
                !keys.is_empty()
            });
            self.room = self.by_id.len();
        }
    }
}

pub fn for_each_command(plan: &Plan, mut visit: impl FnMut(&Command, &Args)) {
    let Some(Ok((op, _))) = plan.request().cloned().map(Op::decode) else { return };
    for args in op.commands() {
        keyspace::lookup(&args[0]).into_iter().for_each(|spec| visit(spec, args));
    }
}

/// Visits the ids of each key that it saves, alone and with those of each field that has any.
fn for_each_saved(plan: &Plan, mut visit: impl FnMut(&Ids, &Ids)) {
    for_each_command(plan, |spec, args| {
        for key in spec.keys(args).into_iter().filter(|_| spec.saves()) {
            let key = ids(key).map(fingerprint).collect();
            visit(&key, &Ids::new());
            for field in fields(args).filter(|_| spec.group == Group::Hash) {
                let field = Ids::from_iter(words(field).filter(|it| is_id(it)).map(fingerprint));
                if !field.is_empty() {
                    visit(&key, &field);
                }
            }
        }
    });
}

/// The fields of a write to a hash. They follow its key in pairs with their values, or else follow `FIELDS` and their number.
fn fields(args: &[Bytes]) -> impl Iterator<Item = &Bytes> {
    let counted = (2..args.len()).find(|&it| is(&args[it], "fields")).and_then(|at| {
        let count: usize = str::from_utf8(args.get(at + 1)?).ok()?.parse().ok()?;
        let rest = &args[at + 2..];
        [1, 2]
            .into_iter()
            .find(|&step| count.checked_mul(step) == Some(rest.len()))
            .map(|step| (rest, step))
    });
    let (rest, step) = counted.unwrap_or((args.get(2..).unwrap_or_default(), 2));
    rest.iter().step_by(step)
}

fn words(text: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    let class = |byte: &u8| (byte.is_ascii_alphanumeric(), byte.is_ascii());
    text.chunk_by(move |a, b| class(a) == class(b)).filter(move |it| class(&it[0]) != (false, true))
}

fn is_id(word: &[u8]) -> bool {
    let digits = word.iter().filter(|byte| byte.is_ascii_digit()).count();
    digits == word.len() || digits > 0 && word.len() >= LONG_WORD_BYTES
}

fn ids(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut ids = words(key).filter(|it| is_id(it)).peekable();
    let last = words(key).next_back().filter(|_| ids.peek().is_none());
    ids.chain(last)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_keys_ids_are_its_numbers_and_long_codes_or_else_its_last_word() {
        for (key, expected) in [
            ("job:17", "17"),
            ("v2:job:3:17:data", "3 17"),
            ("job:9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d", "9b1deb4d 2b0d7b3dcb6d"),
            ("job:oslo", "oslo"),
            ("job:東京", "東京"),
            ("::", ""),
        ] {
            let ids = Vec::from_iter(super::ids(key.as_bytes())).join(&b' ');
            assert_eq!(str::from_utf8(&ids), Ok(expected));
        }
    }
}
