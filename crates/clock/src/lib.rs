//! Bounds on the cluster's clock.
//!
//! Linearizable reads rest on one invariant. If one node reads its `earliest` bound, and any node
//! later reads its `latest` bound, then the first reading is not above the second.

use std::time::Duration;

/// Nanoseconds since the Unix epoch.
pub type Time = u64;

/// What a node knows about the cluster's clock at one instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    /// The cluster's clock has certainly reached this time.
    pub earliest: Time,
    /// The cluster's clock has certainly not passed this time. Absent while the node has no proof.
    pub latest: Option<Time>,
}

/// Evidence from which [`Bounds`] follow at any later instant of the node's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Proof {
    taken_at: Duration,
    bounds: Bounds,
}

impl Proof {
    /// Takes a wall clock at its word.
    pub fn trusting(mono: Duration, wall: Time) -> Proof {
        Proof { taken_at: mono, bounds: Bounds { earliest: wall, latest: Some(wall) } }
    }

    /// The bounds at this instant of the monotonic clock.
    pub fn at(&self, mono: Duration) -> Bounds {
        let Some(latest) = self.bounds.latest else { return self.bounds };
        let shift = |time: Time| {
            (time + mono.as_nanos() as Time).saturating_sub(self.taken_at.as_nanos() as Time)
        };
        Bounds { earliest: shift(self.bounds.earliest), latest: Some(shift(latest)) }
    }
}
