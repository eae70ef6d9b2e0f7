//! How far a group has got in a stream. The counts are Redis's, including where it calls them unknown.

use super::{ConsumerGroup, Cursor, Stream, StreamId};

impl Stream {
    /// Whether it has an entry that the group has not been given.
    pub fn has_news(&self, group: &ConsumerGroup) -> bool {
        self.unmetered().next_back().is_some_and(|newest| newest.id() > group.cursor.last_id)
    }

    /// The cursor once it has passed the entry `id`, which is the next.
    pub fn advance(&self, cursor: Cursor, id: StreamId) -> Cursor {
        let has_missed_none =
            cursor.last_id >= self.first_id() && !self.has_hole_from(cursor.last_id);
        let entries_read = match cursor.entries_read {
            Some(read) if has_missed_none => Some(read.saturating_add(1)),
            read if self.marks.added == 0 => read,
            _ => self.added_through(id),
        };
        Cursor { last_id: id, entries_read }
    }

    /// How many entries are still to be delivered.
    pub fn lag(&self, cursor: Cursor) -> Option<i64> {
        if self.marks.added == 0 || self.len() == 0 {
            return Some(0);
        }
        if cursor.last_id.max(self.marks.last_deleted) < self.first_id() {
            return Some(self.len() as i64);
        }
        let read = cursor.entries_read.filter(|_| !self.has_hole_from(cursor.last_id));
        Some(self.marks.added.wrapping_sub(read.or(self.added_through(cursor.last_id))?) as i64)
    }

    fn has_hole_from(&self, id: StreamId) -> bool {
        self.len() > 0 && self.marks.last_deleted != StreamId::MIN && self.marks.last_deleted >= id
    }

    /// How many entries it has ever had up to this id. That is known only at its two ends.
    fn added_through(&self, id: StreamId) -> Option<u64> {
        let (marks, first) = (self.marks, self.first_id());
        if marks.added == 0 || self.len() == 0 && id <= marks.last_id {
            Some(marks.added)
        } else if id != StreamId::MIN && id < marks.last_deleted {
            None
        } else if id >= marks.last_id {
            (id == marks.last_id).then_some(marks.added)
        } else {
            let is_unbroken = marks.last_deleted == StreamId::MIN || marks.last_deleted < first;
            let gone = marks.added.wrapping_sub(self.len() as u64);
            (is_unbroken && id <= first).then(|| gone.wrapping_add(u64::from(id == first)))
        }
    }
}
