//! Works out which records have been put back or dismissed.
//!
//! A note from the ledger names no one record, but all the equal items that left a key in one commit. It settles one of them.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use keyspace::history::settlement_names;

use super::query::{Found, Removal};

/// The ids of the notes with each name, so that none counts twice however many answers have it.
#[derive(Default)]
pub struct Settlements(BTreeMap<u64, BTreeSet<u64>>);

impl Settlements {
    /// The ids of the settled ones among the answers' removals.
    pub fn among<'a>(answers: impl Iterator<Item = &'a Found> + Clone) -> HashSet<u64> {
        let mut notes = Settlements::default();
        answers.clone().for_each(|it| notes.add(it));
        let removals = answers.flat_map(|it| &it.removals);
        notes.settled(removals.map(|&Removal { id, index, .. }| (id, index)))
    }

    pub(super) fn add(&mut self, found: &Found) {
        found.settled.iter().for_each(|&name| _ = self.0.entry(name).or_default());
        found.notes.iter().for_each(|it| _ = self.0.entry(it.name).or_default().insert(it.id));
    }

    /// Takes the ids and indexes of some records and of all that are equal to them. Returns the ids of the settled ones.
    pub(super) fn settled(&self, records: impl Iterator<Item = (u64, u32)>) -> HashSet<u64> {
        let (mut settled, mut equals) = (HashSet::new(), BTreeMap::<u64, BTreeSet<u64>>::new());
        for [id, shared] in records.map(|(id, index)| settlement_names(id, index)) {
            if self.0.contains_key(&id) {
                settled.insert(id);
            } else if self.0.contains_key(&shared) {
                equals.entry(shared).or_default().insert(id);
            }
        }
        for (shared, ids) in equals {
            // Release 0.2.0 does not tell its notes apart, so there may be one for each.
            let notes = Some(self.0[&shared].len()).filter(|&it| it > 0);
            settled.extend(ids.into_iter().take(notes.unwrap_or(usize::MAX)));
        }
        settled
    }

    /// Forgets the notes that name none of these records.
    pub(super) fn keep_for(&mut self, records: impl Iterator<Item = (u64, u32)>) {
        let names = records.flat_map(|(id, index)| settlement_names(id, index));
        self.0 = names.filter_map(|name| self.0.remove_entry(&name)).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::query::Note;

    #[test]
    fn each_note_settles_one_of_several_equal_records_however_often_it_is_read() {
        let (shared, mut notes) = (100, Settlements::default());
        let mut settled_after = |name, id| {
            notes.add(&Found {
                settled: vec![name],
                notes: vec![Note { name, id }],
                ..Found::default()
            });
            notes.settled((0..3).map(|index| (shared + 1 + u64::from(index), index))).len()
        };
        let counts =
            [(shared, 1), (shared, 1), (102, 2), (shared, 3)].map(|it| settled_after(it.0, it.1));
        assert_eq!(counts, [1, 1, 2, 3]);
    }
}
