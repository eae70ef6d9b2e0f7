//! Fills an empty replica from all its peers at once.
//!
//! One TCP connection carries a window in each round trip, and after a few losses that is some tens
//! of megabytes a second between continents. So a large state first comes in stripes of slots, over
//! several connections to each peer. The stripes are from different times, and serve only as the base
//! for an ordinary transfer, which brings what has changed since and checks every slot's digest.
//! A stripe that fails is left to that transfer.

use std::io::BufReader;
use std::sync::{Mutex, mpsc};
use std::thread;

use anyhow::Result;
use cluster::Lane;
use replica::Snapshot;
use replica::transfer::{Receiver, Stripe};
use tracing::info;

use super::message::{self, Ask};
use crate::storage::Host;

/// One connection brings a smaller state in a second or two.
const LEAST_BYTES: u64 = 64 << 20;
const LINKS_TO_EACH_PEER: usize = 2;
/// Enough that a slow link holds up little at the end, and few enough that asking costs little.
const STRIPES: u32 = 64;

/// Whether the peer's state is large enough to gain from stripes.
pub(super) fn are_worthwhile(host: &Host, lane: Lane) -> Result<bool> {
    let mut link = (host.dial)(host.shard, lane)?;
    message::ask(&mut link, Ask::Size(()))?;
    Ok(message::read_answer(&mut link)?.state_bytes >= LEAST_BYTES)
}

/// Calls `take` with each stripe that arrives whole, and with the bytes that it took.
pub(super) fn fetch(host: &Host, mut take: impl FnMut(Stripe, Snapshot, u64)) {
    let stripes = Mutex::new((0..STRIPES).map(|first| Stripe { first, step: STRIPES }));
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
        arrivals.into_iter().for_each(|(stripe, received, bytes)| take(stripe, received, bytes));
    });
}

fn fetch_from(
    host: &Host,
    lane: Lane,
    next: impl Fn() -> Option<Stripe>,
    arrivals: &mpsc::Sender<(Stripe, Snapshot, u64)>,
) -> Result<()> {
    let mut link = BufReader::with_capacity(64 << 10, (host.dial)(host.shard, lane)?);
    while let Some(stripe) = next() {
        message::ask(link.get_mut(), Ask::Stripe(stripe))?;
        let (mut receiver, mut bytes) = (Receiver::of_stripe(stripe), 0);
        let received = loop {
            let piece = message::read_piece(&mut link)?;
            bytes += piece.encoded_len() as u64;
            if let Some(received) = receiver.add(piece)? {
                break received;
            }
        };
        arrivals.send((stripe, received, bytes)).expect("the receiver outlives this thread");
    }
    Ok(())
}
