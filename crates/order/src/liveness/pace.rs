//! How far this replica is behind the majority.
//!
//! There are three grades. A replica that has *caught up* serves reads. One that is *current* may
//! have an open lane. One that *keeps pace* is as prompt as the network allows.
//!
//! Those compare a replica with the clock, so in a failover or an overload they fail everywhere at
//! once. A replica is *left behind* only if a peer does better, and its gateways gain by going there.

use std::time::Duration;

use crate::order::Order;
use crate::safety::commit::Progress;
use crate::{Time, nth_highest};

/// How far the horizon may trail the majority's clocks, beyond an RTT, in a replica that is
/// current.
const HORIZON_LAG_MAX: Duration = Duration::from_millis(100);
/// How far the applied time may trail the majority's clocks, beyond two RTTs. This is longer,
/// because applying also waits for the peers' disks.
const APPLY_LAG_MAX: Duration = Duration::from_secs(1);
/// How late applying and echoes may be, beyond an RTT and two heartbeat intervals, in a replica
/// that keeps pace.
const PACE_SLACK: Duration = Duration::from_millis(30);
/// How far the horizon may trail because the log has no room, before a replica gives up its lane.
const OUTRUN_BY: Duration = Duration::from_millis(500);
/// A replica that has caught up counts as such until it is this far behind.
const FALLEN_BEHIND: Duration = Duration::from_secs(3);
/// How much more a peer must have applied for this replica to be left behind, and to remain so. The
/// first is well above the cost of a detour, and well below the time that a client waits.
const LEFT_BEHIND_FROM: Duration = Duration::from_millis(500);
const LEFT_BEHIND_UNTIL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    has_caught_up: bool,
    is_left_behind: bool,
}

impl Pace {
    pub fn reviewed(self, order: &Order) -> Pace {
        let is_still_close = || order.apply_lag() < FALLEN_BEHIND && !order.repair.is_stranded();
        let allowed = if self.is_left_behind { LEFT_BEHIND_UNTIL } else { LEFT_BEHIND_FROM };
        let reach = order.applied_time() + allowed;
        Pace {
            has_caught_up: order.is_current() || (self.has_caught_up && is_still_close()),
            is_left_behind: (order.config.others())
                .any(|peer| order.peers[peer].applied > reach && order.is_present(peer)),
        }
    }
}

impl Order {
    /// Whether this replica has started and is not far behind the majority, as last heard.
    pub fn is_caught_up(&self) -> bool {
        self.is_started() && self.pace.has_caught_up
    }

    /// Whether a peer has applied far more than this replica, which lacks the bandwidth or the CPU
    /// to follow. Its lane delays no one and stays open, but it answers its own writes late.
    pub fn is_left_behind(&self) -> bool {
        self.pace.is_left_behind
    }

    /// Whether this replica is close enough behind the majority for others to wait on its lane.
    pub(crate) fn is_current(&self) -> bool {
        let Progress { vouched, horizon, .. } = self.progress;
        let rtt = self.widest_rtt();
        vouched > Time::ZERO
            && horizon + rtt + HORIZON_LAG_MAX >= vouched
            && self.apply_lag() <= rtt * 2 + APPLY_LAG_MAX
            && !self.repair.is_stranded()
    }

    /// Whether this replica applies as promptly as the network allows, and no backlog lies on its
    /// links. With such a backlog it would seem current, but its echoes would come late.
    pub(crate) fn keeps_pace(&self) -> bool {
        let allowed = self.widest_rtt() + self.heartbeat_interval() * 2 + PACE_SLACK;
        let echoes = self.peers.iter().filter_map(|peer| peer.echoed);
        let prompt = echoes.filter(|&(sent, _)| sent + allowed >= self.now.mono);
        self.apply_lag() <= allowed && prompt.count() >= self.config.majority()
    }

    /// Whether the others have long been saving envelopes for which my log has no room.
    pub(crate) fn is_outrun(&self) -> bool {
        let Progress { vouched, horizon, .. } = self.progress;
        let is_saved_without_me = |lane: usize| {
            let seen = self.peers.iter().map(|peer| peer.seen[lane]);
            !self.lanes[lane].holds(nth_highest(seen, self.config.majority()))
        };
        self.is_disk_behind()
            && horizon + self.widest_rtt() + OUTRUN_BY < vouched
            && self.config.others().any(is_saved_without_me)
    }

    /// How far the applied time trails the majority's clocks. The head start is subtracted, since
    /// those clocks run that far ahead of what may be applied.
    fn apply_lag(&self) -> Duration {
        let Progress { vouched, applied_time, .. } = self.progress;
        vouched.since(applied_time).saturating_sub(self.head_start())
    }
}
