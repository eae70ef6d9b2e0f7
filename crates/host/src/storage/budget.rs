//! Decides how much more the log may take, so that the disk stays within twice the data plus the
//! configured log size.
//!
//! At its fullest the disk holds the last checkpoint, the next one, and the log since the last. The
//! last checkpoint lacks whatever the data has grown by since, so the log may use that room as
//! well: a bulk load is never slowed, and only writes that replace data count against the limit.
//!
//! Stopping at the limit would stall every write until the checkpoint is done. So while one is
//! being written, the room that is left is handed out in step with its progress. Commits then take
//! longer, and the gateways' windows shrink to what the disks can sustain.

use order::LogRoom;

/// The fraction of [`Draft::share`] that the log may use before any of the checkpoint is written.
const ADVANCE: f64 = 0.25;

#[derive(Clone, Copy)]
struct Checkpoint {
    data_bytes: u64,
    /// The largest that the data has been since the checkpoint was taken.
    peak_bytes: u64,
    /// The size of the envelopes that were not yet applied, which the checkpoint stores as they
    /// were logged.
    restated_bytes: u64,
}

impl Checkpoint {
    fn new(data_bytes: u64, restated_bytes: u64) -> Checkpoint {
        Checkpoint { data_bytes, peak_bytes: data_bytes, restated_bytes }
    }

    fn growth(self) -> u64 {
        self.peak_bytes - self.data_bytes
    }
}

/// The checkpoint that is being written.
#[derive(Clone, Copy)]
struct Draft {
    checkpoint: Checkpoint,
    /// The part of the log that it will replace.
    replaces: u64,
    /// How much the log may grow until the checkpoint is done.
    share: u64,
    progress: f64,
}

impl Draft {
    fn log_allowed(&self) -> u64 {
        self.replaces + (self.share as f64 * (ADVANCE + (1.0 - ADVANCE) * self.progress)) as u64
    }
}

pub(super) struct Budget {
    limit: u64,
    saved: Checkpoint,
    draft: Option<Draft>,
    /// The part of the log found at the start that is not yet applied. It may yet turn out to be
    /// growth of the data, so it is allowed for.
    unreplayed: u64,
}

impl Budget {
    pub fn new(limit: u64, saved_data_bytes: u64, log_bytes: u64) -> Budget {
        Budget {
            limit,
            saved: Checkpoint::new(saved_data_bytes, 0),
            draft: None,
            unreplayed: log_bytes,
        }
    }

    pub fn set_limit(&mut self, limit: u64) {
        self.limit = limit;
    }

    /// The last checkpoint has proved to hold this much, which is therefore no growth.
    pub fn note_loaded(&mut self, data_bytes: u64) {
        self.saved = Checkpoint::new(data_bytes, self.saved.restated_bytes);
    }

    pub fn note_state(&mut self, data_bytes: u64, unapplied_bytes: u64) {
        self.saved.peak_bytes = self.saved.peak_bytes.max(data_bytes);
        if let Some(draft) = &mut self.draft {
            draft.checkpoint.peak_bytes = draft.checkpoint.peak_bytes.max(data_bytes);
        }
        self.unreplayed = self.unreplayed.min(unapplied_bytes);
    }

    pub fn begin_checkpoint(&mut self, data_bytes: u64, restated_bytes: u64, replaces: u64) {
        let checkpoint = Checkpoint::new(data_bytes, restated_bytes);
        let draft = Draft { checkpoint, replaces, share: 0, progress: 0.0 };
        self.draft = Some(draft);
        // The share is at most half of the limit, so that as much is left for the next checkpoint.
        let share = self.log_limit().saturating_sub(replaces).min(self.net_limit() / 2);
        self.draft = Some(Draft { share, ..draft });
    }

    pub fn note_progress(&mut self, progress: f64) {
        if let Some(draft) = &mut self.draft {
            draft.progress = progress;
        }
    }

    pub fn finish_checkpoint(&mut self) {
        let draft = self.draft.take().expect("a checkpoint was begun");
        self.saved = draft.checkpoint;
        self.unreplayed = 0;
    }

    pub fn abandon_checkpoint(&mut self) {
        self.draft = None;
    }

    pub fn room(&self, log_bytes: u64) -> LogRoom {
        let paced =
            self.draft.as_ref().map_or(u64::MAX, |it| it.log_allowed() + it.checkpoint.growth());
        let left = |allowed: u64| allowed.min(self.log_limit()).saturating_sub(log_bytes) as usize;
        LogRoom { paced: left(paced), most: left(u64::MAX) }
    }

    /// Whether the checkpoint under way must ignore its rate limit, because the log has nearly used
    /// up the room that its progress allows.
    pub fn is_urgent(&self, log_bytes: u64) -> bool {
        self.draft.as_ref().is_some_and(|it| log_bytes + it.share / 8 >= it.log_allowed())
    }

    /// The largest that the data has been since the last checkpoint was taken.
    pub fn peak_bytes(&self) -> u64 {
        self.saved.peak_bytes
    }

    /// How much smaller the data is now than in the last checkpoint.
    pub fn shrinkage(&self, data_bytes: u64) -> u64 {
        self.saved.data_bytes.saturating_sub(data_bytes)
    }

    /// The size of the unapplied envelopes that the last checkpoint stores.
    pub fn restated_bytes(&self) -> u64 {
        self.saved.restated_bytes
    }

    /// Whether two checkpoints that each restated this much would take more than the limit allows for.
    pub fn is_too_much_to_restate(&self, unapplied_bytes: u64) -> bool {
        unapplied_bytes > self.limit / 4
    }

    /// Whether the log has room only because of what was found in it at the start.
    pub fn leans_on_allowance(&self, log_bytes: u64) -> bool {
        log_bytes + self.unreplayed >= self.log_limit()
    }

    pub fn end_allowance(&mut self) {
        self.unreplayed = 0;
    }

    /// What the last checkpoint restates beyond half of the limit takes the room that growth would give.
    fn log_limit(&self) -> u64 {
        let uncounted = self.saved.restated_bytes.saturating_sub(self.limit / 2);
        self.net_limit() + self.saved.growth().saturating_sub(uncounted) + self.unreplayed
    }

    /// The limit, less the unapplied envelopes that the checkpoints store. Those count for at most
    /// half of it, since they can be applied only if there is room to log more, and a log that is
    /// full must be long enough to force a checkpoint.
    fn net_limit(&self) -> u64 {
        let drafted = self.draft.map_or(0, |it| it.checkpoint.restated_bytes);
        self.limit - (self.saved.restated_bytes + drafted).min(self.limit / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_that_outrun_the_disk_are_slowed_evenly_and_never_pass_the_limit() {
        let (limit, data, steps) = (10_000, 1_000_000, 50);
        let mut budget = Budget::new(limit, data, 0);
        let mut log = limit / 2;
        for _ in 0..5 {
            let replaces = log;
            budget.begin_checkpoint(data, 0, replaces);
            for step in 0..=steps {
                budget.note_progress(f64::from(step) / f64::from(steps));
                let room = budget.room(log).paced as u64;
                assert!((74..=limit / 8).contains(&room), "{room} at step {step}");
                log += room;
                assert!(log <= limit && budget.is_urgent(log));
            }
            budget.finish_checkpoint();
            log -= replaces;
        }
    }

    #[test]
    fn new_data_is_not_counted_even_if_it_is_then_deleted() {
        let mut budget = Budget::new(1000, 0, 0);
        budget.note_state(500, 0);
        budget.begin_checkpoint(500, 0, 500);
        budget.note_state(9000, 0);
        budget.note_state(0, 0);
        assert_eq!(budget.room(9000), LogRoom { paced: 125, most: 1000 });
        budget.finish_checkpoint();
        assert_eq!((budget.room(8500).most, budget.shrinkage(0)), (1000, 500));
    }

    /// The writes in flight are a sixth of the limit at most, but a gateway may send them again.
    #[test]
    fn the_log_makes_room_for_writes_in_flight_that_were_sent_twice() {
        let mut budget = Budget::new(1200, 0, 0);
        budget.begin_checkpoint(0, 200, 600);
        budget.finish_checkpoint();
        budget.begin_checkpoint(0, 400, 600);
        assert_eq!(budget.room(600).most, 0);
    }

    /// The last push of a load was sent twice, so the checkpoint has it though its data does not.
    #[test]
    fn growth_that_the_last_checkpoint_already_stores_earns_the_log_no_room() {
        let mut budget = Budget::new(1200, 0, 0);
        budget.begin_checkpoint(9000, 2000, 600);
        budget.finish_checkpoint();
        budget.note_state(10_000, 0);
        assert_eq!(budget.room(0).most, 600);
        budget.note_state(12_000, 0);
        assert_eq!(budget.room(0).most, 2200);
    }

    #[test]
    fn a_long_log_found_at_a_start_is_judged_as_it_is_replayed() {
        let mut budget = Budget::new(1000, 0, 5000);
        budget.note_state(0, 5000);
        assert_eq!(budget.room(5000).most, 1000);
        budget.note_state(4400, 0);
        budget.note_state(4400, 3000);
        assert_eq!(budget.room(5000).most, 400);
    }
}
