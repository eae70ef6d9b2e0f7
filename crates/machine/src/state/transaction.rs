//! Runs a request all or nothing: if its meter stops it, whatever it has changed is rolled back.

use keyspace::limits::cost;
use keyspace::{Excess, UndoLog};
use resp::{Args, Reply};
use wire::Watch;

use super::State;
use crate::Rule;

const TOO_COSTLY: &str = "EXECABORT Transaction discarded because it takes too long to run; \
    nothing was changed, so split it into smaller ones";
const REPLY_TOO_LARGE: &str = "EXECABORT Transaction discarded because its replies are too large; \
    nothing was changed, so split it into smaller ones";

/// A request that has begun. It must be passed to [`State::finish`].
#[must_use]
pub(super) struct Attempt {
    /// How many lists were ready for their waiters before it.
    ready: usize,
    published: usize,
}

impl State {
    pub(super) fn run_transaction(&mut self, watches: &[Watch], commands: &[Args]) -> Reply {
        let attempt = self.begin(true);
        let may_run = !watches.iter().any(|watch| self.has_changed(watch));
        self.effects.removals = Some(Box::default());
        let reply = if may_run { self.run_commands(commands) } else { Reply::NilArray };
        self.take_returned_items(&reply);
        match self.finish(attempt) {
            Ok(()) => reply,
            Err(Excess::Work | Excess::Script) => Reply::error(TOO_COSTLY),
            Err(Excess::Reply) => Reply::error(REPLY_TOO_LARGE),
            Err(Excess::Memory) => Excess::Memory.reply(),
        }
    }

    /// Call this when a script or transaction has its reply, and before [`State::finish`]. It finds
    /// the items that need receipts.
    #[inline(never)]
    pub(super) fn take_returned_items(&mut self, reply: &Reply) {
        let mut removals = self.effects.removals.take().expect("it was opened for this request");
        if !self.rules.keeps(Rule::MovedItemsGetNoReceipt) {
            removals.forget_stores();
        }
        if self.rules.keeps(Rule::ReturnedItemsGetReceipts) {
            removals.returned_in(reply, &self.effects.meter, &mut self.effects.taken);
        }
    }

    /// Begins a request. Unless `is_undoable`, no undo log is kept, which makes ordinary commands
    /// cheaper. The request must then be a single command, since the meter stops one of those only
    /// before its first change.
    #[inline]
    pub(super) fn begin(&mut self, is_undoable: bool) -> Attempt {
        if is_undoable {
            self.effects.undo = Some(UndoLog::default());
            self.effects.unshared_string = None;
        }
        Attempt { ready: self.effects.ready.len(), published: self.effects.published.len() }
    }

    /// Fails if the meter has stopped the request, and then leaves nothing of it changed.
    #[inline]
    pub(super) fn finish(&mut self, attempt: Attempt) -> Result<(), Excess> {
        let verdict = self.effects.meter.check();
        if self.effects.undo.is_some() {
            self.close_undo_log(verdict.is_err());
        }
        if verdict.is_err() {
            self.effects.taken.clear();
            self.effects.blocked_on.clear();
            self.effects.ready.truncate(attempt.ready);
            self.effects.published.truncate(attempt.published);
        }
        verdict
    }

    /// Call this before a command changes the ledger, which may change `WB.ONCE` records too.
    pub(super) fn prepare_ledger_change(&mut self) {
        if self.effects.undo.is_none() {
            self.effects.meter.commit();
        } else if self.tables_before.is_none() {
            self.tables_before = Some((self.tables.ledger.clone(), self.tables.once.clone()));
        }
    }

    fn run_commands(&mut self, commands: &[Args]) -> Reply {
        let mut replies = Vec::with_capacity(commands.len());
        for args in commands {
            if !self.effects.meter.charge(2 * cost::ARGUMENT) {
                break;
            }
            replies.push(self.run_command(args));
        }
        // Nothing blocks in a transaction.
        self.effects.blocked_on.clear();
        Reply::Array(replies)
    }

    fn close_undo_log(&mut self, must_roll_back: bool) {
        let undo = self.effects.undo.take().expect("it was opened for this request");
        let tables_before = self.tables_before.take();
        if must_roll_back {
            undo.roll_back(&mut self.keyspace);
            if let Some((ledger, once)) = tables_before {
                self.tables.ledger = ledger;
                self.tables.once = once;
            }
        }
    }

    /// Whether a watched key has changed. This is also true once the meter is exhausted, when the
    /// answer no longer matters.
    ///
    /// A stamp can also fall, if the shard has been restored from a backup since the `WATCH`.
    fn has_changed(&self, watch: &Watch) -> bool {
        let database = self.effects.database;
        !self.effects.meter.charge(cost::LOOKUP + 2 * watch.key.len())
            || !self.owns(database, &watch.key)
            || self.keyspace.stamp(&database.qualify(&watch.key), self.tables.stamp) != watch.stamp
    }
}
