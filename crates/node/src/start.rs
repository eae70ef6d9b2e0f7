//! From a cluster file to the first turn of the loop.

use std::io;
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
use crate::links::{Layout, Links, STRANGERS_MAX, Table};
use crate::net::hello::Identity;
use crate::net::{Listener, dial_transfer};
use crate::passwords::Passwords;
use crate::poller::{Poller, Source};
use crate::serve::{EventLoop, GatewaySide, ReplicaSide, Replicas, mailbox};
use crate::storage::{DataFolder, Hooks, Storage};
use crate::{settings, signals};

/// Runs the node until it has left on SIGTERM, or cannot go on.
pub fn run(path: &Path, name: &str) -> Result<()> {
    let signals = signals::hold_reloads()?;
    let (identity, client_tls) = settings::load(path, name)?;
    let identity = Arc::new(identity);
    let Identity { config, me, .. } = &*identity;
    let node = &config.nodes[*me];
    let (client_address, peer_address) = listen_addresses(config, *me)?;
    let client_limit = fit_clients_to_files(config, *me)?;
    let folder = DataFolder::open(config, name)?;

    let clock = Clock::start();
    let (poller, wake_replicas) = new_poller(clock, config)?;
    let gateway_thread = settings::gateway_thread(config);
    let apart = gateway_thread.then(|| new_poller(clock, config)).transpose()?;
    let (gateway_registry, wake_gateway) = match &apart {
        Some((poller, wake)) => (poller.registry(), wake.clone()),
        None => (poller.registry(), wake_replicas.clone()),
    };
    let passwords = Passwords::new(&config.users, wake_gateway.clone())?;
    let shared_identity = Arc::new(RwLock::new(identity.clone()));
    // Before recovery, so that a node that reads gigabytes is not taken for dead.
    let probe = http::start(shared_identity.clone(), clock)?;
    let hooks = storage_hooks(clock, wake_replicas.clone(), shared_identity.clone());
    let hosted = node.shards.iter().map(|&shard| recover(&identity, &folder, shard, hooks.clone()));
    let replicas = Arc::new(Replicas::new(hosted.collect::<Result<_>>()?, clock.now()));

    // Only now: during a long recovery a refused connection sends everyone elsewhere at once.
    let listener = Listener::bind(client_address, gateway_registry, Source::ClientListener.token())
        .with_context(|| format!("cannot listen on {client_address}"))?;
    let links = Links::new(clock, identity.clone(), peer_address, poller.registry())
        .with_context(|| format!("cannot listen on {peer_address}"))?;
    let (to_replicas, from_gateway) = mailbox(gateway_thread.then_some(wake_replicas));
    let (to_gateway, from_replicas) = mailbox(gateway_thread.then(|| wake_gateway.clone()));
    let gateway = GatewaySide {
        commands: signals::watch(signals, path.into(), identity.clone(), wake_gateway)?,
        gateway: Gateway::new(settings::gateway(config, *me), rand::random()),
        clients: Clients::new(
            clock,
            gateway_registry.try_clone()?,
            client_tls,
            client_limit,
            Slices::new(gateway_thread),
        ),
        dialled: Table::new(identity.clone(), gateway_registry.try_clone()?),
        identity: identity.clone(),
        replicas: replicas.clone(),
        inbox: from_replicas,
        outbox: to_replicas,
        state: Default::default(),
        clock,
        listener,
        shared_identity,
        passwords,
        probe,
    };
    let replicas =
        ReplicaSide::new(clock, identity.clone(), replicas, links, (to_gateway, from_gateway));
    let (cluster, shards, tls) = (&config.cluster, &node.shards, identity.tls.is_some());
    info!(name, cluster, ?shards, %client_address, %peer_address, tls, gateway_thread, "listening");
    let mut event_loop =
        EventLoop { clock, poller, gateway: Some(gateway), replicas: Some(replicas) };
    if let Some((poller, _)) = apart {
        event_loop.spawn_gateway(poller)?;
    }
    let outcome = event_loop.run();
    // Freeing gigabytes key by key would only delay the exit. The folder stays locked until then,
    // since the storage threads still run.
    std::mem::forget((event_loop, folder));
    outcome.inspect(|()| info!("left"))
}

fn new_poller(clock: Clock, config: &Config) -> io::Result<(Poller, Wake)> {
    let (poller, waker) = Poller::new(clock, settings::pace(config))?;
    Ok((poller, Arc::new(move || waker.wake().expect("the poll outlives every thread"))))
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

/// Raises the file limit, and returns how many clients fit beside all that the node itself needs.
fn fit_clients_to_files(config: &Config, me: usize) -> Result<usize> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).is_ok();
    let files = if raised { maximum } else { current }.map_or(usize::MAX, |files| files as usize);

    let outgoing: usize = (0..config.shard_count()).map(|shard| config.hosts(shard).len()).sum();
    let for_each_replica = config.nodes.len() + 64;
    let for_the_node = 64
        + 2 * Layout::new(config, me).neighbours().count()
        + STRANGERS_MAX
        + outgoing
        + http::files_needed(config);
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

fn recover(identity: &Identity, folder: &DataFolder, shard: usize, hooks: Hooks) -> Result<Hosted> {
    let Identity { config, me, .. } = identity;
    let lane = config.lane_of(shard, *me).expect("the node hosts this shard");
    let (storage, order, saved) =
        Storage::open(folder, shard, settings::order(config, shard, lane), hooks)?;
    let replica = Replica::new(settings::replica(config, shard, lane), order, saved);
    Ok(Hosted::new(config, shard, lane, replica, storage))
}
