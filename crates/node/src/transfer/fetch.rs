//! Brings a peer's state over transfer links, for a [`Fetch`].

use std::io::BufReader;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use cluster::{ALL_SLOTS, Lane, ShardId};
use host::storage::Fetch;
use monitor::report::Transfer;
use replica::Snapshot;
use replica::transfer::Piece;
use tracing::{error, info};

use super::message::{self, Ask};
use super::stripes;
use crate::storage::{Dial, Stream};

const REPORT_EVERY: Duration = Duration::from_millis(100);
const FIRST_LOG_AFTER: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(10);

/// The replicas from which a replica or a spare can copy a shard.
#[derive(Clone)]
pub(crate) struct Sources {
    pub shard: ShardId,
    /// The lane for which the copy is made. It is not asked.
    pub lane: Lane,
    /// The seat of each lane.
    pub names: Arc<[String]>,
    pub dial: Dial,
    pub tell: Arc<dyn Fn(Progress) + Send + Sync>,
}

pub(crate) enum Progress {
    Reached(Transfer),
    /// What came did not match its digest.
    Mismatch,
}

/// Returns the state of the peer, and the link. While that is open, the peer keeps the envelopes that
/// follow the state. The bytes that come are added to `bytes`.
pub(crate) fn fetch(
    sources: &Sources,
    fetch: &mut Fetch,
    bytes: &mut u64,
) -> anyhow::Result<(Snapshot, Box<dyn Stream>)> {
    let failure =
        |fetch: &Fetch| format!("cannot copy the state of {}", sources.names[fetch.lane()]);
    if fetch.is_empty()
        && let Some(size) =
            stripes::worthwhile_size(sources, fetch.lane()).context(failure(fetch))?
    {
        *bytes += fill_from_all(sources, fetch, size);
    }
    receive(sources, fetch, bytes).with_context(|| failure(fetch))
}

/// Gives an empty replica most of a large state, in [`stripes`]. Returns the bytes that came.
fn fill_from_all(sources: &Sources, fetch: &mut Fetch, size: u64) -> u64 {
    let (from, slots_total) = ("all peers".to_owned(), ALL_SLOTS as u32);
    let mut progress = Transfer { from, slots_total, ..Transfer::default() };
    let mut reporter = Reporter::new();
    let best = stripes::fetch(sources, size, fetch.lane(), |stripe, received, bytes| {
        progress.slots_done += stripe.slots().len() as u32;
        progress.bytes += bytes;
        fetch.add_stripe(stripe, received);
        reporter.report(&*sources.tell, &progress);
    });
    fetch.turn_to(best);
    let (bytes, from) = (progress.bytes, &sources.names[best]);
    info!(bytes, from, "copied stripes from all peers: copying what has changed");
    bytes
}

fn receive(
    Sources { shard, tell, dial, names, .. }: &Sources,
    fetch: &mut Fetch,
    bytes: &mut u64,
) -> anyhow::Result<(Snapshot, Box<dyn Stream>)> {
    let mut link = dial(*shard, fetch.lane())?;
    message::ask(&mut link, Ask::Changes(fetch.request()))?;
    let mut input = BufReader::with_capacity(64 << 10, link);
    let (from, slots_total) = (names[fetch.lane()].clone(), ALL_SLOTS as u32);
    let mut progress = Transfer { from, slots_total, ..Transfer::default() };
    let mut reporter = Reporter::new();
    loop {
        let piece = message::read_piece(&mut input)?;
        count(&mut progress, &piece);
        reporter.report(&**tell, &progress);
        let received = fetch.add(piece).inspect_err(|problem| {
            error!(from = progress.from, "{problem}; will copy everything afresh");
            tell(Progress::Mismatch);
        })?;
        if let Some(snapshot) = received {
            *bytes += progress.bytes;
            return Ok((snapshot, input.into_inner()));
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

    fn report(&mut self, tell: &dyn Fn(Progress), progress: &Transfer) {
        let now = Instant::now();
        let Transfer { from, slots_done, slots_total, bytes } = progress;
        if now >= self.next_log {
            info!(from, slots_done, slots_total, bytes, "still copying");
            self.next_log = now + LOG_EVERY;
        }
        if now >= self.next_status || slots_done == slots_total {
            tell(Progress::Reached(progress.clone()));
            self.next_status = now + REPORT_EVERY;
        }
    }
}
