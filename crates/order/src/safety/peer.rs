//! What one boot of a replica has said. All of it is forgotten when a later boot becomes known.

use std::time::Duration;

use crate::envelope::Position;
use crate::liveness::straggler::Report;
use crate::message::{Echo, HeldRange, Promise};
use crate::{MAX_REPLICAS, Time};

#[derive(Default)]
pub(crate) struct Peer {
    // The safety rules count these.
    /// The latest time that the peer has vouched for.
    pub time: Time,
    /// The peer's acknowledgement of each lane.
    pub seen: [Position; MAX_REPLICAS],
    /// The highest term of my lane on the peer's disk, which is its answer to my knock.
    pub my_term: u64,
    /// The latest promise for the peer's lane. It may name envelopes that have not arrived.
    pub promise: Option<Promise>,
    /// The latest promise whose envelopes have all arrived.
    pub usable_promise: Option<Promise>,
    /// The peer's newest heartbeat, which I echo, and when that arrived.
    pub heartbeat: Option<(Echo, Duration)>,
    /// The newest heartbeat of mine that the peer has echoed: when I sent it, and its time.
    pub echoed: Option<(Duration, Time)>,

    // Only the heuristics rely on these.
    /// When the peer sent its newest message, on its own monotonic clock.
    pub newest: u64,
    /// The part of each lane that the peer can serve.
    pub ranges: [HeldRange; MAX_REPLICAS],
    /// The peer's RTT to each replica in microseconds, or zero if it has none.
    pub rtts: [u32; MAX_REPLICAS],
    /// The lateness of each replica, as the peer measures it.
    pub lateness: Report,
    /// How far the peer has applied the order.
    pub applied: Time,
    /// Whether the peer knows the seal of my lane's highest term.
    pub knows_my_seal: bool,
    /// One bit for each replica that the peer does not hear directly.
    pub deaf_to: u32,
    /// The id of the peer's latest fetch of each lane.
    pub fetch_ids: [u64; MAX_REPLICAS],
}

impl Peer {
    pub fn is_deaf_to(&self, replica: usize) -> bool {
        self.deaf_to >> replica & 1 == 1
    }
}
