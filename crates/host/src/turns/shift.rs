//! The loop in which one thread gives turns to some parts, and sleeps between them.

use std::time::Duration;

use super::{Circumstances, Pace, Wish};

/// A thread that has had no work for any client for this long is idle.
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// What a thread must do next. Parts are named by their places in its shift.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Then call [`Shift::note_input`] for each part that has some.
    Sleep(Sleep),
    /// Then call [`Shift::end_turn`].
    Turn(usize, Circumstances),
    /// Every part that needed a turn has had one, in a round that began at this time.
    EndOfRound(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sleep {
    /// If this has passed, the thread only looks at its sockets.
    pub until: Duration,
    /// The sockets whose input ends it sooner.
    pub watch: Watch,
    /// So does the *bell* of any of its parts, which other threads ring.
    pub hears_bells: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Watch {
    Nothing,
    /// Those for whose input other nodes wait.
    Urgent,
    All,
}

pub struct Shift {
    pace: Pace,
    posts: Vec<Post>,
    /// See [`Pace::interval`].
    rests_until: Duration,
    phase: Phase,
}

#[derive(Clone, Copy, Default)]
struct Post {
    wish: Wish,
    has_input: bool,
}

#[derive(Clone, Copy)]
enum Phase {
    Between,
    /// `sleep` is the last that the thread was told to take.
    Waiting {
        since: Duration,
        sleep: Sleep,
        has_work: bool,
    },
    /// Each part has two places in a round: its own, and one more after the next part.
    Round {
        began: Duration,
        has_seen_all: bool,
        place: usize,
    },
}

impl Shift {
    /// The parts take their turns in order, so input should flow from each to the next.
    pub fn new(pace: Pace, parts: usize) -> Shift {
        let posts = vec![Post::default(); parts];
        Shift { pace, posts, rests_until: Duration::ZERO, phase: Phase::Between }
    }

    pub fn note_input(&mut self, part: usize) {
        self.posts[part].has_input = true;
    }

    /// Takes the [trip](Wish::trip) of the node's gateway, which may have another thread.
    pub fn set_trip(&mut self, trip: Duration) {
        self.pace.trip = trip;
    }

    /// Says for how long the thread has `worked`, and `waited` for a core, in about the last tenth of a second.
    pub fn note_cores(&mut self, worked: Duration, waited: Duration) {
        self.pace.note_cores(worked, waited);
    }

    pub fn end_turn(&mut self, part: usize, wish: Wish) {
        self.posts[part].wish = wish;
    }

    /// `clock` reads the monotonic clock, and `has_rung` says whether a part's bell has rung since its last turn began.
    pub fn next(
        &mut self,
        clock: impl FnOnce() -> Duration,
        has_rung: impl Fn(usize) -> bool,
    ) -> Step {
        match self.phase {
            Phase::Between => {
                let now = clock();
                self.sleep(now, now, has_rung)
            }
            Phase::Waiting { since, sleep: Sleep { until, watch, .. }, has_work } => {
                let now = clock();
                if watch == Watch::Nothing && now >= self.rests_until.max(until) {
                    self.pace.note_rest(now - self.rests_until);
                }
                let has_seen_all = watch == Watch::All;
                let has_input = self.posts.iter().any(|post| post.has_input);
                if has_work || has_input || has_seen_all && now >= self.due() {
                    self.go_on(now, has_seen_all, 0, has_rung)
                } else {
                    self.sleep(since, now, has_rung)
                }
            }
            Phase::Round { began, has_seen_all, place } => {
                self.go_on(began, has_seen_all, place, has_rung)
            }
        }
    }

    fn wishes(&self) -> impl Iterator<Item = Wish> {
        self.posts.iter().map(|post| post.wish)
    }

    fn due(&self) -> Duration {
        self.wishes().map(|it| it.due).min().unwrap_or(Duration::MAX)
    }

    fn is_alone(&self) -> bool {
        self.posts.len() == 1
    }

    fn sleep(&mut self, since: Duration, now: Duration, has_rung: impl Fn(usize) -> bool) -> Step {
        let due = self.due();
        let gathers_until = self.wishes().map(|it| it.gathers_until).max().unwrap_or_default();
        let is_spinning = now < since + self.pace.spin && self.wishes().any(|it| it.is_forwarding);
        let has_work = due.is_zero() || (0..self.posts.len()).any(has_rung);
        let (watch, until) = if now < self.rests_until {
            (Watch::Nothing, self.rests_until)
        } else if now < gathers_until {
            (Watch::Urgent, gathers_until)
        } else {
            (Watch::All, if is_spinning { now } else { due })
        };
        // Timers and other threads wait for the end of a rest, but a thread that only has a gateway must hear its replicas.
        let hears_bells = watch == Watch::All || watch == Watch::Urgent && self.is_alone();
        let sleep = Sleep { until: if has_work { now } else { until }, watch, hears_bells };
        self.phase = Phase::Waiting { since, sleep, has_work };
        Step::Sleep(sleep)
    }

    fn go_on(
        &mut self,
        began: Duration,
        has_seen_all: bool,
        first_place: usize,
        has_rung: impl Fn(usize) -> bool,
    ) -> Step {
        for place in first_place..2 * self.posts.len() {
            // What a part has left for the one before it should not wait for all the later ones.
            let is_own_place = place % 2 == 0;
            let Some(part) = (place / 2).checked_sub(place % 2) else { continue };
            let Post { wish, has_input } = &mut self.posts[part];
            if is_own_place && (std::mem::take(has_input) || wish.due <= began) || has_rung(part) {
                self.phase = Phase::Round { began, has_seen_all, place: place + 1 };
                return Step::Turn(part, self.pace.circumstances(self.is_alone(), false));
            }
        }
        if has_seen_all {
            let is_idle = self.wishes().all(|it| began >= it.last_active + IDLE_AFTER);
            self.rests_until = began + self.pace.circumstances(self.is_alone(), is_idle).rest;
        }
        self.phase = Phase::Between;
        Step::EndOfRound(began)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn millis(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Goes through a round at this time, and returns the parts that had turns and the next sleep.
    fn round(shift: &mut Shift, now: u64, wish: Wish, rung: &[usize]) -> (Vec<usize>, Sleep) {
        let (mut turns, mut has_ended) = (Vec::new(), false);
        loop {
            // A part's turn rings the bell of the one before it.
            let has_rung = |part| rung.contains(&part) && turns.last() == Some(&(part + 1));
            match shift.next(|| millis(now), has_rung) {
                Step::Sleep(sleep) if has_ended => return (turns, sleep),
                Step::Sleep(sleep) => assert!(sleep.until <= millis(now), "it sleeps on"),
                Step::Turn(part, _) => {
                    turns.push(part);
                    shift.end_turn(part, wish);
                }
                Step::EndOfRound(_) => has_ended = true,
            }
        }
    }

    #[test]
    fn only_parts_that_are_due_or_have_input_get_turns() {
        let (mut shift, wish) =
            (Shift::new(Pace::default(), 3), Wish { due: millis(50), ..Wish::default() });
        let sleep = Sleep { until: millis(50), watch: Watch::All, hears_bells: true };
        assert_eq!(round(&mut shift, 1, wish, &[]), (vec![0, 1, 2], sleep));
        shift.note_input(1);
        assert_eq!(round(&mut shift, 2, wish, &[]).0, [1]);
        (1..3).for_each(|part| shift.note_input(part));
        assert_eq!(round(&mut shift, 3, wish, &[0]).0, [1, 0, 2]);
    }

    #[test]
    fn other_nodes_are_heard_while_clients_gather() {
        let wish = Wish { due: millis(50), gathers_until: millis(2), ..Wish::default() };
        let sleep_of = |parts| round(&mut Shift::new(Pace::default(), parts), 1, wish, &[]).1;
        let sleep = Sleep { until: millis(2), watch: Watch::Urgent, hears_bells: false };
        assert_eq!([2, 1].map(sleep_of), [sleep, Sleep { hears_bells: true, ..sleep }]);
    }

    #[test]
    fn a_thread_that_shares_a_core_hears_nothing_while_it_rests() {
        let mut shift = Shift::new(Pace::resting(millis(10), millis(30)), 2);
        let wish = Wish { due: millis(2), last_active: millis(1), ..Wish::default() };
        let rest =
            |until| Sleep { until: millis(until), watch: Watch::Nothing, hears_bells: false };
        assert_eq!(round(&mut shift, 1, wish, &[]).1, rest(11));
        assert_eq!(round(&mut shift, 11, wish, &[]).1, rest(21));
    }
}
