//! Random commands go to a real Redis and to a keyspace, and the replies must agree.
//! `WAYBILL_DIFFERENTIAL_STEPS` lengthens the run, and `WAYBILL_DIFFERENTIAL_SEED` varies it.

use crate::generate;
use crate::redis;

use bytes::Bytes;
use cluster::{Database, SlotSet};
use keyspace::{Command, Context, Group, Keyspace, Level, Meter};
use redis::{Redis, Server};
use resp::{Protocol, Reply};
use std::collections::BTreeSet;
use std::time::{SystemTime, UNIX_EPOCH};
use timestamp::Time;
use waybill_keyspace as keyspace;

pub struct Ours {
    keyspace: Keyspace,
    protocol: Protocol,
    time: u64,
    database: Database,
    level: Level,
}

impl Ours {
    pub fn of_this_build() -> Ours {
        Ours { level: Level::OF_THIS_BUILD, ..Ours::new(Protocol::Resp3) }
    }

    fn new(protocol: Protocol) -> Ours {
        Ours {
            keyspace: Keyspace::new(SlotSet::all()),
            protocol,
            time: 0,
            database: Database::ZERO,
            level: Level::FIRST,
        }
    }
}

impl Server for Ours {
    fn call(&mut self, args: &[Bytes]) -> Reply {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64;
        self.time = self.time.max(now);
        let command = keyspace::lookup(&args[0]).unwrap();
        let mut context =
            Context { database: self.database, meter: Meter::at(self.level), ..Context::default() };
        if command.name == "lcs" {
            context.meter.allow_long(self.level.limits().long_work());
        }
        let reply = self.keyspace.execute(command, args, Time::from_nanos(self.time), &mut context);
        let mut bytes = Vec::new();
        reply.encode(self.protocol, &mut bytes);
        Reply::decode(&bytes).unwrap().unwrap().0
    }
}

/// Redis with each command in a transaction, where nothing blocks, as nothing does in a keyspace.
pub struct Unblocked<S>(pub S);

impl<S: Server> Server for Unblocked<S> {
    fn call(&mut self, args: &[Bytes]) -> Reply {
        if !keyspace::lookup(&args[0]).is_some_and(|it| it.blocking) {
            return self.0.call(args);
        }
        self.0.say(&["MULTI"]);
        match (self.0.call(args), self.0.say(&["EXEC"])) {
            (_, Reply::Array(mut replies)) => replies.remove(0),
            (refusal, _) => refusal,
        }
    }
}

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(format!("WAYBILL_DIFFERENTIAL_{name}")).map_or(default, |v| v.parse().unwrap())
}

fn run(protocol: Protocol, seed: u64) {
    let redis = Redis::start();
    let mut theirs = Unblocked(redis.connect(protocol));
    let mut ours = Ours::new(protocol);
    let mut generator = generate::Generator::new(seed + 2 * setting("SEED", 0), "", false);
    let mut succeeded = BTreeSet::new();
    for step in 0..setting("STEPS", 60_000) {
        let (command, args) = generator.command();
        if redis::is_in_redis_7(command, &args)
            && redis::is_safe_for_redis(&args)
            && !redis::compare(&mut theirs, &mut ours, &args).is_error()
        {
            succeeded.insert(command.name);
        }
        if step % 100 == 0 {
            // The same keys are used in each, so that any leak between databases shows.
            redis::compare_state(&mut theirs, &mut ours, &generator.keys());
            ours.database = Database::new([0, 1, 15][step as usize / 100 % 3]).unwrap();
            theirs.0.say(&["SELECT", &ours.database.to_string()]);
            redis::compare_state(&mut theirs, &mut ours, &generator.keys());
        }
    }
    let missed = keyspace::commands().iter().filter(|command| {
        !succeeded.contains(command.name)
            && command.group != Group::Scripting
            && command.level == Level::FIRST
    });
    let missed: Vec<_> =
        missed.map(|command| command.name).filter(|name| !name.starts_with("flush")).collect();
    assert!(missed.is_empty(), "only errors were compared for {missed:?}");
}

/// A server without what Redis has reworded since 7.0: the texts of errors, and the digits of scores.
struct Unworded<S>(S);

impl<S: Server> Server for Unworded<S> {
    fn call(&mut self, args: &[Bytes]) -> Reply {
        let mut reply = self.0.call(args);
        let Some(command) = keyspace::lookup(&args[0]) else { return reply };
        // A scan's cursor is no score, and its scores are compared as numbers anyway.
        unword(&mut reply, command.group == Group::SortedSet && command.name != "zscan");
        reply
    }
}

fn unword(reply: &mut Reply, has_scores: bool) {
    match reply {
        Reply::Error(text) => *text = text.split(' ').next().unwrap().to_owned().into(),
        Reply::Bulk(text) | Reply::Double(text) if has_scores => {
            if let Ok(number) = String::from_utf8_lossy(text).parse::<f64>() {
                *text = format!("{:e}", number + 0.0).into();
            }
        }
        Reply::Array(items) => items.iter_mut().for_each(|it| unword(it, has_scores)),
        _ => {}
    }
}

/// Commands of every level, but for those that `groups`, `places` and `sketches` compare.
#[test]
fn agrees_with_redis_8() {
    let Some(redis) = Redis::start_8() else { return };
    let mut theirs = Unworded(Unblocked(redis.connect(Protocol::Resp3)));
    let mut ours = Unworded(Ours::of_this_build());
    let mut generator = generate::Generator::new(setting("SEED", 0), "", false);
    let is_compared = |command: &Command| {
        !matches!(command.group, Group::Stream | Group::Scripting | Group::Geo | Group::HyperLogLog)
            && command.name != "delifeq"
            && !command.name.starts_with("wb.")
            && !command.name.starts_with("flush")
    };
    let mut succeeded = BTreeSet::new();
    for step in 0..setting("STEPS", 60_000) {
        let (command, args) = generator.command();
        if is_compared(command)
            && redis::is_safe_for_redis(&args)
            && !has_changed_since_7(command, &args)
            && !redis::compare(&mut theirs, &mut ours, &args).is_error()
        {
            succeeded.insert(command.name);
        }
        if step % 100 == 0 {
            redis::compare_state(&mut theirs, &mut ours, &generator.keys());
        }
    }
    let rows = keyspace::commands().iter().filter(|it| is_compared(it));
    let missed = Vec::from_iter(rows.map(|it| it.name).filter(|it| !succeeded.contains(it)));
    assert!(missed.is_empty(), "only errors were compared for {missed:?}");
}

/// The calls that Redis 8.8 answers otherwise than 7.0, which we follow.
pub fn has_changed_since_7(command: &Command, args: &[Bytes]) -> bool {
    let number = |at: usize| args.get(at).and_then(|it| resp::parse_integer(it));
    match command.name {
        // It cuts the index to 32 bits.
        "lset" => number(2).is_some_and(|it| i32::try_from(it).is_err()),
        // It gives two replies to a `GET` with a malformed digest.
        "set" => {
            args.contains(&"GET".into())
                && args.windows(2).any(|it| it[0].starts_with(b"IFD") && it[1].len() != 16)
        }
        "lrem" => number(2) == Some(i64::MIN),
        // It checks the range before it looks at the key.
        "bitcount" => args.len() > 2 && (args.len() != 4 || (2..4).any(|at| number(at).is_none())),
        "bitpos" => (3..args.len()).any(|at| number(at).is_none()) || args.len() > 5,
        _ => false,
    }
}

/// Ranges of names are defined only where all scores are equal, so they get sorted sets of their own.
#[test]
fn agrees_with_redis_on_ranges_of_names() {
    let (redis, protocol) = (Redis::start(), Protocol::Resp2);
    let mut theirs = redis.connect(protocol);
    let mut ours = Ours::new(protocol);
    let mut generator = generate::Generator::new(setting("SEED", 0), "", false);
    let commands = std::iter::repeat_with(|| generator.command().1);
    for (step, args) in commands.filter(|args| redis::compares_names(args)).take(600).enumerate() {
        for key in ["z0", "z1", "z2"] {
            let members = (0..step % 100).flat_map(|n| ["7".into(), format!("f{}", n * 3).into()]);
            let fill: Vec<Bytes> = ["zadd".into(), key.into()].into_iter().chain(members).collect();
            redis::compare(&mut theirs, &mut ours, &fill);
        }
        redis::compare(&mut theirs, &mut ours, &args);
        redis::compare_state(&mut theirs, &mut ours, &["z0", "z1", "z2"].map(String::from));
    }
}

#[test]
fn agrees_with_redis_in_resp2() {
    run(Protocol::Resp2, 0);
}

#[test]
fn agrees_with_redis_in_resp3() {
    run(Protocol::Resp3, 1);
}

/// The random commands leave out `~`, since Redis decides it by its nodes. These have 100 entries
/// each, like our pages, for as long as entries are small and go only from the front.
#[test]
fn approximate_trimming_agrees_with_redis() {
    use rand::RngExt;
    let redis = Redis::start();
    let mut theirs = redis.connect(Protocol::Resp2);
    let mut ours = Ours::new(Protocol::Resp2);
    let mut rng = generate::Generator::new(setting("SEED", 0), "", false).rng;
    for id in 1..20_000 {
        let (kept, limit) = (rng.random_range(1..900), rng.random_range(0..400));
        let trimming = match rng.random_range(0..600) {
            0 => format!("maxlen ~ {kept} "),
            1 => format!("maxlen ~ {kept} limit {limit} "),
            2 => format!("minid ~ {} ", (id - kept).max(0)),
            3 => format!("maxlen {kept} "),
            _ => String::new(),
        };
        for line in [format!("xadd s {trimming}{id} a b"), "xlen s".into()] {
            let args: Vec<Bytes> = line.split(' ').map(|word| word.to_owned().into()).collect();
            redis::compare(&mut theirs, &mut ours, &args);
        }
    }
}
