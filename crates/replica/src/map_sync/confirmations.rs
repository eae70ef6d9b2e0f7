//! Shows that some shards have all had a piece of news in their logs at one moment.
//!
//! One answer from each does not show that. A shard may answer, go back in time, and start again on the word
//! of shards that have not been told yet. So the same process must answer twice, and some moment must lie between
//! every shard's two answers. Whoever goes back after that moment hears the news again before it serves.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cluster::ShardId;
use order::Time;

use crate::Rule;

pub struct Confirmations {
    /// The order time of the news.
    news: Time,
    /// For each shard, and each of its processes that has answered, when that surely had the news. The times are
    /// those of this replica's questions, so no two clocks are compared.
    spans: BTreeMap<ShardId, BTreeMap<Time, Range<Time>>>,
}

impl Confirmations {
    pub fn of(news: Time) -> Confirmations {
        Confirmations { news, spans: BTreeMap::new() }
    }

    pub fn news(&self) -> Time {
        self.news
    }

    /// A process has answered the question of time `asked`, when the latest question had the time `now`.
    pub fn hear(&mut self, shard: ShardId, process: Time, asked: Time, now: Time) {
        if asked >= self.news {
            let span = self.spans.entry(shard).or_default().entry(process).or_insert(now..now);
            span.end = span.end.max(asked.min(now));
        }
    }

    pub fn cover(&self, shards: &BTreeSet<ShardId>) -> bool {
        let spans = |shard| self.spans.get(shard).into_iter().flat_map(BTreeMap::values);
        let moments = BTreeSet::from_iter(shards.iter().flat_map(spans).map(|it| it.start));
        let is_common =
            |moment| shards.iter().all(|shard| spans(shard).any(|it| it.contains(moment)));
        shards.is_empty() || moments.iter().any(is_common) || !Rule::NewsIsConfirmedTwice.is_kept()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each answer has its shard, its process, and the time of its question, which is the latest.
    fn cover(answers: &[(usize, u64, u64)]) -> bool {
        let mut all = Confirmations::of(Time::from_nanos(10));
        for &(shard, process, asked) in answers {
            let [process, asked] = [process, asked].map(Time::from_nanos);
            all.hear(ShardId(shard), process, asked, asked);
        }
        all.cover(&ShardId::all(2).collect())
    }

    #[test]
    fn every_shard_must_have_had_the_news_at_one_moment() {
        assert!(cover(&[(0, 1, 10), (1, 1, 11), (0, 1, 12), (1, 1, 12)]));
        assert!(!cover(&[(0, 1, 9), (1, 1, 9), (0, 1, 12), (1, 1, 12)]));
        // Shard 0 has restarted in between, or has not been heard since shard 1 was.
        assert!(!cover(&[(0, 1, 10), (1, 1, 11), (0, 2, 12), (1, 1, 12)]));
        assert!(!cover(&[(0, 1, 10), (0, 1, 11), (1, 1, 12), (1, 1, 13)]));
    }
}
