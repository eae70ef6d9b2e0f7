//! One part's *turn*, which has four stages:
//!
//! 1. **Read** a bounded amount from each socket that is ready.
//! 2. **Advance** the state machines.
//! 3. **Send** once to each other node and part. All that a turn has produced goes out as one batch, so batches grow
//!    with the load.
//! 4. **Reply** to clients. That takes longest, and no commit waits for it.

use std::ops::ControlFlow;
use std::time::Duration;

use super::Circumstances;

/// A part that has not looked at its sockets for this long must read them again before it judges any timeout.
pub const PAUSE: Duration = Duration::from_millis(20);
/// How often sockets are checked for their deadlines, unless the thread rests for long. All parts tick at the same instants.
const TICK: Duration = Duration::from_millis(50);

/// Some of a node's state machines, with their sockets.
///
/// `polled` is the time up to which every event has been reported. A socket's deadlines are judged at that time and no
/// later, or a pause of this process would look like silence from the other end.
pub trait Part {
    /// Why the node cannot go on.
    type Error;

    /// Called before each turn.
    fn set_circumstances(&mut self, _: Circumstances) {}
    fn read(&mut self, polled: Duration);
    /// Returns `Break` when the node has left.
    fn advance(&mut self, _now: Duration) -> Result<ControlFlow<()>, Self::Error> {
        Ok(ControlFlow::Continue(()))
    }
    /// Called some twenty times a second, before the turn sends.
    fn tick(&mut self, _polled: Duration, _now: Duration) {}
    fn send(&mut self, _now: Duration) {}
    fn reply(&mut self, _now: Duration) {}
    fn wish(&self) -> Wish;
}

/// What a part wants after a turn.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Wish {
    /// When its next turn is due, which is zero if work is left over.
    pub due: Duration,
    /// Until when its clients' input is left to gather.
    pub gathers_until: Duration,
    /// When it last had work for some client, here or elsewhere.
    pub last_active: Duration,
    /// It has lately forwarded a read to another node. Only such reads repay a spin.
    pub is_forwarding: bool,
    /// It has a hot shard.
    pub is_hot: bool,
    /// It is a gateway that others help.
    pub has_readers: bool,
    /// See [`gateway::Gateway::slow_trip`].
    pub trip: Duration,
}

#[derive(Debug, PartialEq)]
pub enum Progress {
    UnderWay,
    Ended(Wish),
    NodeHasLeft,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Read,
    /// It reads again instead, if the reading has taken long and it has not done so yet.
    Advance {
        may_read_again: bool,
    },
    Send,
    Reply,
}

/// Where a part is in its turns. It stays with the part, whichever thread gives them.
#[derive(Default)]
pub struct Turns {
    next: Stage,
    began: Duration,
    polled: Duration,
    /// When this turn began to advance.
    advanced: Duration,
    next_tick: Duration,
}

impl Turns {
    /// When the turn began that is under way, if one is.
    pub fn under_way_since(&self) -> Option<Duration> {
        (self.next != Stage::Read).then_some(self.began)
    }

    /// Whether the part has begun to change its state machines, and has yet to send what they have said.
    pub fn is_changing(&self) -> bool {
        matches!(self.next, Stage::Advance { .. } | Stage::Send)
    }

    /// Takes the next stage, which begins a turn if none is under way. `clock` reads the monotonic clock.
    pub fn step<P: Part + ?Sized>(
        &mut self,
        part: &mut P,
        circumstances: Circumstances,
        clock: impl FnOnce() -> Duration,
    ) -> Result<Progress, P::Error> {
        self.next = match self.next {
            Stage::Read => {
                self.began = clock();
                self.polled = self.began;
                part.set_circumstances(circumstances);
                part.read(self.polled);
                Stage::Advance { may_read_again: true }
            }
            Stage::Advance { may_read_again } => {
                let now = clock();
                if may_read_again && now > self.polled + PAUSE {
                    // Messages may have come during the pause. No timer may fire before they are read.
                    self.polled = now;
                    part.read(now);
                    Stage::Advance { may_read_again: false }
                } else if part.advance(now)?.is_break() {
                    self.next = Stage::Read;
                    return Ok(Progress::NodeHasLeft);
                } else {
                    self.advanced = now;
                    Stage::Send
                }
            }
            Stage::Send => {
                if self.polled >= self.next_tick {
                    let tick = (circumstances.rest * 4).clamp(TICK, TICK * 3).as_nanos() as u64;
                    let next = (self.polled.as_nanos() as u64 + 1).next_multiple_of(tick);
                    self.next_tick = Duration::from_nanos(next);
                    part.tick(self.polled, self.advanced);
                }
                part.send(self.advanced);
                Stage::Reply
            }
            Stage::Reply => {
                part.reply(self.advanced);
                self.next = Stage::Read;
                let wish = part.wish();
                return Ok(Progress::Ended(Wish { due: wish.due.min(self.next_tick), ..wish }));
            }
        };
        Ok(Progress::UnderWay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Recorder(Vec<String>);

    impl Part for Recorder {
        type Error = ();

        fn read(&mut self, polled: Duration) {
            self.0.push(format!("read {polled:?}"));
        }

        fn advance(&mut self, now: Duration) -> Result<ControlFlow<()>, ()> {
            self.0.push(format!("advance {now:?}"));
            Ok(ControlFlow::Continue(()))
        }

        fn tick(&mut self, polled: Duration, _: Duration) {
            self.0.push(format!("tick {polled:?}"));
        }

        fn wish(&self) -> Wish {
            Wish { due: Duration::MAX, ..Wish::default() }
        }
    }

    /// What one turn does if the clock gives these milliseconds, and when the next is due.
    fn turn(turns: &mut Turns, readings: &[u64]) -> (String, u128) {
        let (mut part, mut readings) = (Recorder::default(), readings.iter());
        loop {
            let clock = || Duration::from_millis(*readings.next().unwrap());
            let progress = turns.step(&mut part, Circumstances::default(), clock).unwrap();
            if let Progress::Ended(wish) = progress {
                return (part.0.join(", "), wish.due.as_millis());
            }
        }
    }

    #[test]
    fn a_part_ticks_at_fixed_instants() {
        let turns = &mut Turns::default();
        assert_eq!(turn(turns, &[7, 8]), ("read 7ms, advance 8ms, tick 7ms".into(), 50));
        assert_eq!(turn(turns, &[49, 51]), ("read 49ms, advance 51ms".into(), 50));
        assert_eq!(turn(turns, &[52, 53]), ("read 52ms, advance 53ms, tick 52ms".into(), 100));
    }

    #[test]
    fn a_part_that_is_paused_as_it_reads_reads_once_more() {
        let (steps, _) = turn(&mut Turns::default(), &[1, 500, 900]);
        assert_eq!(steps, "read 1ms, read 500ms, advance 900ms, tick 500ms");
    }
}
