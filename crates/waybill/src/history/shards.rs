//! Asks every shard through one node, as a client that has logged in.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use client::Client;
use cluster::{Config, NodeId, ShardId, SlotSet};
use host::history::{Found, Query};
use node::backup::in_parallel;
use node::redis_client::{self, Credentials, is_about_login};
use prost::Message;
use resp::Reply;

use crate::login::{LoginArgs, nodes_to_try};
use crate::status::ClusterFile;

/// So many shards are asked at a time.
const CONNECTIONS: usize = 16;
/// A replica that stops answering is given up by the node much sooner.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(600);
/// Slots have no owner while they change hands, so the shards are asked again for this long.
const HAND_OVER_WAIT: Duration = Duration::from_secs(3);

pub struct Shards {
    pub config: Config,
    pub credentials: Credentials,
    node: NodeId,
    idle: Mutex<Vec<Client>>,
}

/// Each shard's answer, or why it gave none.
pub struct Answers(pub Vec<(ShardId, Result<Found>)>);

impl Shards {
    /// Goes through the node of this name, or else one that gets a current answer from most shards.
    pub fn connect(file: &ClusterFile, login: &LoginArgs, node: Option<&str>) -> Result<Shards> {
        Shards::choose(file, login, node, |shards| {
            let answers = shards.ask_once(|shard| shards.ask(shard, &Query::for_nothing()));
            Ok(answers.0.len() - answers.current().count())
        })
    }

    /// Goes through the node of this name, or else the one through which `lacking` counts least.
    pub fn choose(
        file: &ClusterFile,
        login: &LoginArgs,
        name: Option<&str>,
        lacking: impl Fn(&Shards) -> Result<usize> + Sync,
    ) -> Result<Shards> {
        let (config, credentials) = login.locate(file)?;
        let through = |node: NodeId| {
            let idle = vec![redis_client::connect(&config, node, &credentials)?].into();
            let shards =
                Shards { config: config.clone(), credentials: credentials.clone(), node, idle };
            anyhow::Ok((if name.is_some() { 0 } else { lacking(&shards)? }, shards))
        };
        let nodes = nodes_to_try(&config, name)?;
        let mut tries = vec![(nodes[0], through(nodes[0]))];
        let is_decided = match &tries[0].1 {
            Ok((lacking, _)) => *lacking == 0,
            Err(why) => is_about_login(&why.to_string()),
        };
        if !is_decided {
            tries.extend(in_parallel(nodes[1..].iter().copied(), through));
        }
        let mut problems = Vec::new();
        let answered = tries.into_iter().filter_map(|(node, outcome)| {
            let note = |why| problems.push(format!("{}: {why:#}", config.holder_name(node)));
            outcome.map_err(note).ok()
        });
        let best = answered.min_by_key(|(lacking, _)| *lacking).map(|(_, shards)| shards);
        best.ok_or_else(|| anyhow!("no node could answer\n  {}", problems.join("\n  ")))
    }

    pub fn client(&self) -> Result<Client> {
        redis_client::connect(&self.config, self.node, &self.credentials)
    }

    /// Each shard's whole answer to a [`host::history::Find`].
    pub fn find(&self, query: &Query) -> Answers {
        self.ask_all(|shard| query.find_all(|query| self.ask(shard, query)))
    }

    /// Has `ask` put its questions to each shard, and again if some slots were changing hands meanwhile.
    pub fn ask_all(&self, ask: impl Fn(ShardId) -> Result<Found> + Sync) -> Answers {
        let mut deadline = None;
        loop {
            let answers = self.ask_once(&ask);
            if answers.slots_left_out().is_none()
                || Instant::now() > *deadline.get_or_insert(Instant::now() + HAND_OVER_WAIT)
            {
                return answers;
            }
            thread::sleep(HAND_OVER_WAIT / 30);
        }
    }

    fn ask_once(&self, ask: impl Fn(ShardId) -> Result<Found> + Sync) -> Answers {
        let shards = Vec::from_iter(self.config.shard_ids());
        Answers(shards.iter().copied().zip(each_of(&shards, ask)).collect())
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

impl Answers {
    /// The answers of the shards that are up to date.
    pub fn current(&self) -> impl Iterator<Item = &Found> + Clone {
        self.0.iter().filter_map(|(_, found)| found.as_ref().ok()).filter(|it| !it.is_behind)
    }

    /// Why these may not be the present answers of all shards. Only if there is no reason does an empty answer mean "none".
    pub fn shortfalls(&self) -> Vec<String> {
        let of_shards = self.0.iter().filter_map(|(shard, found)| match found {
            Err(why) => Some(format!("shard {shard} did not answer: {why:#}")),
            Ok(found) => found.is_behind.then(|| format!("shard {shard} is not up to date")),
        });
        let of_slots = self.slots_left_out().map(|slots| {
            format!(
                "no shard that was asked owns slots {slots}: they have no owner, or the cluster file \
                 lacks a shard. See `waybill status`"
            )
        });
        of_shards.chain(of_slots).collect()
    }

    /// Absent also if some shard has given no current answer, since that one may own them.
    fn slots_left_out(&self) -> Option<SlotSet> {
        let slots = Found::unowned_slots(self.current());
        (self.current().count() == self.0.len() && !slots.is_empty()).then_some(slots)
    }
}

pub fn each_of<T: Send>(shards: &[ShardId], work: impl Fn(ShardId) -> T + Sync) -> Vec<T> {
    let together = |some: &[ShardId]| in_parallel(some.iter().copied(), &work);
    shards.chunks(CONNECTIONS).flat_map(together).map(|(_, result)| result).collect()
}
