//! Which peers can serve a fetch, and how long they may take.

use std::time::Duration;

use super::view::View;
use crate::MAX_REPLICAS;
use crate::record::Position;

/// A fetch is given up after two RTTs and this much more without a chunk.
pub const FETCH_SLACK: Duration = Duration::from_millis(150);

/// The number of each lane's last fetch. A source ignores one that a later one has passed.
#[derive(Default)]
pub(crate) struct FetchIds([u64; MAX_REPLICAS]);

impl FetchIds {
    pub fn next(&mut self, lane: usize) -> u64 {
        self.0[lane] += 1;
        self.0[lane]
    }
}

/// How long a source's next chunk may take.
pub fn chunk_patience(view: &View, source: usize) -> Duration {
    view.links[source].rtt() * 2 + FETCH_SLACK
}

/// How far a peer holds a lane. The lane's owner holds every envelope that its promise names,
/// even one that it has not yet synced.
pub fn held_by(view: &View, peer: usize, lane: usize) -> Position {
    let written = view.peers[peer].promise.filter(|_| peer == lane).map(|promise| promise.last);
    view.gossip[peer].ranges[lane].held.max(written.unwrap_or_default())
}

pub fn is_ahead(view: &View, peer: usize, lane: usize) -> bool {
    !view.lanes[lane].holds(held_by(view, peer, lane)) && view.is_present(peer)
}

pub fn can_serve(view: &View, peer: usize, lane: usize) -> bool {
    let range = view.gossip[peer].ranges[lane];
    // A state is quicker to copy than a long log, so volumes are read only for what no full replica has.
    let is_last_resort = || !view.full_peers().any(|other| is_ahead(view, other, lane));
    is_ahead(view, peer, lane)
        && view.lanes[lane].holds(
            range.shelved.filter(|_| is_last_resort()).map_or(range.kept, |it| it.min(range.kept)),
        )
}

/// The peers that qualify, those with a working direct link first, and then by distance.
pub fn nearest(view: &View, qualifies: impl Fn(usize) -> bool) -> Vec<usize> {
    let mut peers: Vec<usize> = view.config.others().filter(|&peer| qualifies(peer)).collect();
    peers.sort_by_key(|&peer| (!is_in_touch(view, peer), view.links[peer].rtt()));
    peers
}

pub fn is_in_touch(view: &View, peer: usize) -> bool {
    view.hears_directly(peer) && !view.gossip[peer].is_deaf_to(view.config.me)
}
