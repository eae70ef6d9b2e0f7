//! Keeps the history from putting back an item that the ledger has requeued since the operator looked. From level 4.
//!
//! The history notes each requeue, but whoever has read it writes up to minutes later. So the shard remembers the time
//! of a removal's last requeue, among the records of `WB.ONCE` ids, which move with their slots and outlast that delay.

use cluster::Database;
use keyspace::history::settlement_names;
use level::Level;
use resp::Args;
use timestamp::Time;
use wire::{LedgerCommand, Once};

use super::once::{Identity, OnceRecord};
use super::{State, qualified};
use crate::Rule;

/// A client's id has a zero byte behind its user's name, so none is equal to this.
fn identity_of(removal: u64, slot: u16) -> Identity {
    let once = Once { id: format!("requeue {removal:x}").into(), digest: "requeue".into() };
    Identity::shared(&once, [slot; 2]).within(slot)
}

impl State {
    /// A requeue that settles a record needs no note, since that record's own id stops a second put-back.
    pub(super) fn note_requeue(&mut self, removal: u64, slot: u16) {
        if self.settler_looked.is_none() && self.level().reaches(Level::FOURTH) {
            let Identity { id, digest, slots } = identity_of(removal, slot);
            let reply = self.tables.stamp.nanos().to_le_bytes().to_vec().into();
            self.budget.charge(self.prices().once_record());
            self.keep_record(&id, OnceRecord { digest, slots, reply, custody: None });
        }
    }

    /// Whether the command would settle a record by an entry that has gone. A late confirmation or a repeated pop may
    /// have withdrawn that, so its item need not be back.
    pub(super) fn settles_absent_entry(&self, database: Database, args: &Args) -> bool {
        let is_absent = || match LedgerCommand::parse_at(self.level(), args) {
            Some(Ok(LedgerCommand::Requeue { key, id, .. } | LedgerCommand::Drop { key, id })) => {
                self.tables.ledger.get(&qualified(database, key), id).is_none()
            }
            _ => false,
        };
        self.settler_looked.is_some()
            && self.level().reaches(Level::FOURTH)
            && is_absent()
            && Rule::RequeuesStopPutBacks.is_kept()
    }

    /// Whether the command puts an item back, and its sender has missed a requeue of that one or of an equal one.
    pub(super) fn may_repeat_requeue(&self, once: &Once, database: Database, args: &Args) -> bool {
        let Some((looked, record)) =
            self.settler_looked.and_then(|it| Some((it, once.settled_record()?)))
        else {
            return false;
        };
        let slot = args.get(1).map_or(0, |key| database.slot_of(key));
        let [_, removal] = settlement_names(record.id, record.index);
        let note = self.tables.once.get(&identity_of(removal, slot).id, self.tables.measured_age());
        let requeued = note.and_then(|it| Some(u64::from_le_bytes(*it.reply.first_chunk()?)));
        requeued.is_some_and(|it| Time::from_nanos(it) > looked)
            && keyspace::lookup_at(self.level(), &args[0]).is_some_and(|it| it.grows)
            && Rule::RequeuesStopPutBacks.is_kept()
    }
}
