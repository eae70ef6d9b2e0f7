//! `XREAD BLOCK`, which is a series of ordinary reads.
//!
//! It takes nothing, so it needs no place in the log, no lease and no receipt. A read that finds
//! nothing is answered with its *resumption*: the same read, with each `$` replaced by the id that
//! it stood for. The gateway sends that when the replica says that one of the streams has grown, and
//! after [`FOLLOW_INTERVAL`] in any case. So whichever replica answers next, no entry that stays is missed.
//! The replica that saw the stream grow also has those that have gone since.

use std::time::Duration;

use wire::{FOLLOW_INTERVAL, Time};

use crate::shards::Answer;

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
