//! When a gateway uses the grid: while its turns have something for many links at once.
//!
//! A message that travels alone takes two packets through the grid, and one over its link. So a node
//! with time to spare, whose turns are short, is better off without. As it gets busier its turns
//! grow, and from some size the links cost more packets than the grid ever can. Busier still, every link
//! has company of its own, and what matters is that the grid copies each message twice.

use cluster::Forwarding;

use super::{Layout, Wish};

/// Links in a turn, for each neighbour. Packets break even at a half, since each link also brings
/// one back, while those between neighbours carry requests and responses together. But the extra
/// hop costs time, so the grid must save clearly.
const ENTER_AT: f64 = 0.8;
const LEAVE_AT: f64 = 0.7;
/// Requests for each of those links.
const FULL_TO_ENTER: f64 = 3.0;
const FULL_TO_LEAVE: f64 = 4.0;
/// The weight of one turn.
const GAIN: f64 = 1.0 / 32.0;

pub struct Choice {
    wish: Wish,
    /// None if the choice is not free.
    neighbours: Option<f64>,
    /// By shard, the last turn that had something for it.
    last_turn: Vec<u64>,
    turn: u64,
    links: u32,
    requests: u32,
    average_links: f64,
    average_requests: f64,
}

impl Choice {
    pub fn new(forwarding: Forwarding, grid: &Layout, shards: usize) -> Choice {
        let neighbours = grid.neighbours().count();
        let is_free = forwarding == Forwarding::Auto;
        Choice {
            wish: if is_free || neighbours == 0 { Wish::Link } else { Wish::Grid },
            neighbours: (is_free && neighbours > 0).then_some(neighbours as f64),
            last_turn: vec![0; shards],
            turn: 1,
            links: 0,
            requests: 0,
            average_links: 0.0,
            average_requests: 0.0,
        }
    }

    /// For a request to a replica of `shard` on another node of the grid.
    pub fn wish_for(&mut self, shard: usize) -> Wish {
        self.links += u32::from(self.last_turn[shard] != self.turn);
        self.last_turn[shard] = self.turn;
        self.requests += 1;
        self.wish
    }

    pub fn end_turn(&mut self) {
        let Some(neighbours) = self.neighbours.filter(|_| self.links > 0) else { return };
        self.average_links += (f64::from(self.links) - self.average_links) * GAIN;
        self.average_requests += (f64::from(self.requests) - self.average_requests) * GAIN;
        (self.turn, self.links, self.requests) = (self.turn + 1, 0, 0);
        let (least, full) = match self.wish {
            Wish::Grid => (LEAVE_AT, FULL_TO_LEAVE),
            _ => (ENTER_AT, FULL_TO_ENTER),
        };
        let pays = self.average_links > least * neighbours
            && self.average_requests < full * self.average_links;
        self.wish = if pays { Wish::Grid } else { Wish::Link };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_the_grid_only_while_turns_have_a_little_for_many_shards() {
        let mut choice = Choice::new(Forwarding::Auto, &Layout::square(0, (0..60).collect()), 60);
        // Turns, the shards that each reaches, and the requests for each of those.
        let mut after = |(turns, shards, each): (usize, usize, usize)| {
            for _ in 0..turns {
                (0..shards * each).for_each(|request| _ = choice.wish_for(request % shards));
                choice.end_turn();
                choice.end_turn();
            }
            choice.wish
        };
        assert_eq!(
            [(500, 1, 100), (500, 1, 1), (1, 59, 1), (500, 11, 1)].map(&mut after),
            [Wish::Link; 4]
        );
        assert_eq!([(100, 16, 1), (500, 11, 1), (100, 59, 3)].map(&mut after), [Wish::Grid; 3]);
        assert_eq!(after((100, 59, 5)), Wish::Link);
        assert_eq!([(100, 30, 1), (200, 2, 1)].map(&mut after), [Wish::Grid, Wish::Link]);
    }
}
