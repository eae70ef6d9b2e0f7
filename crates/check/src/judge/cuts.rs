//! What a region does while it cannot reach a majority.

use super::{Judge, Promise};
use crate::history::Op;
use crate::record::{Mode, SECOND, Window};

impl Judge<'_> {
    pub(super) fn cuts(&mut self) {
        let history = self.history;
        let cuts: Vec<_> = history.faults.iter().filter(|cut| !cut.isolated.is_empty()).collect();
        let (mut writes, mut kept, mut read_only, mut newcomers, mut held) = (0, 0, 0, 0, 0);
        for cut in &cuts {
            let is_inside = |(_, op): &(usize, &Op)| {
                // Later attempts under WB.ONCE may have gone to other nodes.
                (cut.from + self.slack..cut.until).contains(&op.sent)
                    && cut.isolated.contains(history.region(op))
                    && !op.is_once
            };
            let inside: Vec<_> = history.ops.iter().enumerate().filter(is_inside).collect();
            let mut answered = [false; 2];
            for &(id, op) in &inside {
                let is_done = op.is_done() && op.answered + self.slack < cut.until;
                let is_new = op.opened > cut.from + self.slack;
                let describe =
                    || format!("{} during {} {}", history.describe(id), cut.kind, cut.target);
                match (op.writes(), op.mode, is_new) {
                    (true, ..) => {
                        writes += 1;
                        held += usize::from(op.mode == Mode::Held && op.is_done());
                        if is_done {
                            self.verdicts.breach(Promise::Minority, describe);
                        }
                    }
                    (_, Mode::ReadOnly, true) if is_done => {
                        read_only += 1;
                        answered[1] = true;
                    }
                    (_, Mode::ReadOnly, true) => {}
                    (_, Mode::Linearizable, _) | (_, _, true) => {
                        newcomers += 1;
                        if is_done {
                            self.verdicts.breach(Promise::CutOffReads, describe);
                        }
                    }
                    _ if is_done => {
                        kept += 1;
                        answered[0] = true;
                    }
                    _ => {}
                }
            }
            self.refused_all(cut, &inside, answered);
        }
        if !cuts.is_empty() {
            self.verdicts.saw(Promise::Minority, writes, "writes tried without a majority", 5);
            self.verdicts.saw(Promise::Minority, held, "held and applied after the heal", 0);
            self.verdicts.saw(Promise::CutOffReads, kept, "reads on open connections", 1);
            self.verdicts.saw(Promise::CutOffReads, read_only, "on new READONLY ones", 1);
            self.verdicts.saw(Promise::CutOffReads, newcomers, "that had to wait or fail", 1);
        }
    }

    /// Any one read may have to be refused. But if a cut that is the only fault stops all reads of
    /// open connections, or of new `READONLY` ones, the promise is empty.
    fn refused_all(&mut self, cut: &Window, inside: &[(usize, &Op)], answered: [bool; 2]) {
        let overlaps =
            |other: &&Window| other.began < cut.ended && cut.began < other.ended + SECOND;
        if self.history.faults.iter().filter(overlaps).count() > 1 {
            return;
        }
        let is_open = |op: &Op| op.opened < cut.began && op.mode != Mode::Linearizable;
        let is_read_only = |op: &Op| op.opened > cut.from && op.mode == Mode::ReadOnly;
        for (name, answered) in ["open", "READONLY"].into_iter().zip(answered) {
            let is_of_kind = |op| if name == "open" { is_open(op) } else { is_read_only(op) };
            let failed = inside.iter().filter(|(_, op)| !op.writes() && !op.is_done());
            let refused = failed.filter(|(_, op)| is_of_kind(op)).count();
            if !answered && refused >= 5 {
                self.verdicts.breach(Promise::CutOffReads, || {
                    format!(
                        "{} {} failed all {refused} reads of {name} connections",
                        cut.kind, cut.target
                    )
                });
            }
        }
    }
}
