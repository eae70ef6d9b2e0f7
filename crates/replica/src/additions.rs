//! The entries that streams have lately been given, whether or not any client waits for them here.
//!
//! A client in `XREAD BLOCK` is owed an entry even if that is removed at once. It may ask this replica only afterwards,
//! because its own has failed or its slot has moved.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keyspace::Glimpse;
use order::Time;

/// The oldest are forgotten after this long, or once all take this much memory.
const KEPT_FOR: Duration = Duration::from_secs(60);
const BYTES_MAX: usize = 32 << 20;

/// A glimpse, and where its request stands among all that this replica has applied.
pub struct Addition {
    pub number: u64,
    /// That of its envelope.
    pub stamp: Time,
    pub glimpse: Glimpse,
}

#[derive(Default)]
pub struct Additions {
    /// By the hash of their stream, oldest first.
    by_stream: BTreeMap<u64, VecDeque<Arc<Addition>>>,
    /// The stream of each, and when it was applied here.
    oldest_first: VecDeque<(u64, Duration)>,
    bytes: usize,
    last_number: u64,
}

impl Additions {
    pub fn add(&mut self, now: Duration, stamp: Time, glimpse: Glimpse) -> Arc<Addition> {
        self.last_number += 1;
        let (stream, bytes) = (glimpse.stream(), glimpse.bytes());
        let addition = Arc::new(Addition { number: self.last_number, stamp, glimpse });
        // One that is too large would only push all others out.
        if bytes <= BYTES_MAX / 2 {
            self.by_stream.entry(stream).or_default().push_back(addition.clone());
            self.oldest_first.push_back((stream, now));
            self.bytes += bytes;
            self.forget_old(now);
        }
        addition
    }

    /// Those of a stream from after this time, oldest first.
    pub fn after(&self, stream: u64, time: Time) -> impl Iterator<Item = &Arc<Addition>> {
        let all = self.by_stream.get(&stream).into_iter();
        all.flat_map(move |all| all.range(all.partition_point(|it| it.stamp <= time)..))
    }

    pub fn forget_old(&mut self, now: Duration) {
        while let Some((stream, _)) =
            self.oldest_first.pop_front_if(|it| self.bytes > BYTES_MAX || now >= it.1 + KEPT_FOR)
        {
            let all = self.by_stream.get_mut(&stream).expect("both lists have each");
            self.bytes -= all.pop_front().expect("no list is empty").glimpse.bytes();
            if all.is_empty() {
                self.by_stream.remove(&stream);
            } else if all.capacity() > 4 * all.len() {
                all.shrink_to(2 * all.len());
            }
        }
        if self.oldest_first.is_empty() {
            self.oldest_first = VecDeque::new();
        }
    }
}
