//! Finds out whether a shard that has left a batch unanswered commits in time again.
//!
//! A pop that is stamped in time takes its job however late it commits, and its client has by then
//! been told `UNKNOWN`. Workers that try again would so move a whole queue into the ledger. Pops
//! therefore wait while the shard is late, and empty batches, the *probes*, take their place.

use std::collections::VecDeque;
use std::time::Duration;

/// A batch is overdue this long after it left, which is just before its clients are told `UNKNOWN`.
pub const OVERDUE_AFTER: Duration = Duration::from_millis(1300);
/// Half the time that a client waits. A commit takes between one sync and two, so a disk that lets
/// a probe through in this time lets every pop through in twice that.
const TIMELY: Duration = Duration::from_millis(700);
/// Commits that are slower for another reason vary less. They will do if so many probes in a row take at
/// most this long.
const STEADY: Duration = Duration::from_secs(1);
const STEADY_PROBES: usize = 12;
const PROBES_MAX: usize = 256;

#[derive(Default)]
pub struct Lateness {
    /// Present while the shard is late: how long the last batch or probe took, at least.
    took: Option<Duration>,
    /// The serial and the departure of each unanswered probe, oldest first.
    probes: VecDeque<(u64, Duration)>,
    next_probe: Duration,
    /// How many probes have been applied in a row within [`STEADY`].
    in_time: usize,
}

impl Lateness {
    pub fn note_overdue(&mut self, waited: Duration) {
        self.took = self.took.max(Some(waited));
        self.in_time = 0;
    }

    /// Whether a pop that is sent now should be answered within `time`.
    #[inline]
    pub fn allows(&self, now: Duration, time: Duration) -> bool {
        let waited = || self.probes.front().map(|&(_, sent)| now.saturating_sub(sent));
        self.took.is_none_or(|took| took.max(waited().unwrap_or_default()) * 2 < time)
    }

    #[inline]
    pub fn is_probe_due(&self, now: Duration) -> bool {
        self.took.is_some() && now >= self.next_probe
    }

    pub fn note_probe(&mut self, now: Duration, serial: u64) {
        if self.probes.len() == PROBES_MAX {
            self.probes.remove(1);
        }
        self.probes.push_back((serial, now));
        self.next_probe = now + TIMELY / 2;
    }

    /// The last probe may have been lost.
    pub fn probe_soon(&mut self) {
        self.next_probe = Duration::ZERO;
    }

    /// The batch with this serial has been applied. A commit is `usual` on a path with no fault.
    pub fn note_applied(&mut self, now: Duration, serial: u64, usual: Duration) {
        let Some(position) = self.probes.iter().position(|it| it.0 == serial) else { return };
        let took = now.saturating_sub(self.probes[position].1);
        self.probes.drain(..=position);
        self.took = Some(took);
        self.in_time = if took <= STEADY { self.in_time + 1 } else { 0 };
        if took <= TIMELY.max(usual) || self.in_time == STEADY_PROBES {
            *self = Lateness::default();
        }
    }
}
