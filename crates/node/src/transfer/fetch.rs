//! Copies a peer's state into memory, carrying on from whatever earlier attempts brought.

use std::io::BufReader;
use std::time::{Duration, Instant};

use anyhow::Context;
use cluster::{ALL_SLOTS, Lane};
use monitor::report::Transfer;
use replica::Snapshot;
use replica::transfer::{Piece, Receiver};
use tracing::{error, info};

use super::message::{self, Ask, Changes};
use super::stripes;
use crate::storage::{Host, Remote, Stream};

const REPORT_EVERY: Duration = Duration::from_millis(100);
const FIRST_LOG_AFTER: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Fetcher {
    host: Host,
    /// The slots that an interrupted transfer had already received.
    partial: Option<Receiver>,
}

pub(crate) struct Fetched {
    pub snapshot: Snapshot,
    pub progress: Transfer,
    /// While this is open, the peer keeps the envelopes that follow the snapshot.
    _link: Box<dyn Stream>,
}

impl Fetcher {
    pub fn new(host: Host) -> Fetcher {
        Fetcher { host, partial: None }
    }

    /// Drops what an interrupted transfer left. Call it once the replica has caught up from the
    /// log, or that would keep ever older data in memory.
    pub fn forget_partial(&mut self) {
        self.partial = None;
    }

    /// Copies the state of the replica of `lane`. If the envelopes that follow that state are gone
    /// when the copy ends, it copies again. The second copy brings only what changed meanwhile, and
    /// the peer keeps more envelopes during it.
    pub fn fetch(&mut self, lane: Lane) -> anyhow::Result<Fetched> {
        let from = self.host.names[lane].clone();
        let failure = || format!("cannot copy the state of {from}");
        info!(
            from,
            resumed = self.partial.is_some(),
            "too far behind for the log: copying a peer's state"
        );
        let striped_bytes = self.fill_if_empty(lane).with_context(failure)?;
        let mut fetched = self.receive(lane, false).with_context(failure)?;
        let cut = fetched.snapshot.cut.clone();
        if !self.host.remote.call(move |turn| turn.replica.order().can_follow(&cut))? {
            let bytes = fetched.progress.bytes;
            info!(from, bytes, "the log moved on during the copy: copying what has changed");
            drop(fetched);
            fetched = self.receive(lane, true).with_context(failure)?;
            fetched.progress.bytes += bytes;
        }
        fetched.progress.bytes += striped_bytes;
        self.partial = None;
        Ok(fetched)
    }

    /// Gives an empty replica most of a large state, in [`stripes`]. Returns the bytes that came.
    fn fill_if_empty(&mut self, lane: Lane) -> anyhow::Result<u64> {
        let Host { remote, .. } = &self.host;
        let own = remote.call(|turn| turn.replica.snapshot())?;
        let is_empty = self.partial.is_none() && own.keyspace.key_count() == 0;
        if !(is_empty && stripes::are_worthwhile(&self.host, lane)?) {
            return Ok(0);
        }
        let receiver = self.partial.insert(Receiver::on_top_of(own));
        let (from, slots_total) = ("all peers".to_owned(), ALL_SLOTS as u32);
        let mut progress = Transfer { from, slots_total, ..Transfer::default() };
        let mut reporter = Reporter::new();
        stripes::fetch(&self.host, |stripe, received, bytes| {
            progress.slots_done += stripe.slots().len() as u32;
            progress.bytes += bytes;
            receiver.add_stripe(stripe, received);
            reporter.report(remote, &progress);
        });
        info!(bytes = progress.bytes, "copied stripes from all peers: copying what has changed");
        Ok(progress.bytes)
    }

    fn receive(&mut self, lane: Lane, is_repeat: bool) -> anyhow::Result<Fetched> {
        let Host { shard, remote, dial, names, .. } = &self.host;
        let own = remote.call(|turn| turn.replica.snapshot())?;
        let cut = Some(own.cut.clone());
        let receiver = self.partial.get_or_insert_with(|| Receiver::on_top_of(own));
        let mut link = dial(*shard, lane)?;
        let since = receiver.since().to_vec();
        message::ask(&mut link, Ask::Changes(Changes { cut, since, is_repeat }))?;
        let mut input = BufReader::with_capacity(64 << 10, link);
        let mut progress = Transfer {
            from: names[lane].clone(),
            slots_total: ALL_SLOTS as u32,
            ..Transfer::default()
        };
        let mut reporter = Reporter::new();
        loop {
            let piece = message::read_piece(&mut input)?;
            count(&mut progress, &piece);
            reporter.report(remote, &progress);
            match receiver.add(piece) {
                Ok(None) => {}
                Ok(Some(snapshot)) => {
                    return Ok(Fetched { snapshot, progress, _link: input.into_inner() });
                }
                Err(problem) => {
                    error!(from = progress.from, "{problem}; will copy everything afresh");
                    remote.post(|turn| turn.storage.status.digest_mismatches += 1);
                    *receiver = Receiver::empty();
                    return Err(problem.into());
                }
            }
        }
    }
}

fn count(progress: &mut Transfer, piece: &Piece) {
    progress.bytes += piece.encoded_len() as u64;
    if let Piece::Digest(digest) = piece {
        progress.slots_done = progress.slots_done.saturating_add(digest.slots);
    }
}

/// Shows progress in the status often, and in the log now and then.
struct Reporter {
    next_status: Instant,
    next_log: Instant,
}

impl Reporter {
    fn new() -> Reporter {
        Reporter { next_status: Instant::now(), next_log: Instant::now() + FIRST_LOG_AFTER }
    }

    fn report(&mut self, remote: &Remote, progress: &Transfer) {
        let now = Instant::now();
        let Transfer { from, slots_done, slots_total, bytes } = progress;
        if now >= self.next_log {
            info!(from, slots_done, slots_total, bytes, "still copying");
            self.next_log = now + LOG_EVERY;
        }
        if now >= self.next_status || slots_done == slots_total {
            let progress = progress.clone();
            remote.post(|turn| turn.storage.status.transfer = Some(progress));
            self.next_status = now + REPORT_EVERY;
        }
    }
}
