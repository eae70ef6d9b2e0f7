//! Notes how late the other lanes' batches come, since a machine that wakes from a freeze stamps them in the past.
//!
//! The [runs](LateRun) are kept on disk with their envelopes, so that a restart does not make a batch seem punctual.

use std::collections::VecDeque;
use std::time::Duration;

use machine::Rule;
use machine::payload::has_batches;
use machine::state::{Grant, LateRun, Tables};
use order::{Now, Order, Time};
use prost::Message;

use crate::Config;

/// Beyond this many slightly late arrivals of one lane, the last stands for the later ones too.
const SLIGHT_MAX: usize = 64;
/// Each grant lists the runs, so a lane has no more than this many.
const RUNS_MAX: usize = 4;
/// An envelope's stamp is a few nanoseconds above its time if other lanes share that.
const STAMP_LEAD_MAX: Duration = Duration::from_nanos(16);

#[derive(Default)]
struct Lane {
    /// The time of its last envelope that has been looked at.
    seen: Time,
    /// The times of the envelopes that are in no run and not yet vouched for, each with its tardiness. Those that a
    /// later and worse one covers are left out, so the first is the worst.
    slight: VecDeque<(Time, Duration)>,
    runs: Vec<LateRun>,
    /// Whether its last batch is in the last run.
    is_in_run: bool,
}

impl Lane {
    fn note_slight(&mut self, time: Time, tardiness: Duration) {
        self.is_in_run = false;
        if tardiness <= Grant::PUNCTUAL_WITHIN {
            return;
        }
        while self.slight.pop_back_if(|(_, it)| *it <= tardiness).is_some() {}
        if self.slight.len() < SLIGHT_MAX {
            self.slight.push_back((time, tardiness));
        } else if let Some((last, _)) = self.slight.back_mut() {
            *last = time;
        }
    }

    /// A batch that is much later than those before begins a run, since those may have been acknowledged.
    fn note_run(&mut self, run: LateRun) {
        let step = Grant::PUNCTUAL_WITHIN.as_nanos() as u64;
        let goes_on = std::mem::replace(&mut self.is_in_run, true)
            && self.runs.last().is_some_and(|last| run.tardiness <= last.tardiness + step);
        self.runs.push(run);
        let worse = |&it: &usize| self.runs[it - 1].tardiness.max(self.runs[it].tardiness);
        let merged = match self.runs.len() {
            count if goes_on => Some(count - 1),
            count if count > RUNS_MAX => (1..count).min_by_key(worse),
            _ => None,
        };
        if let Some(index) = merged {
            let (later, run) = (self.runs.remove(index), &mut self.runs[index - 1]);
            let (tardiness, came) = (run.tardiness.max(later.tardiness), run.came.max(later.came));
            run.is_relearned |= later.is_relearned;
            *run = LateRun { through: run.through.max(later.through), tardiness, came, ..*run };
        }
    }

    fn forget_through(&mut self, vouched: Time) {
        while self.slight.pop_front_if(|(time, _)| *time <= vouched).is_some() {}
        self.runs.retain(|it| it.through > vouched);
    }
}

/// What is kept on disk.
#[derive(Message)]
struct Memo {
    #[prost(message, repeated, tag = "1")]
    runs: Vec<LateRun>,
    /// How far each lane has been looked at, if more has come while the time was unknown.
    #[prost(message, repeated, tag = "2")]
    seen: Vec<Time>,
}

pub struct Arrivals {
    me: usize,
    lanes: Vec<Lane>,
    /// The state may have batches that came in a peer's checkpoint, and have yet to be looked at.
    has_skipped: bool,
    /// The memo says that some batches have yet to be looked at.
    is_behind: bool,
    /// The disk is new, and what it has fetched for its first start has yet to be looked at.
    is_relearning: bool,
}

impl Arrivals {
    pub fn new(config: &Config, order: &Order) -> Arrivals {
        let memo = order.memo().filter(|_| Rule::LatenessIsRemembered.is_kept());
        let memo = memo.and_then(|it| Memo::decode(it).ok()).unwrap_or_default();
        let lanes = (0..order.replicas()).map(|lane| {
            let last = order.unapplied_in(lane, Time::ZERO).last();
            let last = last.map_or(order.applied_time(), |it| it.time);
            let runs = memo.runs.iter().filter(|it| it.author as usize == lane);
            let seen = memo.seen.get(lane).map_or(last, |&seen| seen.min(last));
            Lane { seen, runs: runs.copied().collect(), ..Lane::default() }
        });
        let is_behind = !memo.seen.is_empty();
        // An author is believed if a new disk abstains, so no frozen minority must be able to write.
        let (me, is_relearning) = (config.lane, order.has_new_disk() && !config.lacks_witnesses);
        Arrivals { me, lanes: lanes.collect(), has_skipped: is_behind, is_behind, is_relearning }
    }

    /// The replica has taken a peer's checkpoint.
    pub fn note_skip(&mut self) {
        self.has_skipped = Rule::LatenessIsRemembered.is_kept();
    }

    /// Call it before applying or writing anything. What comes while the time is unknown counts as having come when
    /// that ends.
    pub fn note(&mut self, now: Now, order: &mut Order, tables: &Tables) {
        let came = now.cluster_time;
        if came == Time::ZERO {
            return self.fall_behind(order);
        }
        let has_skipped = std::mem::take(&mut self.has_skipped);
        let is_relearned = self.is_relearning;
        self.is_relearning &= !order.is_started();
        let mut has_news = std::mem::take(&mut self.is_behind);
        for (author, lane) in self.lanes.iter_mut().enumerate().filter(|it| it.0 != self.me) {
            let vouched = tables.vouched_through(author);
            lane.forget_through(vouched);
            // A checkpoint does not say when the first of its batches was stamped.
            let (first, last) = (lane.seen.max(vouched).next(), tables.last_batch_of(author));
            let skipped =
                (has_skipped && last > first + STAMP_LEAD_MAX).then_some((first, last, true));
            let envelopes = order.unapplied_in(author, lane.seen);
            let envelopes = envelopes.map(|it| (it.time, it.time, has_batches(&it.ops)));
            for (first, last, has_batches) in skipped.into_iter().chain(envelopes) {
                lane.seen = last;
                let tardiness = came.since(first);
                if has_batches && tardiness > LateRun::BEYOND {
                    let (after, through) = (first.previous(), last + STAMP_LEAD_MAX);
                    let (author, tardiness) = (author as u32, tardiness.as_nanos() as u64);
                    lane.note_run(LateRun {
                        author,
                        after,
                        through,
                        tardiness,
                        came,
                        is_relearned,
                    });
                    has_news = true;
                } else if has_batches {
                    lane.note_slight(last, tardiness);
                }
            }
        }
        if has_news {
            self.save(Vec::new(), order);
        }
    }

    fn fall_behind(&mut self, order: &mut Order) {
        let has_more = |(author, lane): (usize, &Lane)| {
            author != self.me && order.unapplied_in(author, lane.seen).next().is_some()
        };
        if !self.is_behind && (self.has_skipped || self.lanes.iter().enumerate().any(has_more)) {
            self.is_behind = true;
            self.save(self.lanes.iter().map(|it| it.seen).collect(), order);
        }
    }

    fn save(&self, seen: Vec<Time>, order: &mut Order) {
        order.set_memo(Memo { runs: self.runs(), seen }.encode_to_vec().into());
    }

    pub fn runs(&self) -> Vec<LateRun> {
        self.lanes.iter().flat_map(|it| &it.runs).copied().collect()
    }

    /// See [`Grant::tardiness`].
    pub fn slight_tardiness(&self) -> Vec<u64> {
        let worst = |it: &Lane| it.slight.front().map_or(0, |(_, it)| it.as_nanos() as u64);
        let mut tardiness = Vec::from_iter(self.lanes.iter().map(worst));
        while tardiness.pop_if(|it| *it == 0).is_some() {}
        tardiness
    }
}
