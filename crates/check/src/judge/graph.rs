//! A directed graph of what must precede what, with a topological sort and a search for a cycle.

use std::collections::VecDeque;

/// Why one operation must precede another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    /// The same client sent the second later, on the same connection or pool.
    Session,
    /// The same client sent the second later, on another connection.
    Reconnect,
    /// The second read, popped or built on what the first wrote.
    Observed,
    /// The first is a read that did not see the second.
    Missed,
    /// The first was answered before the second was sent.
    RealTime,
}

#[derive(Clone, Copy)]
pub struct Edge {
    pub from: u32,
    pub to: u32,
    pub reason: Reason,
}

/// Edges, grouped by one of their ends.
struct Index {
    edges: Vec<Edge>,
    starts: Vec<usize>,
}

impl Index {
    fn new(nodes: usize, mut edges: Vec<Edge>, end: impl Fn(&Edge) -> u32) -> Index {
        edges.sort_unstable_by_key(&end);
        let mut starts = vec![0; nodes + 1];
        edges.iter().for_each(|edge| starts[end(edge) as usize + 1] += 1);
        (0..nodes).for_each(|node| starts[node + 1] += starts[node]);
        Index { edges, starts }
    }

    fn of(&self, node: u32) -> &[Edge] {
        &self.edges[self.starts[node as usize]..self.starts[node as usize + 1]]
    }
}

pub struct Graph {
    nodes: usize,
    outward: Index,
    inward: Index,
}

impl Graph {
    /// Keeps the edges whose reason `counts`.
    pub fn new(nodes: usize, edges: &[Edge], counts: impl Fn(Reason) -> bool) -> Graph {
        let edges: Vec<Edge> = edges.iter().filter(|edge| counts(edge.reason)).copied().collect();
        let outward = Index::new(nodes, edges.clone(), |edge| edge.from);
        Graph { nodes, outward, inward: Index::new(nodes, edges, |edge| edge.to) }
    }

    pub fn edges_into(&self, node: u32) -> &[Edge] {
        self.inward.of(node)
    }

    /// Every node after all that precede it, or else a cycle.
    pub fn sort(&self) -> Result<Vec<u32>, Vec<Edge>> {
        let all = 0..self.nodes as u32;
        let mut waiting: Vec<usize> = all.clone().map(|node| self.inward.of(node).len()).collect();
        let mut sorted: Vec<u32> =
            all.clone().filter(|&node| waiting[node as usize] == 0).collect();
        let mut next = 0;
        while let Some(&node) = sorted.get(next) {
            next += 1;
            for edge in self.outward.of(node) {
                waiting[edge.to as usize] -= 1;
                if waiting[edge.to as usize] == 0 {
                    sorted.push(edge.to);
                }
            }
        }
        let is_stuck = |node: &u32| waiting[*node as usize] > 0;
        let Some(mut node) = all.into_iter().find(is_stuck) else { return Ok(sorted) };
        // Each stuck node waits for another, so a walk backward ends up going round.
        let mut visited = vec![false; self.nodes];
        while !std::mem::replace(&mut visited[node as usize], true) {
            node = self.inward.of(node).iter().map(|edge| edge.from).find(is_stuck).expect("stuck");
        }
        // A shorter cycle may cross the first one, and is easier to read.
        let first = self.shortest_cycle_through(node);
        let others = first.iter().filter(|edge| edge.reason == Reason::Missed).take(8);
        let others = others.map(|edge| self.shortest_cycle_through(edge.from));
        Err(others.min_by_key(Vec::len).unwrap_or(first))
    }

    fn shortest_cycle_through(&self, start: u32) -> Vec<Edge> {
        let mut onward: Vec<Option<Edge>> = vec![None; self.nodes];
        let mut queue = VecDeque::from([start]);
        while onward[start as usize].is_none() {
            for edge in self.inward.of(queue.pop_front().expect("the start is on a cycle")) {
                if onward[edge.from as usize].is_none() {
                    onward[edge.from as usize] = Some(*edge);
                    queue.push_back(edge.from);
                }
            }
        }
        let step = |edge: &Edge| onward[edge.to as usize].filter(|_| edge.to != start);
        std::iter::successors(onward[start as usize], step).collect()
    }
}
