//! Tells when a cluster client's sum of all masters' answers could leave something out.
//!
//! The sum is whole only if the client asks every master, and no slot moves between its requests. A node
//! sees neither the client's list of masters nor its other requests. But it knows which lists it has given
//! to the client's host, and when its own slots last changed. Neither of those grows harmless with time.
//!
//! A list that lacks a master names stand-ins for it, and its client asks those. So a node that may have stood in
//! warns each host once, whoever gave the list. After a restart it cannot know, and does the same.
//!
//! ioredis needs no such list: it drops a master whose connection closes, and reloads nothing on an error. So a stand-in
//! goes on refusing a connection that is older than such an outage, until its host has asked it for the list.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use crate::connection::Profile;
use crate::event::ClientId;

/// Beyond this many hosts, one that has no connection is forgotten.
const HOSTS_MAX: usize = 1 << 16;

/// Fingerprints of the masters' names.
pub type Masters = BTreeSet<u32>;

#[derive(Default)]
pub struct Sums {
    hosts: BTreeMap<IpAddr, Host>,
}

#[derive(Default)]
struct Host {
    connections: BTreeMap<ClientId, Connection>,
    /// The masters that were in all the lists of its closed connections, whose clients may live on.
    left_behind: Option<Masters>,
    /// It has been refused for those lists, so its next request for a list replaces them.
    is_told: bool,
    /// When it was last told to start again, and last given a list.
    warned: Duration,
    listed: Duration,
}

#[derive(Default)]
struct Connection {
    /// The last list that it was given.
    list: Option<Masters>,
    warned: Duration,
}

impl Sums {
    /// The connection is being given this list.
    pub fn note_list(&mut self, now: Duration, client: &Profile, list: Masters) {
        let host = self.host(client);
        host.listed = now;
        host.connections.entry(client.id).or_default().list = Some(list);
        if std::mem::take(&mut host.is_told) {
            host.left_behind = None;
        }
    }

    pub fn note_closed(&mut self, client: &Profile) {
        let Some(host) = self.hosts.get_mut(&client.peer.ip()) else { return };
        if let Some(mut list) = host.connections.remove(&client.id).and_then(|it| it.list) {
            list.retain(|it| host.left_behind.as_ref().is_none_or(|others| others.contains(it)));
            host.left_behind = Some(list);
        }
    }

    /// Whether the client must be refused because its list may lack one of these masters. Clients often
    /// ask for the list on another connection, so any list of its host counts unless it has its own.
    pub fn refuses_list(&mut self, client: &Profile, masters: &Masters) -> bool {
        let host = self.host(client);
        let is_short = |list: &Masters| !list.is_superset(masters);
        if let Some(own) = host.connections.get(&client.id).and_then(|it| it.list.as_ref()) {
            return is_short(own);
        }
        let has_left_one = host.left_behind.as_ref().is_some_and(is_short);
        host.is_told |= has_left_one;
        has_left_one || host.connections.values().flat_map(|it| &it.list).any(is_short)
    }

    /// A master that has gone since this time may have been dropped from the client's list, and not come back.
    pub fn listed_at(&self, client: &Profile) -> Duration {
        let host = self.hosts.get(&client.peer.ip());
        host.map_or(client.opened, |host| host.listed.max(client.opened))
    }

    /// The client has been warned of whatever changed before this time. Each host needs a warning, and so
    /// does each connection that is older than the change.
    pub fn warned_at(&self, client: &Profile) -> Duration {
        let Some(host) = self.hosts.get(&client.peer.ip()) else { return Duration::ZERO };
        let own = host.connections.get(&client.id).map_or(Duration::ZERO, |it| it.warned);
        host.warned.min(own.max(client.opened))
    }

    /// The client is being told to reload its list and start again.
    pub fn note_warning(&mut self, now: Duration, client: &Profile) {
        let host = self.host(client);
        host.warned = now;
        host.connections.entry(client.id).or_default().warned = now;
    }

    fn host(&mut self, client: &Profile) -> &mut Host {
        if self.hosts.len() >= HOSTS_MAX && !self.hosts.contains_key(&client.peer.ip()) {
            let idle = self.hosts.iter().find(|(_, host)| host.connections.is_empty());
            idle.map(|(&address, _)| address).and_then(|address| self.hosts.remove(&address));
        }
        self.hosts.entry(client.peer.ip()).or_default()
    }
}
