//! A table with an entry for each request. A busy queue has tens of thousands, which are seldom in the processor's cache.
//! So they are found by a hash, and the old ones without a look at the others.

use std::sync::Arc;

use keyspace::{Named, Tree, position_of};
use timestamp::Time;
use wire::holds::AttemptId;

#[derive(Clone)]
struct Cell<T> {
    name: [u8; 16],
    since: Time,
    value: Arc<T>,
}

impl<T: Clone> Named for Cell<T> {
    fn name(&self) -> &[u8] {
        &self.name
    }
}

/// Its order follows from its ids alone, but is not theirs.
#[derive(Clone)]
pub struct ByAttempt<T>(Tree<Cell<T>>);

impl<T> Default for ByAttempt<T> {
    fn default() -> Self {
        ByAttempt(Tree::default())
    }
}

fn address_of(id: AttemptId) -> (u64, [u8; 16]) {
    let name = (u128::from(id.session) << 64 | u128::from(id.number)).to_le_bytes();
    (position_of(&name), name)
}

impl<T: Clone> ByAttempt<T> {
    pub fn get(&self, id: AttemptId) -> Option<&T> {
        let (position, name) = address_of(id);
        self.0.get(position, &name).map(|it| &*it.value)
    }

    pub fn get_mut(&mut self, id: AttemptId) -> Option<&mut T> {
        let (position, name) = address_of(id);
        self.0.get_mut(position, &name).map(|it| Arc::make_mut(&mut it.value))
    }

    pub fn insert(&mut self, id: AttemptId, since: Time, value: T) {
        let (position, name) = address_of(id);
        self.0.insert(position, &name, Cell { name, since, value: value.into() });
    }

    pub fn remove(&mut self, id: AttemptId) -> Option<T> {
        let (position, name) = address_of(id);
        self.0.remove(position, &name).map(|it| Arc::unwrap_or_clone(it.value))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|(_, it)| &*it.value)
    }

    /// Those that date from before this time.
    pub fn before(&self, time: Time) -> impl Iterator<Item = &T> {
        self.0.iter().filter(move |(_, it)| it.since < time).map(|(_, it)| &*it.value)
    }
}
