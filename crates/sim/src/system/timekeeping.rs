//! Judges order time and the calendar against the true time, at every turn of every node.

use std::collections::BTreeMap;
use std::time::Duration;

use order::Time;

use super::node::wall;
use super::{Verdict, World, promise};

/// What trimming and drift can add up to in a run, with the doubt of a starting clock.
const GAIN_MAX: Duration = Duration::from_millis(40);
/// A node cannot see a jump of its monotonic clock that is no longer than this.
const UNSEEN_JUMP: Duration = Duration::from_millis(21);
/// The calendar steps only when it is 50 ms off.
const CALENDAR_WITHIN: Duration = Duration::from_millis(60);
const CALENDAR_RIGHT_AFTER: Duration = Duration::from_secs(60);

/// Every expiry, lease and `WB.ONCE` record ends at an order time, which was set as the stamp of a
/// write plus its life. So none ends early unless order time gains on the true time.
#[derive(Default)]
pub struct Timekeeping {
    /// The least by which a write can have been stamped ahead of the true time, in nanoseconds.
    least_lead: Option<i64>,
    /// The nodes whose monotonic clocks have stood still, or jumped a little. Each has the sum of the
    /// jumps that it could not see.
    disturbed: BTreeMap<usize, Duration>,
    were_walls_mostly_wrong: bool,
    /// The longest lag during each cold start. A clock starts by the least that the wall clocks can
    /// read, so it may start that much behind, and nothing moves order time forward afterwards.
    cold_start_lags: Vec<Duration>,
    is_starting_cold: bool,
    /// Order time may have leapt with reason.
    is_excused: bool,
}

impl Timekeeping {
    pub fn note_small_jump(&mut self, node: usize, by: Duration) {
        let unseen = if by <= UNSEEN_JUMP { by } else { Duration::ZERO };
        *self.disturbed.entry(node).or_default() += unseen;
    }

    pub fn note_suspension(&mut self, node: usize) {
        self.disturbed.entry(node).or_default();
    }

    fn allowed_gain(&self) -> Duration {
        self.disturbed.values().copied().max().unwrap_or_default()
    }

    pub fn note_walls_mostly_wrong(&mut self) {
        self.were_walls_mostly_wrong = true;
    }

    /// Whether order time must still be the true time, if no single wall clock has been wrong.
    pub fn has_true_time(&self) -> bool {
        self.disturbed.is_empty() && !self.is_excused
    }

    /// How far order time may trail the true time, for the lags under which it has started.
    pub fn lost_in_cold_starts(&self) -> Duration {
        self.cold_start_lags.iter().sum()
    }

    /// The simulator itself makes time leap.
    pub fn excuse(&mut self) {
        self.is_excused = true;
    }
}

fn lead(time: Time, now: Duration) -> i64 {
    time.nanos() as i64 - wall(now, 0).nanos() as i64
}

impl World {
    /// What a right wall clock reads.
    pub fn true_time(&self) -> Time {
        wall(self.now(), 0)
    }

    /// Call it after a turn of this machine.
    pub(super) fn judge_timekeeping(&mut self, machine: usize) -> Verdict {
        if self.timekeeping.is_starting_cold || self.time_on(machine).is_none() {
            self.excuse_cold_start();
        }
        let slack = self.doubt_of_clocks() + self.timekeeping.allowed_gain();
        let (now, judge) = (self.net.now, &mut self.timekeeping);
        let process = self.nodes[machine].process.as_ref();
        let Some(process) = process.filter(|_| !judge.is_excused) else { return Ok(()) };
        let (node, mono) = (process.id.node, process.clocks(&self.net).mono);
        for hosted in process.replica_side.hosted() {
            let replica = &hosted.replica;
            let bounds = process.replica_side.proof(cluster::ShardId(hosted.shard)).at(mono);
            let takes_writes = replica.is_serving() && replica.order().open_term().is_some();
            if let Some(latest) = bounds.latest
                && takes_writes
                && !judge.disturbed.contains_key(&node)
            {
                let lead = lead(latest, now);
                judge.least_lead = Some(judge.least_lead.map_or(lead, |least| least.min(lead)));
            }
            let Some(least_lead) = judge.least_lead else { continue };
            let gain = lead(bounds.earliest, now) - least_lead;
            let is_fine = gain <= (GAIN_MAX + slack).as_nanos() as i64;
            promise!("expiry", is_fine, "n{node} ends lives {gain} ns early at {now:?}");
            // With a calendar that is ahead, `EXPIREAT` ends them early.
            let ahead = replica.calendar().date(bounds.earliest).since(wall(now, 0));
            let is_fine = ahead <= CALENDAR_WITHIN + slack || judge.were_walls_mostly_wrong;
            promise!("expiry", is_fine, "n{node}'s calendar is {ahead:?} ahead at {now:?}");
        }
        Ok(())
    }

    /// A cold start has nothing to go by but most of the wall clocks.
    pub(super) fn excuse_cold_start(&mut self) {
        let is_cold = self.has_shard_without_time();
        let judge = &mut self.timekeeping;
        if !std::mem::replace(&mut judge.is_starting_cold, is_cold) && is_cold {
            judge.cold_start_lags.push(Duration::ZERO);
        }
        if let Some(longest) = judge.cold_start_lags.last_mut().filter(|_| is_cold) {
            *longest = self.net.lags.iter().copied().fold(*longest, Duration::max);
            judge.is_excused |= judge.were_walls_mostly_wrong;
        }
    }

    /// Puts every wall clock right, and waits for every shard's calendar to follow.
    pub fn expect_right_calendar(&mut self) -> Verdict {
        self.drifts.clear();
        self.nodes.iter_mut().for_each(|node| node.set_skew(0));
        let within = CALENDAR_WITHIN + self.greatest_drift();
        let is_right = |world: &World| world.calendar_error().is_some_and(|error| error <= within);
        let is_right = self.run_until(CALENDAR_RIGHT_AFTER, is_right)?;
        promise!("calendar", is_right, "it stays off by {:?}", self.calendar_error());
        Ok(())
    }

    /// The most that any running node's date is off. Absent while one does not know the time.
    fn calendar_error(&self) -> Option<Duration> {
        let mut running = (0..self.nodes.len()).filter(|&node| self.is_up(node));
        running.try_fold(Duration::ZERO, |worst, node| Some(worst.max(self.date_error(node)?)))
    }

    /// The most that the date of one of the node's replicas is off, if it knows the time.
    pub fn date_error(&self, node: usize) -> Option<Duration> {
        let time = self.time_on(node)?;
        let hosted = self.nodes[node].process.as_ref()?.replica_side.hosted().iter();
        hosted.map(|it| it.replica.calendar().date(time).abs_diff(self.true_time())).max()
    }

    /// The cluster's clock on a node, if that runs and knows it.
    fn time_on(&self, node: usize) -> Option<Time> {
        let process = self.nodes[node].process.as_ref()?;
        let time = process.replica_side.now(process.clocks(&self.net).mono).cluster_time;
        (time != Time::ZERO).then_some(time)
    }

    fn has_shard_without_time(&self) -> bool {
        let knows_time = |node| self.time_on(node).is_some();
        let has_time = |shard| self.file.hosts(shard).iter().copied().any(knows_time);
        // A shard that is added takes the time from the running cluster, unless no founder is left.
        let founders = || self.file.shards().filter(|&shard| shard < self.plan().shards);
        !founders().all(has_time) || !self.file.shards().any(has_time)
    }

    /// How far apart clocks can start that nothing is wrong with.
    fn doubt_of_clocks(&self) -> Duration {
        self.greatest_drift() + self.history.longest_lag
    }

    fn greatest_drift(&self) -> Duration {
        self.plan().drifts.iter().max().copied().unwrap_or_default()
    }
}
