//! The last word: a promise without end, which someone else sends once the process has ended.
//!
//! "My term has nothing after this envelope" is simply true of a dead process, so it needs no vote. The
//! peers' horizons go on at once, and the seal follows while nobody waits for it.
//!
//! An envelope that only reached the dead process's disk can still come into a seal, by way of its next
//! boot. So the word must cover every envelope that was written, and not only those that were sent. It
//! brings the newest along, since the peers can use it only once they hold them all.

use bytes::Bytes;

use super::Core;
use crate::message::{Body, LastWord, Promise};
use crate::record::Position;
use crate::status::Event;
use crate::{Rule, Time, plausible};

/// A last word brings up to this many envelopes, as far as they fit in a new TCP connection's first window.
const ENVELOPES_MAX: u64 = 8;
const ENVELOPE_BYTES_MAX: usize = 12 << 10;

/// No last word is longer than this.
pub const LAST_WORD_BYTES_MAX: usize = ENVELOPE_BYTES_MAX + 1024;

fn endless() -> Time {
    plausible(Time::MAX)
}

impl Core {
    /// The message for all peers, should I write nothing more in the term that I have opened.
    pub(crate) fn last_word(&self, signature: Option<u64>) -> Bytes {
        let lane = &self.lanes[self.config.me];
        let since = Position::new(lane.head.term, lane.head.seq.saturating_sub(ENVELOPES_MAX));
        let mut records = Vec::from_iter(lane.after(since).map(|it| it.record.clone()));
        while records.iter().map(Bytes::len).sum::<usize>() > ENVELOPE_BYTES_MAX {
            records.remove(0);
        }
        let mut word = LastWord { last: lane.head, time: lane.head_time, signature };
        if !Rule::LastWordCoversHead.is_kept() && records.pop().is_some() {
            word.last.seq -= 1;
        }
        self.pack(None, Body::LastWord(word), records).bytes
    }

    /// Whether the owner of this lane has left a last word for its highest term.
    pub(crate) fn has_last_word(&self, lane: usize) -> bool {
        let promise = self.peers[lane].promise;
        promise.is_some_and(|it| (it.last.term, it.time) == (self.lanes[lane].top, endless()))
    }

    /// Whether this lane's highest term is over, or is being sealed.
    pub fn is_lane_lost(&self, lane: usize) -> bool {
        !self.lanes[lane].is_open() || self.has_last_word(lane)
    }

    /// The signature of the latest last word from this lane.
    pub fn last_signature(&self, lane: usize) -> Option<u64> {
        self.peers[lane].last_signature
    }

    pub(super) fn handle_last_word(&mut self, lane: usize, word: LastWord) {
        let LastWord { last, signature, .. } = word;
        self.learn_term(lane, last.term);
        let promise = Some(Promise { last, time: endless() });
        let is_news = !self.lanes[lane].is_decided(last.term) && self.peers[lane].promise < promise;
        if self.is_started() && is_news {
            self.count_promise(lane, promise);
            self.peers[lane].last_signature = signature;
            self.emit(Event::LastWord { lane, last });
        }
    }
}
