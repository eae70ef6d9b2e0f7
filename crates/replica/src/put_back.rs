//! A replica whose files have been put back after a restore ends its holds and intents by the verdicts that were kept for it.
//!
//! It serves only once those are in the log. Until then a held key would show its old value, or lend it, and the shards
//! that have forgotten their decisions would be asked for them. No gateway can use it yet, so it writes a batch of its own.
//!
//! A replica that lacks the verdicts, as with an empty disk, waits for the peers that have them.

use std::time::Duration;

use order::{Now, Time};
use wire::{Batch, Submit, fingerprint_of_slot};

use crate::Replica;
use crate::state::{KeptVerdicts, Verdicts};

/// A batch takes no more steps once it has this size.
const BATCH_BYTES: usize = 1 << 20;
/// Another batch follows after this long, with all that is still open. A step that comes twice does nothing.
const INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct PutBack {
    verdicts: Verdicts,
    /// A state from after this time has all that the shard had logged before it stopped.
    began: Option<Time>,
    next_batch: Duration,
}

impl Replica {
    /// Call it before the first turn.
    pub fn go_by(&mut self, kept: &KeptVerdicts) {
        let verdicts = kept.open();
        self.put_back = (!self.order.is_log_only()).then_some(PutBack {
            verdicts,
            began: None,
            next_batch: Duration::ZERO,
        });
        self.order.set_owes_entries(self.put_back.is_some());
    }

    /// Whether it still needs what [`Replica::go_by`] has given it.
    pub fn needs_kept_verdicts(&self) -> bool {
        self.put_back.is_some()
    }

    /// Whether it or a peer has yet to log such verdicts. A peer that is put back beside a serving replica has none that count.
    pub(crate) fn awaits_kept_verdicts(&self) -> bool {
        self.needs_kept_verdicts() || !self.status.serving && self.order.peer_owes_entries()
    }

    pub(crate) fn log_kept_verdicts(&mut self, now: Now) {
        let may_write = self.term.is_some() && self.map_sync.may_serve();
        let Some(own) = self.put_back.as_mut().filter(|_| may_write) else { return };
        let clock = self.order.clock(now);
        if self.state.tables.stamp <= *own.began.get_or_insert(clock) {
            return self.intake.request_envelope_after(now, INTERVAL / 10);
        }
        let steps = own.verdicts.steps(&self.state);
        if steps.is_empty() {
            self.put_back = None;
            self.order.set_owes_entries(false);
        } else if now.mono >= own.next_batch {
            own.next_batch = now.mono + INTERVAL;
            let (mut ops, mut keys) = (Vec::new(), Vec::new());
            for (step, slots) in steps {
                if ops.len() < BATCH_BYTES {
                    wire::push_op(&mut ops, &step.into_op());
                    keys.extend(slots.into_iter().map(fingerprint_of_slot));
                }
            }
            let batch = Batch {
                session: clock.nanos() << 3 | self.config.lane as u64,
                node: "(undo-restore)".into(),
                seq: 1,
                born: clock,
                deadline: clock + wire::ERRAND_LIFE,
                ops: ops.into(),
                keys,
                ..Batch::default()
            };
            self.intake.push(now, Submit { batch, ..Submit::default() }, &mut self.order);
        }
    }
}
