//! Fills an empty replica from all its peers at once.
//!
//! One TCP connection carries a window in each round trip, and after a few losses that is some tens
//! of megabytes a second between continents. So a large state first comes in stripes of slots, over
//! several connections to each peer. The stripes are from different times, and serve only as the base
//! for an ordinary transfer, which brings what has changed since and checks every slot's digest.
//! A stripe that fails is left to that transfer.

use std::io::BufReader;
use std::ops::Range;
use std::sync::{Mutex, mpsc};
use std::thread;

use anyhow::Result;
use cluster::Lane;
use replica::Snapshot;
use replica::transfer::Receiver;
use tracing::info;

use super::message::{self, Ask, Stripe};
use crate::storage::Host;

/// One connection brings a smaller state in a second or two.
const LEAST_BYTES: u64 = 64 << 20;
const LINKS_TO_EACH_PEER: usize = 2;
/// Enough that a slow link holds up little at the end, and few enough that asking costs little.
const STRIPES: usize = 64;

/// Whether the peer's state is large enough to gain from stripes.
pub(super) fn are_worthwhile(host: &Host, lane: Lane) -> Result<bool> {
    let mut link = (host.dial)(host.shard, lane)?;
    message::ask(&mut link, Ask::Size(()))?;
    Ok(message::read_answer(&mut link)?.state_bytes >= LEAST_BYTES)
}

/// Calls `take` with each stripe that arrives whole, and with the bytes that it took.
pub(super) fn fetch(host: &Host, mut take: impl FnMut(Snapshot, u64)) {
    let (slots, width) = (host.slots.clone(), host.slots.len().div_ceil(STRIPES));
    let stripes = slots.clone().step_by(width).map(|it| it..slots.end.min(it + width as u16));
    let stripes = Mutex::new(stripes);
    let next = || stripes.lock().expect("no panic under the lock").next();
    let (sender, arrivals) = mpsc::channel();
    thread::scope(|scope| {
        let peers = (0..host.names.len()).map(Lane).filter(|&lane| lane != host.lane);
        for lane in peers.flat_map(|lane| [lane; LINKS_TO_EACH_PEER]) {
            let (sender, span) = (sender.clone(), tracing::Span::current());
            // With fewer threads, the others take more stripes.
            let _ = thread::Builder::new().spawn_scoped(scope, move || {
                if let Err(problem) = fetch_from(host, lane, next, &sender) {
                    let from = &host.names[lane];
                    span.in_scope(|| info!(from, "a link brings no more stripes: {problem:#}"));
                }
            });
        }
        drop(sender);
        arrivals.into_iter().for_each(|(stripe, bytes)| take(stripe, bytes));
    });
}

fn fetch_from(
    host: &Host,
    lane: Lane,
    next: impl Fn() -> Option<Range<u16>>,
    arrivals: &mpsc::Sender<(Snapshot, u64)>,
) -> Result<()> {
    let mut link = BufReader::with_capacity(64 << 10, (host.dial)(host.shard, lane)?);
    while let Some(slots) = next() {
        let stripe = Stripe { start: slots.start.into(), end: slots.end.into() };
        message::ask(link.get_mut(), Ask::Stripe(stripe))?;
        let (mut receiver, mut bytes) = (Receiver::empty(slots), 0);
        let stripe = loop {
            let piece = message::read_piece(&mut link)?;
            bytes += piece.encoded_len() as u64;
            if let Some(stripe) = receiver.add(piece)? {
                break stripe;
            }
        };
        arrivals.send((stripe, bytes)).expect("the receiver outlives this thread");
    }
    Ok(())
}
