//! Fills an empty replica from all its peers at once.
//!
//! One TCP connection carries a window in each round trip, and after a few losses that is some tens
//! of megabytes a second between continents. So a large state first comes in stripes of slots, over
//! several connections to each peer. The stripes are from different times, and serve only as the base
//! for an ordinary transfer, which brings what has changed since and checks every slot's digest.
//! A stripe that no peer brings is left to that transfer.

use std::io::{self, BufReader, Read};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::Result;
use cluster::Lane;
use replica::Snapshot;
use replica::transfer::{Receiver, Stripe};
use tracing::info;

use super::Sources;
use super::message::{self, Ask, Request};
use super::race::Race;
use crate::storage::Stream;

/// One connection brings a smaller state in the round trips that stripes would add.
const LEAST_BYTES: u64 = 8 << 20;
const LINKS_TO_EACH_PEER: usize = 2;
/// Asking for a stripe takes a round trip, so a state is cut into no smaller ones than this.
const LEAST_STRIPE_BYTES: u64 = 1 << 20;
const STRIPES_MAX: u64 = 64;

/// The size of the peer's state, if that is large enough to gain from stripes.
pub(super) fn worthwhile_size(sources: &Sources, lane: Lane) -> Result<Option<u64>> {
    let mut link = (sources.dial)(sources.shard, lane)?;
    message::ask(&mut link, Ask::Size(()))?;
    Ok(Some(message::read_answer(&mut link)?.state_bytes).filter(|&it| it >= LEAST_BYTES))
}

/// Calls `take` with each stripe of a state of about `size`, and with the bytes that it took. Returns
/// the peer to ask for the rest, which is `preferred` unless that has proved slow.
pub(super) fn fetch(
    sources: &Sources,
    size: u64,
    preferred: Lane,
    mut take: impl FnMut(Stripe, Snapshot, u64),
) -> Lane {
    let stripes = (size / LEAST_STRIPE_BYTES).min(STRIPES_MAX) as usize;
    let peers = (0..sources.names.len()).map(Lane).filter(|&lane| lane != sources.lane);
    let lanes = Vec::from_iter(peers.flat_map(|lane| [lane; LINKS_TO_EACH_PEER]));
    let race = Mutex::new(Race::new(stripes, &lanes));
    let (step, began) = (stripes as u32, Instant::now());
    let shared = Arc::new(Shared { sources: sources.clone(), size, step, began, race });
    let (sender, arrivals) = mpsc::channel();
    for (index, lane) in lanes.into_iter().enumerate() {
        let worker = Worker { shared: shared.clone(), index, lane, arrivals: sender.clone() };
        let span = tracing::Span::current();
        // With fewer threads, the others take more stripes. None is joined, since its peer may be slow.
        let _ = thread::Builder::new().spawn(move || span.in_scope(|| worker.run()));
    }
    drop(sender);
    arrivals
        .into_iter()
        .take(stripes)
        .for_each(|(stripe, state, bytes)| take(stripe, state, bytes));
    shared.race().best_peer(preferred)
}

struct Shared {
    sources: Sources,
    size: u64,
    step: u32,
    began: Instant,
    race: Mutex<Race>,
}

impl Shared {
    fn race(&self) -> MutexGuard<'_, Race> {
        self.race.lock().expect("no panic under the lock")
    }
}

/// The thread of one link of the [`Race`].
struct Worker {
    shared: Arc<Shared>,
    index: usize,
    lane: Lane,
    arrivals: mpsc::Sender<(Stripe, Snapshot, u64)>,
}

impl Worker {
    fn run(self) {
        if let Err(problem) = self.bring_stripes() {
            self.shared.race().release(self.index);
            let from = &self.shared.sources.names[self.lane];
            info!(from, "a link brings no more stripes: {problem:#}");
        }
    }

    fn bring_stripes(&self) -> Result<()> {
        let Shared { sources, step, began, .. } = &*self.shared;
        let mut idle = None;
        loop {
            let Some(first) = self.shared.race().assign(began.elapsed(), self.index) else {
                return Ok(());
            };
            let stream = match idle.take() {
                Some(stream) => stream,
                None => {
                    BufReader::with_capacity(64 << 10, (sources.dial)(sources.shard, self.lane)?)
                }
            };
            let mut link = Watched { stream, worker: self, is_unwanted: false, bytes: 0 };
            let stripe = Stripe { first: first as u32, step: *step };
            match self.bring(&mut link, stripe) {
                Ok((state, bytes)) => {
                    if self.shared.race().finish(self.index) {
                        // That fails only if the caller has panicked.
                        let _ = self.arrivals.send((stripe, state, bytes));
                    }
                    idle = Some(link.stream);
                }
                // Only hanging up stops the sender.
                Err(_) if link.is_unwanted => {}
                Err(problem) => return Err(problem),
            }
        }
    }

    fn bring(&self, link: &mut Watched, stripe: Stripe) -> Result<(Snapshot, u64)> {
        let request = Request {
            ask: Some(Ask::Stripe(stripe)),
            least_bytes: self.shared.size / 2,
            takes_packed: true,
        };
        message::write(link.stream.get_mut(), &request)?;
        link.stream.get_mut().flush()?;
        let mut receiver = Receiver::of_stripe(stripe);
        loop {
            let piece = message::read_piece(link)?;
            if let Some(state) = receiver.add(piece)? {
                return Ok((state, link.bytes));
            }
        }
    }
}

/// A link that reports its progress to the race, and fails once its stripe is no longer wanted.
struct Watched<'a> {
    stream: BufReader<Box<dyn Stream>>,
    worker: &'a Worker,
    is_unwanted: bool,
    bytes: u64,
}

impl Read for Watched<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (count, Worker { shared, index, .. }) = (self.stream.read(buffer)?, self.worker);
        self.bytes += count as u64;
        self.is_unwanted = !shared.race().note_bytes(shared.began.elapsed(), *index, count);
        if self.is_unwanted { Err(io::Error::other("another link has it")) } else { Ok(count) }
    }
}
