//! A node's own clock, and the promise that it makes about it.
//!
//! Peers go on using a vote for a while after it was cast. So a steady clock may be trimmed slightly
//! at any time, but a larger move needs an *overlap*: the vote covers both the old and the new time
//! until every older vote has expired. After a move back, the vote's upper end then comes down
//! slowly, because an `earliest` that was once proved keeps running.

use std::collections::VecDeque;

use crate::proof::PROOF_LIFE;
use crate::span::Span;
use crate::{Nanos, Rule, TRIM_PPM, parts_per_million};

/// The rate at which a vote's upper end comes down. `Proof` counts on this being under an eighth.
const DESCENT_PPM: i64 = 100_000;

pub struct Steady {
    overlap: Nanos,
    started: Nanos,
    /// The instant up to which the clock has been run.
    now: Nanos,
    /// The monotonic clock plus all trimming so far. The times below are offsets from it.
    base: Nanos,
    trim_ppm: i64,
    offset: Nanos,
    /// Former offsets that the vote must still cover, each with the instant when that ends.
    former: VecDeque<(Nanos, Nanos)>,
    /// What the other voters said when this clock started, while the vote must still cover that.
    others: Option<Span>,
    /// The upper end of the vote.
    top: Nanos,
    /// The greatest offset that it has had.
    furthest: Nanos,
}

impl Steady {
    /// Starts at `time`. The vote covers what the `others` voted, for the length of an overlap.
    pub fn new(now: Nanos, time: Nanos, others: Option<Span>, overlap: Nanos) -> Steady {
        Steady {
            overlap,
            started: now,
            now,
            base: 0,
            trim_ppm: 0,
            offset: time,
            furthest: time,
            others,
            former: VecDeque::new(),
            top: others.map_or(time, |others| others.high.max(time)),
        }
    }

    pub fn run_to(&mut self, now: Nanos) {
        let elapsed = now - self.now;
        self.now = now;
        // A trim was chosen for the next moments, and not for the whole of a long pause.
        self.base += elapsed + parts_per_million(elapsed.min(PROOF_LIFE), self.trim_ppm);
        // The descent goes first, so that it takes no credit for time when it was still held up.
        let descent = match Rule::SlowDescent.is_kept() {
            true => parts_per_million(elapsed, DESCENT_PPM),
            false => self.top,
        };
        self.top = self.covered().high.max(self.top - descent);
        self.furthest = self.furthest.min(self.top);
        self.former.retain(|&(_, until)| now < until);
        self.others.take_if(|_| now >= self.started + self.overlap);
    }

    pub fn time(&self) -> Nanos {
        self.base + self.offset
    }

    pub fn vote(&self) -> Span {
        Span { low: self.base + self.covered().low, high: self.base + self.top }
    }

    /// The upper end of its vote, as far as that is there because this clock has been set back. The rest is doubt.
    pub fn furthest_time(&self) -> Nanos {
        self.base + self.furthest
    }

    pub fn lengthen_overlap(&mut self, overlap: Nanos) {
        self.overlap = self.overlap.max(overlap);
    }

    pub fn trim(&mut self, ppm: i64) {
        self.trim_ppm = ppm.clamp(-TRIM_PPM, TRIM_PPM);
    }

    /// Whether it has been moved within this long, which must be less than the overlap.
    pub fn has_moved_within(&self, period: Nanos) -> bool {
        self.former.back().is_some_and(|&(_, until)| until - self.overlap + period > self.now)
    }

    /// The furthest that it would read, had it not been moved within this long.
    pub fn unmoved_time(&self, period: Nanos) -> Nanos {
        let recent =
            self.former.iter().filter(|(_, until)| until - self.overlap + period > self.now);
        self.base + recent.map(|&(offset, _)| offset).fold(self.offset, Nanos::max)
    }

    pub fn move_to(&mut self, time: Nanos) {
        if Rule::Overlap.is_kept() {
            self.former.push_back((self.offset, self.now + self.overlap));
        }
        self.offset = time - self.base;
        self.top = self.top.max(self.offset);
        self.furthest = self.furthest.max(self.offset);
    }

    fn covered(&self) -> Span {
        // The others' clocks drift and are trimmed, and so is this one.
        let age = (self.now - self.started).min(self.overlap);
        let others = self.others.map(|it| it.aged(age).widened(parts_per_million(age, TRIM_PPM)));
        let former = self.former.iter().map(|&(offset, _)| Span::point(offset));
        former.chain(others).fold(Span::point(self.offset), Span::cover)
    }
}
