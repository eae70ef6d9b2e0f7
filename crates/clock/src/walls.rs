//! The wall clocks of the whole cluster, and the times that so many of them have reached.
//!
//! Each replica of a shard reports those of its region as one sorted list. The lists are searched where they
//! are, and never merged, so the work hardly grows with the cluster.

use crate::Nanos;
use crate::span::Span;

/// One region's wall clocks.
#[derive(Clone, Copy)]
pub struct Region<'a> {
    /// In ascending order.
    pub walls: &'a [Nanos],
    /// What is added to each.
    pub shift: Span,
    /// What each counts for.
    pub weight: u64,
}

pub struct Walls<'a>(Vec<Region<'a>>);

impl<'a> FromIterator<Region<'a>> for Walls<'a> {
    fn from_iter<T: IntoIterator<Item = Region<'a>>>(regions: T) -> Walls<'a> {
        Walls(regions.into_iter().collect())
    }
}

impl<'a> Walls<'a> {
    pub fn count(&self) -> u64 {
        self.0.iter().map(|it| it.walls.len() as u64).sum()
    }

    pub fn weight(&self) -> u64 {
        self.0.iter().map(|it| it.walls.len() as u64 * it.weight).sum()
    }

    /// The same clocks, with a weight of one each.
    pub fn by_node(&self) -> Walls<'a> {
        self.0.iter().map(|&it| Region { weight: 1, ..it }).collect()
    }

    /// The least that each can read.
    pub fn lows(self) -> impl Iterator<Item = Nanos> {
        self.0.into_iter().flat_map(|it| it.walls.iter().map(move |wall| wall + it.shift.low))
    }

    /// Where the last time lies that more than `weight` of them have reached.
    pub fn reached_by(&self, weight: u64) -> Option<Span> {
        Some(Span { low: self.reached(weight, low)?, high: self.reached(weight, high)? })
    }

    /// Where the first time lies that more than `weight` of them have not passed.
    pub fn unpassed_by(&self, weight: u64) -> Option<Span> {
        self.reached_by(self.weight().checked_sub(weight + 1)?)
    }

    /// From the last time that more than `weight` have certainly reached, to the first that so many have
    /// certainly not passed. The second can be the earlier one.
    pub fn bounds(&self, weight: u64) -> Option<(Nanos, Nanos)> {
        let rest = self.weight().checked_sub(weight + 1)?;
        self.reached(weight, low).zip(self.reached(rest, high))
    }

    fn reached(&self, weight: u64, end: impl Fn(Span) -> Nanos) -> Option<Nanos> {
        let weight_from = |time: Nanos| {
            let weights = self.0.iter().map(|it| {
                let behind = it.walls.partition_point(|wall| wall + end(it.shift) < time);
                (it.walls.len() - behind) as u64 * it.weight
            });
            weights.sum::<u64>()
        };
        let last_of_each = self.0.iter().filter_map(|it| {
            let shift = end(it.shift);
            let reached = it.walls.partition_point(|wall| weight_from(wall + shift) > weight);
            Some(it.walls[..reached].last()? + shift)
        });
        last_of_each.max()
    }
}

fn low(span: Span) -> Nanos {
    span.low
}

fn high(span: Span) -> Nanos {
    span.high
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The first of these at which the weights so far exceed `weight`.
    fn first_beyond(clocks: impl Iterator<Item = (Nanos, u64)>, weight: u64) -> Option<Nanos> {
        let mut sum = 0;
        let mut beyond = clocks.filter(|(_, its_weight)| {
            sum += its_weight;
            sum > weight
        });
        beyond.next().map(|(time, _)| time)
    }

    #[test]
    fn searching_the_lists_gives_what_sorting_all_the_clocks_does() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        for _ in 0..2000 {
            let mut lists = vec![Vec::new(); random.random_range(0..5)];
            for list in &mut lists {
                list.extend((0..random.random_range(0..7)).map(|_| random.random_range(-9..9)));
                list.sort_unstable();
            }
            let walls = Walls::from_iter(lists.iter().map(|walls| {
                let shift = Span::point(random.random_range(-5..5));
                let shift = shift.widened(random.random_range(0..4));
                Region { walls, shift, weight: random.random_range(1..4) }
            }));
            let sorted = |end: fn(Span) -> Nanos| {
                let each = |it: &Region| {
                    Vec::from_iter(it.walls.iter().map(|wall| (wall + end(it.shift), it.weight)))
                };
                let mut all = Vec::from_iter(walls.0.iter().flat_map(each));
                all.sort_unstable();
                all.into_iter()
            };
            for weight in 0..walls.weight() + 2 {
                let reached = |end| first_beyond(sorted(end).rev(), weight);
                let unpassed = |end| first_beyond(sorted(end), weight);
                let ends = |span: Span| (span.low, span.high);
                assert_eq!(walls.reached_by(weight).map(ends), reached(low).zip(reached(high)));
                assert_eq!(walls.unpassed_by(weight).map(ends), unpassed(low).zip(unpassed(high)));
                assert_eq!(walls.bounds(weight), reached(low).zip(unpassed(high)));
            }
        }
    }
}
