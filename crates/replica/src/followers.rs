//! The clients that wait in `XREAD BLOCK`, so that they can be told when a stream grows.
//!
//! None of this is replicated, and no promise rests on it: a gateway also reads again by itself
//! every [`FOLLOW_INTERVAL`]. So a follower is never cancelled, and is simply forgotten.

use std::collections::BTreeSet;
use std::time::Duration;

use wire::FOLLOW_INTERVAL;

use crate::LinkId;

/// Streams beyond this many, counted once for each follower, are left to the gateways' own repeats.
const MAX_FOLLOWED: usize = 500_000;

/// A stream's hash, a gateway's link, and that gateway's number for its client.
type Following = (u64, LinkId, u64);

#[derive(Default)]
pub struct Followers {
    /// Those that have asked since the last turnover, and those that asked before it.
    recent: BTreeSet<Following>,
    earlier: BTreeSet<Following>,
    next_turnover: Duration,
}

impl Followers {
    pub fn add(&mut self, link: LinkId, follower: u64, streams: &[u64]) {
        let room = MAX_FOLLOWED - self.recent.len();
        self.recent.extend(streams.iter().take(room).map(|&stream| (stream, link, follower)));
    }

    /// Forgets the followers of a stream, and returns them.
    pub fn take(&mut self, stream: u64) -> BTreeSet<(LinkId, u64)> {
        let span = (stream, LinkId::MIN, u64::MIN)..=(stream, LinkId::MAX, u64::MAX);
        let recent = self.recent.extract_if(span.clone(), |_| true);
        let all = recent.chain(self.earlier.extract_if(span, |_| true));
        all.map(|(_, link, follower)| (link, follower)).collect()
    }

    /// Forgets all followers, and returns them.
    pub fn take_all(&mut self) -> BTreeSet<(LinkId, u64)> {
        let all = [&mut self.recent, &mut self.earlier].into_iter().flat_map(std::mem::take);
        all.map(|(_, link, follower)| (link, follower)).collect()
    }

    /// Forgets those that would have asked again by now if they were still waiting.
    pub fn forget_departed(&mut self, now: Duration) {
        if now >= self.next_turnover {
            self.earlier = std::mem::take(&mut self.recent);
            self.next_turnover = now + 2 * FOLLOW_INTERVAL;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_told_once_and_outlasts_one_turnover() {
        let mut followers = Followers::default();
        followers.add(1, 7, &[10, 11, 12]);
        followers.forget_departed(Duration::ZERO);
        followers.add(1, 7, &[10]);
        assert_eq!(followers.take(10), [(1, 7)].into());
        assert!(followers.take(10).is_empty());
        followers.forget_departed(FOLLOW_INTERVAL);
        assert_eq!(followers.take(11), [(1, 7)].into());
        followers.forget_departed(2 * FOLLOW_INTERVAL);
        assert!(followers.take(12).is_empty());
    }
}
