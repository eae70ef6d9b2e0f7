//! What QUIC has sent, lost and repaired on a link, over a span of time.

use serde::{Deserialize, Serialize};

/// One end's counts. All but `repaired` are of what that end sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Packets {
    pub sent: u64,
    pub lost: u64,
    /// The peer's lost packets that this end has rebuilt from parity.
    pub repaired: u64,
    pub bytes: u64,
    /// Those of the bytes that were parity or repeats.
    pub parity_bytes: u64,
    /// How often a QUIC connection was given up for TCP.
    pub fallbacks: u64,
}

impl Packets {
    pub fn plus(self, other: Packets) -> Packets {
        self.combine(other, u64::saturating_add)
    }

    pub fn since(self, earlier: Packets) -> Packets {
        self.combine(earlier, u64::saturating_sub)
    }

    fn combine(self, other: Packets, each: fn(u64, u64) -> u64) -> Packets {
        Packets {
            sent: each(self.sent, other.sent),
            lost: each(self.lost, other.lost),
            repaired: each(self.repaired, other.repaired),
            bytes: each(self.bytes, other.bytes),
            parity_bytes: each(self.parity_bytes, other.parity_bytes),
            fallbacks: each(self.fallbacks, other.fallbacks),
        }
    }

    /// From 0 to 1. `None` if nothing was sent.
    pub fn loss(&self) -> Option<f64> {
        (self.sent > 0).then(|| (self.lost as f64 / self.sent as f64).min(1.0))
    }

    /// Parity's share of the bytes, from 0 to 1. `None` if nothing was sent.
    pub fn parity_share(&self) -> Option<f64> {
        (self.bytes > 0).then(|| self.parity_bytes as f64 / self.bytes as f64)
    }
}
