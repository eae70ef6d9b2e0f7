//! Puts queries to the shards' histories, and an admin's requests to other machines, away from the gateway's loop.

use std::io::{self, BufReader, Read, Write};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cluster::{NodeId, ShardId};
use gateway::{ClientId, Search, Searched};
use host::history::{Found, Query, Question};
use prost::Message;
use resp::Reply;

use crate::Wake;
use crate::net::hello::Identity;
use crate::net::{Stream, dial_transfer};
use crate::news::message::{Answer, Takes};
use crate::news::{self, Desk, relay};
use crate::transfer::message::{self, Ask};

/// Each has a thread and a socket.
const SEARCHES_MAX: usize = 32;
/// The next replica is dialled too if one has not answered the hello in this time.
const DIAL_PATIENCE: Duration = Duration::from_millis(500);

pub(crate) struct Searches {
    running: usize,
    sender: mpsc::Sender<(ClientId, Reply)>,
    replies: mpsc::Receiver<(ClientId, Reply)>,
    wake: Wake,
}

impl Searches {
    pub fn new(wake: Wake) -> Searches {
        let (sender, replies) = mpsc::channel();
        Searches { running: 0, sender, replies, wake }
    }

    /// Its reply comes from [`Searches::poll`].
    pub fn begin(&mut self, identity: Arc<Identity>, desk: Arc<Desk>, search: Search) {
        let (sender, wake, client) = (self.sender.clone(), self.wake.clone(), search.client);
        let finish = move |found: Result<Vec<u8>>| {
            let refusal = |why| Reply::error(format!("ERR {why:#}").replace(['\r', '\n'], " "));
            let reply = found.map_or_else(refusal, |it| Reply::Bulk(it.into()));
            if sender.send((client, reply)).is_ok() {
                wake();
            }
        };
        self.running += 1;
        if self.running > SEARCHES_MAX {
            return finish(Err(anyhow!("this node is busy with other searches")));
        }
        let on_thread = finish.clone();
        let work = move || {
            on_thread(match search.searched {
                Searched::History(it) => {
                    run(&identity, &desk, it, search).map(|it| it.encode_to_vec())
                }
                Searched::Machines => relay::carry_out(&desk, search.query),
                Searched::News => Ok(desk.public_news().into()),
            })
        };
        if let Err(error) = thread::Builder::new().name("search".into()).spawn(work) {
            finish(Err(error.into()));
        }
    }

    pub fn poll(&mut self) -> Option<(ClientId, Reply)> {
        self.replies.try_recv().ok().inspect(|_| self.running -= 1)
    }
}

fn run(
    identity: &Arc<Identity>,
    desk: &Desk,
    shard: ShardId,
    Search { query, permissions, is_admin, .. }: Search,
) -> Result<Found> {
    let query = Query::decode(query).ok().filter(|it| it.question.is_some());
    let query = query.context("that is no query; use `waybill history` or `waybill lost`")?;
    let query = Query { permissions, ..query };
    query.check().map_err(anyhow::Error::msg)?;
    if let Some(Question::Inherit(_)) = query.question {
        ensure!(is_admin, "NOPERM only an admin may have a history copied");
        return ask_majority(identity, shard, &query);
    }
    ask_shard(identity, desk, shard, &query)
}

/// Asks all the shard's replicas at once, and fails unless most of them answer.
fn ask_majority(identity: &Arc<Identity>, shard: ShardId, query: &Query) -> Result<Found> {
    let hosts = identity.config.full_hosts(shard);
    let ask = |node: NodeId| ask_replica(dial_transfer(identity, node, shard)?, query);
    let (answers, problems): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let threads = Vec::from_iter(hosts.iter().map(|&node| scope.spawn(move || ask(node))));
        threads
            .into_iter()
            .map(|it| it.join().expect("asking does not panic"))
            .partition(Result::is_ok)
    });
    let most = if answers.len() > problems.len() { answers } else { problems };
    most.into_iter()
        .next()
        .with_context(|| format!("the node's cluster file has no shard {shard}"))?
}

/// Asks the shard's replicas, nearest first, as far as [`Found::best_of`] needs them.
pub(super) fn ask_shard(
    identity: &Arc<Identity>,
    desk: &Desk,
    shard: ShardId,
    query: &Query,
) -> Result<Found> {
    let config = &identity.config;
    ensure!(config.has_shard(shard), "the node's cluster file has no shard {shard}");
    if let Some(Question::LoneTakes(asked)) = &query.question {
        if let Some(node) = config.gateway_only_ids().find(|it| it.0 == asked.node as usize) {
            let ask = news::message::Ask::Takes(asked.slots.clone());
            let Answer::Takes(Takes { takes, running_ms }) =
                desk.ask(config.holder_name(node), ask)?
            else {
                bail!("that node gave another answer");
            };
            // Only a shard knows the order time. It is asked last, so the gateway's start comes out no earlier than it was.
            let found = ask_shard(identity, desk, shard, &Query::for_nothing())?;
            ensure!(!found.is_behind, "no replica of shard {shard} is up to date");
            return Ok(Found::of_gateway(takes, found.now - Duration::from_millis(running_ms)));
        }
        let node = config.hosts(shard).iter().copied().find(|it| it.0 == asked.node as usize);
        let node = node.with_context(|| format!("that node is no host of shard {shard}"))?;
        return ask_replica(dial_transfer(identity, node, shard)?, query);
    }
    let mut problems = Vec::new();
    let best = Found::best_of(links(identity, shard).filter_map(|(node, link)| {
        let answer = link.map_err(Into::into).and_then(|link| ask_replica(link, query));
        answer.map_err(|why| problems.push(format!("{}: {why:#}", config.holder_name(node)))).ok()
    }));
    best.with_context(|| problems.join("; "))
}

/// Dials a shard's replicas as they are needed, nearest first. One that is slow to answer does not hold up the next.
fn links(
    identity: &Arc<Identity>,
    shard: ShardId,
) -> impl Iterator<Item = (NodeId, io::Result<Stream>)> {
    let (sender, dialled) = mpsc::channel();
    let lanes = identity.config.nearest_lanes(identity.me).swap_remove(shard.0);
    let hosts = identity.config.hosts(shard);
    let mut undialled =
        Vec::from_iter(lanes.into_iter().map(|lane| (hosts[lane], sender.clone()))).into_iter();
    std::iter::from_fn(move || {
        for (node, sender) in undialled.by_ref() {
            let identity = identity.clone();
            thread::spawn(move || drop(sender.send((node, dial_transfer(&identity, node, shard)))));
            if let Ok(link) = dialled.recv_timeout(DIAL_PATIENCE) {
                return Some(link);
            }
        }
        dialled.recv().ok()
    })
}

pub(super) fn ask_replica(mut link: impl Read + Write, query: &Query) -> Result<Found> {
    message::ask(&mut link, Ask::History(Box::new(query.clone())))?;
    Ok(Found::decode(message::read_slices(&mut BufReader::new(link))?)?)
}
