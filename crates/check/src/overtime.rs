//! On a busy machine, the clients of a short run can do too little for a verdict. They then go on until they have
//! done enough. All that they do meanwhile is judged too, and no verdict needs less.

use std::time::{Duration, Instant};

use anyhow::Result;
use lab::system::Interrupt;

use crate::history::History;
use crate::judge::{FINAL_READS, Promise, Verdicts, judge};
use crate::record::{Entry, Recorder};
use crate::remote::wait_until;

/// A cluster that cannot give the evidence in this time leaves its verdicts untested.
const LIMIT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Call it while the clients still run, once the run's time is up and its faults have ended.
pub fn wait_for_evidence(recorder: &Recorder, interrupt: &Interrupt) -> Result<()> {
    let (began, mut wanted) = (Instant::now(), None);
    while recorder.is_readable() && began.elapsed() < LIMIT && !interrupt.is_raised() {
        let mut history = History::default();
        recorder.read_so_far(|entry, line| history.add(entry, line))?;
        let Some(what) = awaited(&judge(&history, 0).verdicts) else { break };
        wanted = Some(what);
        wait_until(Instant::now() + LOOK_EVERY, interrupt);
    }
    if let Some(what) = wanted {
        let note = format!(
            "The clients went on for {} s more, for \"{what}\".",
            began.elapsed().as_secs()
        );
        recorder.add(&Entry::Note(note));
    }
    Ok(())
}

/// Some evidence that is short, and that more time can give.
fn awaited(verdicts: &Verdicts) -> Option<&'static str> {
    let all = verdicts.0.iter().flat_map(|it| it.evidence.iter().map(|seen| (it.promise, seen)));
    // Pushes are accounted for by the final reads, which come only after the clients have stopped.
    let so_far =
        all.filter(|(promise, seen)| *promise != Promise::Accounted && seen.what != FINAL_READS);
    let short = Vec::from_iter(so_far.filter(|(_, seen)| seen.count < seen.needed));
    // No later call shows what a cut did. And a cluster that is slow to recover gets no more time for that.
    let is_too_late =
        |promise| matches!(promise, Promise::Minority | Promise::CutOffReads | Promise::Recovery);
    short.first().filter(|_| !short.iter().any(|it| is_too_late(it.0))).map(|it| it.1.what)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::{Evidence, Verdict};

    fn awaited_with(short: &[(Promise, &'static str)]) -> Option<&'static str> {
        let verdict = |&(promise, what): &(Promise, &'static str)| {
            let evidence = [(0, what), (1, "enough")];
            let evidence = evidence.map(|(count, what)| Evidence { what, count, needed: 1 });
            Verdict { promise, breaches: 0, examples: Vec::new(), evidence: evidence.into() }
        };
        awaited(&Verdicts(short.iter().map(verdict).collect()))
    }

    #[test]
    fn clients_go_on_only_for_evidence_that_they_can_still_give() {
        let (unread, commits) = ((Promise::Recovery, FINAL_READS), (Promise::Atomic, "commits"));
        assert_eq!(awaited_with(&[unread, (Promise::Accounted, "pushes")]), None);
        assert_eq!(awaited_with(&[unread, commits]), Some("commits"));
        assert_eq!(awaited_with(&[commits, (Promise::Recovery, "writes after the last")]), None);
        assert_eq!(awaited_with(&[commits, (Promise::CutOffReads, "reads")]), None);
    }
}
