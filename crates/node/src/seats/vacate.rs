//! `waybill drain` and `waybill replace`: an operator's order that a spare take a node's seat.
//!
//! The order stands only while it is repeated. So a command that is interrupted before a spare has been appointed changes
//! nothing, and one that is interrupted later needs no finishing.

use std::collections::BTreeSet;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, Holder, Holders, NodeId};
use host::seats::{Call, Hindrance, Notice, Reply};
use host::{CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT};

use crate::news::Relay;
use crate::news::message::{Answer, Ask};
use crate::redis_client::Credentials;
use crate::storage::describe_spare;

/// How often the spares may give up a copy and begin again.
const COPY_RETRIES: usize = 3;

#[derive(PartialEq)]
enum Stage {
    NoSpare,
    Waiting,
    Held(Hindrance),
    Copying(String),
    /// The spare has its copies, and the holder has not begun to stop.
    Ready(String),
    Stopping,
    Starting(String),
    /// The spare that was appointed hears too few of its peers.
    Stranded(String),
    /// The spare that was appointed does not answer.
    Lost(String),
}

impl Stage {
    /// For how many of an order's lifetimes it may last. A copy takes as long as its data needs.
    fn patience(&self) -> u32 {
        match self {
            Stage::Held(Hindrance::TooFewReplicas) => 0,
            Stage::NoSpare => 2,
            Stage::Waiting
            | Stage::Held(_)
            | Stage::Ready(_)
            | Stage::Stranded(_)
            | Stage::Lost(_) => 10,
            Stage::Stopping => 40,
            Stage::Copying(_) | Stage::Starting(_) => u32::MAX,
        }
    }

    fn describe(&self, old: &Holder) -> String {
        match self {
            Stage::NoSpare => format!("no spare is running and free in {}", old.node.region),
            Stage::Waiting => "no spare has come forward yet".into(),
            Stage::Held(why) => why.to_string(),
            Stage::Copying(spare) => format!("{spare} is copying the shards"),
            Stage::Starting(spare) => format!("{spare} has been appointed, and is catching up"),
            Stage::Ready(spare) => {
                format!("{spare} is ready, but {} does not step aside", old.node.name)
            }
            Stage::Stopping => format!("{} is stopping; see its log", old.node.name),
            Stage::Stranded(spare) => {
                format!("{spare} has been appointed, and waits for more of its peers")
            }
            Stage::Lost(spare) => format!("{spare} has been appointed, and has yet to answer"),
        }
    }
}

/// Returns the successor of the node of this name, once that has caught up. `tell` gets a line at each step.
pub fn vacate(
    config: &Config,
    credentials: &Credentials,
    name: &str,
    accepts_risk: bool,
    mut tell: impl FnMut(String),
) -> Result<Holder> {
    let seat = config.seat_of(name, None).with_context(|| match config.listed(name) {
        Some(_) => describe_spare(config, name),
        None => format!("the cluster has no node named {name}; see `waybill nodes`"),
    })?;
    let (old, node) = (config.holder(seat), &config.nodes[seat]);
    anyhow::ensure!(
        !node.gateway_only,
        "{name} is only a gateway, and has nothing to hand over; just stop it"
    );
    let near = config.seat_ids().filter(|&it| config.nodes[it].region == node.region);
    // A spare that hears nobody in its region calls the peers of the first seat there.
    let shards = near.clone().take(1).chain([seat]).flat_map(|it| &config.nodes[it].shards);
    let peers = shards.flat_map(|&shard| config.hosts(shard)).copied();
    let all = BTreeSet::from_iter(near.chain(peers).map(|it| config.holder_name(it).to_owned()));
    let mut relay = Relay::new(config, credentials)?;
    relay.avoid(&[name.into()]);

    let order = Ask::Seat(Call::vacate(seat, old.generation, accepts_risk).into());
    let (mut known, mut names) = (Holders::from(&old), Vec::from_iter(all.clone()));
    let (mut last, mut since) = (Stage::Waiting, Instant::now());
    let (mut is_told, mut failed_copies) = (false, 0);
    let (step_aside, mut is_stopping) =
        (Ask::Seat(Call::step_aside(seat, old.generation).into()), false);
    loop {
        let answers = relay.ask_all(&names, order.clone())?.into_iter();
        let answers = answers.filter_map(|(name, it)| Some((name, it.ok()?.into_seat().ok()?)));
        // A silent node would slow every round.
        let replies: Vec<Reply>;
        (names, replies) = answers.unzip();
        replies.iter().for_each(|reply| _ = known.merge(&reply.holders));
        let holder = known.get(seat).expect("it began with one");
        let successor = (holder.generation > old.generation).then(|| holder.node.name.clone());
        ensure!(
            successor.as_deref() != Some(name),
            "{name} has its seat again, since the spare that took it has failed; see `waybill nodes`"
        );
        let reply_of = |name: &str| names.iter().position(|it| it == name).map(|it| &replies[it]);
        let stage = match successor.clone() {
            Some(_) if holder.is_settled => {
                let Some(other) = other_seat(&mut relay, name, &order, &known, seat)? else {
                    return Ok(holder.clone());
                };
                let other = config.nodes.get(other.0).map_or("another", |it| &it.name);
                bail!(
                    "{name} has left seat {}, but now holds seat {other}, so do not switch it off. Run \
                     this again to free it",
                    node.name
                );
            }
            Some(spare) => match reply_of(&spare) {
                Some(reply) if reply.lacks_peers => Stage::Stranded(spare),
                Some(_) => Stage::Starting(spare),
                None => Stage::Lost(spare),
            },
            None => match stage_of(&replies, seat.0 as u32) {
                Stage::Ready(_) if is_stopping => Stage::Stopping,
                stage => stage,
            },
        };
        if matches!(stage, Stage::Ready(_) | Stage::Stopping) && reply_of(name).is_some() {
            let reply = relay.ask(name, step_aside.clone()).and_then(Answer::into_seat);
            is_stopping |= reply.is_ok_and(|it| it.has_turn);
        }
        if stage != last {
            failed_copies += usize::from(stage == Stage::Held(Hindrance::CopyFails));
            (last, since, is_told) = (stage, Instant::now(), false);
        }
        // A spare is held for a moment as it first calls the other regions.
        let is_worth_a_line = last.patience() == u32::MAX || since.elapsed() >= HANDSHAKE_TIMEOUT;
        if is_worth_a_line && !std::mem::replace(&mut is_told, true) {
            tell(last.describe(&old));
        }
        if since.elapsed() >= HANDSHAKE_TIMEOUT * last.patience() || failed_copies > COPY_RETRIES {
            let why = last.describe(&old);
            ensure!(
                !matches!(last, Stage::Stranded(_)),
                "{why}. `waybill status` names them. If they are gone for good, recover the shard"
            );
            ensure!(successor.is_none(), "{why}. Start it, or replace it in its turn");
            let may_waive =
                matches!(last, Stage::Held(Hindrance::NoMajority | Hindrance::PeersUnheard));
            let advice = match may_waive && !accepts_risk {
                true => ". Bring a replica back, or see `waybill replace --accept-risk`",
                false => "",
            };
            bail!("{name} keeps its seat: {why}{advice}");
        }
        if names.is_empty() {
            names.extend(all.clone());
        }
        names.extend(successor.filter(|it| !names.contains(it)));
        thread::sleep(CONNECT_TIMEOUT / 4);
    }
}

/// A seat that the machine has taken since it `left` one. Its own word counts, and its peers' if it is silent.
fn other_seat(
    relay: &mut Relay,
    name: &str,
    order: &Ask,
    known: &Holders,
    left: NodeId,
) -> Result<Option<NodeId>> {
    let (_, answer) = relay.ask_all(&[name.into()], order.clone())?.remove(0);
    let seat = match answer {
        Ok(answer) => answer.into_seat().ok().map(|it| NodeId(it.seat as usize)),
        Err(_) => known.iter().find(|it| it.node.name == name).map(Holder::seat),
    };
    Ok(seat.filter(|&it| it != left))
}

/// How far the spares have got with a seat to which none has been appointed.
fn stage_of(replies: &[Reply], seat: u32) -> Stage {
    let mut spares = Vec::from_iter(replies.iter().flat_map(|reply| &reply.spares));
    spares.sort_by_key(|it| (&it.node.name, it.age_ms));
    spares.dedup_by_key(|it| &it.node.name);
    let hindrance = |it: &&Notice| Some(it.held.iter().find(|held| held.seat == seat)?.why());
    if let Some(spare) = spares.iter().find(|it| it.taking == Some(seat)) {
        let name = spare.node.name.clone();
        if spare.has_copied { Stage::Ready(name) } else { Stage::Copying(name) }
    } else if let Some(why) = spares.iter().find_map(hindrance) {
        Stage::Held(why)
    } else if spares.iter().any(|it| it.taking.is_none()) {
        Stage::Waiting
    } else {
        Stage::NoSpare
    }
}
