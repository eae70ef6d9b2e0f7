//! Paces the fragments of large ops, so that they use the links but do not queue on them.
//!
//! Whatever queues ahead of a write delays it. So fragments are spread evenly over the time of a
//! commit, and their number grows only while their commits are about as quick as the quickest.
//!
//! A queue shows one commit after it began, and by then it is as long as the last growth was fast.
//! So the window grows slowly, unless the op would otherwise come near its deadline.
//!
//! Such an op also puts up with much slower commits. A lost packet or a longer route delays them as a
//! queue does, and no smaller window would cure that.
//!
//! It does not count what is in flight. It is told, from the session's open batches, so nothing can leak.

use std::collections::VecDeque;
use std::time::Duration;

use super::upload_turns::{Applicant, UploadTurns};
use crate::config::FRAGMENT_BYTES;

/// The delay that fragments may add to a commit. The window grows while they add less than half.
const QUEUEING: Duration = Duration::from_millis(20);
/// The same for a hurried op. It covers TCP's repair of a loss, and is what ordinary writes may add.
/// A standing queue of that length gets a lane sealed, so this window too grows only toward half of it.
const HURRIED_QUEUEING: Duration = Duration::from_millis(200);

/// An op is *hurried* while its pace would use more than an eighth of the time that it has left.
const HURRY_FACTOR: u32 = 8;

/// The first window in full-sized fragments, and what each prompt commit adds to it.
const FIRST: f64 = 4.0;
const GROWTH: f64 = 0.0625;
const HURRIED_FIRST: f64 = 8.0;
const HURRIED_GROWTH: f64 = 2.0;

/// This keeps fragments just below the rate at which a replica sends envelopes to three peers.
const SPACING_MIN: Duration = Duration::from_micros(1100);

/// After a pause, a sender may begin this far ahead of its pace.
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
    latest: Duration,
    /// The window is hurried for all the time of a hurried op, whoever shares it meanwhile.
    is_hurried: bool,
    hurried_until: Duration,
    /// It has shrunk for more than the little queueing that an unhurried op allows.
    is_narrow: bool,
    /// What was in flight when the last fragment had left. The end of an op drains the window.
    filled: f64,
    /// When each fragment committed, since the last one to commit was sent.
    commits: VecDeque<Duration>,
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
            latest: Duration::ZERO,
            is_hurried: false,
            hurried_until: Duration::ZERO,
            is_narrow: false,
            filled: 0.0,
            commits: VecDeque::new(),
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
        // Only the shortest upload keeps a place, so another scrap could be passed again and again.
        let is_scrap = applicant.unsent_bytes <= applicant.fragment_bytes.min(FRAGMENT_BYTES / 16);
        let has_turn = self.turns.apply(now, applicant) || is_scrap;
        if now < self.next_send || !has_turn {
            let until = if now < self.next_send { self.next_send } else { now + SPACING_MIN };
            self.turns.note_deferred(applicant.client, until);
            return Err(until);
        }
        self.turns.note_sent(applicant);
        if applicant.fragment_bytes == FRAGMENT_BYTES {
            let needed = self.spacing().mul_f64(weight(applicant.unsent_bytes));
            if needed * HURRY_FACTOR > applicant.time_left {
                let until = now + applicant.time_left.min(LONGEST_COMMIT);
                self.hurried_until = self.hurried_until.max(until);
            }
            self.is_hurried = now < self.hurried_until;
        }
        if self.is_hurried && !self.is_narrow {
            self.limit = self.limit.max(HURRIED_FIRST);
        }
        let spacing = self.spacing().mul_f64(weight(applicant.fragment_bytes));
        // A busy gateway comes late for each fragment, and would lose most of its window.
        let catches_up = self.is_hurried && in_flight_bytes > 0;
        let slack = if catches_up { self.quickest } else { SLACK };
        self.next_send = self.next_send.max(now.saturating_sub(slack)) + spacing;
        self.filled = weight(in_flight_bytes + applicant.fragment_bytes);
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
            self.is_narrow = true;
            if Some(sent) >= self.shrunk {
                (self.limit, self.shrunk) = ((self.limit / 2.0).max(1.0), Some(now));
            }
            return;
        }
        let took = now.saturating_sub(sent).min(LONGEST_COMMIT);
        if std::mem::take(&mut self.is_quickest_stale) || took < self.quickest {
            self.quickest = took;
        }
        self.latest = took;
        self.is_narrow |= took > self.quickest + HURRIED_QUEUEING;
        let allowed = self.quickest + if self.is_hurried { HURRIED_QUEUEING } else { QUEUEING };
        // By Little's law, this many times as much in flight would have taken `allowed`.
        let fit = allowed.div_duration_f64(took);
        // Only those that were ahead of it have delayed it. The queue of the later ones has yet to show.
        self.commits.drain(..self.commits.partition_point(|&at| at <= sent));
        self.commits.push_back(now);
        let aim = (self.quickest + HURRIED_QUEUEING / 2).div_duration_f64(took);
        let room = |factor: f64| {
            (self.commits.len() as f64 * factor - self.limit).clamp(0.0, HURRIED_GROWTH)
        };
        // Nothing refills the window while its replica stops politely, but the last commits have tried all of it.
        let used =
            if self.is_hurried { in_flight.max(self.commits.len() as f64) } else { in_flight };
        if took > allowed {
            if Some(sent) >= self.shrunk {
                self.limit = (self.limit.min(in_flight.max(self.filled)) * fit).max(1.0);
                self.shrunk = Some(now);
            }
        } else if self.limit <= used * 3.0 {
            self.limit += match (self.is_hurried, took <= self.quickest + QUEUEING / 2) {
                // The very first commit has had none ahead of it, and so has shown nothing.
                (true, true) if self.limit <= HURRIED_FIRST => HURRIED_GROWTH,
                (true, true) => room(2.0),
                (true, false) => room(aim).min(fit - 1.0),
                (false, true) => GROWTH,
                (false, false) => 0.0,
            };
        }
    }

    /// By how much the last commit, or a fragment that has `waited` so long, is behind the quickest.
    /// On a narrow link, those in flight will commit no faster than the last ones did.
    pub fn lag(&self, waited: Duration, in_flight_bytes: usize) -> Duration {
        let growth = weight(in_flight_bytes) / self.commits.len().max(1) as f64;
        let expected = self.latest.mul_f64(if self.is_narrow { growth.max(1.0) } else { 1.0 });
        expected.max(waited).saturating_sub(self.quickest)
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

    /// Seed 53000226. Only the oldest upload and the shortest have turns.
    #[test]
    fn a_scrap_goes_though_a_shorter_and_older_upload_has_its_place() {
        let (mut window, now) = (UploadWindow::default(), Duration::from_secs(1));
        let scrap = |client, bytes| Applicant {
            client,
            since: Duration::from_millis(client),
            fragment_bytes: bytes,
            unsent_bytes: bytes,
            time_left: Duration::from_secs(1),
        };
        window.turns.apply(now, scrap(1, 10));
        assert_eq!(window.admit(now, scrap(2, 20), 0), Ok(()));
    }

    /// Uploads so many fragments, with a turn every `turn` ms. One that leaves at some time takes
    /// `commit` of that time. Returns when the last has left.
    fn upload(
        mut window: UploadWindow,
        mut unsent: usize,
        turn: u64,
        commit: impl Fn(u64) -> u64,
    ) -> u64 {
        let ms = Duration::from_millis;
        let mut flying = std::collections::VecDeque::new();
        for now in (0..).step_by(turn as usize) {
            while let Some(sent) = flying.pop_front_if(|&mut sent| sent + commit(sent) <= now) {
                let in_flight = (flying.len() + 1) * FRAGMENT_BYTES;
                window.note_commit(FRAGMENT_BYTES, in_flight, ms(sent), ms(now), true);
            }
            let applicant = |unsent| Applicant {
                client: 0,
                since: Duration::ZERO,
                fragment_bytes: FRAGMENT_BYTES,
                unsent_bytes: unsent * FRAGMENT_BYTES,
                time_left: ms(IN_TIME.saturating_sub(now)),
            };
            while window.admit(ms(now), applicant(unsent), flying.len() * FRAGMENT_BYTES).is_ok() {
                flying.push_back(now);
                unsent -= 1;
                if unsent == 0 {
                    return now;
                }
            }
        }
        unreachable!()
    }

    const IN_TIME: u64 = 1150;

    /// Seed 13006200. A polite stop made commits 40 ms longer, and the window shrank to one.
    #[test]
    fn a_longer_route_does_not_make_a_write_late() {
        assert!(
            upload(UploadWindow::default(), 120, 1, |sent| if sent == 0 { 135 } else { 175 })
                < IN_TIME
        );
    }

    /// The same seed. A held write had shrunk the window first.
    #[test]
    fn a_hurried_write_does_not_inherit_the_window_of_a_patient_one() {
        let window =
            UploadWindow { limit: 1.0, shrunk: Some(Duration::ZERO), ..Default::default() };
        assert!(upload(window, 34, 1, |sent| if sent == 0 { 135 } else { 290 }) < IN_TIME);
    }

    /// Seed 13011519.
    #[test]
    fn a_gateway_with_long_turns_still_fills_its_window() {
        assert!(upload(UploadWindow::default(), 34, 60, |_| 246) < IN_TIME);
    }

    /// At 1% loss, most fragments wait a round trip for a lost packet of their own or an earlier one.
    #[test]
    fn lost_packets_do_not_make_a_write_late() {
        assert!(
            upload(UploadWindow::default(), 34, 1, |sent| if sent == 0 { 135 } else { 290 })
                < IN_TIME
        );
    }
}
