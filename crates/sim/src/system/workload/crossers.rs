//! Clients whose requests have keys in several shards, and that read, watch and write the same few keys alone too.

use std::time::Duration;

use super::Workload;
use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Ask, CallId, ConnectionId, Reads};

/// Each slot has these strings. Only the second is given lives.
const STRING: &str = "joint";
const MORTAL: &str = "joint-mortal";

/// It is true of their queues' items too.
pub fn is_shared(key: &str) -> bool {
    key.ends_with(STRING) || is_mortal(key)
}

pub fn is_mortal(key: &str) -> bool {
    key.ends_with(MORTAL)
}

fn set_all(keys: &[String], workload: &mut Workload) -> Ask {
    let pairs = keys.iter().map(|key| format!(" {key} {},", workload.next_number()));
    Ask::Write(format!("MSET{}", String::from_iter(pairs)))
}

pub(super) struct Crosser {
    dice: Dice,
    connection: Option<ConnectionId>,
    last_call: Option<CallId>,
    next_at: Duration,
}

impl Crosser {
    pub fn new(dice: Dice) -> Crosser {
        Crosser { dice, connection: None, last_call: None, next_at: Duration::ZERO }
    }

    pub fn act(&mut self, workload: &mut Workload, world: &mut World) {
        let open = self.connection.filter(|&it| world.is_open(it));
        if world.now() < self.next_at || open.is_some_and(|it| world.unanswered(it) > 0) {
            return;
        }
        self.next_at = world.now() + self.dice.millis(&[10, 30, 300]) * workload.slowness;
        let last = self.last_call.map(|id| (id, &world.history.calls[id]));
        let asks = match last {
            Some((_, call))
                if matches!(call.ask, Ask::Once(..))
                    && (call.success().is_none() || self.dice.chance(0.3)) =>
            {
                vec![call.ask.clone()]
            }
            Some((get @ 1.., call))
                if open.is_some()
                    && matches!(&world.history.calls[get - 1], it if it.pipeline == call.pipeline && matches!(it.ask, Ask::Watch(_))) =>
            {
                vec![self.transaction(Some(get), workload)]
            }
            _ => self.request(workload),
        };
        let connection = *self.connection.insert(open.unwrap_or_else(|| {
            let node = self.dice.below(world.plan().nodes());
            world.connect(node, Reads::Linearizable, self.dice.millis(&[0, 0, 0, 4000]))
        }));
        self.last_call = world.send(connection, asks).last();
    }

    fn request(&mut self, workload: &mut Workload) -> Vec<Ask> {
        match self.dice.below(20) {
            0..=4 => vec![self.transaction(None, workload)],
            5 => Vec::from([(); 3].map(|()| self.transaction(None, workload))),
            6 => {
                let first = self.transaction(None, workload);
                vec![first, self.read(workload), Ask::Write(self.append(workload))]
            }
            7 => {
                let [first, second] = [(); 2].map(|()| self.key(workload));
                let [unused, id] =
                    [(); 2].map(|()| format!("{}{}", self.tag(workload), workload.next_number()));
                let command = format!("DEL {first} {second} {unused}");
                vec![if self.dice.chance(0.5) {
                    Ask::Once(id, command)
                } else {
                    Ask::Write(command)
                }]
            }
            8 => vec![Ask::Write(self.append(workload))],
            9 | 10 => {
                let key = self.tag(workload) + STRING;
                vec![Ask::Watch(key.clone()), Ask::Read(format!("GET {key}"))]
            }
            12 | 13 => {
                let count = self.dice.pick(&[2, 4, 8]);
                let ask = |_| match self.dice.below(5) {
                    0 => self.read(workload),
                    _ => Ask::Write(self.append(workload)),
                };
                (0..count).map(ask).collect()
            }
            16 | 17 => {
                let keys = [(); 3].map(|()| self.key(workload));
                vec![set_all(&keys, workload)]
            }
            18 | 19 => {
                let source = format!("{}{}{STRING}", self.tag(workload), workload.next_number());
                let rename = Ask::Write(format!("RENAME {source} {}", self.key(workload)));
                let keys = [source, self.key(workload)];
                vec![
                    set_all(&keys, workload),
                    rename,
                    Ask::Read(format!("MGET {}", keys.join(" "))),
                ]
            }
            11 => Vec::from([(); 3].map(|()| self.read(workload))),
            _ => vec![self.read(workload)],
        }
    }

    fn transaction(&mut self, guard: Option<CallId>, workload: &mut Workload) -> Ask {
        let mut commands = vec![self.append(workload), self.append(workload)];
        while workload.keys.tags.len() > 1
            && commands[0].split('}').next() == commands[1].split('}').next()
        {
            commands[1] = self.append(workload);
        }
        let (tag, number) = (self.tag(workload), workload.next_number());
        let source = commands[0].split(' ').nth(1).expect("it has a key").to_owned();
        commands.push(match self.dice.below(8) {
            0 => format!("RPUSH {tag}q i{number}{STRING}"),
            1 => format!("SET {tag}{MORTAL} {number} PX {}", self.dice.pick(&[50, 400, 2000])),
            2 => format!("GET {}", self.key(workload)),
            3 if !is_mortal(&source) => format!("RENAME {source} {}", self.key(workload)),
            4 => format!("DEL {} {}", self.key(workload), self.key(workload)),
            _ => self.append(workload),
        });
        Ask::Transaction { guard, commands }
    }

    fn read(&mut self, workload: &Workload) -> Ask {
        let keys = [(); 3].map(|()| self.key(workload));
        Ask::Read(if self.dice.chance(0.5) {
            format!("MGET {}", keys.join(" "))
        } else {
            format!("GET {}", keys[0])
        })
    }

    fn append(&mut self, workload: &mut Workload) -> String {
        format!("APPEND {} {},", self.key(workload), workload.next_number())
    }

    fn key(&mut self, workload: &Workload) -> String {
        self.tag(workload) + self.dice.pick(&[STRING, STRING, MORTAL])
    }

    fn tag(&mut self, workload: &Workload) -> String {
        workload.keys.tags[self.dice.below(workload.keys.tags.len())].clone()
    }
}
