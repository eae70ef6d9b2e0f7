//! All keys together: one serial order, and causality.
//!
//! The replies order each key's writes, and place each read between two of them. With each client's
//! own order, and real time among one shard's writes, that gives a graph, and a serial order exists
//! only if the graph has no cycle. A read is causal if no later version of its key lies in its past.

use super::graph::{Edge, Graph, Reason};
use super::{Judge, Promise};
use crate::history::{Access, History, OpId};
use crate::keys;
use crate::record::{Micros, SECOND, Tie};

/// For how long after a wrong clock was set right a reconnect is still excused.
const SKEW_AFTERMATH: Micros = 3 * SECOND;
/// How many keys one pass over the graph follows. Memory grows with this, and time with the passes.
const KEYS_A_PASS: usize = 16;

/// Nodes beyond the operations stand for unanswered writes that a read saw, and for instants.
struct Draft {
    nodes: usize,
    edges: Vec<Edge>,
    /// For each key, the node that made each version.
    writers: Vec<Vec<(u32, u32)>>,
    /// For each operation, its client's last one before a reconnect under skew.
    before_skew: Vec<Option<u32>>,
}

impl Draft {
    fn add_node(&mut self) -> usize {
        self.nodes += 1;
        self.nodes - 1
    }

    fn link(&mut self, from: usize, to: usize, reason: Reason) {
        self.edges.push(Edge { from: from as u32, to: to as u32, reason });
    }

    fn link_versions(&mut self, accesses: &[Access]) {
        let (mut writers, mut last_writer, mut last_reads) = (Vec::new(), None, &[][..]);
        for version in accesses.chunk_by(|a, b| a.version == b.version) {
            let reads = &version[version.partition_point(|access| access.writes)..];
            let writer = if version[0].writes { version[0].op } else { self.add_node() };
            writers.push((writer as u32, version[0].version));
            if let Some(last) = last_writer.replace(writer) {
                self.link(last, writer, Reason::Observed);
            }
            reads.iter().for_each(|read| self.link(writer, read.op, Reason::Observed));
            for read in std::mem::replace(&mut last_reads, reads) {
                self.link(read.op, writer, Reason::Missed);
            }
        }
        self.writers.push(writers);
    }
}

/// Where one client's chain of operations has got to.
#[derive(Clone, Default)]
struct Chain {
    last_done: Option<OpId>,
    /// A later write that went unanswered, but took effect.
    last_in_doubt: Option<OpId>,
    tie: Tie,
    before_skew: Option<u32>,
}

impl Judge<'_> {
    pub(super) fn order(&mut self, versions: &[Vec<Access>]) {
        let history = self.history;
        let nodes = history.ops.len();
        let mut draft = Draft { nodes, edges: vec![], writers: vec![], before_skew: vec![] };
        versions.iter().for_each(|accesses| draft.link_versions(accesses));
        for &(pop, item) in &history.takes {
            if let Some(push) = history.items[item].added_by {
                draft.link(push, pop, Reason::Observed);
            }
        }
        self.link_sessions(&mut draft);
        self.causality(&draft, versions);
        self.link_real_time(&mut draft);
        let sort =
            |counts: fn(Reason) -> bool| Graph::new(draft.nodes, &draft.edges, counts).sort();
        if let Err(cycle) = sort(|_| true) {
            match sort(|reason| reason != Reason::ReconnectUnderSkew) {
                Err(cycle) => {
                    let text = format!("a cycle: {}", describe_path(self.history, &cycle));
                    self.verdicts.breach(Promise::SerialOrder, || text);
                }
                Ok(_) => self.notes.push(format!(
                    "As documented, a wrong clock reordered a write across a reconnect with no \
                     token: {}",
                    describe_path(self.history, &cycle)
                )),
            }
        }
        let done = self.count(|op| op.is_done());
        let reads = self.count(|op| op.is_done() && !op.writes());
        self.verdicts.saw(Promise::SerialOrder, done, "operations", 1000);
        self.verdicts.saw(Promise::SerialOrder, draft.edges.len(), "constraints", 1000);
        self.verdicts.saw(Promise::Causal, reads, "reads", 500);
    }

    fn link_sessions(&self, draft: &mut Draft) {
        let history = self.history;
        let skews: Vec<_> = history.faults.iter().filter(|fault| fault.skews_clocks).collect();
        let mut chains = vec![Chain::default(); history.clients as usize];
        for (id, op) in history.ops.iter().enumerate() {
            let chain = &mut chains[op.client as usize];
            if op.tie == Tie::Fresh {
                *chain = Chain::default();
            }
            chain.tie = chain.tie.max(op.tie);
            if let (Some(true), Some(last)) = (self.took_effect(op), chain.last_done) {
                let is_skewed = || {
                    let (from, until) = (history.ops[last].sent, op.answered);
                    skews
                        .iter()
                        .any(|skew| skew.began < until && from < skew.ended + SKEW_AFTERMATH)
                };
                let reason = match chain.tie {
                    Tie::Same => Reason::Session,
                    _ if is_skewed() => Reason::ReconnectUnderSkew,
                    _ => Reason::Reconnect,
                };
                if reason == Reason::ReconnectUnderSkew {
                    chain.before_skew = Some(last as u32);
                }
                draft.link(last, id, reason);
            }
            draft.before_skew.push(chain.before_skew);
            if self.took_effect(op) == Some(true) && op.writes() {
                // A write in doubt may come after its client's later ones, but not its pipeline's.
                let in_doubt =
                    std::mem::replace(&mut chain.last_in_doubt, (!op.is_done()).then_some(id));
                if let Some(last) = in_doubt.filter(|&at| history.ops[at].shares_pipeline_with(op))
                {
                    draft.link(last, id, Reason::Session);
                }
            }
            if op.is_done() {
                (chain.last_done, chain.tie) = (Some(id), Tie::Same);
            }
        }
    }

    /// Each shard gets a chain of instants, which takes three edges for a write instead of one for
    /// every earlier write.
    fn link_real_time(&self, draft: &mut Draft) {
        let history = self.history;
        let applied = history.ops.iter().enumerate();
        let applied = applied.filter(|(_, op)| op.writes() && self.took_effect(op) == Some(true));
        let mut events = Vec::new();
        for (id, op) in applied {
            events.push((history.shard(op), op.sent, false, id));
            if op.is_done() {
                events.push((history.shard(op), op.answered + self.slack, true, id));
            }
        }
        events.sort_unstable();
        for shard in events.chunk_by(|a, b| a.0 == b.0) {
            let mut instant = draft.add_node();
            for run in shard.chunk_by(|a, b| a.2 == b.2) {
                if run[0].2 {
                    let (last, next) = (instant, draft.add_node());
                    draft.link(last, next, Reason::RealTime);
                    run.iter().for_each(|event| draft.link(event.3, next, Reason::RealTime));
                    instant = next;
                } else {
                    run.iter().for_each(|event| draft.link(instant, event.3, Reason::RealTime));
                }
            }
        }
    }

    /// Carries the highest version of each key forward along what each operation has seen.
    fn causality(&mut self, draft: &Draft, versions: &[Vec<Access>]) {
        let is_causal = |why| matches!(why, Reason::Session | Reason::Reconnect | Reason::Observed);
        let graph = Graph::new(draft.nodes, &draft.edges, is_causal);
        let sorted = match graph.sort() {
            Ok(sorted) => sorted,
            Err(cycle) => {
                let text = format!("its own cause: {}", describe_path(self.history, &cycle));
                return self.verdicts.breach(Promise::Causal, || text);
            }
        };
        // There are too many fuses to follow. A stale read of one still makes a cycle.
        let is_followed = |&key: &usize| {
            !versions[key].is_empty() && !keys::is_fuse(&self.history.keys[key].name)
        };
        let keys: Vec<usize> = (0..versions.len()).filter(is_followed).collect();
        for keys in keys.chunks(KEYS_A_PASS) {
            let mut past = vec![[0u32; KEYS_A_PASS]; draft.nodes];
            for (lane, &key) in keys.iter().enumerate() {
                for &(writer, version) in &draft.writers[key] {
                    past[writer as usize][lane] = version;
                }
            }
            for edge in sorted.iter().flat_map(|&node| graph.edges_into(node)) {
                let (from, to) = (past[edge.from as usize], &mut past[edge.to as usize]);
                *to = std::array::from_fn(|lane| from[lane].max(to[lane]));
            }
            for (lane, &key) in keys.iter().enumerate() {
                let knows = |node: u32| past[node as usize][lane];
                for read in versions[key].iter().filter(|access| !access.writes) {
                    // Even under skew, only writes may forget what came before a reconnect.
                    let mut pasts = [read.op as u32].into_iter().chain(draft.before_skew[read.op]);
                    if let Some(node) = pasts.find(|&node| knows(node) > read.version) {
                        self.stale_read(&graph, key, read, node, knows);
                    }
                }
            }
        }
    }

    fn stale_read(
        &mut self,
        graph: &Graph,
        key: usize,
        read: &Access,
        node: u32,
        knows: impl Fn(u32) -> u32,
    ) {
        let history = self.history;
        let source = |to: u32| {
            let edges = graph.edges_into(to).iter();
            edges
                .filter(|edge| knows(edge.from) == knows(node))
                .min_by_key(|edge| edge.from)
                .copied()
        };
        self.verdicts.breach(Promise::Causal, || {
            let mut path: Vec<Edge> =
                std::iter::successors(source(node), |e| source(e.from)).collect();
            path.reverse();
            if node != read.op as u32 {
                let reason = Reason::ReconnectUnderSkew;
                path.push(Edge { from: node, to: read.op as u32, reason });
            }
            let (name, path) = (&history.keys[key].name, describe_path(history, &path));
            format!("{name} was read at {} with {} in its past: {path}", read.version, knows(node))
        });
    }
}

/// Names the operations at which the reason changes.
fn describe_path(history: &History, path: &[Edge]) -> String {
    let name = |node: u32| match (node as usize) < history.ops.len() {
        true => history.describe(node as usize),
        false => "[an unanswered write, or an instant]".to_owned(),
    };
    let mut text = path.first().map(|edge| name(edge.from)).unwrap_or_default();
    for run in path.chunk_by(|a, b| a.reason == b.reason).take(24) {
        text += &format!("\n  {:?} {}", run[0].reason, name(run[run.len() - 1].to));
    }
    text
}
