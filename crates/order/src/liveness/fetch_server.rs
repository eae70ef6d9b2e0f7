//! Serves peers' fetches in small chunks, in turn and at a limited rate.
//!
//! A peer that is catching up would take all that the links and the CPU can give, just when the shard has no
//! replica to spare. By the time that commits showed that, seconds of it would be queued ahead of them. So it is
//! served in proportion to what the shard writes, for which the machine is sized, unless commits wait for it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::spare_room::{SpareRoom, paced};
use super::view::View;
use crate::envelope::Envelope;
use crate::message::{Chunk, Fetch};
use crate::pieces::Piece;
use crate::record::Position;
use crate::safety::lane::Lane;
use crate::safety::log_only::Volume;
use crate::{Config, Rule};

/// The most that is sent of a lane unasked. The receiver fetches the rest.
const UNASKED_BYTES: u64 = 16 << 20;
/// The most bytes served in one fetch to a peer that does not hear me directly. Messages to such a
/// peer are relayed by all the others, and would fill every link. The peer can fetch the rest from
/// a replica that it does hear.
const DETOUR_BYTES: u64 = 256 << 10;
/// Sending may run this far ahead of its pace, since timers are coarse.
const PACE_BURST: Duration = Duration::from_millis(2);

/// Each peer sends a replica that is catching up so many times what the shard has written in a second,
/// while commits are in time and while they are late, if its links have [room to spare](super::spare_room).
const SPEED: f64 = 1.5;
const SPEED_WHILE_LATE: f64 = 0.5;
/// Writes can fill any link, so it is sent this much even without room. That ends once the queue
/// is so long that gateways would leave this replica.
const SPEED_WHILE_FULL: f64 = 0.2;
const SPEED_WHILE_OVERFULL: f64 = 0.05;
const OVERFULL_FROM: Duration = Duration::from_millis(130);
/// Commits are late while this replica applies so far behind the clock.
const LATE_FROM: Duration = Duration::from_millis(30);
/// Full links make the other replicas seem silent or behind, and full speed would fill them more. So a
/// majority needs the one that is catching up only once another has been silent for so long, or is so far behind.
const LATE_FOR_MAX: Duration = Duration::from_millis(400);
const LAG_MAX: Duration = Duration::from_secs(2);
/// A shard counts as writing at least this much.
const WRITTEN_BYTES_PER_SECOND_MIN: f64 = 8e6;

/// A volume that has been read back stays in memory for this long after its last chunk.
const VOLUME_LINGERS: Duration = Duration::from_secs(2);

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
    /// The same for what has been sent to peers that are catching up, at their pace.
    catch_up_until: Duration,
    /// The same at the pace that needs no room.
    owed_at: Duration,
    spare_room: SpareRoom,
    /// The volumes that have been read back, by number, and when each was last of use.
    volumes: BTreeMap<u64, (Volume, Duration)>,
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
    /// One that is far behind must ask, since all that it lacks would fill my links and get my own lane sealed too.
    pub fn share_tail(&mut self, view: &View, lane: usize, until: Position) {
        for peer in view.config.others().filter(|&peer| peer != lane) {
            let after = view.gossip[peer].ranges[lane].held;
            if after.term == until.term && after < until && view.keeps_up(peer) {
                self.send_unasked(peer, lane, after, until);
            }
        }
    }

    /// When the next chunk may leave, if there is one.
    pub fn next_due(&self, view: &View) -> Option<Duration> {
        self.serving.iter().map(|it| self.due(view, it)).min()
    }

    /// A volume that some fetch waits for.
    pub fn wanted_volume(&self, view: &View) -> Option<u64> {
        self.serving.iter().find_map(|(_, fetch)| self.volume_awaited_by(view, fetch))
    }

    pub fn note_volume(&mut self, now: Duration, number: u64, volume: Volume) {
        self.volumes.insert(number, (volume, now));
    }

    fn volume_awaited_by(&self, view: &View, fetch: &Fetch) -> Option<u64> {
        volume_for(view, fetch).filter(|number| !self.volumes.contains_key(number))
    }

    fn due(&self, view: &View, (peer, fetch): &(usize, Fetch)) -> Duration {
        if self.volume_awaited_by(view, fetch).is_some() {
            return Duration::MAX;
        }
        let is_paced = self.is_catching_up(view, *peer, fetch);
        let has_room_at = self.spare_room.free_at().min(self.owed_at);
        let paced_until =
            if is_paced { self.catch_up_until.max(has_room_at) } else { Duration::ZERO };
        self.busy_until.max(paced_until).saturating_sub(PACE_BURST)
    }

    /// Whether the fetch is of a peer that is far behind or returning, and without which the shard goes on.
    fn is_catching_up(&self, view: &View, peer: usize, fetch: &Fetch) -> bool {
        fetch.id != 0
            && (!view.keeps_up(peer) || self.spare_room.is_returning(view, peer))
            && goes_on_without(view, peer)
    }

    pub fn review(&mut self, view: &View) {
        self.spare_room.review(view, || written_rate(view));
    }

    /// Whether the answer to a detoured read may be sent now. Only the return of a peer makes those wait.
    pub fn has_room_for_detours(&self, view: &View) -> bool {
        self.spare_room.free_at() <= view.now.mono || !self.spare_room.has_returning_peer(view)
    }

    pub fn note_detoured_read(&mut self, view: &View, bytes: u64) {
        self.spare_room.spend(view, bytes);
    }

    /// The next chunk, if one is due.
    pub fn poll(&mut self, view: &View) -> Option<Delivery> {
        let (now, config) = (view.now.mono, view.config);
        self.volumes.retain(|_, (_, used)| now < *used + VOLUME_LINGERS);
        let next = self.serving.iter().position(|it| self.due(view, it) <= now)?;
        let (to, mut fetch) = self.serving.remove(next);
        if view.gossip[to].is_deaf_to(config.me) {
            fetch.bytes = fetch.bytes.min(DETOUR_BYTES);
        }
        let (index, after) = (fetch.lane as usize, fetch.after);
        let (chunk, records) =
            match volume_for(view, &fetch).and_then(|it| self.volumes.get_mut(&it)) {
                Some((Volume { envelopes, seals }, used)) => {
                    *used = now;
                    let first = envelopes[index].partition_point(|it| it.position() <= after);
                    take_chunk(
                        seals[index].clone(),
                        envelopes[index][first..].iter(),
                        &mut fetch,
                        config,
                    )
                }
                None => {
                    let lane = &view.lanes[index];
                    take_chunk(
                        lane.seals_from(after.term).collect(),
                        lane.after(after),
                        &mut fetch,
                        config,
                    )
                }
            };
        if !chunk.last {
            self.serving.push((to, fetch));
        }
        let whole: u64 = records.iter().map(|record| record.len() as u64).sum();
        let bytes = whole + chunk.piece.as_ref().map_or(0, Piece::len);
        let cost = Duration::from_secs(bytes).as_nanos() / config.fetch_bytes_per_second as u128;
        self.busy_until = self.busy_until.max(now) + Duration::from_nanos(cost as u64);
        if self.is_catching_up(view, to, &fetch) {
            let as_written = Duration::from_secs(bytes).div_f64(written_rate(view));
            self.catch_up_until = paced(view, self.catch_up_until, as_written.div_f64(speed(view)));
            self.owed_at = now + as_written.div_f64(least_speed(view));
            self.spare_room.spend(view, bytes);
        }
        Some(Delivery { to, chunk, records })
    }
}

fn goes_on_without(view: &View, peer: usize) -> bool {
    let goes_on = |&other: &usize| {
        let link = &view.links[other];
        let is_only_late = !link.is_closed()
            && link.heard_within(view.now.mono, LATE_FOR_MAX)
            && view.gossip[other].applied + LAG_MAX >= view.progress.applied_time;
        other != peer && (view.keeps_up(other) || is_only_late)
    };
    1 + view.config.others().filter(goes_on).count() >= view.config.majority()
}

fn speed(view: &View) -> f64 {
    let is_late = view.core.cluster_time(view.now) > view.core.applied_time() + LATE_FROM;
    if is_late { SPEED_WHILE_LATE } else { SPEED }
}

fn least_speed(view: &View) -> f64 {
    if view.own_queue() > Some(OVERFULL_FROM) { SPEED_WHILE_OVERFULL } else { SPEED_WHILE_FULL }
}

/// Only what a peer has asked for is worth reading from the disk.
fn volume_for(view: &View, fetch: &Fetch) -> Option<u64> {
    view.core.volume_after(fetch.lane as usize, fetch.after).filter(|_| fetch.id != 0)
}

/// In bytes a second. All that the peer has missed is still kept, so that shows how fast it was written.
fn written_rate(view: &View) -> f64 {
    let applied = view.core.applied_time();
    let of_lane = |lane: &Lane| {
        let span = applied.since(lane.oldest_applied()?.time).max(Duration::from_secs(1));
        Some(lane.applied_bytes as f64 / span.as_secs_f64())
    };
    let written: f64 = view.lanes.iter().filter_map(of_lane).sum();
    written.max(WRITTEN_BYTES_PER_SECOND_MIN)
}

/// Takes the next chunk off the front of `fetch`: some whole envelopes, or a piece of a large one.
fn take_chunk<'a>(
    seals: Vec<Position>,
    following: impl Iterator<Item = &'a Envelope>,
    fetch: &mut Fetch,
    config: &Config,
) -> (Chunk, Vec<Bytes>) {
    let until = fetch.until;
    let mut wanted = following.take_while(|it| it.position() <= until).peekable();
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
