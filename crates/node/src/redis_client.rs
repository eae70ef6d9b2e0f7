//! A blocking Redis client, for the subcommands that ask a node what any client could ask.

use std::io::{Read, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, NodeId};
use resp::Reply;

use crate::net::{Stream, tls};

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

pub struct RedisClient {
    stream: Stream,
}

impl RedisClient {
    /// Connects to the client address of `node`, with TLS if the cluster file says so, and logs in.
    pub fn connect(
        config: &Config,
        node: NodeId,
        credentials: &Credentials,
    ) -> Result<RedisClient> {
        let tls = tls::dial_as_client(config, node, credentials)?;
        let stream = Stream::connect(&config.nodes[node].client, tls)?;
        let mut client = RedisClient { stream };
        if let Some((user, password)) = &credentials.login {
            client.call(&["AUTH", user, password])?;
        }
        Ok(client)
    }

    /// Sends one command and waits for its reply. An error reply becomes an `Err`.
    pub fn call(&mut self, args: &[impl AsRef<[u8]>]) -> Result<Reply> {
        let mut request = Vec::new();
        resp::encode_command(args, &mut request);
        self.stream.write_all(&request)?;
        self.stream.flush()?;

        let mut input = Vec::new();
        let mut buffer = vec![0; 1 << 20];
        loop {
            let count = self.stream.read(&mut buffer).context("no reply")?;
            ensure!(count > 0, "the node closed the connection");
            input.extend_from_slice(&buffer[..count]);
            match Reply::decode(&input)? {
                Some((Reply::Error(error), _)) => bail!("{error}"),
                Some((reply, _)) => return Ok(reply),
                None => {}
            }
        }
    }
}
