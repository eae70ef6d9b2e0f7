//! Keeps a replica from applying a new stop of scripts until every peer has accepted that stop.
//!
//! One replica is enough to answer a call, so a majority cannot know that nobody has. A peer shows
//! that it accepts the stop by opening a link, since links between nodes with different stops are
//! refused, and a node that has finished the call does not start.

use std::collections::BTreeSet;

use cluster::ScriptCall;
use order::Time;

/// The default waits for nothing.
#[derive(Clone, Debug, Default)]
pub struct Consent {
    /// The order times of the stops that this replica has never applied.
    stops: Vec<Time>,
    /// The lanes that have not been linked to this replica since it started.
    awaited: BTreeSet<usize>,
}

impl Consent {
    pub fn new(new_stops: &[ScriptCall], peers: impl Iterator<Item = usize>) -> Consent {
        let stops = new_stops.iter().map(|stop| Time::from_nanos(stop.nanos)).collect();
        Consent { stops, awaited: peers.collect() }
    }

    pub(crate) fn note_link(&mut self, lane: usize) {
        self.awaited.remove(&lane);
    }

    /// The latest order time that may be applied. A state that is past a stop has come from a peer
    /// that had everyone's consent.
    pub(crate) fn limit(&self, applied: Time) -> Time {
        let ahead = self.stops.iter().filter(|&&stop| stop >= applied && !self.awaited.is_empty());
        ahead.min().map_or(Time::MAX, |stop| stop.previous())
    }
}
