//! Which peers an owner names as its partners.
//!
//! A partner makes writes quicker, but if both fail at once, neither can start without the other. So
//! only peers in good health are named. None is named while the third copy lags, which bounds how much
//! can be on two disks alone, and how much a seal has to copy.

use super::view::View;
use crate::envelope::Partners;
use crate::nth_highest;

pub fn choose(view: &View) -> Partners {
    if does_third_copy_lag(view) {
        return Partners::NONE;
    }
    let is_fit = |&peer: &usize| {
        view.gossip[peer].takes_pairs
            && view.links[peer].ticked_within(view.now.mono, view.network.last_patience())
            && view.lanes[peer].is_open()
    };
    view.config.others().filter(is_fit).collect()
}

/// Whether a majority's acknowledgements of one of my envelopes are overdue.
fn does_third_copy_lag(view: &View) -> bool {
    let (me, lane) = (view.config.me, &view.lanes[view.config.me]);
    let seen = view.peers.iter().map(|peer| peer.seen[me]);
    let Some(oldest) = lane.after(nth_highest(seen, view.config.majority())).next() else {
        return false;
    };
    let rtts = view.config.others().filter_map(|peer| view.rtt_between(me, peer));
    let allowed = rtts.max().unwrap_or_default() + view.config.patience;
    view.core.clock(view.now) > oldest.time + allowed
}
