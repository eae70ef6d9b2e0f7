//! Decides whether a pop's reply is so late that its client may have stopped waiting.
//!
//! Some clients time a command out, keep the socket, and discard the reply when it comes. The socket
//! then shows a perfect delivery, so only the reply's age can tell that the item may be lost.

use std::collections::VecDeque;
use std::time::Duration;

use crate::pipeline::LATE_AFTER;

/// Input that arrives within this long shares one mark, and so counts as slightly older than it is.
const MARK_SPACING: Duration = Duration::from_millis(100);
const MARKS_MAX: usize = 1024;

/// The last time at which a client is sure to be still waiting for a command's reply.
///
/// - `sent` is the earliest time at which the command may have arrived.
/// - `hold` is the connection's `WB.HOLD`.
/// - `blocks_for` is a blocking pop's own timeout: zero for other commands, and `MAX` for none.
/// - `followed` is when the client last sent something behind the command, if it has.
pub fn late_after(
    sent: Duration,
    hold: Duration,
    blocks_for: Duration,
    followed: Option<Duration>,
) -> Duration {
    let usual = sent + hold + LATE_AFTER;
    // A client that sends more, long after it blocked, may have given the pop up and moved on.
    if followed > Some(usual) { usual } else { usual.saturating_add(blocks_for) }
}

/// Remembers the earliest time at which each part of a connection's unparsed input may have arrived.
#[derive(Default)]
pub struct Arrivals {
    /// The arrivals, oldest first. Each has the position in the stream at which its bytes end.
    marks: VecDeque<(u64, Duration)>,
    received: u64,
    backdated: Option<Duration>,
}

impl Arrivals {
    /// The next input may have waited in its socket since then.
    pub fn backdate(&mut self, since: Duration) {
        self.backdated.get_or_insert(since);
    }

    pub fn receive(&mut self, now: Duration, bytes: usize) {
        let since = self.backdated.take().unwrap_or(now);
        self.received += bytes as u64;
        let is_full = self.marks.len() >= MARKS_MAX;
        match self.marks.back_mut() {
            Some((end, time)) if is_full || since < *time + MARK_SPACING => {
                *end = self.received;
                *time = since.min(*time);
            }
            _ => self.marks.push_back((self.received, since)),
        }
    }

    /// The time of the oldest of the last `unparsed` bytes. Forgets all bytes before those.
    pub fn oldest(&mut self, unparsed: usize) -> Option<Duration> {
        let parsed = self.received - unparsed as u64;
        while self.marks.pop_front_if(|(end, _)| *end <= parsed).is_some() {}
        self.marks.front().map(|&(_, time)| time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONE: Duration = Duration::ZERO;

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    #[test]
    fn a_client_waits_longer_only_if_it_asked_to_and_has_stayed_silent() {
        let sent = seconds(10);
        assert_eq!(late_after(sent, NONE, NONE, None), sent + LATE_AFTER);
        assert_eq!(
            late_after(sent, seconds(60), NONE, Some(seconds(30))),
            seconds(70) + LATE_AFTER
        );
        assert_eq!(late_after(sent, NONE, seconds(5), Some(seconds(11))), seconds(15) + LATE_AFTER);
        assert_eq!(late_after(sent, NONE, Duration::MAX, None), Duration::MAX);
        assert_eq!(late_after(sent, NONE, Duration::MAX, Some(seconds(15))), sent + LATE_AFTER);
    }

    #[test]
    fn only_input_that_waited_counts_as_old() {
        let mut arrivals = Arrivals::default();
        arrivals.backdate(seconds(1));
        arrivals.receive(seconds(8), 10);
        arrivals.receive(seconds(8), 10);
        assert_eq!(arrivals.oldest(11), Some(seconds(1)));
        assert_eq!(arrivals.oldest(10), Some(seconds(8)));
        assert_eq!(arrivals.oldest(0), None);
    }
}
