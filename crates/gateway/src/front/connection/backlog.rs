//! Tells whether input is still arriving that the node has kept waiting in its client.
//!
//! Once a socket is full, the rest of a pipeline waits in the client, and the socket looks empty between its pieces when it is read
//! again. Whatever would have come while the socket was left unread comes within as long a time afterwards.

use std::time::Duration;

/// A socket that had less than this was not full.
const FULL_SOCKET_BYTES: usize = 32 << 10;

/// A client that is silent for this long has nothing left. It is more than TCP needs to send a lost segment again.
const SILENCE: Duration = Duration::from_millis(250);

/// A blocking pop can leave a socket unread for hours, and a shared connection is never silent.
const LASTS_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Backlog {
    /// Since when the socket had input at its last read, and how much of that has been read.
    unread_since: Duration,
    bytes: usize,
    read_at: Duration,
    until: Option<Duration>,
}

impl Backlog {
    pub fn is_arriving(&self) -> bool {
        self.until.is_some()
    }

    /// Ends it unless input that came at this time may be a part of it. Returns whether it has just ended.
    #[inline]
    pub fn end_before(&mut self, arrival: Duration) -> bool {
        self.until.take_if(|until| arrival >= (self.read_at + SILENCE).min(*until)).is_some()
    }

    /// These bytes may have waited in the socket `since` then.
    #[inline]
    pub fn note_read(&mut self, now: Duration, since: Duration, bytes: usize) {
        self.read_at = now;
        if since < now {
            let is_same_wait = std::mem::replace(&mut self.unread_since, since) == since;
            self.bytes = bytes + if is_same_wait { self.bytes } else { 0 };
            if self.bytes >= FULL_SOCKET_BYTES {
                self.until = self.until.max(Some(now + (now - since).min(LASTS_MAX)));
            }
        }
    }
}
