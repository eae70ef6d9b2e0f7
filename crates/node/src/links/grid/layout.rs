//! The nodes of one region in rows, in the order of the cluster file. The last row may be short.

use cluster::{Config, Forwarding};

/// With fewer, a busy node's links are full enough by themselves.
const NODES_MIN: usize = 12;

pub struct Layout {
    me: usize,
    /// Empty if the region has no grid.
    nodes: Vec<usize>,
    width: usize,
}

impl Layout {
    pub fn new(config: &Config, me: usize) -> Layout {
        let is_near = |&node: &usize| config.nodes[node].region == config.nodes[me].region;
        let nodes: Vec<usize> = (0..config.nodes.len()).filter(is_near).collect();
        match config.tuning.forwarding {
            Forwarding::Grid => Layout::square(me, nodes),
            Forwarding::Auto if nodes.len() >= NODES_MIN => Layout::square(me, nodes),
            Forwarding::Auto | Forwarding::Direct => Layout { me, nodes: Vec::new(), width: 1 },
        }
    }

    pub(super) fn square(me: usize, nodes: Vec<usize>) -> Layout {
        Layout { me, width: (nodes.len() - 1).isqrt() + 1, nodes }
    }

    pub fn contains(&self, node: usize) -> bool {
        self.place(node).is_some()
    }

    pub fn neighbours(&self) -> impl Iterator<Item = usize> {
        self.nodes.iter().copied().filter(|&node| self.is_neighbour(node))
    }

    pub fn is_neighbour(&self, node: usize) -> bool {
        let places = self.place(self.me).zip(self.place(node));
        places.is_some_and(|(mine, its)| (mine.0 == its.0) != (mine.1 == its.1))
    }

    /// The same for both directions, so that an answer shows that the way there works too.
    pub fn go_between(&self, gateway: usize, host: usize) -> Option<usize> {
        let (gateway, host) = (self.place(gateway)?, self.place(host)?);
        let at = |row, column| self.nodes.get(row * self.width + column).copied();
        at(gateway.0, host.1).or_else(|| at(host.0, gateway.1))
    }

    /// Row and column.
    fn place(&self, node: usize) -> Option<(usize, usize)> {
        let position = self.nodes.binary_search(&node).ok()?;
        Some((position / self.width, position % self.width))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_two_nodes_are_neighbours_or_share_one() {
        for count in 1..70 {
            let nodes: Vec<usize> = (0..count).map(|position| position * 3 + 1).collect();
            let layouts: Vec<_> =
                nodes.iter().map(|&me| Layout::square(me, nodes.clone())).collect();
            for (a, b) in layouts.iter().flat_map(|a| layouts.iter().map(move |b| (a, b))) {
                assert_eq!(a.is_neighbour(b.me), b.is_neighbour(a.me));
                if a.me != b.me && !a.is_neighbour(b.me) {
                    let between = a.go_between(a.me, b.me).unwrap();
                    assert!(a.is_neighbour(between) && b.is_neighbour(between));
                }
            }
            assert!(layouts.iter().all(|it| it.neighbours().count() <= 2 * count.isqrt()));
        }
    }
}
