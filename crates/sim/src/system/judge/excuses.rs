//! Which errors, waits and stale reads a run's faults explain.

use std::cell::OnceCell;
use std::time::Duration;

use crate::system::History;
use crate::system::history::{Call, Reads};
use crate::system::troubles::{Span, Spells};

pub struct Excuses<'a> {
    history: &'a History,
    by_node: Vec<OnceCell<Spells>>,
    unhealed: Spells,
}

impl Excuses<'_> {
    pub fn of(history: &History) -> Excuses<'_> {
        let nodes = history.connections.iter().map(|it| it.node + 1).max().unwrap_or(0);
        let by_node = (0..nodes).map(|_| OnceCell::new()).collect();
        Excuses { history, by_node, unhealed: history.unhealed(|_| true, Duration::MAX) }
    }

    pub fn at(&self, node: usize) -> &Spells {
        self.by_node[node].get_or_init(|| self.history.troubles.at(node))
    }

    /// Whether its node was in trouble at some time between the call and its answer.
    pub fn explain(&self, call: &Call) -> bool {
        self.history.had_faults_by(call.answered())
            && self.at(self.history.node_of(call)).touch(call.sent..call.answered())
    }

    /// Whether its connection allows stale reads, and some replica may have been out of touch before its answer.
    pub fn allow_stale(&self, call: &Call) -> bool {
        self.history.connections[call.connection].reads == Reads::ReadOnly
            && self.history.had_faults_by(call.answered())
            && self.unhealed.touch(call.sent..call.answered())
    }

    /// The longest part of a wait for the call in which its node was in no trouble.
    pub fn unexplained(&self, call: &Call, wait: Span) -> Duration {
        match self.history.had_faults_by(wait.end) {
            true => self.at(self.history.node_of(call)).longest_calm(wait),
            false => wait.end.saturating_sub(wait.start),
        }
    }
}
