//! Who takes part in the shard, for those who decide whether a seat is vacant.

use std::time::Duration;

use super::Order;

/// One lane's holder, as this replica hears it.
#[derive(Clone, Copy, Debug)]
pub struct Attendance {
    /// The highest generation that is known to have come for the lane.
    pub generation: u32,
    /// Whether the lane's last term has ended. A log-only replica has no terms, and counts as sealed while it is behind or silent.
    pub is_sealed: bool,
    /// For how long it has neither voted, started nor fetched. It is zero while the holder is heard, and
    /// endless if this process has never heard it.
    pub absence: Duration,
    /// Whether it is heard, and its present boot has started.
    pub votes: bool,
    /// It is known to have voted after this instant of this replica's monotonic clock.
    pub voted_after: Duration,
}

impl Order {
    /// As of the last call that was given the time.
    pub fn attendance(&self, lane: usize) -> Attendance {
        let view = self.view();
        let is_me = lane == view.config.me;
        let absence = match is_me || view.is_present(lane) {
            true => Duration::ZERO,
            false => view.links[lane].silence(view.now.mono).unwrap_or(Duration::MAX),
        };
        let has_started =
            if is_me { self.is_started() } else { view.peers[lane].heartbeat.is_some() };
        Attendance {
            generation: self.generation_in(lane),
            is_sealed: match view.config.is_log_only(lane) {
                true => is_me || !view.keeps_up(lane),
                false => view.lanes[lane].is_decided(view.lanes[lane].top),
            },
            absence,
            votes: has_started && absence.is_zero(),
            voted_after: match is_me {
                true => Duration::MAX,
                false => view.peers[lane].echoed.map_or(Duration::ZERO, |(sent, _)| sent),
            },
        }
    }
}
