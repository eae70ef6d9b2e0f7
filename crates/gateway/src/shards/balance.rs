//! Keeps the pops and the pushes of an overloaded shard in step, since a job is done only when it has had both.
//!
//! Workers wait for their commits and producers need not, so pushes would crowd out the takes that find their jobs.
//! Each job that is taken therefore earns *credit* for a push. Conversely *polls*, the pops that do not block, would
//! crowd out the pushes for which they look in vain. So while they find nothing, each job earns credit for a poll.
//!
//! Nothing needs credit unless load has been making commits late, and all this only chooses which write waits.

use std::ops::RangeInclusive;
use std::time::Duration;

use level::Level;

/// It has at least one commit.
const PERIOD: Duration = Duration::from_millis(400);

/// Writes that keep in step end the signs of overload. So only to let them go shows whether that is still needed.
const OVERLOAD_LASTS: Duration = Duration::from_secs(10);

/// Workers that take nothing for this long have gone.
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// The writes that a job earns. Beyond the most, jobs are too small a part of the load for anything to wait for them.
const PUSHES_FOR_JOB: RangeInclusive<f64> = 1.0..=8.0;
const POLLS_FOR_JOB: RangeInclusive<f64> = 1.0..=8.0;
/// That number changes by this factor in a period.
const STEP: f64 = 1.25;

/// Each period begins with credit for at least this part of its jobs, so that no line stands still.
const LEAST_CREDIT: f64 = 1.0 / 16.0;

/// What has happened in one period.
#[derive(Default)]
struct Counts {
    pushes: u32,
    takes: u32,
    /// The takes that have got a job at once, and those that have begun to wait for one.
    lucky: u32,
    parked: u32,
    /// The jobs that all takes have got.
    jobs: u32,
    /// The bytes that have been committed, and those of the pops and bookings among them.
    bytes: usize,
    pop_bytes: usize,
    commits: u32,
    prompt_commits: u32,
    /// The time of all those commits.
    took: Duration,
    shows_overload: bool,
}

/// What the gateway has seen of a batch's commit.
pub struct Commit {
    pub takes: u32,
    pub bytes: usize,
    pub pop_bytes: usize,
    pub took: Duration,
    /// It has met no queue.
    pub is_prompt: bool,
    /// It was late, while the window was full or this node was short of time.
    pub shows_overload: bool,
}

/// For one kind of write.
#[derive(Default)]
struct Credit {
    /// How much each job earns. Absent while these writes need none.
    for_job: Option<f64>,
    left: f64,
}

impl Credit {
    #[inline]
    fn is_enough(&self) -> bool {
        self.for_job.is_none() || self.left > 0.0
    }

    #[inline]
    fn earn(&mut self, jobs: u32) {
        self.left += f64::from(jobs) * self.for_job.unwrap_or_default();
    }

    /// Moves what a job earns by one step within the range. Beyond its end, no credit is needed any more.
    fn step(&mut self, is_up: bool, range: RangeInclusive<f64>) {
        let next = self.for_job.map(|it| if is_up { it * STEP } else { it / STEP });
        self.for_job = next.map(|it| it.max(*range.start())).filter(|it| it <= range.end());
    }

    /// Begins a period in which so many jobs are expected, and credit for the `least` part of them is given.
    fn renew(&mut self, jobs: f64, least: f64) {
        self.left = self.left.min(jobs * self.for_job.unwrap_or_default()).max(1.0 + jobs * least);
    }
}

#[derive(Default)]
pub struct Balance {
    counts: Counts,
    period_ends: Duration,
    pushes: Credit,
    polls: Credit,
    /// The last period with commits has shown overload. A pause of this node does so only once.
    has_shown_overload: bool,
    overload_ends: Duration,
    /// The jobs that are taken in a period, on average, and when a take was last committed.
    jobs: f64,
    taken_at: Duration,
    /// Commits take so long that a pledge would lapse before its decision.
    is_too_slow_for_bundles: bool,
}

impl Balance {
    #[inline]
    pub fn is_overloaded(&self, now: Duration) -> bool {
        now < self.overload_ends
    }

    /// Whether the last sign of overload is fresh.
    #[inline]
    pub fn shows_overload(&self, now: Duration) -> bool {
        now + OVERLOAD_LASTS < self.overload_ends + PERIOD * 4
    }

    #[inline]
    pub fn admits_pushes(&self) -> bool {
        self.pushes.is_enough()
    }

    #[inline]
    pub fn admits_polls(&self) -> bool {
        self.polls.is_enough()
    }

    /// Whether polls need credit.
    pub fn lacks_jobs(&self) -> bool {
        self.polls.for_job.is_some()
    }

    /// How many pushes each of so many connections may send at a time. Absent if there is no limit.
    #[inline]
    pub fn pushes_in_turn(&self, now: Duration, connections: usize) -> Option<u32> {
        let share = |for_job| 1 + (self.jobs * for_job) as u32 / (2 * connections as u32 + 1);
        match self.is_too_slow_for_bundles && self.is_overloaded(now) {
            true => Some(1),
            false => self.pushes.for_job.map(share),
        }
    }

    /// So many have been admitted. They may leave much later, or never.
    pub fn note_pushes(&mut self, count: u32) {
        self.pushes.left -= f64::from(count);
    }

    #[inline]
    pub fn note_sent(&mut self, pushes: u32, takes: bool) {
        self.counts.pushes += pushes;
        self.polls.left -= f64::from(takes);
    }

    pub fn note_parked(&mut self) {
        self.counts.parked += 1;
        self.polls.left += 1.0;
    }

    #[inline]
    pub fn note_jobs(&mut self, jobs: u32, has_waited: bool) {
        self.counts.jobs += jobs;
        self.counts.lucky += u32::from(!has_waited);
        self.pushes.earn(jobs);
        self.polls.earn(1);
    }

    pub fn note_commit(&mut self, commit: Commit) {
        let counts = &mut self.counts;
        counts.takes += commit.takes;
        counts.bytes += commit.bytes;
        counts.pop_bytes += commit.pop_bytes;
        counts.commits += 1;
        counts.took += commit.took;
        counts.prompt_commits += u32::from(commit.is_prompt);
        counts.shows_overload |= commit.shows_overload;
    }

    /// Call this every so often.
    pub fn review(&mut self, now: Duration) {
        if now < self.period_ends {
            return;
        }
        self.period_ends = now + PERIOD;
        let counts = std::mem::take(&mut self.counts);
        if let Some(took) = counts.took.checked_div(counts.commits) {
            self.is_too_slow_for_bundles = took > Level::OF_THIS_BUILD.lifetimes().hold() * 3 / 4;
            let has_shown = std::mem::replace(&mut self.has_shown_overload, counts.shows_overload);
            if counts.shows_overload && (has_shown || self.is_overloaded(now)) {
                self.overload_ends = now + OVERLOAD_LASTS;
            }
        }
        if counts.takes > 0 {
            (self.jobs, self.taken_at) = (self.jobs.midpoint(counts.jobs.into()), now);
            self.review_credits(&counts);
        }
        if !self.is_overloaded(now) || now > self.taken_at + PAUSE_MAX {
            (self.pushes.for_job, self.polls.for_job) = (None, None);
        }
        // Workers that began together also take together, and so not in every period.
        self.pushes.renew(self.jobs, if counts.takes == 0 { 0.5 } else { LEAST_CREDIT });
        self.polls.renew(self.jobs, LEAST_CREDIT * 2.0);
    }

    fn review_credits(&mut self, counts: &Counts) {
        let is_prompt = counts.prompt_commits * 2 > counts.commits;
        // Otherwise the shard is full of large or other writes, and it is those that would get the room.
        let is_light = counts.pop_bytes >= counts.bytes / 16;
        let is_beside_jobs = |writes: u32, range: RangeInclusive<f64>| {
            let is_near = f64::from(writes) <= f64::from(counts.jobs) * range.end();
            (counts.shows_overload && is_near && is_light).then_some(*range.start())
        };
        self.pushes.step(is_prompt, PUSHES_FOR_JOB);
        self.pushes.for_job = self.pushes.for_job.or(is_beside_jobs(counts.pushes, PUSHES_FOR_JOB));
        let in_vain = counts.takes.saturating_sub(counts.lucky + counts.parked);
        let lacks_jobs = in_vain > counts.takes / 16;
        self.pushes
            .for_job
            .take_if(|_| counts.lucky * 2 <= counts.takes || lacks_jobs || !is_light);

        self.polls.step(is_prompt, POLLS_FOR_JOB);
        if lacks_jobs && !is_prompt {
            self.polls.for_job = is_beside_jobs(counts.takes, POLLS_FOR_JOB).or(self.polls.for_job);
        }
    }
}
