//! Large sorted sets. One is two trees that share its members' names. The first is in the
//! order of their hashes, for lookups and scans. The second is in the order of their scores, and
//! since a tree counts its items, every range comes down to a range of ranks.

mod stored;

use super::Score;
use super::set::{Member, lookup_cost};
use crate::collections::{Named, Tree, position_of};
use crate::meter::Meter;
use bytes::Bytes;
use level::Prices;
use level::fixed::size;
use std::ops::Range;

#[derive(Clone, Default)]
pub struct SortedSet {
    by_name: Tree<Scored>,
    by_score: Tree<Ranked>,
    weight: usize,
}

#[derive(Clone)]
struct Scored(Member, Score);

/// A member whose position is its score's.
#[derive(Clone)]
struct Ranked(Member);

impl SortedSet {
    /// The memory that its members take.
    pub fn members_weight(&self) -> usize {
        self.weight
    }

    pub fn len(&self) -> usize {
        self.by_name.len()
    }

    /// The work of adding, moving or removing a member of a sorted set that a snapshot may share.
    /// Among members with equal scores, its name is compared once for each halving.
    pub fn change_cost(name: &[u8], prices: Prices) -> usize {
        4 * prices.lookup() + 8 * prices.compare(name.len())
    }

    /// The cost of changing a member that is given by name, and so may lie apart from all others that
    /// change, in both trees.
    pub fn scattered_change_cost(name: &[u8], meter: &Meter) -> usize {
        meter.amortised(6 * meter.prices().lookup()) + 8 * meter.prices().compare(name.len())
    }

    /// Finds nothing once the meter is exhausted.
    pub fn score(&self, name: &[u8], meter: &Meter) -> Option<Score> {
        meter.charge(lookup_cost(name, meter.prices())).then(|| self.unmetered_score(name))?
    }

    /// For a caller that has paid for changing the member.
    pub fn unmetered_score(&self, name: &[u8]) -> Option<Score> {
        self.by_name.get(position_of(name), name).map(|scored| scored.1)
    }

    pub fn rank(&self, name: &[u8], meter: &Meter) -> Option<usize> {
        let score = self
            .score(name, meter)
            .filter(|_| meter.charge(2 * lookup_cost(name, meter.prices())))?;
        Some(self.by_score.rank_of(score.position(), name))
    }

    /// Counts the members whose scores are below `score`, or with `or_equal`, not above it.
    pub fn count_below_score(&self, score: Score, or_equal: bool, meter: &Meter) -> usize {
        meter.charge(meter.prices().lookup());
        self.by_score.rank(score.position() + u64::from(or_equal))
    }

    /// The member of this rank. The caller pays for finding it.
    pub fn nth(&self, rank: usize) -> Option<(&Member, Score)> {
        self.by_score.nth(rank).map(with_score)
    }

    /// The members of these ranks, lowest first. The caller pays.
    pub fn unmetered_range(&self, ranks: Range<usize>) -> impl Iterator<Item = (&Member, Score)> {
        self.by_score.iter_from(ranks.start).reading_ahead().take(ranks.len()).map(with_score)
    }

    /// The members whose hashes are `position` or above, with those hashes.
    pub fn scan(
        &self,
        position: u64,
        meter: &Meter,
    ) -> impl Iterator<Item = (u64, (&Member, Score))> {
        let members = self.by_name.iter_from(self.by_name.rank(position)).reading_ahead();
        let members = members.map(|(position, Scored(member, score))| (position, (member, *score)));
        members.take_while(|_| meter.charge(meter.prices().next_entry()))
    }

    /// Calls `visit` with each member in which the two differ, and its score in this one.
    pub fn compare<'a>(
        &'a self,
        earlier: &'a Self,
        mut visit: impl FnMut(&'a [u8], Option<Score>),
    ) {
        self.by_name.compare(&earlier.by_name, |_, new, old| {
            if new.map(|it| it.1.position()) != old.map(|it| it.1.position()) {
                visit(new.or(old).expect("they differ").name(), new.map(|it| it.1));
            }
        });
    }

    /// Adds a member or changes its score.
    pub fn insert(&mut self, member: Member, score: Score) {
        // Negative zero is stored as zero, as it is in a small sorted set of Redis.
        let score = Score::at(score.position()).expect("it is a score's position");
        match self.by_name.insert(position_of(&member), &member, Scored(member.clone(), score)) {
            Some(Scored(_, old)) => _ = self.by_score.remove(old.position(), &member),
            None => self.weight += size::SORTED_SET_MEMBER + member.len(),
        }
        self.by_score.insert(score.position(), &member, Ranked(member.clone()));
    }

    pub fn remove(&mut self, name: &[u8]) -> bool {
        let Some(Scored(_, score)) = self.by_name.remove(position_of(name), name) else {
            return false;
        };
        self.by_score.remove(score.position(), name).expect("both trees have every member");
        self.weight -= size::SORTED_SET_MEMBER + name.len();
        true
    }
}

fn with_score((position, ranked): (u64, &Ranked)) -> (&Member, Score) {
    (&ranked.0, Score::at(position).expect("it is a score's position"))
}

impl FromIterator<(Member, Score)> for SortedSet {
    fn from_iter<I: IntoIterator<Item = (Member, Score)>>(members: I) -> SortedSet {
        let mut set = SortedSet::default();
        members.into_iter().for_each(|(member, score)| set.insert(member, score));
        set
    }
}

impl Named for Scored {
    fn warm(&self) {
        self.0.warm();
    }

    fn name(&self) -> &[u8] {
        &self.0
    }

    fn bound(&self) -> Bytes {
        self.0.bound()
    }
}

impl Named for Ranked {
    const IS_BUNCHED: bool = true;

    fn warm(&self) {
        self.0.warm();
    }

    fn name(&self) -> &[u8] {
        &self.0
    }

    fn bound(&self) -> Bytes {
        self.0.bound()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};
    use std::collections::BTreeMap;

    /// Trees are deep under test, and with few scores nearly every search has to compare names.
    #[test]
    fn matches_a_sorted_list_however_many_scores_are_equal() {
        for scores in [1, 3, 1000] {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(scores as u64);
            let (mut set, mut model) = (SortedSet::default(), BTreeMap::new());
            let score = |number: i32| Score::new(number.into()).unwrap();
            for step in 0..20_000 {
                let name = rng.random_range(0..800u16).to_be_bytes();
                let number = rng.random_range(0..scores) - scores / 2;
                if rng.random_bool([0.9, 0.5, 0.1][step / 2500 % 3]) {
                    set.insert(name[..].into(), score(number));
                    model.insert(name, number);
                } else {
                    assert_eq!(set.remove(&name), model.remove(&name).is_some());
                }
                if step % 20 != 0 {
                    continue;
                }
                let mut sorted: Vec<_> = model.iter().map(|(name, n)| (*n, *name)).collect();
                sorted.sort();
                let meter = Meter::default();
                let ours =
                    set.unmetered_range(0..set.len()).map(|(name, score)| (score, &name[..]));
                assert!(ours.eq(sorted.iter().map(|(number, name)| (score(*number), &name[..]))));
                assert_eq!(set.rank(&name, &meter), sorted.iter().position(|it| it.1 == name));
                let below = sorted.iter().filter(|it| it.0 <= number).count();
                assert_eq!(set.count_below_score(score(number), true, &meter), below);
            }
        }
    }
}
