//! The messages that one end has sent and the other has not confirmed.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

/// Enough for over 200 MB a second on a round trip of 250 ms.
pub const UNCONFIRMED_BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct Outbox {
    /// Each with the time when it was sent.
    messages: VecDeque<(Duration, Bytes)>,
    /// The number of the first of them.
    first: u64,
    bytes: usize,
}

impl Outbox {
    pub fn push(&mut self, now: Duration, message: Bytes) {
        self.bytes += message.len();
        self.messages.push_back((now, message));
    }

    /// Forgets the messages below this number.
    pub fn confirm(&mut self, number: u64) {
        while self.first < number
            && let Some((_, message)) = self.messages.pop_front()
        {
            self.bytes -= message.len();
            self.first += 1;
        }
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes > UNCONFIRMED_BYTES_MAX
    }

    /// Forgets the oldest messages until it is within its limit. TCP must have them all.
    pub fn trim(&mut self) {
        while self.is_overfull() {
            self.confirm(self.first + 1);
        }
    }

    /// The messages from this number on, each with its own.
    pub fn since(&self, number: u64) -> impl Iterator<Item = (u64, &Bytes)> {
        let number = number.max(self.first);
        let messages = self.messages.range((number - self.first) as usize..);
        (number..).zip(messages.map(|(_, message)| message))
    }

    /// The number that the next message will have.
    pub fn end(&self) -> u64 {
        self.first + self.messages.len() as u64
    }

    pub fn oldest_sent(&self) -> Option<Duration> {
        self.messages.front().map(|&(sent, _)| sent)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
