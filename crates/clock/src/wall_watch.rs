//! Shows a jump of the monotonic clock that is too short to be a skip, by comparing the machine's two
//! clocks. It cannot if the wall clock jumps too.

use crate::{MILLISECOND, Nanos, Rule};

/// A monotonic clock that gains less than this on the wall clock may just have been read later.
const JUMP_BEYOND: Nanos = 20 * MILLISECOND;
/// A wall clock that goes back by no more than this still shows a jump, if the two turns were further apart
/// than an idle node's are. Otherwise a false alarm would follow every step back.
const WITNESS_UNLESS_BACK: Nanos = 25 * MILLISECOND;
/// The wall clock's pace is judged over periods of at least this length.
const PERIOD: Nanos = 100 * MILLISECOND;
/// A wall clock that loses a twentieth in this many periods in a row is slow, or has stopped.
const SLOW_PERIODS: usize = 3;
/// The loss of a wall clock that has stopped. Losses are in thousandths of the time that passed.
const WHOLE: Nanos = 1000;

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

/// What the wall clock shows of the monotonic one. Either may be the wall clock's own fault.
#[derive(Clone, Copy)]
pub enum Slip {
    Jumped(Nanos),
    MayHaveStood,
}

pub struct WallWatch {
    last: Readings,
    period_began: Readings,
    /// The wall clock's loss in each of the last periods.
    losses: [Nanos; SLOW_PERIODS],
}

impl WallWatch {
    pub fn new(mono: Nanos, wall: Nanos) -> WallWatch {
        let last = Readings { mono, wall };
        WallWatch { last, period_began: last, losses: [0; SLOW_PERIODS] }
    }

    /// Notes both clocks, and says what they show since the last note.
    pub fn read(&mut self, mono: Nanos, wall: Nanos) -> Option<Slip> {
        let gain = Readings { mono, wall }.gain_since(self.last);
        // A wall clock that has been set back can hide a standstill of any length.
        let is_set_back = wall < self.last.wall && gain > JUMP_BEYOND;
        let slip = match self.shows_jump(mono, wall) {
            true => Some(Slip::Jumped(gain.min(mono - self.last.mono))),
            false => (gain < -JUMP_BEYOND || is_set_back).then_some(Slip::MayHaveStood),
        };
        self.note(mono, wall);
        slip
    }

    /// A wall clock that has gone far back says nothing, and a slow one is judged by its
    /// recent pace, so that a wrong one cannot keep its node from having a proof.
    fn shows_jump(&self, mono: Nanos, wall: Nanos) -> bool {
        let is_long = mono - self.last.mono > 2 * JUMP_BEYOND;
        let is_witness = wall >= self.last.wall - if is_long { WITNESS_UNLESS_BACK } else { 0 };
        let gain = Readings { mono, wall }.gain_since(self.last).min(mono - self.last.mono);
        let has_gained =
            gain > JUMP_BEYOND && gain - JUMP_BEYOND > self.usual_gain(mono - self.last.mono);
        is_witness && has_gained && Rule::WallRevealsJumps.is_kept()
    }

    /// What a slow wall clock explains. It may lose a whole period's worth at once.
    fn usual_gain(&self, elapsed: Nanos) -> Nanos {
        let is_slow = self.losses.iter().all(|&loss| loss > WHOLE / 20);
        let worst = self.losses.into_iter().fold(0, Nanos::max);
        if is_slow { elapsed.max(PERIOD) / WHOLE * worst } else { 0 }
    }

    fn note(&mut self, mono: Nanos, wall: Nanos) {
        self.last = Readings { mono, wall };
        let length = mono - self.period_began.mono;
        if length >= PERIOD {
            let loss = self.last.gain_since(self.period_began) / (length / WHOLE);
            self.losses.rotate_right(1);
            self.losses[0] = loss.min(WHOLE);
            self.period_began = self.last;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a jump shows after a second in which the wall clock ran at `percent` of the right pace.
    fn shows(percent: Nanos, stall_ms: Nanos, jump_ms: Nanos) -> bool {
        let wall_at = |ms: Nanos| ms * MILLISECOND * percent / 100;
        let mut watch = WallWatch::new(0, 0);
        (1..=100).for_each(|turn| watch.note(turn * 10 * MILLISECOND, wall_at(turn * 10)));
        watch.shows_jump((1000 + stall_ms + jump_ms) * MILLISECOND, wall_at(1000 + stall_ms))
    }

    #[test]
    fn a_slow_wall_clock_shows_a_jump() {
        assert!(shows(90, 10, 259));
        assert!(shows(90, 10, 35));
        assert!(shows(50, 10, 259));
    }

    /// Cluster seed 7001558.
    #[test]
    fn a_wall_clock_that_goes_back_a_little_shows_a_jump_and_makes_up_none() {
        let shown = |elapsed_ms: Nanos, back_ms: Nanos| {
            let slip = WallWatch::new(0, 0).read(elapsed_ms * MILLISECOND, -back_ms * MILLISECOND);
            if let Some(Slip::Jumped(by)) = slip { by / MILLISECOND } else { 0 }
        };
        assert_eq!(shown(90, 10), 90);
        assert_eq!(shown(25, 10), 0);
        assert_eq!(shown(72, 28), 0);
    }

    #[test]
    fn a_slow_or_stopped_wall_clock_takes_no_stall_for_a_jump() {
        for percent in [0, 10, 50, 90, 100] {
            assert!(!shows(percent, 400, 0), "at {percent}%");
        }
    }
}
