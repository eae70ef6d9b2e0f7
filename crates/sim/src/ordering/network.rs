//! Links between replicas, one for each direction.

use std::time::Duration;

use order::MessageKind;

use crate::dice::Dice;

/// How one direction of a link treats what is sent over it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    pub delay: Duration,
    /// A random extra delay of up to this much.
    pub jitter: Duration,
    /// As in TCP, a late message holds up those behind it. Otherwise they overtake it.
    pub in_order: bool,
    /// The share of messages that are lost, and that arrive twice.
    pub loss: f64,
    pub repeats: f64,
    /// The share of messages that are late by `stall`, as after a retransmission.
    pub stalls: f64,
    pub stall: Duration,
    /// One bit for each kind of message that does not get through.
    pub blocked: u16,
    /// Blocked messages are kept, to arrive much later, instead of being dropped.
    pub keeps_blocked: bool,
    /// When the last message sent in order arrives.
    pub busy_until: Duration,
}

impl Link {
    pub const ALL_KINDS: u16 = u16::MAX;

    pub fn bit(kind: MessageKind) -> u16 {
        1 << kind as u16
    }

    pub(super) fn arrival(&mut self, now: Duration, dice: &mut Dice) -> Duration {
        let stall = if dice.chance(self.stalls) { self.stall } else { Duration::ZERO };
        let arrival = now + self.delay + dice.up_to(self.jitter) + stall;
        if self.in_order {
            self.busy_until = self.busy_until.max(arrival);
            return self.busy_until;
        }
        arrival
    }
}
