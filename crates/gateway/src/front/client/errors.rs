//! How a connection is told that the node has failed a command.
//!
//! Some libraries act on `TRYAGAIN` by themselves, and send more than the refused command again: a whole pipeline with
//! its applied writes, or a transaction without its `WATCH`. They look for a space behind the code, so a tab stops them.

use super::Client;
use crate::node::Node;
use crate::pipeline::{Command, Failure};

impl Client {
    /// Call this when the command has left the pipeline.
    pub(super) fn write_failure(&mut self, command: &Command, failure: Failure, node: &mut Node) {
        let Node { server, shards, .. } = node;
        match failure {
            Failure::Unknown => server.stats.unknown += 1,
            _ => server.stats.refused += 1,
        }
        let (plan, is_cluster) = (command.plan(), self.profile.entrance.is_cluster());
        let reply = if failure == Failure::Full && plan.meets_cap(shards) {
            Failure::reply_of_full_database(plan.database())
        } else if plan.change.as_ref().is_some_and(|it| it.is_watched) {
            failure.reply_to_watched()
        } else if is_cluster && !self.profile.retries_safely() && !self.may_be_repeated(command) {
            failure.reply_with_tab()
        } else if !command.begins_pipeline() || !self.profile.may_be_go_redis() {
            // Only go-redis retries on the plain address, and only for a pipeline's first reply.
            failure.reply()
        } else if is_cluster && !self.profile.is_go_redis() {
            failure.bare_reply()
        } else {
            failure.reply_with_tab()
        };
        self.output.push_reply(&reply, self.profile.protocol);
    }

    /// Whether a library could repeat nothing but this command, and could lose nothing by that. Its timeout runs from the
    /// first try, so it may discard a later try's job that the node takes to be prompt.
    fn may_be_repeated(&self, command: &Command) -> bool {
        let produced = self.output.written() + self.output.len() as u64;
        self.exchange.is_whole_and_unanswered(self.input.received(), produced)
            && self.pipeline.is_empty()
            && self.input.is_empty()
            && !command.plan().takes()
            && !command.plan().is_compound()
    }
}
