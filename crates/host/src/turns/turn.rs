//! One part's *turn*, which has four stages:
//!
//! 1. **Read** a bounded amount from each socket that is ready.
//! 2. **Advance** the state machines.
//! 3. **Send** once to each other node and part. All that a turn has produced goes out as one batch, so batches grow
//!    with the load.
//! 4. **Reply** to clients. That takes longest, and no commit waits for it.
//!
//! A commit passes six turns of replicas, in several regions. So a replica that has much to apply does that in *slices*,
//! and between two of them it serves its peers and its disk. Its gateways' sockets cost more, and wait for the turn's end.

use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use super::Circumstances;

/// A part that has not looked at its sockets for this long must read them again before it judges any timeout.
pub const PAUSE: Duration = Duration::from_millis(20);
/// How often sockets are checked for their deadlines, unless the thread rests for long. All parts tick at the same instants.
const TICK: Duration = Duration::from_millis(50);

/// How long a thread that has only one part advances before it serves its peers again.
pub const SLICE: Duration = Duration::from_millis(2);
/// Slices follow each other for so many times as long as the turn has taken to read, so that sockets get little of a
/// thread that is full.
const SLICES_PER_READ: u32 = 16;
const SLICES_LAST: RangeInclusive<Duration> = Duration::from_millis(4)..=Duration::from_millis(40);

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
    /// Whether [`Part::advance`] has stopped at the end of a slice.
    fn is_between_slices(&self) -> bool {
        false
    }
    /// Sends to the peers and reads from them, and from nobody else.
    fn serve_peers(&mut self, _polled: Duration) {}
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
    ServePeers,
    Send,
    Reply,
}

/// Where a part is in its turns. It stays with the part, whichever thread gives them.
#[derive(Default)]
pub struct Turns {
    next: Stage,
    began: Duration,
    polled: Duration,
    /// When this turn last began to advance.
    advanced: Duration,
    /// When it must send at the latest, once it has advanced.
    slices_end: Option<Duration>,
    next_tick: Duration,
}

impl Turns {
    /// When the turn began that is under way, if one is.
    pub fn under_way_since(&self) -> Option<Duration> {
        (self.next != Stage::Read).then_some(self.began)
    }

    /// Whether the part has begun to change its state machines, and has yet to send what they have said.
    pub fn is_changing(&self) -> bool {
        matches!(self.next, Stage::Advance { .. } | Stage::ServePeers | Stage::Send)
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
                (self.polled, self.slices_end) = (self.began, None);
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
                    let length = now.saturating_sub(self.began) * SLICES_PER_READ;
                    let length = length.clamp(*SLICES_LAST.start(), *SLICES_LAST.end());
                    let end = *self.slices_end.get_or_insert(now + length);
                    let goes_on = part.is_between_slices() && now + SLICE < end;
                    if goes_on { Stage::ServePeers } else { Stage::Send }
                }
            }
            Stage::ServePeers => {
                self.polled = clock();
                part.serve_peers(self.polled);
                Stage::Advance { may_read_again: true }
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
    struct Recorder(Vec<String>, bool);

    impl Part for Recorder {
        type Error = ();

        fn read(&mut self, polled: Duration) {
            self.0.push(format!("read {polled:?}"));
        }

        fn advance(&mut self, now: Duration) -> Result<ControlFlow<()>, ()> {
            self.0.push(format!("advance {now:?}"));
            Ok(ControlFlow::Continue(()))
        }

        fn is_between_slices(&self) -> bool {
            self.1
        }

        fn serve_peers(&mut self, polled: Duration) {
            self.0.push(format!("peers {polled:?}"));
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
        turn_of(Recorder::default(), turns, readings)
    }

    fn turn_of(mut part: Recorder, turns: &mut Turns, readings: &[u64]) -> (String, u128) {
        let mut readings = readings.iter();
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
    fn a_part_with_a_backlog_serves_its_peers_between_slices_and_the_others_in_the_end() {
        let steps =
            |readings| turn_of(Recorder(Vec::new(), true), &mut Turns::default(), readings).0;
        assert_eq!(
            steps(&[0, 1, 3, 3, 15, 15]),
            "read 0ns, advance 1ms, peers 3ms, advance 3ms, peers 15ms, advance 15ms, tick 15ms"
        );
        assert_eq!(steps(&[0, 0, 2, 2]), "read 0ns, advance 0ns, peers 2ms, advance 2ms, tick 2ms");
        assert_eq!(
            steps(&[0, 9, 47, 47]),
            "read 0ns, advance 9ms, peers 47ms, advance 47ms, tick 47ms"
        );
    }

    #[test]
    fn a_part_that_is_paused_as_it_reads_reads_once_more() {
        let (steps, _) = turn(&mut Turns::default(), &[1, 500, 900]);
        assert_eq!(steps, "read 1ms, read 500ms, advance 900ms, tick 500ms");
    }
}
