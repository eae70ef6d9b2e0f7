//! The clients that wait in `XREAD BLOCK`, so that they can be told when a stream grows.
//!
//! One that is told reads again. Its entries may be gone by then, so a [`Glimpse`] of the stream is kept for it.
//!
//! None of this is replicated, and a gateway also reads again by itself every [`FOLLOW_INTERVAL`]. So a follower is
//! never cancelled, and is simply forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyspace::{Glimpse, StreamId};
use order::Time;
use wire::FOLLOW_INTERVAL;

use crate::LinkId;
use crate::state::Cursors;

/// Streams beyond this many, counted once for each follower, are left to the gateways' own repeats.
const MAX_FOLLOWED: usize = 500_000;

/// A gateway's link, and that gateway's number for its client.
pub type Follower = (LinkId, u64);

const FIRST: Follower = (LinkId::MIN, u64::MIN);

/// What dates from since the last turnover, and what from before it.
type Generations<T> = [T; 2];

/// Each has a stream's hash, and the id after which the follower reads it.
#[derive(Clone, Default)]
struct Waiting(Generations<BTreeSet<(u64, StreamId, Follower)>>);

impl Cursors for Waiting {
    fn lowest(&self, stream: u64, from: StreamId) -> Option<StreamId> {
        let firsts = self.0.iter().filter_map(|it| it.range((stream, from, FIRST)..).next());
        firsts.filter(|it| it.0 == stream).map(|it| it.1).min()
    }
}

/// With the stamp of its envelope.
type Kept = (Time, Arc<Glimpse>);

#[derive(Default)]
pub struct Followers {
    waiting: Arc<Waiting>,
    told: Generations<BTreeMap<Follower, Vec<Kept>>>,
    next_turnover: Duration,
}

impl Followers {
    pub fn add(&mut self, follower: Follower, cursors: &[(u64, StreamId)]) {
        let [recent, _] = &mut Arc::make_mut(&mut self.waiting).0;
        let room = MAX_FOLLOWED - recent.len();
        recent.extend(cursors.iter().take(room).map(|&(stream, id)| (stream, id, follower)));
    }

    pub fn cursors(&self) -> Arc<dyn Cursors> {
        self.waiting.clone()
    }

    /// Keeps the glimpse for the followers for which it has an entry, and returns them.
    pub fn show(&mut self, glimpse: Glimpse, stamp: Time) -> BTreeSet<Follower> {
        let (followers, glimpse) = (self.take(glimpse.stream(), glimpse.newest), Arc::new(glimpse));
        for &follower in &followers {
            self.told[0].entry(follower).or_default().push((stamp, glimpse.clone()));
        }
        followers
    }

    /// Forgets a follower's glimpses, and returns those from after this time, the oldest first.
    pub fn take_glimpses(&mut self, follower: Follower, after: Time) -> Vec<Arc<Glimpse>> {
        let kept = self.told.iter_mut().rev().filter_map(|it| it.remove(&follower)).flatten();
        kept.filter(|&(stamp, _)| stamp > after).map(|(_, glimpse)| glimpse).collect()
    }

    /// Forgets those that wait for an entry of the stream up to `newest`, and returns them.
    fn take(&mut self, stream: u64, newest: StreamId) -> BTreeSet<Follower> {
        let span = (stream, StreamId::MIN, FIRST)..(stream, newest, FIRST);
        let sets = Arc::make_mut(&mut self.waiting).0.iter_mut();
        sets.flat_map(|it| it.extract_if(span.clone(), |_| true)).map(|it| it.2).collect()
    }

    /// Forgets all that wait, and returns them.
    pub fn take_all(&mut self) -> BTreeSet<Follower> {
        std::mem::take(&mut self.waiting).0.iter().flatten().map(|it| it.2).collect()
    }

    /// Forgets those that would have asked again by now if they were still waiting.
    pub fn forget_departed(&mut self, now: Duration) {
        if now >= self.next_turnover {
            turn_over(&mut Arc::make_mut(&mut self.waiting).0);
            turn_over(&mut self.told);
            self.next_turnover = now + 2 * FOLLOW_INTERVAL;
        }
    }
}

fn turn_over<T: Default>([recent, earlier]: &mut Generations<T>) {
    *earlier = std::mem::take(recent);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_told_once_and_outlasts_one_turnover() {
        let (mut followers, [old, new]) =
            (Followers::default(), [1, 2].map(|it| StreamId::new(it, 0)));
        followers.add((1, 7), &[10, 11, 12].map(|it| (it, old)));
        followers.forget_departed(Duration::ZERO);
        followers.add((1, 7), &[(10, old)]);
        assert!(followers.take(10, old).is_empty());
        assert_eq!(followers.take(10, new), [(1, 7)].into());
        assert!(followers.take(10, new).is_empty());
        followers.forget_departed(FOLLOW_INTERVAL);
        assert_eq!(followers.take(11, new), [(1, 7)].into());
        followers.forget_departed(2 * FOLLOW_INTERVAL);
        assert!(followers.take(12, new).is_empty());
    }
}
