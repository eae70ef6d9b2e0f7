//! How one direction of a link treats what is sent over it.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

const PACKET_BYTES: usize = 1448;
/// How long a sender takes to notice a loss, beyond the round trip that the repair costs.
const LOSS_DETECTION: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Conditions {
    pub cut: bool,
    /// One way.
    pub delay: Duration,
    /// A random extra delay of up to this much.
    pub jitter: Duration,
    /// The share of packets that are lost. A relayed connection stalls instead, for as long as the
    /// repair would take.
    pub loss: f64,
    /// A bottleneck that all packets share. Each relayed connection has this much to itself.
    pub bytes_per_second: Option<u64>,
    /// For this long, about every two seconds, all packets are lost.
    pub burst: Duration,
    pub blocks_udp: bool,
    /// Each UDP packet is followed by a copy of an earlier one, which may have been altered.
    pub forges_udp: bool,
    /// Larger packets are dropped, and their sender is not told.
    pub largest_packet: Option<usize>,
}

impl Conditions {
    /// How long `bytes` take to cross, apart from any wait for bandwidth.
    pub(super) fn transit(&self, bytes: usize, random: &mut SmallRng) -> Duration {
        let mut transit = self.delay;
        if !self.jitter.is_zero() {
            transit += self.jitter.mul_f64(random.random());
        }
        let packets = bytes.div_ceil(PACKET_BYTES).max(1) as i32;
        if self.loss > 0.0 && random.random::<f64>() >= (1.0 - self.loss).powi(packets) {
            transit += 2 * self.delay + LOSS_DETECTION;
        }
        transit
    }

    pub(super) fn time_on_wire(&self, bytes: usize) -> Duration {
        let time = |rate: u64| Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
        self.bytes_per_second.map_or(Duration::ZERO, time)
    }
}
