//! Replies that came late: a write is answered within 1.5 s, and an item whose pop was late is in the ledger.
//!
//! A busy machine breaks neither. A wait counts only for as long as its client saw an empty socket, and the
//! time for which the node was held up is taken off it.
//!
//! A write that takes turns at held keys has 10 s in all, and still only 1.5 s at a stretch without a rival.

use std::ops::Range;

use super::timing::ANSWER_LIMIT;
use super::{Judge, Promise};
use crate::history::{Kind, Wait};
use crate::record::{HOLD, MILLISECOND, Micros, Mode, SECOND};

/// A node knows when a request arrived only this well.
const ARRIVAL_ERROR: Micros = 100 * MILLISECOND;
/// The least patient stock client gives a command up after this long.
const LATE_AFTER: Micros = 2 * SECOND;
/// The holds of a request across shards, and its place in a line, lapse this long after its last step.
const HOLDS_LAST: Micros = 700 * MILLISECOND;
const ALL_TURNS: Micros = 10 * SECOND;

/// The parts of the wait in which no rival can have kept it in line.
fn stretches_alone(wait: &Wait) -> Vec<Range<Micros>> {
    let (mut stretches, mut from) = (Vec::new(), wait.from);
    for rival in &wait.rivals {
        stretches.push(from..rival.start.min(wait.until));
        from = from.max(rival.end + HOLDS_LAST);
    }
    stretches.push(from..wait.until);
    stretches.retain(|it| !it.is_empty());
    stretches
}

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
            if wait.until - wait.from <= limit {
                continue;
            }
            long += 1;
            let whole = (wait.from..wait.until, limit.max(ALL_TURNS + ARRIVAL_ERROR));
            let mut spans = stretches_alone(wait).into_iter().map(|it| (it, limit)).chain([whole]);
            let late = spans.find(|(it, limit)| it.end - it.start > limit + self.held_up(wait, it));
            if let Some((span, _)) = late {
                let held_up = self.held_up(wait, &span);
                self.verdicts.breach(Promise::AnswerTime, || {
                    format!(
                        "{} was silent for {} ms from {:.3} s, and held up for only {} ms: {:?} got {}, line {}",
                        history.nodes[wait.node as usize].0,
                        (span.end - span.start) / MILLISECOND,
                        history.seconds(span.start),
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

    fn held_up(&self, wait: &Wait, span: &Range<Micros>) -> Micros {
        let holdups = self.history.holdups.get(&self.history.nodes[wait.node as usize].0);
        let overlap =
            |from: Micros, until| span.end.min(until).saturating_sub(span.start.max(from));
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
