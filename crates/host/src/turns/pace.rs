//! How long a thread rests between its rounds of turns, and what it puts off while its machine is full.
//!
//! A round costs much the same for one message as for twenty, and mostly for waking up. So a thread rests while it has to wait for
//! its core, if trips to the node's neighbours are slow too. Where they are quick, a rest would be most of a read's time.
//!
//! A node that shares a core always rests. Each rest ends a little late, by the time that the thread waits for a core. The
//! longer that is, the more work the node does at once: reads gather, rests grow, and so do the ticks of its shards. That costs
//! less for each command, so the machine's queues stay short, and pops pass. See journal/crowded-machine.md.

use std::time::Duration;

use crate::Settings;

/// Reads gather for about this many times the wait for a core. The higher it is, the shorter that wait stays.
const GAIN: u32 = 100;
/// A thread that waits for its core for no more than this share of the time that it works has enough CPU.
const USUAL_SHORTAGE: f64 = 0.25;
/// Its rest grows by this for each further share, up to the second. That costs a commit about 15 ms, with the longer tick.
const REST_FOR_SHORTAGE: Duration = Duration::from_millis(5);
const REST_FOR_SHORTAGE_MAX: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Default)]
pub struct Pace {
    /// The least time between two rounds.
    pub interval: Duration,
    /// The same while the thread is idle. Heartbeats and pings then share its few wake-ups.
    idle_interval: Duration,
    /// How long a thread that forwards reads polls before it sleeps.
    pub spin: Duration,
    /// How late its last rests have ended, on average.
    core_wait: Duration,
    /// See [`super::Wish::trip`].
    pub(super) trip: Duration,
    /// How long it has lately waited for its core, against how long it has worked.
    shortage: f64,
}

/// What a thread tells its parts before each turn.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Circumstances {
    /// The part needs a thread of its own.
    pub is_busy: bool,
    /// The machine is full.
    pub is_starved: bool,
    /// The least time until the next round.
    pub rest: Duration,
    /// How much longer the input of connections that only read may gather.
    pub readers_gather: Duration,
}

impl Pace {
    pub fn of(settings: Settings) -> Pace {
        let resting = Pace::resting(settings.turn_interval(), settings.idle_turn_interval());
        Pace { spin: settings.spin(), ..resting }
    }

    pub(super) fn resting(interval: Duration, idle_interval: Duration) -> Pace {
        Pace { interval, idle_interval, ..Pace::default() }
    }

    pub(super) fn note_rest(&mut self, overslept: Duration) {
        // A longer wait is a pause.
        self.core_wait = (self.core_wait * 15 + overslept.min(self.interval * 2)) / 16;
    }

    pub(super) fn note_cores(&mut self, worked: Duration, waited: Duration) {
        if !worked.is_zero() {
            self.shortage = (self.shortage * 3.0 + waited.div_duration_f64(worked).min(2.0)) / 4.0;
        }
    }

    /// A thread that has only one part is busy. It then holds up many other nodes, and so rests less.
    pub(super) fn circumstances(&self, is_busy: bool, is_idle: bool) -> Circumstances {
        let Pace { interval, idle_interval, core_wait, .. } = *self;
        let strain = (core_wait * GAIN).saturating_sub(interval * 2).min(interval * 32);
        let rest = match (is_idle, is_busy) {
            (true, _) => idle_interval,
            (false, true) => interval / 8,
            (false, false) => (interval + strain / 8).min(interval * 2).min(idle_interval),
        };
        let wanted = REST_FOR_SHORTAGE.mul_f64((self.shortage - USUAL_SHORTAGE).max(0.0));
        let for_shortage = wanted.min(REST_FOR_SHORTAGE_MAX).min(self.trip / 2);
        let is_starved =
            strain > interval * 4 || for_shortage == REST_FOR_SHORTAGE_MAX.max(interval);
        let rest = rest.max(if is_busy { for_shortage / 2 } else { for_shortage });
        Circumstances { is_busy, is_starved, rest, readers_gather: strain }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rest and the readers' gathering in milliseconds, and whether ticks grow, after rests that ended so late.
    fn after(interval: u64, is_busy: bool, waits: &[(usize, u64)]) -> (u128, u128, bool) {
        let interval = Duration::from_millis(interval);
        let mut pace = Pace::resting(interval, interval * 3);
        for &(count, micros) in waits {
            (0..count).for_each(|_| pace.note_rest(Duration::from_micros(micros)));
        }
        let it = pace.circumstances(is_busy, false);
        (it.rest.as_millis(), it.readers_gather.as_millis(), it.is_starved)
    }

    #[test]
    fn reads_give_way_as_the_machine_fills_and_for_no_longer() {
        assert_eq!(after(10, false, &[(99, 150)]), (10, 0, false));
        assert_eq!(after(10, false, &[(99, 1000)]), (19, 79, true));
        assert_eq!(after(10, false, &[(99, 900_000)]), (20, 320, true));
        assert_eq!(after(10, false, &[(99, 900_000), (99, 150)]), (10, 0, false));
    }

    #[test]
    fn a_node_with_its_own_cores_rests_only_while_it_waits_for_them_and_trips_are_slow() {
        let after = |(trip, waited, is_busy)| {
            let mut pace = Pace { trip: Duration::from_millis(trip), ..Pace::default() };
            let [worked, waited] = [100, waited].map(Duration::from_millis);
            (0..99).for_each(|_| pace.note_cores(worked, waited));
            let it = pace.circumstances(is_busy, false);
            ((it.rest.as_micros() + 50) / 100, it.is_starved)
        };
        assert_eq!([(0, 300, false), (9, 10, false)].map(after), [(0, false); 2]);
        let rests = [(9, 45, false), (3, 300, false), (9, 300, false), (9, 300, true)].map(after);
        assert_eq!(rests, [(10, false), (15, false), (20, true), (10, true)]);
    }

    #[test]
    fn a_busy_thread_rests_less_and_one_with_its_own_core_puts_nothing_off() {
        assert_eq!(after(8, true, &[(99, 5000)]).0, 1);
        assert_eq!(after(0, false, &[(99, 5000)]), (0, 0, false));
    }
}
