//! The stories: each is a few commands on keys of its own, and is judged by itself.

use rustc_hash::{FxHashMap, FxHashSet};

use super::real_time::AFTERMATH;
use super::search::has_order;
use super::{Judge, Promise, ROUNDING, across, small_keys};
use crate::Kind;
use crate::history::Outcome;
use crate::record::{
    Answer, Batch, Call, MILLISECOND, Micros, Plot, SECOND, Story, Via, Window, WrongClocks,
};

/// How long after its error a `FLUSHALL` in doubt may still run. The documents set no limit, but
/// without one the first such flush would excuse every later loss.
const DOUBT_LIMIT: Micros = 20 * SECOND;

/// A life can be longer by a nudge of the clocks, and by the hand-over too if its slot then moves.
const LONGEST_NUDGE: Micros = 500 * MILLISECOND;

/// A life can be this much longer for a leap of order time.
const LONGEST_LEAP: Micros = 2 * SECOND;

/// One command of a story.
pub(super) struct Step<'a> {
    /// Its words, without `WB.ONCE` and its id.
    pub words: Vec<String>,
    pub got: &'a Answer,
    pub sent: Micros,
    pub answered: Micros,
    is_once: bool,
    batch: &'a Batch,
}

impl<'a> Step<'a> {
    fn all(story: &'a Story) -> Vec<Step<'a>> {
        let step = |batch: &'a Batch, Call(ask, got, answered): &'a Call| {
            let mut words = Vec::from_iter(ask.commands().join(" ").split(' ').map(String::from));
            let is_once = words[0] == "WB.ONCE";
            words.drain(..if is_once { 2 } else { 0 });
            Step { words, got, sent: batch.sent, answered: *answered, is_once, batch }
        };
        story
            .batches
            .iter()
            .flat_map(|it| it.calls.iter().map(move |call| step(it, call)))
            .collect()
    }

    pub fn is(&self, verb: &str) -> bool {
        self.words[0] == verb
    }

    pub fn is_done(&self) -> bool {
        self.got.is_success() || self.lacks_source()
    }

    /// That error is a `RENAME`'s answer, and no failure.
    fn lacks_source(&self) -> bool {
        self.is("RENAME") && matches!(self.got, Answer::Error(text) if text == history::NO_SUCH_KEY)
    }

    pub fn is_refused(&self) -> bool {
        self.got.is_refusal()
    }

    fn is_revoked(&self) -> bool {
        self.is_once && self.got.code() == Some("ERR") && self.got.to_string().contains("requeued")
    }

    /// When a `FLUSHALL` can no longer take effect.
    fn over_by(&self) -> Micros {
        self.answered + if self.is_done() { 0 } else { DOUBT_LIMIT }
    }

    fn connection(&self) -> (u32, u32, Micros) {
        (self.batch.client, self.batch.node, self.batch.opened)
    }
}

/// What one story shows.
#[derive(Default)]
pub(super) struct Findings {
    /// How many times it put its promise to the test.
    evidence: usize,
    breaches: Vec<(Promise, String)>,
}

impl Findings {
    pub fn test(&mut self, is_broken: bool, promise: Promise, what: impl Into<String>) {
        self.evidence += 1;
        self.breaches.extend(is_broken.then(|| (promise, what.into())));
    }
}

impl Judge<'_> {
    pub(super) fn stories(&mut self) {
        let history = self.history;
        let all = Vec::from_iter(history.stories.iter().map(|(story, _)| Step::all(story)));
        let flushes = all.iter().flatten().filter(|it| it.is("FLUSHALL") && !it.is_refused());
        let (flushes, mut evidence) = (Vec::from_iter(flushes), Vec::new());
        for ((story, line), steps) in history.stories.iter().zip(&all) {
            let mut found = Findings::default();
            // Someone else's cluster may hold too many keys for a scan to end.
            let needed = usize::from(history.knows_faults);
            let tested = match story.plot {
                Plot::SmallKey => {
                    small_key(steps, &flushes, &mut found);
                    (Promise::Linearizable, "small keys searched", needed)
                }
                Plot::Across => {
                    across::judge(steps, &mut found);
                    (Promise::Atomic, "searches and watches across shards", needed)
                }
                Plot::Expiry => {
                    self.expiry(steps, &mut found);
                    (Promise::Expiry, "reads of expiring keys", needed)
                }
                Plot::Scan { walks } => {
                    self.scan(steps, walks, &mut found);
                    (Promise::Scan, "whole scans", needed)
                }
                Plot::LatePop => {
                    late_pop(steps, &mut found);
                    (Promise::Pipelines, "pops in doubt with a write behind them", 0)
                }
                Plot::LostPop => {
                    lost_pop(steps, &mut found);
                    (Promise::Ledger, "items requeued or dropped", 0)
                }
                Plot::Messages => {
                    self.messages(steps, &mut found);
                    (Promise::Messages, "messages delivered", needed)
                }
                Plot::Flush => {
                    flush(steps, &flushes, &mut found);
                    (Promise::Flush, "keys set beside a FLUSHALL", needed)
                }
                Plot::Ballast => (Promise::Errors, "", 0),
            };
            evidence.extend((story.plot != Plot::Ballast).then_some((tested, found.evidence)));
            errors(steps, &mut found);
            for (promise, what) in found.breaches {
                self.verdicts.breach(promise, || format!("{what}, in the story on line {line}"));
            }
        }
        evidence.sort();
        for same in evidence.chunk_by(|a, b| a.0 == b.0) {
            let (promise, what, needed) = same[0].0;
            self.verdicts.saw(promise, same.iter().map(|it| it.1).sum(), what, needed);
        }
    }

    /// The promise holds unless nodes start by wrong wall clocks.
    /// If those are a minority, a key may go late, but never early.
    fn expiry(&self, steps: &[Step], found: &mut Findings) {
        let Some(set) = steps.iter().find(|it| it.is("SET") && it.is_done()) else { return };
        let life = set.words.get(4).and_then(|ms| ms.parse().ok()).unwrap_or(0) * MILLISECOND;
        let (slack, mut is_gone) = (ROUNDING + self.slack, false);
        let has_moved = self.history.moved.contains(cluster::slot_of(set.words[1].as_bytes()));
        let after_nudge = if has_moved { LONGEST_LEAP } else { LONGEST_NUDGE };
        for read in steps.iter().filter(|it| it.is("GET") && it.is_done()) {
            let is_there = *read.got != Answer::Nil;
            let error = match is_there {
                true => read.sent.saturating_sub(set.answered + life),
                false => (set.sent + life).saturating_sub(read.answered),
            };
            let (key, ms) = (&set.words[1], error / MILLISECOND);
            let what = match (is_there, is_gone) {
                (true, true) => format!("{key} came back"),
                (true, false) => format!("{key} was read {ms} ms after its time"),
                (false, false) => format!("{key} went {ms} ms before its time"),
                (false, true) => continue,
            };
            let is_nudge = |it: &Window| it.kind == Kind::ClockNudge.name();
            let is_excuse = |it: &Window| match it.wrong_clocks {
                Some(WrongClocks::Majority) => true,
                Some(WrongClocks::Minority(_)) => is_there && !is_nudge(it),
                None => false,
            };
            // Order time may leap while all clocks disagree, or as one is nudged.
            let slows = |it: &Window| it.kind == Kind::ClockAll.name();
            let since = set.sent.saturating_sub(AFTERMATH);
            let is_within =
                |limit: Micros| error <= limit + slack + self.outages(set.sent, read.answered);
            let may_be_late = self.overlaps(since, read.answered, slows) && is_within(LONGEST_LEAP)
                || self.overlaps(since, set.answered, is_nudge) && is_within(after_nudge);
            let is_excused =
                self.overlaps(set.sent, read.answered, is_excuse) || is_there && may_be_late;
            let is_untimely = error > slack && !is_excused;
            found.test(is_untimely || is_there && is_gone, Promise::Expiry, what);
            is_gone |= !is_there;
        }
    }

    /// How long the faults between two times may have stopped commits. Wrong clocks can leave that time unmeasured.
    fn outages(&self, from: Micros, until: Micros) -> Micros {
        let others = self.history.faults.iter().filter(|it| !it.kind.starts_with("clock"));
        others.map(|it| until.min(it.ended + AFTERMATH).saturating_sub(from.max(it.began))).sum()
    }

    fn scan(&self, steps: &[Step], walks: usize, found: &mut Findings) {
        let pages = Vec::from_iter(steps.iter().filter(|it| it.is("SCAN") && it.is_done()));
        let is_last = |page: &&&Step| page.got.items().first().and_then(Answer::number) == Some(0);
        if pages.is_empty() || pages.iter().filter(is_last).count() < walks {
            return;
        }
        let mut returned: FxHashMap<String, usize> = FxHashMap::default();
        for key in pages.iter().flat_map(|page| small_keys::words_of(page.got).into_iter().skip(1))
        {
            *returned.entry(key).or_default() += 1;
        }
        // On the cluster address, a key comes from its home and from each of that node's stand-ins.
        let masters =
            pages.iter().filter(|it| it.batch.via != Via::Gateway).map(|it| it.batch.node);
        let most = std::collections::BTreeSet::from_iter(masters).len().max(1);
        let is_wrong = |set: &&Step| returned.get(&set.words[1]).is_none_or(|&times| times > most);
        let wrong = steps.iter().filter(|it| it.is("SET") && it.is_done()).filter(is_wrong).count();
        found.test(
            wrong > 0,
            Promise::Scan,
            format!("{wrong} keys were missed, or returned too often"),
        );
    }
}

fn errors(steps: &[Step], found: &mut Findings) {
    let may_have_settled =
        |it: &Step| settles(it) && !it.is_refused() && *it.got != Answer::Number(0);
    for step in steps {
        let adds_nothing =
            !step.is_once && ["POP", "DEL"].iter().any(|it| step.words[0].ends_with(it));
        let is_allowed = match step.got.outcome() {
            Some(outcome) => outcome != Outcome::Full || !adds_nothing,
            None if step.is_revoked() => steps.iter().any(may_have_settled),
            None => step.lacks_source(),
        };
        found.test(
            !is_allowed,
            Promise::Errors,
            format!("{} got {}", step.words.join(" "), step.got),
        );
    }
}

fn small_key(steps: &[Step], flushes: &[&Step], found: &mut Findings) {
    let mut steps =
        Vec::from_iter(steps.iter().filter(|it| small_keys::knows(it) && !it.is_refused()));
    let (first, last) =
        (steps.iter().map(|it| it.sent).min(), steps.iter().map(|it| it.answered).max());
    steps.extend(flushes.iter().filter(|it| Some(it.over_by()) >= first && Some(it.sent) <= last));
    if let Some(has_order) = has_order::<small_keys::SmallKey>(&steps) {
        found.test(!has_order, Promise::Linearizable, "no order gives Redis's replies");
    }
}

/// A blocking pop that got no item has ended. One in doubt may have taken the item, but not after
/// the next write of its connection.
fn late_pop(steps: &[Step], found: &mut Findings) {
    let done = |verb| steps.iter().find(|it| it.is(verb) && it.is_done());
    let pop = steps.iter().find(|it| it.is("BLPOP") || it.is("BLMOVE"));
    let (Some(pop), Some(push), Some(end)) = (pop, done("RPUSH"), done("LRANGE")) else { return };
    let is_taken = end.got.items().is_empty();
    if *pop.got == Answer::Nil || pop.is_refused() {
        let what = "the item is gone, though the only pop took nothing".into();
        found.breaches.extend(is_taken.then_some((Promise::Pipelines, what)));
    } else if let (Answer::Error(_), Some(write)) = (pop.got, done("SET")) {
        // The look is at the list itself, or at the one to which the item would be moved.
        let is_untaken = |it: &Step| (it.words[1] == push.words[1]) == (it.got.number() == Some(1));
        if push.sent > write.answered || done("LLEN").is_some_and(is_untaken) {
            found.test(is_taken, Promise::Pipelines, "a pop in doubt followed a later write");
        }
    }
}

fn settles(step: &Step) -> bool {
    step.is("WB.REQUEUE") || step.is("WB.DROP")
}

/// An item that has been requeued or dropped is in no ledger, and is no longer its first pop's.
fn lost_pop(steps: &[Step], found: &mut Findings) {
    let Some(at) = steps.iter().position(|it| settles(it) && *it.got == Answer::Number(1)) else {
        return;
    };
    let is_wrong = |step: &&Step| match &step.words[0][..] {
        "LPOP" => true,
        "LRANGE" => step.got.items().len() != usize::from(steps[at].is("WB.REQUEUE")),
        "WB.UNCLAIMED" => !step.got.items().is_empty(),
        _ => false,
    };
    let wrong = steps[at..].iter().filter(|it| it.is_done()).find(is_wrong);
    let what =
        wrong.map(|it| format!("{} got {} after {}", it.words[0], it.got, steps[at].words[0]));
    found.test(wrong.is_some(), Promise::Ledger, what.unwrap_or_default());
}

/// The story is a pipeline of `SET`s around a `FLUSHALL`, and then an `MGET` of their keys.
fn flush(steps: &[Step], flushes: &[&Step], found: &mut Findings) {
    let read = steps.iter().find(|it| it.is("MGET") && it.is_done());
    let (Some(at), Some(read)) = (steps.iter().position(|it| it.is("FLUSHALL")), read) else {
        return;
    };
    let values = read.words[1..].iter().zip(read.got.items());
    let left: FxHashSet<_> = values.filter(|it| *it.1 != Answer::Nil).map(|it| it.0).collect();
    for (index, set) in steps.iter().enumerate().filter(|(_, it)| it.is("SET")) {
        // A flush in doubt does not follow the later writes of its connection.
        let can_have_met = |flush: &&Step| {
            let was_ahead = flush.sent < set.sent || flush.sent == set.sent && at < index;
            let is_excluded = was_ahead && flush.connection() == set.connection();
            !is_excluded && flush.over_by() >= set.sent && flush.sent <= read.answered
        };
        let (key, is_left) = (&set.words[1], left.contains(&set.words[1]));
        if index < at && steps[at].is_done() {
            found.test(is_left, Promise::Flush, format!("{key} outlived a flush behind it"));
        } else if set.is_done() && !flushes.iter().any(can_have_met) {
            found.test(!is_left, Promise::Flush, format!("{key} is gone, with no flush after it"));
        }
    }
}
