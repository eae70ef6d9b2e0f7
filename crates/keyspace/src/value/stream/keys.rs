//! Trees in the order of ids or of names, which is the order of Redis's replies.

use super::StreamId;
use super::Title;
use crate::collections::{Named, Tree};
use bytes::Bytes;

/// Items in the order of their entries' ids.
#[derive(Clone)]
pub struct ById<T>(Tree<Identified<T>>);

/// It has the second half of its id. The first is its position.
#[derive(Clone)]
struct Identified<T>([u8; 8], T);

impl<T> Identified<T> {
    fn id(&self, position: u64) -> StreamId {
        StreamId::new(position, u64::from_be_bytes(self.0))
    }
}

impl<T: Clone> Named for Identified<T> {
    const IS_BUNCHED: bool = true;

    fn name(&self) -> &[u8] {
        &self.0
    }
}

impl<T> Default for ById<T> {
    fn default() -> Self {
        ById(Tree::default())
    }
}

impl<T: Clone> ById<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, id: StreamId) -> Option<&T> {
        self.0.get(id.millis(), &id.sequence().to_be_bytes()).map(|it| &it.1)
    }

    pub fn get_mut(&mut self, id: StreamId) -> Option<&mut T> {
        self.0.get_mut(id.millis(), &id.sequence().to_be_bytes()).map(|it| &mut it.1)
    }

    pub fn insert(&mut self, id: StreamId, item: T) -> Option<T> {
        let name = id.sequence().to_be_bytes();
        self.0.insert(id.millis(), &name, Identified(name, item)).map(|it| it.1)
    }

    pub fn remove(&mut self, id: StreamId) -> Option<T> {
        self.0.remove(id.millis(), &id.sequence().to_be_bytes()).map(|it| it.1)
    }

    /// How many have a lower id.
    pub fn rank(&self, id: StreamId) -> usize {
        self.0.rank_of(id.millis(), &id.sequence().to_be_bytes())
    }

    pub fn iter_from(&self, first: StreamId) -> impl Iterator<Item = (StreamId, &T)> {
        self.0.iter_from(self.rank(first)).map(|(position, it)| (it.id(position), &it.1))
    }

    pub fn nth(&self, rank: usize) -> Option<StreamId> {
        self.0.nth(rank).map(|(position, it)| it.id(position))
    }

    /// Calls `visit` with each id at which the two differ, and its item in this one.
    pub fn compare<'a>(&'a self, earlier: &'a Self, mut visit: impl FnMut(StreamId, Option<&'a T>))
    where
        T: PartialEq,
    {
        self.0.compare(&earlier.0, |position, new, old| {
            if new.map(|it| &it.1) != old.map(|it| &it.1) {
                let id = new.or(old).expect("they differ").id(position);
                visit(id, new.map(|it| &it.1));
            }
        });
    }
}

/// Items in the order of their names.
#[derive(Clone)]
pub struct ByName<T>(Tree<Called<T>>);

#[derive(Clone)]
struct Called<T>(Title, T);

impl<T: Clone> Named for Called<T> {
    const IS_BUNCHED: bool = true;

    fn name(&self) -> &[u8] {
        &self.0
    }

    fn bound(&self) -> Bytes {
        self.0.bound()
    }
}

/// Sorts as the names do.
fn start_of(name: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| name.get(index).copied().unwrap_or(0)))
}

impl<T> Default for ByName<T> {
    fn default() -> Self {
        ByName(Tree::default())
    }
}

impl<T: Clone> ByName<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, name: &[u8]) -> Option<&T> {
        self.0.get(start_of(name), name).map(|it| &it.1)
    }

    /// The item, and its name to share.
    pub fn get_mut(&mut self, name: &[u8]) -> Option<(&Title, &mut T)> {
        self.0.get_mut(start_of(name), name).map(|it| (&it.0, &mut it.1))
    }

    pub fn insert(&mut self, name: Title, item: T) {
        self.0.insert(start_of(&name), &name, Called(name.clone(), item));
    }

    pub fn remove(&mut self, name: &[u8]) -> Option<T> {
        self.0.remove(start_of(name), name).map(|it| it.1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Title, &T)> {
        self.0.iter().map(|(_, it)| (&it.0, &it.1))
    }

    /// Calls `visit` with each name at which the two may differ, and its item in each.
    pub fn compare<'a>(
        &'a self,
        earlier: &'a Self,
        mut visit: impl FnMut(&'a [u8], Option<&'a T>, Option<&'a T>),
    ) {
        self.0.compare(&earlier.0, |_, new, old| {
            visit(&new.or(old).expect("one has it").0, new.map(|it| &it.1), old.map(|it| &it.1));
        });
    }
}
