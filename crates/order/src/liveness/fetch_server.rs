//! Serves peers' fetches in small chunks, in turn and at a limited rate.

use std::time::Duration;

use bytes::Bytes;

use super::view::View;
use crate::envelope::Envelope;
use crate::message::{Chunk, Fetch};
use crate::pieces::Piece;
use crate::record::Position;
use crate::safety::lane::Lane;
use crate::{Config, Rule};

/// The most that is sent of a lane unasked. The receiver fetches the rest.
const UNASKED_BYTES: u64 = 16 << 20;
/// The most bytes served in one fetch to a peer that does not hear me directly. Messages to such a
/// peer are relayed by all the others, and would fill every link. The peer can fetch the rest from
/// a replica that it does hear.
const DETOUR_BYTES: u64 = 256 << 10;
/// Sending may run this far ahead of its pace, since timers are coarse.
const PACE_BURST: Duration = Duration::from_millis(2);

/// One message's worth of a fetch.
pub(crate) struct Delivery {
    pub to: usize,
    pub chunk: Chunk,
    pub records: Vec<Bytes>,
}

#[derive(Default)]
pub(crate) struct FetchServer {
    /// The fetches being served: the peer that asked, and the part that remains to be sent.
    serving: Vec<(usize, Fetch)>,
    /// When everything sent so far would have left, at the configured pace.
    busy_until: Duration,
}

impl FetchServer {
    /// Serves `fetch`, in place of the peer's earlier fetch of that lane. What it is being sent unasked
    /// goes on, if that lies well beyond.
    pub fn serve(&mut self, peer: usize, fetch: Fetch) {
        let goes_on = |earlier: &Fetch| earlier.id == 0 && fetch.until < earlier.after;
        self.serving.retain(|(other, it)| (*other, it.lane) != (peer, fetch.lane) || goes_on(it));
        self.serving.push((peer, fetch));
    }

    /// Sends `peer` part of a lane as if it had asked for that.
    pub fn send_unasked(&mut self, peer: usize, lane: usize, after: Position, until: Position) {
        let lane = lane as u32;
        // The peer can assemble one stream that it has fetched and one that it has not, but no more.
        let leads_here =
            |fetch: &Fetch| fetch.lane == lane && (fetch.id == 0 || fetch.until >= after);
        match self.serving.iter_mut().find(|(other, fetch)| *other == peer && leads_here(fetch)) {
            Some((_, fetch)) => {
                fetch.until = fetch.until.max(until);
                fetch.bytes = fetch.bytes.max(UNASKED_BYTES);
            }
            None => {
                let fetch = Fetch { lane, id: 0, after, until, bytes: UNASKED_BYTES, resume: None };
                self.serving.push((peer, fetch));
            }
        }
    }

    /// Sends the other replicas, unasked, what they seem to lack of a lane that is being sealed.
    /// They may accept the seal only once they hold it, and asking would take another RTT.
    pub fn share_tail(&mut self, view: &View, lane: usize, until: Position) {
        for peer in view.config.others().filter(|&peer| peer != lane) {
            let after = view.gossip[peer].ranges[lane].held;
            if after.term == until.term && after < until && view.is_present(peer) {
                self.send_unasked(peer, lane, after, until);
            }
        }
    }

    /// When the next chunk may leave, if there is one.
    pub fn next_due(&self) -> Option<Duration> {
        (!self.serving.is_empty()).then(|| self.busy_until.saturating_sub(PACE_BURST))
    }

    /// The next chunk, if one is due.
    pub fn poll(&mut self, view: &View) -> Option<Delivery> {
        let (now, config) = (view.now.mono, view.config);
        self.next_due().filter(|&due| due <= now)?;
        let (to, mut fetch) = self.serving.remove(0);
        if view.gossip[to].is_deaf_to(config.me) {
            fetch.bytes = fetch.bytes.min(DETOUR_BYTES);
        }
        let (chunk, records) = take_chunk(&view.lanes[fetch.lane as usize], &mut fetch, config);
        if !chunk.last {
            self.serving.push((to, fetch));
        }
        let whole: u64 = records.iter().map(|record| record.len() as u64).sum();
        let bytes = whole + chunk.piece.as_ref().map_or(0, Piece::len);
        let cost = Duration::from_secs(bytes).as_nanos() / config.fetch_bytes_per_second as u128;
        self.busy_until = self.busy_until.max(now) + Duration::from_nanos(cost as u64);
        Some(Delivery { to, chunk, records })
    }
}

/// Takes the next chunk off the front of `fetch`: some whole envelopes, or a piece of a large one.
fn take_chunk(lane: &Lane, fetch: &mut Fetch, config: &Config) -> (Chunk, Vec<Bytes>) {
    let seals = lane.seals_from(fetch.after.term).collect();
    let until = fetch.until;
    let mut wanted = lane.after(fetch.after).take_while(|it| it.position() <= until).peekable();
    let chunk_bytes = config.chunk_bytes;
    let is_large = |it: &Envelope| it.record.len() > chunk_bytes && Rule::Pieces.is_kept();
    let (mut records, mut bytes) = (Vec::new(), 0);
    let limit = (chunk_bytes as u64).min(fetch.bytes.max(1));
    while let Some(envelope) = wanted.next_if(|it| bytes < limit && !is_large(it)) {
        bytes += envelope.record.len() as u64;
        fetch.after = envelope.position();
        records.push(envelope.record.clone());
    }
    let large = wanted.peek().filter(|_| records.is_empty());
    let piece = large.map(|envelope| Piece::cut(envelope, fetch.resume, chunk_bytes));
    if let Some(piece) = &piece {
        bytes += piece.len();
        fetch.resume = piece.next();
        if fetch.resume.is_none() {
            fetch.after = piece.position();
            wanted.next();
        }
    }
    fetch.bytes = fetch.bytes.saturating_sub(bytes);
    let last = fetch.bytes == 0 || wanted.peek().is_none();
    (Chunk { lane: fetch.lane, id: fetch.id, seals, last, piece }, records)
}
