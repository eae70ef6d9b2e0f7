//! Counts a connection's commands and their [work](wire::billing), for its user, for each command's name and for its key.

use std::time::Duration;

use cluster::ShardId;
use wire::billing::{LEAST_WORK, Payer};

use super::Client;
use super::sharing::Sharing;
use crate::front::connection::Profile;
use crate::node::accounts::AccountId;
use crate::node::calls::Row;
use crate::node::load::Key;
use crate::node::server::Server;
use crate::pipeline::{Command, Failure, Stage};
use crate::shards::{Purpose, ShardResult};

#[derive(Default)]
pub struct Billing {
    pub account: AccountId,
    /// Present if its user has a share of work.
    pub(super) sharing: Option<Box<Sharing>>,
}

impl Billing {
    /// Takes up another user, or another share.
    pub(super) fn follow(&mut self, profile: &Profile, payer: Option<Payer>, server: &mut Server) {
        let name = if profile.role().is_some() { profile.user_name() } else { b"" };
        if server.accounts[self.account].user != name {
            self.account = server.accounts.open(name);
        }
        if self.payer() != payer {
            self.sharing = payer.map(|payer| Box::new(Sharing::new(payer)));
        }
    }

    pub(super) fn payer(&self) -> Option<Payer> {
        self.sharing.as_ref().map(|it| it.payer)
    }

    #[inline]
    pub fn count_commands(&self, count: usize, server: &mut Server) {
        server.stats.commands += count as u64;
        server.accounts[self.account].commands += count as u64;
    }

    /// Counts the work of an answer, or else of a preparation or an attempt in vain. Returns what it has counted,
    /// since a replica does not always say.
    #[inline]
    pub(super) fn count_work(
        &self,
        (row, key): (Row, impl FnOnce() -> Option<Key>),
        (work, is_answer): (u32, bool),
        server: &mut Server,
    ) -> u32 {
        let work = if is_answer { work.max(LEAST_WORK) } else { work };
        let account = &mut server.accounts[self.account];
        account.work += u64::from(work);
        server.calls.note_work(row, work, is_answer);
        server.sampler.note_work(work, &account.user, key);
        work
    }

    /// Counts how a command has ended that went through the pipeline.
    #[inline]
    pub(super) fn count_end(&self, command: &Command, server: &mut Server) {
        let Some(row) = command.row() else { return };
        match command.stage() {
            Stage::Read(parts) | Stage::Applied(parts)
                if parts.replies().any(|reply| reply.starts_with(b"-")) =>
            {
                server.calls.note_failure(row)
            }
            Stage::Failed { failure: Failure::Unknown } => server.calls.note_failure(row),
            Stage::Failed { .. } => {
                server.calls.note_rejection(row);
                server.accounts[self.account].refused += 1;
            }
            _ => {}
        }
    }
}

impl Client {
    /// Call it before the pipeline takes this result of the command with this number.
    #[inline]
    pub fn bill(
        &mut self,
        now: Duration,
        (number, purpose): (u64, Purpose),
        (shard, result, work): (ShardId, &ShardResult, u32),
        server: &mut Server,
    ) {
        let Some(command) = self.pipeline.command(number) else { return };
        let Some(row) = command.row() else { return self.bunching.note_work(work) };
        let is_answer = matches!((purpose, result), (Purpose::Part(_), ShardResult::Answered(_)));
        let key = || Key::of_plan(command.plan());
        let work = self.billing.count_work((row, key), (work, is_answer), server);
        if let Some(sharing) = &mut self.billing.sharing {
            let is_own = matches!(purpose, Purpose::Part(_));
            sharing.settle(now, number, (shard, work, is_own), &mut server.shares);
        }
    }
}
