//! Follows an error to its client, who may go on with its pipeline until it has that error.

use std::time::Duration;

/// What the connection's byte streams show about where a pipeline ends.
#[derive(Clone, Copy)]
pub struct Traffic {
    /// Nothing has come for a [`PAUSE`](super::PAUSE), and everything before that has been parsed.
    pub has_paused: bool,
    /// It has been silent for as long in the middle of a command.
    pub has_paused_in_command: bool,
    /// The last time at which input came, or may have.
    pub last_heard: Duration,
    /// Some input has reached the machine, and has not been parsed.
    pub has_unparsed: bool,
    /// Input may have been waiting, in the node or in the socket, because the node was not taking it.
    pub has_backlog: bool,
    pub is_in_transaction: bool,
    /// Bytes of output so far, and bytes that wait to be written.
    pub written: u64,
    pub unwritten: u64,
}

/// How far an error has got.
#[derive(Clone, Copy)]
pub enum Report {
    Queued,
    /// It is in the output, before this position.
    InOutput(u64),
    Written {
        at: Duration,
    },
}

impl Report {
    /// `is_popped` says that its command has left the queue.
    pub fn advance(&mut self, now: Duration, traffic: &Traffic, is_popped: bool) {
        if matches!(self, Report::Queued) && is_popped {
            *self = Report::InOutput(traffic.written + traffic.unwritten);
        }
        // An error that is still in the output has not left, since the node may be about to freeze.
        if matches!(*self, Report::InOutput(end) if traffic.written >= end) {
            *self = Report::Written { at: now };
        }
    }

    pub fn written_at(self) -> Option<Duration> {
        if let Report::Written { at } = self { Some(at) } else { None }
    }
}
