//! Shows a jump of the monotonic clock that is too short to be a skip, by comparing the machine's two
//! clocks. It cannot if the wall clock jumps too.

use crate::{MILLISECOND, Nanos, Rule};

/// A monotonic clock that gains less than this on the wall clock may just have been read later.
const JUMP_BEYOND: Nanos = 20 * MILLISECOND;
/// The wall clock's pace is judged over periods of at least this length.
const PERIOD: Nanos = 100 * MILLISECOND;
/// A wall clock that loses a twentieth in this many periods in a row is slow, or has stopped.
const SLOW_PERIODS: u32 = 3;

#[derive(Clone, Copy)]
struct Readings {
    mono: Nanos,
    wall: Nanos,
}

impl Readings {
    /// How much the monotonic clock has gained on the wall clock.
    fn gain_since(self, former: Readings) -> Nanos {
        (self.mono - former.mono).saturating_sub(self.wall - former.wall)
    }
}

pub struct WallWatch {
    last: Readings,
    period_began: Readings,
    slow_periods: u32,
}

impl WallWatch {
    pub fn new(mono: Nanos, wall: Nanos) -> WallWatch {
        let last = Readings { mono, wall };
        WallWatch { last, period_began: last, slow_periods: 0 }
    }

    /// Since the last note. A wall clock that has gone back or is slow says nothing, so that a wrong one
    /// cannot keep its node from having a proof.
    pub fn shows_jump(&self, mono: Nanos, wall: Nanos) -> bool {
        let is_witness = wall >= self.last.wall && self.slow_periods < SLOW_PERIODS;
        let has_gained = Readings { mono, wall }.gain_since(self.last) > JUMP_BEYOND;
        is_witness && has_gained && Rule::WallRevealsJumps.is_kept()
    }

    pub fn note(&mut self, mono: Nanos, wall: Nanos) {
        self.last = Readings { mono, wall };
        let length = mono - self.period_began.mono;
        if length >= PERIOD {
            let was_slow = self.last.gain_since(self.period_began) > length / 20;
            self.slow_periods = if was_slow { self.slow_periods.saturating_add(1) } else { 0 };
            self.period_began = self.last;
        }
    }
}
