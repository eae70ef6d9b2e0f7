//! What a reading gateway has counted since its last report, which the first gateway adds to the node's statistics.

use std::mem::take;

use wire::GatewayId;

use crate::node::accounts::Account;
use crate::node::calls::{Counts, Row};
use crate::node::error_counts::ErrorCounts;
use crate::node::latency::Buckets;
use crate::node::load::Load;
use crate::node::server::Server;
use crate::node::slowlog::SlowLog;

pub struct Tally {
    commands: u64,
    refused: u64,
    forwarded: u64,
    accounts: Vec<Account>,
    calls: Vec<(Row, Counts)>,
    errors: ErrorCounts,
    reads: Buckets,
    slow_log: SlowLog,
    /// That of its last full window.
    load: Load,
}

impl Tally {
    pub fn take_from(server: &mut Server) -> Tally {
        Tally {
            commands: take(&mut server.stats.commands),
            refused: take(&mut server.stats.refused),
            forwarded: take(&mut server.stats.forwarded),
            accounts: server.accounts.take(),
            calls: server.calls.take(),
            errors: take(&mut server.errors),
            reads: take(&mut server.latencies.reads),
            slow_log: take(&mut server.slow_log),
            load: server.sampler.load().clone(),
        }
    }

    pub fn add_to(mut self, server: &mut Server, reader: GatewayId) {
        server.stats.commands += self.commands;
        server.stats.refused += self.refused;
        server.stats.forwarded += self.forwarded;
        server.accounts.add(self.accounts);
        server.calls.add(self.calls);
        server.errors.absorb(&mut self.errors);
        server.latencies.reads.add(&self.reads);
        server.slow_log.absorb(self.slow_log);
        server.sampler.note_reader(reader, self.load);
    }
}
