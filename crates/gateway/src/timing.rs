//! What the gateway is told of time in each turn, and the timers that follow from the time allowed for an answer.
//!
//! The gateway never looks for a pause or a jump of a clock. Its host does, and passes down a [`Turn`] and any [`Gap`].

use std::time::Duration;

use cluster::ShardId;
use wire::Time;

/// Stock clients send a command again after two seconds of silence, so an answer is promised within this long.
const PROMISED: Duration = Duration::from_millis(1500);
/// What one step leaves for the next.
const SLACK: Duration = Duration::from_millis(100);

/// How long a command may go unanswered. The rest of the promise is for an error to wait for the end of its pipeline.
pub const ANSWER_WITHIN: Duration = PROMISED.saturating_sub(SLACK);
/// A batch is overdue this long after it left, which is just before its clients are told `UNKNOWN`.
pub const OVERDUE_AFTER: Duration = ANSWER_WITHIN.saturating_sub(SLACK);
/// How long a read waits for a replica to ask, and for another once one has refused it.
pub const WAIT_FOR_ANY: Duration = OVERDUE_AFTER.saturating_sub(SLACK);
pub const WAIT_FOR_ANOTHER: Duration = PROMISED.checked_div(3).unwrap();
/// How long a copy of a batch stays valid at most. It runs out sooner if a client would otherwise be
/// told `UNKNOWN` first, so no op can take effect after its client's next write.
pub const COPY_LIFE: Duration = ANSWER_WITHIN.checked_div(2).unwrap();

/// The widest RTT for which the times of commits are chosen.
const RTT: Duration = Duration::from_millis(150);
/// Beyond this one, a hand-over and the three commits of a request across shards no longer fit in the time for an answer.
pub const FAR_RTT: Duration = RTT.saturating_add(RTT.checked_div(3).unwrap());
/// An upload needs all the time that it can get, and its fragments have just shown that commits work.
pub const LAST_COMMIT_OF_UPLOAD: Duration = RTT.saturating_add(SLACK);
/// A write is refused if it has less time than this left to commit, because it would probably end as
/// `UNKNOWN`. This allows for a detour through another region.
pub const LAST_COMMIT: Duration = LAST_COMMIT_OF_UPLOAD.saturating_add(RTT);
/// A shard that keeps writes waiting has a queue of its own, so its commits take longer.
pub const LAST_COMMIT_UNDER_LOAD: Duration = LAST_COMMIT.saturating_add(RTT).saturating_add(SLACK);
/// After this long without a replica to write through, no commit would be in time. So commands are refused without waiting.
pub const OUTAGE: Duration = ANSWER_WITHIN.saturating_sub(LAST_COMMIT);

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
