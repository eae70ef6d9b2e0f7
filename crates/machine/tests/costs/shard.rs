//! A shard whose envelopes are measured.

use std::time::Duration;

use bytes::Bytes;
use keyspace::{EventClasses, Keyspace, Level};
use prost::Message;
use resp::{Protocol, Reply};
use waybill_machine::state::{Arrival, Finding, Timing};
use waybill_machine::{Payload, State, Tables};
use wire::{Batch, Op, Outcome, Time, push_op};

use crate::SLACK;
use crate::cost::Cost;
use crate::shapes::Shape;

pub const LONG_WORK: u64 = 40_000_000;
pub const MOMENT: Duration = Duration::from_micros(1);

pub struct Shard {
    pub state: State,
    seq: u64,
    /// Absent while it is being filled, so that this runs up no debt.
    long_work: Option<u64>,
    pub replies: Vec<Reply>,
}

/// An envelope's real cost, and the work and bytes that it may be said to have paid for.
#[derive(Clone, Copy, Default)]
pub struct Bill {
    pub cost: Cost,
    pub work: usize,
    pub bytes: usize,
}

impl Shard {
    pub fn of(shape: Shape) -> Shard {
        let state = State::new(0..16384, Keyspace::new(0..16384), Tables::default());
        let mut shard = Shard { state, seq: 0, long_work: None, replies: Vec::new() };
        shard.apply(&[], Duration::from_secs(1_800_000_000), Some(0));
        for line in shape.setup() {
            shard.apply(&[Op::Command(shape.args(&line, &[]))], MOMENT, Some(0));
            assert!(!shard.replies.iter().any(Reply::is_error), "{line:.99}: {:?}", shard.replies);
        }
        if shape.many != "none" {
            shard.apply(&[Op::Notify(EventClasses::parse(b"KEA").unwrap().0)], MOMENT, Some(0));
        }
        shard.apply(&[], Duration::from_millis(400), Some(0));
        shard
    }

    /// It shares its data with this one, as a replica's state does with a snapshot or an undo log.
    pub fn fork(&self) -> Shard {
        let mut state = self.state.snapshot_for_reads();
        state.history.take();
        state.changed_keys.is_on = true;
        Shard { state, seq: self.seq, long_work: Some(LONG_WORK), replies: Vec::new() }
    }

    /// The earlier envelopes are settled as having come so many nanoseconds `late`.
    pub fn apply(&mut self, ops: &[Op], after: Duration, late: Option<i64>) -> Bill {
        let mut encoded = Vec::new();
        ops.iter().for_each(|op| push_op(&mut encoded, &op.encode(Protocol::Resp2)));
        let (last, sent, used) = (self.state.tables.stamp, encoded.len(), self.state.used_bytes());
        let received = self.state.tables.outcomes_after(0, 0).last().map_or(0, |it| it.number);
        self.seq += u64::from(sent > 0);
        let (time, seq, ops) = (last + after, self.seq, encoded.into());
        let batch =
            Batch { seq, ops, received, born: time, deadline: Time::MAX, ..Batch::default() };
        let arrival = |late| Arrival { through: last, late, last: late, ..Arrival::default() };
        let payload = Payload {
            batches: Vec::from_iter((sent > 0).then_some(batch)),
            timing: Some(Timing {
                finding: Finding { at: time, ..Finding::default() },
                arrivals: Vec::from_iter(late.map(arrival)),
            }),
            long_work: self.long_work,
            level: crate::setting("LEVEL", Level::OF_THIS_BUILD.0),
            ..Payload::default()
        };
        let payload = Bytes::from(payload.encode_to_vec());
        let before = self.state.stats();
        let cost = Cost::of(|| self.state.apply(time, payload.clone()));
        let outcomes = self.state.tables.outcomes_after(0, received).flat_map(|it| it.iter());
        let decode = |(_, outcome, bytes): (_, Outcome, Bytes)| match outcome {
            Outcome::Void => Some(Reply::error("VOID")),
            _ if bytes.len() > 8 << 20 => None,
            _ => Some(Reply::decode(&bytes).ok()??.0),
        };
        self.replies = outcomes.take(1).filter_map(decode).collect();
        // The history, the sweep and waking have bounds of their own. What else an envelope is charged stops nothing.
        let listed: usize = self.state.history.take().iter().map(|it| it.bytes()).sum();
        let after = self.state.stats();
        let ended = (after.expired - before.expired) as usize
            + 3 * before.waiters.saturating_sub(after.waiters);
        let free =
            sent + listed + 1000 * ended + if sent == 0 && late == Some(0) { SLACK } else { 0 };
        let swept = if after.expired > before.expired {
            self.state.level().limits().key_bytes()
        } else {
            0
        };
        let work = self.state.last_metered() + free + swept / 16;
        let stored = self.state.used_bytes().saturating_sub(used);
        Bill { cost, work, bytes: self.state.last_built() + stored + free }
    }

    /// The bills of a request, of the next checkpoint or digest, and of learning that its envelope came late.
    pub fn try_out(&self, op: Op) -> ([Bill; 3], Vec<Reply>) {
        let mut shard = self.fork();
        let request = shard.apply(&[op], MOMENT, None);
        let replies = std::mem::take(&mut shard.replies);
        let saving = Bill { cost: Cost::of(|| shard.state.tables.encode()), ..request };
        let settling = shard.apply(&[], MOMENT, Some(50_000_000));
        let (work, bytes) = (request.work + settling.work, request.bytes + settling.bytes);
        ([request, saving, Bill { work, bytes, ..settling }], replies)
    }
}
