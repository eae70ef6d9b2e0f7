//! Names the life of a key or a field, so that the caller can make it longer afterwards.

use bytes::Bytes;
use cluster::Database;
use timestamp::Time;

use crate::collections::position_of;
use crate::keyspace::Keyspace;

/// A key, with the expiry that a command meant to give it. It names nothing once the key has another expiry.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Life {
    /// The last age at which the key is there, in milliseconds.
    #[prost(uint64, tag = "1")]
    pub expiry: u64,
    #[prost(uint32, tag = "2")]
    database: u32,
    #[prost(bytes = "bytes", tag = "3")]
    pub key: Bytes,
    /// The key that was renamed or copied to this one. Absent if the command stated a length.
    #[prost(bytes = "bytes", optional, tag = "4")]
    pub inherited_from: Option<Bytes>,
    /// Present if it is the life of this field of a hash.
    #[prost(bytes = "bytes", optional, tag = "5")]
    pub field: Option<Bytes>,
    /// Only in a saved list: `key` and `inherited_from` are left out, and are those of the life before.
    #[prost(bool, tag = "15")]
    repeats_keys: bool,
}

impl Life {
    pub(crate) fn new(database: Database, key: &Bytes, expiry: u64, source: Option<&[u8]>) -> Life {
        let inherited_from = source.map(Bytes::copy_from_slice);
        Life {
            expiry,
            database: database.number().into(),
            key: key.clone(),
            inherited_from,
            field: None,
            repeats_keys: false,
        }
    }

    pub(crate) fn of_field(database: Database, key: &Bytes, field: &Bytes, expiry: u64) -> Life {
        Life { field: Some(field.clone()), ..Life::new(database, key, expiry, None) }
    }

    /// Stands for the lives of all the fields that `key` has got from `source`, which may be millions.
    pub(crate) fn of_all_fields(database: Database, key: &Bytes, source: &[u8]) -> Life {
        Life { field: Some(Bytes::new()), ..Life::new(database, key, 0, Some(source)) }
    }

    /// Whether it stands for all the fields that its key has inherited. The caller must name those that it follows.
    pub fn is_of_all_fields(&self) -> bool {
        self.expiry == 0 && self.field.is_some()
    }

    pub fn database(&self) -> Database {
        Database::new(self.database as i32).unwrap_or_default()
    }

    /// The same life as `key` would have it, whichever key it came from.
    pub fn under(&self, key: &Bytes) -> Life {
        Life { key: key.clone(), inherited_from: None, field: self.field.clone(), ..*self }
    }

    /// Prepares a list for saving, so that it has a hash's key once, and not once for each field.
    pub fn omit_repeated_keys<'a>(lives: impl IntoIterator<Item = &'a mut Life>) {
        let mut last = None;
        for life in lives {
            let keys = (life.key.clone(), life.inherited_from.clone());
            if last.as_ref() == Some(&keys) {
                (life.key, life.inherited_from, life.repeats_keys) = (Bytes::new(), None, true);
            }
            last = Some(keys);
        }
    }

    /// Undoes [`Life::omit_repeated_keys`].
    pub fn fill_in_keys<'a>(lives: impl IntoIterator<Item = &'a mut Life>) {
        let mut last = Default::default();
        for life in lives {
            if std::mem::take(&mut life.repeats_keys) {
                (life.key, life.inherited_from) = last;
            }
            last = (life.key.clone(), life.inherited_from.clone());
        }
    }

    pub fn slot(&self) -> u16 {
        self.database().slot_of(&self.key)
    }
}

impl Keyspace {
    /// The lives that are over at this age, and have yet to be swept.
    pub fn lives_over_at(&self, age: Time) -> Vec<Life> {
        let (age, mut lives) = (age.nanos(), Vec::new());
        for (number, slot) in self.slots_ending_by(age) {
            let endings = [&slot.endings.keys, &slot.endings.hashes].into_iter();
            let keys = endings.flat_map(|it| it.iter().take_while(|(end, _)| *end <= age));
            for key in std::collections::BTreeSet::from_iter(keys.map(|(_, key)| &key[..])) {
                let entry = slot.entries.get(position_of(key), key).expect("it has an ending");
                let (database, key) = (Database::of_slot(number), Bytes::copy_from_slice(key));
                let own = entry.label().expiry.filter(|&it| crate::end_of(it) <= age);
                lives.extend(own.map(|expiry| Life::new(database, &key, expiry, None)));
                for (name, expiry) in entry.table().into_iter().flat_map(|it| it.ended(age)) {
                    lives.push(Life::of_field(
                        database,
                        &key,
                        &Bytes::copy_from_slice(name),
                        expiry,
                    ));
                }
            }
        }
        lives
    }

    /// Adds `millis` to a life at `time`, in a slot that it need not own, and though it may be over. Returns false if no
    /// key has that life.
    pub fn put_off(&mut self, life: &Life, millis: u64, time: Time) -> bool {
        let number = life.slot();
        let entry = self.slot(number).entries.get(position_of(&life.key), &life.key[..]);
        let is_there = Some(life.expiry)
            == entry.and_then(|entry| match &life.field {
                Some(name) => entry.table()?.expiry_of(name),
                None => entry.label().expiry,
            });
        if is_there {
            // Transfers and moves find what has changed by its stamp.
            let (stamp, expiry) = (Some(time.nanos()), Some(life.expiry.saturating_add(millis)));
            self.change_slot(number, |slot| match &life.field {
                Some(name) => slot.change_table(&life.key, stamp, |it| it.set_expiry(name, expiry)),
                None => slot.put_off(&life.key, millis, stamp),
            });
        }
        is_there
    }
}
