//! Moves keys to new memory, so that the allocator can give back the pages in which only a few are left.
//!
//! A key is copied as a checkpoint would save and load it, on any thread. The copy takes its place only if it is still the
//! same allocation. No write can have changed that, since it was shared meanwhile. So no command can tell.

use cluster::ALL_SLOTS;

use crate::chunks::{self, SlotBuilder};
use crate::collections::Named;
use crate::keyspace::Keyspace;
use crate::slot::Slot;
use crate::value::{Entry, Kind};

/// A step looks at so many keys and slots, or fewer if it has taken so many bytes.
const STEP_KEYS: usize = 256;
const STEP_BYTES: usize = 1 << 20;
/// A longer string or list has whole pages to itself.
const PAGED_BYTES: usize = 32 << 10;

/// One pass over a keyspace. Each step is [`Compaction::take`], [`Compaction::copy`] and [`Compaction::put_back`].
#[derive(Default)]
pub struct Compaction {
    /// The next slot, and the rank in it. Writes may make the pass skip a key, or come to it twice.
    next: (u16, usize),
    taken: Vec<(u16, Vec<(u64, Entry)>)>,
    /// For each slot in `taken`.
    copies: Vec<Slot>,
}

impl Compaction {
    pub fn is_done(&self) -> bool {
        usize::from(self.next.0) == ALL_SLOTS
    }

    /// Shares the next few keys, but for any of more than `bytes_max`.
    pub fn take(&mut self, keyspace: &Keyspace, bytes_max: usize) {
        let (mut looks, mut bytes) = (0, 0);
        while !self.is_done() && looks < STEP_KEYS && bytes < STEP_BYTES {
            let ((number, rank), mut taken) = (&mut self.next, Vec::new());
            let entries = &keyspace.slot(*number).entries;
            for (position, entry) in entries.iter_from(*rank).reading_ahead() {
                let is_paged = matches!(entry.kind(), Kind::String | Kind::List);
                if entry.weight() <= if is_paged { PAGED_BYTES } else { bytes_max } {
                    bytes += entry.weight();
                    taken.push((position, entry.clone()));
                }
                (looks, *rank) = (looks + 1, *rank + 1);
                if looks >= STEP_KEYS || bytes >= STEP_BYTES {
                    break;
                }
            }
            self.taken.extend((!taken.is_empty()).then_some((*number, taken)));
            if *rank >= entries.len() {
                (self.next, looks) = ((*number + 1, 0), looks + 1);
            }
        }
    }

    /// Does nearly all the work, and needs no keyspace.
    pub fn copy(&mut self) {
        for (number, taken) in &self.taken {
            let (mut slot, mut builder) = (Slot::default(), SlotBuilder::without_base(*number));
            taken.iter().for_each(|(position, it)| slot.put(*position, it.name(), it.clone()));
            for chunk in chunks::encode(*number, &slot, 0, None) {
                builder.add(&chunk).expect("we encoded it");
            }
            self.copies.push(builder.finish().expect("we encoded it"));
        }
    }

    /// Returns what is to be freed.
    pub fn put_back(&mut self, keyspace: &mut Keyspace) -> impl Sized + use<> {
        for ((number, taken), copies) in self.taken.iter().zip(&self.copies) {
            keyspace.change_slot(*number, |slot| {
                for ((position, old), (_, copy)) in taken.iter().zip(copies.entries.iter()) {
                    let present = slot.entries.get(*position, copy.name());
                    if present.is_some_and(|it| it.is_shared_with(old)) {
                        slot.put(*position, copy.name(), copy.clone());
                    }
                }
            });
        }
        (std::mem::take(&mut self.taken), std::mem::take(&mut self.copies))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use cluster::SlotSet;
    use timestamp::Time;

    use super::*;
    use crate::{Context, lookup};

    fn run(keyspace: &mut Keyspace, time: u64, line: &str) {
        let args = Vec::from_iter(line.split(' ').map(|it| Bytes::from(it.to_owned())));
        let (command, time) = (lookup(&args[0]).unwrap(), Time::from_nanos(time));
        let reply = keyspace.execute(command, &args, time, &mut Context::default());
        assert!(!reply.is_error(), "{line}: {reply:?}");
    }

    fn summary(keyspace: &Keyspace) -> impl PartialEq + std::fmt::Debug + use<> {
        let of_slot =
            |it| (keyspace.slot_digest(it), keyspace.slot_changed(it), keyspace.slot_written(it));
        let slots = Vec::from_iter(
            (0..ALL_SLOTS as u16).filter(|&it| keyspace.slot_bytes(it) > 0).map(of_slot),
        );
        (slots, keyspace.used_bytes(), keyspace.expiring_count(), keyspace.next_expiry())
    }

    #[test]
    fn every_key_moves_and_no_write_that_came_between_is_lost() {
        let (mut keyspace, long) = (Keyspace::new(SlotSet::all()), "x".repeat(1500));
        for n in 0..300 {
            for line in [
                format!("SET {{a}}lock{n} {n} NX PX 9999"),
                format!("SET string{n} {long}"),
                format!("HSET {{a}}hash{n} n {n} data {long}"),
                format!("HEXPIRE {{a}}hash{n} 99 FIELDS 1 n"),
                format!("RPUSH list{n} {n} {long}"),
                format!("SADD set {n}{long}"),
                format!("ZADD ranks {n} m{n}"),
                format!("XADD stream * n {n}"),
            ] {
                run(&mut keyspace, 1 + n, &line);
            }
        }
        let (before, mut twin) = (keyspace.clone(), keyspace.clone());
        let (mut pass, mut time) = (Compaction::default(), 1000);
        while !pass.is_done() {
            pass.take(&keyspace, usize::MAX);
            pass.copy();
            time += 1;
            for line in
                ["APPEND string7 y", "HINCRBY {a}hash7 m 1", "DEL list7", "ZINCRBY ranks 1 m7"]
            {
                [&mut keyspace, &mut twin].into_iter().for_each(|it| run(it, time, line));
            }
            pass.put_back(&mut keyspace);
        }
        assert_eq!(summary(&keyspace), summary(&twin));
        for number in 0..ALL_SLOTS as u16 {
            for (position, entry) in keyspace.slot(number).entries.iter() {
                let old = before.slot(number).entries.get(position, entry.name()).unwrap();
                assert!(!entry.is_shared_with(old), "{:?}", Bytes::copy_from_slice(entry.name()));
            }
        }
    }
}
