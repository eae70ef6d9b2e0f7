//! All keys together: one serial order, and causality.
//!
//! The replies order each key's writes, and place each read between two of them. With each client's
//! own order, and real time, that gives a graph, and a strict serial order exists
//! only if the graph has no cycle. A read is causal if no later version of its key lies in its past.

use history::graph::{Constraints, Edge, Graph, Moment, Reason, Timeline};
use rustc_hash::FxHashMap;

use super::{Judge, Promise};
use crate::history::{Access, OpId};
use crate::keys;
use crate::record::Tie;

/// How many keys one pass over the graph follows. Memory grows with this, and time with the passes.
const KEYS_A_PASS: usize = 16;

/// The node that made each version of a key, and that version.
type Writers = Vec<(u32, u32)>;

/// An unanswered write that a read saw gets a node of its own.
fn link_versions(draft: &mut Constraints, accesses: &[Access]) -> Writers {
    let (mut writers, mut last_writer, mut last_reads) = (Vec::new(), None, &[][..]);
    for version in accesses.chunk_by(|a, b| a.version == b.version) {
        let reads = &version[version.partition_point(|access| access.writes)..];
        let writer = if version[0].writes { version[0].op } else { draft.add_node() };
        writers.push((writer as u32, version[0].version));
        draft.link(last_writer.replace(writer), writer, Reason::Observed);
        reads.iter().for_each(|read| draft.link(writer, read.op, Reason::Observed));
        for read in std::mem::replace(&mut last_reads, reads) {
            draft.link(read.op, writer, Reason::Missed);
        }
    }
    writers
}

/// Operations of which each follows all those that were answered before it was sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Audience {
    Everyone,
    Region(usize),
    /// The writes of one shard.
    Writes(usize),
}

/// Where one client's chain of operations has got to.
#[derive(Clone, Default)]
struct Chain {
    last_done: Option<OpId>,
    tie: Tie,
}

impl Judge<'_> {
    pub(super) fn order(&mut self, versions: &[Vec<Access>]) {
        let history = self.history;
        let mut draft = Constraints::new(history.ops.len());
        let writers: Vec<_> = versions.iter().map(|it| link_versions(&mut draft, it)).collect();
        for &(pop, item) in &history.takes {
            draft.link(history.items[item].added_by, pop, Reason::Observed);
        }
        self.link_sessions(&mut draft);
        self.causality(&draft, versions, &writers);
        draft.link_real_time(&self.timeline());
        if let Err(cycle) = draft.graph(|_| true).sort() {
            let text = format!("a cycle: {}", draft.describe(&cycle, |op| history.describe(op)));
            self.verdicts.breach(Promise::SerialOrder, || text);
        }
        let done = self.count(|op| op.is_done());
        let reads = self.count(|op| op.is_done() && !op.writes());
        self.verdicts.saw(Promise::SerialOrder, done, "operations", 1000);
        self.verdicts.saw(Promise::SerialOrder, draft.edges.len(), "constraints", 1000);
        self.verdicts.saw(Promise::Causal, reads, "reads", 500);
    }

    fn link_sessions(&self, draft: &mut Constraints) {
        let history = self.history;
        let mut chains = vec![Chain::default(); history.clients as usize];
        // By connection: its last write that went unanswered, but took effect.
        let mut in_doubt = FxHashMap::default();
        for (id, op) in history.ops.iter().enumerate() {
            let chain = &mut chains[op.client as usize];
            if op.tie == Tie::Fresh {
                *chain = Chain::default();
            }
            chain.tie = chain.tie.max(op.tie);
            if let (Some(true), Some(last)) = (self.took_effect(op), chain.last_done) {
                if chain.tie == Tie::Same {
                    draft.link(last, id, Reason::Session);
                } else if self.real_time.survives_reconnect(&history.ops[last], op) {
                    draft.link(last, id, Reason::Reconnect);
                }
            }
            if self.took_effect(op) == Some(true) && op.writes() {
                // A write in doubt may come after its client's later ones, but not its connection's.
                draft.link(in_doubt.remove(&op.connection()), id, Reason::Session);
                in_doubt.extend((!op.is_done()).then_some((op.connection(), id)));
            }
            if op.is_done() {
                (chain.last_done, chain.tie) = (Some(id), Tie::Same);
            }
        }
    }

    fn timeline(&self) -> Timeline<Audience> {
        let (history, real_time) = (self.history, &self.real_time);
        let regions = history.regions();
        let applied = history.ops.iter().enumerate();
        let mut events = Vec::new();
        for (id, op) in applied.filter(|(_, op)| self.took_effect(op) == Some(true)) {
            let mut join = |audience, is_bound: bool, known| {
                events.extend(is_bound.then_some((audience, op.sent, Moment::Sent(id))));
                events.extend(op.is_done().then_some((audience, known, Moment::Answered(id))));
            };
            join(Audience::Everyone, real_time.is_bound(op), real_time.known_everywhere(op));
            if real_time.is_regional(op) {
                let region = regions.iter().position(|&it| it == history.region(op));
                let region = Audience::Region(region.expect("it lists them all"));
                join(region, real_time.is_bound(op), op.answered + self.slack);
            }
            if op.writes() {
                join(Audience::Writes(history.shard(op)), true, op.answered + self.slack);
            }
        }
        Timeline::new(events)
    }

    /// Carries the highest version of each key forward along what each operation has seen.
    fn causality(&mut self, draft: &Constraints, versions: &[Vec<Access>], writers: &[Writers]) {
        let is_causal = |why| matches!(why, Reason::Session | Reason::Reconnect | Reason::Observed);
        let graph = draft.graph(is_causal);
        let sorted = match graph.sort() {
            Ok(sorted) => sorted,
            Err(cycle) => {
                let text = format!(
                    "its own cause: {}",
                    draft.describe(&cycle, |op| self.history.describe(op))
                );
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
                for &(writer, version) in &writers[key] {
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
                    if knows(read.op as u32) > read.version {
                        self.stale_read(draft, &graph, key, read, knows);
                    }
                }
            }
        }
    }

    fn stale_read(
        &mut self,
        draft: &Constraints,
        graph: &Graph,
        key: usize,
        read: &Access,
        knows: impl Fn(u32) -> u32,
    ) {
        let (history, node) = (self.history, read.op as u32);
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
            let (name, path) =
                (&history.keys[key].name, draft.describe(&path, |op| history.describe(op)));
            format!("{name} was read at {} with {} in its past: {path}", read.version, knows(node))
        });
    }
}
