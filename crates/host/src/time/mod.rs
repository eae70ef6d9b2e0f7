//! Decides whether this process was paused, or its clocks have jumped or stood still.
//!
//! Only this module and the crate `clock` look for that. Whatever thread reads the clocks passes the reading through one
//! [`clock::Watch`]. So a long turn is no gap, as long as any thread has seen the time pass.
//!
//! ```text
//! keeper       what the gateway is told in each turn
//! expectation  what the cluster's clock should read, and the gaps that other readings show
//! hold         the requests that wait while the replicas' proofs are in doubt
//! ```

mod expectation;
mod hold;
mod keeper;

use std::time::Duration;

pub use hold::Hold;
pub use keeper::Timekeeper;

/// Input that is read this soon after a gap may have waited in the network all through it.
const BACKLOG: Duration = Duration::from_millis(250);
/// One clock may gain this much on another just by being read later, or by steering.
const NOISE: Duration = Duration::from_millis(20);
/// A replica's order time may be this far ahead of the cluster's clock, by its head start and its clock error.
const HEAD_START_MAX: Duration = Duration::from_millis(600);

/// One reading of the machine's own two clocks.
#[derive(Clone, Copy, Debug)]
pub struct MachineTime {
    /// The monotonic clock. It runs on through any suspension that the kernel knows of.
    pub mono: Duration,
    /// The wall clock, in nanoseconds since the Unix epoch.
    pub wall: order::Time,
    /// How much of `mono` no thread has seen pass, by [`clock::Watch::read`].
    pub unseen: Duration,
}

/// What a node's gateway knows of the cluster's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct GatewayProof {
    pub(crate) proof: clock::Proof,
    /// Only then can it give a read its time, in place of the replica's own.
    pub(crate) holds_across_shards: bool,
}

/// The rules that the simulator takes out, one at a time, to show that it would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// After a leap of the wall clock, the gateway uses no proof until one has been renewed.
    LeapsSuspendProofs,
    /// And the replicas get no request that needs one, until the node's peers have answered again.
    LeapsHoldRequests,
    /// What the cluster's clock gains on the monotonic clock counts towards a reply's age.
    BoundsShowFreezes,
    /// A replica's order time shows a long gap before the bounds do.
    OrderTimeShowsSuspensions,
    /// What the wall clock gains counts too.
    WallShowsSuspensions,
    /// So does what most wall clocks gain on order time.
    CalendarsShowSuspensions,
    /// Until the time is first known, a wrong wall clock may hide any gap.
    WrongWallsMayHideGaps,
    /// A skip is no pause if the cluster's clock has gained another length.
    PausesMustFit,
}

switch::rules!(Rule);
