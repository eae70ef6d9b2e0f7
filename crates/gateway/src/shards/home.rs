//! The replica to which this region's cluster clients are sent for one shard.

use std::time::Duration;

use super::link::Link;

/// How long the other nodes of the region may take to notice that a home has failed.
const NOTICED_WITHIN: Duration = Duration::from_secs(5);

/// How long a client is expected to keep a list of masters that lacks a home which has come back.
const OLD_LISTS_LAST: Duration = Duration::from_secs(30);

/// What a replica is good for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Absent,
    Readable,
    Writable,
}

#[derive(Default)]
pub struct Home {
    /// Its position among the shard's links.
    link: Option<usize>,
    /// This node has a replica too, so a client gains nothing by going there.
    is_hosted_here: bool,
    /// This node has had a cluster client.
    is_advertised: bool,
    health: Health,
    settles_at: Duration,
}

impl Home {
    pub fn place(&mut self, link: Option<usize>, is_hosted_here: bool) {
        (self.link, self.is_hosted_here) = (link, is_hosted_here);
    }

    /// From now on a client may hold a list of masters that this node gave it.
    pub fn note_advertised(&mut self) {
        self.is_advertised = true;
    }

    /// Call this whenever the shard's links may have changed.
    pub fn review(&mut self, now: Duration, links: &[Link]) {
        let health = match self.link.map(|link| &links[link]) {
            Some(link) if link.status().leaving || link.status().node_is_stopping => Health::Absent,
            Some(link) if link.takes_writes() => Health::Writable,
            Some(link) if link.takes_reads() => Health::Readable,
            _ => Health::Absent,
        };
        if self.is_advertised && health != self.health {
            let unsettled_for = if health > self.health { OLD_LISTS_LAST } else { NOTICED_WITHIN };
            self.settles_at = self.settles_at.max(now + unsettled_for);
        }
        self.health = health;
    }

    pub fn is_at(&self, link: usize) -> bool {
        self.link == Some(link)
    }

    pub fn is_hosted_here(&self) -> bool {
        self.is_hosted_here
    }

    pub fn health(&self) -> Health {
        self.health
    }

    /// Whether a cluster client would be served better there than by this node.
    pub fn is_better(&self) -> bool {
        !self.is_hosted_here && self.health == Health::Writable
    }

    /// Whether the other nodes and their clients can be expected to know its health by now.
    pub fn is_settled(&self, now: Duration) -> bool {
        now >= self.settles_at
    }
}
