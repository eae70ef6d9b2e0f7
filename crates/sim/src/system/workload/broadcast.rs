//! Publishers, and subscribers that come and go. All that they see goes into a `Broadcasts`.
//!
//! Every message is a number of its own. Some are published in a transaction or a script that also
//! sets a key, which a new subscriber then reads, as Celery's clients do. Now and then a subscriber
//! stops reading while large messages come for it, which must cost the others nothing.

use std::collections::VecDeque;
use std::time::Duration;

use gateway::Entrance;
use resp::Reply;

use super::SLOTS_PER_SHARD;
use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Answer, ConnectionId, Publish, Subscription, TopicKind};

/// Each runs the command in its arguments. The first sets its key before that.
const SET_AND_RUN: &str = "redis.call('set',KEYS[1],1)return(redis.call(unpack(ARGV)))";
const RUN: &str = "return(redis.call(unpack(ARGV)))";

/// The channel of the subscribers that stop reading. No pattern begins as it does.
pub const FLOOD: &str = "flood";

/// A message of this size is shared by its subscribers' outputs, and not copied.
const LARGE_BYTES: usize = 33 << 10;

/// A subscriber that reads must be able to bear the large messages on the ordinary channels.
const LARGE_EVERY: Duration = Duration::from_millis(700);

/// What a reply will mean.
enum Awaited {
    Nothing,
    /// How many subscribers got the message with this number.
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
    /// A second connection to the same node, for reads.
    reader: Line,
    /// Those that it has not asked to end, and those that may get messages.
    wanted: Vec<usize>,
    begun: Vec<usize>,
}

pub struct Broadcasters {
    dice: Dice,
    is_rude: bool,
    /// One in each shard that the clients use. A channel is one of these and a letter.
    tags: Vec<String>,
    publishers: Vec<Option<Line>>,
    subscribers: Vec<Option<Subscriber>>,
    /// The messages under `WB.ONCE` that have not had a good answer yet, each with its last line.
    unconfirmed: Vec<(usize, ConnectionId)>,
    /// How many messages are still to be sent on [`FLOOD`].
    flood: usize,
    next_large: Duration,
}

impl Line {
    fn open(node: usize, entrance: Entrance, world: &mut World) -> Line {
        let connection = world.connect_raw_at(node, entrance);
        let mut line = Line { connection, awaited: VecDeque::new(), next_at: world.now() };
        let database = world.plan().database;
        if database.is_undivided() && entrance == Entrance::Plain {
            line.send(vec![(format!("SELECT {database}"), Awaited::Nothing)], world);
        }
        line
    }

    fn send(&mut self, commands: Vec<(String, Awaited)>, world: &mut World) {
        let (commands, awaited): (Vec<_>, Vec<_>) = commands.into_iter().unzip();
        self.awaited.extend(awaited);
        world.send_raw(self.connection, &commands);
    }

    /// Records what has come. `begun` has the subscriptions that are in effect.
    fn hear(&mut self, begun: &mut Vec<usize>, world: &mut World) {
        for (at, reply) in world.take_raw(self.connection) {
            let log = &mut world.history.broadcasts;
            if let (Reply::Array(items), true) = (&reply, is_message(&reply)) {
                let words = Vec::from_iter(items.iter().map(|item| match item {
                    Reply::Bulk(word) => String::from_utf8_lossy(word).into_owned(),
                    _ => panic!("a message is made of strings"),
                }));
                let [verb, topic, .., text] = &words[..] else { panic!("a short message") };
                let number: usize =
                    text.trim_end_matches('.').parse().expect("a message is a number");
                let message = &log.messages[number];
                let is_whole =
                    words.ends_with(&[message.channel.clone(), payload(number, message)]);
                let is_for = |&&it: &&usize| {
                    let Subscription { kind, topic: wanted, .. } = &log.subscriptions[it];
                    wanted == topic && *verb == letter(*kind).to_lowercase() + "message"
                };
                match begun.iter().find(is_for).filter(|_| is_whole) {
                    Some(&it) => log.subscriptions[it].received.push((number, log.received)),
                    None => log.unasked.push((self.connection, number)),
                }
                log.received += 1;
                continue;
            }
            let answer = Answer::new(reply, str::to_owned);
            match self.awaited.pop_front().expect("no reply comes unasked") {
                Awaited::Count(number) => log.messages[number].answer = Some((at, answer)),
                Awaited::Begun(it) if answer.code().is_none() => {
                    log.subscriptions[it].begun = Some(at);
                    begun.push(it);
                }
                Awaited::Ended(it) if answer.code().is_none() => {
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

/// Whether it answers no command.
pub fn is_message(reply: &Reply) -> bool {
    let Reply::Array(items) = reply else { return false };
    matches!(items.first(), Some(Reply::Bulk(verb)) if verb.ends_with(b"message") || verb == "invalidate")
}

/// What the commands for this kind of topic begin with.
fn letter(kind: TopicKind) -> &'static str {
    match kind {
        TopicKind::Channel => "",
        TopicKind::Pattern => "P",
        TopicKind::ShardChannel => "S",
    }
}

fn payload(number: usize, message: &Publish) -> String {
    format!("{number}{}", ".".repeat(message.padding))
}

fn publish_command(number: usize, message: &Publish) -> String {
    let verb = if message.is_sharded { "SPUBLISH" } else { "PUBLISH" };
    let once = if message.once_attempts > 0 { format!("WB.ONCE m{number} ") } else { "".into() };
    format!("{once}{verb} {} {}", message.channel, payload(number, message))
}

/// Whether the two connections see the same keys. Cluster clients are always in database 0.
fn share_keys(connections: [ConnectionId; 2], world: &World) -> bool {
    let [a, b] = connections.map(|it| world.history.connections[it].is_cluster);
    a == b || !world.plan().database.is_undivided()
}

impl Broadcasters {
    pub fn new(world: &World, is_rude: bool, mut dice: Dice) -> Broadcasters {
        let plan = world.plan();
        let publishers = if plan.subscribers > 0 { dice.pick(&[1, 3]) } else { 0 };
        Broadcasters {
            dice,
            is_rude,
            tags: plan.used_tags().step_by(SLOTS_PER_SHARD).collect(),
            publishers: (0..publishers).map(|_| None).collect(),
            subscribers: (0..plan.subscribers).map(|_| None).collect(),
            unconfirmed: Vec::new(),
            flood: 0,
            next_large: Duration::ZERO,
        }
    }

    pub fn poll(&mut self, world: &mut World) {
        self.hear(world);
        for place in 0..self.publishers.len() {
            let line = self.publishers[place].take().filter(|it| world.is_open(it.connection));
            let mut line = line.unwrap_or_else(|| self.open(world));
            if world.now() >= line.next_at && line.awaited.len() < 60 {
                self.repeat(&mut line, world);
                self.publish(&mut line, world);
            }
            self.publishers[place] = Some(line);
        }
        for place in 0..self.subscribers.len() {
            let open =
                self.subscribers[place].take().filter(|it| world.is_open(it.line.connection));
            let mut subscriber = open.unwrap_or_else(|| {
                let line = self.open(world);
                let node = world.history.connections[line.connection].node;
                let reader = Line::open(node, Entrance::Plain, world);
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

    /// Half of the connections go to the first node, so that subscribers often share one.
    fn open(&mut self, world: &mut World) -> Line {
        let node = if self.dice.chance(0.5) { 0 } else { self.dice.below(world.plan().nodes()) };
        let is_cluster = world.plan().routers > 0 && self.dice.chance(0.4);
        let entrance = if is_cluster { Entrance::Cluster } else { Entrance::Plain };
        let mut line = Line::open(node, entrance, world);
        line.next_at += self.dice.millis(&[0, 50]);
        if self.dice.chance(0.3) {
            line.send(vec![("HELLO 3".into(), Awaited::Nothing)], world);
        }
        line
    }

    fn tag(&mut self) -> String {
        self.tags[self.dice.below(self.tags.len())].clone()
    }

    fn channel(&mut self) -> String {
        self.tag() + self.dice.pick(&["a", "a", "b"])
    }

    /// Sends again the messages under `WB.ONCE` that have failed, or whose connections have.
    fn repeat(&mut self, line: &mut Line, world: &mut World) {
        let mut commands = Vec::new();
        self.unconfirmed.retain_mut(|(number, last)| {
            let message = &world.history.broadcasts.messages[*number];
            let is_over = message.answer.is_some() || !world.is_open(*last);
            if message.answer.as_ref().is_some_and(|(_, answer)| answer.code().is_none()) {
                return false;
            }
            // Each database has its own ids.
            if is_over && commands.len() < 3 && share_keys([*last, line.connection], world) {
                let message = &mut world.history.broadcasts.messages[*number];
                (message.answer, *last) = (None, line.connection);
                message.once_attempts += 1;
                commands.push((publish_command(*number, message), Awaited::Count(*number)));
            }
            true
        });
        if !commands.is_empty() {
            line.send(commands, world);
        }
    }

    fn publish(&mut self, line: &mut Line, world: &mut World) {
        let mut commands = Vec::new();
        for _ in 0..self.dice.pick(&[1, 1, 2, 3, 20]) {
            let number = world.history.broadcasts.messages.len();
            let message = self.draw_message(number, line.connection, world);
            let publish = publish_command(number, &message);
            let is_scripted =
                world.plan().has_scripts && message.once_attempts == 0 && self.dice.chance(0.4);
            let last = match &message.key {
                Some(key) if is_scripted => format!("EVAL {SET_AND_RUN} 1 {key} {publish}"),
                None if is_scripted => format!("EVAL {RUN} 0 {publish}"),
                Some(key) => {
                    let queued = ["MULTI".into(), format!("SET {key} 1"), publish];
                    commands.extend(queued.map(|command| (command, Awaited::Nothing)));
                    "EXEC".into()
                }
                None => publish,
            };
            commands.push((last, Awaited::Count(number)));
            self.unconfirmed
                .extend((message.once_attempts > 0).then_some((number, line.connection)));
            world.history.broadcasts.messages.push(message);
        }
        line.send(commands, world);
        let longest = self.dice.millis(&[10, 100, 400]);
        line.next_at = world.now() + self.dice.up_to(longest);
    }

    fn draw_message(&mut self, number: usize, connection: ConnectionId, world: &World) -> Publish {
        let key = self.dice.chance(0.4).then(|| format!("{}m{number}", self.tag()));
        let mut message = Publish {
            connection,
            channel: self.channel(),
            is_sharded: self.dice.chance(0.15),
            padding: 0,
            once_attempts: usize::from(key.is_none() && self.dice.chance(0.15)),
            key,
            sent: world.now(),
            answer: None,
        };
        // In the tiny fragments of some plans, a large message would take thousands.
        let may_be_large = world.plan().upload_sizes.fragment_bytes > LARGE_BYTES;
        if may_be_large && self.flood > 0 && self.dice.chance(0.5) {
            self.flood -= 1;
            (message.channel, message.is_sharded) = (FLOOD.into(), false);
            message.padding = LARGE_BYTES;
        } else if may_be_large && world.now() >= self.next_large {
            self.next_large = world.now() + LARGE_EVERY;
            message.padding = LARGE_BYTES;
        }
        message
    }

    fn change(&mut self, subscriber: &mut Subscriber, world: &mut World) {
        subscriber.line.next_at = world.now() + self.dice.millis(&[0, 5, 200, 500, 2000]);
        let connection = subscriber.line.connection;
        if self.is_rude && self.dice.chance(0.03) {
            return world.hang_up(connection, self.dice.chance(0.5));
        }
        let (kind, topic) = match self.dice.below(20) {
            0 => (TopicKind::Channel, FLOOD.into()),
            1..5 => (TopicKind::Pattern, "{*".into()),
            5..7 => (TopicKind::Pattern, self.dice.pick(&["{*a", "{?}?", "{*}*b"]).into()),
            7..9 => (TopicKind::Pattern, self.tag() + "*"),
            9..12 => (TopicKind::ShardChannel, self.channel()),
            _ => (TopicKind::Channel, self.channel()),
        };
        let all = &world.history.broadcasts.subscriptions;
        let is_same = |&it: &usize| (all[it].kind, &all[it].topic) == (kind, &topic);
        if let Some(place) = subscriber.wanted.iter().position(is_same) {
            return subscriber.end(place, world);
        }
        if topic == FLOOD {
            self.flood = self.dice.pick(&[4, 24]);
            world.stop_reading(connection, self.dice.millis(&[300, 2500]));
        }
        subscriber.begin(kind, topic, world);
    }
}

impl Subscriber {
    fn begin(&mut self, kind: TopicKind, topic: String, world: &mut World) {
        let (command, sent) = (format!("{}SUBSCRIBE {topic}", letter(kind)), world.now());
        let all = &mut world.history.broadcasts.subscriptions;
        let id = all.len();
        all.push(Subscription {
            connection: self.line.connection,
            kind,
            topic,
            sent,
            begun: None,
            end_sent: None,
            ended: None,
            received: Vec::new(),
            missed: Vec::new(),
        });
        self.wanted.push(id);
        self.line.send(vec![(command, Awaited::Begun(id))], world);
    }

    fn end(&mut self, place: usize, world: &mut World) {
        let (id, now) = (self.wanted.remove(place), world.now());
        let subscription = &mut world.history.broadcasts.subscriptions[id];
        subscription.end_sent = Some(now);
        let command = format!("{}UNSUBSCRIBE {}", letter(subscription.kind), subscription.topic);
        self.line.send(vec![(command, Awaited::Ended(id))], world);
    }

    fn read_recent_keys(&mut self, subscription: usize, world: &mut World) {
        let recent = world.history.broadcasts.messages.iter().enumerate().rev().take(30);
        let visible =
            recent.filter(|(_, it)| share_keys([it.connection, self.reader.connection], world));
        let reads = visible.filter_map(|(message, it)| {
            Some((format!("GET {}", it.key.as_ref()?), Awaited::Read { subscription, message }))
        });
        let reads = reads.collect();
        if world.is_open(self.reader.connection) {
            self.reader.send(reads, world);
        }
    }
}
