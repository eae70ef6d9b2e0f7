//! The bounds of a node that hosts no shard. It has no clock of its own in any majority, and only listens to a few shards.
//!
//! A majority of any shard's votes bounds the cluster's clock for that shard's replicas, so it does for a listener too. Each
//! of those votes covers its region's bounds, so the vote of the replica in the listener's region stands in for that region's majority.

use crate::span::Span;
use crate::stall::USEFUL_WIDTH;
use crate::view::{BORNE_OUT_WITHIN, Group};

/// The best bounds that any of the shards gives, and whether they hold across shards.
pub fn best_bounds<'a>(
    shards: impl Iterator<Item = Group<'a>>,
    region: usize,
) -> Option<(Span, bool)> {
    let all = shards.filter_map(|shard| bounds(&shard, region));
    let useful = all.filter(|(bounds, _)| bounds.width() <= USEFUL_WIDTH);
    useful.min_by_key(|&(bounds, holds_across_shards)| (!holds_across_shards, bounds.width()))
}

fn bounds(shard: &Group, region: usize) -> Option<(Span, bool)> {
    let (majority, has_regions) = shard.shard_bounds()?;
    let near = shard.heard.iter().filter(|it| it.region == region).filter_map(|member| {
        let voter = member.reading.pong.voter.filter(|it| it.has_region)?;
        Some(majority.cover(voter.shard_vote.plus(member.reading.gained)))
    });
    // That replica may be the one whose clock is wrong.
    let with_region = near.min_by_key(|it| it.width());
    let with_region = with_region.filter(|it| it.width() <= majority.width() + BORNE_OUT_WITHIN);
    Some((with_region.unwrap_or(majority), has_regions && with_region.is_some()))
}
