//! `nodes.json`: the list of nodes that `waybill local` writes and the tools read.

use std::fs;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Deserializer, Serialize, de};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub region: String,
    /// Where this node's clients connect.
    #[serde(deserialize_with = "resolve")]
    pub addr: SocketAddr,
    /// Where its Redis Cluster clients connect, if it has such an address.
    #[serde(default, deserialize_with = "resolve_some", skip_serializing_if = "Option::is_none")]
    pub cluster_addr: Option<SocketAddr>,
    /// `None` for a node that is not running, or not on this machine.
    #[serde(default)]
    pub pid: Option<u32>,
    /// It began with no seat.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub spare: bool,
    /// It has no keys, so the tools send it no clients.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub log_only: bool,
    /// It hosts no replica.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gateway_only: bool,
}

/// One that began as a spare counts only if it now takes clients, in place of a node of its region that takes none.
pub fn read_nodes(path: &Path) -> Result<Vec<Node>> {
    let read = || -> Result<Vec<Node>> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
    let mut nodes = read().with_context(|| format!("cannot read nodes from {}", path.display()))?;
    nodes.retain(|it| !it.log_only);
    let is_open = |node: &Node| TcpStream::connect(node.addr).is_ok();
    for spare in Vec::from_iter(nodes.extract_if(.., |it| it.spare).filter(is_open)) {
        if let Some(former) = nodes.iter_mut().find(|it| it.region == spare.region && !is_open(it))
        {
            *former = spare;
        }
    }
    ensure!(!nodes.is_empty(), "{} lists no nodes", path.display());
    Ok(nodes)
}

fn resolve_some<'de, D: Deserializer<'de>>(input: D) -> Result<Option<SocketAddr>, D::Error> {
    resolve(input).map(Some)
}

fn resolve<'de, D: Deserializer<'de>>(input: D) -> Result<SocketAddr, D::Error> {
    let text = String::deserialize(input)?;
    let found = text.to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
    found.ok_or_else(|| de::Error::custom(format!("\"{text}\" is not a known host:port")))
}
