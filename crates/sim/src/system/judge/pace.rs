//! How long a commit and a read may take in a cluster with no fault, by its round trips, disks and batching.

use std::time::Duration;

use cluster::ReadProof;

use crate::system::{History, Plan};

/// A head start covers the time to save an envelope, and this much more.
const COMMIT_MARGIN: Duration = Duration::from_millis(8);

/// A head start follows the RTTs as they are measured, which includes the turns of both ends.
const SLACK: f64 = 1.1;

/// A reply waits no longer than this for its witness's clock to reach its time.
const WITNESS_WAIT_MAX: Duration = Duration::from_millis(50);

/// What any call spends between its client and its node, where a pipeline arrives in pieces.
const SOCKETS: Duration = Duration::from_millis(7);

/// The turns of a finite node take this long under the seeded workload.
const FINITE_TURNS: Duration = Duration::from_millis(10);

/// A pipeline with more changes of shard than this goes in one round of reservations.
const CHANGES_MAX: u32 = 4;

/// The limits for the clients of one node.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Every call may take this long to reach its node and to be vouched for by a witness.
    pub intake: Duration,
    pub commit: Duration,
    /// What a write may wait for the time bounds of those ahead of it in other shards.
    pub changes_of_shard: Duration,
    /// A read that is not logged, and has no write of its own connection ahead of it.
    pub read: Duration,
}

impl Pace {
    pub fn at(node: usize, history: &History, plan: &Plan) -> Pace {
        let trips = Trips(plan);
        let shards = (0..plan.all_shards()).map(|shard| plan.hosts(shard));
        let shards = Vec::from_iter(shards.filter(|hosts| !hosts.is_empty()));
        let slowest = |time: &dyn Fn(usize, &[usize]) -> Duration| {
            let through_nearest = shards.iter().filter_map(|hosts| {
                let nearest = hosts.iter().copied().min_by_key(|&it| trips.one_way(node, it))?;
                Some(trips.round(node, nearest) + time(nearest, hosts))
            });
            through_nearest.max().unwrap_or_default()
        };
        let witness = trips.to_witness(node, history);
        let clocks = plan.drifts.iter().max().copied().unwrap_or_default();
        let shown = witness.min(WITNESS_WAIT_MAX) + 2 * clocks;
        let cpu = plan.capacity.map_or(Duration::ZERO, |_| FINITE_TURNS);
        let changes = if shards.len() > 1 { CHANGES_MAX } else { 0 };
        Pace {
            intake: SOCKETS + witness + cpu,
            commit: slowest(&|author, hosts| trips.commit(author, hosts)).mul_f64(SLACK)
                + shown
                + cpu,
            changes_of_shard: slowest(&|_, _| plan.batch_interval) * changes,
            read: slowest(&|reader, hosts| trips.read(reader, hosts)) + shown + cpu,
        }
    }

    /// The same, while each request takes this much longer to reach its replica.
    pub fn with_delay(self, delay: Duration) -> Pace {
        Pace {
            intake: self.intake + delay,
            // A round of reservations comes before the batch, and another client's may come before that.
            commit: self.commit + 3 * delay,
            changes_of_shard: self.changes_of_shard + CHANGES_MAX * delay,
            read: self.read + delay,
        }
    }
}

struct Trips<'a>(&'a Plan);

impl Trips<'_> {
    fn one_way(&self, from: usize, to: usize) -> Duration {
        match self.0.region(from) == self.0.region(to) {
            _ if from == to => Duration::ZERO,
            true => self.0.delay(from, to) + self.0.jitter / 10,
            false => self.0.delay(from, to) + self.0.jitter,
        }
    }

    fn round(&self, from: usize, to: usize) -> Duration {
        2 * self.one_way(from, to)
    }

    /// Only the nodes of a founding shard that is never removed are sure to run, and to know the time.
    fn to_witness(&self, node: usize, history: &History) -> Duration {
        let plan = self.0;
        let may_vouch = |&other: &usize| match plan.reads {
            ReadProof::Local => false,
            ReadProof::Witness => other != node && plan.nodes() > 2,
            ReadProof::Quorum => plan.region(other) != plan.region(node),
        };
        let lasts = |&shard: &usize| history.removals.iter().all(|it| it.0 != shard);
        let sure = (0..plan.shards).filter(lasts).flat_map(|shard| plan.hosts(shard));
        let nearest = sure.filter(may_vouch).map(|it| self.round(node, it)).min();
        let farthest = (0..plan.nodes()).filter(may_vouch).map(|it| self.round(node, it)).max();
        nearest.or(farthest).unwrap_or_default()
    }

    /// An envelope or an acknowledgement waits this long for the next heartbeat.
    fn batching(&self) -> Duration {
        self.0.batch_interval.max(Duration::from_millis(2))
    }

    /// What disks and batching add to the trips by which an envelope is saved.
    fn saving(&self) -> Duration {
        // A sync takes up to twice its time, and may have to wait for the one before it.
        4 * self.0.sync_time + 2 * self.batching()
    }

    /// The trips after which `observer` knows that a majority has an envelope of `author`.
    fn known_saved(&self, author: usize, observer: usize, hosts: &[usize]) -> Duration {
        let through = |&saver: &usize| self.one_way(author, saver) + self.one_way(saver, observer);
        let mut times = Vec::from_iter(hosts.iter().map(through));
        times.sort_unstable();
        times[hosts.len() / 2]
    }

    fn commit(&self, author: usize, hosts: &[usize]) -> Duration {
        let everywhere = hosts.iter().map(|&it| self.known_saved(author, it, hosts)).max();
        // A batch waits for its envelope, and the envelope for the heartbeats by which the other lanes pass it.
        2 * self.batching() + everywhere.unwrap_or_default() + self.saving() + COMMIT_MARGIN
    }

    /// A read waits for the news that a write to its key is saved, as far as no head start has covered that.
    fn read(&self, reader: usize, hosts: &[usize]) -> Duration {
        let own = self.known_saved(reader, reader, hosts);
        let peers = hosts.iter().filter(|&&it| it != reader);
        let covered = peers.map(|&it| self.known_saved(reader, it, hosts)).max();
        let news = own.saturating_sub(covered.unwrap_or_default()) + 2 * self.0.jitter;
        let echo = match self.0.reads {
            ReadProof::Quorum => own + 2 * self.batching(),
            ReadProof::Local | ReadProof::Witness => Duration::ZERO,
        };
        echo + news + self.saving()
    }
}
