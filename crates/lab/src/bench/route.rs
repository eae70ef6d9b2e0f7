//! Which server each command goes to.
//!
//! On the gateway route a client has one connection. On the others it has one to each server of its
//! region, and picks by the key's slot. The clients of one process share a slot map for each
//! region, as those of a cluster library do.

use std::collections::VecDeque;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cluster::{SLOTS, shard_of, slot_of};
use resp::Reply;
use rustc_hash::FxHashMap;

use super::plan::Route;
use crate::{Client, Login, Node};

/// A map is read again this soon after an error or a redirect.
const REFRESH_AFTER_TROUBLE: Duration = Duration::from_millis(100);
/// It is also read this often, since a server that hangs causes neither.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

/// One region's servers, and the slots that each is believed to serve.
pub struct SlotMap {
    servers: Vec<SocketAddr>,
    /// For each slot, an index into `servers`.
    owners: Vec<AtomicUsize>,
    /// The servers by the names that they announce, so that each name is resolved once.
    names: Mutex<FxHashMap<String, usize>>,
    is_in_doubt: AtomicBool,
}

impl SlotMap {
    /// The map of a region, or `None` on the gateway route. On the direct route a thread keeps it
    /// fresh for as long as it is in use.
    pub fn of_region(route: Route, nodes: &[&Node], login: &Login) -> Result<Option<Arc<SlotMap>>> {
        match route {
            Route::Gateway => Ok(None),
            Route::Partitioned => {
                Ok(Some(SlotMap::even(nodes.iter().map(|node| node.addr).collect())))
            }
            Route::Direct => {
                let address = |node: &&Node| {
                    node.cluster_addr.with_context(|| format!("{} has no cluster_addr", node.name))
                };
                let map = SlotMap::even(nodes.iter().map(address).collect::<Result<_>>()?);
                let mut source = Source::new(login.clone());
                let mut outcome = source.refresh(&map);
                for _ in 0..nodes.len().max(3) {
                    outcome = outcome.or_else(|_| source.refresh(&map));
                }
                outcome.with_context(|| format!("cannot read the slots of {}", nodes[0].region))?;
                let weak = Arc::downgrade(&map);
                thread::spawn(move || source.keep_fresh(&weak));
                Ok(Some(map))
            }
        }
    }

    /// Divides the slots among the servers as a new cluster does among its shards.
    fn even(servers: Vec<SocketAddr>) -> Arc<SlotMap> {
        let owners = (0..SLOTS as u16).map(|slot| shard_of(slot, servers.len()).0.into()).collect();
        Arc::new(SlotMap { servers, owners, names: Mutex::default(), is_in_doubt: false.into() })
    }

    pub fn servers(&self) -> &[SocketAddr] {
        &self.servers
    }

    /// An index into [`Self::servers`].
    pub fn owner_of(&self, key: &[u8]) -> usize {
        self.owners[usize::from(slot_of(key))].load(Relaxed)
    }

    /// Asks for the map to be read again soon.
    pub fn doubt(&self) {
        self.is_in_doubt.store(true, Relaxed);
    }

    /// Takes in the `slot host:port` of a `MOVED` error, and returns that server.
    pub fn follow(&self, redirect: &str) -> Result<usize> {
        let (slot, name) = redirect.split_once(' ').context("it names no server")?;
        let owner = self.owners.get(slot.parse::<usize>()?).context("there is no such slot")?;
        let server = self.server_named(name)?;
        owner.store(server, Relaxed);
        self.doubt();
        Ok(server)
    }

    fn server_named(&self, name: &str) -> Result<usize> {
        let mut names = self.names.lock().expect("no thread panics with this lock");
        if let Some(&server) = names.get(name) {
            return Ok(server);
        }
        let addresses = Vec::from_iter(name.to_socket_addrs()?);
        let server = self.servers.iter().position(|server| addresses.contains(server));
        let server = server.with_context(|| format!("{name} is not a node of this region"))?;
        names.insert(name.to_owned(), server);
        Ok(server)
    }

    /// Takes in a reply to `CLUSTER SLOTS`.
    fn learn(&self, reply: &Reply) -> Result<()> {
        let Reply::Array(ranges) = reply else { bail!("CLUSTER SLOTS got {reply:?}") };
        for range in ranges {
            let Reply::Array(fields) = range else { bail!("a slot range is {range:?}") };
            let [Reply::Integer(first), Reply::Integer(last), Reply::Array(master), ..] =
                &fields[..]
            else {
                bail!("a slot range is {range:?}")
            };
            let [Reply::Bulk(host), Reply::Integer(port), ..] = &master[..] else {
                bail!("a slot range's server is {master:?}")
            };
            ensure!(0 <= *first && first <= last && *last < SLOTS as i64, "{range:?} is no range");
            let server = self.server_named(&format!("{}:{port}", String::from_utf8_lossy(host)));
            // While a node is away, a marker has the last slot of some range. Any node serves it.
            let server = match server {
                Err(_) if 0 < *first && first == last => {
                    self.owners[*first as usize - 1].load(Relaxed)
                }
                server => server?,
            };
            for owner in &self.owners[*first as usize..=*last as usize] {
                owner.store(server, Relaxed);
            }
        }
        Ok(())
    }
}

/// The server from which a map is read. The next one takes its place when it fails.
struct Source {
    login: Login,
    turn: usize,
    client: Option<Client>,
}

impl Source {
    fn new(login: Login) -> Source {
        Source { login, turn: rand::random::<u16>().into(), client: None }
    }

    fn refresh(&mut self, map: &SlotMap) -> Result<()> {
        let mut client = match self.client.take() {
            Some(client) => client,
            None => {
                self.turn += 1;
                let server = map.servers[self.turn % map.servers.len()];
                Client::connect_within(server, &self.login, REFRESH_TIMEOUT)?
            }
        };
        map.learn(&client.call(&["CLUSTER", "SLOTS"])?)?;
        self.client = Some(client);
        Ok(())
    }

    fn keep_fresh(mut self, map: &Weak<SlotMap>) {
        let mut refreshed = Instant::now();
        while let Some(map) = map.upgrade() {
            let is_due =
                map.is_in_doubt.swap(false, Relaxed) || refreshed.elapsed() > REFRESH_INTERVAL;
            if is_due && self.refresh(&map).is_ok() {
                refreshed = Instant::now();
            }
            thread::sleep(REFRESH_AFTER_TROUBLE);
        }
    }
}

/// A blocking pipeline for the work before and after a run. The key is a command's second word.
///
/// It uses the plain addresses, so it divides commands among servers only on the partitioned route,
/// where no server has every key.
pub(super) struct Pipeline {
    map: Option<Arc<SlotMap>>,
    clients: Vec<Client>,
    /// The client of each command that awaits its reply.
    awaited: VecDeque<usize>,
}

impl Pipeline {
    pub fn connect(node: &Node, map: Option<Arc<SlotMap>>, login: &Login) -> Result<Pipeline> {
        let servers = map.as_ref().map_or(std::slice::from_ref(&node.addr), |map| map.servers());
        let clients = servers.iter().map(|&server| Client::connect_as(server, login));
        Ok(Pipeline { clients: clients.collect::<Result<_>>()?, map, awaited: [].into() })
    }

    pub fn set_timeout(&mut self, timeout: Duration) -> Result<()> {
        Ok(self.clients.iter_mut().try_for_each(|client| client.set_timeout(timeout))?)
    }

    pub fn queue(&mut self, args: &[impl AsRef<[u8]>]) {
        self.queue_for(args[1].as_ref(), args);
    }

    /// For a command whose key is not its first argument.
    pub fn queue_for(&mut self, key: &[u8], args: &[impl AsRef<[u8]>]) {
        let client = self.map.as_ref().map_or(0, |map| map.owner_of(key));
        self.clients[client].queue(args);
        self.awaited.push_back(client);
    }

    pub fn receive(&mut self) -> Result<Reply> {
        self.clients.iter_mut().try_for_each(Client::flush)?;
        let client = self.awaited.pop_front().expect("a command awaits its reply");
        self.clients[client].receive().context("no reply")
    }

    pub fn call(&mut self, args: &[impl AsRef<[u8]>]) -> Result<Reply> {
        self.queue(args);
        self.receive()
    }
}
