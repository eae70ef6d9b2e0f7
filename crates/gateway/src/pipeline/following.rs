//! `XREAD BLOCK`, which is a series of ordinary reads.
//!
//! It takes nothing, so it needs no place in the log, no lease and no receipt. A read that finds
//! nothing is answered with its *resumption*: the same read, with each `$` replaced by the id that
//! it stood for. The gateway sends that when the replica says that one of the streams has grown, and
//! after [`FOLLOW_INTERVAL`] in any case. So whichever replica answers next, no entry that stays is missed.
//! Each replica also keeps those that have gone since. So if the slot has moved, its former shard is asked first.

use std::time::Duration;

use cluster::ShardId;
use wire::{FOLLOW_INTERVAL, Time};

use crate::shards::{Answer, ShardResult, Shards};

/// Where a blocking read stands between one read and the next.
#[derive(Default)]
pub struct Following {
    /// When it is to be read again.
    due: Duration,
    /// A stream has grown since it was last sent.
    has_news: bool,
    has_waited: bool,
    /// What its last answer holds is a resumption, and not a reply.
    pub has_found_nothing: bool,
    /// See [`wire::Read::follows_since`].
    pub since: Option<Time>,
    /// The shard that it was last sent to, until that has turned it away, and whether the slot had left that by then.
    asked: Option<(ShardId, bool)>,
}

impl Following {
    pub fn due(&self) -> Duration {
        if self.has_news { Duration::ZERO } else { self.due }
    }

    pub fn has_waited(&self) -> bool {
        self.has_waited
    }

    pub fn note_sent(&mut self) {
        self.has_news = false;
    }

    /// The shard to which to send it now, given the `owner` of its slot.
    pub fn choose_shard(&mut self, owner: ShardId, shards: &Shards) -> ShardId {
        let is_of_use = |&shard: &ShardId| self.since.is_some() && shards.get(shard).takes_reads();
        let shard = self.asked.map(|it| it.0).filter(is_of_use).unwrap_or(owner);
        self.asked = Some((shard, shard != owner));
        shard
    }

    /// It needs no answer from a shard that no longer has its slot.
    pub fn review_result(&mut self, result: ShardResult) -> ShardResult {
        let has_asked_former = self.asked.is_some_and(|it| it.1);
        let result = match result {
            ShardResult::Unanswerable if has_asked_former => ShardResult::Void { time: Time::ZERO },
            result => result,
        };
        if matches!(result, ShardResult::Void { .. }) {
            self.asked = None;
            // The new owner does not know of it yet, and so would not say when a stream grows.
            self.has_news |= has_asked_former;
        }
        result
    }

    pub fn note_answer(&mut self, answer: &Answer, is_resumption: bool) {
        self.has_found_nothing = is_resumption;
        if is_resumption {
            self.since = Some(answer.time.max(answer.valid_until));
        }
    }

    pub fn note_growth(&mut self) {
        self.has_news = true;
    }

    pub fn wait(&mut self, now: Duration) {
        self.due = now + FOLLOW_INTERVAL;
        self.has_waited = true;
    }
}
