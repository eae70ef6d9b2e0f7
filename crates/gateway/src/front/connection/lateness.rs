//! Decides whether a pop's reply is so late that its client may have stopped waiting.
//!
//! Some clients time a command out, keep the socket, and discard the reply when it comes. The socket
//! then shows a perfect delivery, so only the reply's age can tell that the item may be lost.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{LATE_AFTER, Patience};

/// Input that arrives within this long shares one mark, and so counts as slightly older than it is.
const MARK_SPACING: Duration = Duration::from_millis(10);
const MARKS_MAX: usize = 8192;

/// A commit alone can outlast a blocking timeout that is shorter. A client that gave up so soon would get no job
/// at all, so it is taken to do that only if it is seen to move on.
const SHORT_TIMEOUT: Duration = Duration::from_millis(250);

/// What decides how long one command's client waits.
#[derive(Clone, Copy, Default)]
pub struct Timing {
    /// The earliest time at which the command may have arrived.
    pub sent: Duration,
    /// The connection's `WB.HOLD`.
    pub hold: Duration,
    /// When a blocking pop's own timeout began, and its length, which is `MAX` for none.
    pub blocking: Option<(Duration, Duration)>,
    /// When the client last sent something behind the command, if it has.
    pub followed: Option<Duration>,
}

impl Timing {
    /// The last time at which the client is sure to be still waiting for the reply.
    pub fn late_after(self, Patience { reply, past_timeout }: Patience) -> Duration {
        let since = self.sent + self.hold;
        let Some((began, timeout)) = self.blocking else { return since + reply };
        // A client that sends more, long after it blocked, may have given the pop up and moved on.
        let doubtful = since + timeout.saturating_add(past_timeout).min(reply.max(LATE_AFTER));
        let latest = timeout.saturating_add(since + reply.max(past_timeout));
        if self.followed > Some(doubtful) {
            doubtful
        } else if timeout < SHORT_TIMEOUT {
            latest
        } else {
            latest.min(timeout.saturating_add(began + self.hold + past_timeout))
        }
    }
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

    /// The earliest time at which bytes that are read `now` may have arrived.
    pub fn of_next(&self, now: Duration) -> Duration {
        self.backdated.unwrap_or(now)
    }

    /// Returns the earliest time at which these bytes may have arrived.
    pub fn receive(&mut self, now: Duration, bytes: usize) -> Duration {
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
        since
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

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    #[test]
    fn a_client_waits_longer_only_if_it_asked_to_and_has_stayed_silent() {
        let usual = Patience { reply: seconds(2), past_timeout: seconds(2) };
        let pop = Timing { sent: seconds(10), ..Timing::default() };
        let blocking =
            |timeout, followed| Timing { blocking: Some((pop.sent, timeout)), followed, ..pop };
        assert_eq!(pop.late_after(usual), seconds(12));
        let held = Timing { hold: seconds(60), followed: Some(seconds(30)), ..pop };
        assert_eq!(held.late_after(usual), seconds(72));
        assert_eq!(blocking(seconds(5), Some(seconds(11))).late_after(usual), seconds(17));
        assert_eq!(blocking(Duration::MAX, None).late_after(usual), Duration::MAX);
        assert_eq!(blocking(Duration::MAX, Some(seconds(15))).late_after(usual), seconds(12));
    }

    #[test]
    fn a_library_may_give_up_just_after_a_blocking_timeout() {
        let millis = Duration::from_millis;
        let late_after = |began, timeout, followed: Option<u64>| {
            let (blocking, followed) =
                (Some((millis(began), millis(timeout))), followed.map(millis));
            let patience = Patience { reply: seconds(2), past_timeout: millis(50) };
            Timing { blocking, followed, ..Timing::default() }.late_after(patience).as_millis()
        };
        assert_eq!(late_after(0, 1000, None), 1050);
        // These could not have been answered in time, so they are late only if the client has moved on.
        assert_eq!([late_after(0, 10, None), late_after(0, 10, Some(110))], [2010, 60]);
        assert_eq!([late_after(900, 1000, None), late_after(900, 1000, Some(1100))], [1950, 1050]);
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
