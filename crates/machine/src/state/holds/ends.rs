//! Keyspace notifications for a life that ends while its key is held.
//!
//! The holder sweeps such a key as any other. But a decision may have replaced it in time, so the event waits for the release.
//! A decision that changes the key announces the end that it finds, ahead of its own events.

use bytes::Bytes;
use cluster::Database;
use keyspace::{ChangedKey, How, Kind};
use level::Level;
use prost::Enumeration;

use super::Holds;
use crate::state::State;

/// What has ended. Each makes those before it needless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Enumeration)]
pub enum End {
    Nothing = 0,
    Fields = 1,
    LastFields = 2,
    Key = 3,
}

impl End {
    pub(super) fn of(how: How) -> Option<End> {
        match how {
            How::Expired(_) => Some(End::Key),
            How::FieldsExpired { were_last: true } => Some(End::LastFields),
            How::FieldsExpired { were_last: false } => Some(End::Fields),
            _ => None,
        }
    }
}

impl Holds {
    /// Returns whether the change is the end of a held key's life, whose event it has kept for later.
    #[inline]
    pub(in crate::state) fn withhold_end(&mut self, change: &ChangedKey, level: Level) -> bool {
        let Some(end) = End::of(change.how) else { return false };
        let (database, key) = Database::of_qualified(&change.key);
        let is_withheld = level.reaches(Level::THIRD) && self.has(database, key);
        if is_withheld {
            self.held.note_end(key, end);
        }
        is_withheld
    }
}

impl State {
    pub(super) fn announce(&mut self, key: &Bytes, end: End) {
        let how = match end {
            End::Nothing => return,
            End::Fields => How::FieldsExpired { were_last: false },
            End::LastFields => How::FieldsExpired { were_last: true },
            // The event is the same for every kind.
            End::Key => How::Expired(Kind::String),
        };
        self.notify_of_ended(&[ChangedKey {
            key: Database::ZERO.qualify(key).into_owned().into(),
            how,
        }]);
    }
}
