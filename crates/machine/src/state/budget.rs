//! The limits that one envelope is applied under, and the work that it has done so far.
//!
//! A [`keyspace::Meter`] bounds one request. This bounds their sum: every replica applies an
//! envelope at about the same moment, and does nothing else meanwhile.

use keyspace::limits::WORK_MAX;

use crate::payload::{Payload, max_memory_behind};

/// Past this much work the rest of an envelope's ops are void, and their gateways send them again.
/// It is above the limit for one request, so that one request alone cannot delay others that way.
const ENVELOPE_WORK_MAX: usize = WORK_MAX + WORK_MAX / 8;

/// Past this much work, waking blocked pops and keeping the ledger wait for the next chores.
const DEFERRABLE_WORK_MAX: usize = WORK_MAX / 2;

/// Waking may always take this much, which is enough for a few hundred pops. Otherwise another
/// client's costly request would let a new pop pass those that wait.
const WAKING_RESERVE: usize = WORK_MAX / 32;

/// The work that an op may do without charge to the envelope: a fixed amount, and more for each of
/// its bytes. The size of an envelope already bounds that work, and a long series of ordinary
/// commands is thus never cut short.
const FREE_WORK: usize = 1500;
const FREE_WORK_PER_BYTE: usize = 4;

/// What an op may add to a shard that is over its memory limit. Moving an item to a new list,
/// setting an expiry or blocking takes a little, and workers must be able to drain the shard.
const ROOM_WHEN_FULL: usize = 4 << 10;

/// How far one op may take the state past the memory limit, beside what the op itself carries.
const OVERSHOOT: usize = 32 << 20;

/// The uncollected replies that a session may always have, however many other sessions have.
const OUTBOX_SHARE: usize = 16 << 20;

pub struct Budget {
    memory_limit: usize,
    outbox_limit: usize,
    work: usize,
    /// The part of `work` that woke blocked pops.
    waking: usize,
}

/// Which replies `WB.ONCE` has no room to remember.
#[derive(Clone, Copy, PartialEq)]
pub enum Shortage {
    LargeReplies,
    AllReplies,
}

impl Budget {
    pub fn new(payload: &Payload) -> Budget {
        Budget {
            memory_limit: payload.memory_limit.map_or(usize::MAX, |limit| limit as usize),
            outbox_limit: payload.outbox_limit.map_or(usize::MAX, |limit| limit as usize),
            work: 0,
            waking: 0,
        }
    }

    pub fn work(&self) -> usize {
        self.work
    }

    pub fn charge(&mut self, work: usize) {
        self.work += work;
    }

    /// Takes back the charges since [`Budget::work`] was this.
    pub fn refund_to(&mut self, work: usize) {
        self.work = work;
    }

    #[inline]
    pub fn charge_op(&mut self, work: usize, op_bytes: usize) {
        self.work += work.saturating_sub(FREE_WORK + FREE_WORK_PER_BYTE * op_bytes);
    }

    #[inline]
    pub fn is_spent(&self) -> bool {
        self.work > ENVELOPE_WORK_MAX
    }

    /// Whether to go on with work that could as well be done later.
    pub fn has_time_to_spare(&self) -> bool {
        self.work < DEFERRABLE_WORK_MAX
    }

    pub fn may_wake(&self) -> bool {
        self.has_time_to_spare() || self.waking < WAKING_RESERVE
    }

    /// The charges since [`Budget::work`] was this were for waking.
    pub fn note_waking_since(&mut self, work: usize) {
        self.waking += self.work - work;
    }

    #[inline]
    pub fn is_full(&self, used_bytes: usize) -> bool {
        used_bytes > self.memory_limit
    }

    /// A move stops here, short of `max_memory`, so that its copy gets no write of the taker refused.
    pub fn is_nearly_full(&self, used_bytes: usize) -> bool {
        used_bytes > max_memory_behind(self.memory_limit) / 16 * 15
    }

    /// The bytes that an op may add to the state.
    #[inline]
    pub fn room(&self, used_bytes: usize, op_bytes: usize) -> usize {
        match self.memory_limit.checked_sub(used_bytes) {
            Some(free) => free.saturating_add(OVERSHOOT + op_bytes),
            None => ROOM_WHEN_FULL,
        }
    }

    /// What `WB.ONCE` has no room for, given the bytes of the state, of its records and of its
    /// large replies. It can always use an eighth of the memory limit, so that workers can still
    /// drain a full shard. Its large replies never get more than half, so that they cannot fill an
    /// empty one.
    pub fn once_shortage(&self, used: usize, once: usize, large: usize) -> Option<Shortage> {
        if self.is_full(used) && once > self.memory_limit / 8 {
            Some(Shortage::AllReplies)
        } else if large > self.memory_limit / 2 {
            Some(Shortage::LargeReplies)
        } else {
            None
        }
    }

    /// Whether a session with `own` bytes of uncollected replies must collect some before it gets
    /// more. `total` counts those of all sessions.
    pub fn is_outbox_full(&self, own: usize, total: impl FnOnce() -> usize) -> bool {
        own > self.outbox_limit || own > OUTBOX_SHARE && total() > self.outbox_limit
    }
}
