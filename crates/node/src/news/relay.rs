//! `WB.ASK`, by which an admin's subcommand puts a request to any machines through one node. It needs only that node's
//! client port, and one login.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use client::Client;
use cluster::{Config, NodeId};
use host::HANDSHAKE_TIMEOUT;
use prost::Message;
use resp::Reply;

use super::Desk;
use super::message::{Answer, Ask, Request, Response};
use crate::http::{SURVEY_TIMEOUT, ask_any};
use crate::redis_client::{self, Credentials, is_about_login};

/// A request is cut into arguments of this size, so that a low `limits.max_value` does not stop it.
pub const PIECE_BYTES: usize = 64;

const ASK: &[u8] = b"WB.ASK";

#[derive(Message)]
struct Order {
    #[prost(string, repeated, tag = "1")]
    names: Vec<String>,
    #[prost(message, required, tag = "2")]
    request: Request,
}

#[derive(Message)]
struct Outcome {
    #[prost(btree_map = "string, message", tag = "1")]
    responses: BTreeMap<String, Response>,
    #[prost(btree_map = "string, string", tag = "2")]
    failures: BTreeMap<String, String>,
}

/// The node's side. It asks all at once, and gives up on the rest once no answer has come for a while.
pub(crate) fn carry_out(desk: &Arc<Desk>, order: Bytes) -> Result<Vec<u8>> {
    let Order { mut names, request } = Order::decode(order).unwrap_or_default();
    let ask = request.ask.context("this node's release does not know that request")?;
    names.retain(|name| desk.knows(name));
    names.sort();
    names.dedup();
    let (sender, answers) = mpsc::channel();
    for name in names {
        let (desk, ask, sender) = (desk.clone(), ask.clone(), sender.clone());
        let call = move || drop(sender.send((desk.ask_or_hear_refusal(&name, ask), name)));
        thread::Builder::new().name("news-call".into()).spawn(call)?;
    }
    drop(sender);
    let mut outcome = Outcome::default();
    while let Ok((answer, name)) = answers.recv_timeout(SURVEY_TIMEOUT) {
        match answer {
            Ok(it) => drop(outcome.responses.insert(name, Response { answer: Some(it) })),
            Err(why) => drop(outcome.failures.insert(name, format!("{why:#}"))),
        }
    }
    Ok(outcome.encode_to_vec())
}

#[derive(Debug, thiserror::Error)]
#[error("this takes an admin's login: give --user and WAYBILL_PASSWORD")]
pub struct NotAnAdmin;

/// Each name with its answer, or with why none came.
type Answers = Vec<(String, Result<Answer, String>)>;

/// The subcommand's side. If its node fails it goes on through another, so whatever it sends must be safe to repeat.
pub struct Relay<'a> {
    config: &'a Config,
    credentials: &'a Credentials,
    /// The nodes to try, in turn.
    seats: Vec<NodeId>,
    client: Option<Client>,
}

impl<'a> Relay<'a> {
    /// It begins with a node that says it is ready, and then takes the regions in turn.
    pub fn new(config: &'a Config, credentials: &'a Credentials) -> Result<Relay<'a>> {
        let (mut seats, mut counts) = (Vec::from_iter(config.node_ids()), BTreeMap::new());
        seats.sort_by_cached_key(|&seat| {
            *counts.entry(&config.nodes[seat].region).and_modify(|it| *it += 1).or_insert(0)
        });
        let address = |&seat: &NodeId| config.nodes[seat].http.clone();
        let ready =
            ask_any(config, seats.iter().filter_map(address).collect(), "/ready", |_, _| Some(()))?;
        if let Some((ready, _)) = ready {
            seats.sort_by_key(|seat| address(seat).as_ref() != Some(&ready));
        }
        Ok(Relay { config, credentials, seats, client: None })
    }

    /// The name of the node through which it speaks.
    pub fn node(&mut self) -> Result<&'a str> {
        self.call(&["PING"])?;
        Ok(self.config.holder_name(self.seats[0]))
    }

    /// Goes on through a node that is none of these, if there is one.
    pub fn avoid(&mut self, names: &[String]) {
        let present = self.seats[0];
        self.seats.sort_by_key(|&seat| names.iter().any(|it| it == self.config.holder_name(seat)));
        self.client.take_if(|_| self.seats[0] != present);
    }

    /// A refusal is an error too.
    pub fn ask(&mut self, name: &str, ask: Ask) -> Result<Answer> {
        let (_, answer) = self.ask_all(&[name.into()], ask)?.remove(0);
        answer.map_err(|why| anyhow!("no answer from {name}: {why}"))?.unless_refusal()
    }

    /// Goes on through the next node, which is of another region if there is one.
    pub fn move_on(&mut self) {
        self.client = None;
        self.seats.rotate_left(1);
    }

    /// If it asks most of the holders and hears under half, its node may be cut off. It then asks the silent through
    /// each other region in turn.
    pub fn ask_all(&mut self, names: &[String], ask: Ask) -> Result<Answers> {
        let holders = BTreeSet::from_iter(self.seats.iter().map(|&it| self.config.holder_name(it)));
        let are_most = |names: &[String]| {
            2 * names.iter().filter(|it| holders.contains(it.as_str())).count() > holders.len()
        };
        let mut answers = self.ask_through_one(names, ask.clone())?;
        for _ in 1..self.config.regions().len().max(2).min(self.seats.len()) {
            let silent = Vec::from_iter(answers.iter_mut().filter(|it| it.1.is_err()));
            let names = Vec::from_iter(silent.iter().map(|it| it.0.clone()));
            if !are_most(&names) {
                break;
            }
            self.move_on();
            let Ok(more) = self.ask_through_one(&names, ask.clone()) else { break };
            silent.into_iter().zip(more).for_each(|(place, answer)| *place = answer);
        }
        Ok(answers)
    }

    fn ask_through_one(&mut self, names: &[String], ask: Ask) -> Result<Answers> {
        let order = Order { names: names.into(), request: Request { ask: Some(ask) } };
        let order = order.encode_to_vec();
        let command = Vec::from_iter([ASK].into_iter().chain(order.chunks(PIECE_BYTES)));
        let mut outcome = match self.call(&command)? {
            Reply::Bulk(outcome) => Outcome::decode(outcome)?,
            Reply::Error(why) => bail!("{why}"),
            other => bail!("WB.ASK gave {other:?}"),
        };
        let of = |name: &String| {
            let answer = outcome.responses.remove(name).and_then(|it| it.answer);
            (name.clone(), answer.ok_or(outcome.failures.remove(name).unwrap_or("silent".into())))
        };
        Ok(names.iter().map(of).collect())
    }

    /// Sends any command. It fails if no node answers, or if the login does not suffice.
    pub fn call(&mut self, command: &[impl AsRef<[u8]>]) -> Result<Reply> {
        let mut tries_left = self.seats.len().min(4 * self.config.regions().len());
        let mut hung_up = BTreeSet::new();
        loop {
            let problem = match self.connect().and_then(|client| client.call(command)) {
                Ok(Reply::Error(why)) if is_about_login(&why) => anyhow!("{why}"),
                Ok(Reply::Error(why))
                    if command[0].as_ref() == ASK && why.starts_with("TRYAGAIN") =>
                {
                    anyhow!("{why}")
                }
                Ok(reply) => return Ok(reply),
                Err(problem) => problem,
            };
            let node = self.config.holder_name(self.seats[0]);
            self.move_on();
            // Nodes hang up when a new file ends the login, and say why only if they are dialled again.
            if !(is_hang_up(&problem) && hung_up.insert(node)) {
                tries_left -= 1;
            }
            if is_about_login(&problem.to_string()) {
                return Err(problem.context(NotAnAdmin));
            } else if tries_left == 0 {
                return Err(
                    problem.context(format!("no node answers; the last one tried was {node}"))
                );
            }
        }
    }

    fn connect(&mut self) -> Result<&mut Client> {
        let client = match self.client.take() {
            Some(client) => client,
            None => {
                let (node, timeout) = (self.config.holder(self.seats[0]).node, HANDSHAKE_TIMEOUT);
                let mut client =
                    redis_client::connect_within(self.config, &node, self.credentials, timeout)?;
                // A large fleet's file takes a while to reach every machine.
                let sending = Duration::from_secs(self.seats.len() as u64 / 20);
                client.set_timeout(crate::net::IO_TIMEOUT + sending)?;
                client
            }
        };
        Ok(self.client.insert(client))
    }
}

fn is_hang_up(problem: &anyhow::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    let kind = problem.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(UnexpectedEof | ConnectionReset | BrokenPipe))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_login_that_ends_on_every_node_is_not_taken_for_silence() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let text = format!(
            "cluster = 'c'\n[[node]]\nname = 'a'\nregion = 'eu'\ndata = '.'\nshards = [0]\n\
             client = '{}'\npeer = '127.0.0.1:2'\n",
            listener.local_addr().unwrap()
        );
        thread::spawn(move || {
            for reply in ["", "-NOAUTH Authentication required.\r\n"] {
                let mut socket = listener.accept().unwrap().0;
                let opening = "*1\r\n$9\r\nREADWRITE\r\n*2\r\n$7\r\nWB.HOLD\r\n$1\r\n0\r\n";
                socket.read_exact(&mut vec![0; opening.len()]).unwrap();
                socket.write_all(reply.as_bytes()).unwrap();
            }
        });
        let (config, credentials) = (Config::parse(&text).unwrap(), Credentials::default());
        let problem = Relay::new(&config, &credentials).unwrap().node().unwrap_err();
        assert!(problem.is::<NotAnAdmin>(), "{problem:#}");
    }
}
