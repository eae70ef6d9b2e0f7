//! The order in which a group's pending entries may be claimed: by date, and then by turn.

use super::StreamId;
use super::groups::Pending;
use crate::collections::{Named, Tree};

/// An entry's date, turn and id, which sort as the line does.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PlaceInLine([u8; 32]);

/// Nearly all leased jobs are on their first try. Those stand apart, so that each is in only one tree.
#[derive(Clone)]
pub(super) struct Line {
    /// In these two, each has a turn and an id, and its position is its date. Only the group of leases uses the first.
    first_tries: Tree<InLine<24>>,
    others: Tree<InLine<24>>,
    /// The others again, each with its place, at the position of its count of deliveries. Only the group of leases has this.
    by_deliveries: Option<Tree<InLine<32>>>,
}

#[derive(Clone)]
struct InLine<const BYTES: usize>([u8; BYTES]);

impl<const BYTES: usize> Named for InLine<BYTES> {
    const IS_BUNCHED: bool = true;

    fn name(&self) -> &[u8] {
        &self.0
    }
}

impl PlaceInLine {
    /// `None` if the entry has been taken out of the line.
    fn of(id: StreamId, pending: &Pending) -> Option<PlaceInLine> {
        let mut name = [0; 24];
        name[..8].copy_from_slice(&pending.turn?.to_be_bytes());
        name[8..].copy_from_slice(&id.to_bytes());
        Some(PlaceInLine::join((pending.since, &InLine(name))))
    }

    fn join((date, InLine(name)): (u64, &InLine<24>)) -> PlaceInLine {
        let mut place = [0; 32];
        place[..8].copy_from_slice(&date.to_be_bytes());
        place[8..].copy_from_slice(name);
        PlaceInLine(place)
    }

    fn split(&self) -> (u64, &[u8; 24]) {
        let date = u64::from_be_bytes(*self.0.first_chunk().expect("it begins with the date"));
        (date, self.0.last_chunk().expect("the rest follows"))
    }

    /// Those in the tree from this one on.
    fn onward_in(self, tree: &Tree<InLine<24>>) -> impl Iterator<Item = (u64, &InLine<24>)> {
        let (date, name) = self.split();
        tree.iter_from(if self == PlaceInLine::default() { 0 } else { tree.rank_of(date, name) })
    }
}

impl Line {
    pub fn new(sorts_by_deliveries: bool) -> Line {
        let by_deliveries = sorts_by_deliveries.then(Tree::default);
        Line { first_tries: Tree::default(), others: Tree::default(), by_deliveries }
    }

    /// The trees in which this entry belongs.
    fn trees_of(
        &mut self,
        pending: &Pending,
    ) -> (&mut Tree<InLine<24>>, Option<&mut Tree<InLine<32>>>) {
        match &mut self.by_deliveries {
            Some(_) if pending.deliveries == 1 => (&mut self.first_tries, None),
            by_deliveries => (&mut self.others, by_deliveries.as_mut()),
        }
    }

    pub fn insert(&mut self, id: StreamId, pending: &Pending) {
        let Some(place) = PlaceInLine::of(id, pending) else { return };
        let ((date, name), (by_date, by_deliveries)) = (place.split(), self.trees_of(pending));
        by_date.insert(date, name, InLine(*name));
        by_deliveries.and_then(|it| it.insert(pending.deliveries, &place.0, InLine(place.0)));
    }

    pub fn remove(&mut self, id: StreamId, pending: &Pending) {
        let Some(place) = PlaceInLine::of(id, pending) else { return };
        let ((date, name), (by_date, by_deliveries)) = (place.split(), self.trees_of(pending));
        by_date.remove(date, name);
        by_deliveries.and_then(|it| it.remove(pending.deliveries, &place.0));
    }

    pub fn iter_from(&self, start: PlaceInLine) -> impl Iterator<Item = (u64, StreamId)> {
        let mut firsts = start.onward_in(&self.first_tries).peekable();
        let mut others = start.onward_in(&self.others).peekable();
        std::iter::from_fn(move || {
            let is_ahead = |&(date, name): &(u64, &InLine<24>)| {
                others.peek().is_none_or(|other| (date, &name.0) < (other.0, &other.1.0))
            };
            let (date, name) = firsts.next_if(is_ahead).or_else(|| others.next())?;
            Some((date, StreamId::from_bytes(*name.0.last_chunk().expect("it ends with the id"))))
        })
    }

    pub fn count_before(&self, date: u64) -> usize {
        self.first_tries.rank(date) + self.others.rank(date)
    }

    pub fn first_date_from(&self, date: u64) -> Option<u64> {
        let trees = [&self.first_tries, &self.others].into_iter();
        trees.filter_map(|tree| Some(tree.nth(tree.rank(date))?.0)).min()
    }

    /// The place of the first entry, from this one on, that has had fewer than `most` deliveries.
    /// It calls `pay` for each such count that there is.
    pub fn next_below(
        &self,
        (id, pending): (StreamId, &Pending),
        most: u64,
        pay: impl Fn(),
    ) -> Option<PlaceInLine> {
        let (tree, start) = (self.by_deliveries.as_ref()?, PlaceInLine::of(id, pending)?);
        let count_at = |rank| tree.nth(rank).map(|(count, _)| count).filter(|&it| it < most);
        let counts = std::iter::successors(count_at(0), |count| count_at(tree.rank(count + 1)));
        let others = counts.filter_map(|count| {
            pay();
            let (found, first) = tree.nth(tree.rank_of(count, &start.0))?;
            (found == count).then_some(PlaceInLine(first.0))
        });
        let first_try = (most > 1 && !self.first_tries.is_empty()).then(|| {
            pay();
            start.onward_in(&self.first_tries).next().map(PlaceInLine::join)
        });
        others.chain(first_try.flatten()).min()
    }
}
