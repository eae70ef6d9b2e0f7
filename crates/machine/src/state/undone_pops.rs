//! The times whose pops a restore has undone, from level 4.
//!
//! A gateway may recall a popped item at any later time, even from a file after its own restart. If the pop came after
//! the backup and before the restored shard's first envelope, the item is in its key again, and must not be listed too.

use cluster::SlotSet;
use prost::Message;
use timestamp::Time;

/// Only so many of the latest are kept. To forget one can cost a needless entry, but no job.
const SPANS_MAX: usize = 1024;

#[derive(Clone, PartialEq, Message)]
pub struct UndoneSpan {
    #[prost(message, required, tag = "1")]
    slots: SlotSet,
    /// The stamp of the saved state that these slots came from.
    #[prost(message, required, tag = "2")]
    after: Time,
    /// The stamp of the first envelope since. It is `MAX` until there is one.
    #[prost(message, required, tag = "3")]
    before: Time,
}

#[derive(Clone, Default)]
pub struct UndonePops(imbl::Vector<UndoneSpan>);

impl UndonePops {
    /// These slots go back to a state with this stamp.
    pub fn note_restore(&mut self, slots: &SlotSet, after: Time) {
        self.replace(
            &SlotSet::default(),
            vec![UndoneSpan { slots: slots.clone(), after, before: Time::MAX }],
        );
    }

    pub fn note_first_envelope(&mut self, stamp: Time) {
        self.0.iter_mut().filter(|it| it.before == Time::MAX).for_each(|it| it.before = stamp);
    }

    pub fn has(&self, slot: u16, removed_at: Time) -> bool {
        let covers = |it: &UndoneSpan| it.after < removed_at && removed_at < it.before;
        self.0.iter().any(|it| covers(it) && it.slots.contains(slot))
    }

    /// What goes with these slots, in a move or a backup.
    pub fn part(&self, slots: &SlotSet) -> Vec<UndoneSpan> {
        let parts =
            self.0.iter().map(|it| UndoneSpan { slots: it.slots.intersection(slots), ..*it });
        parts.filter(|it| !it.slots.is_empty()).collect()
    }

    /// Forgets what it knew of these slots, and takes over their last owner's [`UndonePops::part`].
    pub fn replace(&mut self, slots: &SlotSet, part: Vec<UndoneSpan>) {
        let mut all = self.part(&SlotSet::all().difference(slots));
        all.extend(part.into_iter().filter(|it| !it.slots.is_empty()));
        all.sort_by_key(|it| it.before);
        self.0 = all.split_off(all.len().saturating_sub(SPANS_MAX)).into();
    }

    pub fn save(&self) -> Vec<UndoneSpan> {
        self.0.iter().cloned().collect()
    }

    pub fn load(saved: Vec<UndoneSpan>) -> UndonePops {
        UndonePops(saved.into())
    }
}
