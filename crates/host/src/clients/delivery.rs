//! Judges whether a pop's reply reached its client.
//!
//! A successful write says only that our own kernel has the bytes. The most that a server can know
//! is that the client's host acknowledged them and did not then reset the connection, which is
//! what a host does when a process exits or closes with input unread. So delivery takes two looks
//! at the socket: one to sample how much is acknowledged, and one a quarter of a second later to
//! see that no reset came. A steady worker costs one ioctl for each look, however much it pops.
//!
//! A proxy or a TLS library may acknowledge a reply for a client that has gone, and send no reset. So
//! a reply also counts only if it had reached the other host before that ended its input. The end
//! acknowledges all that its sender had by then, and cannot have followed a reply that it arrived before.

use std::time::Duration;

/// The time from a pop's reply to the first look. It is long enough for a delayed TCP
/// acknowledgement.
pub const FIRST_LOOK: Duration = Duration::from_millis(50);
pub const RESET_WINDOW: Duration = Duration::from_millis(250);

/// The most that the time between two readings of [`RunningTime`] counts for.
const STEP_MAX: Duration = Duration::from_millis(45);

/// The time that this thread has seen pass. A gap may be a jump of the monotonic clock, which would otherwise
/// end a [`RESET_WINDOW`] at once, and so hide a client that is dying.
#[derive(Default)]
pub struct RunningTime {
    last_read: Duration,
    elapsed: Duration,
}

impl RunningTime {
    pub fn read(&mut self, now: Duration) -> Duration {
        self.elapsed += now.saturating_sub(self.last_read).min(STEP_MAX);
        self.last_read = self.last_read.max(now);
        self.elapsed
    }

    /// When, by the monotonic clock, it must next be read to get to `due` with no delay.
    pub fn next_reading(&self, due: Duration) -> Duration {
        self.last_read + due.saturating_sub(self.elapsed).min(STEP_MAX)
    }
}

/// The progress of one connection's output. All positions count its bytes since the connection
/// opened.
#[derive(Default)]
pub struct Delivery {
    /// The end of the last reply that carries a popped item.
    awaited: u64,
    /// What the client's host had acknowledged at the last look.
    sampled: u64,
    /// What it had acknowledged one look earlier, with no reset since.
    confirmed: u64,
    /// Nothing past here is written until all up to here is confirmed.
    delay_past: u64,
    wants_look: bool,
    /// The output from here on was written while unread input was waiting, which may hold the end.
    blind_from: Option<u64>,
    has_seen_end: bool,
}

impl Delivery {
    pub fn await_up_to(&mut self, end: u64) {
        self.awaited = end;
    }

    /// Has the close, but no reply, wait for one more look. A client that shuts its socket down and then closes it
    /// with input unread sends its reset just behind an orderly end.
    pub fn look_again(&mut self) {
        self.wants_look = true;
    }

    pub fn is_pending(&self) -> bool {
        self.confirmed < self.awaited || self.wants_look
    }

    /// Delays the replies behind the last pop until its delivery is confirmed. Call this when the
    /// client is leaving. If it has closed already, any later reply, even that to `QUIT`, would
    /// cause a reset, and that would look as if the pop had gone unread.
    pub fn delay_later_replies(&mut self) {
        if self.delay_past == 0 {
            self.delay_past = self.awaited;
        }
    }

    /// Call this before each write. `has_input_or_end` is asked only if a pop's reply is about to leave.
    #[inline]
    pub fn note_write(&mut self, written: u64, has_input_or_end: impl FnOnce() -> bool) {
        if written < self.awaited && self.blind_from.is_none() && has_input_or_end() {
            self.blind_from = Some(written);
        }
    }

    /// A read has emptied the socket, and has not found the end.
    pub fn note_input_goes_on(&mut self) {
        self.blind_from = None;
    }

    /// The client has ended its input. The first time, returns how much output had surely reached it by then.
    pub fn note_end(&mut self, acknowledged: impl FnOnce() -> u64) -> Option<u64> {
        self.delay_later_replies();
        let is_first = !std::mem::replace(&mut self.has_seen_end, true);
        is_first.then(|| {
            // Only a pop's reply is worth the system call.
            let reached =
                if self.confirmed < self.awaited { acknowledged() } else { self.confirmed };
            reached.min(self.blind_from.unwrap_or(u64::MAX))
        })
    }

    pub fn write_limit(&self) -> u64 {
        if self.confirmed < self.delay_past { self.delay_past } else { u64::MAX }
    }

    /// Records a look that found no reset. Returns the position that is newly confirmed, if any.
    pub fn look(&mut self, acknowledged: impl FnOnce() -> u64) -> Option<u64> {
        let news = (self.sampled > self.confirmed).then_some(self.sampled);
        (self.confirmed, self.wants_look) = (self.sampled, false);
        if self.is_pending() {
            self.sampled = self.sampled.max(acknowledged());
        }
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_behind_a_pop_wait_for_its_delivery_once_the_input_has_ended() {
        let mut delivery = Delivery::default();
        delivery.await_up_to(10);
        assert_eq!(delivery.write_limit(), u64::MAX);
        delivery.note_end(|| 0);
        assert_eq!((delivery.look(|| 10), delivery.write_limit()), (None, 10));
        assert_eq!((delivery.look(|| 10), delivery.write_limit()), (Some(10), u64::MAX));
    }
}
