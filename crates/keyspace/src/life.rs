//! Names a key's life, so that the caller can make it longer afterwards.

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
}

impl Life {
    pub(crate) fn new(database: Database, key: &Bytes, expiry: u64, source: Option<&[u8]>) -> Life {
        let inherited_from = source.map(Bytes::copy_from_slice);
        Life { expiry, database: database.number().into(), key: key.clone(), inherited_from }
    }

    /// The same life as `key` would have it, whichever key it came from.
    pub fn under(&self, key: &Bytes) -> Life {
        Life { key: key.clone(), inherited_from: None, ..*self }
    }

    pub fn slot(&self) -> u16 {
        Database::new(self.database as i32).unwrap_or_default().slot_of(&self.key)
    }
}

impl Keyspace {
    /// The lives that are over at this age, and have yet to be swept.
    pub fn lives_over_at(&self, age: Time) -> Vec<Life> {
        let lives = self.slots_ending_by(age.nanos()).flat_map(|(number, slot)| {
            let ended = slot.endings.keys.iter().take_while(move |(end, _)| *end <= age.nanos());
            ended.filter_map(move |(_, key)| {
                let expiry = slot.entries.get(position_of(key), key)?.label().expiry?;
                Some(Life::new(
                    Database::of_slot(number),
                    &Bytes::copy_from_slice(key),
                    expiry,
                    None,
                ))
            })
        });
        lives.collect()
    }

    /// Adds `millis` to a life at `time`, in a slot that it need not own, and though it may be over. Returns false if no
    /// key has that life.
    pub fn put_off(&mut self, life: &Life, millis: u64, time: Time) -> bool {
        let number = life.slot();
        let entry = self.slot(number).entries.get(position_of(&life.key), &life.key[..]);
        let is_there = entry.is_some_and(|it| it.label().expiry == Some(life.expiry));
        if is_there {
            // Transfers and moves find what has changed by its stamp.
            self.change_slot(number, |slot| slot.put_off(&life.key, millis, Some(time.nanos())));
        }
        is_there
    }
}
