//! Finds how long commits take for reasons that no smaller window would cure, such as slow syncs or starved peers.
//!
//! A gateway takes any late commit for a queue, and sends less. If it is a queue, the shard then commits as much as
//! before. If it is not, commits stay as late and the shard commits less and less. Only a replica can see which, since it sees the
//! writes of all gateways. It then tells them the *base*, and they allow their queueing on top of that. Its
//! envelopes tell its peers, whose gateways would otherwise be crowded out. Commits that are only a little late close the
//! windows only a little, so it also finds a base wherever its own syncs are slow enough to explain them.
//!
//! This is a guess, so it is tried: a base is dropped if the wider windows bring a queue and no more work. And it is found anew
//! every so often while there is a queue, which would hide that its cause has gone.

use std::time::Duration;

use bytes::Bytes;
use wire::{COMMIT_QUEUEING, COMMIT_RTT_MIN};

use crate::payload;

/// A period has at least two commits in a row, even at the highest base.
const PERIOD: Duration = Duration::from_secs(1);
/// With its queueing, a commit then takes half of the time that a write has.
const BASE_MAX: Duration = Duration::from_millis(500);
/// A longer time was a fault, or a leap of the clock.
const COMMIT_MAX: Duration = Duration::from_millis(1400);
/// Gateways hear of every change.
const STEP_MS: u32 = 50;

/// Rates differ if one is this many times the other, and times if one is so many.
const OTHER_RATE: f64 = 1.33;
const OTHER_TIME: f64 = 1.1;
/// How many periods with a queue a base lasts for.
const QUEUED_PERIODS_MAX: u32 = 10;

/// The bytes that the shard has committed in a second, and the mean time of this lane's commits.
#[derive(Clone, Copy)]
struct Sample {
    rate: f64,
    took: Duration,
}

#[derive(Default)]
enum Finding {
    #[default]
    Prompt,
    /// Commits are late. This is the period with the highest rate since they have been.
    Late(Sample),
    /// The least time since the base was found, with the rate that the shard had then fallen to.
    Base { least: Sample, queued_periods: u32 },
}

#[derive(Default)]
pub struct BaseCommit {
    began: Duration,
    bytes: usize,
    commits: u32,
    took: Duration,
    finding: Finding,
    /// What a commit takes with this replica's quickest syncs, as of the last period.
    by_syncs: Duration,
    /// The highest base that a peer has lately told, and until when that counts.
    heard: (u32, Duration),
}

impl BaseCommit {
    /// See [`wire::Status::base_commit_ms`].
    pub fn millis(&self, now: Duration) -> u32 {
        self.found_millis().max(if now < self.heard.1 { self.heard.0 } else { 0 })
    }

    /// See [`crate::Payload::base_commit_ms`].
    pub fn found_millis(&self) -> u32 {
        let Finding::Base { least, .. } = self.finding else { return 0 };
        let steps = |time: Duration| time.min(BASE_MAX).as_millis() as f64 / f64::from(STEP_MS);
        steps(least.took).floor().max(steps(self.by_syncs).ceil()) as u32 * STEP_MS
    }

    /// Another lane's envelope has been applied, so long after it was stamped.
    #[inline]
    pub fn note_foreign(&mut self, now: Duration, payload: &Bytes, took: Duration) {
        self.bytes += payload.len();
        if took > COMMIT_RTT_MIN + COMMIT_QUEUEING / 2 {
            let told = payload::base_commit_ms(payload.clone());
            if told > 0 && (told >= self.heard.0 || now >= self.heard.1) {
                self.heard = (told, now + PERIOD);
            }
        }
    }

    /// The same for one of this lane's.
    pub fn note_own(
        &mut self,
        now: Duration,
        payload: &Bytes,
        took: Duration,
        rtt_and_sync: impl FnOnce() -> (Duration, Duration),
    ) {
        self.bytes += payload.len();
        self.commits += 1;
        self.took += took.min(COMMIT_MAX);
        let length = now.saturating_sub(self.began);
        if length < PERIOD {
            return;
        }
        let sample = Sample {
            rate: self.bytes as f64 / length.as_secs_f64(),
            took: self.took / self.commits,
        };
        let (rtt, sync) = rtt_and_sync();
        let rtt = rtt.max(COMMIT_RTT_MIN);
        // A commit waits for the sync that is under way, and then for its own.
        self.by_syncs = rtt + sync * 2;
        self.finding = self.review(sample, rtt, now < self.heard.1);
        (self.began, self.bytes, self.commits, self.took) = (now, 0, 0, Duration::ZERO);
    }

    fn review(&self, sample: Sample, rtt: Duration, has_heard: bool) -> Finding {
        let Sample { rate, took } = sample;
        match self.finding {
            Finding::Base { least, .. } if took <= least.took + COMMIT_QUEUEING / 2 => {
                let least = Sample { took: took.min(least.took), ..least };
                match took > rtt + COMMIT_QUEUEING / 2 {
                    true => Finding::Base { least, queued_periods: 0 },
                    false => Finding::Prompt,
                }
            }
            Finding::Base { least, queued_periods }
                if rate > least.rate * OTHER_RATE && queued_periods < QUEUED_PERIODS_MAX =>
            {
                Finding::Base { least, queued_periods: queued_periods + 1 }
            }
            _ if took <= rtt + COMMIT_QUEUEING => Finding::Prompt,
            // The queue that a peer's base allows must not be taken for a higher one.
            _ if has_heard => Finding::Late(sample),
            _ if took <= self.by_syncs + COMMIT_QUEUEING / 2 => {
                Finding::Base { least: sample, queued_periods: 0 }
            }
            Finding::Late(best) if rate * OTHER_RATE >= best.rate && rate < best.rate => {
                Finding::Late(best)
            }
            // Had the shard become slower, the same windows would have made its commits longer.
            Finding::Late(best) if rate < best.rate && took < best.took.mul_f64(OTHER_TIME) => {
                Finding::Base { least: sample, queued_periods: 0 }
            }
            _ => Finding::Late(sample),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The base after each period, in which the shard commits so many kB, each in so many ms.
    fn bases(periods: &[(usize, u64)]) -> Vec<u32> {
        bases_with_syncs_of(0, periods)
    }

    fn bases_with_syncs_of(sync: u64, periods: &[(usize, u64)]) -> Vec<u32> {
        let (mut base, mut now) = (BaseCommit::default(), Duration::ZERO);
        let after = |&(kilobytes, took): &(usize, u64)| {
            let (payload, took) = (vec![0; kilobytes * 1000].into(), Duration::from_millis(took));
            now += PERIOD;
            base.note_own(now, &payload, took, || (Duration::ZERO, Duration::from_millis(sync)));
            base.millis(now)
        };
        periods.iter().map(after).collect()
    }

    #[test]
    fn a_queue_is_no_base_even_if_the_shard_becomes_slower() {
        assert_eq!(bases(&[(900, 800), (880, 500), (910, 370), (300, 900), (290, 400)]), [0; 5]);
    }

    #[test]
    fn slow_syncs_are_a_base_though_the_rate_never_falls() {
        let periods = [(900, 620), (900, 420), (900, 380)];
        assert_eq!(bases_with_syncs_of(120, &periods), [0, 400, 400]);
        assert_eq!(bases_with_syncs_of(40, &periods), [0; 3]);
    }

    #[test]
    fn a_base_lasts_until_commits_are_prompt() {
        let periods = [(900, 480), (600, 470), (900, 420), (2000, 600), (2000, 160)];
        assert_eq!(bases(&periods), [0, 450, 400, 400, 0]);
    }

    #[test]
    fn it_is_dropped_if_it_brings_only_a_queue_and_is_tried_again_in_any_case() {
        assert_eq!(bases(&[(900, 400), (600, 400), (620, 580)]), [0, 400, 0]);
        let periods = [&[(900, 400), (600, 400)][..], &[(3000, 580); 11]].concat();
        assert_eq!(bases(&periods)[11..], [400, 0]);
    }
}
