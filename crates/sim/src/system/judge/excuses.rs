//! Which errors, waits and stale reads a run's faults explain.

use std::cell::OnceCell;
use std::time::Duration;

use history::Command;

use super::model::Model;
use crate::system::history::{Ask, Call, Reads};
use crate::system::troubles::{Span, Spells};
use crate::system::{History, Plan};

pub struct Excuses<'a> {
    history: &'a History,
    by_node: Vec<OnceCell<Spells>>,
    /// For each shard, when one of its replicas may have been out of touch.
    by_shard: Vec<Spells>,
    anywhere: Spells,
}

impl Excuses<'_> {
    pub fn of<'a>(history: &'a History, plan: &Plan) -> Excuses<'a> {
        let nodes = history.connections.iter().map(|it| it.node + 1).max().unwrap_or(0);
        let by_node = (0..nodes).map(|_| OnceCell::new()).collect();
        let of_shard = |shard| {
            let struck = history.troubles.among(&plan.hosts(shard));
            struck.prolonged(history.closures_of(|it| it == shard), Duration::MAX)
        };
        let by_shard = (0..history.trails.len()).map(of_shard).collect();
        Excuses { history, by_node, by_shard, anywhere: history.troubles.anywhere() }
    }

    /// Whether any node felt a fault in this time.
    pub fn has_any_fault_in(&self, span: Span) -> bool {
        self.history.had_faults_by(span.end) && self.anywhere.touch(span)
    }

    pub fn at(&self, node: usize) -> &Spells {
        self.by_node[node].get_or_init(|| self.history.troubles.at(node))
    }

    /// Whether its node was in trouble at some time between the call and its answer.
    pub fn explain(&self, call: &Call) -> bool {
        self.history.had_faults_by(call.answered())
            && self.at(self.history.node_of(call)).touch(call.sent..call.answered())
    }

    /// Whether its connection allows stale reads, and a replica of its keys may have been out of touch before its answer.
    pub fn allow_stale(&self, call: &Call, model: &Model) -> bool {
        let is_out_of_touch = || {
            let command = if let Ask::Read(text) = &call.ask { Command::parse(text) } else { None };
            let is_asked = |shard| {
                let has = |key: &&str| model.ownership.has_owned(shard, model.slot_of(key));
                command.as_ref().is_none_or(|it| it.keys.iter().any(has))
            };
            let mut shards = self.by_shard.iter().enumerate();
            shards
                .any(|(shard, spells)| is_asked(shard) && spells.touch(call.sent..call.answered()))
        };
        self.history.connections[call.connection].reads == Reads::ReadOnly
            && self.history.had_faults_by(call.answered())
            && is_out_of_touch()
    }

    /// The longest part of a wait for the call in which its node was in no trouble.
    pub fn unexplained(&self, call: &Call, wait: Span) -> Duration {
        match self.history.had_faults_by(wait.end) {
            true => self.at(self.history.node_of(call)).longest_calm(wait),
            false => wait.end.saturating_sub(wait.start),
        }
    }
}
