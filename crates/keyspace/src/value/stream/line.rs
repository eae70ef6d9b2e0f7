//! The order in which a group's pending entries may be claimed: by date, and then by turn.

use super::StreamId;
use super::groups::Pending;
use crate::collections::{Named, Tree};

#[derive(Clone)]
pub(super) struct Line {
    /// Each has a turn and an id, and its position is its date.
    by_date: Tree<InLine<24>>,
    /// Each has a date, a turn and an id, and its position is its count of deliveries. Only the group of leases has this.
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

/// An entry's date, turn and id, which sort as the line does. `None` if it has been taken out of the line.
fn place_of(id: StreamId, pending: &Pending) -> Option<[u8; 32]> {
    let mut place = [0; 32];
    place[..8].copy_from_slice(&pending.since.to_be_bytes());
    place[8..16].copy_from_slice(&pending.turn?.to_be_bytes());
    place[16..].copy_from_slice(&id.to_bytes());
    Some(place)
}

fn split(place: &[u8; 32]) -> (u64, &[u8; 24]) {
    let date = u64::from_be_bytes(*place.first_chunk().expect("it begins with the date"));
    (date, place.last_chunk().expect("the rest follows"))
}

impl Line {
    pub fn new(sorts_by_deliveries: bool) -> Line {
        Line { by_date: Tree::default(), by_deliveries: sorts_by_deliveries.then(Tree::default) }
    }

    pub fn insert(&mut self, id: StreamId, pending: &Pending) {
        let Some(place) = place_of(id, pending) else { return };
        let (date, name) = split(&place);
        self.by_date.insert(date, name, InLine(*name));
        if let Some(tree) = &mut self.by_deliveries {
            tree.insert(pending.deliveries, &place, InLine(place));
        }
    }

    pub fn remove(&mut self, id: StreamId, pending: &Pending) {
        let Some(place) = place_of(id, pending) else { return };
        let (date, name) = split(&place);
        self.by_date.remove(date, name);
        if let Some(tree) = &mut self.by_deliveries {
            tree.remove(pending.deliveries, &place);
        }
    }

    pub fn iter_from(&self, rank: usize) -> impl Iterator<Item = (u64, StreamId)> {
        self.by_date.iter_from(rank).map(|(date, it)| {
            (date, StreamId::from_bytes(*it.0.last_chunk().expect("it ends with the id")))
        })
    }

    pub fn first_date_from(&self, date: u64) -> Option<u64> {
        self.by_date.nth(self.by_date.rank(date)).map(|(date, _)| date)
    }

    /// The rank of the first entry, from this one on, that has had fewer than `most` deliveries.
    /// It calls `pay` for each such count that there is.
    pub fn rank_of_next_below(
        &self,
        (id, pending): (StreamId, &Pending),
        most: u64,
        pay: impl Fn(),
    ) -> Option<usize> {
        let (tree, start) = (self.by_deliveries.as_ref()?, place_of(id, pending)?);
        let count_at = |rank| tree.nth(rank).map(|(count, _)| count).filter(|&it| it < most);
        let counts = std::iter::successors(count_at(0), |count| count_at(tree.rank(count + 1)));
        let firsts = counts.filter_map(|count| {
            pay();
            let (found, first) = tree.nth(tree.rank_of(count, &start))?;
            (found == count).then_some(&first.0)
        });
        let (date, name) = split(firsts.min()?);
        Some(self.by_date.rank_of(date, name))
    }
}
