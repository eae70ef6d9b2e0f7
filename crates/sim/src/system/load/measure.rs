//! What became of the calls of some span of time.

use std::fmt;
use std::time::Duration;

use history::Answer;
use resp::Reply;

use super::Span;

#[derive(Clone, Copy, PartialEq)]
pub(in crate::system) enum Outcome {
    Done,
    /// Any error but `UNKNOWN`.
    Refused,
    /// That error, or the connection ended.
    Unknown,
    /// It was never sent, since its connections were full.
    Shed,
}

impl Outcome {
    pub fn of(reply: &Reply) -> Outcome {
        let Reply::Error(text) = reply else { return Outcome::Done };
        match Answer::Error(text.to_string()).code() {
            Some("UNKNOWN") => Outcome::Unknown,
            _ => Outcome::Refused,
        }
    }
}

pub(in crate::system) struct Sample {
    pub sent: Duration,
    pub ended: Duration,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Default)]
pub struct Measure {
    /// Of the calls that were made in the span.
    pub refused: usize,
    pub unknown: usize,
    pub shed: usize,
    /// How long the others took, the quickest first.
    times: Vec<Duration>,
    /// How many calls a second succeeded in the span, whenever they were made.
    pub goodput: f64,
}

impl Measure {
    pub(in crate::system) fn of<'a>(
        span: &Span,
        samples: impl Iterator<Item = &'a Sample>,
    ) -> Measure {
        let mut measure = Measure::default();
        for sample in samples {
            if sample.outcome == Outcome::Done && span.contains(&sample.ended) {
                measure.goodput += 1.0 / (span.end - span.start).as_secs_f64();
            }
            match sample.outcome {
                _ if !span.contains(&sample.sent) => {}
                Outcome::Done => measure.times.push(sample.ended - sample.sent),
                Outcome::Refused => measure.refused += 1,
                Outcome::Unknown => measure.unknown += 1,
                Outcome::Shed => measure.shed += 1,
            }
        }
        measure.times.sort();
        measure
    }

    pub fn done(&self) -> usize {
        self.times.len()
    }

    pub fn failed(&self) -> usize {
        self.refused + self.unknown + self.shed
    }

    /// The time within which this many in a hundred of the successful calls were answered.
    pub fn percentile(&self, percent: usize) -> Duration {
        let rank = (self.times.len() * percent).div_ceil(100).saturating_sub(1);
        self.times.get(rank).copied().unwrap_or_default()
    }
}

impl fmt::Display for Measure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Measure { refused, unknown, shed, goodput, .. } = self;
        let [median, p99, most] = [50, 99, 100].map(|it| self.percentile(it).as_secs_f64() * 1e3);
        write!(f, "{goodput:.0} a second; p50 {median:.1}, p99 {p99:.1}, most {most:.1} ms; ")?;
        write!(f, "{} done, {refused} refused, {unknown} unknown, {shed} shed", self.done())
    }
}
