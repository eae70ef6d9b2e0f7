//! A gateway's link to a far replica, by way of a neighbour. A node that has lost its own links to other regions
//! serves its shards over these.
//!
//! The node greets the neighbour as for any link, and names the far node. The neighbour dials that one, and says so.
//! Both then drop their TLS session, and the neighbour only copies bytes. So the link's own handshake and
//! encryption are end to end, and the far node needs to know nothing of this.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use cluster::{NodeId, ShardId};
use gateway::Gateway;
use host::CONNECT_TIMEOUT;
use rustc_hash::FxHashSet;
use tracing::debug;

use super::{End, LinkId, Table};
use crate::Wake;
use crate::net::hello::{Channel, Hello, Identity, Kind};
use crate::net::{Stream, dial_with};

/// The most links that a node carries for its neighbours. Each takes two threads and two files.
const CARRIED_MAX: usize = 24;

/// By the time that a replica has lost touch, the links that it has lost with have been silent for longer.
const SILENCE_OF_LOST_LINK: Duration = Duration::from_millis(150);

/// The detours that a gateway is opening, each on a thread.
pub struct Detours {
    opening: FxHashSet<LinkId>,
    /// The shards that needed detours at the last tick.
    stranded: Vec<ShardId>,
    sender: mpsc::Sender<(End, Option<TcpStream>)>,
    opened: mpsc::Receiver<(End, Option<TcpStream>)>,
    wake: Wake,
}

impl Detours {
    pub fn new(wake: Wake) -> Detours {
        let (sender, opened) = mpsc::channel();
        Detours { opening: FxHashSet::default(), stranded: Vec::new(), sender, opened, wake }
    }

    /// Returns false if the link is to be dialled directly.
    pub fn open_if_needed(
        &mut self,
        identity: &Arc<Identity>,
        gateway: &Gateway,
        id: LinkId,
        channel: Channel,
    ) -> bool {
        let neighbour = choose(identity, gateway, channel.shard);
        let Some(neighbour) = neighbour.filter(|_| identity.is_far(channel.node)) else {
            return false;
        };
        let (identity, sender, wake) = (identity.clone(), self.sender.clone(), self.wake.clone());
        let thread = thread::Builder::new().name("detour".into()).spawn(move || {
            let socket =
                ask(&identity, channel, neighbour).inspect_err(|error| debug!(%error, "no detour"));
            _ = sender.send((End { id, channel, dialled: true }, socket.ok()));
            wake();
        });
        thread.is_ok() && self.opening.insert(id)
    }

    /// Ends a shard's direct links as it comes to need detours. The gateway would take seconds to give those up.
    pub fn tick(
        &mut self,
        now: Duration,
        identity: &Identity,
        gateway: &Gateway,
        links: &mut Table,
    ) {
        let hosted = identity.config.nodes[identity.me].shards.iter().copied();
        let stranded = Vec::from_iter(hosted.filter(|&it| choose(identity, gateway, it).is_some()));
        for &shard in stranded.iter().filter(|it| !self.stranded.contains(it)) {
            links.drop_silent(now, SILENCE_OF_LOST_LINK, |it| {
                it.shard == shard && identity.is_far(it.node)
            });
        }
        self.stranded = stranded;
    }

    pub fn cancel(&mut self, id: LinkId) {
        self.opening.remove(&id);
    }

    /// The next link, with a socket that leads to its far node unless the neighbour could not help.
    pub fn poll(&mut self) -> Option<(End, Option<TcpStream>)> {
        self.opened.try_iter().find(|(end, _)| self.opening.remove(&end.id))
    }
}

/// This node's links are in doubt if its own replica has lost touch with its peers, while a neighbour's has not.
fn choose(identity: &Identity, gateway: &Gateway, shard: ShardId) -> Option<NodeId> {
    let Identity { config, me, .. } = identity;
    if !config.nodes[*me].shards.contains(&shard) || !gateway.has_lost_touch(shard) {
        return None;
    }
    let hosts =
        gateway.sound_replicas().filter_map(|it| config.hosts(it.shard).get(it.lane.0).copied());
    let neighbours = hosts.filter(|&it| it != *me && !identity.is_far(it));
    // The next in the file, so that several nodes in trouble do not all choose the same one.
    neighbours.min_by_key(|it| it.0.wrapping_sub(me.0))
}

fn ask(identity: &Identity, far: Channel, neighbour: NodeId) -> io::Result<TcpStream> {
    let channel = Channel { kind: Kind::Detour, node: neighbour, ..far };
    let onward = Some(identity.config.nodes[far.node].name.clone());
    let mut stream = dial_with(identity, channel, &Hello { onward, ..identity.hello(channel) })?;
    stream.set_timeout(2 * CONNECT_TIMEOUT)?;
    stream.read_greeting()?;
    let socket = stream.into_socket();
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// The detours that a node carries for its neighbours. Each holds a clone.
#[derive(Clone, Default)]
pub struct Carrier(Arc<()>);

impl Carrier {
    /// `channel` names the far node. If this fails, the neighbour finds its link closed.
    pub fn carry(&self, identity: Arc<Identity>, channel: Channel, near: Stream) {
        if Arc::strong_count(&self.0) <= CARRIED_MAX {
            let place = self.clone();
            _ = thread::Builder::new().name("detour".into()).spawn(move || {
                _ = join(&identity, channel, near).inspect_err(|error| debug!(%error, "no detour"));
                drop(place);
            });
        }
    }
}

fn join(identity: &Identity, channel: Channel, mut near: Stream) -> io::Result<()> {
    let address = identity.config.dial_address(identity.me, channel.node).resolve()?;
    let far = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
    far.set_nodelay(true)?;
    identity.adjust_socket((&far).into(), Channel { kind: Kind::Gateway, ..channel });
    near.write_frame(&[1])?;
    let near = near.into_socket();
    // The gateway watches its own link, which may be idle for long.
    near.set_read_timeout(None)?;
    near.set_write_timeout(None)?;
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        _ = io::copy(&mut from, &mut to);
        _ = [from, to].map(|it| it.shutdown(Shutdown::Both));
    };
    thread::scope(|scope| {
        thread::Builder::new().name("detour".into()).spawn_scoped(scope, || copy(&far, &near))?;
        copy(&near, &far);
        Ok(())
    })
}
