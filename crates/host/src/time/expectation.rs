//! What the cluster's clock should read, and the gaps that other readings of it show.
//!
//! The *expectation* is the least `latest` that this node has had, run on by its monotonic clock. If the cluster's clock
//! turns out to be further, the monotonic clock has stood still.
//!
//! A jump of the monotonic clock would hide as much of a later freeze. So the expectation does not run through a *skip*,
//! which is time that no thread has seen pass. What the cluster's clock then gains is *regained*. If the first new reading
//! shows that it has gained just the skip's length, that was a pause, and the requests that follow are no older for it.

use std::time::Duration;

use gateway::{Gap, GapKind};
use wire::{Testimony, Time};

use super::{BACKLOG, HEAD_START_MAX, NOISE, Rule};

/// A monotonic clock drifts from the cluster's by less than one part in this many.
const DRIFT_ONE_IN: u32 = 2500;
/// Wider bounds do not tell a pause from a jump.
const NARROW: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Expectation {
    /// An instant, and the expectation for it.
    last: Option<(Duration, Time)>,
    skips: Option<Skips>,
    /// Order time has shown a gap. Until then, this node's own bounds may rest on votes from before it.
    overtaken_until: Duration,
    last_question: u64,
}

/// The skips that no new reading has followed yet.
struct Skips {
    ended: Duration,
    /// The last question that may have left for a witness before then.
    question: u64,
    regained: Duration,
    left: Duration,
}

impl Expectation {
    pub fn at(&self, now: Duration) -> Option<Time> {
        let (at, time) = self.last?;
        let elapsed = now.saturating_sub(at);
        Some(time + elapsed + elapsed / DRIFT_ONE_IN)
    }

    pub fn note_question(&mut self, question: u64) {
        self.last_question = self.last_question.max(question);
    }

    pub fn note_skip(&mut self, now: Duration, length: Duration, gaps: &mut Vec<Gap>) {
        let Some(expected) = self.at(now) else { return };
        self.last = Some((now, expected - length));
        let (regained, left) =
            self.skips.take().map_or_else(Default::default, |it| (it.regained, it.left));
        let question = self.last_question;
        self.skips = Some(Skips { ended: now, question, regained, left: left + length });
        let until = now.saturating_sub(length);
        gaps.push(Gap { until, length, kind: GapKind::Skip, is_hindsight: false });
    }

    /// This node's own proof, which its peers correct within a round trip or two.
    pub fn note_proof(&mut self, now: Duration, proof: &clock::Proof, gaps: &mut Vec<Gap>) {
        let clock::Bounds { earliest, latest: Some(latest) } = proof.at(now) else { return };
        if let Some(skips) = &self.skips {
            if !proof.is_renewed_since(skips.ended) || latest.since(earliest) > NARROW {
                return;
            }
            self.end_skips(now, latest, gaps);
        }
        let expected = self.at(now).unwrap_or(Time::MAX);
        if earliest.since(expected) > NOISE && Rule::BoundsShowFreezes.is_kept() {
            self.last = Some((now, earliest));
            gaps.push(gain(now + BACKLOG, earliest.since(expected), false));
        } else if latest < expected && now >= self.overtaken_until {
            self.last = Some((now, latest));
        }
    }

    /// One witness may be wrong, so it only says what a skip was.
    pub fn note_testimony(&mut self, now: Duration, told: &Testimony, gaps: &mut Vec<Gap>) {
        if self.skips.as_ref().is_some_and(|it| told.question > it.question)
            && let Some(latest) = told.latest.filter(|it| it.since(told.earliest) <= NARROW)
        {
            self.end_skips(now, latest, gaps);
        }
    }

    /// A replica that takes writes has told the time. That shows only a long gap, but before anything can be confirmed.
    pub fn note_order_time(&mut self, now: Duration, time: Time, gaps: &mut Vec<Gap>) {
        let (expected, reached) = (self.at(now), time - HEAD_START_MAX);
        let Some(expected) = expected else { return self.last = Some((now, time)) };
        if reached.since(expected) <= NOISE || !Rule::OrderTimeShowsSuspensions.is_kept() {
            return;
        }
        let mut beyond = self.regain(now, reached, true, gaps);
        if beyond.is_zero() {
            return;
        }
        if Rule::PausesMustFit.is_kept() {
            self.doubt_pause(now, gaps);
        }
        self.last = Some((now, reached));
        // The head start may be short. Statuses that have waited show one gap in many steps, so this is added once.
        if now >= std::mem::replace(&mut self.overtaken_until, now + clock::PROOF_OUTLASTS_PINGS) {
            beyond += HEAD_START_MAX;
        }
        gaps.push(gain(now + BACKLOG, beyond, true));
    }

    /// The cluster's clock has been read after the skips.
    fn end_skips(&mut self, now: Duration, time: Time, gaps: &mut Vec<Gap>) {
        let beyond = self.regain(now, time, false, gaps);
        if self.skips.as_ref().is_none_or(|it| it.left + beyond <= HEAD_START_MAX) {
            self.skips = None;
        } else if Rule::PausesMustFit.is_kept() {
            self.doubt_pause(now, gaps);
        }
    }

    /// Moves the expectation towards `time`, by no more than the skips have taken off. Returns what is left.
    fn regain(
        &mut self,
        now: Duration,
        time: Time,
        is_hindsight: bool,
        gaps: &mut Vec<Gap>,
    ) -> Duration {
        let expected = self.at(now).unwrap_or(time);
        let Some(skips) = &mut self.skips else { return time.since(expected) };
        let length = time.since(expected).min(skips.left);
        (skips.regained, skips.left) = (skips.regained + length, skips.left - length);
        self.last = Some((now, expected + length));
        gaps.push(gain(now, length, is_hindsight));
        time.since(expected) - length
    }

    /// The skips were no pause, so what was regained may have been a freeze, and requests may still be waiting it out.
    fn doubt_pause(&mut self, now: Duration, gaps: &mut Vec<Gap>) {
        if let Some(Skips { regained, .. }) = self.skips.take() {
            gaps.push(gain(now + BACKLOG, regained, false));
            // It has counted already for those that have come.
            gaps.push(Gap { kind: GapKind::Skip, ..gain(now, regained, false) });
        }
    }
}

fn gain(until: Duration, length: Duration, is_hindsight: bool) -> Gap {
    Gap { until, length, kind: GapKind::Cluster, is_hindsight }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    /// How much older than it seems a request is that came at `sent`.
    fn lost(gaps: &[Gap], sent: Duration) -> Duration {
        let total = |kind| -> Duration {
            gaps.iter().filter(|it| it.kind == kind && sent <= it.until).map(|it| it.length).sum()
        };
        total(GapKind::Cluster) - total(GapKind::Skip)
    }

    /// Cluster seed 9008367.
    #[test]
    fn statuses_that_have_waited_out_a_suspension_show_all_of_it() {
        let (mut it, mut gaps) = (Expectation::default(), Vec::new());
        for count in 0..=8 {
            let time = Time::ZERO + seconds(9) + Duration::from_millis(400) * count;
            it.note_order_time(seconds(1), time, &mut gaps);
        }
        assert_eq!(lost(&gaps, seconds(1)), Duration::from_millis(3200));
    }

    /// The monotonic clock skips 5 s. A witness shows that `paused` of them have passed, and after `quiet` a replica shows
    /// that `frozen` more have. Returns the time that is lost for a request that is read just after that.
    fn lost_by_the_backlog(paused: u64, quiet: Duration, frozen: u64) -> Duration {
        let (mut it, mut gaps) = (Expectation::default(), Vec::new());
        it.note_order_time(seconds(1), Time::ZERO + seconds(1), &mut gaps);
        it.note_skip(seconds(6), seconds(5), &mut gaps);
        let time = Time::ZERO + seconds(1 + paused);
        let testimony =
            Testimony { question: 1, earliest: time, latest: Some(time), is_busy: false };
        it.note_testimony(seconds(6), &testimony, &mut gaps);
        it.note_order_time(seconds(6) + quiet, time + quiet + seconds(frozen), &mut gaps);
        lost(&gaps, seconds(6) + quiet + Duration::from_millis(1))
    }

    #[test]
    fn a_freeze_long_after_a_jump_counts_for_the_requests_that_waited_through_it() {
        for frozen in [3, 5] {
            assert!(lost_by_the_backlog(0, seconds(60), frozen) > seconds(frozen) - 2 * NOISE);
        }
    }

    #[test]
    fn so_does_one_just_after_it_unless_the_two_make_a_pause() {
        let lost = |passed| lost_by_the_backlog(passed, Duration::ZERO, 0) + NOISE;
        assert_eq!(lost(5), NOISE);
        assert!(lost(3) >= seconds(3));
        assert!(lost(7) >= seconds(7));
    }
}
