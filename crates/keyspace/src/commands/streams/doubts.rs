//! Leased jobs whose booking or whose push has yet to get its verdict. The stream is in database 0.

use smallvec::SmallVec;
use timestamp::Time;

use super::leases::LEASES;
use super::{current, edit, groups};
use crate::access::{Place, Present, Writer};
use crate::command::BLOCK_MILLIS_MAX;
use crate::context::Context;
use crate::keyspace::Keyspace;
use crate::meter::Meter;
use crate::tombstones::Tombstone;
use crate::value::{ConsumerGroup, StreamId};

/// No lease or delay is nearly as long, so the postponed jobs stand at the end of their line, in the order of their own dates.
const POSTPONEMENT: u64 = 10 * BLOCK_MILLIS_MAX;

#[derive(Clone, Copy, PartialEq)]
pub enum JobEdit {
    /// Makes it due so much later that no take gets it.
    Postpone,
    /// Undoes that.
    Resume,
    Remove,
}

/// A token as `WB.DONE` and `WB.DEFER` take it.
pub fn parse_token(word: &[u8]) -> Option<u64> {
    resp::parse_integer(word.strip_suffix(b"-0").unwrap_or(word))?.try_into().ok()
}

fn place(key: &[u8]) -> Place<'_> {
    Place { key, slot: cluster::slot_of(key), position: crate::position_of(key) }
}

fn ids_of(tokens: &[u64]) -> SmallVec<[StreamId; 16]> {
    tokens.iter().map(|&it| StreamId::new(it, 0)).collect()
}

/// Each of these takes the tokens of some jobs in ascending order, and looks their stream up once.
impl Keyspace {
    /// Whether `WB.DONE` would take each token.
    pub fn are_leased(&self, key: &[u8], tokens: &[u64], time: Time) -> bool {
        let (place, ids) = (place(key), ids_of(tokens));
        let entry = self.slot(place.slot).entries.get(place.position, key);
        let entry = entry.filter(|it| it.is_alive(self.ageing().measured_at(time.nanos())));
        let Some(stream) = entry.and_then(|it| it.stream().ok()) else { return false };
        stream.group(LEASES).is_some_and(|group| ids.iter().all(|&id| group.pending(id).is_some()))
            && stream.has_all(&ids)
    }

    /// Whether a job would be due at `time`, had it not been postponed.
    pub fn has_postponed_due_job(&self, key: &[u8], time: Time) -> bool {
        let place = place(key);
        let entry = self.slot(place.slot).entries.get(place.position, key);
        let Some(stream) = entry.and_then(|it| it.stream().ok()) else { return false };
        let first = stream.group(LEASES).and_then(|it| it.first_date_from(POSTPONEMENT));
        first.is_some_and(|it| it - POSTPONEMENT <= stream.now(Present::new(self, time.nanos())))
    }

    /// Changes jobs as a command would, though nothing can refuse it. It leaves out any that is gone.
    pub fn edit_jobs(
        &mut self,
        key: &[u8],
        tokens: &[u64],
        change: JobEdit,
        time: Time,
        context: &mut Context,
    ) {
        context.meter.commit();
        let (place, mut ids) = (place(key), ids_of(tokens));
        let db = &mut Writer::new(self, time.nanos(), context);
        let Ok(Some(stream)) = current(db, place) else { return };
        let Some(group) = stream.group(LEASES) else { return };
        ids.retain(|id| group.pending(*id).is_some());
        let runs = ids.chunk_by(|a, b| a.millis() + 1 == b.millis()).count();
        db.charge_request(
            runs * stream.deletion_cost(db.prices()) + ids.len() * db.prices().lookup(),
        );
        let redate_all = |group: &mut ConsumerGroup| {
            let redate = |since: u64| match change {
                JobEdit::Postpone => since.saturating_add(POSTPONEMENT),
                _ => since.checked_sub(POSTPONEMENT).unwrap_or(since),
            };
            ids.iter().for_each(|&id| group.redate(id, redate));
            Ok(())
        };
        _ = match change {
            _ if ids.is_empty() => Ok(()),
            JobEdit::Remove => edit(db, place, |stream| {
                stream.take_out_all(&ids);
                stream.edit_group(LEASES, |group| ids.iter().for_each(|&id| _ = group.forget(id)));
                Ok(())
            }),
            // No waiter is ready any sooner for that, so its group's lines need no look.
            JobEdit::Postpone => edit(db, place, |stream| {
                stream.edit_group(LEASES, redate_all).expect("it was found")
            }),
            JobEdit::Resume => groups::edit(db, place, LEASES, redate_all),
        };
    }

    /// The same in a copy of the keys, in which the stream keeps its stamp.
    pub fn show_jobs(&mut self, key: &[u8], tokens: &[u64], change: JobEdit) {
        let Some(found) = self.outline(key, Time::ZERO) else { return };
        let context = &mut Context { meter: Meter::at(level::Level::FOURTH), ..Context::default() };
        self.edit_jobs(key, tokens, change, found.stamp, context);
    }
}

/// What an absent list has left of its last write.
pub struct ListTrace<'a>(Place<'a>, Option<Tombstone>);

/// An item that passes through a list while its push is in doubt must cancel no `WATCH` until that has committed.
impl Keyspace {
    pub fn trace_of<'a>(&self, list: &'a [u8]) -> ListTrace<'a> {
        let place = place(list);
        ListTrace(place, self.slot(place.slot).tombstones.get(place.position))
    }

    /// Call it in the same envelope as [`Keyspace::trace_of`].
    pub fn restore_trace(&mut self, ListTrace(place, tombstone): ListTrace) {
        self.change_slot(place.slot, |slot| slot.tombstones.restore(place.position, tombstone));
    }

    /// Records at `time` that an item has passed through the list with the stamp `written`.
    pub fn leave_trace(&mut self, list: &[u8], written: Time, time: Time) {
        let ListTrace(place, last) = self.trace_of(list);
        if last.is_none_or(|it| it.stamp < written.nanos()) {
            self.change_slot(place.slot, |slot| {
                slot.tombstones.add(place.position, written.nanos());
                slot.changed = slot.changed.max(time.nanos());
            });
        }
    }
}
