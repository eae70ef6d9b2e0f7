//! Replies that came late: a write is answered within 1.5 s, and an item whose pop was late is in the ledger.
//!
//! A busy machine breaks neither. A wait counts only for as long as its client saw an empty socket, and the
//! time for which the node was held up is taken off it.

use super::timing::ANSWER_LIMIT;
use super::{Judge, Promise};
use crate::history::{Kind, Wait};
use crate::record::{HOLD, MILLISECOND, Micros, Mode, SECOND};

/// A node knows when a request arrived only this well.
const ARRIVAL_ERROR: Micros = 100 * MILLISECOND;
/// The least patient stock client gives a command up after this long.
const LATE_AFTER: Micros = 2 * SECOND;

fn hold(mode: Mode) -> Micros {
    if mode.holds() { HOLD } else { 0 }
}

impl Judge<'_> {
    /// Only a check that runs its own nodes can see what held them up.
    pub(super) fn answer_times(&mut self) {
        let history = self.history;
        if !history.knows_faults {
            return;
        }
        let mut long = 0;
        for wait in &history.waits {
            let blocks_for = match wait.call.0.timeout() {
                Some(timeout) if timeout.is_zero() => continue,
                timeout => timeout.unwrap_or_default().as_micros() as Micros,
            };
            let limit = blocks_for + ANSWER_LIMIT.max(hold(wait.mode) + ARRIVAL_ERROR);
            let length = wait.until - wait.from;
            if length <= limit {
                continue;
            }
            long += 1;
            let held_up = self.held_up(wait);
            if length > limit + held_up {
                self.verdicts.breach(Promise::AnswerTime, || {
                    format!(
                        "{} was silent for {} ms from {:.3} s, and held up for only {} ms: {:?} got {}, line {}",
                        history.nodes[wait.node as usize].0,
                        length / MILLISECOND,
                        history.seconds(wait.from),
                        held_up / MILLISECOND,
                        wait.call.0,
                        wait.call.1,
                        wait.line
                    )
                });
            }
        }
        self.verdicts.saw(Promise::AnswerTime, long, "longer waits", 0);
    }

    fn held_up(&self, wait: &Wait) -> Micros {
        let holdups = self.history.holdups.get(&self.history.nodes[wait.node as usize].0);
        let overlap =
            |from: Micros, until| wait.until.min(until).saturating_sub(wait.from.max(from));
        holdups.into_iter().flatten().map(|it| it.length.min(overlap(it.from, it.until))).sum()
    }

    /// Some clients give a command up, keep the socket and discard the reply. So nothing excuses a missing entry.
    pub(super) fn late_pops(&mut self) {
        let history = self.history;
        let mut late = 0;
        for &(id, item) in &history.takes {
            let (op, item) = (&history.ops[id], &history.items[item]);
            let limit =
                LATE_AFTER + ARRIVAL_ERROR + hold(op.mode) + Micros::from(op.timeout_micros);
            if op.kind != Kind::Pop || op.least_wait <= limit || history.keys[op.key].end.is_none()
            {
                continue;
            }
            late += 1;
            if item.unclaimed.is_empty() {
                self.verdicts.breach(Promise::Accounted, || {
                    format!(
                        "{} came late to {}, and is not in the ledger",
                        item.name,
                        history.describe(id)
                    )
                });
            }
        }
        self.verdicts.saw(Promise::Accounted, late, "items that came late", 0);
    }
}
