//! A leased job has one valid token at a time, is booked at most once, and is never lost.
//!
//! This goes only by what the clients saw. A take whose answer was lost may have leased any job of its queue.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::system::history::{Answer, Ask, Clocks};
use crate::system::workload::leasers::{LeaseAsk, LeaseCall, TRIES};
use crate::system::{History, Verdict, promise};

/// Dates are whole milliseconds, and the calendar is no more exact than this.
const DATE_ERROR: Duration = Duration::from_millis(52);

/// With no fault, a worker that waits has a job this soon after it is due. A hand-over may be between.
const WAKE_WITHIN: Duration = Duration::from_secs(2);

/// A job as one take has handed it out.
struct Grant<'a> {
    token: i64,
    tries: i64,
    call: &'a LeaseCall,
}

#[derive(Default)]
struct Job<'a> {
    /// The first call that may have added it, and whether any has been answered so.
    added: Option<&'a LeaseCall>,
    is_acknowledged: bool,
    /// By their tokens.
    grants: Vec<Grant<'a>>,
    /// The calls that named one of its tokens.
    uses: Vec<(i64, &'a LeaseCall)>,
    /// Where the audit has found it.
    places: Vec<&'static str>,
}

struct Queue<'a> {
    calls: Vec<&'a LeaseCall>,
    jobs: BTreeMap<&'a str, Job<'a>>,
    /// Some `FLUSHALL` was sent, so any job may be gone.
    is_flushed: bool,
    has_lost_takes: bool,
}

fn success(call: &LeaseCall) -> Option<(Duration, &Answer)> {
    call.answer.as_ref().filter(|it| it.1.code().is_none()).map(|(at, answer)| (*at, answer))
}

fn answered(call: &LeaseCall) -> Duration {
    call.answer.as_ref().map_or(Duration::MAX, |it| it.0)
}

fn is_unknown(call: &LeaseCall) -> bool {
    call.answer.as_ref().is_none_or(|it| it.1.code() == Some("UNKNOWN"))
}

fn may_have_run(call: &LeaseCall) -> bool {
    success(call).is_some() || is_unknown(call)
}

fn is_stale(call: &LeaseCall) -> bool {
    matches!(&call.answer, Some((_, Answer::Error(text))) if text.contains("STALE"))
}

fn is_booking(call: &LeaseCall) -> bool {
    matches!(call.ask, LeaseAsk::Book { .. })
}

/// The token and the job of each entry that an `XRANGE` shows.
fn entries(answer: &Answer) -> impl Iterator<Item = (i64, &str)> {
    answer.items().iter().map(|entry| match (&entry.items()[0], &entry.items()[1].items()[1]) {
        (Answer::Text(id), Answer::Text(job)) => {
            (id.trim_end_matches("-0").parse().expect("an id is a token"), &job[..])
        }
        _ => panic!("{entry} is no entry"),
    })
}

/// Returns how many jobs were taken again.
pub fn check(history: &History) -> Verdict<u64> {
    let is_flushed = history.calls.iter().any(|it| matches!(it.ask, Ask::Flush { .. }));
    let has_right_clocks = history.clocks == Clocks::Right && history.wall_steps.is_empty();
    let mut retaken = 0;
    for name in BTreeSet::from_iter(history.leases.iter().map(|it| &it.queue)) {
        let calls = Vec::from_iter(history.leases.iter().filter(|it| it.queue == *name));
        let queue = Queue::of(calls, is_flushed)?;
        for (name, job) in &queue.jobs {
            queue.check_tokens(name, job)?;
            queue.check_place(name, job)?;
            if has_right_clocks && !history.has_faults {
                queue.check_times(name, job)?;
            }
            retaken += job.grants.iter().filter(|it| it.tries > 1).count() as u64;
        }
        if history.clocks == Clocks::Right {
            queue.check_looks()?;
        }
    }
    Ok(retaken)
}

impl<'a> Queue<'a> {
    fn of(calls: Vec<&'a LeaseCall>, is_flushed: bool) -> Verdict<Queue<'a>> {
        let (mut jobs, mut by_token) = (BTreeMap::<&str, Job>::new(), BTreeMap::new());
        for &call in &calls {
            let code = call.answer.as_ref().and_then(|it| it.1.code());
            let is_known =
                matches!(code, None | Some("TRYAGAIN" | "UNKNOWN" | "OOM" | "EXECABORT"));
            promise!("errors", is_known || is_stale(call), "{call:?}");
            let answer = success(call).map_or(&Answer::Nil, |it| it.1);
            match &call.ask {
                LeaseAsk::Add { job, .. } => {
                    let job = jobs.entry(job).or_default();
                    job.added = job.added.filter(|it| may_have_run(it)).or(Some(call));
                    job.is_acknowledged |= success(call).is_some();
                }
                LeaseAsk::Take { count, .. } => {
                    promise!("leases", answer.items().len() as u64 <= *count, "too many: {call:?}");
                    for given in answer.items() {
                        let &[Answer::Number(token), Answer::Text(ref job), Answer::Number(tries)] =
                            given.items()
                        else {
                            panic!("{given} is no job")
                        };
                        let is_new = by_token.insert(token, &job[..]).is_none();
                        promise!("leases", is_new, "a token has been given twice: {call:?}");
                        jobs.entry(job).or_default().grants.push(Grant { token, tries, call });
                    }
                }
                // A token is used only once its take has been answered, and so comes later in the list.
                LeaseAsk::Book { token, .. } | LeaseAsk::Defer { token, .. } => {
                    let job = by_token.get(token).and_then(|job| jobs.get_mut(job));
                    job.into_iter().for_each(|job| job.uses.push((*token, call)));
                }
                LeaseAsk::Look => {}
                LeaseAsk::Audit(place @ "taken") => {
                    entries(answer)
                        .for_each(|(_, job)| jobs.entry(job).or_default().places.push(place));
                }
                LeaseAsk::Audit(place) => {
                    for job in answer.items() {
                        let Answer::Text(job) = job else { panic!("{job} is no job") };
                        jobs.entry(job).or_default().places.push(place);
                    }
                }
            }
        }
        jobs.values_mut().for_each(|job| job.grants.sort_by_key(|it| it.token));
        let has_lost_takes =
            calls.iter().any(|it| matches!(it.ask, LeaseAsk::Take { .. }) && is_unknown(it));
        Ok(Queue { calls, jobs, is_flushed, has_lost_takes })
    }

    fn check_tokens(&self, name: &str, job: &Job) -> Verdict {
        let mut tries = 0;
        for grant in &job.grants {
            let is_next = grant.tries == tries + 1 || self.has_lost_takes && grant.tries > tries;
            let is_fine = is_next && grant.tries <= TRIES;
            promise!("leases", is_fine, "{name} had had {tries} tries: {:?}", grant.call);
            tries = grant.tries;
        }
        let bookings = || job.uses.iter().filter(|it| is_booking(it.1));
        let booked = bookings().filter(|it| success(it.1).is_some()).count();
        promise!("leases", booked <= 1, "{name} was finished {booked} times");
        for &(token, call) in &job.uses {
            let later = job.grants.iter().find(|it| it.token > token);
            if success(call).is_some() {
                let is_superseded =
                    later.is_some_and(|it| is_booking(call) || answered(it.call) < call.sent);
                promise!("leases", !is_superseded, "{name} had a later token than in {call:?}");
            } else if is_stale(call) {
                let is_done = bookings().any(|it| may_have_run(it.1) && it.1.sent < answered(call));
                let is_gone = is_done || self.is_flushed || job.places == ["dead"];
                let is_fine = later.is_some() || is_gone || self.has_lost_takes;
                promise!("leases", is_fine, "the token of {name} was good: {call:?}");
            }
        }
        Ok(())
    }

    fn check_place(&self, name: &str, job: &Job) -> Verdict {
        let is_seen = !job.places.is_empty() || !job.grants.is_empty();
        promise!(
            "leases",
            !is_seen || job.added.is_some_and(may_have_run),
            "{name} was never added"
        );
        promise!("leases", job.places.len() <= 1, "{name} is in {:?}", job.places);
        let bookings = || job.uses.iter().map(|it| it.1).filter(|it| is_booking(it));
        let is_right = match job.places.first().copied() {
            None => self.is_flushed || !is_seen && !job.is_acknowledged,
            Some("booked") => bookings().any(may_have_run),
            _ if bookings().any(|it| success(it).is_some()) => false,
            Some("waiting") => job.grants.is_empty(),
            Some("dead") => self.has_lost_takes || job.grants.len() as i64 == TRIES,
            Some(_) => true,
        };
        promise!("leases", is_right, "{name} is in {:?}, after {:?}", job.places, job.added);
        Ok(())
    }

    /// A job is not taken before it is due, and soon after that if a worker waits.
    fn check_times(&self, name: &str, job: &Job) -> Verdict {
        let delayed = job.added.and_then(|call| match call.ask {
            LeaseAsk::Add { delay, .. } => Some((0, call, delay.unwrap_or(0))),
            _ => None,
        });
        let leases = job.grants.iter().filter_map(|it| match it.call.ask {
            LeaseAsk::Take { lease, .. } => Some((it.token, it.call, lease)),
            _ => None,
        });
        for (token, mut call, mut millis) in delayed.into_iter().chain(leases) {
            let uses = job.uses.iter().filter(|it| it.0 == token && may_have_run(it.1));
            if uses.clone().any(|it| is_booking(it.1) || is_unknown(it.1)) || self.has_lost_takes {
                continue;
            }
            // One worker has sent them all, each once the one before was answered.
            if let Some(&(_, last @ &LeaseCall { ask: LeaseAsk::Defer { delay, .. }, .. })) =
                uses.clone().next_back()
            {
                (call, millis) = (last, delay);
            }
            let Some((began, _)) = success(call) else { continue };
            let length = Duration::from_millis(millis);
            let next = job.grants.iter().find(|it| it.token > token);
            let taken_at = next.map_or(Duration::MAX, |it| answered(it.call));
            let is_early = taken_at.saturating_add(DATE_ERROR) < call.sent + length;
            promise!("leases", !is_early, "{name} was taken at {taken_at:?}, after {call:?}");
            let (due, is_spent) =
                (began + length, next.is_none() && job.grants.len() as i64 == TRIES);
            let has_waited = |it: &&&LeaseCall| {
                matches!(it.ask, LeaseAsk::Take { block: Some(_), .. })
                    && it.sent <= due
                    && success(it).is_some_and(|(at, _)| at > due + WAKE_WITHIN)
            };
            let idle = self.calls.iter().find(has_waited);
            let is_late = taken_at > due + WAKE_WITHIN && !is_spent && !self.is_flushed;
            promise!("leases", !is_late || idle.is_none(), "{name} was due at {due:?}: {idle:?}");
        }
        Ok(())
    }

    /// A read shows every take that had been answered, even if nothing that names its key has caused that.
    fn check_looks(&self) -> Verdict {
        for &look in self.calls.iter().filter(|it| it.ask == LeaseAsk::Look) {
            let Some((at, answer)) = success(look) else { continue };
            let shown = BTreeMap::from_iter(entries(answer).map(|(token, job)| (job, token)));
            for (name, job) in &self.jobs {
                let Some(known) = job.grants.iter().rfind(|it| answered(it.call) < look.sent)
                else {
                    continue;
                };
                let is_fine = shown.get(name).map_or_else(
                    || {
                        let may_be_done =
                            job.uses.iter().any(|it| is_booking(it.1) && it.1.sent < at);
                        may_be_done || self.is_flushed || job.places == ["dead"]
                    },
                    |&token| token >= known.token,
                );
                promise!("leases", is_fine, "{look:?} has missed {name} in {:?}", known.call);
            }
        }
        Ok(())
    }
}
