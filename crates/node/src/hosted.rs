//! One replica on this node, with its storage and the links of the gateways that use it.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use cluster::Config;
use order::Now;
use replica::Replica;
use rustc_hash::FxHashMap;
use wire::{Request, Response};

use crate::links::{End, LinkId, Links, is_gateway_link};
use crate::net::hello::{Kind, Route};
use crate::storage::Storage;
use crate::story::Story;

pub struct Hosted {
    pub shard: usize,
    pub lane: usize,
    pub replica: Replica,
    pub storage: Storage,
    /// The shard's nodes, by lane.
    hosts: Vec<usize>,
    /// What the replica calls the link of each node's gateway, this node's included.
    gateways: FxHashMap<usize, replica::LinkId>,
    /// The node's ids for those. That of its own gateway stands for no socket.
    sockets: FxHashMap<replica::LinkId, LinkId>,
    last_link: replica::LinkId,
    story: Story,
}

impl Hosted {
    pub fn new(
        config: &Config,
        shard: usize,
        lane: usize,
        replica: Replica,
        storage: Storage,
    ) -> Self {
        let (gateways, sockets, last_link) = Default::default();
        let (hosts, story) = (config.hosts(shard).into(), Story::new(config, shard, lane));
        Hosted { shard, lane, replica, storage, hosts, gateways, sockets, last_link, story }
    }

    /// The gateway of `node` has a new link. Returns the socket of its older one, if any: a gateway
    /// has one link at a time, so that one is dead even if no reset came.
    pub fn attach(&mut self, now: Now, node: usize, socket: LinkId) -> Option<LinkId> {
        let older = self.detach(node);
        self.last_link += 1;
        self.gateways.insert(node, self.last_link);
        self.sockets.insert(self.last_link, socket);
        self.replica.handle_link_opened(now, self.last_link);
        older
    }

    /// Returns the link's socket.
    pub fn detach(&mut self, node: usize) -> Option<LinkId> {
        let link = self.gateways.remove(&node)?;
        self.replica.handle_link_closed(link);
        self.sockets.remove(&link)
    }

    /// False for a link that has been closed or replaced.
    pub fn is_attached(&self, end: End) -> bool {
        self.gateways.get(&end.route.node).and_then(|link| self.sockets.get(link)) == Some(&end.id)
    }

    pub fn handle_request(&mut self, now: Now, node: usize, request: Request) -> Result<()> {
        let Some(&link) = self.gateways.get(&node) else { return Ok(()) };
        Ok(self.replica.handle_request(now, link, request)?)
    }

    pub fn handle_frame(&mut self, now: Now, end: End, frame: Bytes) -> Result<()> {
        if end.route.kind == Kind::Gateway {
            return self.handle_request(now, end.route.node, Request::decode(frame)?);
        }
        let lane = self.lane_of(end.route.node);
        Ok(self.replica.order_mut().handle_message(now, lane, frame)?)
    }

    pub fn handle_peer_lost(&mut self, now: Now, node: usize) {
        let lane = self.lane_of(node);
        self.replica.order_mut().handle_link_lost(now, lane);
    }

    fn lane_of(&self, peer: usize) -> usize {
        self.hosts.iter().position(|&node| node == peer).expect("the hello admits only peers")
    }

    /// Takes in what the disk has finished.
    pub fn collect(&mut self, now: Now) -> Result<()> {
        let shard = self.shard;
        let collected = self.storage.collect(now, &mut self.replica);
        collected.with_context(|| format!("the disk of shard {shard} failed"))
    }

    /// Passes each response to its link, or to `local` if it is for this node's gateway.
    /// Returns whether it has answered another node's read.
    pub fn respond(
        &mut self,
        now: Duration,
        links: &mut Links,
        mut local: impl FnMut(LinkId, Response),
    ) -> bool {
        let mut has_answered = false;
        while let Some((link, response)) = self.replica.poll_response() {
            match self.sockets.get(&link) {
                Some(&own) if is_gateway_link(own) => local(own, response),
                Some(&socket) => {
                    has_answered |= matches!(response, Response::Answer(_));
                    links.table.send(now, socket, |outbox| outbox.push(|out| response.encode(out)));
                }
                None => {}
            }
        }
        has_answered
    }

    /// Hands the turn's output to the disk, the peers and the log.
    pub fn submit(&mut self, now: Now, links: &mut Links) {
        self.storage.submit(now, &mut self.replica);
        let order = self.replica.order_mut();
        while let Some(message) = order.poll_message() {
            let kind = if message.bulk { Kind::Bulk } else { Kind::Live };
            let route = Route { kind, shard: self.shard, node: self.hosts[message.to] };
            links.send_to_peer(now.mono, route, message.bytes);
        }
        self.story.follow(now, order);
    }
}
