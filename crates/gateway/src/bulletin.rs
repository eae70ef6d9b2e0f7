//! What a gateway tells the others about its clients' hosts, and what it hears from them.
//!
//! A balancer may spread a pool over several nodes, so the node that holds a
//! [follow-up](crate::follow_ups) may not see its writes. Each node therefore publishes a *bulletin*:
//! which hosts are connected to it, and whose writes it has failed. `host` spreads them, and gives each
//! gateway a *digest* of all the others.

use std::net::IpAddr;
use std::ops::BitOr;
use std::time::Duration;

use cluster::NodeId;

use crate::config::Rule;

/// The least time between two bulletins.
const INTERVAL: Duration = Duration::from_millis(100);

/// A bulletin without news is repeated this often, to show that the gateway's thread runs.
const REPEAT_AFTER: Duration = Duration::from_millis(250);

/// A host counts as connected for one or two such periods after its last connection has ended. So
/// clients that connect for each request cause no new bulletins.
const PERIOD: Duration = Duration::from_secs(10);

/// The most hosts in a list of mishaps.
const LISTED_MAX: usize = 32;

/// Stands for a client's IP address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId(pub u32);

/// What may have cost a follow-up one of its writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mishap {
    /// The node has failed a write from this host.
    Failed(HostId),
    /// A connection from it was reset, which can swallow a write.
    Reset(HostId),
    /// The node has failed writes from more hosts than it can list.
    Many,
}

impl Mishap {
    /// What to add to a list with so many others, if anything. Resets must not crowd out failures.
    pub fn behind(self, listed: usize) -> Option<Mishap> {
        match self {
            Mishap::Reset(_) => (listed < LISTED_MAX / 2).then_some(self),
            _ => Some(if listed < LISTED_MAX { self } else { Mishap::Many }),
        }
    }
}

impl HostId {
    pub fn of(address: IpAddr) -> HostId {
        HostId(match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits(),
            IpAddr::V6(address) => wire::fingerprint(&address.octets()),
        })
    }
}

/// A set of hosts in 256 bits. It may seem to hold others too, which only makes a node more careful.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct HostSet(pub [u64; 4]);

impl HostSet {
    pub fn insert(&mut self, host: HostId) {
        let (word, bit) = HostSet::place(host);
        self.0[word] |= bit;
    }

    pub fn contains(&self, host: HostId) -> bool {
        let (word, bit) = HostSet::place(host);
        self.0[word] & bit != 0
    }

    fn place(host: HostId) -> (usize, u64) {
        let byte = host.0.to_le_bytes().into_iter().fold(0, u8::wrapping_add);
        (usize::from(byte / 64), 1 << (byte % 64))
    }
}

impl BitOr for HostSet {
    type Output = HostSet;

    fn bitor(self, other: HostSet) -> HostSet {
        HostSet(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

/// What a gateway says of its own clients.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bulletin {
    /// The hosts that are connected.
    pub connected: HostSet,
    /// It is stopping, and has begun to close or refuse connections. A write may now fail unseen.
    pub is_closing: bool,
    /// Those since its last bulletin.
    pub mishaps: Vec<Mishap>,
    /// When to expect the next one. A gateway that stays silent has stalled, and cannot tell of the
    /// writes that wait in its sockets.
    pub next_after: Option<Duration>,
}

/// Whether a write can fail at another node without its saying so.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Others {
    /// No other node is known.
    #[default]
    None,
    Present,
    /// One is lost, or has stopped. Any host may be sent to its address, whatever its last bulletin said.
    Away,
}

/// What is known of the other nodes' clients.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Digest {
    /// The hosts that are connected to another node.
    pub connected: HostSet,
    pub others: Others,
    /// The nodes that are [away](Others::Away).
    pub away: Vec<NodeId>,
    /// Those at other nodes, since the last digest.
    pub mishaps: Vec<Mishap>,
}

/// Gathers the gateway's next bulletin.
#[derive(Default)]
pub struct Draft {
    this_period: HostSet,
    last_period: HostSet,
    period_ends: Duration,
    mishaps: Vec<Mishap>,
    is_closing: bool,
    /// What the last bulletin said of the hosts, and of closing.
    published: Option<(HostSet, bool)>,
    next_due: Duration,
    next_repeat: Duration,
}

impl Draft {
    pub fn note_connection(&mut self, host: HostId) {
        self.this_period.insert(host);
    }

    pub fn note(&mut self, mishap: Mishap) {
        if !self.mishaps.contains(&mishap) {
            let added = mishap.behind(self.mishaps.len());
            self.mishaps.extend(added.filter(|it| !self.mishaps.contains(it)));
        }
    }

    pub fn note_closing(&mut self) {
        self.is_closing = true;
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_due
    }

    /// Returns a bulletin if there is news or a repeat is due. `hosts` has the host of each open connection.
    pub fn publish(
        &mut self,
        now: Duration,
        hosts: impl Iterator<Item = HostId>,
    ) -> Option<Bulletin> {
        self.next_due = now + INTERVAL;
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.last_period = std::mem::take(&mut self.this_period);
            hosts.for_each(|host| self.this_period.insert(host));
        }
        let (connected, is_closing) = (self.this_period | self.last_period, self.is_closing);
        let said = (connected, is_closing);
        let has_changed = self.published.replace(said) != Some(said);
        if !has_changed && self.mishaps.is_empty() && now < self.next_repeat {
            return None;
        }
        self.next_repeat = now + REPEAT_AFTER;
        Some(Bulletin {
            connected,
            is_closing,
            mishaps: std::mem::take(&mut self.mishaps),
            next_after: Rule::StallsCountAsLoss.is_kept().then_some(REPEAT_AFTER),
        })
    }
}
