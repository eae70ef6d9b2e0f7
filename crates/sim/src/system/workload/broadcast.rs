//! Publishers, and subscribers that come and go. All that they see goes into a `Broadcasts`.
//!
//! Every message is a number of its own. Some are published in a transaction that also sets a key,
//! which a new subscriber then reads, as Celery's clients do.

use std::collections::VecDeque;
use std::time::Duration;

use resp::Reply;

use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Answer, ConnectionId, Publish, Subscription};

const PATTERN: &str = "{*";

/// What a reply will mean.
enum Awaited {
    Nothing,
    /// Of the message with this number.
    Count(usize),
    /// These name subscriptions.
    Begun(usize),
    Ended(usize),
    Read {
        subscription: usize,
        message: usize,
    },
}

struct Line {
    connection: ConnectionId,
    awaited: VecDeque<Awaited>,
    next_at: Duration,
}

struct Subscriber {
    line: Line,
    /// For reads, to the same node.
    reader: Line,
    /// Those that it has not asked to end, and those that may get messages.
    wanted: Vec<usize>,
    begun: Vec<usize>,
}

pub struct Broadcasters {
    dice: Dice,
    is_rude: bool,
    /// One in each shard. Each is also a hash tag.
    channels: Vec<String>,
    publishers: Vec<Option<Line>>,
    subscribers: Vec<Option<Subscriber>>,
}

impl Line {
    fn open(node: usize, world: &mut World) -> Line {
        Line { connection: world.connect_raw(node), awaited: VecDeque::new(), next_at: world.now() }
    }

    fn send(&mut self, commands: Vec<(String, Awaited)>, world: &mut World) {
        let (commands, awaited): (Vec<_>, Vec<_>) = commands.into_iter().unzip();
        self.awaited.extend(awaited);
        world.send_raw(self.connection, &commands);
    }

    /// Records what has come. `begun` has the subscriptions that are in effect.
    fn hear(&mut self, begun: &mut Vec<usize>, world: &mut World) {
        for (at, reply) in world.take_raw(self.connection) {
            let (is_message, log) = (is_message(&reply), &mut world.history.broadcasts);
            let answer = Answer::new(reply, str::to_owned);
            if is_message {
                let [_, topic, .., number] = answer.items() else { panic!("a short message") };
                let number = number.to_string().parse().expect("a message is a number");
                match begun.iter().find(|&&it| log.subscriptions[it].topic == topic.to_string()) {
                    Some(&it) => log.subscriptions[it].received.push((number, log.received)),
                    None => log.unasked.push((self.connection, number)),
                }
                log.received += 1;
                continue;
            }
            match self.awaited.pop_front().expect("no reply comes unasked") {
                Awaited::Count(number) => log.messages[number].answer = Some((at, answer)),
                Awaited::Begun(it) if answer.code().is_none() => {
                    log.subscriptions[it].begun = Some(at);
                    begun.push(it);
                }
                Awaited::Ended(it) => {
                    log.subscriptions[it].ended = Some(at);
                    begun.retain(|&other| other != it);
                }
                Awaited::Read { subscription, message } if answer == Answer::Nil => {
                    log.subscriptions[subscription].missed.push(message);
                }
                _ => {}
            }
        }
    }
}

pub fn is_message(reply: &Reply) -> bool {
    let Reply::Array(items) = reply else { return false };
    matches!(items.first(), Some(Reply::Bulk(verb)) if verb.ends_with(b"message"))
}

impl Broadcasters {
    pub fn new(world: &World, is_rude: bool, mut dice: Dice) -> Broadcasters {
        let plan = world.plan();
        let publishers = if plan.subscribers > 0 { dice.pick(&[1, 3]) } else { 0 };
        Broadcasters {
            dice,
            is_rude,
            channels: (0..plan.shards).flat_map(|shard| plan.tags(shard).next()).collect(),
            publishers: (0..publishers).map(|_| None).collect(),
            subscribers: (0..plan.subscribers).map(|_| None).collect(),
        }
    }

    pub fn poll(&mut self, world: &mut World) {
        self.hear(world);
        for place in 0..self.publishers.len() {
            let line = self.publishers[place].take().filter(|it| world.is_open(it.connection));
            let mut line = line.unwrap_or_else(|| self.open(world));
            if world.now() >= line.next_at && line.awaited.len() < 60 {
                self.publish(&mut line, world);
            }
            self.publishers[place] = Some(line);
        }
        for place in 0..self.subscribers.len() {
            let open =
                self.subscribers[place].take().filter(|it| world.is_open(it.line.connection));
            let mut subscriber = open.unwrap_or_else(|| {
                let line = self.open(world);
                let reader = Line::open(world.history.connections[line.connection].node, world);
                Subscriber { line, reader, wanted: Vec::new(), begun: Vec::new() }
            });
            if world.now() >= subscriber.line.next_at && subscriber.line.awaited.len() < 4 {
                self.change(&mut subscriber, world);
            }
            self.subscribers[place] = Some(subscriber);
        }
    }

    /// Ends every subscription, which shows whether its last messages came.
    pub fn finish(&mut self, world: &mut World) {
        for subscriber in self.subscribers.iter_mut().flatten() {
            while world.is_open(subscriber.line.connection) && !subscriber.wanted.is_empty() {
                subscriber.end(0, world);
            }
        }
    }

    /// Records all that has come.
    pub fn hear(&mut self, world: &mut World) {
        self.publishers.iter_mut().flatten().for_each(|line| line.hear(&mut Vec::new(), world));
        for subscriber in self.subscribers.iter_mut().flatten() {
            let known = subscriber.begun.last().copied();
            subscriber.line.hear(&mut subscriber.begun, world);
            subscriber.reader.hear(&mut Vec::new(), world);
            if let Some(&new) = subscriber.begun.last().filter(|&&last| Some(last) > known) {
                subscriber.read_recent_keys(new, world);
            }
        }
    }

    fn open(&mut self, world: &mut World) -> Line {
        let mut line = Line::open(self.dice.below(world.plan().nodes()), world);
        line.next_at += self.dice.millis(&[0, 50]);
        if self.dice.chance(0.3) {
            line.send(vec![("HELLO 3".into(), Awaited::Nothing)], world);
        }
        line
    }

    fn channel(&mut self) -> String {
        self.channels[self.dice.below(self.channels.len())].clone()
    }

    fn publish(&mut self, line: &mut Line, world: &mut World) {
        let mut commands = Vec::new();
        for _ in 0..self.dice.pick(&[1, 1, 2, 3, 20]) {
            let (number, channel) = (world.history.broadcasts.messages.len(), self.channel());
            let key = self.dice.chance(0.4).then(|| format!("{}m{number}", self.channel()));
            let publish = format!("PUBLISH {channel} {number}");
            if let Some(key) = &key {
                let queued = ["MULTI".into(), format!("SET {key} 1"), publish];
                commands.extend(queued.map(|command| (command, Awaited::Nothing)));
                commands.push(("EXEC".into(), Awaited::Count(number)));
            } else {
                commands.push((publish, Awaited::Count(number)));
            }
            let (connection, sent) = (line.connection, world.now());
            let message = Publish { connection, channel, key, sent, answer: None };
            world.history.broadcasts.messages.push(message);
        }
        line.send(commands, world);
        let longest = self.dice.millis(&[10, 100, 400]);
        line.next_at = world.now() + self.dice.up_to(longest);
    }

    fn change(&mut self, subscriber: &mut Subscriber, world: &mut World) {
        subscriber.line.next_at = world.now() + self.dice.millis(&[0, 5, 200, 500, 2000]);
        let (connection, sent) = (subscriber.line.connection, world.now());
        if self.is_rude && self.dice.chance(0.03) {
            return world.hang_up(connection, self.dice.chance(0.5));
        }
        let topic = if self.dice.chance(0.4) { PATTERN.into() } else { self.channel() };
        let all = &mut world.history.broadcasts.subscriptions;
        if let Some(place) = subscriber.wanted.iter().position(|&it| all[it].topic == topic) {
            return subscriber.end(place, world);
        }
        let (is_pattern, id) = (topic == PATTERN, all.len());
        let command = format!("{}SUBSCRIBE {topic}", if is_pattern { "P" } else { "" });
        all.push(Subscription { connection, topic, is_pattern, sent, ..Subscription::default() });
        subscriber.wanted.push(id);
        subscriber.line.send(vec![(command, Awaited::Begun(id))], world);
    }
}

impl Subscriber {
    fn end(&mut self, place: usize, world: &mut World) {
        let (id, now) = (self.wanted.remove(place), world.now());
        let subscription = &mut world.history.broadcasts.subscriptions[id];
        subscription.end_sent = Some(now);
        let prefix = if subscription.is_pattern { "P" } else { "" };
        let command = format!("{prefix}UNSUBSCRIBE {}", subscription.topic);
        self.line.send(vec![(command, Awaited::Ended(id))], world);
    }

    fn read_recent_keys(&mut self, subscription: usize, world: &mut World) {
        let recent = world.history.broadcasts.messages.iter().enumerate().rev().take(30);
        let reads = recent.filter_map(|(message, it)| {
            Some((format!("GET {}", it.key.as_ref()?), Awaited::Read { subscription, message }))
        });
        let reads = reads.collect();
        if world.is_open(self.reader.connection) {
            self.reader.send(reads, world);
        }
    }
}
