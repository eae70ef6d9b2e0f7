//! Dials a node, or a Redis, for the subcommands that ask it what any client could ask.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use client::Client;
use cluster::{Address, Config, Contact, NodeId};
use resp::Reply;

use crate::net::tls::{self, ForeignTls};
use crate::net::{IO_TIMEOUT, Stream};

#[derive(Clone, Default)]
pub struct Credentials {
    /// A user and its password.
    pub login: Option<(String, String)>,
    /// The files of a user's certificate and of its key.
    pub certificate: Option<(PathBuf, PathBuf)>,
    /// The authority to trust, if the nodes show clients a certificate that is not the cluster's
    /// own.
    pub authority: Option<PathBuf>,
}

/// Connects to the client address of the seat's holder, with TLS if the cluster file says so, and logs in.
///
/// The connection has no hold and allows no stale reads, whatever its user's settings are. So a node that is out of
/// touch with a shard says so at once, and never answers from old data.
pub fn connect(config: &Config, seat: NodeId, credentials: &Credentials) -> Result<Client> {
    connect_within(config, &config.holder(seat).node, credentials, IO_TIMEOUT)
}

/// The same for any machine. `timeout` holds for each read and write after the login.
pub fn connect_within(
    config: &Config,
    machine: &Contact,
    credentials: &Credentials,
    timeout: Duration,
) -> Result<Client> {
    config.check_not_banned(&machine.name).map_err(anyhow::Error::msg)?;
    let tls = tls::dial_as_client(config, machine, credentials)?;
    let mut client = Client::over(Stream::connect(&machine.client, tls)?);
    if let Some((user, password)) = &credentials.login {
        client.call_ok(&["AUTH", user, password])?;
    }
    client.set_timeout(timeout)?;
    client.queue(&["READWRITE"]);
    client.queue(&["WB.HOLD", "0"]);
    for _ in 0..2 {
        match client.receive().context("no reply")? {
            // Release 0.2.1 lets only those who may write set a hold.
            Reply::Error(why) if !why.starts_with("NOPERM") => bail!("{why}"),
            _ => {}
        }
    }
    Ok(client)
}

/// Whether a node has answered, and will not have this login. Every other node would say the same.
pub fn is_about_login(error: &str) -> bool {
    ["NOAUTH", "NOPERM", "WRONGPASS"].iter().any(|code| error.starts_with(code))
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
