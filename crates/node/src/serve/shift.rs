//! Has a thread do what its [`turns::Shift`] says, with real sockets and sleeps.

use std::ops::ControlFlow;
use std::os::fd::AsFd;

use anyhow::Result;
use host::turns::{self, Pace, Sleep, Step, Watch};
use mio::Registry;
use rustix::event::{PollFd, PollFlags};
use std::time::Duration;

use super::part::Part;
use crate::clock::Clock;

const LOOK_AT_CORES_EVERY: Duration = Duration::from_millis(100);

pub struct Shift<'a> {
    clock: Clock,
    shift: turns::Shift,
    parts: Vec<&'a Part>,
    /// The parts whose [trip](Part::trip) it goes by.
    company: Vec<&'a Part>,
    /// Scratch space, empty between calls.
    watched: Vec<PollFd<'a>>,
}

impl<'a> Shift<'a> {
    /// The parts take their turns in this order, so input should flow from each to the next.
    pub fn new(clock: Clock, pace: Pace, parts: impl IntoIterator<Item = &'a Part>) -> Shift<'a> {
        let parts = Vec::from_iter(parts);
        let shift = turns::Shift::new(pace, parts.len());
        Shift { clock, shift, company: parts.clone(), parts, watched: Vec::new() }
    }

    /// Has it keep pace with these parts, whichever threads run them.
    pub fn among(self, all: &'a [Part]) -> Shift<'a> {
        Shift { company: Vec::from_iter(all), ..self }
    }

    /// Runs parts that no other thread may take over. See [`Shift::run`].
    pub fn run_until(self, is_done: impl FnMut(Duration) -> bool) -> Result<()> {
        self.run(|| true, is_done).map(drop)
    }

    /// Runs while the parts are this thread's, and until `is_done`, which is called after each round of turns with the time at which that began.
    /// Returns `Break` when the node has left.
    pub fn run(
        mut self,
        is_mine: impl Fn() -> bool,
        mut is_done: impl FnMut(Duration) -> bool,
    ) -> Result<ControlFlow<()>> {
        let (mut now, mut looked) = (Duration::ZERO, (Duration::ZERO, core_times()));
        while is_mine() {
            let clock = || {
                now = self.clock.mono();
                now
            };
            match self.shift.next(clock, |part| self.parts[part].bell.has_rung()) {
                Step::Sleep(sleep) => self.sleep(now, sleep),
                Step::Turn(part, circumstances) => {
                    match self.parts[part].turn(circumstances, &is_mine)? {
                        ControlFlow::Continue(wish) => self.shift.end_turn(part, wish),
                        ControlFlow::Break(()) => return Ok(ControlFlow::Break(())),
                    }
                }
                Step::EndOfRound(began) if is_done(began) => break,
                Step::EndOfRound(_) => {
                    let trip = self.company.iter().map(|it| it.trip()).max();
                    self.shift.set_trip(trip.unwrap_or_default());
                    if trip > Some(Duration::ZERO) && now >= looked.0 + LOOK_AT_CORES_EVERY {
                        let (_, before) = std::mem::replace(&mut looked, (now, core_times()));
                        let [worked, waited] =
                            [0, 1].map(|it| looked.1[it].saturating_sub(before[it]));
                        self.shift.note_cores(worked, waited);
                    }
                }
            }
        }
        self.parts.iter().for_each(|part| part.bell.hand_over());
        Ok(ControlFlow::Continue(()))
    }

    fn sleep(&mut self, now: Duration, Sleep { until, watch, hears_bells }: Sleep) {
        let mut timeout = until.saturating_sub(now);
        if hears_bells && !timeout.is_zero() && !self.parts.iter().all(|part| part.bell.listen()) {
            timeout = Duration::ZERO;
        }
        let watched = self.parts.iter().flat_map(|part| registries(part, watch));
        self.watched.extend(watched.map(|it| PollFd::from_borrowed_fd(it.as_fd(), PollFlags::IN)));
        if !(self.watched.is_empty() && timeout.is_zero()) {
            let timeout = timeout.try_into().expect("a part sleeps for one tick at most");
            match rustix::event::poll(&mut self.watched, Some(&timeout)) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => panic!("cannot poll: {error}"),
            }
        }
        let mut results = self.watched.drain(..);
        for (index, part) in self.parts.iter().enumerate() {
            part.bell.muffle();
            for result in results.by_ref().take(registries(part, watch).count()) {
                if !result.revents().is_empty() {
                    self.shift.note_input(index);
                }
            }
        }
    }
}

/// For how long this thread has run, and has waited for a core. Both are zero unless the system tells.
fn core_times() -> [Duration; 2] {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let mut nanos = text.split(' ').map_while(|it| it.parse().ok());
    [(); 2].map(|()| Duration::from_nanos(nanos.next().unwrap_or_default()))
}

fn registries(part: &Part, watch: Watch) -> impl Iterator<Item = &Registry> {
    let urgent = part.urgent.as_ref().filter(|_| watch != Watch::Nothing);
    urgent.into_iter().chain(part.patient.as_ref().filter(|_| watch == Watch::All))
}
