//! How far apart the nodes' clocks provably are.
//!
//! Replicas compare clocks on every beat, but only within their shard, and it is skew between
//! shards that can reorder a client's writes. The observer's own request bounds each node's clock
//! to within a round trip, which is too loose for a far region. So a far node is also placed
//! relative to a peer near the observer, and the tighter bound is kept. Only what the bounds prove
//! is reported: a slow or busy network widens them, and raises no alarm.

use serde::Serialize;

use crate::overview::{Answer, Reached};
use crate::report::Replica;
use crate::shard::Shard;

/// Where a clock lies relative to another, in milliseconds.
#[derive(Clone, Copy)]
struct Bounds {
    low: f64,
    high: f64,
}

impl Bounds {
    fn between(a: f64, b: f64) -> Bounds {
        Bounds { low: a.min(b), high: a.max(b) }
    }

    fn width(self) -> f64 {
        self.high - self.low
    }

    fn plus(self, other: Bounds) -> Bounds {
        Bounds { low: self.low + other.low, high: self.high + other.high }
    }

    /// The least that it can be ahead of `time`, or behind it if negative.
    fn beyond(self, time: f64) -> f64 {
        time.clamp(self.low, self.high) - time
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Clocks {
    /// Some two clocks differ by at least this much.
    pub skew_ms: f64,
    /// Half the shortest round trip to a majority. No replica applies a write sooner after its
    /// time, so less skew reorders nothing.
    pub tolerated_ms: Option<f64>,
    /// By node, how far it is at least from the median clock.
    #[serde(skip)]
    pub offsets_ms: Vec<f64>,
}

impl Clocks {
    pub fn new(answers: &[Answer], shards: &[Shard]) -> Clocks {
        let bounds = bound_clocks(answers, shards);
        let known = || bounds.iter().flatten();
        let latest = known().map(|it| it.low).fold(f64::MIN, f64::max);
        let earliest = known().map(|it| it.high).fold(f64::MAX, f64::min);
        // The middle of wide bounds says more about the network than about the clock.
        let mut tightest: Vec<&Bounds> = known().collect();
        tightest.sort_by(|a, b| a.width().total_cmp(&b.width()));
        let widest = tightest.get(tightest.len() / 2).map_or(0.0, |it| it.width() * 2.0);
        tightest.retain(|it| it.width() <= widest);
        let mut middles: Vec<f64> = tightest.iter().map(|it| it.low.midpoint(it.high)).collect();
        middles.sort_by(f64::total_cmp);
        // If half the clocks disagree with the other half, the observer's own breaks the tie.
        let middle = |index: usize| middles.get(index / 2).copied().unwrap_or_default();
        let median = 0f64.clamp(middle(middles.len().saturating_sub(1)), middle(middles.len()));
        let trips = shards.iter().flat_map(|shard| {
            shard.replicas().filter_map(|replica| majority_round_trip(replica, shard.majority()))
        });
        Clocks {
            skew_ms: (latest - earliest).max(0.0),
            tolerated_ms: trips.min_by(f64::total_cmp).map(|trip| trip / 2.0),
            offsets_ms: bounds.iter().map(|it| it.map_or(0.0, |it| it.beyond(median))).collect(),
        }
    }
}

/// By node, its clock minus the observer's.
fn bound_clocks(answers: &[Answer], shards: &[Shard]) -> Vec<Option<Bounds>> {
    let by_request = |Reached { report, sent_ms, received_ms }: &Reached| {
        Bounds::between(report.answered_ms - received_ms, report.asked_ms - sent_ms)
    };
    let direct: Vec<_> = answers.iter().map(|it| it.as_ref().ok().map(by_request)).collect();
    let mut best = direct.clone();
    for (near, far) in shards.iter().flat_map(Shard::pairs).flat_map(|(a, b)| [(a, b), (b, a)]) {
        let by_beats = near.replica.zip(far.replica).and_then(|(a, b)| by_beats(a, b));
        if let Some(bounds) = direct[near.node].zip(by_beats).map(|(a, b)| a.plus(b))
            && best[far.node].is_none_or(|known| bounds.width() < known.width())
        {
            best[far.node] = Some(bounds);
        }
    }
    best
}

/// `to`'s clock minus `from`'s. A delay misleads the two ends in opposite directions.
fn by_beats(from: &Replica, to: &Replica) -> Option<Bounds> {
    let offset = |of: &Replica, at: &Replica| {
        at.peer(of.lane).filter(|peer| peer.is_linked && peer.is_heard())?.clock_offset_ms
    };
    Some(Bounds::between(offset(to, from)?, -offset(from, to)?))
}

fn majority_round_trip(replica: &Replica, majority: usize) -> Option<f64> {
    let mut trips: Vec<f64> = replica.peers.iter().filter_map(|it| it.round_trip_ms).collect();
    trips.sort_by(f64::total_cmp);
    trips.get(majority.checked_sub(2)?).copied()
}
