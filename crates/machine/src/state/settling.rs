//! How a recalled item comes to the ledger, and how an entry leaves it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, slot_of_qualified};
use keyspace::history::removal_hash;
use keyspace::{Context, End, LastEnd, Origin};
use level::Level;
use resp::Reply;
use timestamp::Time;
use wire::{Doubt, Recallable, Recalled, Unsent};

use super::ledger::{self, Unclaimed};
use super::moves::Departure;
use super::returned_items::Ahead;
use super::{Mark, State, StepKind, qualified};

/// What to do with an entry's item.
#[derive(Clone, Copy)]
pub enum Settling {
    Drop,
    /// Without `left`, a list's item goes to the end from which it was popped.
    Requeue {
        left: Option<bool>,
    },
    /// To the end of the list from which it was popped, but behind so many items.
    Return {
        depth: usize,
    },
}

impl State {
    /// Returns false if some of the items belong in another shard.
    ///
    /// An item whose mark may have been forgotten is listed: a needless entry costs a look at its job, and a missing one the job.
    pub(super) fn list_recalled(&mut self, session: u64, items: &[Recalled]) -> bool {
        let (mut has_all, mut listed) = (true, BTreeSet::new());
        let (prices, tables) = (self.prices(), &mut self.tables);
        let session = tables.sessions.get_mut(&session).expect("it has just spoken");
        for Recalled { name, popped_at, receipt } in items {
            self.budget.charge(ledger::entry_cost(receipt, prices));
            let entry = Unclaimed::new(*name, receipt, *popped_at, &session.node);
            let slot = slot_of_qualified(&entry.key);
            if !tables.moves.owned().contains(slot) {
                has_all = false;
            } else if tables.undone_pops.has(slot, entry.removal_time()) {
                continue;
            } else if tables.ledger.knows(&entry) {
                listed.extend(tables.ledger.id_of(&entry));
            } else {
                tables.moves.forget_unsettled(&entry);
                tables.ledger.add(entry);
            }
        }
        if !listed.is_empty() {
            session.forget_overdue_entries(&listed);
        }
        has_all
    }

    /// Labels the entries of these items as undelivered. Returns false if some are in another shard, or may be.
    pub(super) fn label_unsent(&mut self, items: &[Unsent]) -> bool {
        if !self.level().reaches(Level::THIRD) {
            return true;
        }
        let (mut has_all, prices, tables) = (true, self.prices(), &mut self.tables);
        for &Unsent { name, popped_at, ref key, returns } in items {
            self.budget.charge(prices.ledger_entry() + key.len());
            let slot = slot_of_qualified(key);
            if !tables.moves.owned().contains(slot) {
                has_all = false;
            } else if let Some(id) = tables.ledger.id_named(popped_at, name) {
                let doubt = Doubt { undelivered: true, returns, ..Doubt::default() };
                // An entry that has been labelled before may have failed to return since.
                if tables.ledger.get(key, id).is_some_and(|it| !it.undelivered) {
                    tables.ledger.relabel(key, id, &doubt);
                }
            } else {
                has_all &= !tables.moves.awaits_late_entries_of(slot);
            }
        }
        has_all
    }

    /// A receipt is closed by the time that its items are recalled, unless a giver has it. So while no giver is
    /// draining, only a recall can follow a mark, and that never makes an entry which returns by itself.
    pub(super) fn mark(&mut self, mark: Mark) {
        let (mark, level) = (mark.at(self.level()), self.level());
        let (count, tables) = (self.limits().settled_removals(), &mut self.tables);
        tables.ledger.marks.insert(mark);
        // Only *take* tells which of the marks that a giver has sent are still needed.
        let awaits_take = level.reaches(Level::FOURTH) && tables.moves.is_staging_any();
        if !tables.moves.awaits_late_entries() && !awaits_take {
            tables.ledger.marks.forget_beyond(count, level);
        }
    }

    pub(super) fn release_marks(&mut self, node: &[u8], word: &Recallable) {
        let level = self.level();
        if level.reaches(Level::THIRD) {
            self.tables.ledger.marks.note_word(node, word, self.tables.moves.owned(), level);
        }
        for mark in self.tables.ledger.marks.released_by(node, word, self.tables.moves.owned()) {
            self.budget.charge(self.prices().ledger_entry());
            self.mark(mark);
        }
    }

    /// The owned keys that have items for an [`wire::Op::Return`].
    pub fn returning_keys(&self) -> impl Iterator<Item = (Database, Bytes)> {
        let keys = self.tables.ledger.returning_keys();
        keys.filter(|key| self.keyspace.owns(slot_of_qualified(key))).map(|key| {
            let (database, plain) = Database::of_qualified(key);
            (database, key.slice_ref(plain))
        })
    }

    /// Whether every pop up to this time is confirmed or listed, or has been renewed since.
    pub fn has_settled_through(&self, time: Time) -> bool {
        self.tables.sessions.values().all(|it| it.receipts.oldest().is_none_or(|it| it > time))
    }

    /// Requeues the key's returning items, or as many as one op may. The last to have left goes first, so that they are in
    /// their old order. One that cannot go back, as when the key has another type by now, is left to the operator.
    pub(super) fn return_items(&mut self, key: &Bytes, context: &mut Context) -> Reply {
        let (listed, limits) = (qualified(context.database, key), self.limits());
        let (mut items, mut depths, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut ahead = [Ahead::default(), Ahead::default()];
        while bytes < limits.returned_bytes()
            && let Some(entry) = self.tables.ledger.last_returning(&listed).cloned()
        {
            bytes += entry.bytes();
            let life = self.life_of_remade_key(&entry);
            let end = Origin::from_code(entry.origin).list_end();
            let end = end.filter(|_| self.level().reaches(Level::FOURTH));
            let depth = end.map_or(0, |end| self.depth_for(&entry, end, &mut ahead[end as usize]));
            match self.return_item(key, entry.id, (life, depth), context) {
                Reply::Integer(1) => {
                    if end.is_some() {
                        self.tables.returned_items.note(&entry, self.tables.stamp, limits);
                    }
                    items.push((entry.item, life));
                    depths.push(depth);
                }
                Reply::Integer(_) => {}
                _ if context.meter.is_put_off() => break,
                _ => self.tables.ledger.restore(Unclaimed { returns: false, ..entry }),
            }
            if context.meter.check().is_err() {
                break;
            }
        }
        let count = items.len() as i64;
        self.tables.ledger.returned += count as u64;
        let depths = self.level().reaches(Level::FOURTH).then_some(depths);
        self.trail
            .record(self.tables.stamp, &[], || StepKind::Returned(key.clone(), items, depths));
        Reply::Integer(count)
    }

    /// The look is charged to the envelope and not to the op, which must not fail for it.
    fn depth_for(&mut self, entry: &Unclaimed, end: End, ahead: &mut Ahead) -> usize {
        let (prices, meter) = (self.prices(), keyspace::Meter::at(self.level()));
        let key = Database::of_qualified(&entry.key);
        let items = self.keyspace.list_items(key, end, self.tables.stamp, &meter);
        let items =
            items.inspect(|it| self.budget.charge(prices.lookup() + prices.compare(it.len())));
        self.tables.returned_items.depth_for(entry, ahead, items)
    }

    /// Forgets old tombstones, but not the ends of the keys to which an item may yet return.
    pub(super) fn thin_tombstones(&mut self) {
        let (most, tables) = (self.limits().tombstones(), &self.tables);
        let looked_at = if self.level().reaches(Level::THIRD) { most / 2 } else { 0 };
        self.keyspace.thin_tombstones(most, tables.stamp, || {
            let receipts = tables.sessions.values().flat_map(|it| it.receipts.iter());
            let unconfirmed = receipts.flat_map(|it| it.iter()).map(|it| it.key);
            let listed = tables.ledger.keys_from(Bytes::new()).map(|(key, _)| key.clone());
            let at_givers = tables.moves.keys_popped_at_givers().cloned();
            unconfirmed.take(looked_at).chain(listed.take(looked_at)).chain(at_givers).collect()
        });
    }

    /// The keys of which a taker may yet get late entries. They take no more room than one parcel.
    pub(crate) fn keys_of_late_entries(&self, departure: &Departure) -> Vec<Bytes> {
        let receipts = self.tables.sessions.values().flat_map(|it| it.receipts.iter());
        let open = receipts.flat_map(|it| it.iter()).map(|it| it.key);
        let late = self.tables.ledger.iter().filter(|it| it.id > departure.last_ledger_id);
        let keys = open.chain(late.map(|it| it.key.clone()));
        let keys =
            BTreeSet::from_iter(keys.filter(|it| departure.slots.contains(slot_of_qualified(it))));
        let mut bytes = 0;
        let fits = |key: &Bytes| {
            bytes += key.len();
            bytes <= crate::export::PARCEL_BYTES
        };
        keys.into_iter().take_while(fits).collect()
    }

    /// A key that the item makes anew ends when the old one would have.
    fn life_of_remade_key(&self, entry: &Unclaimed) -> Option<Duration> {
        let stamp = self.tables.stamp;
        let last = self.keyspace.last_end(&entry.key, stamp);
        let end = match last.filter(|_| self.level().reaches(Level::THIRD))? {
            LastEnd::Never => None,
            LastEnd::At(end) => Some(end),
            // The TTL may have changed since the pop, so the end that it had then must take nothing with it.
            LastEnd::Forgotten => entry.key_ends_at.filter(|&end| end <= stamp),
        };
        end.map(|end| Duration::from_millis(end.since(stamp).as_millis() as u64))
    }

    /// If no life is left, the item stays in the ledger.
    fn return_item(
        &mut self,
        key: &Bytes,
        id: u64,
        (life, depth): (Option<Duration>, usize),
        context: &mut Context,
    ) -> Reply {
        if life == Some(Duration::ZERO) {
            return keyspace::errors::NO_SUCH_KEY;
        }
        let reply = self.settle_entry(key, id, Settling::Return { depth }, context);
        if let Some(life) = life.filter(|_| reply == Reply::Integer(1)) {
            let millis = life.as_millis().to_string();
            self.run_command(&["pexpire".into(), key.clone(), millis.into()], context);
        }
        reply
    }

    /// The order time at which the shard will have this age, from level 3.
    #[inline]
    pub(super) fn end_for_receipts(&self, age: Option<Time>) -> Option<Time> {
        let age = age.filter(|&it| it < Time::MAX && self.level().reaches(Level::THIRD))?;
        Some(Time::from_nanos(self.tables.ageing.time_of(age.nanos())))
    }

    /// Turns the reply of an [`Origin::put_back`] into an error, if a newer value has kept its item out.
    pub(super) fn judge_put_back(&self, args: &[Bytes], reply: Reply) -> Reply {
        let can_be_kept_out = args[0] == "setnx" || args[0] == "hsetnx";
        if can_be_kept_out && reply == Reply::Integer(0) && self.level().reaches(Level::FOURTH) {
            return keyspace::errors::NEWER_VALUE;
        }
        reply
    }

    /// Takes an entry off the ledger.
    pub(super) fn settle_entry(
        &mut self,
        key: &Bytes,
        id: u64,
        settling: Settling,
        context: &mut Context,
    ) -> Reply {
        let listed = &qualified(context.database, key);
        let Some(entry) = self.tables.ledger.get(listed, id).cloned() else {
            return Reply::Integer(0);
        };
        context.meter.charge_request(2 * self.prices().ledger_entry() + key.len());
        // The item may have been listed between the last look of whoever put it back, and their write.
        let is_back = self.tables.ledger.marks.take_put_back(&entry);
        let place = match settling {
            Settling::Drop => None,
            Settling::Requeue { left } => Some((left, 0)),
            Settling::Return { depth } => Some((None, depth)),
        };
        if let Some((left, depth)) = place
            && !is_back
        {
            context.meter.resize(entry.bytes(), 0);
            let origin = Origin::from_code(entry.origin);
            let left = left.unwrap_or(origin != Origin::ListTail);
            let mut args = origin.put_back(key.clone(), entry.item.clone(), left);
            let reply = if depth == 0 {
                self.run_command(&args, context)
            } else {
                args.insert(2, depth.to_string().into());
                self.execute_unless_held(keyspace::push_behind(left), &args, context)
            };
            let reply = self.judge_put_back(&args, reply);
            if reply.is_error() {
                return reply;
            }
            let removal = removal_hash(context.database, key, &entry.item, entry.removal_time());
            context.carried.history.note_settled(key, removal);
            self.note_requeue(removal, slot_of_qualified(listed));
        }
        if context.undo.is_none() {
            context.meter.commit();
        }
        self.tables.ledger.remove(listed, id);
        self.revoke_reply(&entry);
        // Nothing else can report an item whose reply was never sent.
        if entry.name != 0 && !entry.undelivered {
            self.mark(Mark::of_entry(&entry));
        }
        Reply::Integer((!is_back).into())
    }
}
