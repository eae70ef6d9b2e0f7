//! Clients that write cache keys in several slots at once. All that they see goes into `History::splits`.
//!
//! Every key of a request has the request's number in its name, so its pieces can be found in the shards' logs.

use std::collections::VecDeque;
use std::time::Duration;

use crate::dice::Dice;
use crate::system::history::{Answer, ConnectionId};
use crate::system::{Feature, World};

/// What follows the tag in the names of their keys.
pub const PART: &str = "part#";

#[derive(Clone, Debug)]
pub struct SplitCall {
    pub connection: ConnectionId,
    pub keys: usize,
    /// The answer that it has if it runs.
    pub expected: Answer,
    pub sent: Duration,
    pub answer: Option<(Duration, Answer)>,
}

#[derive(Default)]
struct Client {
    connection: Option<ConnectionId>,
    /// For each reply to come, the call that it answers. Those to `MULTI` and queued commands answer none.
    awaited: VecDeque<Option<usize>>,
    next_at: Duration,
}

pub struct Splitters {
    dice: Dice,
    tags: Vec<String>,
    clients: Vec<Client>,
}

/// The number of the call that a key belongs to.
pub fn call_of(key: &[u8]) -> Option<usize> {
    str::from_utf8(key).ok()?.split_once(PART)?.1.split_once('.')?.0.parse().ok()
}

impl Splitters {
    pub fn new(world: &World, dice: Dice) -> Splitters {
        let count = if world.plan().features.contains(Feature::Eviction) { 2 } else { 0 };
        let clients = (0..count).map(|_| Client::default()).collect();
        Splitters { dice, tags: world.plan().used_tags().collect(), clients }
    }

    pub fn poll(&mut self, world: &mut World) {
        self.hear(world);
        let mut clients = std::mem::take(&mut self.clients);
        for client in &mut clients {
            match client.connection.filter(|&it| world.is_open(it)) {
                _ if world.now() < client.next_at => continue,
                Some(_) if !client.awaited.is_empty() => continue,
                Some(connection) => {
                    (0..self.dice.pick(&[1, 1, 3]))
                        .for_each(|_| self.send(client, connection, world));
                }
                None => {
                    client.awaited.clear();
                    client.connection =
                        Some(world.connect_raw(self.dice.below(world.plan().nodes())));
                }
            }
            client.next_at = world.now() + self.dice.millis(&[50, 300]);
        }
        self.clients = clients;
    }

    pub fn hear(&mut self, world: &mut World) {
        for client in &mut self.clients {
            for (at, reply) in client.connection.map_or(Vec::new(), |it| world.take_raw(it)) {
                if let Some(id) = client.awaited.pop_front().expect("no reply comes unasked") {
                    world.history.splits[id].answer = Some((at, Answer::new(reply, str::to_owned)));
                }
            }
        }
    }

    fn send(&mut self, client: &mut Client, connection: ConnectionId, world: &mut World) {
        let (id, count) = (world.history.splits.len(), self.dice.pick(&[2, 3, 8]));
        let key =
            |index| format!("{}{PART}{id}.{index}", self.tags[self.dice.below(self.tags.len())]);
        let keys = Vec::from_iter((0..count).map(key));
        let pairs = keys.iter().enumerate().map(|(index, key)| format!(" {key} {index}"));
        let (mset, names) = (format!("MSET{}", String::from_iter(pairs)), keys.join(" "));
        let text = |text: &dyn ToString| Answer::Text(text.to_string());
        let (commands, expected) = match self.dice.below(3) {
            0 => (vec![mset], text(&"OK")),
            1 => (vec![format!("DEL {names}")], Answer::Number(0)),
            _ => {
                let steps = [
                    (mset, text(&"OK")),
                    ("PING".into(), text(&"PONG")),
                    (
                        format!("MGET {names}"),
                        Answer::List((0..count).map(|it| text(&it)).collect()),
                    ),
                    (format!("INCRBY {} 5", keys[1]), Answer::Number(6)),
                    (format!("EXISTS {names}"), Answer::Number(count as i64)),
                ];
                let (commands, answers): (Vec<_>, _) = steps.into_iter().unzip();
                (
                    [vec!["MULTI".into()], commands, vec!["EXEC".into()]].concat(),
                    Answer::List(answers),
                )
            }
        };
        client.awaited.extend(commands.iter().skip(1).map(|_| None).chain([Some(id)]));
        let call = SplitCall { connection, keys: count, expected, sent: world.now(), answer: None };
        world.history.splits.push(call);
        world.send_raw(connection, &commands);
    }
}
