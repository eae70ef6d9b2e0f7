//! Random commands go to Redis 8.8 and to a keyspace, and their keyspace notifications must agree.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::net::UnixStream;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use keyspace::{Access, Changes, Command, Context, EventClasses, Group, Keyspace, Level, Meter};
use resp::{Protocol, Reply};
use timestamp::Time;
use waybill_keyspace as keyspace;

use crate::differential::{Unblocked, has_changed_since_7, setting};
use crate::generate::Generator;
use crate::redis::{self, Connection, Redis, Server};

/// Redis places these differently from one command to the next.
const UNORDERED: [&str; 3] = ["new", "overwritten", "type_changed"];

/// A channel and a payload.
type Message = [Bytes; 2];

struct Both {
    theirs: Unblocked<Connection<UnixStream>>,
    listener: Connection<UnixStream>,
    ours: Keyspace,
    classes: EventClasses,
}

impl Both {
    fn new(redis: &Redis, letters: &str) -> Both {
        let [mut theirs, mut listener] = [(); 2].map(|()| redis.connect(Protocol::Resp2));
        assert_eq!(theirs.say(&["CONFIG", "SET", "notify-keyspace-events", letters]), Reply::OK);
        listener.say(&["PSUBSCRIBE", "__key*"]);
        let classes = EventClasses::parse(letters.as_bytes()).unwrap();
        Both { theirs: Unblocked(theirs), listener, ours: Keyspace::new(0..16384), classes }
    }

    /// Redis's messages and ours.
    fn run(&mut self, command: &Command, args: &[Bytes]) -> [Vec<Message>; 2] {
        self.theirs.call(args);
        self.listener.send(&[[Bytes::from("PING")]]);
        let theirs = std::iter::from_fn(|| match self.listener.receive() {
            Reply::Array(words) => match &words[..] {
                [_, _, Reply::Bulk(channel), Reply::Bulk(payload)] => {
                    Some([channel.clone(), payload.clone()])
                }
                _ => None,
            },
            other => panic!("{other:?}"),
        });
        let theirs = theirs.collect();
        let mut context = Context { meter: Meter::at(Level::OF_THIS_BUILD), ..Context::default() };
        (context.carried.events, context.effects.changed) = (self.classes, Changes::of_every_key());
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64;
        self.ours.execute(command, args, Time::from_nanos(now), &mut context);
        [theirs, context.effects.published.into_iter().map(|it| [it.channel, it.payload]).collect()]
    }

    fn delete(&mut self, key: &Bytes) {
        self.run(keyspace::lookup(b"del").unwrap(), &["del".into(), key.clone()]);
    }
}

/// Redis stores the keys of such an `MSETEX`, and lets them expire later. We delete them, as both do for `SET`.
fn is_stored_though_past(command: &Command, args: &[Bytes]) -> bool {
    let is_past = |pair: &[Bytes]| match &pair[0].to_ascii_lowercase()[..] {
        b"exat" => pair[1].len() < 10,
        b"pxat" => pair[1].len() < 13,
        _ => false,
    };
    command.name == "msetex" && args.windows(2).any(is_past)
}

/// Returns the names of the events that there were.
fn compare(redis: &Redis, letters: &str, steps: u64) -> BTreeSet<String> {
    let (mut both, mut generator) =
        (Both::new(redis, letters), Generator::new(setting("SEED", 0), "", false));
    generator.start_streams_at(9_000_000_000_000);
    let (mut names, mut differences) = (BTreeSet::new(), BTreeMap::new());
    for step in 0..steps {
        if step % 4000 == 0 {
            // Beyond one of its nodes, Redis trims a stream by them.
            both.run(keyspace::lookup(b"flushall").unwrap(), &["flushall".into()]);
        }
        let (command, mut args) = generator.command();
        if command.group == Group::HyperLogLog && args.len() > 1 {
            // No other command must edit its bytes, which Redis may lay out differently.
            args[1] = format!("sketch{}", step % 3).into();
        }
        if command.name.starts_with("geo") && args.len() > 2 {
            // Redis's searches miss members whose scores are no geohashes.
            args[1 + usize::from(command.name == "geosearchstore")] = "places".into();
        }
        if command.access == Access::Read
            || matches!(command.group, Group::Scripting | Group::PubSub)
            || command.name.starts_with("wb.")
            || command.name == "delifeq"
            || is_stored_though_past(command, &args)
            || !redis::is_safe_for_redis(&args)
            || has_changed_since_7(command, &args)
        {
            continue;
        }
        let [theirs, ours] = both.run(command, &args).map(|mut messages| {
            let is_unordered =
                |it: &Message| UNORDERED.iter().any(|name| it[0].ends_with(name.as_bytes()));
            messages.sort_by_key(|it| is_unordered(it).then(|| it.clone()));
            messages
        });
        names.extend(ours.iter().filter_map(|[channel, _]| {
            Some(String::from_utf8_lossy(channel.strip_prefix(b"__keyevent@0__:")?).into_owned())
        }));
        if theirs != ours {
            let difference = format!("{args:?}\n  redis: {theirs:?}\n   ours: {ours:?}");
            differences.entry(command.name).or_insert(difference);
        }
        if theirs != ours || command.name == "spop" {
            command.keys(&args).into_iter().for_each(|key| both.delete(key));
        }
    }
    assert!(differences.is_empty(), "{}", Vec::from_iter(differences.into_values()).join("\n"));
    names
}

#[test]
fn every_write_has_the_events_of_redis_8() {
    let Some(redis) = Redis::start_8() else { return };
    let names = compare(&redis, "EAnoc", setting("STEPS", 80_000));
    let rare =
        ["rename_to", "sortstore", "type_changed", "xgroup-createconsumer", "xtrim", "zincr"];
    assert!(names.len() >= 50 && rare.iter().all(|&it| names.contains(it)), "{names:?}");
}

#[test]
fn each_letter_chooses_the_events_that_it_does_in_redis_8() {
    let Some(redis) = Redis::start_8() else { return };
    for letters in ["KEg$", "Eglh", "E$lz", "Esht"] {
        assert!(!compare(&redis, letters, 4000).is_empty());
    }
    assert!(compare(&redis, "A", 500).is_empty());
}

#[test]
fn the_letters_are_shown_in_a_fixed_order() {
    for (given, shown) in
        [("", ""), ("Egx", "gxE"), ("KEA", "AKE"), ("nEA", "AnE"), ("Kzh$", "$hzK")]
    {
        assert_eq!(EventClasses::parse(given.as_bytes()).unwrap().to_string(), shown);
    }
    assert!(["Q", "Em", "S"].iter().all(|it| EventClasses::parse(it.as_bytes()).is_err()));
}
