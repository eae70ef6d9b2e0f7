//! The judge: a pure function from a history to a verdict on each promise.
//!
//! A general search for a serial order gives up at a handful of overlapping pops. The clients'
//! data is shaped so that none is needed, and every check here is a sort and a sweep:
//!
//! - `versions`: each counter and log by itself, whose replies give the order of its writes.
//! - `queues`: each item by name, and the four ways in which a queue can fail to be linearizable.
//! - `order`: all keys together, as one graph of what must precede what.
//! - `real_time`: which operations must follow the answers that came before they were sent.
//! - `pipelines`, `cuts`, `waits` and `lateness`: what is promised about failures.
//! - `stories`: what needs keys of its own, such as expiry, `SCAN` and `messages`. Only `small_keys` searches.
//!
//! A breach is reported only if no reading of the unanswered commands could excuse it.

mod across;
mod cuts;
mod lateness;
mod messages;
mod order;
mod pipelines;
mod queues;
mod real_time;
mod returns;
mod search;
mod small_keys;
mod stories;
pub mod timing;
mod verdict;
mod versions;
mod waits;

pub use queues::Tally;
pub use verdict::{Evidence, Promise, Status, Verdict, Verdicts};

use self::real_time::RealTime;
use crate::history::{History, Kind, Oddity, Op, OpId, Outcome};
use crate::keys;
use crate::record::{MILLISECOND, Micros, Plot, Window};

/// Servers count lives and timeouts in whole milliseconds.
const ROUNDING: Micros = 2 * MILLISECOND;

pub(crate) const FINAL_READS: &str = "final reads";

pub struct Judgement {
    pub verdicts: Verdicts,
    pub tally: Tally,
}

struct Judge<'a> {
    history: &'a History,
    /// How far apart the recorders' clocks may be.
    slack: Micros,
    real_time: RealTime<'a>,
    /// For each item, the pop or move that returned it.
    takers: Vec<Option<OpId>>,
    verdicts: Verdicts,
}

/// `slack` is how far apart the recorders' clocks may be.
pub fn judge(history: &History, slack: Micros) -> Judgement {
    let takers = vec![None; history.items.len()];
    let real_time = RealTime::new(history, slack);
    let mut judge = Judge { history, slack, real_time, takers, verdicts: Verdicts::new() };
    judge.oddities();
    let tally = judge.queues();
    let versions = judge.versions();
    judge.order(&versions);
    judge.pipelines();
    judge.cuts();
    judge.blocking_pops();
    judge.holds();
    judge.late_pops();
    judge.coverage();
    if history.stories.iter().any(|(story, _)| story.plot == Plot::Flush) {
        // Such a run has nothing but stories, and is not meant to test the rest.
        for verdict in &mut judge.verdicts.0 {
            verdict.evidence.retain(|seen| verdict.promise == Promise::Recovery && seen.count > 0);
        }
    }
    judge.stories();
    judge.answer_times();
    Judgement { verdicts: judge.verdicts, tally }
}

impl Judge<'_> {
    /// Whether an operation took effect, if the record shows that.
    fn took_effect(&self, op: &Op) -> Option<bool> {
        match (op.outcome, op.item) {
            (Outcome::Done, _) => Some(true),
            (Outcome::Refused | Outcome::Full, _) => Some(false),
            (Outcome::Unknown, Some(id)) if op.kind != Kind::Finish => {
                let item = &self.history.items[id as usize];
                let is_seen = self.takers[id as usize].is_some()
                    || !item.listed.is_empty()
                    || !item.unclaimed.is_empty();
                (is_seen || self.history.keys[item.key].end.is_some()).then_some(is_seen)
            }
            (Outcome::Unknown, _) => None,
        }
    }

    /// Whether such a fault may have had an effect between the two times.
    fn overlaps(&self, from: Micros, until: Micros, matches: impl Fn(&Window) -> bool) -> bool {
        self.history.faults.iter().any(|it| it.began <= until && from <= it.ended && matches(it))
    }

    fn count(&self, matches: impl Fn(&Op) -> bool) -> usize {
        self.history.ops.iter().filter(|op| matches(op)).count()
    }

    fn oddities(&mut self) {
        let history = self.history;
        for (oddity, text) in &history.oddities {
            let promise = match oddity {
                Oddity::Reply => Promise::Errors,
                Oddity::Transaction => Promise::Atomic,
                Oddity::Once => Promise::Once,
                Oddity::Vanished => Promise::Saved,
                Oddity::Ledger => Promise::Ledger,
                Oddity::Incident => Promise::Recovery,
            };
            self.verdicts.breach(promise, || text.clone());
        }
        for (id, op) in history.ops.iter().enumerate() {
            // Under WB.ONCE even a pop adds data: its reply.
            let adds_nothing =
                matches!(op.kind, Kind::Pop | Kind::Finish | Kind::Read) && !op.is_once;
            if op.outcome == Outcome::Full && adds_nothing {
                let describe =
                    || format!("{} was refused for lack of memory", history.describe(id));
                self.verdicts.breach(Promise::Errors, describe);
            }
        }
        self.verdicts.saw(Promise::Atomic, history.twins_compared, "looks at twins", 10);
        self.verdicts.saw(Promise::Atomic, history.watches_passed, "commits under WATCH", 1);
        self.verdicts.saw(Promise::Once, history.once_repeats, "repeated replies", 3);
        if history.direct_calls > 0 {
            self.verdicts.saw(
                Promise::Errors,
                history.direct_calls,
                "calls on the direct route",
                1,
            );
        }
        let with =
            |outcome| self.count(|op| op.writes() && op.verb != "MULTI" && op.outcome == outcome);
        let counts = [Outcome::Refused, Outcome::Full, Outcome::Unknown].map(with);
        for (count, what) in counts.into_iter().zip(["writes refused", "OOM", "in doubt"]) {
            self.verdicts.saw(Promise::Errors, count, what, 0);
        }
    }

    /// A cluster that refused everything would break no promise above.
    fn coverage(&mut self) {
        let history = self.history;
        let unread = history
            .keys
            .iter()
            .filter(|key| key.end.is_none() && !keys::is_fuse(&key.name))
            .count();
        let complete = if unread == 0 { history.final_reads } else { 0 };
        for promise in [Promise::Saved, Promise::Accounted, Promise::Recovery] {
            self.verdicts.saw(promise, complete, FINAL_READS, 1);
        }
        let done = |op: &Op| op.writes() && op.is_done();
        let regions = history.regions().into_iter();
        let least = regions.map(|region| self.count(|op| done(op) && history.region(op) == region));
        let least = least.min().unwrap_or(0);
        self.verdicts.saw(Promise::Saved, least, "writes in the quietest region", 50);
        if !history.moved.is_empty() {
            self.verdicts.saw(Promise::Saved, history.arrivals, "moves of a slot with keys", 1);
        }
        if let Some(last) = history.faults.iter().map(|fault| fault.ended).max() {
            let after = self.count(|op| done(op) && op.answered > last);
            self.verdicts.saw(Promise::Recovery, history.faults.len(), "faults", 1);
            self.verdicts.saw(Promise::Recovery, after, "writes after the last", 10);
        }
    }
}

/// Answers "of the operations that had ended by then, which has the highest value?".
struct Highest<T>(Vec<(Micros, T, OpId)>);

impl<T: Copy + Ord> Highest<T> {
    /// Takes each operation's end, value and id.
    fn new(entries: impl Iterator<Item = (Micros, T, OpId)>) -> Self {
        let mut entries: Vec<_> = entries.collect();
        entries.sort_unstable();
        let mut best = None;
        entries.retain(|&(_, value, _)| {
            let is_better = Some(value) > best;
            best = best.max(Some(value));
            is_better
        });
        Highest(entries)
    }

    fn before(&self, time: Micros) -> Option<(T, OpId)> {
        let count = self.0.partition_point(|&(end, ..)| end < time);
        self.0[..count].last().map(|&(_, value, op)| (value, op))
    }
}
