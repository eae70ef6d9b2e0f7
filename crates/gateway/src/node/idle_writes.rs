//! Guesses which writes will change nothing, so that they are first tried as reads.
//!
//! A wrong guess costs a read before the commit, so a write is tried only if its like has lately changed nothing. A queue
//! that is giving out jobs is never tried: its pollers would spin, and each job would wait one more commit for its pop.
//! See journal/idle-writes.md.

use std::time::Duration;

use wire::Op;

use crate::pipeline::plan::{Plan, WriteKind};
use crate::timing::ANSWER_WITHIN;

const RECORDS: usize = 1024;

/// After one idle write, so many of its like are tried in vain before the tries stop.
const CREDIT: u8 = 4;

/// No reply shows that a script has changed nothing. So its 2nd, 3rd, 5th, 9th … call is tried, and then one in so many.
const SCRIPT_TRIED_ONE_IN: u32 = 1024;

/// What is known of the pops from one key, of one script, or of all the other writes that may be idle.
#[derive(Clone, Copy, Default)]
struct Record {
    name: u32,
    credit: u8,
    /// How many have changed something, or may have.
    changes: u32,
    not_before: Duration,
}

pub struct IdleWrites(Box<[Record]>);

impl Default for IdleWrites {
    fn default() -> IdleWrites {
        IdleWrites(vec![Record::default(); RECORDS].into())
    }
}

impl IdleWrites {
    #[inline]
    pub fn is_likely(&self, now: Duration, plan: &Plan) -> bool {
        let Some(name) = name_of(plan) else { return false };
        let Record { name: known, credit, changes, not_before } = self.0[name as usize % RECORDS];
        let is_sampled =
            || changes.is_power_of_two() || changes.is_multiple_of(SCRIPT_TRIED_ONE_IN);
        known == name && now >= not_before && (credit > 0 || plan.runs_script() && is_sampled())
    }

    #[inline]
    pub fn note(&mut self, now: Duration, plan: &Plan, reply: &[u8], was_read: bool) {
        let Some(name) = name_of(plan) else { return };
        let record = &mut self.0[name as usize % RECORDS];
        if record.name != name {
            *record = Record { name, ..Record::default() };
        }
        let is_nothing =
            matches!(reply, [b'_', ..] | [_, b'-', b'1', _, _] | [b':' | b'*' | b'~', b'0', ..]);
        if was_read || is_nothing && !plan.runs_script() {
            record.credit = CREDIT;
        } else if plan.takes() {
            (record.credit, record.not_before) = (0, now + ANSWER_WITHIN);
        } else {
            record.credit = record.credit.saturating_sub(1);
            record.changes = record.changes.wrapping_add(1);
        }
    }
}

/// Absent if the command is never tried.
#[inline]
fn name_of(plan: &Plan) -> Option<u32> {
    let Plan { change: Some(change), setup: None, finish: None, .. } = plan else { return None };
    match change.kind {
        _ if plan.is_once() => None,
        WriteKind::Pop if change.may_be_idle => change.keys.first().copied(),
        WriteKind::Script => match plan.decode()? {
            Op::Command(args) => Some(wire::fingerprint(&args[1])),
            _ => None,
        },
        _ => change.may_be_idle.then_some(1),
    }
}
