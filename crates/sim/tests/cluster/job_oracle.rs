//! Random enqueues and bookings do the same across three shards as in one.
//!
//! Two clusters get the same jobs. A key's last digit says in which shard it is, and the queue is in the first.

use std::collections::BTreeSet;

use ::keyspace;
use keyspace::{Access, Group};
use waybill_sim::dice::Dice;
use waybill_sim::seeds::sweep;
use waybill_sim::system::Plan;
use waybill_sim::system::history::ConnectionId;

use super::crossing_oracle::generate::Generator;
use super::crossing_oracle::is_repeatable;
use super::script::Script;

/// These stand for a key's tag, and for the job's token.
const TAG: &str = "@";
const TOKEN: &str = "#token";

const TAKE: &str = "WB.TAKE @ready0 @taken0 600000";
const DONE: &str = "WB.DONE @taken0 #token";

#[derive(Debug)]
struct Round {
    preparation: Vec<String>,
    worker_waits: bool,
    speaks_resp3: bool,
    enqueue: Vec<String>,
    booking: Vec<String>,
    watched: String,
}

struct Cluster {
    script: Script,
    tags: [String; 3],
    token: String,
    reader: ConnectionId,
    cache: ConnectionId,
    subscriber: Option<ConnectionId>,
}

impl Cluster {
    fn new(shards: usize, tags: [String; 3], has_events: bool) -> Cluster {
        let mut script = Script::new(Plan::new(shards, 3));
        let subscriber = has_events.then(|| {
            script.call_at(0, "CONFIG SET notify-keyspace-events KAnoc");
            script.subscriber(0, "psubscribe", &["__keyspace@0__:*".into()])
        });
        let (reader, cache) = (script.connect_raw(2), script.tracker(1, ""));
        Cluster { script, tags, token: "1".into(), reader, cache, subscriber }
    }

    fn send(&mut self, line: ConnectionId, commands: &[String]) {
        let word = |word: &str| {
            let shard = word.bytes().last().map_or(0, |it| usize::from(it) % 3);
            word.replace(TAG, &self.tags[shard]).replace(TOKEN, &self.token)
        };
        let tagged = commands.iter().map(|it| Vec::from_iter(it.split(' ').map(word)).join(" "));
        self.script.send_raw(line, &Vec::from_iter(tagged));
    }

    fn general(&self, text: &str) -> String {
        let is_token = |word: &str| word.len() >= 15 && word.starts_with(&self.token[..1]);
        let words = text.split(' ').map(|it| if is_token(it) { TOKEN } else { it });
        self.tags.iter().fold(Vec::from_iter(words).join(" "), |text, tag| text.replace(tag, TAG))
    }

    fn call(&mut self, line: ConnectionId, commands: &[String]) -> Vec<String> {
        self.send(line, commands);
        self.script.hear(line, commands.len()).iter().map(|it| self.general(it)).collect()
    }

    fn contents(&mut self, keys: &[String]) -> Vec<String> {
        let reads = keys.iter().flat_map(|key| {
            ["PTTL", "TYPE", "GET", "HGETALL"].map(|command| format!("{command} {key}"))
        });
        let of_queue = ["LRANGE @ready0 0 -1", "XRANGE @taken0 - +", "XPENDING @taken0 wb.leases"];
        let all = Vec::from_iter(reads.chain(of_queue.map(String::from)));
        let replies = self.call(self.reader, &all);
        let describe = |(command, reply): (&String, String)| match reply.parse::<i64>() {
            Ok(millis) if command.starts_with("PTTL") => format!("{command}: {}", millis.min(0)),
            _ => format!("{command}: {reply}"),
        };
        all.iter().zip(replies).map(describe).collect()
    }

    /// Returns all that its clients have been told, and the invalidations apart. `None` if it gets `CROSSSLOT`.
    fn play(&mut self, round: &Round, keys: &[String]) -> Option<(Vec<String>, BTreeSet<String>)> {
        // A connection whose request has fallen back avoids the quick route for a while.
        let [producer, worker, watcher] = [0, 1, 2].map(|it| self.script.connect_raw(it));
        for line in [producer, worker].into_iter().filter(|_| round.speaks_resp3) {
            self.script.call(line, "HELLO 3");
        }
        let mut told = self.call(self.reader, &round.preparation);
        self.call(self.cache, &Vec::from_iter(keys.iter().map(|it| format!("TYPE {it}"))));
        self.call(watcher, &[format!("WATCH {}", round.watched)]);
        let take = [format!("{TAKE} BLOCK 0")];
        if round.worker_waits {
            self.send(worker, &take);
        }
        self.script.wait(700);
        told.extend(self.call(producer, &round.enqueue));
        if told.iter().any(|it| it.contains("CROSSSLOT")) {
            return None;
        } else if told.last().is_some_and(|it| it.starts_with("EXECABORT")) {
            told.extend(self.call(producer, &["RPUSH @ready0 other".into()]));
        }
        if !round.worker_waits {
            self.send(worker, &take);
        }
        let job = self.script.hear(worker, 1).remove(0);
        self.token = job.split(' ').next().unwrap().into();
        told.push(self.general(&job));
        told.extend(self.contents(keys));
        told.extend(self.call(worker, &round.booking));
        told.extend(self.contents(keys));
        self.script.wait(600);
        told.extend(self.contents(keys));
        let exec = ["MULTI".into(), format!("EXISTS {}", round.watched), "EXEC".into()];
        told.extend(self.call(watcher, &exec));
        told.extend(self.events());
        told.extend(self.removed());
        [producer, worker, watcher].into_iter().for_each(|it| self.script.hang_up(it, false));
        let invalidations = self.script.heard_within(self.cache, 1);
        let invalidations = invalidations.iter().map(|it| self.general(it)).collect();
        (!told.iter().any(|it| it.contains("CROSSSLOT"))).then_some((told, invalidations))
    }

    /// Each key's are in their order.
    fn events(&mut self) -> Vec<String> {
        let heard = self.subscriber.map_or(Vec::new(), |it| self.script.heard_within(it, 300));
        let mut events = Vec::from_iter(heard.iter().map(|it| self.general(it)));
        events.sort_by_key(|it| it.rsplit_once(' ').map(|it| it.0.to_owned()));
        events
    }

    fn removed(&self) -> Vec<String> {
        let found = self.script.records_by_shard().into_values().flat_map(|it| it.removals);
        let mut removed = Vec::from_iter(found.map(|it| {
            let target = it.moved_to.as_deref().unwrap_or_default();
            let record = [&it.key[..], it.value().unwrap_or_default(), target].join(&b' ');
            self.general(&String::from_utf8_lossy(&record))
        }));
        removed.sort();
        removed
    }
}

struct Draws {
    dice: Dice,
    generator: Generator,
    jobs: u64,
}

impl Draws {
    fn key(&mut self) -> String {
        self.generator.key(self.dice.pick(&[Group::String, Group::Hash]))
    }

    /// A command on strings or hashes.
    fn command(&mut self) -> String {
        let is_write = self.dice.chance(0.8);
        let table = keyspace::commands().iter().filter(|it| {
            is_repeatable(it) && it.travels() && is_write == (it.access == Access::Write)
        });
        let table = Vec::from_iter(table);
        loop {
            let command = self.dice.pick(&table);
            let args = self.generator.call_of(command);
            // The simulator's clients part words at spaces.
            let is_plain = |it: &[u8]| it.len() < 100 && it.iter().all(u8::is_ascii_graphic);
            if args.iter().all(|it| !it.is_empty() && is_plain(it)) {
                return String::from_utf8(args.join(&b' ')).unwrap();
            }
        }
    }

    fn transaction(&mut self, of_queue: Vec<String>) -> Vec<String> {
        let mut commands = Vec::from_iter((0..self.dice.pick(&[1, 1, 3])).map(|_| self.command()));
        for command in of_queue.into_iter().chain(self.dice.chance(0.1).then(|| "PING".into())) {
            commands.insert(self.dice.below(commands.len() + 1), command);
        }
        ["MULTI".into()].into_iter().chain(commands).chain(["EXEC".into()]).collect()
    }

    fn round(&mut self) -> Round {
        self.jobs += 1;
        let (string, hash) = (self.generator.key(Group::String), self.generator.key(Group::Hash));
        let mut preparation = vec![format!("SET {string} 7"), format!("HSET {hash} f0 1 f1 2")];
        preparation.push(match self.dice.below(8) {
            0 => format!("PEXPIRE {} 900000", self.key()),
            1 => format!("HPEXPIRE {hash} 900000 FIELDS 1 f0"),
            2 | 3 => format!("UNLINK {}", self.key()),
            _ => format!("PERSIST {}", self.key()),
        });
        let push = format!("{} @ready0 job{}", self.dice.pick(&["RPUSH", "LPUSH"]), self.jobs);
        let enqueue = match self.dice.below(3) {
            0 => vec![format!("HSET @job{0} n {0}", self.jobs), push],
            1 => vec!["MULTI".into(), format!("SET @job{} x", self.jobs), push, "EXEC".into()],
            _ => self.transaction(vec![push]),
        };
        let finishes = match self.dice.below(12) {
            0 => vec![DONE.into(), DONE.into()],
            1 => vec!["WB.DONE @taken0 5".into()],
            2 => vec!["WB.DONE @taken0 x".into()],
            _ => vec![DONE.into()],
        };
        let watched = self.dice.pick(&["@ready0", "@taken0", &string, &hash]).into();
        let (worker_waits, speaks_resp3) = (self.dice.chance(0.7), self.dice.chance(0.3));
        let booking = self.transaction(finishes);
        Round { preparation, worker_waits, speaks_resp3, enqueue, booking, watched }
    }
}

/// Returns how many jobs were compared.
fn compare(seed: u64) -> Result<u64, String> {
    let generator = Generator::new(seed, TAG, false);
    let mut draws = Draws { dice: Dice::new(seed), generator, jobs: 0 };
    let tags = [0, 1, 2].map(|it| Plan::new(3, 3).tags(it).next().unwrap());
    let [mut across, mut in_one] = [3, 1].map(|it| Cluster::new(it, tags.clone(), seed % 8 == 7));
    while draws.jobs < 12 {
        let round = draws.round();
        let keys = [draws.generator.keys(), vec![format!("@job{}", draws.jobs)]].concat();
        let Some((told, invalidations)) = across.play(&round, &keys) else { break };
        let expected = in_one.play(&round, &keys).expect("one shard has all the keys");
        let wrong = told.iter().zip(&expected.0).find(|(it, expected)| it != expected);
        // A client may be told of a key that has not changed.
        let missed = Vec::from_iter(expected.1.difference(&invalidations));
        if told != expected.0 || !missed.is_empty() {
            return Err(format!("seed {seed}: {round:?} gives {wrong:?}, and misses {missed:?}"));
        }
    }
    Ok(draws.jobs)
}

#[test]
fn jobs_do_the_same_across_shards_as_in_one() {
    let (mut failures, mut compared) = (Vec::new(), 0);
    let run = |seed| Ok::<_, ()>(compare(seed));
    sweep(0..24, crate::threads(), run, |result| match result {
        Ok(jobs) => compared += jobs,
        Err(failure) => failures.push(failure),
    })
    .unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(compared > 200, "only {compared} jobs were compared");
}
