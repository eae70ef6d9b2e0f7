//! Runs a `MULTI`, within bounds on its time and memory: it holds up every replica while it runs.

use bytes::Bytes;
use keyspace::{Access, Effects};
use resp::{Args, Reply};
use wire::Watch;

use super::State;
use super::execute::command_grows;

/// Replies in one transaction beyond this are dropped, since every replica must hold them.
const TRANSACTION_REPLY_BYTES: usize = 128 << 20;

/// More than any transaction can carry, so only commands like `SETRANGE` can get this far.
const TRANSACTION_GROWTH_BYTES: usize = 1 << 30;

/// The strain and reply bytes of one transaction, about a quarter of a second. Past it the reads
/// are skipped, or if there are many writes that strain, the whole transaction is undone.
const TRANSACTION_STRAIN: usize = 256_000_000;
const STRAINING_WRITES_TRUSTED: usize = 8;

const TOO_COSTLY: &str = "EXECABORT Transaction discarded because it takes too long to run";
const READ_SKIPPED: &str = "ERR the read was skipped, since its transaction takes too long to run";
const REPLY_TOO_LARGE: &str = "ERR the command ran, but its transaction's replies are too large";

impl State {
    pub(super) fn run_transaction(&mut self, watches: &[Watch], commands: &[Args]) -> Reply {
        let time = self.tables.stamp;
        let has_changed = |watch: &Watch| {
            !self.owns(&watch.key) || self.keyspace.stamp(&watch.key, time) > watch.stamp
        };
        if watches.iter().any(has_changed) {
            return Reply::NilArray;
        }
        // A snapshot makes every write after it copy something, so only a suspect gets one.
        let is_straining = |args: &&Args| keyspace::lookup(&args[0]).is_some_and(|it| it.strains);
        let is_suspect = commands.iter().filter(is_straining).count() > STRAINING_WRITES_TRUSTED;
        let mut undo = is_suspect.then(|| (self.keyspace.clone(), self.tables.ledger.clone()));
        let strain_limit = self.effects.strain + TRANSACTION_STRAIN;
        let (mut replies, mut bytes) = (Vec::with_capacity(commands.len()), 0);
        for args in commands {
            let is_spent = self.effects.strain + bytes > strain_limit;
            if is_spent && let Some(before) = undo.take() {
                (self.keyspace, self.tables.ledger) = before;
                self.effects = Effects { strain: self.effects.strain, ..Effects::default() };
                return Reply::error(TOO_COSTLY);
            }
            replies.push(if is_spent && is_read(args) {
                Reply::error(READ_SKIPPED)
            } else {
                self.run_in_transaction(args, &mut bytes)
            });
        }
        self.effects.blocked_on.clear();
        Reply::Array(replies)
    }

    /// `bytes` counts the transaction's replies.
    fn run_in_transaction(&mut self, args: &[Bytes], bytes: &mut usize) -> Reply {
        let memory_limit = self.memory_limit.saturating_add(TRANSACTION_GROWTH_BYTES);
        if self.used_bytes() > memory_limit && command_grows(args) {
            return Reply::error("OOM the transaction has grown far beyond 'maxmemory'");
        }
        let taken = self.effects.taken.iter().len();
        let reply = self.run_command(args);
        *bytes += reply.weight();
        // A pop's reply is always kept: it is no larger than the data that it removed.
        let is_kept = *bytes <= TRANSACTION_REPLY_BYTES || self.effects.taken.iter().len() > taken;
        if is_kept { reply } else { Reply::error(REPLY_TOO_LARGE) }
    }
}

fn is_read(args: &[Bytes]) -> bool {
    keyspace::lookup(&args[0]).is_some_and(|command| command.access == Access::Read)
}
