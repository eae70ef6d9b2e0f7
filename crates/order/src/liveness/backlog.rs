//! What a replica should do about a large backlog of envelopes that it has logged and not applied.
//!
//! A checkpoint of its own would *carry* the backlog over and empty the log, so the backlog could grow
//! for as long as the shard goes on without this replica. It is therefore carried only if the shard
//! may be waiting for this replica to log more. Nothing commits then, so little is added.

use std::time::Duration;

use super::repair::CHECKPOINT_TURN;
use super::sources::{is_in_touch, nearest};
use super::view::View;

/// A smaller lead is only the writes in flight, and is not worth copying a state for.
const FAR: Duration = Duration::from_secs(1);

/// The ways out of a backlog. With neither, the replica logs no more until there is one.
#[derive(Clone, Copy, Debug)]
pub struct Relief {
    /// A peer whose state includes the backlog, or much of it. Those that qualify take turns.
    pub source: Option<usize>,
    /// A majority is present, and is not going on without this replica.
    pub may_carry: bool,
}

pub(crate) fn relief(view: &View) -> Relief {
    let is_far_ahead = |peer: usize| {
        view.is_present(peer) && view.gossip[peer].applied > view.progress.applied_time + FAR
    };
    let goes_on =
        |&peer: &usize| view.gossip[peer].applied + FAR >= view.gossip[peer].applied_as_of;
    let mut ahead = nearest(view, is_far_ahead);
    let present = view.config.others().filter(|&peer| view.is_present(peer)).count();
    let may_carry = 1 + present >= view.config.majority() && !ahead.iter().any(goes_on);
    ahead.retain(|&peer| !view.config.is_log_only(peer));
    ahead.truncate(ahead.partition_point(|&peer| is_in_touch(view, peer)).max(1));
    let turn = (view.now.mono.as_millis() / CHECKPOINT_TURN.as_millis()) as usize;
    Relief { source: ahead.get(turn % ahead.len().max(1)).copied(), may_carry }
}
