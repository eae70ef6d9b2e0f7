//! Keeps a node from moving anyone's clock ahead on its own word.
//!
//! A node brings its peers' answers up to date by its own monotonic clock. If both its clocks jump, it thus finds
//! that every wall clock agrees with it, and nothing but the gap between two of its turns shows otherwise. A stall
//! leaves the same gap, so the node keeps its proof. It only stops vouching for the wall clocks, until they have
//! answered again.

use crate::{MILLISECOND, Nanos, Rule};

/// A node that is not stalled takes a turn more often than this.
const GAP_BEYOND: Nanos = 50 * MILLISECOND;

#[derive(Default)]
pub struct Gaps {
    last_turn: Option<Nanos>,
    /// When the last gap ended, and the longest since the peers last bore this node out.
    unverified: Option<(Nanos, Nanos)>,
}

impl Gaps {
    /// Gaps count from the first turn on.
    pub fn begin(&mut self, now: Nanos) {
        self.last_turn.get_or_insert(now);
    }

    /// The monotonic clock has been read. Returns the length of the gap that this ends, or zero.
    pub fn note(&mut self, now: Nanos) -> Nanos {
        let Some(last) = &mut self.last_turn else { return 0 };
        let gap = now - *last;
        *last = now.max(*last);
        if gap <= GAP_BEYOND || !Rule::GapsVouchForNoWalls.is_kept() {
            return 0;
        }
        self.unverified = Some((now, gap.max(self.doubt())));
        gap
    }

    /// Every answer in use is to a ping that left at `asked` or later.
    pub fn verify(&mut self, asked: Nanos) {
        self.unverified.take_if(|(ended, _)| asked >= *ended);
    }

    /// How far the peers' clocks may be behind what this node takes them to read.
    pub fn doubt(&self) -> Nanos {
        self.unverified.map_or(0, |(_, longest)| longest)
    }
}
