//! The clients. Each is a thread with a [`Style`] of connecting and a kind of [`Work`], and records
//! every command and reply. None of them judges anything.

mod listener;
mod maps;
mod session;
mod stories;
mod work;

use std::net::SocketAddr;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Scope};
use std::time::Duration;

use anyhow::{Result, ensure};
use lab::{Login, Node};

use self::maps::RegionMap;
use self::session::{Session, Style};
use self::work::Work;
use crate::keys::Keys;
use crate::record::{Entry, Header, Recorder};

/// The clients that come in equal numbers. The count is odd, so each kind visits every region.
const CAST: [(Style, Work); 23] = [
    (Style::Steady, Work::Mix),
    (Style::Steady, Work::Read),
    (Style::Steady, Work::Produce),
    (Style::Steady, Work::Consume),
    (Style::Roaming, Work::Mix),
    (Style::ReadOnly, Work::Read),
    (Style::Steady, Work::Transact),
    (Style::Roaming, Work::Once),
    (Style::Hopping, Work::Echo),
    (Style::Pool, Work::Mix),
    (Style::Hopping, Work::Mix),
    (Style::Held, Work::Mix),
    (Style::Roaming, Work::Read),
    (Style::Roaming, Work::Consume),
    (Style::Held, Work::Produce),
    (Style::Pool, Work::Consume),
    (Style::Hopping, Work::Consume),
    (Style::Held, Work::Consume),
    (Style::Hopping, Work::Read),
    (Style::Roaming, Work::Transact),
    (Style::Pool, Work::Read),
    (Style::Steady, Work::Burn),
    (Style::Steady, Work::Read),
];

/// The clients that need Waybill's own commands, and how many of each there are for two casts.
const SPECIALISTS: [(Style, Work, usize); 12] = [
    (Style::Strict, Work::Weave, 1),
    (Style::StrictDripping, Work::Weave, 1),
    (Style::Dripping, Work::Weave, 1),
    (Style::Steady, Work::Weave, 1),
    (Style::Roaming, Work::ListLedger, 1),
    (Style::Hopping, Work::SmallKey, 1),
    (Style::Hopping, Work::Expiry, 2),
    (Style::Roaming, Work::Scan, 1),
    (Style::Steady, Work::LatePop, 10),
    (Style::Roaming, Work::LostPop, 2),
    (Style::Hopping, Work::Messages, 2),
    (Style::Hopping, Work::Across, 1),
];

/// A visitor takes three steps and leaves. The others are soon all stuck in an outage, and visitors
/// keep new commands arriving at every stage of it.
const VISITORS: [(Style, Work); 5] = [
    (Style::Steady, Work::Mix),
    (Style::Roaming, Work::Consume),
    (Style::Held, Work::Mix),
    (Style::ReadOnly, Work::Read),
    (Style::Steady, Work::Weave),
];
/// One visitor comes in this time for each of the load's clients.
const VISIT_INTERVAL: Duration = Duration::from_secs(6);

/// How the clients reach their keys.
#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Route {
    /// Each sends everything to one node's plain address
    Gateway,
    /// As Redis Cluster clients do. Only the READONLY ones stay on the plain address, which they need
    Direct,
    /// Half of the clients take each route
    Both,
}

/// Where a node's clients connect. A Redis client may read from a replica instead.
#[derive(Clone, Copy, PartialEq)]
pub struct Endpoints {
    pub writes: SocketAddr,
    pub reads: SocketAddr,
}

pub struct Load<'a> {
    pub recorder: &'a Recorder,
    pub nodes: Vec<Node>,
    pub endpoints: RwLock<Vec<Endpoints>>,
    pub route: Route,
    pub keys: Keys,
    pub login: Login,
    pub clients: usize,
    /// The region in which the clients are at home; all if `None`.
    pub region: Option<String>,
    pub seed: u64,
    /// Whether the server has the `WB.` commands. If not, clients do as stock ones would.
    pub is_waybill: bool,
    /// Whether some clients hang up without waiting for their reply.
    pub hang_ups: bool,
    /// Whether some clients send a write again after it has been answered.
    pub resends: bool,
    pub knows_faults: bool,
    /// Whether `FLUSHALL` runs all the time, with the only clients that can be judged beside it.
    pub flushes: bool,
}

/// What the threads of one load share.
struct Stage<'a> {
    load: &'a Load<'a>,
    groups: Vec<String>,
    /// Empty if no client takes the direct route.
    maps: Vec<RegionMap>,
    /// Keeps this recorder's items and connection names apart from those of others.
    name: String,
    /// For each shard, the fuse that was lit last.
    fuses: Vec<RwLock<String>>,
    stop: AtomicBool,
}

impl Endpoints {
    pub fn plain(nodes: &[Node]) -> RwLock<Vec<Endpoints>> {
        RwLock::new(
            nodes.iter().map(|node| Endpoints { writes: node.addr, reads: node.addr }).collect(),
        )
    }
}

impl Stage<'_> {
    fn is_over(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    /// Starts a client that takes so many steps at most.
    fn spawn<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        (client, home): (u32, usize),
        (style, work): (Style, Work),
        steps: usize,
    ) -> Result<()> {
        let is_direct = self.load.is_direct(client as usize, style, work);
        let run = move || {
            let mut session = Session::new(self, client, home, style, is_direct);
            (0..steps).take_while(|_| !self.is_over()).for_each(|_| work.step(&mut session));
        };
        thread::Builder::new().stack_size(256 << 10).spawn_scoped(scope, run)?;
        Ok(())
    }
}

impl Load<'_> {
    /// Runs the clients until `meanwhile` returns, and lets each finish its last pipeline.
    pub fn run(&self, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let homes = self.homes();
        ensure!(!homes.is_empty(), "no node is in that region");
        let nodes =
            self.nodes.iter().map(|node| (node.name.clone(), node.region.clone())).collect();
        let header = Header { keys: self.keys.clone(), nodes, knows_faults: self.knows_faults };
        self.recorder.add(&Entry::Header(header));
        let name = format!("{:07x}", rand::random::<u32>() >> 4);
        let fuses = (0..self.keys.shards).map(|_| RwLock::default()).collect();
        let maps = match self.route {
            Route::Gateway => Vec::new(),
            Route::Direct | Route::Both => RegionMap::read_all(&self.nodes, &self.login)?,
        };
        let groups = self.keys.groups();
        let stage = &Stage { load: self, groups, maps, name, fuses, stop: false.into() };
        let cast = self.cast();
        thread::scope(|scope| {
            let mut clients = (0..).map(|client| (client, homes[client as usize % homes.len()]));
            let spawned = (cast.into_iter().zip(&mut clients))
                .try_for_each(|(role, client)| stage.spawn(scope, client, role, usize::MAX));
            if self.is_waybill && self.hang_ups && !self.flushes {
                scope.spawn(move || {
                    let visitors = VISITORS.into_iter().cycle().zip(clients);
                    for (role, client) in visitors.take_while(|_| !stage.is_over()) {
                        // A visitor for whom there is no thread stays away.
                        drop(stage.spawn(scope, client, role, 3));
                        thread::sleep(VISIT_INTERVAL / self.clients.max(1) as u32);
                    }
                });
            }
            let outcome = spawned.and_then(|()| meanwhile());
            stage.stop.store(true, Ordering::Relaxed);
            outcome
        })
    }

    fn cast(&self) -> Vec<(Style, Work)> {
        if self.flushes {
            let others = [(Style::Roaming, Work::Flush), (Style::Steady, Work::Ballast)];
            let small_keys =
                vec![(Style::Hopping, Work::SmallKey); self.clients.div_ceil(CAST.len())];
            return [&small_keys[..], &others].concat();
        }
        let mut cast = Vec::from_iter(CAST.into_iter().cycle().take(self.clients));
        cast.extend(vec![(Style::Homebound, Work::Probe); self.clients / 4]);
        for (style, work, count) in SPECIALISTS {
            if self.is_waybill && (self.hang_ups || !matches!(work, Work::LostPop)) {
                cast.extend(vec![(style, work); count * self.clients.div_ceil(2 * CAST.len())]);
            }
        }
        cast
    }

    fn is_direct(&self, client: usize, style: Style, work: Work) -> bool {
        match self.route {
            _ if style == Style::ReadOnly || style.drips() || work.is_story() => false,
            Route::Gateway => false,
            Route::Direct => true,
            // Whole casts take turns, so that each kind of client takes both routes.
            Route::Both => client / CAST.len() % 2 == 1,
        }
    }

    /// The nodes at which clients are at home, taking the regions in turn.
    fn homes(&self) -> Vec<usize> {
        let region = |node: usize| &self.nodes[node].region;
        let mut homes: Vec<usize> = (0..self.nodes.len())
            .filter(|&node| self.region.as_ref().is_none_or(|wanted| wanted == region(node)))
            .collect();
        homes.sort_by_cached_key(|&node| (0..node).filter(|&n| region(n) == region(node)).count());
        homes
    }
}
