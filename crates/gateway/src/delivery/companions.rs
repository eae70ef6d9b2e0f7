//! The pops whose replies are of no use to a client until other commands have been answered too.
//!
//! Many libraries give their caller either all the replies of a pipeline or its first error. The protocol does not mark
//! pipelines, so a pop's *companions* are all the commands that were unanswered together with it. Its receipt stays open
//! until their replies have left, and its items are in doubt if the node fails one of them or leaves it unanswered.

use std::collections::VecDeque;
use std::time::Duration;

use keyspace::errors::LEDGER_FULL;
use resp::Reply;

use super::popped::Popped;
use crate::shards::{Shards, Suspicion};

/// The rest of a long pipeline may arrive this long after the error of one of its first commands.
const REST_ARRIVES_WITHIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Companions {
    /// The pops that have been answered and may have unanswered companions, oldest first.
    waiting: VecDeque<(Duration, Popped)>,
    /// The receipts of so many of the first stay open even once their replies are confirmed.
    kept_open: usize,
    /// The companions of so many of the first have their replies, which end by this position of the output.
    answered: (usize, u64),
    /// The pops that have arrived by then are companions of a command that has failed.
    failed: Option<(Duration, Suspicion)>,
}

impl Companions {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Call this when the pop's reply goes to the output.
    #[inline]
    pub fn note_pop(&mut self, now: Duration, popped: Popped, shards: &mut Shards) {
        if let Some((_, suspicion)) = self.failed.filter(|&(until, _)| popped.sent <= until) {
            shards.get_mut(popped.shard).deliveries().suspect(popped.receipt, suspicion);
        }
        self.waiting.push_back((now, popped));
    }

    /// Some command has failed, or will get no reply.
    pub fn note_failure(&mut self, now: Duration, suspicion: Suspicion, shards: &mut Shards) {
        let earlier = self.failed.filter(|&(until, _)| now <= until).map(|(_, it)| it);
        self.failed =
            Some((now + REST_ARRIVES_WITHIN, earlier.unwrap_or(suspicion).max(suspicion)));
        self.suspect_waiting(suspicion, shards);
    }

    pub fn suspect_waiting(&mut self, suspicion: Suspicion, shards: &mut Shards) {
        for (_, Popped { shard, receipt, .. }) in &self.waiting {
            shards.get_mut(*shard).deliveries().suspect(*receipt, suspicion);
        }
        self.let_go(self.waiting.len(), shards);
    }

    /// The client has begun a new pipeline.
    #[inline]
    pub fn forget_failure(&mut self) {
        self.failed = None;
    }

    /// Call this before a reply is confirmed. Most pops have been released by then.
    pub fn keep_receipts_open(&mut self, shards: &mut Shards) {
        for (_, Popped { shard, receipt, .. }) in self.waiting.range(self.kept_open..) {
            shards.get_mut(*shard).deliveries().await_companions(*receipt, true);
        }
        self.kept_open = self.waiting.len();
    }

    /// Lets go of the pops that were answered before the oldest unanswered command arrived, once the replies so far have
    /// left. The output has been `produced` and `written` up to these positions.
    pub fn release(
        &mut self,
        oldest_unanswered: Option<Duration>,
        (produced, written): (u64, u64),
        shards: &mut Shards,
    ) {
        while self.answered.1 <= written {
            self.let_go(self.answered.0, shards);
            let is_done =
                |it: &(Duration, _)| oldest_unanswered.is_none_or(|arrived| it.0 < arrived);
            match self.waiting.partition_point(is_done) {
                0 => return,
                count => self.answered = (count, produced),
            }
        }
    }

    fn let_go(&mut self, count: usize, shards: &mut Shards) {
        self.answered = (0, 0);
        for (_, popped) in self.waiting.drain(..count) {
            if self.kept_open > 0 {
                self.kept_open -= 1;
                shards.get_mut(popped.shard).deliveries().await_companions(popped.receipt, false);
            }
        }
        if self.waiting.is_empty() {
            self.waiting.shrink_to(4);
        }
    }
}

/// What an error says of its command's companions. One that is the command's own answer, such as `WRONGTYPE`, says nothing.
#[cold]
pub fn suspicion_of(error: &[u8]) -> Option<Suspicion> {
    const FAILURES: [&str; 5] = [
        "TRYAGAIN",
        "UNKNOWN ",
        wire::WATCHED_REFUSAL,
        "EXECABORT Transaction not applied",
        wire::FORGOTTEN,
    ];
    let begins_with = |it: &str| error.starts_with(it.as_bytes());
    if matches!(&LEDGER_FULL, Reply::Error(text) if begins_with(text)) {
        // Open receipts alone can fill the ledger, and to put them in doubt for this would keep it full.
        None
    } else if begins_with("OOM ") {
        // Workers must be able to drain a full shard while the writes beside their pops are refused.
        Some(Suspicion::Weak)
    } else {
        let is_failure = FAILURES.into_iter().any(begins_with) || wire::is_over_limit(error);
        is_failure.then_some(Suspicion::Strong)
    }
}
