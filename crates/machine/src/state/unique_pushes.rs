//! Runs an op that has a [`Screen`]: its pushes ignore the items that their lists have had in the last five minutes.
//!
//! Each pushed item leaves a record among those of `WB.ONCE`, which ages, moves and is backed up as they are.
//!
//! A re-send looks just like a worker that pushes its job back through another connection. So an ignored item is
//! dropped only if its first copy is found still waiting. Otherwise it goes to the ledger.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::Database;
use keyspace::errors::LEDGER_FULL;
use keyspace::{Context, End, Meter, Origin};
use resp::{Args, Reply};
use sha2::{Digest, Sha256};
use wire::{Op, Receipt, Screen};

use super::budget::{Shortage, Stopped};
use super::ledger::{Unclaimed, entry_cost};
use super::once::Identity;
use super::{State, qualified};

const NO_ROOM: &str = "OOM there is no room to remember the items of a list in clients.unique_pushes, so \
    nothing was changed; room returns within five minutes";

/// What the screen has made of one command.
struct Push {
    /// Its place among the op's commands.
    place: usize,
    passed: Vec<Identity>,
    /// The ignored items whose first copies may have left the list.
    in_doubt: Vec<Receipt>,
}

impl State {
    #[inline(never)]
    pub(super) fn run_screened(
        &mut self,
        session: u64,
        (screen, op): (&Screen, &Op),
        context: &mut Context,
    ) -> Reply {
        let mut commands = op.commands().to_vec();
        let each = commands.iter_mut().enumerate();
        let pushes = Vec::from_iter(each.filter_map(|it| self.screen(screen, it, context)));
        if self.once_shortage() == Some(Shortage::AllReplies) {
            return Reply::error(NO_ROOM);
        } else if let Some(stopped) = self.stopped_by_ledger()
            && (pushes.iter().flat_map(|it| &it.in_doubt))
                .any(|it| stopped == Stopped::AllKeys || self.tables.ledger.is_crowded_by(&it.key))
        {
            return LEDGER_FULL;
        }
        let mut reply = match op {
            Op::Transaction { watches, .. } => self.run_transaction(watches, &commands, context),
            Op::Command(_) if !op.is_compound() => {
                let attempt = self.begin(self.is_full(), &commands, context);
                let reply = self.run_command(&commands[0], context);
                self.finish(attempt, context)
                    .map_or_else(|it| context.meter.reply_for(it), |()| reply)
            }
            _ => return Reply::error("ERR only a push or a transaction can have a screen"),
        };
        for push in pushes {
            let length = match &mut reply {
                Reply::Array(replies) => replies.get_mut(push.place),
                lone => Some(lone),
            };
            if let Some(Reply::Integer(length)) = length {
                // Programs take zero for a failure, since Redis never answers a push with that.
                *length = (*length).max(1);
                self.note_push(session, push);
            }
        }
        reply
    }

    /// Takes the repeated items out of a command, if it is a push that the screen names.
    fn screen(
        &self,
        screen: &Screen,
        (place, args): (usize, &mut Args),
        Context { meter, database, waited, .. }: &Context,
    ) -> Option<Push> {
        let end = keyspace::lookup_at(self.level(), &args[0])?.pushes?;
        let [name, key, items @ ..] = &args[..] else { return None };
        screen.keys.binary_search(key).ok().filter(|_| !items.is_empty())?;
        let (mut kept, mut passed) = (Args::from_iter([name.clone(), key.clone()]), Vec::new());
        let (mut ignored, age) = (Vec::new(), self.age_on_arrival(*waited));
        for item in items {
            if !meter.charge(self.prices().once_record() + key.len()) {
                return None;
            }
            meter.charge_request(item.len());
            let identity = identify(*database, key, item);
            if self.tables.once.has_had_item(&identity.id, age)
                && screen.handed_back.binary_search(&Screen::hash(item)).is_err()
            {
                ignored.push(item.clone());
            } else {
                kept.push(item.clone());
                passed.push(identity);
            }
        }
        self.drop_those_waiting(&mut ignored, (*database, key), end, meter);
        let origin = Origin::of_end(end).code();
        let listed = if ignored.is_empty() { Bytes::new() } else { qualified(*database, key) };
        let receipt = |item| Receipt { key: listed.clone(), item, origin, ..Receipt::default() };
        let in_doubt = ignored.into_iter().map(receipt).collect();
        *args =
            if passed.is_empty() { Args::from_iter(["llen".into(), key.clone()]) } else { kept };
        Some(Push { place, passed, in_doubt })
    }

    /// Whether the list of this push has lately had each of its items.
    pub(super) fn has_had_all(
        &self,
        push: &Args,
        Context { meter, database, waited, .. }: &Context,
    ) -> bool {
        let (key, age) = (&push[1], self.age_on_arrival(*waited));
        push[2..].iter().all(|item| {
            meter.charge_request(item.len());
            meter.charge(self.prices().once_record() + key.len())
                && self.tables.once.has_had_item(&identify(*database, key, item).id, age)
        })
    }

    /// Each copy near that end of the list stands for one of the items.
    fn drop_those_waiting(
        &self,
        items: &mut Vec<Bytes>,
        list: (Database, &[u8]),
        end: End,
        meter: &Meter,
    ) {
        let (mut missing, mut left) = (BTreeMap::<Bytes, usize>::new(), items.len());
        items.iter().for_each(|item| *missing.entry(item.clone()).or_default() += 1);
        let mut own = Meter::at(self.level());
        own.limit_to(self.limits().first_copy_work());
        let mut waiting = self.keyspace.list_items(list, end, self.tables.stamp, &own);
        while left > 0
            && let Some(item) = waiting.next()
            && own.charge(self.prices().compare(item.len()))
        {
            if let Some(count @ 1..) = missing.get_mut(&item[..]) {
                (*count, left) = (*count - 1, left - 1);
            }
        }
        meter.charge(own.work());
        items.retain(|item| {
            missing
                .get_mut(&item[..])
                .is_some_and(|it| std::mem::replace(it, it.saturating_sub(1)) > 0)
        });
    }

    fn note_push(&mut self, session: u64, Push { passed, in_doubt, .. }: Push) {
        passed.into_iter().for_each(|identity| self.remember(identity, Some(&Reply::Nil), None));
        for receipt in in_doubt {
            self.budget.charge(entry_cost(&receipt, self.prices()));
            let node = &self.tables.sessions[&session].node;
            let entry = Unclaimed::new(0, &receipt, self.tables.stamp, node);
            self.tables.ledger.add(Unclaimed { is_repeat: true, ..entry });
        }
    }
}

fn identify(database: Database, key: &[u8], item: &[u8]) -> Identity {
    let hash = Sha256::new_with_prefix([database.number()]);
    let hash = hash.chain_update((key.len() as u64).to_le_bytes()).chain_update(key);
    // A client's id is the first half of its hash, so no client can make one of these.
    let id = *hash.chain_update(item).finalize().last_chunk().expect("the hash is longer");
    Identity { id, digest: Default::default(), slots: [database.slot_of(key); 2] }
}
