//! Commands and their latencies over a span of time. Spans subtract, and nodes add up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::teams::UserCounts;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Traffic {
    pub seconds: f64,
    pub commands: u64,
    /// Commands answered with `TRYAGAIN` or `OOM`.
    pub refused: u64,
    /// Commands answered with `UNKNOWN`.
    pub unknown: u64,
    /// Commands of cluster clients that another node's replica answered.
    pub forwarded: u64,
    /// Blocking pops that had to wait. Their time is the producer's, so it is not in `pops`.
    pub parked_pops: u64,
    pub pops: Histogram,
    pub writes: Histogram,
    pub reads: Histogram,
    pub read_waits: ReadWaits,
    /// By the user's name.
    pub users: BTreeMap<String, UserCounts>,
}

/// How long reads waited at this node's replicas, whichever gateway sent them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadWaits {
    pub answered: u64,
    /// The answered reads that had to wait for a write, for the horizon or for a quorum.
    pub waited: u64,
    pub sum_us: u64,
}

impl Traffic {
    pub fn since(&self, earlier: &Traffic) -> Traffic {
        let of_user = |(name, counts): (&String, &UserCounts)| {
            (name.clone(), counts.since(earlier.users.get(name).copied().unwrap_or_default()))
        };
        Traffic {
            seconds: self.seconds - earlier.seconds,
            commands: self.commands - earlier.commands,
            refused: self.refused - earlier.refused,
            unknown: self.unknown - earlier.unknown,
            forwarded: self.forwarded - earlier.forwarded,
            parked_pops: self.parked_pops - earlier.parked_pops,
            pops: self.pops.since(&earlier.pops),
            writes: self.writes.since(&earlier.writes),
            reads: self.reads.since(&earlier.reads),
            read_waits: self.read_waits.since(&earlier.read_waits),
            users: self.users.iter().map(of_user).collect(),
        }
    }

    pub fn per_second(&self, count: u64) -> f64 {
        if self.seconds > 0.0 { count as f64 / self.seconds } else { 0.0 }
    }

    pub fn drop_buckets(&mut self) {
        for latencies in [&mut self.pops, &mut self.writes, &mut self.reads] {
            latencies.buckets.clear();
        }
    }
}

impl ReadWaits {
    fn since(&self, earlier: &ReadWaits) -> ReadWaits {
        ReadWaits {
            answered: self.answered.saturating_sub(earlier.answered),
            waited: self.waited.saturating_sub(earlier.waited),
            sum_us: self.sum_us.saturating_sub(earlier.sum_us),
        }
    }

    pub fn add(&mut self, other: &ReadWaits) {
        self.answered += other.answered;
        self.waited += other.waited;
        self.sum_us += other.sum_us;
    }

    /// The share of the reads that waited, from 0 to 1. `None` without reads.
    pub fn share(&self) -> Option<f64> {
        (self.answered > 0).then(|| self.waited as f64 / self.answered as f64)
    }

    /// The mean wait of the reads that waited. `None` if none did.
    pub fn mean_ms(&self) -> Option<f64> {
        (self.waited > 0).then(|| self.sum_us as f64 / 1000.0 / self.waited as f64)
    }
}
