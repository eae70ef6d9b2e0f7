//! Asks every shard's history through one node, as a client that has logged in.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use client::Client;
use cluster::{Config, NodeId, ShardId};
use host::history::{Found, Query};
use node::redis_client::{self, Credentials};
use prost::Message;
use resp::Reply;

use super::Scope;
use crate::login::nodes_to_try;

/// So many shards are asked at a time.
const CONNECTIONS: usize = 16;
/// A replica that stops answering is given up by the node much sooner.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Shards {
    pub config: Config,
    node: NodeId,
    credentials: Credentials,
    idle: Mutex<Vec<Client>>,
}

impl Shards {
    pub fn through(node: NodeId, config: &Config, credentials: Credentials) -> Shards {
        Shards { config: config.clone(), node, credentials, idle: Mutex::default() }
    }

    /// Picks the first node that gets a current answer from every shard, or else the one that gets most.
    pub(super) fn connect(scope: &Scope) -> Result<Shards> {
        let config = node::news::locate(&scope.cluster.path())?;
        let (mut candidates, mut problems) = (Vec::new(), Vec::new());
        for node in nodes_to_try(&config, scope.node.as_deref())? {
            let shards = Shards::through(node, &config, scope.login.credentials());
            if let Err(problem) = shards.client().and_then(|mut it| it.call_ok(&["PING"])) {
                problems.push(format!("{}: {problem:#}", config.holder_name(node)));
                continue;
            } else if scope.node.is_some() {
                return Ok(shards);
            }
            let is_current =
                |(_, found): &(_, Result<Found>)| found.as_ref().is_ok_and(|it| !it.is_behind);
            match shards.find(&Query::for_nothing()).iter().filter(|it| !is_current(it)).count() {
                0 => return Ok(shards),
                missing => candidates.push((missing, shards)),
            }
        }
        let best = candidates.into_iter().min_by_key(|(missing, _)| *missing);
        let why = || anyhow!("no node could search the history\n  {}", problems.join("\n  "));
        best.map(|(_, shards)| shards).ok_or_else(why)
    }

    pub fn client(&self) -> Result<Client> {
        self.client_of(self.node)
    }

    pub fn client_of(&self, node: NodeId) -> Result<Client> {
        redis_client::connect(&self.config, node, &self.credentials)
    }

    /// Each shard's name, and its whole answer to a [`host::history::Find`].
    pub fn find(&self, query: &Query) -> Vec<(String, Result<Found>)> {
        each_of(&Vec::from_iter(self.config.shard_ids()), |shard| {
            (format!("shard {shard}"), query.find_all(|query| self.ask(shard, query)))
        })
    }

    pub fn ask(&self, shard: ShardId, query: &Query) -> Result<Found> {
        let idle = self.idle.lock().expect("no holder panics").pop();
        let mut client = idle.map_or_else(|| self.client(), Ok)?;
        client.set_timeout(SEARCH_TIMEOUT)?;
        let (shard, query) = (shard.to_string(), query.encode_to_vec());
        let reply = client.call(&[b"WB.HISTORY", shard.as_bytes(), &query])?;
        self.idle.lock().expect("no holder panics").push(client);
        match reply {
            Reply::Bulk(found) => Ok(Found::decode(found)?),
            Reply::Error(why) => bail!("{}", why.trim_start_matches("ERR ")),
            _ => bail!("unexpected reply {reply:?}"),
        }
    }
}

pub fn each_of<T: Send>(shards: &[ShardId], work: impl Fn(ShardId) -> T + Sync) -> Vec<T> {
    let together = |some: &[ShardId]| node::backup::in_parallel(some.iter().copied(), &work);
    shards.chunks(CONNECTIONS).flat_map(together).map(|(_, result)| result).collect()
}
