//! Opens the ports that a later cluster file gives a holder.
//!
//! Clients and subcommands are sent to a new address as soon as the file is applied, so the node listens there at once.
//! Its old ports stay open until it restarts.

use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result, ensure};
use cluster::{Config, NodeId};
use gateway::Entrance;
use mio::Registry;
use tracing::error;

use crate::net::Listener;
use crate::poller::Source;
use crate::{http, start};

#[derive(Clone, Copy, PartialEq)]
enum Service {
    Clients(Entrance),
    Http,
}

type Port = (Service, SocketAddr);

pub struct Ports {
    open: Vec<Port>,
    /// That of this node in its seat. The addresses of another are its successor's.
    generation: u32,
    registry: Registry,
    http: http::Opener,
}

impl Ports {
    /// The node has opened those of `config` already.
    pub fn new(
        config: &Config,
        me: NodeId,
        registry: Registry,
        http: http::Opener,
    ) -> Result<Ports> {
        Ok(Ports {
            open: listed(config, me)?,
            generation: config.nodes[me].generation,
            registry,
            http,
        })
    }

    pub fn check(&self, config: &Config, me: NodeId) -> Result<()> {
        self.lacking(config, me)?.into_iter().try_for_each(|(_, address)| {
            ensure!(
                !self.open.iter().any(|it| overlap(it.1, address)),
                "{address} serves something else until this node restarts. First move that to a free \
                 port, and `waybill restart`"
            );
            TcpListener::bind(address)
                .map(drop)
                .with_context(|| format!("cannot listen on {address}"))
        })
    }

    /// Returns the new listeners for clients. A failure is only logged, since the rest of the file must take effect.
    pub fn open_new(&mut self, config: &Config, me: NodeId) -> Vec<(Entrance, Listener)> {
        let lacking = self.lacking(config, me).inspect_err(|why| error!("{why:#}"));
        let mut listeners = Vec::new();
        for (service, address) in lacking.unwrap_or_default() {
            let opened = match service {
                Service::Http => self.http.open(address),
                Service::Clients(entrance) => {
                    Listener::bind(address, &self.registry, Source::Listener.token())
                        .map(|it| listeners.push((entrance, it)))
                }
            };
            match opened {
                Ok(()) => self.open.push((service, address)),
                Err(why) => error!("cannot listen on {address}: {why}"),
            }
        }
        listeners
    }

    fn lacking(&self, config: &Config, me: NodeId) -> Result<Vec<Port>> {
        if config.nodes[me].generation != self.generation {
            return Ok(Vec::new());
        }
        let mut ports = listed(config, me)?;
        ports.retain(|new| !self.open.iter().any(|open| open.0 == new.0 && overlap(open.1, new.1)));
        Ok(ports)
    }
}

/// A port cannot be open on one address and on all of them at once.
fn overlap(a: SocketAddr, b: SocketAddr) -> bool {
    a == b || a.port() == b.port() && (a.ip().is_unspecified() || b.ip().is_unspecified())
}

fn listed(config: &Config, me: NodeId) -> Result<Vec<Port>> {
    let http = config.nodes[me].http.as_ref().map(start::resolve).transpose()?;
    let clients = start::client_addresses(config, me)?.into_iter();
    let clients = clients.map(|(entrance, address)| (Service::Clients(entrance), address));
    Ok(clients.chain(http.map(|it| (Service::Http, it))).collect())
}
