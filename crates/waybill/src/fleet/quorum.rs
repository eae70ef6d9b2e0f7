//! Whether an `apply` has reached enough machines to rule out a rival that it cannot hear.
//!
//! Two edits that one shard logs meet in that log. Otherwise one of them has `--via-shard`, and they must meet on a
//! machine. So that one needs more than half of the holders, and any other needs half.

use std::collections::BTreeSet;

use anyhow::Result;
use cluster::{Config, NodeId};
use node::http::{SURVEY_TIMEOUT, survey};

use super::Roll;

pub struct Quorum<'a> {
    /// The file in force, with the present holders.
    pub running: Config,
    pub new: &'a Config,
    pub needs_most: bool,
}

impl Quorum<'_> {
    /// A machine does not count if the new file replaces it, or if all its shards are unused or closed.
    pub fn is_in(&self, roll: &Roll) -> Result<bool> {
        let (running, new) = (&self.running, self.new);
        let stays = |&seat: &NodeId| {
            new.nodes.get(seat.0).is_none_or(|it| it.generation <= running.nodes[seat].generation)
        };
        let has_answered =
            |&&seat: &&NodeId| roll.conditions.contains_key(running.holder_name(seat));
        let mut seats = Vec::from_iter(running.node_ids().filter(stays));
        let heard = Vec::from_iter(seats.iter().filter(has_answered).copied());
        if heard == seats {
            return Ok(true);
        }
        let reports = survey(running, &heard, SURVEY_TIMEOUT)?.into_iter().flatten();
        let needed = BTreeSet::from_iter(
            reports.flat_map(|it| it.replicas).flat_map(|it| it.ownership.needed),
        );
        if !needed.is_empty() {
            seats.retain(|&seat| running.nodes[seat].shards.iter().any(|it| needed.contains(it)));
        }
        Ok(2 * seats.iter().filter(has_answered).count()
            >= seats.len() + usize::from(self.needs_most))
    }
}
