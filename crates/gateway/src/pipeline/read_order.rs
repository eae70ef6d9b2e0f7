//! Lets a connection's reads run side by side, and yet look as if they had run in turn.
//!
//! Each answer holds over a stretch of order time. One that ends before the time which an earlier
//! answer has shown is *outdated*, and is read again. Three things keep that rare, and make it end.
//!
//! 1. Reads that overlap get rising times as they are sent. A replica answers each as of its time, from
//!    old versions if need be, and such answers never outdate each other.
//! 2. An outdated read is repeated as of the very time that it lacks, which outdates no other.
//! 3. Where no old version serves, keys that are written all the time would come back newer, and make each
//!    other outdated for ever. So those repeats all get one floor that is slightly in the future, and
//!    each replica answers as it passes that time.

use std::time::Duration;

use wire::Time;

/// The window of reads in flight starts small, and grows by one for each reply.
const FIRST_WINDOW: usize = 16;
const MAX_WINDOW: usize = 2048;
/// More reads than this are in flight only while the oldest is this young. They would otherwise only
/// lengthen a replica's queue. The window also goes back to this when the connection falls idle.
const SLOW_WINDOW: usize = 256;
const SLOW_AFTER: Duration = Duration::from_millis(100);
/// The window shrinks to fit this, so that large values cannot flood a link that all clients share.
const WINDOW_BYTES: usize = 8 << 20;

/// A read that goes alone gets a time too, if its connection's reads have overlapped this lately. The next
/// may overlap it.
const OVERLAP_RECALL: Duration = Duration::from_secs(1);

/// A repeat's floor must still be ahead when it reaches the replica. A read of a key that is being
/// written then waits for it.
const MIN_LEAD: Duration = Duration::from_millis(2);
const MAX_LEAD: Duration = Duration::from_millis(256);

/// Lasts from a repeat in the future until the commands that were queued then have been answered. Those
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
    /// A read has timed out, and since then none has been answered and the pipeline has not emptied.
    has_timed_out: bool,
    /// One past the number of the last read that was sent.
    end: u64,
    /// Until when its reads get times, and the last time given to one that is still in flight.
    overlaps_until: Duration,
    last_time: Time,
    /// The reads below this number have had their repeat in the past.
    repeated_below: u64,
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
        ReadOrder {
            window: FIRST_WINDOW,
            has_timed_out: false,
            end: 0,
            overlaps_until: Duration::ZERO,
            last_time: Time::ZERO,
            repeated_below: 0,
            repeating: None,
        }
    }
}

impl ReadOrder {
    pub fn is_idle(&self, head: u64) -> bool {
        head >= self.end
    }

    /// Whether a read has been given a time since none was last in flight.
    pub fn have_times(&self) -> bool {
        self.last_time > Time::ZERO
    }

    /// `waited` is how long the oldest read has been out.
    pub fn has_room(&self, Positions { head, cursor, .. }: Positions, waited: Duration) -> bool {
        let window = if waited < SLOW_AFTER { self.window } else { self.window.min(SLOW_WINDOW) };
        let is_settled = self.repeating.as_ref().is_none_or(|it| head >= it.unsettled_below);
        self.is_idle(head) || is_settled && ((cursor - head) as usize) < window
    }

    /// Notes that a read is being sent, and returns its floor. `newest` is the node's floor.
    pub fn send(&mut self, number: u64, newest: Time) -> Time {
        self.end = number + 1;
        match &mut self.repeating {
            Some(repeating) if number < repeating.end => repeating.next_floor(newest),
            _ => newest,
        }
    }

    /// The time as of which to ask for a read that is being sent, if any. `latest` is the node's bound.
    pub fn choose_time(
        &mut self,
        now: Duration,
        overlaps: bool,
        latest: Option<Time>,
    ) -> Option<Time> {
        if overlaps {
            self.overlaps_until = now + OVERLAP_RECALL;
        }
        self.last_time = self.last_time.max(latest.filter(|_| now < self.overlaps_until)?);
        Some(self.last_time)
    }

    /// Whether the reads from `head` to `end` are to be repeated in the past. Each gets one such try.
    pub fn may_repeat_in_past(&mut self, head: u64, end: u64) -> bool {
        let may = self.repeating.is_none() && head >= self.repeated_below;
        if may {
            self.repeated_below = end;
        }
        may
    }

    /// The oldest read is outdated, because it must hold at `needed`. Returns a floor in the future for the
    /// repeats. `newest` is the node's floor, `latest` its bound, and `rtt` that of the slowest shard.
    pub fn repeat_ahead(
        &mut self,
        queue: Positions,
        needed: Time,
        newest: Time,
        latest: Option<Time>,
        rtt: Duration,
    ) -> Time {
        // The floor is as old as the last answer. Without a bound, the lead must make up for that too.
        let has_missed = latest.is_none() && queue.head < self.repeated_below;
        let newest = newest.max(latest.unwrap_or_default());
        let repeating = self.repeating.get_or_insert_with(|| {
            Box::new(Repeating {
                lead: rtt.clamp(MIN_LEAD, MAX_LEAD),
                repeat_floor: has_missed.then_some(Time::ZERO),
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

    /// Its replica may still be working on it, and on all the others that were in flight.
    pub fn note_timeout(&mut self) {
        (self.window, self.has_timed_out) = (1, true);
    }

    pub fn forget_timeout(&mut self) {
        self.has_timed_out = false;
    }

    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out
    }

    pub fn note_answer(&mut self, reply_bytes: usize) {
        self.has_timed_out = false;
        if self.window * reply_bytes > WINDOW_BYTES {
            self.window = (WINDOW_BYTES / reply_bytes).max(1);
        } else if (self.window + 1) * reply_bytes <= WINDOW_BYTES {
            self.window = MAX_WINDOW.min(self.window + 1);
        }
    }

    /// The commands below `head` have been answered.
    pub fn note_head(&mut self, head: u64) {
        self.repeating.take_if(|repeating| head >= repeating.end);
        if self.is_idle(head) {
            (self.window, self.last_time) = (self.window.min(SLOW_WINDOW), Time::ZERO);
        }
    }
}

impl Repeating {
    fn next_floor(&mut self, newest: Time) -> Time {
        self.highest_floor = self.highest_floor.max(newest + self.lead);
        self.highest_floor
    }
}
