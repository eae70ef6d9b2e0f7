//! How a recalled item comes to the ledger, and how an entry leaves it.

use std::collections::BTreeSet;

use bytes::Bytes;
use cluster::slot_of_qualified;
use keyspace::history::removal_hash;
use keyspace::{Context, Origin};
use resp::Reply;
use wire::Recalled;

use super::ledger::{self, Unclaimed};
use super::{Mark, State, qualified};

impl State {
    /// Returns false if some of the items belong in another shard.
    ///
    /// A restore may have undone a pop, but a shard cannot tell that from a restart, so its item is in doubt all the same.
    pub(super) fn list_recalled(&mut self, session: u64, items: &[Recalled]) -> bool {
        let (mut has_all, mut listed) = (true, BTreeSet::new());
        let (prices, tables) = (self.prices(), &mut self.tables);
        let session = tables.sessions.get_mut(&session).expect("it has just spoken");
        for Recalled { name, popped_at, receipt } in items {
            self.budget.charge(ledger::entry_cost(receipt, prices));
            let entry = Unclaimed::new(*name, receipt, *popped_at, &session.node);
            if !tables.moves.owned().contains(slot_of_qualified(&entry.key)) {
                has_all = false;
            } else if tables.ledger.knows(&entry) {
                listed.extend(tables.ledger.id_of(&entry));
            } else if Some(*popped_at) > tables.ledger.marks.forgotten {
                tables.moves.forget_unsettled(&entry);
                tables.ledger.add(entry);
            }
        }
        if !listed.is_empty() {
            session.forget_overdue_entries(&listed);
        }
        has_all
    }

    /// A receipt is closed by the time that its items are recalled, unless a giver has it. So while no giver is
    /// draining, only a recall can follow a mark, and that is refused if it may have had one.
    pub(super) fn mark(&mut self, mark: Mark) {
        let (count, tables) = (self.limits().settled_removals(), &mut self.tables);
        tables.ledger.marks.insert(mark);
        if !tables.moves.awaits_late_entries() {
            tables.ledger.marks.forget_beyond(count);
        }
    }

    /// Takes an entry off the ledger. With `requeue_left`, its item goes back where it came from.
    pub(super) fn settle_entry(
        &mut self,
        key: &Bytes,
        id: u64,
        requeue_left: Option<bool>,
        context: &mut Context,
    ) -> Reply {
        let listed = &qualified(context.database, key);
        let Some(entry) = self.tables.ledger.get(listed, id).cloned() else {
            return Reply::Integer(0);
        };
        context.meter.charge_request(2 * self.prices().ledger_entry() + key.len());
        // The item may have been listed between the last look of whoever put it back, and their write.
        let is_back = self.tables.ledger.marks.take_put_back(&entry);
        if let Some(left) = requeue_left.filter(|_| !is_back) {
            context.meter.resize(entry.bytes(), 0);
            let origin = Origin::from_code(entry.origin);
            let reply =
                self.run_command(&origin.put_back(key.clone(), entry.item.clone(), left), context);
            if reply.is_error() {
                return reply;
            }
            let removal = removal_hash(context.database, key, &entry.item, entry.popped_at);
            context.carried.history.note_settled(key, removal);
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
