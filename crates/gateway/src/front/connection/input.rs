//! A connection's unparsed bytes.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use resp::{Args, Limits, Parser, ProtocolError};

use super::backlog::Backlog;
use super::lateness::Arrivals;

/// Backpressure: while parsing is stalled, the socket is left unread once this much is waiting.
const BACKLOG_BYTES: usize = 64 << 10;

/// A buffer that grew beyond this is given back once it is empty.
const IDLE_BUFFER_BYTES: usize = 16 << 10;

/// A buffer that grew beyond this is given back once most of it has been parsed. It may never empty.
const LARGE_BUFFER_BYTES: usize = 2 * BACKLOG_BYTES;

/// Whether parsing has had to stop, in a way that counts towards the time of the commands.
#[derive(Clone, Copy)]
enum Holdup {
    Never,
    Now,
    Ended(Duration),
}

pub struct Input {
    buffer: BytesMut,
    /// The most that the buffer has held, and so roughly the memory that it keeps.
    peak_bytes: usize,
    parser: Parser,
    arrivals: Arrivals,
    backlog: Backlog,
    /// A command that was parsed but cannot run yet, with the earliest time of its arrival.
    deferred: Option<(Args, Duration)>,
    /// Parsing has stopped for another reason than a lack of input.
    is_stalled: bool,
    /// How much may wait while it is stalled.
    backlog_max: usize,
    holdup: Holdup,
    /// The socket has been found to have input, and no read has emptied it since.
    is_socket_filled: bool,
    /// Where in the input the command that was parsed last begins.
    last_start: u64,
    /// [`Input::wants_more`] has been false, so the socket may have been left unread.
    is_socket_paused: bool,
    /// The end of the last silence that was the client's own.
    last_heard: Duration,
    /// All the bytes that have come.
    received: u64,
}

impl Input {
    pub fn new(now: Duration) -> Input {
        Input {
            buffer: BytesMut::new(),
            peak_bytes: 0,
            parser: Parser::default(),
            arrivals: Arrivals::default(),
            backlog: Backlog::default(),
            deferred: None,
            is_stalled: false,
            backlog_max: BACKLOG_BYTES,
            holdup: Holdup::Never,
            is_socket_filled: false,
            last_start: 0,
            is_socket_paused: false,
            last_heard: now,
            received: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.buffer.len()
    }

    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty() && self.deferred.is_none()
    }

    /// All the bytes that have reached the machine, unless some are still in the socket.
    pub fn arrived(&self) -> Option<u64> {
        (!self.is_socket_filled).then_some(self.received)
    }

    /// Whether more may be on its way that the node has [kept waiting](Backlog).
    pub fn has_backlog(&self) -> bool {
        self.backlog.is_arriving()
    }

    /// Call this before each [`Input::receive`]. Returns whether a backlog has ended with the input so far.
    #[inline]
    pub fn end_backlog(&mut self, now: Duration) -> bool {
        self.backlog.end_before(self.arrivals.of_next(now))
    }

    /// Where in the input the next command begins.
    pub fn taken_up(&self) -> u64 {
        if self.has_deferred() { self.last_start } else { self.received - self.len() as u64 }
    }

    pub fn set_socket_filled(&mut self, is_filled: bool) {
        self.is_socket_filled = is_filled;
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Whether the rest of a request that is too large is still to come.
    pub fn is_skipping(&self) -> bool {
        self.parser.is_skipping()
    }

    pub fn has_deferred(&self) -> bool {
        self.deferred.is_some()
    }

    /// The earliest time at which the deferred command may have arrived.
    pub fn deferred_since(&self) -> Option<Duration> {
        self.deferred.as_ref().map(|&(_, arrived)| arrived)
    }

    pub fn wants_more(&self) -> bool {
        !self.is_stalled || self.buffer.len() < self.backlog_max
    }

    pub fn is_socket_paused(&self) -> bool {
        self.is_socket_paused
    }

    pub fn last_heard(&self) -> Duration {
        self.last_heard
    }

    /// The memory held for a command that the client has not finished sending, or for a large one that is deferred.
    /// Other input that only waits for its turn is not counted, since no more is read behind it.
    pub fn unfinished_bytes(&self) -> usize {
        let bytes = (self.received - self.taken_up()) as usize;
        let counts = !self.is_stalled || bytes > BACKLOG_BYTES * 2;
        if counts { bytes + self.parser.index_bytes() } else { 0 }
    }

    /// The next bytes may have waited in the socket since then.
    pub fn backdate(&mut self, since: Duration) {
        self.arrivals.backdate(since);
    }

    /// Returns the earliest time at which the bytes may have reached this machine.
    pub fn receive(&mut self, now: Duration, bytes: &[u8]) -> Duration {
        self.buffer.extend_from_slice(bytes);
        self.received += bytes.len() as u64;
        self.peak_bytes = self.peak_bytes.max(self.buffer.len());
        self.is_socket_paused |= !self.wants_more();
        self.last_heard = now;
        let since = self.arrivals.receive(now, bytes.len());
        self.backlog.note_read(now, since, bytes.len());
        since
    }

    /// The next whole command, and the earliest time at which it may have reached this machine.
    #[inline]
    pub fn next(&mut self, limits: Limits) -> Option<(Result<Args, ProtocolError>, Duration)> {
        self.is_stalled = false;
        if let Some((args, arrived)) = self.deferred.take() {
            return Some((Ok(args), arrived));
        }
        let arrived = self.arrivals.oldest(self.buffer.len())?;
        self.last_start = self.taken_up();
        Some((self.parser.parse(&mut self.buffer, limits).transpose()?, arrived))
    }

    /// The earliest time at which any of the unparsed input may have reached this machine.
    pub fn oldest_arrival(&mut self) -> Option<Duration> {
        let deferred = self.deferred.as_ref().map(|&(_, arrived)| arrived);
        deferred.or_else(|| self.arrivals.oldest(self.buffer.len()))
    }

    /// The unparsed bytes, if the next command begins with them.
    #[inline]
    pub fn ahead(&self) -> &[u8] {
        if self.has_deferred() || self.parser.is_skipping() { &[] } else { &self.buffer }
    }

    /// Drops whole commands from [`Input::ahead`], which have been answered.
    pub fn skip(&mut self, now: Duration, bytes: usize) {
        self.buffer.advance(bytes);
        self.parser = Parser::default();
        self.arrivals.oldest(self.buffer.len());
        if self.is_empty() {
            self.was_held_back(now, now);
        }
    }

    /// Puts a command back, to be returned by the next call to [`Input::next`].
    pub fn defer(&mut self, args: Args, arrived: Duration) {
        self.deferred = Some((args, arrived));
    }

    /// Notes that parsing has stopped, whether or not there is more to parse.
    pub fn stall(&mut self) {
        self.is_stalled = !self.is_empty();
    }

    /// As [`Input::stall`], for want of memory or of a witness.
    pub fn hold_back(&mut self) {
        self.stall();
        if self.is_stalled {
            self.holdup = Holdup::Now;
        }
    }

    /// Whether a command that is taken up now has been held back, here or in the socket.
    #[inline]
    pub fn was_held_back(&mut self, now: Duration, arrived: Duration) -> bool {
        if let Holdup::Now = self.holdup {
            self.holdup = Holdup::Ended(now);
        }
        matches!(self.holdup, Holdup::Ended(end) if arrived < end)
    }

    /// Drops all that is unparsed.
    pub fn discard(&mut self) {
        let Input { is_socket_paused, last_heard, received, .. } = *self;
        *self = Input { is_socket_paused, received, ..Input::new(last_heard) };
    }

    /// Call this after parsing. If a socket that was left unread must be read again, returns true.
    /// It is read at least until `awaited_bytes` are unparsed, and beyond that only if it `may_read_ahead`.
    pub fn end_turn(&mut self, now: Duration, awaited_bytes: usize, may_read_ahead: bool) -> bool {
        self.backlog_max = awaited_bytes.max(if may_read_ahead { BACKLOG_BYTES } else { 0 });
        if self.peak_bytes > LARGE_BUFFER_BYTES && self.buffer.len() < self.peak_bytes / 4 {
            self.renew_buffer();
        }
        let resumes = self.is_socket_paused && self.wants_more();
        self.is_socket_paused = !self.wants_more();
        if resumes {
            self.last_heard = now;
        }
        resumes
    }

    /// Gives back the memory of a buffer that has emptied.
    pub fn shrink(&mut self) {
        if self.buffer.is_empty() && self.peak_bytes > IDLE_BUFFER_BYTES {
            self.renew_buffer();
        }
    }

    fn renew_buffer(&mut self) {
        self.buffer = BytesMut::from(&self.buffer[..]);
        self.peak_bytes = self.buffer.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_command_counts_while_it_is_deferred() {
        let value = "x".repeat(1 << 20);
        let request = format!("*2\r\n$4\r\nECHO\r\n${}\r\n{value}\r\n", value.len());
        let mut input = Input::new(Duration::ZERO);
        input.receive(Duration::ZERO, request.as_bytes());
        let (args, arrived) = input.next(Limits::default()).unwrap();
        input.defer(args.unwrap(), arrived);
        input.hold_back();
        assert!(input.unfinished_bytes() >= request.len());
        input.next(Limits::default()).unwrap().0.unwrap();
        assert!(input.unfinished_bytes() < 1000);
    }

    #[test]
    fn input_behind_a_large_command_does_not_keep_its_buffer() {
        let value = "x".repeat(1 << 20);
        let request = format!("*2\r\n$4\r\nECHO\r\n${}\r\n{value}\r\nPI", value.len());
        let mut input = Input::new(Duration::ZERO);
        input.receive(Duration::ZERO, request.as_bytes());
        let mut args = input.next(Limits::default()).unwrap().0.unwrap();
        assert!(input.next(Limits::default()).is_none());
        input.end_turn(Duration::ZERO, 0, true);

        let message = args.pop().unwrap();
        drop(args);
        assert!(message.is_unique(), "the connection still shares the command's memory");

        input.receive(Duration::ZERO, b"NG\r\n");
        assert_eq!(input.next(Limits::default()).unwrap().0.unwrap()[..], ["PING"]);
    }
}
