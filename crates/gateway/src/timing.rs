//! What the gateway is told of time in each turn, and the timers that several of its layers share.
//!
//! The gateway never looks for a pause or a jump of a clock. Its host does, and passes down a [`Turn`] and any [`Gap`].

use std::time::Duration;

use cluster::ShardId;
use wire::Time;

/// How often links and sessions are looked at while no work is outstanding.
pub const IDLE_TICK: Duration = Duration::from_millis(100);

/// After a longer skip, deadlines that were worked out from the replicas' last statuses may be too far ahead.
pub const LONG_SKIP: Duration = Duration::from_millis(400);

/// What holds for one call of [`crate::Gateway::advance`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn {
    /// This node's bounds on the cluster's clock.
    pub earliest: Time,
    pub latest: Option<Time>,
    /// Whether they are proved against the nodes of other shards too.
    pub holds_across_shards: bool,
    /// What the cluster's clock reads, if there has been no gap but those that were reported.
    pub expected: Option<Time>,
    /// How late this turn is, for whatever reason. The gateway heard nothing meanwhile, so that is nobody's silence.
    pub lateness: Duration,
    /// How much of the time since the last turn no thread has seen pass. It was a pause, or a jump of the clocks.
    pub skip: Duration,
}

/// A correction to the age of every request that seems to have come by `until`.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    pub until: Duration,
    pub length: Duration,
    pub kind: GapKind,
    /// A replica has shown it, so replies may have been confirmed since it ended.
    pub is_hindsight: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GapKind {
    /// The monotonic clock may have jumped, so they may be younger than they seem.
    Skip,
    /// The cluster's clock has gained on the monotonic one.
    Cluster,
    /// This machine's wall clock has, at some instant after this one.
    Wall { after: Duration },
    /// Most wall clocks have gained on the cluster's clock. Each shard shows that for its own replies, if one is named.
    Calendar(Option<ShardId>),
}
