//! When a connection may be with a [reading gateway](crate::node::readers), and what it forgets as it changes gateways.

use std::time::Duration;

use bytes::BytesMut;
use resp::{Args, Parser};
use wire::GatewayId;

use super::Client;
use crate::front::commands::preview;
use crate::front::connection::Vouching;
use crate::front::quick::{self, PlainRead, Stop};
use crate::node::Node;
use crate::node::server::Usage;

/// A reading gateway waits for the rest of a request only while it has less than this of it.
const UNFINISHED_BYTES_MAX: usize = 8 << 10;

#[derive(Default)]
pub struct Lending {
    /// The gateway that is to serve its reads.
    pub place: Option<GatewayId>,
    /// How many reads it has sent since any other command for a shard, and how many in its row before.
    row: u8,
    last_row: u8,
    /// Its next command is not for a reading gateway.
    pub must_go_back: bool,
    /// The roll call for which its next command waits.
    roll_call: Option<u64>,
}

impl Lending {
    #[inline]
    pub fn note_reads(&mut self, count: usize) {
        self.row = self.row.saturating_add(count.try_into().unwrap_or(u8::MAX));
    }

    #[inline]
    pub fn note_other(&mut self) {
        if self.row > 0 {
            self.last_row = std::mem::take(&mut self.row);
        }
    }
}

impl Client {
    /// Whether all its input is for a reading gateway, and nothing else in the gateway knows of it.
    pub fn may_be_lent(&self, node: &Node) -> bool {
        let Lending { row, last_row, .. } = self.lending;
        row.max(last_row) >= node.server.config.read_sharing.reads_in_row
            && self.may_go_quickly(node)
            && self.is_open()
            && self.output.is_empty()
            && self.output.deliveries() == 0
            && self.unread.is_empty()
            && self.companions.is_empty()
            && !self.conduct.has_taken(&node.follow_ups)
            && self.take_run.lone_takes().next().is_none()
            && self.profile.transaction.bytes() == 0
            && self.has_only_reads(node)
    }

    fn has_only_reads(&self, node: &Node) -> bool {
        let (input, mut start) = (quick::window(self.input.ahead(), node.server.config.limits), 0);
        while let Some(read) = self.readers_read_at(input, start, node) {
            start = read.end;
        }
        start > 0 && (start == input.len() || is_unfinished(&input[start..], node))
    }

    /// Whether a reading gateway may parse on.
    #[inline]
    pub(super) fn may_stay_with_reader(&self, node: &Node) -> bool {
        let (ahead, limits) = (self.input.ahead(), node.server.config.limits);
        self.input.is_empty()
            || self.readers_read_at(quick::window(ahead, limits), 0, node).is_some()
            || !ahead.is_empty() && is_unfinished(ahead, node)
    }

    /// The first gateway must see which homes a cluster client passes over.
    #[inline]
    fn readers_read_at(&self, input: &[u8], start: usize, node: &Node) -> Option<PlainRead> {
        let read = PlainRead::at(input, start, (self.profile.database, node.shards.map()), drop)?;
        let is_routed = !self.profile.entrance.is_cluster()
            || node.shards.get(read.shard).home().is_hosted_here();
        is_routed.then_some(read)
    }

    /// Whether the command is put off until the reading gateways have reported, or have sent their connections back.
    pub(super) fn awaits_readers(&mut self, args: &Args, node: &mut Node) -> bool {
        let (roster, call) = (&mut node.readers, self.lending.roll_call.take());
        // One that must be alone comes here again. For another, the commands ahead of it are not counted either.
        if roster.is_empty() || !self.pipeline.is_empty() {
            return false;
        }
        let Some(recalls) = preview::needs_roll_call(args, &self.profile) else { return false };
        let lacks_connections = recalls && roster.lent() > 0;
        self.lending.roll_call = match call {
            Some(call) if !roster.is_answered(call) => Some(call),
            Some(_) if !lacks_connections => None,
            _ => Some(roster.call_roll(recalls, Some(self.profile.id))),
        };
        self.lending.roll_call.is_some()
    }

    /// Takes back the reads that it has in flight, so that its next gateway sends them anew.
    pub fn leave_gateway(&mut self, node: &mut Node) {
        node.shards.show(|view| self.pipeline.take_back_reads(view));
        node.server.stats.usage.replace(std::mem::take(&mut self.usage), Usage::default());
    }

    /// The numbers of one gateway's questions to the witnesses mean nothing to another.
    pub fn enter_gateway(&mut self, now: Duration, node: &mut Node) {
        let is_needed =
            Vouching::is_needed_by_reads(self.pipeline.allows_stale_reads(), &node.shards);
        let question = if is_needed { node.shards.witnesses().next_question() } else { 0 };
        self.pipeline.ask_anew(question);
        (self.vouching, self.wait) = Default::default();
        (self.stop, self.has_new_output, self.lending.must_go_back) = (Stop::Other, false, false);
        self.billing.account = Default::default();
        self.follow_settings(now, &mut node.server);
        self.count_usage(&mut node.server);
    }
}

/// Whether these bytes are the short start of a request.
fn is_unfinished(input: &[u8], node: &Node) -> bool {
    let mut parser = Parser::default();
    input.len() < UNFINISHED_BYTES_MAX
        && matches!(parser.parse(&mut BytesMut::from(input), node.server.config.limits), Ok(None))
        && !parser.is_skipping()
}
