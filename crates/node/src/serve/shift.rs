//! The loop in which one thread gives turns to some parts, and sleeps between them.

use std::ops::ControlFlow;
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::Result;
use mio::Registry;
use rustix::event::{PollFd, PollFlags};

use super::pace::Pace;
use super::part::{Part, Wish};
use crate::clock::Clock;

/// A thread that has had no work for any client for this long is idle.
const IDLE_AFTER: Duration = Duration::from_secs(2);

pub struct Shift<'a> {
    clock: Clock,
    pace: Pace,
    posts: Vec<Post<'a>>,
    /// See [`Pace::interval`].
    rests_until: Duration,
    /// Scratch space, empty between calls.
    watched: Vec<PollFd<'a>>,
}

struct Post<'a> {
    part: &'a Part,
    wish: Wish,
    is_ready: bool,
}

impl<'a> Shift<'a> {
    /// The parts take their turns in this order, so input should flow from each to the next.
    pub fn new(clock: Clock, pace: Pace, parts: impl IntoIterator<Item = &'a Part>) -> Shift<'a> {
        let post = |part| Post { part, wish: Wish::default(), is_ready: false };
        let posts = parts.into_iter().map(post).collect();
        Shift { clock, pace, posts, rests_until: Duration::ZERO, watched: Vec::new() }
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
        let is_alone = self.posts.len() == 1;
        while is_mine() {
            let (now, has_seen_all) = self.wait();
            let circumstances = self.pace.circumstances(is_alone, false);
            // What a part has left for an earlier one should not wait for all the later ones.
            for position in 0..self.posts.len() {
                for index in [Some(position), position.checked_sub(1)].into_iter().flatten() {
                    let Post { part, wish, is_ready } = &mut self.posts[index];
                    let is_due = index == position && (std::mem::take(is_ready) || wish.due <= now);
                    if is_due || part.bell.has_rung() {
                        let ControlFlow::Continue(next) = part.turn(circumstances, &is_mine)?
                        else {
                            return Ok(ControlFlow::Break(()));
                        };
                        *wish = next;
                    }
                }
            }
            if has_seen_all {
                let is_idle =
                    self.posts.iter().all(|post| now >= post.wish.last_active + IDLE_AFTER);
                self.rests_until = now + self.pace.circumstances(is_alone, is_idle).rest;
            }
            if is_done(now) {
                break;
            }
        }
        self.posts.iter().for_each(|post| post.part.bell.hand_over());
        Ok(ControlFlow::Continue(()))
    }

    /// Sleeps until some part needs a turn. Returns the time, and whether it has looked at all input.
    fn wait(&mut self) -> (Duration, bool) {
        let began = self.clock.mono();
        let wishes = || self.posts.iter().map(|post| post.wish);
        let due = wishes().map(|it| it.due).min().unwrap_or(Duration::MAX);
        let gathers_until = wishes().map(|it| it.gathers_until).max().unwrap_or_default();
        let may_spin = wishes().any(|it| it.is_forwarding);
        let spins_until = if may_spin { began + self.pace.spin } else { began };
        let mut now = began;
        loop {
            let has_work = due.is_zero() || self.posts.iter().any(|post| post.part.bell.has_rung());
            let (watch, until) = if now < self.rests_until {
                (Watch::Nothing, self.rests_until)
            } else if now < gathers_until {
                (Watch::Urgent, gathers_until)
            } else {
                (Watch::All, if now < spins_until { now } else { due })
            };
            // Timers and other threads wait for the end of a rest, but a thread that only has the gateway
            // must hear its replicas.
            let hears_bells =
                watch == Watch::All || watch == Watch::Urgent && self.posts.len() == 1;
            let has_input = self.poll(watch, hears_bells, if has_work { now } else { until }, now);
            now = self.clock.mono();
            if watch == Watch::Nothing && now >= until {
                self.pace.note_rest(now - until);
            }
            if has_work || has_input || watch == Watch::All && now >= due {
                return (now, watch == Watch::All);
            }
        }
    }

    /// Waits for input until that time. Returns whether there is any.
    fn poll(&mut self, watch: Watch, hears_bells: bool, until: Duration, now: Duration) -> bool {
        let bells = || self.posts.iter().map(|post| &post.part.bell);
        let mut timeout = until.saturating_sub(now);
        if hears_bells && !timeout.is_zero() && !bells().all(|bell| bell.listen()) {
            timeout = Duration::ZERO;
        }
        let watched = self.posts.iter().flat_map(|post| watch.registries(post.part));
        self.watched.extend(watched.map(|it| PollFd::from_borrowed_fd(it.as_fd(), PollFlags::IN)));
        if !(self.watched.is_empty() && timeout.is_zero()) {
            let timeout = timeout.try_into().expect("a part sleeps for one tick at most");
            match rustix::event::poll(&mut self.watched, Some(&timeout)) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => panic!("cannot poll: {error}"),
            }
        }
        let mut results = self.watched.drain(..);
        for post in &mut self.posts {
            post.part.bell.muffle();
            for result in results.by_ref().take(watch.registries(post.part).count()) {
                post.is_ready |= !result.revents().is_empty();
            }
        }
        self.posts.iter().any(|post| post.is_ready)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Watch {
    Nothing,
    Urgent,
    All,
}

impl Watch {
    fn registries(self, part: &Part) -> impl Iterator<Item = &Registry> {
        let urgent = part.urgent.as_ref().filter(|_| self != Watch::Nothing);
        urgent.into_iter().chain(part.patient.as_ref().filter(|_| self == Watch::All))
    }
}
