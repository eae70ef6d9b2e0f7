//! What one direction of a path between regions does to packets.

use std::time::Duration;

use crate::dice::Dice;

/// The mean time from one burst to the next.
const BURST_GAP: Duration = Duration::from_secs(2);
/// The most that a reordered packet, or the second of a doubled one, is held back.
const HELD_MAX: Duration = Duration::from_millis(30);

/// The default is a perfect path. The shares are of all packets, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    pub loss: f64,
    /// Every packet is lost for this long, about every 2 s.
    pub burst: Duration,
    /// Each packet is held back by up to this long, by itself, so that they overtake each other.
    pub scatter: Duration,
    pub reordered: f64,
    pub doubled: f64,
    pub corrupted: f64,
    /// A larger UDP payload is dropped without a word. Zero blocks UDP.
    pub payload_max: Option<usize>,
}

#[derive(Clone, Default)]
pub struct Route {
    pub conditions: Conditions,
    burst_ends: Duration,
}

impl Route {
    /// Whether a packet that leaves now is lost, whatever its protocol.
    pub fn loses(&mut self, now: Duration, dice: &mut Dice) -> bool {
        let Conditions { loss, burst, .. } = self.conditions;
        if !burst.is_zero() && self.burst_ends <= now {
            self.burst_ends = now + BURST_GAP / 2 + dice.up_to(BURST_GAP);
        }
        (now < self.burst_ends && self.burst_ends <= now + burst) || dice.chance(loss)
    }

    /// The copies of a UDP packet that arrive, each with how long it is held back.
    pub fn carry(
        &mut self,
        now: Duration,
        packet: &[u8],
        dice: &mut Dice,
    ) -> Vec<(Duration, Vec<u8>)> {
        let Conditions { scatter, reordered, doubled, corrupted, payload_max, .. } =
            self.conditions;
        if self.loses(now, dice) || payload_max.is_some_and(|most| packet.len() > most) {
            return Vec::new();
        }
        let held = if dice.chance(reordered) { dice.up_to(HELD_MAX) } else { Duration::ZERO };
        let held = if scatter.is_zero() { held } else { held + dice.up_to(scatter) };
        let mut copies = vec![(held, packet.to_vec())];
        if dice.chance(doubled) {
            copies.push((dice.up_to(HELD_MAX), packet.to_vec()));
        }
        if dice.chance(corrupted) {
            let bytes = &mut copies[0].1;
            match dice.chance(0.8) {
                true => bytes[dice.below(packet.len())] ^= 1 << dice.below(8),
                false => bytes.truncate(dice.below(packet.len())),
            }
        }
        copies
    }
}

/// A link of limited rate, which drops what does not fit in its queue.
pub struct Bottleneck {
    bytes_per_second: f64,
    queue: Duration,
    free_at: Duration,
}

impl Bottleneck {
    pub fn new(bytes_per_second: f64, queue: Duration) -> Bottleneck {
        Bottleneck { bytes_per_second, queue, free_at: Duration::ZERO }
    }

    /// When the packets that it holds now will have left.
    pub fn free_at(&self, now: Duration) -> Duration {
        self.free_at.max(now)
    }

    /// When the packet leaves, unless it is dropped.
    pub fn admit(&mut self, now: Duration, bytes: usize) -> Option<Duration> {
        if self.free_at > now + self.queue {
            return None;
        }
        self.free_at =
            self.free_at(now) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        Some(self.free_at)
    }
}
