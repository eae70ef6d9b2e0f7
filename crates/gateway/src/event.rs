//! The names by which a gateway and its caller refer to things, and what the gateway asks for.

use bytes::Bytes;
use cluster::{Lane, Permissions, ShardId};

pub type ClientId = u64;

/// Which of a node's client addresses a connection came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entrance {
    /// The node acts as one Redis that has every key.
    Plain,
    /// The node acts as a master of a Redis Cluster.
    Cluster,
    /// It acts as one more master, by which a list of masters shows that it lacks a node.
    Marker,
}

impl Entrance {
    pub fn is_cluster(self) -> bool {
        self != Entrance::Plain
    }

    /// As `HELLO` and `INFO` show it.
    pub(crate) fn mode(self) -> &'static str {
        if self.is_cluster() { "cluster" } else { "standalone" }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaId {
    pub shard: ShardId,
    pub lane: Lane,
}

/// What the gateway needs its caller to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The client's output is no longer empty.
    Output(ClientId),
    /// The gateway wants the client's input again.
    Resume(ClientId),
    /// The output holds popped items. Watch the socket, and call `handle_delivered`.
    AwaitDelivery(ClientId),
    /// Write the output, judge its delivery, close the socket, and call `handle_closed`.
    Close(ClientId),
    /// Reset the socket now, and call `handle_closed`.
    Abort(ClientId),
    /// Connect to the replica, and call `handle_link_up` or `handle_link_down`.
    Dial(ReplicaId),
    /// Close the link. The gateway already counts it as down.
    HangUp(ReplicaId),
}

/// A search for the gateway's caller to make.
pub struct Search {
    pub client: ClientId,
    pub searched: Searched,
    pub query: Bytes,
    /// Absent if the user may see everything.
    pub permissions: Option<Permissions>,
    pub is_admin: bool,
}

/// What has the answer to a [`Search`].
#[derive(Clone, Copy)]
pub enum Searched {
    History(ShardId),
    /// Other machines, which the query names.
    Machines,
    /// The part of this node's news that holds no secret. There is no query.
    News,
}

/// What a connection has lately been sending. A node that is short of time serves the first kind most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Pops,
    /// A connection begins here, so that a new worker does not wait behind a flood of reads.
    #[default]
    Writes,
    Reads,
    /// Pops that are being refused for load. That takes nearly as long as to serve them.
    Shed,
}

impl Priority {
    pub const ALL: [Priority; 4] =
        [Priority::Pops, Priority::Writes, Priority::Reads, Priority::Shed];
}

/// A password for the gateway's caller to check. It has no `Debug`, so that it cannot end up in a log.
pub struct Attempt {
    pub client: ClientId,
    pub from: std::net::IpAddr,
    pub user: bytes::Bytes,
    pub password: bytes::Bytes,
}
