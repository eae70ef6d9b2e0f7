//! Tries changed certificates on the other nodes, before this one relies on them. Open links cannot tell how
//! that would go, since they keep the certificates that they began with.

use std::path::PathBuf;
use std::{fs, io, thread};

use anyhow::{Result, bail, ensure};
use cluster::{NodeId, ShardId};
use tracing::{error, warn};

use crate::net::hello::Identity;
use crate::net::{dial_transfer, tls};
use crate::storage::DataFolder;

/// Fails if the `new` certificates would cut any link, or might.
pub fn before_reload(old: &Identity, new: &Identity) -> Result<()> {
    let (Some(before), Some(after)) = (&old.tls, &new.tls) else { return Ok(()) };
    if after.is_same_as(before) {
        return Ok(());
    }
    let check = |node: NodeId| {
        let (Err(error), name) = (greet(new, node), new.config.holder_name(node)) else {
            return Ok(());
        };
        if !tls::is_refusal(&error) {
            // A node that refuses the hello has got past TLS.
            ensure!(
                error.kind() == io::ErrorKind::Other || !after.drops_authority_of(before),
                "ca.pem drops an authority, and {name} cannot be asked whether it still needs that \
                 ({error}). Start it first, or restart this node to drop the authority regardless"
            );
        } else if !is_refused(old, node) {
            bail!(
                "{name} and this node would refuse each other ({error}). Every ca.pem must have an \
                 authority, and be reloaded, for as long as any node uses a certificate of it"
            );
        }
        Ok(())
    };
    let is_peer = |&node: &NodeId| node != old.me && !new.config.nodes[node].is_removed();
    all_at_once(old.config.seat_ids().filter(is_peer), check).into_iter().collect()
}

/// Fails if the certificates have changed since the node last ran, and so many running nodes refuse them
/// that one of its replicas could not start.
///
/// Fewer cannot stop it, since a restart is how a node whose key has leaked is shut out. Nor can a node
/// whose own certificate has expired: no files would suit it, and it may be the next to get new ones.
pub fn before_start(folder: &DataFolder, identity: &Identity) -> Result<()> {
    let Identity { config, me, tls: Some(tls), .. } = identity else { return Ok(()) };
    if fs::read(path(folder)).is_ok_and(|recorded| recorded != tls.digest()) {
        let peers = config.seat_ids().filter(|&it| it != *me && !config.nodes[it].is_removed());
        let is_against = |it: &io::Error| tls::is_refusal(it) && !tls::is_expired_certificate(it);
        let refusing =
            all_at_once(peers, |node| greet(identity, node).err().filter(is_against).map(|_| node));
        let refusing = Vec::from_iter(refusing.into_iter().flatten());
        let names = Vec::from_iter(refusing.iter().map(|&it| config.holder_name(it))).join(", ");
        let why = format!(
            "the certificates have changed, and now this node and {names} refuse each other. Every \
             ca.pem must have an authority for as long as any node uses a certificate of it"
        );
        let cannot_start = |&&shard: &&ShardId| {
            let hosts = config.hosts(shard);
            let peers = hosts.iter().filter(|&it| it != me && !refusing.contains(it)).count();
            peers + 1 < hosts.len()
                && folder.read_order(shard).is_ok_and(|(_, order)| peers < order.witnesses_needed())
        };
        if let Some(shard) = folder.shards().iter().find(cannot_start) {
            bail!(
                "{why}. Shard {shard} could not start here. Put the earlier files back, or first \
                 give those nodes new ones or stop them"
            );
        } else if !refusing.is_empty() {
            error!("{why}");
        }
    }
    record(folder, identity);
    Ok(())
}

/// Notes which certificates the node runs with, so that a start with the same ones waits for no other node.
pub fn record(folder: &DataFolder, identity: &Identity) {
    let Some(digest) = identity.tls.as_ref().map(|tls| tls.digest()) else { return };
    let path = path(folder);
    // A full disk must not stop the node.
    if !fs::read(&path).is_ok_and(|recorded| recorded == digest)
        && let Err(error) = fs::write(&path, digest)
    {
        warn!("cannot write {}: {error}", path.display());
    }
}

fn path(folder: &DataFolder) -> PathBuf {
    folder.files.shard_path(0).with_file_name("tls-digest")
}

fn greet(identity: &Identity, node: NodeId) -> io::Result<()> {
    dial_transfer(identity, node, identity.config.nodes[node].shards[0]).map(drop)
}

fn is_refused(identity: &Identity, node: NodeId) -> bool {
    greet(identity, node).is_err_and(|it| tls::is_refusal(&it))
}

fn all_at_once<T: Send>(
    nodes: impl Iterator<Item = NodeId>,
    ask: impl Fn(NodeId) -> T + Copy + Send,
) -> Vec<T> {
    thread::scope(|scope| {
        let asking = Vec::from_iter(nodes.map(|node| scope.spawn(move || ask(node))));
        asking.into_iter().map(|it| it.join().expect("a trial does not panic")).collect()
    })
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use cluster::Config;

    use super::*;
    use crate::certificates;

    /// All certificates have expired while their nodes ran, and the first node is restarted with a new one.
    #[test]
    fn a_peer_whose_certificate_has_expired_keeps_no_renewed_node_from_starting() {
        let (site, peer) =
            (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (root, address) = (site.path().display(), peer.local_addr().unwrap());
        let node = |name, number, peer: &str| {
            format!(
                "[[node]]\nname = '{name}'\nregion = '{name}'\ndata = '{root}/{name}'\nshards = [0]\n\
                 client = '127.0.0.{number}:1'\nhttp = '127.0.0.{number}:3'\npeer = '{peer}'\n"
            )
        };
        let nodes = node("a", 2, "127.0.0.2:2") + &node("b", 3, &address.to_string());
        let file = site.path().join("cluster.toml");
        fs::write(&file, format!("cluster = 'c'\nsecurity.certificates = '{root}'\n{nodes}"))
            .unwrap();
        let config = Config::load(&file).unwrap();
        let identity = |node| Identity::new(config.clone(), NodeId(node)).unwrap();
        certificates::create(&config).unwrap();
        let folder = DataFolder::open(&config, "a").unwrap();
        record(&folder, &identity(0));

        certificates::issue(&config, NodeId(0), 1).unwrap();
        certificates::issue(&config, NodeId(1), 0).unwrap();
        let expired = identity(1).tls.unwrap();
        while expired.check_acceptable(None, config.certified_name(NodeId(1))).is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
        let answering = thread::spawn(move || {
            let (mut socket, _) = peer.accept().unwrap();
            expired.accept().unwrap().complete_io(&mut socket).unwrap_err();
        });
        before_start(&folder, &identity(0)).unwrap();
        answering.join().unwrap();
    }
}
