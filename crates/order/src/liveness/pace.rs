//! How far this replica is behind the majority.
//!
//! There are three grades. A replica that has *caught up* serves reads. One that is *current* may
//! have an open lane. One that *keeps pace* is as prompt as the network allows.
//!
//! Those compare a replica with the clock, so in a failover or an overload they fail everywhere at
//! once. A replica is *left behind* only if a peer does better, and its gateways gain by going there.

use std::time::Duration;

use super::repair::Repair;
use super::view::{LEFT_BEHIND_FROM, View};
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
/// A replica that has commits to apply is also left behind once a peer has applied this much more for so long. A detour
/// costs less than that, and what a stall or a failover has left to apply takes less time.
const LAGS_FROM: Duration = Duration::from_millis(150);
const LAGS_FOR: Duration = Duration::from_millis(300);
/// A replica that is left behind remains so while a peer has applied this much more.
const LEFT_BEHIND_UNTIL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Pace {
    has_caught_up: bool,
    is_left_behind: bool,
    trails: bool,
    lags_since: Option<Duration>,
}

impl Pace {
    pub fn review(&mut self, view: &View, repair: &Repair) {
        let is_still_close = || apply_lag(view) < FALLEN_BEHIND && !repair.is_stranded();
        self.has_caught_up = is_current(view, repair) || (self.has_caught_up && is_still_close());
        let furthest = view.config.others().map(|peer| view.gossip[peer].applied).max();
        let lag = furthest.map(|it| (it + inbound_delay(view)).since(view.core.applied_time()));
        let (now, lag) = (view.now.mono, lag.unwrap_or_default());
        self.trails = !lag.is_zero();
        // Where full links cause so short a lag, a detour would only fill them more.
        let lags = lag > LAGS_FROM && view.core.has_commit();
        self.lags_since = lags.then(|| self.lags_since.unwrap_or(now));
        self.is_left_behind = self.lags_since.is_some_and(|since| now >= since + LAGS_FOR)
            || lag > if self.is_left_behind { LEFT_BEHIND_UNTIL } else { LEFT_BEHIND_FROM };
    }

    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn trails(&self) -> bool {
        self.trails
    }

    pub fn is_left_behind(&self) -> bool {
        self.is_left_behind
    }
}

/// By how much even the freshest of my peers' heartbeats is older than its route explains.
///
/// A replica with queues on its way in hears of its peers' progress as late as it gets their envelopes.
/// If it took their word as it stands, it would never find itself behind.
fn inbound_delay(view: &View) -> Duration {
    let delay = |peer: usize| {
        let as_of = Some(view.gossip[peer].applied_as_of).filter(|&it| it != Time::ZERO)?;
        let usual = view.links[peer].route_rtt()? / 2 + view.heartbeat_interval();
        Some(view.core.cluster_time(view.now).since(as_of).saturating_sub(usual))
    };
    view.config.others().filter_map(delay).min().unwrap_or_default()
}

/// Whether this replica is close enough behind the majority for others to wait on its lane.
pub fn is_current(view: &View, repair: &Repair) -> bool {
    let Progress { vouched, horizon, .. } = *view.progress;
    let rtt = view.widest_rtt();
    vouched > Time::ZERO
        && horizon + rtt + HORIZON_LAG_MAX >= vouched
        && apply_lag(view) <= rtt * 2 + APPLY_LAG_MAX
        && !repair.is_stranded()
}

/// Whether this replica applies as promptly as the network allows, and no backlog lies on its
/// links. With such a backlog it would seem current, but its echoes would come late.
pub fn keeps_pace(view: &View) -> bool {
    let allowed = view.widest_rtt() + view.heartbeat_interval() * 2 + PACE_SLACK;
    let echoes = view.peers.iter().filter_map(|peer| peer.echoed);
    let prompt = echoes.filter(|&(sent, _)| sent + allowed >= view.now.mono);
    apply_lag(view) <= allowed && prompt.count() >= view.config.majority()
}

/// Whether the others have long been saving envelopes for which my log has no room.
pub fn is_outrun(view: &View) -> bool {
    let Progress { vouched, horizon, .. } = *view.progress;
    let is_saved_without_me = |lane: usize| {
        let seen = view.peers.iter().map(|peer| peer.seen[lane]);
        !view.lanes[lane].holds(nth_highest(seen, view.config.majority()))
    };
    view.core.is_disk_behind()
        && horizon + view.widest_rtt() + OUTRUN_BY < vouched
        && view.config.others().any(is_saved_without_me)
}

/// How far the applied time trails the majority's clocks. The head start is subtracted, since
/// those clocks run that far ahead of what may be applied.
fn apply_lag(view: &View) -> Duration {
    let Progress { vouched, applied_time, .. } = *view.progress;
    vouched.since(applied_time).saturating_sub(view.core.head_start())
}
