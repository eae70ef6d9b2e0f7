//! The append that is under way, and whether the disk has stopped taking the log.

use std::time::Duration;

/// A replica whose append has taken this long no longer counts as a member of its shard. Disks that are
/// merely slow, or that fail over to another path, finish well before.
pub const STUCK_AFTER: Duration = Duration::from_secs(20);

/// A longer gap between two turns is a pause of the process, for which the disk is not to blame.
const TURN_GAP_MAX: Duration = Duration::from_secs(1);

pub(super) struct Append {
    waited: Duration,
    last_turn: Duration,
}

impl Append {
    pub fn begin(now: Duration) -> Append {
        Append { waited: Duration::ZERO, last_turn: now }
    }

    pub fn note_turn(&mut self, now: Duration) {
        self.waited += now.saturating_sub(self.last_turn).min(TURN_GAP_MAX);
        self.last_turn = now;
    }

    pub fn waited(&self) -> Duration {
        self.waited
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_of_the_process_does_not_make_its_disk_stuck() {
        let mut append = Append::begin(Duration::ZERO);
        append.note_turn(10 * STUCK_AFTER);
        assert!(append.waited() < STUCK_AFTER);
        (1..=200).for_each(|it| append.note_turn(10 * STUCK_AFTER + STUCK_AFTER / 200 * it));
        assert!(append.waited() >= STUCK_AFTER);
    }
}
