//! Lets a connection's reads run side by side, and yet look as if they had run in turn.
//!
//! Each answer holds over a stretch of order time. One that ends before the time which an earlier
//! answer has shown is *outdated*, and is read again. Asking for "this time or later" would not
//! settle that: keys that are written all the time would come back newer, and make each other
//! outdated for ever. So the repeats all get one floor that is slightly in the future, and each
//! replica answers as it passes that time.

use std::time::Duration;

use wire::Time;

/// The window of reads in flight starts small, and grows by one for each reply.
const FIRST_WINDOW: usize = 16;
const MAX_WINDOW: usize = 256;
/// The window shrinks to fit this, so that large values cannot flood a link that all clients share.
const WINDOW_BYTES: usize = 8 << 20;

/// A repeat's floor must still be ahead when it reaches the replica. A read of a key that is being
/// written then waits for it.
const MIN_LEAD: Duration = Duration::from_millis(2);
const MAX_LEAD: Duration = Duration::from_millis(256);

/// Lasts from an outdated answer until the commands that were queued then have been answered. Those
/// that are sent meanwhile get a floor in the future too, or a long pipeline would be read twice.
struct Repeating {
    lead: Duration,
    /// The floor of the last repeat, and the highest floor given to any read.
    repeat_floor: Option<Time>,
    highest_floor: Time,
    /// Commands below this number were in flight at the last repeat. Any of them may be repeated with
    /// a higher floor, so no read is sent behind them.
    unsettled_below: u64,
    end: u64,
}

pub struct ReadOrder {
    window: usize,
    /// One past the number of the last read that was sent.
    end: u64,
    repeating: Option<Box<Repeating>>,
}

/// The numbers of a queue's oldest command, of its first unsent one, and of the next to come.
#[derive(Clone, Copy)]
pub struct Positions {
    pub head: u64,
    pub cursor: u64,
    pub tail: u64,
}

impl Default for ReadOrder {
    fn default() -> ReadOrder {
        ReadOrder { window: FIRST_WINDOW, end: 0, repeating: None }
    }
}

impl ReadOrder {
    pub fn is_idle(&self, head: u64) -> bool {
        head >= self.end
    }

    pub fn has_room(&self, Positions { head, cursor, .. }: Positions) -> bool {
        let is_settled = self.repeating.as_ref().is_none_or(|it| head >= it.unsettled_below);
        self.is_idle(head) || is_settled && ((cursor - head) as usize) < self.window
    }

    /// Notes that a read is being sent, and returns its floor. `newest` is the node's floor.
    pub fn send(&mut self, number: u64, newest: Time) -> Time {
        self.end = number + 1;
        match &mut self.repeating {
            Some(repeating) if number < repeating.end => repeating.next_floor(newest),
            _ => newest,
        }
    }

    /// The oldest read is outdated, because it must hold at `needed`. Returns the floor for the
    /// repeats. `rtt` is that of its slowest shard.
    pub fn repeat(&mut self, queue: Positions, needed: Time, newest: Time, rtt: Duration) -> Time {
        let repeating = self.repeating.get_or_insert_with(|| {
            Box::new(Repeating {
                lead: rtt.clamp(MIN_LEAD, MAX_LEAD),
                repeat_floor: None,
                highest_floor: Time::ZERO,
                unsettled_below: 0,
                end: queue.tail,
            })
        });
        // An answer from beyond the floor shows that a replica had passed that floor already.
        if repeating.repeat_floor.is_some_and(|floor| needed > floor) {
            repeating.lead = MAX_LEAD.min(repeating.lead * 2);
        }
        repeating.unsettled_below = queue.cursor;
        repeating.end = repeating.end.max(queue.cursor);
        let floor = repeating.next_floor(newest);
        *repeating.repeat_floor.insert(floor)
    }

    pub fn note_answer(&mut self, reply_bytes: usize) {
        if self.window * reply_bytes > WINDOW_BYTES {
            self.window = (WINDOW_BYTES / reply_bytes).max(1);
        } else if (self.window + 1) * reply_bytes <= WINDOW_BYTES {
            self.window = MAX_WINDOW.min(self.window + 1);
        }
    }

    /// The commands below `head` have been answered.
    pub fn note_head(&mut self, head: u64) {
        self.repeating.take_if(|repeating| head >= repeating.end);
    }
}

impl Repeating {
    fn next_floor(&mut self, newest: Time) -> Time {
        self.highest_floor = self.highest_floor.max(newest + self.lead);
        self.highest_floor
    }
}
