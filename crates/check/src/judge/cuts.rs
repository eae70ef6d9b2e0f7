//! What a region does while it cannot reach a majority.

use super::{Judge, Promise};
use crate::history::{Op, OpId};
use crate::record::{Micros, Mode, SECOND, Window};

/// What a region has heard before a cut can keep its reads linearizable for a head start more. For as long it lets a
/// pair commit, under `commit = "nearest"`.
const LAST_WORD: Micros = SECOND;

impl Judge<'_> {
    pub(super) fn cuts(&mut self) {
        let history = self.history;
        let cuts: Vec<_> = history.faults.iter().filter(|cut| !cut.isolated.is_empty()).collect();
        let (mut writes, mut held, mut read_only, mut refused) = (0, 0, 0, 0);
        for cut in &cuts {
            let is_inside = |(_, op): &(OpId, &Op)| {
                // Later attempts under WB.ONCE may have gone to other nodes.
                (cut.from + self.slack..cut.until).contains(&op.sent)
                    && cut.isolated.contains(history.region(op))
                    && !op.is_once
            };
            let inside: Vec<_> = history.ops.iter().enumerate().filter(is_inside).collect();
            for &(id, op) in &inside {
                let is_done = op.is_done() && op.answered + self.slack < cut.until;
                let describe =
                    || format!("{} during {} {}", history.describe(id), cut.kind, cut.target);
                if op.writes() {
                    writes += 1;
                    held += usize::from(op.mode.holds() && op.is_done());
                    let is_of_pair =
                        cut.leaves_pairs && op.sent <= cut.from + self.slack + LAST_WORD;
                    if is_done && !is_of_pair && !self.is_last_read(op, cut.from) {
                        self.verdicts.breach(Promise::Minority, describe);
                    }
                } else if op.mode == Mode::ReadOnly {
                    read_only += usize::from(is_done);
                } else if !cut.is_outbound && op.sent > cut.from + self.slack + LAST_WORD {
                    refused += 1;
                    if is_done {
                        self.verdicts.breach(Promise::CutOffReads, describe);
                    }
                }
            }
            self.read_only_reads_on(cut, &inside);
        }
        for (index, cut) in cuts.iter().enumerate() {
            cuts[..index].iter().for_each(|other| self.two_cuts(cut, other));
        }
        if !cuts.is_empty() {
            let is_telling =
                |cut: &&Window| !cut.is_outbound && cut.until > cut.from + 2 * LAST_WORD;
            let needed = usize::from(cuts.iter().any(is_telling));
            self.verdicts.saw(Promise::Minority, writes, "writes tried without a majority", 5);
            self.verdicts.saw(Promise::Minority, held, "held and applied after the heal", 0);
            // In a short cut, every read may wait for the heal. Then there is nothing to judge.
            if read_only == 0 && cuts.iter().all(|cut| cut.until <= cut.from + 2 * LAST_WORD) {
                return;
            }
            self.verdicts.saw(Promise::CutOffReads, read_only, "reads under READONLY", 1);
            self.verdicts.saw(Promise::CutOffReads, refused, "that had to wait or fail", needed);
        }
    }

    /// Whether it changed nothing, and came so soon after a cut that a read could be answered too.
    fn is_last_read(&self, op: &Op, cut_at: Micros) -> bool {
        op.is_idle() && op.sent <= cut_at + self.slack + LAST_WORD
    }

    /// While two of four regions are each cut off, the other two are no majority either.
    fn two_cuts(&mut self, cut: &Window, other: &Window) {
        let history = self.history;
        let (from, until) = (cut.from.max(other.from) + self.slack, cut.until.min(other.until));
        let has_fifth = cut.has_log_only || history.regions().len() > 4;
        if from >= until || cut.isolated == other.isolated || has_fifth {
            return;
        }
        for (id, op) in history.ops.iter().enumerate() {
            let is_inside = from <= op.sent && op.answered + self.slack < until;
            if is_inside
                && op.writes()
                && op.is_done()
                && !op.is_once
                && !self.is_last_read(op, from - self.slack)
            {
                self.verdicts.breach(Promise::Minority, || {
                    format!(
                        "{} while {} and {} were cut off",
                        history.describe(id),
                        cut.target,
                        other.target
                    )
                });
            }
        }
    }

    /// Any one read may have to be refused. But if a cut that is the only fault stops all reads of
    /// new `READONLY` connections, the promise is empty.
    fn read_only_reads_on(&mut self, cut: &Window, inside: &[(OpId, &Op)]) {
        let overlaps =
            |other: &&Window| other.began < cut.ended && cut.began < other.ended + SECOND;
        if self.history.faults.iter().filter(overlaps).count() > 1 {
            return;
        }
        let is_new = |op: &&Op| !op.writes() && op.mode == Mode::ReadOnly && op.opened > cut.from;
        let reads = || inside.iter().map(|&(_, op)| op).filter(is_new);
        let refused = reads().filter(|op| !op.is_done()).count();
        if refused >= 5 && !reads().any(|op| op.is_done() && op.answered < cut.until) {
            self.verdicts.breach(Promise::CutOffReads, || {
                format!("{} {} failed all {refused} READONLY reads", cut.kind, cut.target)
            });
        }
    }
}
