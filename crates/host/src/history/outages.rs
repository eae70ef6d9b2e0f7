//! The times at which one of a replica's peers was away, or may have been, so that a client's push may have failed there unseen.

use std::time::Duration;

use order::Time;
use replica::Replica;

use super::Span;

/// A shorter silence is more often a busy machine, where pushes only wait.
pub const ABSENCE_MIN: Duration = Duration::from_secs(2);
const KEPT: usize = 256;

#[derive(Default)]
pub struct Outages {
    /// Oldest first. The first has all the time that the replica has not seen, or has forgotten.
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
        if self.spans.is_empty() {
            self.spans.push(Span { after: 0, through: now.nanos() });
        }
        let was_going_on = std::mem::replace(&mut self.is_going_on, absence >= ABSENCE_MIN);
        if let Some(last) = self.spans.last_mut().filter(|_| was_going_on) {
            last.through = now.nanos();
        } else if self.is_going_on {
            let known = if absence == Duration::MAX { ABSENCE_MIN } else { absence };
            let after = now.nanos().saturating_sub(known.as_nanos() as u64);
            self.spans.push(Span { after, through: now.nanos() });
            self.spans.drain(..self.spans.len().saturating_sub(KEPT));
            self.spans[0].after = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_that_a_replica_has_not_seen_or_has_forgotten_counts_as_an_outage() {
        let at = |second: u64| Time::ZERO + Duration::from_secs(second);
        let covers = |outages: &Outages, second| {
            outages.spans.iter().any(|it| (it.after..it.through).contains(&at(second).nanos()))
        };
        let mut outages = Outages::default();
        (10..20).for_each(|second| outages.note(at(second), Duration::ZERO));
        assert!(covers(&outages, 9) && !covers(&outages, 11));
        for second in (30..).step_by(10).take(KEPT) {
            outages.note(at(second), ABSENCE_MIN);
            outages.note(at(second + 1), Duration::ZERO);
        }
        assert!(covers(&outages, 11) && !covers(&outages, 35));
    }
}
