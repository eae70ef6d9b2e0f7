//! Tells by order time how much of a skip of the monotonic clock has really passed.
//!
//! A skip may be a pause, in which shards forget `WB.ONCE` ids, or a jump, in which they forget nothing. After one,
//! no copy of a write leaves until a replica has told the time again, and its deadline follows from that time or from
//! the floor. So a command is no older than those say, for any copy that a shard can still apply.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

use crate::SKIP;
use crate::suspensions::Reading;

/// A command that is older than this many skips is charged with the earlier ones in full.
const SKIPS_MAX: usize = 64;

struct Skip {
    began: Reading,
    ended: Duration,
}

#[derive(Default)]
pub struct Jumps {
    /// The time that was last told, and the furthest since the last skip. Neither runs on through a skip.
    last: Option<Reading>,
    furthest: Option<Reading>,
    /// The last before the latest long silence. A turn reads its responses before it notices a skip.
    before_silence: Option<Reading>,
    /// Oldest first.
    skips: VecDeque<Skip>,
}

impl Jumps {
    /// A replica that takes writes has told the time.
    pub fn note_time(&mut self, now: Duration, time: Time) {
        if self.last.is_some_and(|last| now > last.at + SKIP) {
            self.before_silence = self.last;
        }
        let furthest = self.furthest.map_or(time, |it| time.max(it.run_to(now)));
        self.last = Some(Reading { at: now, time });
        self.furthest = Some(Reading { at: now, time: furthest });
    }

    pub fn note_skip(&mut self, now: Duration, length: Duration) {
        let at = now.saturating_sub(length);
        let Some(mut last) = self.last else { return };
        // It would run on through this skip if it were kept for the next.
        let before_silence = self.before_silence.take();
        if last.at > at {
            last = before_silence.unwrap_or(last);
        }
        let time = last.run_to(now) - length;
        if self.skips.len() == SKIPS_MAX {
            self.skips.pop_front();
        }
        self.skips.push_back(Skip { began: Reading { at, time }, ended: now });
        self.last = Some(Reading { at: now, time });
        self.furthest = self.last;
    }

    /// How much of the time since that instant has not passed by order time, which has reached `floor`.
    pub fn since(&self, since: Duration, now: Duration, floor: Time) -> Duration {
        let next = self.skips.iter().find(|skip| since <= skip.ended);
        next.zip(self.furthest).map_or(Duration::ZERO, |(Skip { began, .. }, furthest)| {
            let passed = furthest.run_to(now).max(floor).since(began.time);
            now.saturating_sub(since.max(began.at)).saturating_sub(passed)
        })
    }
}
