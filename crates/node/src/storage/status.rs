//! What an operator can see of a replica's disk and its transfers. Counts are since the start.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// The log since the last checkpoint: what a restart would replay.
    pub log_bytes: u64,
    pub syncs: u64,
    /// The time that all those syncs took.
    pub sync_micros: u64,
    pub checkpoint_bytes: u64,
    pub checkpoints: u64,
    /// The last checkpoint found no room, so the log is growing past its size.
    pub disk_full: bool,
    /// The state that this replica is copying from a peer.
    pub transfer: Option<Progress>,
    pub transfers: u64,
    /// 1 if this start found its files damaged and set them aside.
    pub repairs: u64,
    pub digest_checks: u64,
    /// Comparisons in which a peer's state differed from ours. Anything but 0 is serious.
    pub digest_mismatches: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Progress {
    /// The name of the node that is sending.
    pub from: String,
    pub slots_done: u32,
    pub slots_total: u32,
    pub bytes: u64,
}

impl Status {
    pub(super) fn count_sync(&mut self, bytes: u64, took: Duration) {
        self.log_bytes += bytes;
        self.syncs += 1;
        self.sync_micros += took.as_micros() as u64;
    }
}
