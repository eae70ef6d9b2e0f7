//! From a cluster file to the first turn of the loop.

use std::io;
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, RwLock};

use anyhow::{Context, Result, ensure};
use cluster::{Address, Config};
use gateway::Gateway;
use replica::Replica;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing::{info, warn};

use crate::Wake;
use crate::clients::{Clients, Slices};
use crate::clock::Clock;
use crate::hosted::Hosted;
use crate::http;
use crate::links::{Links, STRANGERS_MAX, Table};
use crate::net::hello::Identity;
use crate::net::{Listener, dial_transfer};
use crate::passwords::Passwords;
use crate::poller::{Poller, Source};
use crate::replay::replay_long_logs;
use crate::serve::{EventLoop, GatewaySide, ReplicaSide, Replicas, mailbox};
use crate::storage::{DataFolder, Hooks, Storage};
use crate::{settings, signals};

/// Runs the node until it has left on SIGTERM, or cannot go on.
pub fn run(path: &Path, name: &str) -> Result<()> {
    let signals = signals::hold_reloads()?;
    let (identity, client_tls) = settings::load(path, name)?;
    let identity = Arc::new(identity);
    let Identity { config, me, .. } = &*identity;
    let (client_address, peer_address) = listen_addresses(config, *me)?;
    let client_limit = fit_clients_to_files(config, *me)?;
    // It stays locked until the exit, since the storage threads run until then.
    let folder = ManuallyDrop::new(DataFolder::open(config, name)?);

    let Threads { clock, main, gateway: apart, wake_replicas, wake_gateway } =
        Threads::new(config)?;
    let passwords = Passwords::new(&config.users, wake_gateway.clone())?;
    let shared_identity = Arc::new(RwLock::new(identity.clone()));
    // Before recovery, so that a node that reads gigabytes is not taken for dead.
    let probe = http::start(shared_identity.clone(), clock)?;
    let hooks = storage_hooks(clock, wake_replicas.clone(), shared_identity.clone());
    let replicas = recover_all(&identity, &folder, hooks)?;
    // Only now: during a long recovery a refused connection sends everyone elsewhere at once.
    let links = Links::new(clock, identity.clone(), peer_address, main.registry())
        .with_context(|| format!("cannot listen on {peer_address}"))?;
    let is_apart = apart.is_some();
    let (to_replicas, from_gateway) = mailbox(is_apart.then_some(wake_replicas));
    let (to_gateway, from_replicas) = mailbox(is_apart.then(|| wake_gateway.clone()));
    let notes = (to_gateway, from_gateway);
    let side = ReplicaSide::new(clock, identity.clone(), replicas.clone(), links, notes);
    // Freeing gigabytes key by key would only delay the exit.
    let mut event_loop =
        ManuallyDrop::new(EventLoop { clock, poller: main, gateway: None, replicas: Some(side) });
    replay_long_logs(&mut event_loop, &replicas)?;

    let registry = apart.as_ref().unwrap_or(&event_loop.poller).registry();
    let listener = listen(&identity, (client_address, peer_address), registry, is_apart)?;
    let slices = Slices::new(is_apart);
    let settings =
        gateway::Config { start: folder.count_start()?, ..settings::gateway(config, *me) };
    event_loop.gateway = Some(GatewaySide {
        commands: signals::watch(signals, path.into(), identity.clone(), wake_gateway)?,
        gateway: Gateway::new(settings, rand::random()),
        clients: Clients::new(clock, registry.try_clone()?, client_tls, client_limit, slices),
        dialled: Table::new(identity.clone(), registry.try_clone()?),
        identity: identity.clone(),
        replicas,
        inbox: from_replicas,
        outbox: to_replicas,
        state: Default::default(),
        clock,
        listener,
        shared_identity,
        passwords,
        probe,
    });
    if let Some(poller) = apart {
        event_loop.spawn_gateway(poller)?;
    }
    event_loop.run().inspect(|()| info!("left"))
}

/// What the node's one or two event loops wait on, and how others wake them.
struct Threads {
    clock: Clock,
    main: Poller,
    /// If the gateway has a thread of its own.
    gateway: Option<Poller>,
    wake_replicas: Wake,
    wake_gateway: Wake,
}

impl Threads {
    fn new(config: &Config) -> io::Result<Threads> {
        let clock = Clock::start();
        let new_poller = || -> io::Result<(Poller, Wake)> {
            let (poller, waker) = Poller::new(clock, settings::pace(config))?;
            Ok((poller, Arc::new(move || waker.wake().expect("the poll outlives every thread"))))
        };
        let (main, wake_replicas) = new_poller()?;
        let (gateway, wake) =
            settings::gateway_thread(config).then(new_poller).transpose()?.unzip();
        let wake_gateway = wake.unwrap_or_else(|| wake_replicas.clone());
        Ok(Threads { clock, main, gateway, wake_replicas, wake_gateway })
    }
}

fn listen(
    identity: &Identity,
    (client_address, peer_address): (SocketAddr, SocketAddr),
    registry: &mio::Registry,
    gateway_thread: bool,
) -> Result<Listener> {
    let listener = Listener::bind(client_address, registry, Source::ClientListener.token())
        .with_context(|| format!("cannot listen on {client_address}"))?;
    let (cluster, node) = (&identity.config.cluster, &identity.config.nodes[identity.me]);
    let (name, shards, tls) = (&node.name, &node.shards, identity.tls.is_some());
    info!(name, cluster, ?shards, %client_address, %peer_address, tls, gateway_thread, "listening");
    Ok(listener)
}

/// The client and peer addresses, if it is safe to listen on them.
fn listen_addresses(config: &Config, me: usize) -> Result<(SocketAddr, SocketAddr)> {
    let resolve =
        |address: &Address| address.resolve().with_context(|| format!("cannot resolve {address}"));
    let (client, peer) = (resolve(&config.nodes[me].client)?, resolve(&config.nodes[me].peer)?);
    let is_trusting = config.security.trust_everyone_on_the_network;
    let otherwise = "or set trust_everyone_on_the_network = true under [security]";
    ensure!(
        is_trusting || client.ip().is_loopback() || !config.users.is_empty(),
        "anyone who can reach {client} could read and change all data; add a [[user]], {otherwise}"
    );
    ensure!(
        is_trusting || peer.ip().is_loopback() || config.security.certificates.is_some(),
        "anyone who can reach {peer} could pose as a node; set `certificates` under [security] \
         (`waybill init` makes them), {otherwise}"
    );
    Ok((client, peer))
}

/// Raises this process's limit on open files as far as it may, and returns the limit.
pub fn raise_file_limit() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).is_ok();
    if raised { maximum } else { current }.map_or(usize::MAX, |files| files as usize)
}

/// Returns how many clients fit beside all the files that the node itself needs.
fn fit_clients_to_files(config: &Config, me: usize) -> Result<usize> {
    let files = raise_file_limit();
    let outgoing: usize = (0..config.shard_count()).map(|shard| config.hosts(shard).len()).sum();
    let for_each_replica = config.nodes.len() + 64;
    let for_the_node = 64 + STRANGERS_MAX + outgoing + http::files_needed(config);
    let reserve = for_the_node + config.nodes[me].shards.len() * for_each_replica;
    ensure!(files > reserve, "this process may open {files} files, and needs over {reserve}");
    let limit = config.limits.max_clients.min(files - reserve);
    if limit < config.limits.max_clients {
        warn!(files, "the open-file limit leaves room for only {limit} clients");
    }
    Ok(limit)
}

fn storage_hooks(clock: Clock, wake: Wake, identity: Arc<RwLock<Arc<Identity>>>) -> Hooks {
    Hooks {
        now: Arc::new(move || clock.now()),
        wake,
        dial: Arc::new(move |shard, lane| {
            let identity = identity.read().expect("no holder panics").clone();
            Ok(Box::new(dial_transfer(&identity, identity.config.hosts(shard)[lane], shard)?))
        }),
    }
}

fn recover_all(identity: &Identity, folder: &DataFolder, hooks: Hooks) -> Result<Arc<Replicas>> {
    let Identity { config, me, .. } = identity;
    let recover = |&shard: &usize| {
        let lane = config.lane_of(shard, *me).expect("the node hosts this shard");
        let (storage, order, saved) =
            Storage::open(folder, shard, settings::order(config, shard, lane), hooks.clone())?;
        let replica = Replica::new(settings::replica(config, shard, lane), order, saved);
        Ok(Hosted::new(config, shard, lane, replica, storage))
    };
    let hosted = config.nodes[*me].shards.iter().map(recover).collect::<Result<_>>()?;
    Ok(Arc::new(Replicas::new(hosted, (hooks.now)())))
}
