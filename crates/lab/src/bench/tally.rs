//! What happened to the requests of one kind, in one region, in one second.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use monitor::histogram::Histogram;
use serde::{Deserialize, Serialize};

/// Microseconds since the warm-up began.
pub(super) type Micros = u64;
pub(super) const SECOND: Micros = 1_000_000;

/// A kind of request whose latency is reported on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    /// The time from the first byte of a job until the reply that books it.
    Booked,
    Pop,
    /// The time from a push until a parked worker has the job.
    Pickup,
    Read,
    Push,
    Write,
    /// Pushes and pops on `mixed`'s ordinary lists.
    Queue,
}

impl Class {
    pub fn name(self) -> &'static str {
        match self {
            Class::Booked => "booked",
            Class::Pop => "pop",
            Class::Pickup => "pickup",
            Class::Read => "read",
            Class::Push => "push",
            Class::Write => "write",
            Class::Queue => "queue",
        }
    }
}

/// Requests that did not succeed. They have no latency, since failing can be fast.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Misses {
    /// Pops that found the list empty.
    pub nil: u64,
    /// Certainly not applied: `TRYAGAIN`, `OOM` and the like.
    pub refused: u64,
    /// Perhaps applied: `UNKNOWN`, a broken connection, or no reply by the end.
    pub unknown: u64,
    /// Due while the connection was down or hopelessly backed up.
    pub unsent: u64,
    /// A reply that no correct server gives.
    pub wrong: u64,
}

/// How often each error came.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Errors(BTreeMap<String, u64>);

impl Errors {
    /// Further kinds are counted together.
    const KINDS_MAX: usize = 100;

    /// Errors that differ only in their numbers are of one kind.
    pub fn count(&mut self, mut error: String, times: u64) {
        error.retain(|it| !it.is_ascii_digit());
        if self.0.len() >= Errors::KINDS_MAX && !self.0.contains_key(&error) {
            error = "other kinds".into();
        }
        *self.0.entry(error).or_default() += times;
    }

    pub fn add(&mut self, other: Errors) {
        other.0.into_iter().for_each(|(error, times)| self.count(error, times));
    }

    pub fn commonest_first(&self) -> Vec<(String, u64)> {
        let mut errors = Vec::from_iter(self.0.clone());
        errors.sort_by_key(|&(_, times)| Reverse(times));
        errors
    }
}

/// Latencies and misses count in the second when the request was due.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub latencies: Histogram,
    pub misses: Misses,
    /// Successes whose reply came in this second.
    pub completed: u64,
    /// A bit for each millisecond of this second in which one came.
    pub active_ms: [u64; 16],
}

impl Tally {
    pub fn complete(&mut self, now: Micros) {
        let ms = (now % SECOND / 1000) as usize;
        self.completed += 1;
        self.active_ms[ms / 64] |= 1 << (ms % 64);
    }

    pub fn was_active(&self, ms: usize) -> bool {
        self.active_ms[ms / 64] & (1 << (ms % 64)) != 0
    }

    pub fn add(&mut self, other: &Tally) {
        self.latencies.add(&other.latencies);
        self.completed += other.completed;
        self.misses.nil += other.misses.nil;
        self.misses.refused += other.misses.refused;
        self.misses.unknown += other.misses.unknown;
        self.misses.unsent += other.misses.unsent;
        self.misses.wrong += other.misses.wrong;
        for (mine, theirs) in self.active_ms.iter_mut().zip(other.active_ms) {
            *mine |= theirs;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_are_counted_by_kind_and_none_is_dropped() {
        let (mut first, mut second) = (Errors::default(), Errors::default());
        first.count("TRYAGAIN shard 7".into(), 2);
        second.count("TRYAGAIN shard 31".into(), 500);
        (1..=150).for_each(|length| second.count("x".repeat(length), 1));
        first.add(second);
        let errors = first.commonest_first();
        assert_eq!(errors[0], ("TRYAGAIN shard ".into(), 502));
        assert!(errors.len() <= Errors::KINDS_MAX + 1);
        assert_eq!(errors.iter().map(|it| it.1).sum::<u64>(), 652);
    }
}
