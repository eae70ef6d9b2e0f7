//! Who stands where in the [lines](super::lines) of each key.
//!
//! A key is found by its hash, and a place in its line by its turn. So no search compares keys on its way, however many wait.

use std::ops::{Bound, RangeBounds};

use bytes::Bytes;
use imbl::OrdMap;
use keyspace::{Named, Need, Tree, position_of};
use smallvec::SmallVec;
use timestamp::Time;

/// Since when a waiter has waited, and its ticket.
pub type Turn = (Time, u64);

/// Those with one need of one key, in the order of their turns. None is empty.
#[derive(Clone)]
pub struct Line<T>(Tree<Ticketed<T>>);

#[derive(Clone)]
struct Ticketed<T>([u8; 8], T);

impl<T: Clone> Named for Ticketed<T> {
    const IS_BUNCHED: bool = true;

    fn name(&self) -> &[u8] {
        &self.0
    }
}

impl<T: Clone> Line<T> {
    pub fn iter(&self) -> impl Iterator<Item = (Turn, &T)> {
        let turn_of = |since, ticket| (Time::from_nanos(since), u64::from_be_bytes(ticket));
        self.0.iter().map(move |(since, it)| (turn_of(since, it.0), &it.1))
    }
}

/// A key has a line for each [`Need`], so that no waiter stands in the way of one that needs something else.
#[derive(Clone)]
struct Key<T> {
    key: Bytes,
    /// There are only three needs that name no consumer group.
    plain: SmallVec<[(Need, Line<T>); 1]>,
    of_groups: OrdMap<Need, Line<T>>,
}

impl<T: Clone> Named for Key<T> {
    fn name(&self) -> &[u8] {
        &self.key
    }

    fn bound(&self) -> Bytes {
        self.key.clone()
    }
}

fn is_plain(need: &Need) -> bool {
    matches!(need, Need::Item(_) | Need::DueJob)
}

impl<T: Clone> Key<T> {
    fn line_mut(&mut self, need: &Need) -> Option<&mut Line<T>> {
        match is_plain(need) {
            true => self.plain.iter_mut().find(|it| it.0 == *need).map(|it| &mut it.1),
            false => self.of_groups.get_mut(need),
        }
    }

    fn add(&mut self, need: &Need, (since, ticket): Turn, standing: T) {
        let name = ticket.to_be_bytes();
        let join =
            |line: &mut Line<T>| line.0.insert(since.nanos(), &name, Ticketed(name, standing));
        if let Some(line) = self.line_mut(need) {
            return drop(join(line));
        }
        let mut line = Line(Tree::default());
        join(&mut line);
        match is_plain(need) {
            true => self.plain.push((need.clone(), line)),
            false => drop(self.of_groups.insert(need.clone(), line)),
        }
    }

    fn plain(&self) -> impl Iterator<Item = (&Need, &Line<T>)> {
        self.plain.iter().map(|(need, line)| (need, line))
    }
}

#[derive(Clone)]
pub struct Places<T>(Tree<Key<T>>);

impl<T> Default for Places<T> {
    fn default() -> Self {
        Places(Tree::default())
    }
}

impl<T: Clone> Places<T> {
    pub fn insert(&mut self, (key, need): &(Bytes, Need), turn: Turn, standing: T) {
        let position = position_of(key);
        if let Some(lines) = self.0.get_mut(position, key) {
            return lines.add(need, turn, standing);
        }
        let mut lines = Key { key: key.clone(), plain: SmallVec::new(), of_groups: OrdMap::new() };
        lines.add(need, turn, standing);
        self.0.insert(position, key, lines);
    }

    /// Does nothing if nobody stands there.
    pub fn remove(&mut self, (key, need): &(Bytes, Need), (since, ticket): Turn) {
        let position = position_of(key);
        let Some(lines) = self.0.get_mut(position, key) else { return };
        let Some(Line(line)) = lines.line_mut(need) else { return };
        line.remove(since.nanos(), &ticket.to_be_bytes());
        if line.is_empty() {
            lines.plain.retain(|it| it.0 != *need);
            lines.of_groups.remove(need);
            if lines.plain.is_empty() && lines.of_groups.is_empty() {
                self.0.remove(position, key);
            }
        }
    }

    pub fn has_any(&self, key: &[u8]) -> bool {
        self.get(key).is_some()
    }

    pub fn has_line_of_group(&self, key: &[u8]) -> bool {
        self.get(key).is_some_and(|it| !it.of_groups.is_empty())
    }

    /// The key's first line whose need lies beyond `from`.
    pub fn line_from(&self, key: &[u8], from: Bound<&Need>) -> Option<(&Need, &Line<T>)> {
        let (lines, range) = (self.get(key)?, (from, Bound::Unbounded));
        let of_groups = Some(&lines.of_groups).filter(|it| !it.is_empty());
        let of_group = of_groups.and_then(|it| it.range::<_, Need>(range).next());
        lines.plain().filter(|it| range.contains(it.0)).chain(of_group).min_by_key(|it| it.0)
    }

    /// Every place, in no useful order.
    pub fn all(&self) -> impl Iterator<Item = (&Bytes, &Need, Turn)> {
        self.0.iter().flat_map(|(_, lines)| {
            let each = lines.plain().chain(&lines.of_groups);
            each.flat_map(|(need, line)| line.iter().map(|it| (&lines.key, &*need, it.0)))
        })
    }

    fn get(&self, key: &[u8]) -> Option<&Key<T>> {
        if self.0.is_empty() { None } else { self.0.get(position_of(key), key) }
    }
}
