//! A hash that is too large to pack into its entry.

use std::cmp::Ordering;
use std::collections::VecDeque;

use smallvec::SmallVec;

use super::charge_field;
use super::lives::{EXPIRY_MAX, Lives};
use super::run::{Field, Framed, Run, locate};
use crate::collections::{Named, Tree, position_of};
use crate::meter::Meter;
use crate::value::{Blob, end_of};

#[derive(Clone, Default)]
pub struct Table {
    pub(super) fields: Tree<Run>,
    pub(super) weight: usize,
    pub(super) lives: Option<Box<Lives>>,
}

/// What takes a field's place.
enum New<'a> {
    Nothing,
    Plain(Field<'a>),
    Apart(Run),
}

impl Table {
    /// The field of this name, though it may have ended.
    #[inline]
    pub(super) fn get(&self, name: &[u8]) -> Option<Field<'_>> {
        self.fields.floor(position_of(name), name)?.find(name)
    }

    pub(super) fn starting_at(&self, rank: usize) -> impl Iterator<Item = Field<'_>> {
        let (runs, within) = self.fields.seek(rank);
        runs.reading_ahead().flat_map(|(_, run)| run.fields()).skip(within)
    }

    pub(super) fn alive(&self, age: u64) -> impl Iterator<Item = Field<'_>> {
        self.starting_at(0).filter(move |it| it.is_alive(age))
    }

    /// The fields at `position` and above, with their positions. One that has ended by this age has only that.
    pub fn scan(
        &self,
        position: u64,
        age: u64,
        meter: &Meter,
    ) -> impl Iterator<Item = (u64, Option<(&[u8], Blob<'_>)>)> {
        // The last run that begins below the position may reach beyond it.
        let runs = self.fields.iter_from(self.fields.rank(position).saturating_sub(1));
        // A long name is alone in its run, so it is never hashed here.
        let fields = runs.flat_map(|(first, run)| {
            let fields = run.fields().enumerate();
            fields
                .map(move |(index, it)| (if index == 0 { first } else { position_of(it.name) }, it))
        });
        let fields = fields.skip_while(move |&(at, _)| at < position);
        let fields = fields.take_while(|(_, field)| charge_field(field.parts(), meter));
        fields.map(move |(at, field)| (at, field.is_alive(age).then(|| field.parts())))
    }

    /// Calls `visit` with the name of each field in which the two differ, and that field in this one.
    pub(super) fn compare<'a>(
        &'a self,
        earlier: &'a Table,
        mut visit: impl FnMut(&'a [u8], Option<Field<'a>>),
    ) {
        let (mut ours, mut theirs) = (VecDeque::<Field>::new(), VecDeque::<Field>::new());
        self.fields.compare(&earlier.fields, |_, new, old| {
            ours.extend(new.into_iter().flat_map(Run::fields));
            theirs.extend(old.into_iter().flat_map(Run::fields));
            while let Some((&new, &old)) = ours.front().zip(theirs.front()) {
                let order = new.place().cmp(&old.place());
                let [a, b] = [new, old].map(|it| it.value.as_slice());
                match order {
                    Ordering::Equal
                        if new.expiry == old.expiry && (std::ptr::eq(a, b) || a == b) => {}
                    Ordering::Greater => visit(old.name, None),
                    _ => visit(new.name, Some(new)),
                }
                ours.pop_front_if(|_| order.is_le());
                theirs.pop_front_if(|_| order.is_ge());
            }
        });
        ours.into_iter().for_each(|new| visit(new.name, Some(new)));
        theirs.into_iter().for_each(|old| visit(old.name, None));
    }

    /// Returns whether the field is new at this age.
    #[inline]
    pub fn set(&mut self, name: &[u8], value: &[u8], expiry: Option<u64>, age: u64) -> bool {
        let expiry = expiry.map(|it| it.min(EXPIRY_MAX));
        let field = Field { name, value: Blob::Packed(value), expiry };
        let old = self.replace(name, field.apart().map_or(New::Plain(field), New::Apart));
        old.is_none_or(|expiry| expiry.is_some_and(|it| end_of(it) <= age))
    }

    /// Returns whether no such field was stored.
    pub fn insert(&mut self, name: &[u8], value: &[u8]) -> bool {
        self.set(name, value, None, 0)
    }

    /// Sets or clears the expiry of a field that is stored.
    pub fn set_expiry(&mut self, name: &[u8], expiry: Option<u64>) {
        let run = self.fields.floor(position_of(name), name).expect("the caller found it").clone();
        let value = run.find(name).expect("the caller found it").value;
        match run.large_with(expiry.map(|it| it.min(EXPIRY_MAX))) {
            Some(large) => _ = self.replace(name, New::Apart(large)),
            None => _ = self.set(name, value.as_slice(), expiry, 0),
        }
    }

    /// Returns whether such a field was stored.
    pub fn remove(&mut self, name: &[u8]) -> bool {
        self.replace(name, New::Nothing).is_some()
    }

    /// Returns the expiry of the field that had this name, if there was one.
    fn replace(&mut self, name: &[u8], new: New) -> Option<Option<u64>> {
        let position = position_of(name);
        let added = match &new {
            New::Nothing => None,
            New::Plain(field) => Some(*field),
            New::Apart(run) => {
                self.add_life(position, run);
                Some(run.first())
            }
        };
        let new_expiry = added.and_then(|it| it.expiry);
        self.weight += added.map_or(0, Field::weight);
        let (weight, expiry) = self.replace_in_tree(position, name, new)?;
        self.weight -= weight;
        // With the same expiry, the new field has taken the old one's place among the lives too.
        if let Some(expiry) = expiry.filter(|_| expiry != new_expiry) {
            self.remove_life(position, name, expiry);
        }
        Some(expiry)
    }

    /// Returns the old field's weight and expiry.
    fn replace_in_tree(
        &mut self,
        position: u64,
        name: &[u8],
        new: New,
    ) -> Option<(usize, Option<u64>)> {
        let floor = self.fields.floor(position, name).inspect(|run| run.warm_whole());
        let (count, bytes) = match floor {
            Some(run @ Run::Plain(_, bytes)) => (run.count(), &bytes[..]),
            _ => (0, &[][..]),
        };
        let (index, span) = locate(bytes, (position, name));
        let old = floor.filter(|_| count == 0 || !span.is_empty());
        let old = old.and_then(|run| run.fields().nth(index)).filter(|it| it.name == name);
        let old = old.map(|it| (it.weight(), it.expiry));
        let others = count - usize::from(!span.is_empty());
        let (mut framed, later) = (Framed::from_slice(&bytes[..span.start]), &bytes[span.end..]);
        let mut runs = SmallVec::<[Run; 3]>::new();
        match new {
            New::Apart(run) => {
                runs.extend(Run::plain(index, &framed).chain(Run::plain(others - index, later)));
                self.fields.insert(position, name, run);
            }
            New::Plain(field) => {
                field.frame(&mut framed);
                framed.extend_from_slice(later);
                runs.extend(Run::plain(others + 1, &framed));
            }
            New::Nothing => {
                old?;
                framed.extend_from_slice(later);
                runs.extend(Run::plain(others, &framed));
                if index == 0 {
                    self.fields.remove(position, name);
                }
            }
        }
        // One that begins as the old run did takes its place.
        for run in &runs {
            self.fields.insert(position_of(run.name()), run.name(), run.clone());
        }
        old
    }
}

impl<'a> FromIterator<(&'a [u8], &'a [u8])> for Table {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], &'a [u8])>>(fields: I) -> Table {
        let mut table = Table::default();
        for (name, value) in fields {
            table.insert(name, value);
        }
        table
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    type Place = (u64, Vec<u8>);
    type Contents = (Vec<u8>, Option<u64>);

    fn owned(it: Field) -> (Place, Contents) {
        ((position_of(it.name), it.name.into()), (it.value.as_slice().into(), it.expiry))
    }

    #[test]
    fn matches_a_sorted_map_wherever_its_runs_end() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut model) = (Table::default(), BTreeMap::<Place, Contents>::new());
        let mut earlier = (table.clone(), model.clone());
        for step in 0..60_000 {
            let number = rng.random_range(0..3000usize);
            let name =
                number.to_string().repeat([0, 70, 400].get(number % 200).map_or(1, |it| *it));
            let (name, place) =
                (name.as_bytes(), (position_of(name.as_bytes()), name.clone().into()));
            let expiry = rng.random_bool(0.02).then(|| rng.random_range(1..4));
            if !rng.random_bool([0.9, 0.5, 0.02][step / 10_000 % 3]) {
                assert_eq!(table.remove(name), model.remove(&place).is_some());
            } else if let Some(known) = model.get_mut(&place).filter(|_| rng.random_bool(0.2)) {
                table.set_expiry(name, expiry);
                known.1 = expiry;
            } else {
                let longest = if rng.random_bool(0.02) { 1500 } else { 20 };
                let value = vec![step as u8; rng.random_range(0..longest)];
                let is_new = table.set(name, &value, expiry, 0);
                assert_eq!(is_new, model.insert(place.clone(), (value, expiry)).is_none());
            }
            assert_eq!(table.get(name).map(|it| owned(it).1).as_ref(), model.get(&place));
            if step % 200 > 0 {
                continue;
            }
            let rank = rng.random_range(0..=model.len());
            assert_eq!(table.fields.len(), model.len());
            assert_eq!(table.weight, table.alive(0).map(Field::weight).sum::<usize>());
            assert_eq!(table.expiring_count(), model.values().flat_map(|it| it.1).count());
            assert!(table.starting_at(rank).map(owned).eq(model.clone().into_iter().skip(rank)));
            let later = model.range((place.0, Vec::new())..).map(|it| it.0.0).take(50);
            assert!(table.scan(place.0, 0, &Meter::default()).map(|it| it.0).take(50).eq(later));
            table.compare(&earlier.0, |name, field| match field.map(owned) {
                Some((place, new)) => assert_ne!(earlier.1.insert(place, new.clone()), Some(new)),
                None => assert!(earlier.1.remove(&(position_of(name), name.into())).is_some()),
            });
            assert!(earlier.1 == model);
            earlier.0 = table.clone();
        }
    }
}
