//! The rules for `MOVED` that one pipeline's replies can break.
//!
//! A redirected command is not an operation: its repeat at the other node is. If the first had been
//! applied too, the other verdicts would find a write that was made twice.

use rustc_hash::FxHashSet;

use super::{History, Oddity, Outcome};
use crate::record::{Ask, Batch, Call, Via};

impl History {
    /// `is_watching` says that the batch's transaction follows a `WATCH`.
    pub(super) fn judge_redirects(&mut self, batch: &Batch, line: u32, is_watching: bool) {
        let (mut moved_shards, mut failed_slots) = (FxHashSet::default(), FxHashSet::default());
        for Call(ask, got, _) in &batch.calls {
            let slot = ask.first_key().map(|key| cluster::slot_of(key.as_bytes()));
            let shard = slot.map(|slot| self.shard_of(slot));
            let may_have_moved = slot.is_some_and(|slot| self.moved.contains(slot));
            let is_write = matches!(ask, Ask::Write(_) | Ask::Transaction { .. } | Ask::Once(..));
            let mut report = |oddity, why: &str| {
                self.oddities.push((oddity, format!("{ask:?} got {got:?} {why}, line {line}")));
            };
            if got.redirect().is_none() {
                if got.is_success() && moved_shards.contains(&shard) {
                    report(Oddity::Pipeline, "behind a redirected command of its shard");
                }
                if is_write && matches!(got.outcome(), Some(Outcome::Refused | Outcome::Unknown)) {
                    failed_slots.insert(slot);
                }
                continue;
            }
            let is_first = self.memory.redirected.insert((batch.client, batch.node, batch.opened));
            match (batch.via, ask) {
                (Via::Gateway, _) => report(Oddity::Reply, "on the plain address"),
                (Via::Redirect, _) if !may_have_moved => {
                    report(Oddity::Reply, "from the node that it was sent to")
                }
                (_, Ask::Once(..)) if is_first => {
                    report(Oddity::Reply, "under WB.ONCE, with no redirect ahead of it")
                }
                (_, Ask::Transaction { .. }) if is_watching => report(Oddity::Reply, "after WATCH"),
                _ if is_write && failed_slots.contains(&slot) => {
                    report(Oddity::Pipeline, "behind a failed write to its slot");
                }
                _ => {}
            }
            moved_shards.insert(shard);
            self.redirects += 1;
        }
    }
}
