//! A job is enqueued and booked whole, once at most, and at one time for all who look.
//!
//! A job only moves forward through its [`Phase`]s, and each answer shows some range of those. So half a request, or a
//! stale read, shows as an answer that is behind an earlier one. This goes only by what the clients saw.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::system::history::{Answer, Ask, Clocks};
use crate::system::workload::bookers::{Job, JobAsk, JobCall};
use crate::system::{History, Verdict, promise};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Absent,
    /// Only a pipeline's job is ever saved and not queued.
    Saved,
    Queued,
    Booked,
}
use Phase::*;

/// A call, by its place in the history.
type Numbered<'a> = (usize, &'a JobCall);

#[derive(Default)]
struct Story<'a> {
    writes: Vec<&'a JobCall>,
    takes: Vec<Numbered<'a>>,
    /// The job was in one of these phases at some time in the call.
    sightings: Vec<(Numbered<'a>, RangeInclusive<Phase>)>,
    /// How often the audit has found it in the queue's keys.
    places: usize,
}

struct Judge<'a> {
    history: &'a History,
    stories: BTreeMap<Job, Story<'a>>,
    /// From then on any key may be gone.
    flushed_from: Duration,
}

fn success(call: &JobCall) -> Option<&Answer> {
    call.answer.as_ref().map(|it| &it.1).filter(|it| it.code().is_none())
}

fn answered(call: &JobCall) -> Duration {
    call.answer.as_ref().map_or(Duration::MAX, |it| it.0)
}

fn may_have_run(call: &JobCall) -> bool {
    call.answer.as_ref().is_none_or(|it| matches!(it.1.code(), None | Some("UNKNOWN")))
}

fn count_in(answer: &Answer) -> usize {
    answer.to_string().parse().unwrap_or(0)
}

fn jobs_in_entries(entries: &Answer) -> impl Iterator<Item = Job> {
    entries.items().iter().map(|entry| Job::named(&entry.items()[1].items()[1]))
}

/// Returns how many jobs were booked.
pub fn check(history: &History) -> Verdict<u64> {
    let flushes = history.calls.iter().filter(|it| matches!(it.ask, Ask::Flush { .. }));
    let flushed_from = flushes.map(|it| it.sent).min().unwrap_or(Duration::MAX);
    let mut judge = Judge { history, stories: BTreeMap::new(), flushed_from };
    for (number, call) in history.bookings.iter().enumerate() {
        judge.check_error(call)?;
        judge.note((number, call))?;
    }
    for numbered in history.bookings.iter().enumerate() {
        judge.note_absences(numbered);
    }
    judge.note_order_of_writes();
    for (&job, story) in &judge.stories {
        judge.check_story(job, story)?;
    }
    let is_booked = |it: &&Story| it.sightings.iter().any(|it| *it.1.start() == Booked);
    Ok(judge.stories.values().filter(is_booked).count() as u64)
}

impl<'a> Judge<'a> {
    fn precedes(&self, (number, first): Numbered, (later, second): Numbered) -> bool {
        let goes_by_time = self.history.clocks == Clocks::Right && !second.allows_stale_reads;
        first.connection == second.connection && number < later
            || answered(first) < second.sent && (goes_by_time || second.is_audit)
    }

    fn check_error(&self, call: &JobCall) -> Verdict {
        let Some((at, Answer::Error(text))) = &call.answer else { return Ok(()) };
        let is_calm = !self.history.has_faults && self.history.leaves.is_empty();
        let is_excused = text.contains("STALE")
            || (!is_calm || *at > self.flushed_from || *at > self.history.calm_until)
                && ["TRYAGAIN", "UNKNOWN", "OOM"].iter().any(|it| text.contains(it));
        promise!("errors", is_excused, "{call:?}");
        Ok(())
    }

    fn sight(&mut self, job: Job, call: Numbered<'a>, phases: RangeInclusive<Phase>) {
        let story = self.stories.entry(job).or_default();
        story.sightings.push((call, phases));
        let is_of_queue = matches!(call.1.ask, JobAsk::ReadReady | JobAsk::ReadTaken);
        story.places += usize::from(call.1.is_audit && is_of_queue);
    }

    fn note(&mut self, numbered @ (_, call): Numbered<'a>) -> Verdict {
        use JobAsk::*;
        if let Save(job) | Enqueue(job) | Book(job) | Poke(job) = call.ask {
            self.stories.entry(job).or_default().writes.push(call);
        }
        let Some(answer) = success(call) else { return Ok(()) };
        match call.ask {
            Save(job) => self.sight(job, numbered, Saved..=Saved),
            Enqueue(job) => self.sight(job, numbered, Queued..=Queued),
            Book(job) => self.sight(job, numbered, Booked..=Booked),
            Take => {
                for job in answer.items().iter().map(|it| Job::named(&it.items()[1])) {
                    self.sight(job, numbered, Queued..=Queued);
                    self.stories.entry(job).or_default().takes.push(numbered);
                }
            }
            ReadHash(job) => self.note_hash(job, numbered, answer)?,
            ReadReceipt(job) if job.has_receipt() => {
                promise!("exactly once", count_in(answer) <= 1, "{call:?}");
                let phases = if count_in(answer) == 0 { Absent..=Queued } else { Booked..=Booked };
                self.sight(job, numbered, phases);
            }
            ReadReady => {
                let jobs = answer.items().iter().map(Job::named);
                jobs.for_each(|job| self.sight(job, numbered, Queued..=Queued));
            }
            ReadTaken => {
                jobs_in_entries(answer).for_each(|job| self.sight(job, numbered, Queued..=Queued));
            }
            Follow => {
                let jobs = answer.items().iter().flat_map(|it| jobs_in_entries(&it.items()[1]));
                jobs.for_each(|job| self.sight(job, numbered, Queued..=Queued));
            }
            ReadReceipt(_) | Poke(_) | Other => {}
        }
        Ok(())
    }

    fn note_hash(
        &mut self,
        job: Job,
        numbered @ (_, call): Numbered<'a>,
        hash: &Answer,
    ) -> Verdict {
        let [saved, booked, pokes] = [0, 1, 2].map(|it| count_in(&hash.items()[it]));
        promise!("exactly once", booked <= 1, "it was booked {booked} times: {call:?}");
        let phases = match (saved, booked) {
            (_, 1) => Booked..=Booked,
            (0, _) => Absent..=Absent,
            _ if job.is_enqueued_whole() => Queued..=Queued,
            _ => Saved..=Queued,
        };
        self.sight(job, numbered, phases);
        if call.is_audit && self.flushed_from == Duration::MAX {
            let sent = self.stories[&job].writes.iter().filter(|it| it.ask == JobAsk::Poke(job));
            let least = sent.clone().filter_map(|it| success(it)).count();
            let most = sent.filter(|it| may_have_run(it)).count();
            let is_whole = (least..=most).contains(&pokes) && booked <= saved;
            promise!("durability", is_whole, "after {least} to {most} pokes, {call:?}");
        }
        Ok(())
    }

    /// A job that has been taken leaves the stream only by its booking.
    fn note_absences(&mut self, numbered @ (_, call): Numbered<'a>) {
        let (JobAsk::ReadTaken, Some(answer)) = (call.ask, success(call)) else { return };
        let shown = BTreeSet::from_iter(jobs_in_entries(answer));
        let is_gone = |(job, story): &(&Job, &Story)| {
            !shown.contains(job) && story.takes.iter().any(|&it| self.precedes(it, numbered))
        };
        for job in Vec::from_iter(self.stories.iter().filter(is_gone).map(|it| *it.0)) {
            self.stories.entry(job).or_default().sightings.push((numbered, Booked..=Booked));
        }
    }

    /// Whoever sees a connection's write could have seen the one before it, though that was for another job.
    fn note_order_of_writes(&mut self) {
        let mut later = BTreeMap::new();
        for call in self.history.bookings.iter().rev().filter(|it| success(it).is_some()) {
            let (job, phase) = match call.ask {
                JobAsk::Save(job) => (job, Saved),
                JobAsk::Enqueue(job) => (job, Queued),
                JobAsk::Book(job) => (job, Booked),
                _ => continue,
            };
            let next = later.insert(call.connection, (job, phase, call.sent));
            let Some((next, least, _)) = next.filter(|it| it.0 != job && it.2 == call.sent) else {
                continue;
            };
            let seen = self.stories[&next].sightings.iter().filter(|it| least <= *it.1.start());
            let implied = Vec::from_iter(seen.map(|it| (it.0, phase..=Booked)));
            self.stories.entry(job).or_default().sightings.extend(implied);
        }
    }

    fn check_story(&self, job: Job, story: &Story) -> Verdict {
        let bookings = story.writes.iter().filter(|it| it.ask == JobAsk::Book(job));
        let booked = bookings.filter_map(|it| success(it)).count();
        promise!("exactly once", booked <= 1, "{job:?} was booked {booked} times");
        let unflushed = || story.sightings.iter().filter(|it| answered(it.0.1) < self.flushed_from);
        for (call, phases) in unflushed() {
            let cause = match phases.start() {
                Absent => continue,
                Saved => JobAsk::Save(job),
                Queued => JobAsk::Enqueue(job),
                Booked => JobAsk::Book(job),
            };
            let is_cause =
                |it: &&JobCall| it.ask == cause && may_have_run(it) && it.sent <= answered(call.1);
            let has_cause = story.writes.iter().any(is_cause);
            promise!("all or nothing", has_cause, "no {cause:?} had run: {:?}", call.1);
            let is_behind = |(later, shown): &&(Numbered, RangeInclusive<Phase>)| {
                shown.end() < phases.start() && self.precedes(*call, *later)
            };
            let behind = unflushed().find(is_behind).map(|it| it.0.1);
            promise!("all or nothing", behind.is_none(), "{job:?}: {:?}, then {behind:?}", call.1);
        }
        let reached = story.sightings.iter().map(|it| *it.1.start()).max();
        let is_placed = story.places == usize::from(reached == Some(Queued));
        let is_fine = is_placed || self.flushed_from < Duration::MAX && story.places <= 1;
        promise!("all or nothing", is_fine, "{job:?} is {reached:?}, in {} places", story.places);
        Ok(())
    }
}
