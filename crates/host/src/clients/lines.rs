//! The sockets that wait for a turn's attention, in one line for each [`Priority`].
//!
//! Each line has its own slice of a turn, so that a flood of one kind delays the others by no more than that.
//! The slice of the writes grows with the time that their line has waited, and that of the pops faster. So a node that is short
//! of time makes longer turns, keeps up with its pops, and leaves the reads in their sockets, where they cost nothing.

use std::collections::VecDeque;
use std::time::Duration;

use gateway::{ClientId, Priority};

/// Workers that wait for the same commit are answered together, and ask again together. If a turn read all of
/// them, they would stay bunched and queue behind each other.
const READ_SLICE: Duration = Duration::from_micros(100);
/// This is some 500 small commands. Each byte of them brings this much work later in the turn.
const READ_BYTES: usize = 16 << 10;
const BYTE_WORK: Duration = Duration::from_nanos(50);
/// Writing costs more than reading, and replies must not pile up behind requests.
const WRITE_SLICE: Duration = READ_SLICE.saturating_mul(3);
/// No slice grows by more than this.
const CATCH_UP_MAX: Duration = Duration::from_millis(10);

/// Each socket comes with the time at which it joined its line.
#[derive(Default)]
pub struct Lines {
    lines: [VecDeque<(ClientId, Duration)>; Priority::ALL.len()],
    /// What each slice is longer by, on a node that rests between its turns.
    stretch: Duration,
}

impl Lines {
    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(VecDeque::is_empty)
    }

    /// A turn that follows a rest should take all that has come meanwhile, since each turn sends its own packets.
    pub fn set_rest(&mut self, rest: Duration) {
        self.stretch = rest / 4;
    }

    pub fn of(&mut self, priority: Priority) -> &mut VecDeque<(ClientId, Duration)> {
        &mut self.lines[priority as usize]
    }

    /// For how long a turn may read, and after how many bytes it goes on to no other socket.
    /// A push is many times as long as a pop, so while a gateway `lacks_jobs` its writers need more than its workers.
    pub fn read_slice(
        &self,
        priority: Priority,
        now: Duration,
        lacks_jobs: bool,
    ) -> (Duration, usize) {
        let catch_up = (self.waited(priority, now) / 2).min(CATCH_UP_MAX);
        let more = self.stretch
            + match priority {
                Priority::Pops => catch_up / 2,
                Priority::Writes if lacks_jobs => catch_up * 2,
                Priority::Writes => catch_up / 4,
                Priority::Reads | Priority::Shed => Duration::ZERO,
            };
        (READ_SLICE + more, READ_BYTES + (more.as_nanos() / BYTE_WORK.as_nanos()) as usize)
    }

    /// A reply finishes work that has been paid for, so all kinds catch up alike.
    pub fn write_slice(&self, priority: Priority, now: Duration) -> Duration {
        WRITE_SLICE + self.stretch + self.waited(priority, now).min(CATCH_UP_MAX)
    }

    fn waited(&self, priority: Priority, now: Duration) -> Duration {
        let oldest = self.lines[priority as usize].front();
        oldest.map_or(Duration::ZERO, |&(_, since)| now.saturating_sub(since))
    }
}
