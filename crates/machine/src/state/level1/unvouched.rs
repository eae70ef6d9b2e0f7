//! The lives that a lane's batches have begun, for as long as those batches may have been stamped in the past.
//!
//! If nobody can vouch for their times, only these lives are put off, and the outage counts for all others.

use std::ops::RangeInclusive;
use std::time::Duration;

use keyspace::Keyspace;
use prost::Message;
use timestamp::Time;

/// Beyond so many lives, an envelope's are kept as a span. Beyond so many spans, the last one grows.
const LISTED_MAX: usize = 1 << 14;
const SPANS_MAX: usize = 1 << 10;

#[derive(Clone, Copy, PartialEq, Message)]
struct Life {
    /// Of the envelope that began it.
    #[prost(message, required, tag = "1")]
    stamp: Time,
    /// A life is known by its expiry, which stays with it if its key is renamed or copied.
    #[prost(uint64, tag = "2")]
    expiry: u64,
}

/// Lives that were too many to list.
#[derive(Clone, Copy, PartialEq, Message)]
struct Span {
    /// The stamps of the first and the last envelope that began them.
    #[prost(message, required, tag = "1")]
    first: Time,
    #[prost(message, required, tag = "2")]
    last: Time,
    /// The least and the greatest of their expiries.
    #[prost(uint64, tag = "3")]
    least: u64,
    #[prost(uint64, tag = "4")]
    most: u64,
}

impl Span {
    fn cover(self, later: Span) -> Span {
        let (least, most) = (self.least.min(later.least), self.most.max(later.most));
        Span { first: self.first, last: later.last, least, most }
    }
}

/// Batches of one lane that all came late to a replica.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct LateRun {
    #[prost(uint32, tag = "1")]
    pub author: u32,
    /// Their stamps are above this one, and up to the next.
    #[prost(message, required, tag = "2")]
    pub after: Time,
    #[prost(message, required, tag = "3")]
    pub through: Time,
    /// The most nanoseconds by which one came after its stamp.
    #[prost(uint64, tag = "4")]
    pub tardiness: u64,
    /// When the last of them came.
    #[prost(message, required, tag = "5")]
    pub came: Time,
    /// They came to a new disk as it started. The one before it may have had them in time.
    #[prost(bool, tag = "6")]
    pub is_relearned: bool,
}

impl LateRun {
    /// A batch that comes no later than this after its stamp is in no run, and its life is never put off.
    pub const BEYOND: Duration = Duration::from_millis(100);

    /// The most by which those of its batches were late that are stamped above `after` and up to `through`.
    pub fn tardiness_within(&self, after: Time, through: Time) -> Option<Duration> {
        (self.after.max(after) < self.through.min(through))
            .then(|| Duration::from_nanos(self.tardiness).min(self.came.since(after)))
    }
}

/// What one replica says of another lane's batches, all of which it holds up to its horizon.
pub struct Report {
    pub horizon: Time,
    pub runs: Vec<LateRun>,
}

impl Report {
    /// Whether it shows that the replica's vote cannot have committed those batches any sooner.
    pub fn is_first_hand(&self, after: Time, through: Time) -> bool {
        !self.runs.iter().any(|it| it.is_relearned && it.tardiness_within(after, through).is_some())
    }

    /// See [`LateRun::tardiness_within`]. Absent if none of those batches is in a run.
    pub fn tardiness_within(&self, after: Time, through: Time) -> Option<Duration> {
        self.runs.iter().filter_map(|it| it.tardiness_within(after, through)).max()
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Unvouched {
    /// The lane's batches up to this stamp are vouched for.
    #[prost(message, required, tag = "1")]
    pub after: Time,
    /// In the order of their stamps.
    #[prost(message, repeated, tag = "2")]
    lives: Vec<Life>,
    #[prost(message, repeated, tag = "6")]
    spans: Vec<Span>,
    /// Up to this stamp, the lives of late batches have been put off.
    #[prost(message, required, tag = "4")]
    made_good: Time,
    /// The lane's last envelope with batches.
    #[prost(message, required, tag = "5")]
    pub last: Time,
}

/// Some lives end later than they would have.
#[derive(Clone, Debug, PartialEq)]
pub struct Delay {
    /// They were begun after this stamp.
    pub after: Time,
    /// Those of the keys, in ascending order.
    pub expiries: Vec<u64>,
    /// Any in this range may be among them too. See `Delay::list`.
    pub unlisted: Option<RangeInclusive<u64>>,
    pub millis: u64,
}

impl Delay {
    /// Lists each life in the unlisted range whose key has been written since the late batches began.
    pub(super) fn list(&mut self, keyspace: &Keyspace) {
        if let Some(range) = self.unlisted.take() {
            self.expiries.extend(keyspace.expiries_written_after(self.after, range));
            self.expiries.sort_unstable();
            self.expiries.dedup();
        }
    }
}

impl Unvouched {
    /// `expiries` are those that the envelope's commands gave a length, in ascending order.
    pub fn note(&mut self, stamp: Time, expiries: &[u64]) {
        self.last = stamp;
        let (Some(&least), Some(&most)) = (expiries.first(), expiries.last()) else { return };
        if self.lives.len() + expiries.len() <= LISTED_MAX {
            return self.lives.extend(expiries.iter().map(|&expiry| Life { stamp, expiry }));
        }
        let (span, is_full) =
            (Span { first: stamp, last: stamp, least, most }, self.spans.len() == SPANS_MAX);
        match self.spans.last_mut().filter(|_| is_full) {
            Some(last) => *last = last.cover(span),
            None => self.spans.push(span),
        }
    }

    pub fn vouch_through(&mut self, stamp: Time) {
        self.after = self.after.max(stamp);
        self.lives.drain(..self.lives.partition_point(|it| it.stamp <= self.after));
        self.spans.drain(..self.spans.partition_point(|it| it.last <= self.after));
    }

    /// No run matters up to this stamp.
    pub fn settled(&self) -> Time {
        self.after.max(self.made_good)
    }

    /// Settles the runs up to `end`. A batch that came late to all the replicas that held it has its lives put off,
    /// by the least that it was late, and by at most `most`.
    pub fn put_off(&mut self, reports: &[Report], end: Time, most: Duration) -> Vec<Delay> {
        let start = self.settled();
        let horizons = reports.iter().map(|it| it.horizon);
        let end = horizons.clone().fold(start, Time::max).min(end).max(start);
        let runs = reports.iter().flat_map(|it| &it.runs);
        let edges = runs.flat_map(|it| [it.after, it.through]).chain(horizons);
        let mut edges = Vec::from_iter(edges.map(|it| it.clamp(start, end)));
        edges.sort_unstable();
        edges.dedup();
        self.made_good = end;
        let delay = |&[after, through]: &[Time; 2]| {
            let holders = reports.iter().filter(|it| it.horizon >= through);
            let least = holders.map(|it| it.tardiness_within(after, through)).min()??;
            let lives = self.lives.iter().filter(|it| after < it.stamp && it.stamp <= through);
            let mut expiries = Vec::from_iter(lives.map(|it| it.expiry));
            expiries.sort_unstable();
            expiries.dedup();
            let millis = least.min(most).as_millis() as u64 + 1;
            let spans = self.spans.iter().filter(|it| after < it.last && it.first <= through);
            let unlisted = spans.copied().reduce(Span::cover).map(|it| it.least..=it.most);
            Some(Delay { after, expiries, unlisted, millis })
        };
        edges.array_windows().filter_map(delay).collect()
    }
}
