//! Whether a QUIC connection that still confirms messages is too late with them to be kept.
//!
//! A path that is narrower than the load makes it late too, and TCP would do no better there. But
//! that path stops losing packets once the window has shrunk, and one that is unkind to UDP does not.

use std::time::Duration;

use crate::window::Window;

/// It is given up after being late for this long, if its path is [lossy](Window::is_lossy).
const LATE_MAX: Duration = Duration::from_secs(1);
/// Jitter looks like a queue. So any heavy loss counts, once the window has had time to yield.
const LATE_MAX_WITH_QUEUE: Duration = Duration::from_secs(6);
const LOSS_MAX_WITH_QUEUE: f64 = 0.05;
/// A longer time between two looks is a pause of this process.
const LOOK_GAP_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Lateness {
    /// The time spent late, less half of the other time.
    sum: Duration,
    last_look: Duration,
}

impl Lateness {
    pub fn note(&mut self, now: Duration, is_late: bool) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_look, now)).min(LOOK_GAP_MAX);
        self.sum = match is_late {
            true => (self.sum + gap).min(LATE_MAX_WITH_QUEUE + LATE_MAX),
            false => self.sum.saturating_sub(gap / 2),
        };
    }

    pub fn is_due_to_loss(&self, window: &Window) -> bool {
        self.sum >= LATE_MAX && window.is_lossy()
            || self.sum >= LATE_MAX_WITH_QUEUE && loses_much(window)
    }
}

pub fn loses_much(window: &Window) -> bool {
    window.steady_loss() >= LOSS_MAX_WITH_QUEUE
}
