//! Reads that need more than the usual limit on work. They run on a snapshot, as [side work](crate::side_work).

use std::collections::VecDeque;

use bytes::Bytes;
use cluster::Database;
use keyspace::Reading;
use keyspace::errors::is_too_costly;
use level::Limits;
use order::Time;
use resp::{Protocol, Reply};
use wire::Op;

use crate::state::{CostlyCounts, State};

/// A read with all that it needs.
pub struct LongRead {
    pub(crate) snapshot: State,
    pub(crate) at: (Database, Time),
    pub(crate) op: Op,
    pub(crate) protocol: Protocol,
    pub(crate) salt: u64,
    pub(crate) most_work: usize,
}

pub struct LongAnswer {
    /// Its reply is nil in place of a large one, which takes as long to free as to encode.
    pub(crate) reading: Reading,
    pub(crate) encoded: Bytes,
}

impl LongRead {
    pub fn run(self) -> LongAnswer {
        let mut reading = self.snapshot.read_long(self.at, &self.op, self.salt, self.most_work);
        let mut encoded = Vec::new();
        reading.reply.encode(self.protocol, &mut encoded);
        if !matches!(reading.reply, Reply::Error(_) | Reply::NilArray) {
            reading.reply = Reply::Nil;
        }
        LongAnswer { reading, encoded: encoded.into() }
    }
}

/// Lets one long read run at a time, so they take at most one core. The caller keeps an `R` for the one that runs, and a `W` for each that waits.
pub(crate) struct LongReads<R, W> {
    unpolled: Option<Box<LongRead>>,
    running: Option<R>,
    waiting: VecDeque<W>,
    counts: CostlyCounts,
}

impl<R, W> Default for LongReads<R, W> {
    fn default() -> Self {
        let (waiting, counts) = Default::default();
        LongReads { unpolled: None, running: None, waiting, counts }
    }
}

impl<R, W> LongReads<R, W> {
    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    pub fn enqueue(&mut self, waiting: W) {
        self.counts.put_off += 1;
        self.waiting.push_back(waiting);
    }

    /// The oldest read that waits, unless another is running.
    pub fn dequeue(&mut self) -> Option<W> {
        self.waiting.pop_front_if(|_| self.running.is_none())
    }

    pub fn begin(&mut self, read: LongRead, running: R) {
        assert!(self.running.replace(running).is_none(), "one long read runs at a time");
        self.unpolled = Some(Box::new(read));
    }

    pub fn poll(&mut self) -> Option<Box<LongRead>> {
        self.unpolled.take()
    }

    pub fn finish(&mut self, answer: &LongAnswer, limits: Limits) -> R {
        let reading = &answer.reading;
        self.counts.long += u64::from(reading.work > limits.script_work());
        self.counts.refused += u64::from(is_too_costly(&reading.reply));
        self.running.take().expect("a long read was polled")
    }

    pub fn len(&self) -> usize {
        self.waiting.len() + usize::from(self.is_busy())
    }

    pub fn counts(&self) -> CostlyCounts {
        self.counts
    }
}
