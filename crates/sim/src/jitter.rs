//! Runs a scene under other jitters.
//!
//! A jitter is one numbered way to draw the small delays of links, disks and turns, and the nodes'
//! own random numbers. It leaves the plan, the workload and the faults to their own dice, so it should
//! decide no test. Jitter 0 is the seed itself, and `WAYBILL_JITTER=7` runs any test under jitter 7.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

const VARIABLE: &str = "WAYBILL_JITTER";
const JITTERS: u64 = 16;
/// Other tests run beside these threads.
const THREADS_MAX: usize = 4;

thread_local! {
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The jitter of the worlds that this thread makes.
pub fn current() -> u64 {
    RUNNING.get().or_else(requested).unwrap_or(0)
}

fn requested() -> Option<u64> {
    let text = std::env::var(VARIABLE).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{VARIABLE} must be a whole number, not {text:?}")))
}

/// The seed from which a world draws its jitter.
pub fn vary(seed: u64) -> u64 {
    seed ^ current().rotate_left(40)
}

/// Runs `scene` under one jitter, whatever the environment asks for.
pub fn under<T>(jitter: u64, scene: impl FnOnce() -> T) -> T {
    attempt(jitter, scene).unwrap_or_else(|panic| resume_unwind(panic))
}

fn attempt<T>(jitter: u64, scene: impl FnOnce() -> T) -> std::thread::Result<T> {
    let outer = RUNNING.replace(Some(jitter));
    let outcome = catch_unwind(AssertUnwindSafe(scene));
    RUNNING.set(outer);
    outcome
}

/// Requires that `scene` passes under each of 16 jitters, and names all that fail.
/// If the environment asks for a jitter, only that one is run.
///
/// They run on several threads, so a scene that does without a rule must switch that off itself.
pub fn passes_all(scene: impl Fn() + Sync) {
    assert!(switch::are_all_on(), "the scene's threads would have every rule");
    let jitters = requested().map_or(0..JITTERS, |jitter| jitter..jitter + 1);
    let threads = std::thread::available_parallelism().map_or(1, |it| it.get().min(THREADS_MAX));
    let fails = |&jitter: &u64| {
        attempt(jitter, &scene).inspect_err(|_| eprintln!("that was jitter {jitter}")).is_err()
    };
    let (run, mut failed) = (|jitter| Ok::<_, ()>(Some(jitter).filter(fails)), Vec::new());
    crate::seeds::on_threads(jitters, threads, run, |it| failed.extend(it)).expect("all are run");
    failed.sort_unstable();
    assert!(failed.is_empty(), "jitters {failed:?} fail; replay one with {VARIABLE}={}", failed[0]);
}

/// Requires that `scene` panics with `expected` in its message under at least one of 16 jitters.
/// This is for a known bug or a removed rule. Any other panic on the way fails the test.
pub fn fails_some(expected: &str, mut scene: impl FnMut()) {
    for jitter in current()..current() + JITTERS {
        let Err(panic) = attempt(jitter, &mut scene) else { continue };
        eprintln!("that was jitter {jitter}");
        let formatted = panic.downcast_ref::<String>().map(String::as_str);
        match formatted.or_else(|| panic.downcast_ref::<&str>().copied()) {
            Some(message) if message.contains(expected) => return,
            _ => resume_unwind(panic),
        }
    }
    panic!("none of {JITTERS} jitters fails as expected");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jitter_0_is_the_seed_and_the_others_differ() {
        let seeds = [0, 1, 2].map(|jitter| under(jitter, || vary(5)));
        assert!(seeds[0] == 5 && seeds[1] != 5 && seeds[2] != 5 && seeds[1] != seeds[2]);
    }

    #[test]
    #[should_panic(expected = "fail; replay one with")]
    fn one_failing_jitter_fails_a_scene() {
        let unlucky = requested().unwrap_or(JITTERS - 1);
        passes_all(|| assert_ne!(current(), unlucky));
    }

    #[test]
    fn one_failing_jitter_shows_a_bug() {
        under(0, || fails_some("the bug", || assert!(current() != 15, "the bug")));
    }

    #[test]
    #[should_panic(expected = "none of 16 jitters")]
    fn a_bug_that_never_shows_is_noticed() {
        fails_some("the bug", || {});
    }

    #[test]
    #[should_panic(expected = "the set-up")]
    fn another_failure_is_not_taken_for_the_bug() {
        fails_some("the bug", || panic!("the set-up"));
    }
}
