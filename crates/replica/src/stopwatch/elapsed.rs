//! Measures how much time has surely passed on this machine between two turns.
//!
//! That is the monotonic clock, checked by the wall clock over a long turn and by the node's region. Across a restart
//! it is the wall clock, checked by the monotonic one unless the machine has been rebooted.

use std::time::Duration;

use clock::Bounds;
use machine::Rule;
use order::{Calendar, Time};

use super::word::span;

/// A longer turn may be a jump, and counts only as far as the wall clock shows it too.
const TURN_MAX: Duration = Duration::from_millis(50);
/// The cluster's clock may be trimmed to run so much faster than the monotonic one.
const TRIM_ONE_IN: u32 = 5000;
/// Wider bounds do not show that a clock is in step with its region's.
const BOUNDS_WIDTH_MAX: Duration = Duration::from_secs(2);
/// Two comparisons with the wall clocks can differ by this much for the width of the bounds alone.
const WALLS_DOUBT_MAX: Duration = BOUNDS_WIDTH_MAX.saturating_mul(2);

/// The time that a turn has added, and the time that earlier turns turn out to have made up.
pub struct Lap {
    pub gain: Duration,
    pub loss: Duration,
}

/// An instant by the clock that a kernel keeps from its boot on.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Uptime {
    /// Tells one boot from any other.
    #[prost(fixed64, tag = "1")]
    pub boot: u64,
    #[prost(uint64, tag = "2")]
    pub nanos: u64,
}

impl Uptime {
    pub(super) fn after(self, length: Duration) -> Uptime {
        Uptime { nanos: self.nanos + length.as_nanos() as u64, ..self }
    }

    /// Absent if there was a reboot in between.
    pub(super) fn since(self, earlier: Uptime) -> Option<Duration> {
        let nanos = self.nanos.checked_sub(earlier.nanos).filter(|_| self.boot == earlier.boot);
        nanos.map(Duration::from_nanos)
    }
}

#[derive(Default)]
pub struct Elapsed {
    /// The last reading of the machine's monotonic and wall clocks.
    reading: (Duration, Time),
    /// Those clocks as of the last turn. The wall clock is zero until it has been read.
    mono: Duration,
    wall: Time,
    /// The wall clock as the last process left it.
    stopped: Time,
    /// The time from then to this process's start, if one kernel has seen both. It is zero once it has been counted.
    stop: Option<Duration>,
    /// The time that the region has yet to bear out.
    unchecked: Duration,
    /// The part of that by which turns were too long.
    skipped: Duration,
    /// The same for the turns of under half a second alone.
    crept: Duration,
    is_ahead_of_region: Option<bool>,
    /// The calendar that most of the cluster's wall clocks have reached.
    walls: Option<Calendar>,
    /// The nanoseconds by which its wall clock was ahead of those when its time was last borne out.
    lead_on_walls: Option<i64>,
}

impl Elapsed {
    pub fn since(stopped: Time) -> Elapsed {
        Elapsed { wall: stopped, stopped, ..Elapsed::default() }
    }

    /// The kernel has measured the stop, if that is present.
    pub fn with_stop(self, stop: Option<Duration>) -> Elapsed {
        Elapsed { stop, ..self }
    }

    pub fn set_clocks(&mut self, mono: Duration, wall: Time) {
        self.reading = (mono, wall);
    }

    pub fn set_ahead_of_region(&mut self, is_ahead: Option<bool>) {
        self.is_ahead_of_region = is_ahead;
    }

    pub fn set_walls(&mut self, reached: Option<Calendar>) {
        self.walls = reached;
    }

    /// The monotonic and wall clocks, as of the last turn.
    pub fn clocks(&self) -> (Duration, Time) {
        (self.mono, self.wall)
    }

    pub fn unchecked(&self) -> Duration {
        self.unchecked
    }

    /// Whether so much has passed unchecked in long turns that the wall clocks may yet take it back.
    pub fn is_in_doubt(&self) -> bool {
        self.unchecked.min(self.skipped) > WALLS_DOUBT_MAX
    }

    /// Until the replica has started, this goes by the wall clock, less any step that the kernel shows.
    pub fn lap(&mut self, now: Duration, bounds: Bounds, is_started: bool) -> Lap {
        let by_mono = now.saturating_sub(self.mono);
        self.mono += by_mono;
        let wall = self.reading.1 + self.mono.saturating_sub(self.reading.0);
        let wall = if is_started { wall } else { wall.max(self.stopped) };
        let last = Some(std::mem::replace(&mut self.wall, wall)).filter(|&it| it != Time::ZERO);
        let last = last.unwrap_or(wall);
        if !is_started {
            // The stop shows in the first turn in which the wall clock has moved.
            let by_boot = self.stop.map(|stop| stop + by_mono);
            self.stop = by_boot.map(|it| if wall > last { Duration::ZERO } else { it });
            let has_stepped = |it: &Duration| wall.since(last) > *it + *it / TRIM_ONE_IN + TURN_MAX;
            let gain = by_boot.filter(has_stepped).unwrap_or(wall.since(last));
            return Lap { gain, loss: last.since(wall) };
        }
        let turn = by_mono.min(wall.since(last).max(TURN_MAX));
        let gain = turn + turn.min(TURN_MAX) / TRIM_ONE_IN;
        Lap { gain, loss: self.check_by_region(gain, bounds) }
    }

    /// Fast replicas may be half of a shard, and a minority of the nodes. So if one turns out to be ahead of its region, it
    /// takes back the time since its bounds were last narrow.
    fn check_by_region(&mut self, turn: Duration, bounds: Bounds) -> Duration {
        let is_narrow =
            bounds.latest.is_some_and(|it| it.since(bounds.earliest) <= BOUNDS_WIDTH_MAX);
        self.skipped = self.skipped.min(self.unchecked) + turn.saturating_sub(TURN_MAX);
        // After a longer turn the node has had to find the time anew, which judges that turn by itself.
        let creep =
            if turn <= super::WORD_LIFE { turn.saturating_sub(TURN_MAX) } else { Duration::ZERO };
        self.crept = self.crept.min(self.unchecked) + creep;
        self.unchecked += turn;
        match self.is_ahead_of_region {
            _ if !Rule::RegionsCheckTheirLanes.is_kept() => self.unchecked = Duration::ZERO,
            Some(true) => return std::mem::take(&mut self.unchecked),
            // No majority of its region or of the wall clocks is in reach, and the nodes that are may just have followed it.
            None if is_narrow && self.walls.is_none() && self.crept > WALLS_DOUBT_MAX => {
                return std::mem::take(&mut self.unchecked);
            }
            _ if is_narrow => {
                return std::mem::take(&mut self.unchecked).min(self.gain_on_walls(bounds));
            }
            // That says nothing of earlier turns, since either clock may have been set to the other.
            Some(false) => self.unchecked -= turn.min(TURN_MAX),
            None => {}
        }
        Duration::ZERO
    }

    /// A region that has followed a fast node's time bears nothing out, but its wall clocks have not followed. Returns
    /// what this one has gained on most of them since the last call, if that is beyond doubt.
    fn gain_on_walls(&mut self, bounds: Bounds) -> Duration {
        let Some(walls) = self.walls else { return Duration::ZERO };
        let lead = span(walls.date(bounds.earliest), self.wall);
        let gain = lead.saturating_sub(self.lead_on_walls.replace(lead).unwrap_or(lead));
        let gain = Duration::from_nanos(gain.max(0) as u64);
        if gain > WALLS_DOUBT_MAX { gain + BOUNDS_WIDTH_MAX } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cluster seed 53000747 had the pause.
    #[test]
    fn with_nobody_to_check_them_many_short_jumps_are_taken_back_but_not_one_pause() {
        let start = Time::from_nanos(1 << 60);
        for (turns, is_taken_back) in [(1, false), (100, true)] {
            let mut elapsed = Elapsed::since(start);
            let losses = (1..=turns).map(|turn| {
                let mono = Duration::from_secs(20) * turn / turns;
                elapsed.set_clocks(mono, start + mono);
                let bounds = Bounds { earliest: start, latest: (turn == turns).then_some(start) };
                elapsed.lap(mono, bounds, true).loss
            });
            assert_eq!(losses.sum::<Duration>().as_secs(), if is_taken_back { 20 } else { 0 });
        }
    }

    #[test]
    fn a_step_of_the_wall_clock_counts_as_a_stop_only_across_a_reboot() {
        let (start, second) = (Time::from_nanos(1 << 60), Duration::from_secs(1));
        let stopped = Uptime { boot: 1, nanos: 500 };
        for (boot, counted) in [(1, 8), (2, 3608)] {
            let started = Uptime { boot, ..stopped.after(7 * second) };
            let mut elapsed = Elapsed::since(start).with_stop(started.since(stopped));
            elapsed.set_clocks(second, start + 3608 * second);
            let bounds = Bounds { earliest: start, latest: None };
            assert_eq!(elapsed.lap(second, bounds, false).gain.as_secs(), counted);
        }
    }

    #[test]
    fn a_long_turn_counts_only_as_far_as_both_clocks_show_it() {
        let start = Time::from_nanos(1 << 60);
        for (mono, wall, counted) in [(60, 60, 60), (60, 0, 0), (0, 60, 0), (60, 20, 20)] {
            let (mut elapsed, mono) = (Elapsed::since(start), Duration::from_secs(mono));
            elapsed.set_clocks(mono, start + Duration::from_secs(wall));
            let bounds = Bounds { earliest: start, latest: Some(start) };
            assert_eq!(elapsed.lap(mono, bounds, true).gain.as_secs(), counted);
        }
    }
}
