//! The clients that wait in `XREAD BLOCK`, so that they can be told when a stream grows.
//!
//! One that is told reads again. Its entries may be gone by then, so a [`Glimpse`] of them is kept for it. One that
//! comes from another replica finds that among the [`Additions`].
//!
//! None of this is replicated, and a gateway also reads again by itself every [`FOLLOW_INTERVAL`]. So a follower is
//! never cancelled, and is simply forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyspace::{Bookmark, Glimpse, StreamId};
use order::Time;
use wire::FOLLOW_INTERVAL;

use crate::LinkId;
use crate::additions::{Addition, Additions};

/// Streams beyond this many, counted once for each follower, are left to the gateways' own repeats.
const MAX_FOLLOWED: usize = 500_000;

/// A gateway's link, and that gateway's number for its client.
pub type Follower = (LinkId, u64);

const FIRST: Follower = (LinkId::MIN, u64::MIN);

/// What dates from since the last turnover, and what from before it.
type Generations<T> = [T; 2];

#[derive(Default)]
pub struct Followers {
    /// Each has a stream's hash, and the id after which the follower reads it.
    waiting: Generations<BTreeSet<(u64, StreamId, Follower)>>,
    /// What each has been told of stays, however much is added before it reads again.
    told: Generations<BTreeMap<Follower, Vec<Arc<Addition>>>>,
    additions: Additions,
    next_turnover: Duration,
}

impl Followers {
    pub fn add(&mut self, follower: Follower, cursors: &[(u64, StreamId)]) {
        let [recent, _] = &mut self.waiting;
        let room = MAX_FOLLOWED - recent.len();
        recent.extend(cursors.iter().take(room).map(|&(stream, id)| (stream, id, follower)));
    }

    /// Keeps the glimpse, and returns the followers for which it has an entry.
    pub fn show(&mut self, now: Duration, glimpse: Glimpse, stamp: Time) -> BTreeSet<Follower> {
        let followers = self.take(glimpse.stream(), glimpse.newest);
        let addition = self.additions.add(now, stamp, glimpse);
        for &follower in &followers {
            self.told[0].entry(follower).or_default().push(addition.clone());
        }
        followers
    }

    /// The first addition after this time in which the follower would have found something, with the bookmark of its stream.
    pub fn take_owed<'a>(
        &mut self,
        follower: Follower,
        bookmarks: &'a [Bookmark<'a>],
        after: Time,
    ) -> Option<(&'a Bookmark<'a>, Arc<Addition>)> {
        let told = self.told.iter_mut().filter_map(|it| it.remove(&follower)).flatten();
        let told = told.filter(|it| it.stamp > after).filter_map(|addition| {
            Some((bookmarks.iter().find(|it| it.finds_any_in(&addition.glimpse))?, addition))
        });
        let kept = bookmarks.iter().filter_map(|bookmark| {
            let mut later = self.additions.after(bookmark.stream(), after);
            Some((bookmark, later.find(|it| bookmark.finds_any_in(&it.glimpse))?.clone()))
        });
        told.chain(kept).min_by_key(|(_, addition)| addition.number)
    }

    /// Forgets those that wait for an entry of the stream up to `newest`, and returns them.
    fn take(&mut self, stream: u64, newest: StreamId) -> BTreeSet<Follower> {
        let span = (stream, StreamId::MIN, FIRST)..(stream, newest, FIRST);
        let sets = self.waiting.iter_mut();
        sets.flat_map(|it| it.extract_if(span.clone(), |_| true)).map(|it| it.2).collect()
    }

    /// Forgets all that wait, and returns them.
    pub fn take_all(&mut self) -> BTreeSet<Follower> {
        std::mem::take(&mut self.waiting).iter().flatten().map(|it| it.2).collect()
    }

    /// Forgets those that would have asked again by now if they were still waiting.
    pub fn forget_departed(&mut self, now: Duration) {
        if now >= self.next_turnover {
            self.additions.forget_old(now);
            turn_over(&mut self.waiting);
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
