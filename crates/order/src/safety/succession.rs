//! Numbers boots so that the machine that came to a lane last always has the highest.
//!
//! A machine retires when it hears of a higher boot at another address. Any boot that its
//! predecessor ever announced may still turn up, from a peer that was away or from the restarted
//! predecessor. So boot numbers are divided into *eras*, each longer than any machine's count of
//! restarts, and each machine has an era of its own.
//!
//! A new machine cannot tell which eras are taken until enough peers have answered, and they answer
//! only the highest boot. So it first takes a tentative boot in an odd era, in which no start ever
//! finishes. Once that boot is answered, it is above every era in which a machine has started. The
//! machine then enters the even era that follows.
//!
//! ```text
//! 0        an empty disk that knows of no boot yet     era 2   the second machine
//! era 0    the founder                                 era 3   bids to succeed it
//! era 1    bids to succeed it                          era 4   the third machine
//! ```
//!
//! Two machines that bid for a lane at once cannot be told apart here, and either may keep it.

use rand::{Rng, RngExt};

use crate::record::Boot;

/// A recovery numbers its boots in microseconds and must outbid all eras, so they cannot be long.
const ERA: u64 = 1 << 20;

impl Boot {
    /// The boot to take at `address`, if this is the highest one known of the lane.
    pub fn successor(self, address: u64, is_member: bool, rng: &mut impl Rng) -> Boot {
        let nonce = rng.random();
        match self.number {
            0 if is_member => Boot { number: 1, nonce, address },
            // An empty disk stays at number 0, below every founder, however often it restarts. So
            // it will hear of the boot that it replaces.
            0 => Boot { number: 0, nonce: self.nonce.saturating_add(1 + (nonce >> 24)), address },
            number if self.address == address => Boot { number: number + 1, nonce, address },
            number => Boot { number: ((number / ERA + 1) | 1) * ERA, nonce, address },
        }
    }

    /// Whether this boot only finds out which era is free, and must give way to [`Boot::promoted`].
    pub fn is_tentative(self) -> bool {
        self.number == 0 || self.number / ERA % 2 == 1
    }

    /// The boot that follows a tentative one which enough peers have answered. It skips era 0 even
    /// if they knew of no boot at all, since a founder may yet turn up.
    pub fn promoted(self, rng: &mut impl Rng) -> Boot {
        Boot { number: (self.number / ERA + 1) * ERA, nonce: rng.random(), ..self }
    }
}
