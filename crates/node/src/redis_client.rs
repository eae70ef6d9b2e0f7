//! Dials a node, or a Redis, for the subcommands that ask it what any client could ask.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use client::Client;
use cluster::{Address, Config, NodeId};

use crate::net::Stream;
use crate::net::tls::{self, ForeignTls};

#[derive(Default)]
pub struct Credentials {
    /// A user and its password.
    pub login: Option<(String, String)>,
    /// The files of a user's certificate and of its key.
    pub certificate: Option<(PathBuf, PathBuf)>,
    /// The authority to trust, if the nodes show clients a certificate that is not the cluster's
    /// own.
    pub authority: Option<PathBuf>,
}

/// Connects to the client address of `node`, with TLS if the cluster file says so, and logs in.
pub fn connect(config: &Config, node: NodeId, credentials: &Credentials) -> Result<Client> {
    config.check_not_banned(config.holder_name(node)).map_err(anyhow::Error::msg)?;
    let tls = tls::dial_as_client(config, node, credentials)?;
    let mut client = Client::over(Stream::connect(&config.nodes[node].client, tls)?);
    if let Some((user, password)) = &credentials.login {
        client.call_ok(&["AUTH", user, password])?;
    }
    Ok(client)
}

/// Connects to a server that is not in the cluster file.
pub fn connect_to(address: &Address, tls: Option<&ForeignTls>) -> Result<Client> {
    let tls = tls.map(|tls| tls.dial(address.host())).transpose()?;
    Ok(Client::over(Stream::connect(address, tls)?))
}

impl client::Stream for Stream {
    fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        Stream::set_timeout(self, timeout)
    }
}
