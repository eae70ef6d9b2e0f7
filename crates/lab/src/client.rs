//! A small blocking Redis client, for set-up, probes and tests.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use resp::Reply;
use rustls::pki_types::ServerName;

use crate::tls::{Authority, Transport};

const TIMEOUT: Duration = Duration::from_secs(30);

/// Credentials for a server that asks for them.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct Login {
    /// The user to log in as
    #[arg(long, requires = "password")]
    pub user: Option<String>,
    /// The password to log in with
    #[arg(long, env = "WAYBILL_PASSWORD", hide_env_values = true)]
    pub password: Option<String>,
    /// Speak TLS, and trust this authority
    #[arg(long, value_name = "FILE", value_parser = |path: &str| Authority::load(path.as_ref()))]
    pub cacert: Option<Authority>,
    /// The name to expect in certificates, as given to `init --client-name` [default: each node's IP address]
    #[arg(long, value_name = "NAME", value_parser = |name: &str| ServerName::try_from(name.to_owned()))]
    pub tls_name: Option<ServerName<'static>>,
}

impl Login {
    /// The `AUTH` command, if there is a password.
    pub fn command(&self) -> Option<[&str; 3]> {
        Some(["AUTH", self.user.as_deref().unwrap_or("default"), self.password.as_deref()?])
    }
}

pub struct Client {
    socket: Transport<TcpStream>,
    input: Vec<u8>,
    parsed: usize,
    output: Vec<u8>,
}

impl Client {
    pub fn connect(addr: SocketAddr) -> Result<Client> {
        Client::connect_as(addr, &Login::default())
    }

    pub fn connect_as(addr: SocketAddr, login: &Login) -> Result<Client> {
        Client::connect_within(addr, login, TIMEOUT)
    }

    /// `timeout` holds for the connection, and then for each read and write.
    pub fn connect_within(addr: SocketAddr, login: &Login, timeout: Duration) -> Result<Client> {
        let socket = TcpStream::connect_timeout(&addr, timeout)
            .with_context(|| format!("cannot connect to {addr}"))?;
        socket.set_nodelay(true)?;
        let socket = Transport::new(socket, addr, login)?;
        let mut client = Client { socket, input: Vec::new(), parsed: 0, output: Vec::new() };
        client.set_timeout(timeout)?;
        if let Some(auth) = login.command()
            && let Reply::Error(error) = client.call(&auth)?
        {
            bail!("{addr} refused the login: {error}");
        }
        Ok(client)
    }

    pub fn set_timeout(&mut self, timeout: Duration) -> Result<()> {
        self.socket.socket.set_read_timeout(Some(timeout))?;
        Ok(self.socket.socket.set_write_timeout(Some(timeout))?)
    }

    /// Sends one command and waits for its reply. An error reply is a reply, not an `Err`.
    pub fn call(&mut self, args: &[impl AsRef<[u8]>]) -> Result<Reply> {
        self.queue(args);
        self.receive()
    }

    /// Adds a command to the pipeline, which the next [`Self::receive`] or [`Self::flush`] sends.
    pub fn queue(&mut self, args: &[impl AsRef<[u8]>]) {
        resp::encode_command(args, &mut self.output);
    }

    pub fn flush(&mut self) -> Result<()> {
        self.socket.write_all(&self.output)?;
        self.socket.flush()?;
        self.output.clear();
        Ok(())
    }

    pub fn receive(&mut self) -> Result<Reply> {
        self.flush()?;
        loop {
            if let Some((reply, length)) = Reply::decode(&self.input[self.parsed..])? {
                self.parsed += length;
                return Ok(reply);
            }
            self.input.drain(..std::mem::take(&mut self.parsed));
            let held = self.input.len();
            self.input.resize(held + held.max(16 << 10), 0);
            let read = self.socket.read(&mut self.input[held..]);
            self.input.truncate(held + read.as_ref().map_or(0, |&count| count));
            match read {
                // A read with a timeout is not restarted after a signal, such as a node's SIGCHLD.
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => ensure!(read.context("no reply")? > 0, "the server closed the connection"),
            }
        }
    }
}
