//! The list of changed keys. A [`Writer`](crate::access::Writer) and the sweep make it, so no command has to.

use crate::value::StreamId;
use bytes::Bytes;
use cluster::Database;
use smallvec::SmallVec;

use crate::value::{Entry, Kind, end_of};

#[derive(Clone, Debug, PartialEq)]
pub struct ChangedKey {
    /// Qualified by its database.
    pub key: Bytes,
    pub how: How,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum How {
    /// It has been given a new value, in place of any that it had.
    Stored {
        kind: Kind,
        replaced: Option<Kind>,
    },
    /// Its value or its expiry has changed. A collection that this has emptied is gone.
    Edited(Kind),
    /// It is a stream, and its last id has changed.
    Appended,
    Removed(Kind),
    /// It has been freed. It has read as absent since its life ended.
    Expired(Kind),
    /// Fields of the hash have been freed, likewise. If they were its last, it is gone.
    FieldsExpired {
        were_last: bool,
    },
    /// It was a cache key, and has made room for others.
    Evicted(Kind),
    /// All the keys of the database are gone. The key itself is empty.
    Flushed,
}

impl How {
    #[inline]
    pub(crate) fn stored(kind: Kind, replaced: Option<Kind>) -> How {
        How::Stored { kind, replaced }
    }

    /// For an entry that has ended, by its own expiry or with its last field.
    pub(crate) fn ended(entry: &Entry) -> How {
        let is_own = entry.label().expiry.map(end_of) == entry.end();
        if is_own { How::Expired(entry.kind()) } else { How::FieldsExpired { were_last: true } }
    }

    /// What the key holds or held, if a command has changed it.
    pub(crate) fn kind(self) -> Option<Kind> {
        match self {
            How::Stored { kind, .. } | How::Edited(kind) | How::Removed(kind) => Some(kind),
            How::Appended => Some(Kind::Stream),
            _ => None,
        }
    }

    /// Whether a blocked pop may now have an item. One that waits has found its key absent or of another kind.
    #[inline]
    pub fn may_give_item(self) -> bool {
        matches!(self, How::Stored { kind: Kind::List | Kind::SortedSet, .. })
    }

    /// Whether the key is or was a stream.
    #[inline]
    pub fn concerns_stream(self) -> bool {
        match self {
            How::Stored { kind, replaced } => {
                kind == Kind::Stream || replaced == Some(Kind::Stream)
            }
            How::Edited(kind) | How::Removed(kind) | How::Expired(kind) => kind == Kind::Stream,
            How::Evicted(_) => false,
            How::Appended | How::Flushed => true,
            How::FieldsExpired { .. } => false,
        }
    }
}

/// The changes in the order in which they were made. Listing one copies its key, so by default it has only those that
/// a blocked command can be waiting for.
#[derive(Debug, Default, PartialEq)]
pub struct Changes {
    list: Vec<ChangedKey>,
    /// The consumer groups that have changed, each after the qualified key of its stream.
    groups: Vec<(Bytes, Bytes)>,
    /// The streams whose last id has changed, each with the id that it had.
    appends: Vec<(Bytes, StreamId)>,
    has_every_change: bool,
    /// How many have had their notifications.
    told: usize,
}

impl Changes {
    pub fn of_every_key() -> Changes {
        Changes { has_every_change: true, ..Changes::default() }
    }

    #[inline]
    pub(crate) fn note(&mut self, database: Database, key: &[u8], how: How) {
        if how.may_give_item() || how.concerns_stream() || self.has_every_change {
            self.push(database, key, how);
        }
    }

    #[inline(never)]
    fn push(&mut self, database: Database, key: &[u8], how: How) {
        self.list.push(ChangedKey { key: database.qualify(key).into_owned().into(), how });
    }

    /// Says that the change just noted was of this group of its stream.
    pub(crate) fn note_group(&mut self, name: &[u8]) {
        let stream = self.list.last().expect("every change of a stream is listed");
        self.groups.push((stream.key.clone(), Bytes::copy_from_slice(name)));
    }

    /// Says that the stream of the change just noted had this last id before.
    pub(crate) fn note_append(&mut self, after: StreamId) {
        let stream = self.list.last().expect("every change of a stream is listed");
        self.appends.push((stream.key.clone(), after));
    }

    /// Each key that may be a stream with new entries, and the id above which they are. With none, all may be new.
    pub fn grown_streams(&self) -> SmallVec<[(&Bytes, Option<StreamId>); 2]> {
        let is_stored = |it: &&ChangedKey| matches!(it.how, How::Stored { kind: Kind::Stream, .. });
        let stored = self.list.iter().filter(is_stored).map(|it| (&it.key, None));
        let appended = self.appends.iter().map(|(key, after)| (key, Some(*after)));
        let mut all = SmallVec::<[_; 2]>::from_iter(stored.chain(appended));
        all.sort_unstable();
        all.dedup_by_key(|it| it.0);
        all
    }

    /// An edit of a stream can end a wait only for one of these groups.
    pub fn groups(&self) -> &[(Bytes, Bytes)] {
        &self.groups
    }

    #[inline]
    pub fn as_slice(&self) -> &[ChangedKey] {
        &self.list
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// Leaves the changes so far without notifications, if they have had none.
    pub fn keep_quiet(&mut self) {
        self.told = self.list.len();
    }

    /// The changes since the last call.
    pub(crate) fn take_untold(&mut self) -> &[ChangedKey] {
        &self.list[std::mem::replace(&mut self.told, self.list.len())..]
    }

    pub fn drain(&mut self) -> impl Iterator<Item = ChangedKey> {
        self.told = 0;
        self.groups.clear();
        self.appends.clear();
        self.list.drain(..)
    }

    pub fn clear(&mut self) {
        self.told = 0;
        self.groups.clear();
        self.appends.clear();
        self.list.clear();
    }
}
