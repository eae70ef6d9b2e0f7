//! When a gateway uses the grid: while its turns have something for many links at once.
//!
//! A message that travels alone takes two packets through the grid, and one over its link. So a node
//! with time to spare, whose turns are short, is better off without. As it gets busier its turns
//! grow, and from some size the links cost more packets than the grid ever can.

use cluster::Forwarding;

use super::{Layout, Way};

/// Links in a turn, for each neighbour. They break even at a half, since each link also brings a
/// packet back, while those between neighbours carry requests and responses together.
const ENTER_AT: f64 = 0.6;
const LEAVE_AT: f64 = 0.4;
/// The weight of one turn.
const GAIN: f64 = 1.0 / 64.0;

pub struct Choice {
    way: Way,
    /// None if the choice is not free.
    neighbours: Option<f64>,
    /// By shard, the last turn that had something for it.
    last_turn: Vec<u64>,
    turn: u64,
    links: u32,
    average_links: f64,
}

impl Choice {
    pub fn new(forwarding: Forwarding, grid: &Layout, shards: usize) -> Choice {
        let neighbours = grid.neighbours().count();
        let is_free = forwarding == Forwarding::Auto;
        Choice {
            way: if is_free || neighbours == 0 { Way::Link } else { Way::Grid },
            neighbours: (is_free && neighbours > 0).then_some(neighbours as f64),
            last_turn: vec![0; shards],
            turn: 1,
            links: 0,
            average_links: 0.0,
        }
    }

    /// For a request to a replica of `shard` on another node of the grid.
    pub fn way_to(&mut self, shard: usize) -> Way {
        self.links += u32::from(self.last_turn[shard] != self.turn);
        self.last_turn[shard] = self.turn;
        self.way
    }

    pub fn end_turn(&mut self) {
        let Some(neighbours) = self.neighbours.filter(|_| self.links > 0) else { return };
        self.average_links += (f64::from(self.links) - self.average_links) * GAIN;
        (self.turn, self.links) = (self.turn + 1, 0);
        let bar = if self.way == Way::Grid { LEAVE_AT } else { ENTER_AT };
        self.way = if self.average_links > bar * neighbours { Way::Grid } else { Way::Link };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_the_grid_only_while_turns_reach_many_shards() {
        let mut choice = Choice::new(Forwarding::Auto, &Layout::square(0, (0..60).collect()), 60);
        let mut after = |turns: usize, shards: usize| {
            for _ in 0..turns {
                (0..100).for_each(|request| _ = choice.way_to(request % shards));
                choice.end_turn();
                choice.end_turn();
            }
            choice.way
        };
        let few = [after(500, 1), after(1, 59), after(500, 7)];
        let many = [after(100, 16), after(500, 7)];
        assert_eq!((few, many, after(100, 2)), ([Way::Link; 3], [Way::Grid; 2], Way::Link));
    }
}
