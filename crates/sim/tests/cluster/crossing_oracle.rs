//! Random requests from the command table do the same across shards as in one.
//!
//! Two clusters get the same pipelines. In the one with two shards, the keys whose names end in `0` are in the other shard than the rest.

use std::collections::{BTreeMap, BTreeSet};

use ::keyspace;
use keyspace::{Access, Command, Group};
use waybill_sim::dice::Dice;
use waybill_sim::seeds::sweep;
use waybill_sim::system::Plan;
use waybill_sim::system::history::ConnectionId;

use super::script::Script;
use generate::Generator;

#[path = "../../../keyspace/tests/support/generate.rs"]
#[allow(dead_code, reason = "several test programs include this file")]
pub mod generate;

/// Stands for a key's tag.
const TAG: &str = "@";

/// A lone command, or a whole transaction.
type Request = Vec<String>;

struct Round {
    watched: String,
    awaited: String,
    followed: String,
    pipeline: Vec<Request>,
}

/// What a round has shown its clients, but for the replies to its pipeline.
#[derive(Debug, PartialEq)]
struct Effects {
    watcher: String,
    waiter: String,
    follower: String,
    /// Each key's contents, and whether it expires.
    keys: BTreeMap<String, String>,
    events: BTreeMap<String, Vec<String>>,
    /// Each key and item of the history, in order.
    removed: Vec<String>,
}

struct Cluster {
    script: Script,
    tags: [String; 2],
    writer: ConnectionId,
    watcher: ConnectionId,
    waiter: ConnectionId,
    follower: ConnectionId,
    cache: ConnectionId,
    subscriber: ConnectionId,
}

impl Cluster {
    fn new(shards: usize, tags: [String; 2]) -> Cluster {
        let mut script = Script::new(Plan::new(shards, 3));
        script.call_at(0, "CONFIG SET notify-keyspace-events KAnoc");
        let subscriber = script.subscriber(0, "psubscribe", &["__keyspace@0__:*".into()]);
        let [writer, watcher, waiter, follower, cache] =
            [0, 1, 2, 2, 1].map(|it| script.connect_raw(it));
        ["HELLO 3", "CLIENT TRACKING ON"].iter().for_each(|it| _ = script.call(cache, it));
        Cluster { script, tags, writer, watcher, waiter, follower, cache, subscriber }
    }

    fn send(&mut self, line: ConnectionId, commands: &[String]) {
        let word = |word: &str| word.replace(TAG, &self.tags[usize::from(!word.ends_with('0'))]);
        let tagged = commands.iter().map(|it| Vec::from_iter(it.split(' ').map(word)).join(" "));
        self.script.send_raw(line, &Vec::from_iter(tagged));
    }

    fn untagged(&self, text: &str) -> String {
        text.replace(&self.tags[0], TAG).replace(&self.tags[1], TAG)
    }

    fn hear(&mut self, line: ConnectionId, count: usize) -> Vec<String> {
        self.script.hear(line, count).iter().map(|it| self.untagged(it)).collect()
    }

    fn call(&mut self, line: ConnectionId, commands: &[String]) -> Vec<String> {
        self.send(line, commands);
        self.hear(line, commands.len())
    }

    /// Returns the reply to each request, the effects, and the invalidations.
    fn play(&mut self, round: &Round, keys: &[String]) -> (Vec<String>, Effects, BTreeSet<String>) {
        self.call(self.cache, &Vec::from_iter(keys.iter().map(|it| format!("TYPE {it}"))));
        self.call(self.watcher, &[format!("WATCH {}", round.watched)]);
        self.send(self.waiter, &[format!("BLPOP {} 0", round.awaited)]);
        self.send(self.follower, &[format!("XREAD COUNT 1 BLOCK 0 STREAMS {} $", round.followed)]);
        self.script.wait(300);
        let mut heard = self.call(self.writer, &round.pipeline.concat()).into_iter();
        let replies = round.pipeline.iter().map(|it| heard.nth(it.len() - 1).unwrap()).collect();
        self.script.wait(1000);
        let exec = ["MULTI".into(), format!("EXISTS {}", round.watched), "EXEC".into()];
        let watcher = self.call(self.watcher, &exec).remove(2);
        if self.script.unanswered(self.waiter) > 0 {
            let key = &round.awaited;
            self.call(self.writer, &[format!("DEL {key}"), format!("RPUSH {key} nothing")]);
            self.script.wait(300);
        }
        let waiter = self.hear(self.waiter, 1).remove(0);
        if self.script.unanswered(self.follower) > 0 {
            let (key, last) = (&round.followed, u64::MAX);
            self.call(
                self.writer,
                &[
                    format!("DEL {key}"),
                    format!("XADD {key} {last}-{last} no thing"),
                    format!("DEL {key}"),
                ],
            );
            self.script.wait(300);
        }
        let effects = Effects {
            watcher,
            waiter,
            follower: self.hear(self.follower, 1).remove(0),
            keys: self.contents(keys),
            events: self.events(),
            removed: self.removed(),
        };
        let invalidations = self.script.heard_within(self.cache, 1);
        (replies, effects, invalidations.iter().map(|it| self.untagged(it)).collect())
    }

    fn contents(&mut self, keys: &[String]) -> BTreeMap<String, String> {
        let reads = [
            "PTTL #",
            "GET #",
            "HGETALL #",
            "LRANGE # 0 -1",
            "SCARD #",
            "ZRANGE # 0 -1 WITHSCORES",
            "XRANGE # - +",
            "XINFO GROUPS #",
        ];
        let all = keys.iter().flat_map(|key| reads.map(|it| it.replace('#', key)));
        let replies = self.call(self.writer, &Vec::from_iter(all));
        let describe = |replies: &[String]| {
            let values = replies[1..].iter().filter(|it| !it.contains("WRONGTYPE"));
            format!("{:?} {}", Vec::from_iter(values), replies[0].parse::<i64>().unwrap().min(0))
        };
        keys.iter().cloned().zip(replies.chunks(reads.len()).map(describe)).collect()
    }

    fn events(&mut self) -> BTreeMap<String, Vec<String>> {
        let mut events = BTreeMap::<_, Vec<_>>::new();
        for message in self.script.heard_within(self.subscriber, 1) {
            let (key, event) = message.rsplit_once(':').unwrap().1.split_once(' ').unwrap();
            events.entry(self.untagged(key)).or_default().push(event.into());
        }
        events
    }

    fn removed(&self) -> Vec<String> {
        let found = self.script.records_by_shard().into_values();
        let mut removed = Vec::from_iter(found.flat_map(|it| it.removals).map(|it| {
            let record = [&it.key[..], b" ", it.value().unwrap_or_default()].concat();
            self.untagged(&String::from_utf8_lossy(&record))
        }));
        removed.sort();
        removed
    }
}

/// Whether its reply and its effect depend on neither the time nor chance.
pub fn is_repeatable(command: &Command) -> bool {
    let varies = [
        "ttl",
        "expiretime",
        "rand",
        "spop",
        "dump",
        "object",
        "memory",
        "scan",
        "wb.",
        "xinfo",
        "xpending",
        "claim",
    ];
    command.scope.is_keyed()
        && !matches!(command.group, Group::PubSub | Group::Scripting)
        && (!command.blocking || command.group == Group::Stream)
        && !varies.iter().any(|it| command.name.contains(it))
}

struct Draws {
    dice: Dice,
    generator: Generator,
    /// How many entries of streams it has numbered.
    entries: u64,
}

impl Draws {
    fn command(&mut self, is_wanted: fn(&Command) -> bool) -> String {
        let table = keyspace::commands().iter().filter(|it| is_repeatable(it) && is_wanted(it));
        let table = Vec::from_iter(table);
        loop {
            let command = self.dice.pick(&table);
            let args = self.generator.call_of(command);
            let needs_time = |word: &[u8]| [&b"*"[..], b"BLOCK", b"CLAIM"].contains(&word);
            if command.group == Group::Stream && args.iter().any(|it| needs_time(it)) {
                continue;
            }
            // The simulator's clients part words at spaces.
            if args
                .iter()
                .all(|it| (1..100).contains(&it.len()) && it.iter().all(u8::is_ascii_graphic))
            {
                return String::from_utf8(args.join(&b' ')).unwrap();
            }
        }
    }

    fn some_command(&mut self) -> String {
        match self.dice.below(12) {
            0..3 => self.command(|it| {
                let has_several =
                    ["...", "newkey", "destination"].iter().any(|word| it.syntax.contains(word));
                it.access == Access::Write && it.travels() && it.group != Group::Hash && has_several
            }),
            3 | 4 => self.command(|it| it.access == Access::Write && it.travels()),
            5 => self.command(|it| ["set", "hset", "rpush", "sadd", "zadd"].contains(&it.name)),
            6 => format!(
                "RENAME {} {}",
                self.generator.key(Group::List),
                self.generator.key(Group::List)
            ),
            7 => {
                self.entries += 1;
                format!("XADD {} {}-1 n 1", self.generator.key(Group::Stream), self.entries)
            }
            8 => self.command(|it| it.group == Group::Stream && it.access == Access::Write),
            9 => {
                let [from, to] = [(); 2].map(|()| self.generator.key(Group::Stream));
                format!("{} {from} {to}", self.dice.pick(&["RENAME", "RENAME", "COPY", "DEL"]))
            }
            _ => self.command(|_| true),
        }
    }

    /// A script that runs one command.
    fn script(&mut self) -> String {
        let command = self.some_command();
        let (all, words) = (self.generator.keys(), Vec::from_iter(command.split(' ')));
        let keys = Vec::from_iter(all.iter().map(|it| &it[..]).filter(|it| words.contains(it)));
        let head = ["EVAL", "return(redis.pcall(unpack(ARGV)))", &keys.len().to_string()];
        [&head[..], &keys, &words].concat().join(" ")
    }

    fn transaction(&mut self, last: Option<String>) -> Request {
        let commands = Vec::from_iter((0..self.dice.pick(&[2, 3, 5])).map(|_| self.some_command()));
        ["MULTI".into()].into_iter().chain(commands).chain(last).chain(["EXEC".into()]).collect()
    }

    fn key(&mut self) -> String {
        self.generator.key(self.dice.pick(&[Group::String, Group::Hash, Group::List]))
    }

    fn round(&mut self) -> Round {
        let mut request = || match self.dice.chance(0.4) {
            true => self.transaction(None),
            false if self.dice.chance(0.25) => vec![self.script()],
            false => vec![self.some_command()],
        };
        let mut pipeline = Vec::from([(); 6].map(|()| request()));
        // The two clusters differ in speed, so nothing follows a short life.
        let life = match (self.key(), self.dice.pick(&[1, 60, 300]), self.dice.chance(0.7)) {
            (key, millis, true) => format!("PEXPIRE {key} {millis}"),
            (key, millis, false) => format!("HPEXPIRE {key} {millis} FIELDS 3 f0 f1 f2"),
        };
        pipeline.push(self.transaction(Some(life)));
        let [awaited, followed] = [Group::List, Group::Stream].map(|it| self.generator.key(it));
        Round { watched: self.key(), awaited, followed, pipeline }
    }
}

/// Returns how many requests were compared, and how many got `CROSSSLOT`.
fn compare(seed: u64) -> Result<(usize, usize), String> {
    let mut draws =
        Draws { dice: Dice::new(seed), generator: Generator::new(seed, TAG, false), entries: 0 };
    let first = seed as usize % 2;
    let tags = [first, 1 - first].map(|it| Plan::new(2, 3).tags(it).next().unwrap());
    let [mut across, mut in_one] = [2, 1].map(|it| Cluster::new(it, tags.clone()));
    let (keys, mut counts) = (draws.generator.keys(), (0, 0));
    for _ in 0..12 {
        let mut round = draws.round();
        let (replies, effects, invalidations) = across.play(&round, &keys);
        let sent = Vec::from_iter(round.pipeline.into_iter().zip(replies));
        // Such a request changes nothing, so the other cluster must end up the same without it.
        let (ran, refused): (Vec<_>, Vec<_>) =
            sent.iter().cloned().partition(|(_, reply)| !reply.contains("CROSSSLOT"));
        counts = (counts.0 + ran.len(), counts.1 + refused.len());
        let replies: Vec<_>;
        (round.pipeline, replies) = ran.into_iter().unzip();
        let expected = in_one.play(&round, &keys);
        // A client may be told of a key that has not changed.
        let missed = Vec::from_iter(expected.2.difference(&invalidations));
        if (&replies, &effects) != (&expected.0, &expected.1) || !missed.is_empty() {
            let Round { watched, awaited, followed, .. } = round;
            return Err(format!(
                "{sent:?}, watching {watched}, awaiting {awaited} and {followed}, missing {missed:?}\nacross: {replies:?} {effects:?}\none shard: {:?} {:?}",
                expected.0, expected.1
            ));
        }
    }
    Ok(counts)
}

#[test]
fn commands_do_the_same_across_shards_as_in_one() {
    let (mut failures, mut compared, mut refused) = (Vec::new(), 0, 0);
    let run = |seed| Ok::<_, ()>(compare(seed).map_err(|it| format!("seed {seed}: {it}")));
    sweep(0..24, crate::threads(), run, |result| match result {
        Ok(counts) => (compared, refused) = (compared + counts.0, refused + counts.1),
        Err(failure) => failures.push(failure),
    })
    .unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(compared > 5 * refused, "{refused} requests were refused, and {compared} compared");
}
