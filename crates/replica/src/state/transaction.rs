//! Runs a request all or nothing: if its meter stops it, whatever it has changed is rolled back.

use keyspace::limits::cost;
use keyspace::{Excess, UndoLog};
use resp::{Args, Reply};
use wire::Watch;

use super::State;

const TOO_COSTLY: &str = "EXECABORT Transaction discarded because it takes too long to run; \
    nothing was changed, so split it into smaller ones";
const REPLY_TOO_LARGE: &str = "EXECABORT Transaction discarded because its replies are too large; \
    nothing was changed, so split it into smaller ones";

impl State {
    pub(super) fn run_transaction(&mut self, watches: &[Watch], commands: &[Args]) -> Reply {
        let outcome = self.all_or_nothing(true, |state| {
            if watches.iter().any(|watch| state.has_changed(watch)) {
                return Reply::NilArray;
            }
            let mut replies = Vec::with_capacity(commands.len());
            for args in commands {
                if !state.effects.meter.charge(2 * cost::ARGUMENT) {
                    break;
                }
                replies.push(state.run_command(args));
            }
            // Nothing blocks in a transaction.
            state.effects.blocked_on.clear();
            Reply::Array(replies)
        });
        outcome.unwrap_or_else(|excess| match excess {
            Excess::Work => Reply::error(TOO_COSTLY),
            Excess::Reply => Reply::error(REPLY_TOO_LARGE),
            Excess::Memory => excess.reply(),
        })
    }

    /// Returns the reply of `run`, or the reason why the meter stopped it and it changed nothing.
    ///
    /// Unless `is_undoable`, `run` must be one command, which the meter can stop only before its
    /// first change. That spares ordinary commands the undo log.
    #[inline]
    pub(super) fn all_or_nothing(
        &mut self,
        is_undoable: bool,
        run: impl FnOnce(&mut State) -> Reply,
    ) -> Result<Reply, Excess> {
        if is_undoable {
            self.effects.undo = Some(UndoLog::default());
            self.effects.unshared_string = None;
        }
        let ready = self.effects.ready.len();
        let reply = run(self);
        let verdict = self.effects.meter.check();
        if is_undoable {
            self.close_undo_log(verdict.is_err());
        }
        if verdict.is_err() {
            self.effects.taken.clear();
            self.effects.blocked_on.clear();
            self.effects.ready.truncate(ready);
        }
        verdict.map(|()| reply)
    }

    /// Call this before a command changes the ledger, which may change `WB.ONCE` records too.
    pub(super) fn prepare_ledger_change(&mut self) {
        if self.effects.undo.is_none() {
            self.effects.meter.commit();
        } else if self.tables_before.is_none() {
            self.tables_before = Some((self.tables.ledger.clone(), self.tables.once.clone()));
        }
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

    /// Also true once the meter is exhausted, when the answer no longer matters.
    fn has_changed(&self, watch: &Watch) -> bool {
        !self.effects.meter.charge(cost::LOOKUP + 2 * watch.key.len())
            || !self.owns(&watch.key)
            || self.keyspace.stamp(&watch.key, self.tables.stamp) > watch.stamp
    }
}
