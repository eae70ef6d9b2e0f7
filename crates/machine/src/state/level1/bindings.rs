//! At level 1 a `WB.ONCE` id means the same in every slot, and is bound to its command in the shard that it hashes to.

use keyspace::Meter;
use resp::Reply;
use wire::Once;

use crate::state::State;
use crate::state::budget::Shortage;
use crate::state::once::Identity;
use crate::state::repeats::{MISMATCH, NO_ROOM};

/// `key_slot` is absent if the command is not known here, or has no keys.
pub fn identify(once: &Once, key_slot: Option<u16>) -> Identity {
    Identity::shared(once, [key_slot.unwrap_or(once.home_slot()), once.home_slot()])
}

impl State {
    /// Binds an id to its command, in a shard that will not run the command.
    pub(in crate::state) fn bind(&mut self, once: &Once, meter: &Meter) -> Reply {
        let identity @ Identity { id, digest, .. } = identify(once, None);
        meter.charge_request(meter.prices().once_record());
        match self.tables.once.get(&id, self.tables.measured_age()) {
            Some(record) if record.digest != digest => return Reply::error(MISMATCH),
            Some(record) if !record.reply.is_empty() => {}
            _ if self.once_shortage() == Some(Shortage::AllReplies) => {
                return Reply::error(NO_ROOM);
            }
            _ => self.remember(identity, None, None),
        }
        Reply::OK
    }

    /// Names the record, if the id was used in this slot before the upgrade and is still remembered.
    pub(in crate::state) fn left_by_level_1(&self, shared: Identity) -> Option<Identity> {
        let (find, slot) =
            (|id| self.tables.once.get(&id, self.tables.measured_age()), shared.slots[0]);
        let record = find(shared.id).filter(|record| record.slots[0] == slot)?;
        find(shared.within(slot).id).is_none().then_some(Identity { slots: record.slots, ..shared })
    }
}
