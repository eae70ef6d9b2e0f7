//! A directed graph of what must precede what, with a topological sort and a search for a cycle.

use std::collections::VecDeque;

use crate::CallId;

/// Why one operation must precede another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    /// The same client sent the second later, on the same connection or pool.
    Session,
    /// The same client sent the second later, on another connection.
    Reconnect,
    /// The second read, popped, repeated or built on what the first wrote.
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

/// What must precede what. The first nodes are the calls, and others may be added.
pub struct Constraints {
    calls: usize,
    pub nodes: usize,
    pub edges: Vec<Edge>,
}

/// In one instant, a call is sent before an answer arrives.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Moment {
    Sent(CallId),
    Answered(CallId),
}

/// What happened when, for each *audience*: a set of calls, each of which must follow every answer
/// that had reached the audience when it was sent.
pub struct Timeline<A>(Vec<(A, u64, Moment)>);

impl<A: Ord> Timeline<A> {
    pub fn new(mut moments: Vec<(A, u64, Moment)>) -> Self {
        moments.sort_unstable();
        Timeline(moments)
    }

    pub fn audiences(&self) -> impl Iterator<Item = impl Iterator<Item = Moment>> {
        self.0.chunk_by(|a, b| a.0 == b.0).map(|moments| moments.iter().map(|it| it.2))
    }
}

impl Constraints {
    pub fn new(calls: usize) -> Constraints {
        Constraints { calls, nodes: calls, edges: Vec::new() }
    }

    pub fn add_node(&mut self) -> usize {
        self.nodes += 1;
        self.nodes - 1
    }

    pub fn link(&mut self, from: impl Into<Option<usize>>, to: usize, reason: Reason) {
        if let Some(from) = from.into().filter(|&from| from != to) {
            self.edges.push(Edge { from: from as u32, to: to as u32, reason });
        }
    }

    /// Gives each audience a chain of instants, so that real time takes a linear number of edges.
    pub fn link_real_time<A: Ord>(&mut self, timeline: &Timeline<A>) {
        for moments in timeline.audiences() {
            let (mut instant, mut is_past) = (self.add_node(), false);
            for moment in moments {
                match moment {
                    Moment::Sent(call) => {
                        self.link(instant, call, Reason::RealTime);
                        is_past = true;
                    }
                    Moment::Answered(call) => {
                        if std::mem::take(&mut is_past) {
                            let last = std::mem::replace(&mut instant, self.add_node());
                            self.link(last, instant, Reason::RealTime);
                        }
                        self.link(call, instant, Reason::RealTime);
                    }
                }
            }
        }
    }

    /// Keeps the edges whose reason `counts`.
    pub fn graph(&self, counts: impl Fn(Reason) -> bool) -> Graph {
        let edges: Vec<Edge> =
            self.edges.iter().filter(|edge| counts(edge.reason)).copied().collect();
        let outward = Index::new(self.nodes, edges.clone(), |edge| edge.from);
        Graph { nodes: self.nodes, outward, inward: Index::new(self.nodes, edges, |edge| edge.to) }
    }

    /// Names the calls of a path at which the reason changes.
    pub fn describe(&self, path: &[Edge], describe: impl Fn(CallId) -> String) -> String {
        let name = |node: u32| match (node as usize) < self.calls {
            true => describe(node as usize),
            false => "[an instant, an expiry, or a write that no one call stands for]".to_owned(),
        };
        let mut text = path.first().map(|edge| name(edge.from)).unwrap_or_default();
        for run in path.chunk_by(|a, b| a.reason == b.reason).take(24) {
            text += &format!("\n  {:?} {}", run[0].reason, name(run[run.len() - 1].to));
        }
        text
    }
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
