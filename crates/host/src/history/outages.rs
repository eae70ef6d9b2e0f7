//! The times at which one of a replica's peers was away, so that a client's push may have failed there unseen.

use std::time::Duration;

use order::Time;
use replica::Replica;

use super::Span;

/// A shorter silence is more often a busy machine, where pushes only wait.
pub const ABSENCE_MIN: Duration = Duration::from_secs(2);
const KEPT: usize = 256;

#[derive(Default)]
pub struct Outages {
    /// Oldest first.
    pub spans: Vec<Span>,
    is_going_on: bool,
}

impl Outages {
    pub fn observe(&mut self, replica: &Replica) {
        let order = replica.order();
        // A replica that starts has heard nobody yet, and its time is of the past.
        if order.is_caught_up() {
            let absences = (0..order.replicas()).map(|lane| order.attendance(lane).absence);
            self.note(order.applied_time(), absences.max().unwrap_or_default());
        }
    }

    fn note(&mut self, now: Time, absence: Duration) {
        let was_going_on = std::mem::replace(&mut self.is_going_on, absence >= ABSENCE_MIN);
        if let Some(last) = self.spans.last_mut().filter(|_| was_going_on) {
            last.through = now.nanos();
        } else if self.is_going_on {
            let known = if absence == Duration::MAX { ABSENCE_MIN } else { absence };
            let after = now.nanos().saturating_sub(known.as_nanos() as u64);
            self.spans.push(Span { after, through: now.nanos() });
            self.spans.drain(..self.spans.len().saturating_sub(KEPT));
        }
    }
}
