//! The cluster's `notify-keyspace-events`. It is logged, so every replica of a shard publishes the same events.

use keyspace::{ChangedKey, EventClasses, Level, Notifier};
use resp::Reply;
use wire::EventSetting;

use super::State;
use super::pubsub::publication;

impl State {
    #[inline]
    pub(super) fn event_classes(&self) -> EventClasses {
        EventClasses(self.tables.moves.owners().map().events().map_or(0, |it| it.classes))
    }

    /// It holds from the next envelope on, which is before its client can have the reply.
    pub(super) fn set_event_classes(&mut self, classes: u32) -> Reply {
        if !self.level().reaches(Level::SECOND) {
            return Reply::error(format!(
                "ERR {}",
                wire::Malformed::Content("an unknown kind of op")
            ));
        }
        let known = self.tables.moves.owners().map().events().unwrap_or_default();
        let since = self.tables.stamp.max(known.since.next());
        self.record_events(EventSetting { since, classes }, classes != known.classes);
        Reply::OK
    }

    /// Tells of keys that have ended on their way here, and so were swept by neither shard.
    pub(super) fn notify_of_ended(&mut self, ended: &[ChangedKey]) {
        let (classes, mut messages) = (self.event_classes(), Vec::new());
        let mut notifier = Notifier { classes, messages: &mut messages };
        ended.iter().for_each(|change| _ = notifier.say_if_unasked(change));
        self.publications.extend(messages.into_iter().map(|it| publication(it, 0)));
    }
}
