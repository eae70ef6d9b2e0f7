//! Paces the fragments of large ops, so that they use the links but do not queue on them.
//!
//! Whatever queues ahead of a write delays it. So fragments are spread evenly over the time of a
//! commit, and their number grows only while their commits are about as quick as the quickest.
//!
//! A queue shows one commit after it began, and by then it is as long as the last growth was fast.
//! So the window grows slowly, unless the op would otherwise come near its deadline.
//!
//! It does not count what is in flight. It is told, from the session's open batches, so nothing can leak.

use std::time::Duration;

use super::upload_turns::{Applicant, UploadTurns};
use crate::config::FRAGMENT_BYTES;

/// The delay that fragments may add to a commit. The window grows while they add less than half.
const QUEUEING: Duration = Duration::from_millis(20);

/// An op is *hurried* while its pace would use more than an eighth of the time that it has left.
const HURRY_FACTOR: u32 = 8;

/// The first window in full-sized fragments, and what each prompt commit adds to it.
const FIRST: f64 = 4.0;
const GROWTH: f64 = 0.0625;
const HURRIED_FIRST: f64 = 8.0;
const HURRIED_GROWTH: f64 = 2.0;

/// This keeps fragments just below the rate at which a replica sends envelopes to three peers.
const SPACING_MIN: Duration = Duration::from_micros(1100);

/// A sender that is woken this late still catches up.
const SLACK: Duration = Duration::from_millis(5);

/// Stands in for the time of a commit until one has been seen.
const USUAL_COMMIT: Duration = Duration::from_millis(120);

/// A longer time is this node's own pause or jump, and would space the fragments by as much.
const LONGEST_COMMIT: Duration = Duration::from_secs(2);

/// After so long without a fragment, the links may have changed, and the window starts anew.
const MEMORY: Duration = Duration::from_secs(10);

pub struct UploadWindow {
    turns: UploadTurns,
    limit: f64,
    /// The quickest commit since less than a full fragment was last in flight. What the shard's other
    /// load adds to a commit is thus not taken for the fragments' own queue.
    quickest: Duration,
    is_quickest_stale: bool,
    is_hurried: bool,
    next_send: Duration,
    /// Fragments sent before the last shrinking say nothing about its effect.
    shrunk: Option<Duration>,
}

impl Default for UploadWindow {
    fn default() -> UploadWindow {
        UploadWindow {
            turns: UploadTurns::default(),
            limit: FIRST,
            quickest: USUAL_COMMIT,
            is_quickest_stale: true,
            is_hurried: false,
            next_send: Duration::ZERO,
            shrunk: None,
        }
    }
}

impl UploadWindow {
    /// Succeeds if the applicant's fragment may be sent now, and otherwise says when to ask again.
    pub fn admit(
        &mut self,
        now: Duration,
        applicant: Applicant,
        in_flight_bytes: usize,
    ) -> Result<(), Duration> {
        self.is_quickest_stale |= in_flight_bytes < FRAGMENT_BYTES;
        if in_flight_bytes == 0 && now >= self.next_send + MEMORY {
            *self = UploadWindow::default();
        }
        if now >= self.next_send && weight(in_flight_bytes) >= self.limit.floor() {
            self.next_send = now + SLACK / 2;
        }
        let has_turn = self.turns.apply(now, applicant);
        if now < self.next_send || !has_turn {
            let until = if now < self.next_send { self.next_send } else { now + SPACING_MIN };
            self.turns.note_deferred(applicant.client, until);
            return Err(until);
        }
        self.turns.note_sent(applicant);
        if applicant.fragment_bytes == FRAGMENT_BYTES {
            let needed = self.spacing().mul_f64(weight(applicant.unsent_bytes));
            self.is_hurried = needed * HURRY_FACTOR > applicant.time_left;
        }
        if self.is_hurried && self.shrunk.is_none() {
            self.limit = self.limit.max(HURRIED_FIRST);
        }
        let spacing = self.spacing().mul_f64(weight(applicant.fragment_bytes));
        self.next_send = self.next_send.max(now.saturating_sub(SLACK)) + spacing;
        Ok(())
    }

    /// Learns from the commit of a fragment of `bytes`, which `in_flight_bytes` includes.
    ///
    /// A fragment that was sent more than once halves the window, since a queue can be what got its
    /// lane sealed, and each copy crosses the links anew.
    pub fn note_commit(
        &mut self,
        bytes: usize,
        in_flight_bytes: usize,
        sent: Duration,
        now: Duration,
        was_sent_once: bool,
    ) {
        // A short fragment says little about the links.
        if bytes < FRAGMENT_BYTES {
            return;
        }
        let in_flight = weight(in_flight_bytes);
        if !was_sent_once {
            if Some(sent) >= self.shrunk {
                (self.limit, self.shrunk) = ((self.limit / 2.0).max(1.0), Some(now));
            }
            return;
        }
        let took = now.saturating_sub(sent).min(LONGEST_COMMIT);
        if std::mem::take(&mut self.is_quickest_stale) || took < self.quickest {
            self.quickest = took;
        }
        let allowed = self.quickest + QUEUEING;
        if took > allowed && Some(sent) >= self.shrunk {
            // By Little's law, this much in flight would have taken `allowed`.
            self.limit = (self.limit.min(in_flight) * allowed.div_duration_f64(took)).max(1.0);
            self.shrunk = Some(now);
        } else if took + QUEUEING / 2 <= allowed && self.limit <= in_flight * 3.0 {
            self.limit += if self.is_hurried { HURRIED_GROWTH } else { GROWTH };
        }
    }

    /// Fragments take another path from now on.
    pub fn forget_path(&mut self) {
        self.is_quickest_stale = true;
    }

    fn spacing(&self) -> Duration {
        self.quickest.div_f64(self.limit).max(SPACING_MIN)
    }
}

/// So many bytes, in full-sized fragments.
fn weight(bytes: usize) -> f64 {
    bytes as f64 / FRAGMENT_BYTES as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seed 1003139. Commits got slower between two large writes, and short fragments were always in
    /// flight. So the second write was measured against the first, and its window shrank to one.
    #[test]
    fn short_fragments_keep_no_old_commit_time_in_force() {
        let (mut window, mut now) = (UploadWindow::default(), Duration::ZERO);
        for took in [140, 180].map(Duration::from_millis) {
            let applicant = Applicant {
                client: 0,
                since: now,
                fragment_bytes: FRAGMENT_BYTES,
                unsent_bytes: FRAGMENT_BYTES,
                time_left: Duration::from_secs(1),
            };
            window.admit(now, applicant, 100).unwrap();
            window.note_commit(FRAGMENT_BYTES, FRAGMENT_BYTES + 100, now, now + took, true);
            now += Duration::from_secs(1);
        }
        assert!(window.limit >= FIRST);
    }
}
