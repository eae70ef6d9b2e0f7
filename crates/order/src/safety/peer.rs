//! What one boot of a replica has said. All of it is forgotten when a later boot becomes known.

use std::time::Duration;

use crate::message::{Echo, Promise};
use crate::record::{Boot, Position};
use crate::{MAX_REPLICAS, Time};

#[derive(Default)]
pub(crate) struct Peer {
    /// How far it has each lane on disk, even if it has fenced the term. Only a log-only replica notes this.
    pub held: [Position; MAX_REPLICAS],
    /// Whether its order lacks envelopes that I have applied.
    pub contradicts: bool,
    /// An earlier boot with the same number, which this one's disk has therefore forgotten.
    pub displaced: Option<Boot>,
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
    /// The signature of its latest last word.
    pub last_signature: Option<u64>,
}
