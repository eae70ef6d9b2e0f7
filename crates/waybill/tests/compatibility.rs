//! The same commands go to a real Redis and to a running cluster, and the replies must agree.
//! The keyspace has its own, longer run of the data commands. This one adds the gateway: pipelines,
//! transactions, real blocking, several shards, and the commands about the connection.

use crate::generate;
use crate::redis;

use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use crate::common::TestCluster;
use ::keyspace::{self, Group, Scope};
use bytes::Bytes;
use generate::Generator;
use lab::local::{RoundTrips, key_in_shard};
use rand::RngExt;
use redis::{Connection, Redis, Server, name_of};
use resp::{Protocol, Reply};

/// On a busy machine most nodes can stall for a second, and a read then rightly gets `TRYAGAIN`, which Redis never says.
const PATIENT: &str = "clients.hold = '50s'\nclients.late_after = '50s'";

type Script = Vec<Vec<Bytes>>;

fn words(line: &str) -> Vec<Bytes> {
    line.split(' ').map(|word| Bytes::from(word.to_string())).collect()
}

/// One connection to each server.
struct Pair {
    theirs: Connection<UnixStream>,
    ours: Connection<TcpStream>,
}

impl Pair {
    fn connect(redis: &Redis, cluster: &TestCluster, protocol: Protocol) -> Pair {
        let socket = cluster.socket("eu");
        Pair { theirs: redis.connect(protocol), ours: Connection::new(socket, protocol) }
    }

    /// Sends the script as one pipeline.
    fn compare(&mut self, script: &[Vec<Bytes>]) {
        self.theirs.send(script);
        self.ours.send(script);
        let mut queued = Vec::new();
        for args in script {
            match (self.theirs.receive(), self.ours.receive()) {
                (Reply::Array(theirs), Reply::Array(ours)) if name_of(args) == "exec" => {
                    assert_eq!((theirs.len(), ours.len()), (queued.len(), queued.len()));
                    for ((args, theirs), ours) in queued.drain(..).zip(&theirs).zip(&ours) {
                        redis::assert_agree(args, theirs, ours);
                    }
                }
                (theirs, ours) => {
                    redis::assert_agree(args, &theirs, &ours);
                    match &theirs {
                        Reply::Simple(text) if text == "QUEUED" => queued.push(&args[..]),
                        Reply::Simple(_) if name_of(args) == "multi" => queued.clear(),
                        _ => {}
                    }
                }
            }
        }
    }

    fn compare_lines(&mut self, lines: &str) {
        self.compare(&lines.split([';', '\n']).map(|line| words(line.trim())).collect::<Script>());
    }
}

/// Draws a command that a pipeline can carry, and follows it with what keeps Redis comparable.
/// With `slot`, all its keys must be there. Otherwise they must only be together.
fn draw(generator: &mut Generator, shards: usize, slot: Option<u16>) -> Script {
    loop {
        let (command, args) = generator.command();
        // The tests of `keyspace` hold these against Redis 8.8, which refuses more of `XSETID` than 7.0 did.
        if !redis::is_in_redis_7(command, &args) || command.name == "xsetid" {
            continue;
        }
        // Redis checks a subcommand as it queues it, and we check ours as they run.
        if command.name == "memory" && args.get(1..3).is_none_or(|it| it[0] != "USAGE") {
            continue;
        }
        // Valkey runs a `BITCOUNT` with no end, so here it undoes its transaction.
        let is_valkeys = command.name == "bitcount" && args.len() == 3;
        if (matches!(command.name, "pubsub" | "xinfo") || is_valkeys) && slot.is_some() {
            continue;
        }
        let slots: Vec<_> = command.keys(&args).iter().map(|key| cluster::slot_of(key)).collect();
        let is_placed = match (slot, command.scope) {
            _ if shards == 1 => true,
            (Some(_), Scope::AllShards(_)) => false,
            (Some(slot), _) => slots.iter().all(|it| *it == slot),
            (None, Scope::EachKey(_)) => true,
            (None, _) => slots.windows(2).all(|pair| pair[0] == pair[1]),
        };
        let waits_long = command.blocking
            && slot.is_none()
            && command
                .timeout(&args)
                .is_ok_and(|it| it.is_none_or(|it| it > Duration::from_millis(10)));
        if !is_placed
            || waits_long
            || command.name.ends_with("scan")
            // The two would draw different members, and differ for the rest of the pipeline.
            || command.name == "spop"
            || !redis::is_safe_for_redis(&args)
        {
            continue;
        }
        let look = (command.name == "set" && args.len() > 1)
            .then(|| vec!["exists".into(), args[1].clone()]);
        return [args].into_iter().chain(look).collect();
    }
}

fn compare_random_pipelines(pair: &mut Pair, shards: usize, database: u8, seed: u64) {
    let reselect = format!("select {database}");
    pair.compare_lines(&reselect);
    let tags: Vec<_> = (0..shards).map(|shard| key_in_shard("t", shard, shards)).collect();
    let prefixes = tags.iter().map(|tag| format!("{{{tag}}}")).chain([String::new()]);
    let mut generators: Vec<_> =
        (seed..).zip(prefixes).map(|(seed, it)| Generator::new(seed, &it, false)).collect();
    let mut chooser = Generator::new(seed, "", false);
    let local =
        ["ping", "echo hi", "unwatch", &reselect, "select 16", "ping a b", "nosuch a", "multi"];
    for _ in 0..if database == 0 { 40 } else { 10 } {
        let mut script = Script::new();
        for _ in 0..chooser.rng.random_range(1..100) {
            let which = chooser.rng.random_range(0..generators.len());
            let Some(tag) = tags.get(which).filter(|_| chooser.rng.random_ratio(1, 10)) else {
                script.extend(draw(&mut generators[which], shards, None));
                continue;
            };
            script.push(words("multi"));
            for _ in 0..chooser.rng.random_range(0..5) {
                script.extend(draw(
                    &mut generators[which],
                    shards,
                    Some(cluster::slot_of(tag.as_bytes())),
                ));
                script.extend(local.get(chooser.rng.random_range(0..20)).map(|line| words(line)));
            }
            script.push(words(if chooser.rng.random_ratio(1, 10) { "discard" } else { "exec" }));
        }
        pair.compare(&script);
        for generator in &generators {
            redis::compare_state(&mut pair.theirs, &mut pair.ours, &generator.keys());
        }
        let scan = format!("hscan {} 0 count 50", generators[0].key(Group::Hash));
        let pop = format!("spop {} 2", generators[0].key(Group::Set));
        for line in [&scan, &pop, "scan 0", "scan 0 type list match *1 count 3"] {
            redis::compare(&mut pair.theirs, &mut pair.ours, &words(line));
        }
    }
}

/// A write by another connection must abort a transaction exactly when it does in Redis.
fn compare_watches(watcher: &mut Pair, writer: &mut Pair, shards: usize, seed: u64) {
    let mut generator = Generator::new(seed, "{w}", false);
    for _ in 0..150 {
        writer.compare_lines(
            "del {w}s0 {w}l0 {w}h0 {w}t0 {w}z0; set {w}s0 1; rpush {w}l0 a b 1; hset {w}h0 f0 1
            sadd {w}t0 f0 f1; zadd {w}z0 1 f0 2 f1",
        );
        watcher.compare_lines("watch {w}s0 {w}l0 {w}h0 {w}t0 {w}z0");
        for _ in 0..3 {
            writer.compare(
                &[
                    vec![words("multi")],
                    draw(&mut generator, shards, Some(cluster::slot_of(b"w"))),
                    vec![words("exec")],
                ]
                .concat(),
            );
        }
        watcher.compare_lines("multi; llen {w}l0; exec");
    }
}

fn compare_connection_commands(pair: &mut Pair) {
    pair.compare_lines(
        "ping; ping hello; ping a b; echo; echo a; select 16; select -1; select x; nosuch; nosuch a b
        hello 4; hello x; hello 3 nosuch; hello 3 setname; auth x; auth default x; auth nobody x
        client; client nosuch; client getname; client setname app; client getname; client id 1
        client setname a\tb; client setname; client kill 1.2.3.4:5; client kill id 0
        client kill id 99999; client kill type x; client list type pubsub; client list id x
        client unblock 99999; client unblock x; config; config get; config nosuch
        config get databases; config get nosuch; config get MAXMEMORY-P*; config get save save
        command nosuch; command count 1; command info nosuch; command docs nosuch
        command getkeys mset a 1 b 2; command getkeys blmpop 0 2 a b left; command getkeys ping; command getkeys ping a; command getkeys get a b
        command getkeys get; command getkeys nosuch a; command getkeys lmpop 9 a left
        command list filterby pattern hincrbyf*; command list x; info nosuch; time 1
        slowlog get -2; slowlog get 0; slowlog reset; slowlog nosuch; scan x; hscan h x
        exec; discard; multi; multi; watch k; discard; multi; exec; multi; get; exec; watch
        multi; ping; exec 1; exec; watch k; set k 1; multi; ping; exec
        watch k; set k 2; unwatch; multi; ping; get k; echo x; exec
        watch k; set k 3; multi; unwatch; exec; watch k; pexpireat k 1; multi; exec
        multi; set k 4; reset; exec; get k; client getname; lpop none 2
        select 2; set k 5; copy k c db 2; dbsize; select 3; get k; dbsize; keys *; randomkey
        set k 6; flushdb; select 2; get c; watch k; select 3; set k 7; select 2; multi; get k; exec
        watch k; flushdb; multi; exec; set k 8; select 0; flushdb; select 2; get k; reset; get k
        select 5; dbsize; flushall; dbsize; select 2; get k; select 0",
    );
}

fn compare_everything(shards: usize) {
    let cluster = TestCluster::start_with(shards, |options| {
        (options.rtt, options.settings) = (RoundTrips::uniform(0), PATIENT.into());
    });
    let redis = Redis::start();
    let seed: u64 = std::env::var("WAYBILL_DIFFERENTIAL_SEED").map_or(0, |it| it.parse().unwrap());
    for (seed, protocol) in [(100 * seed, Protocol::Resp2), (100 * seed + 50, Protocol::Resp3)] {
        let mut pair = Pair::connect(&redis, &cluster, protocol);
        // Any other database must take all that a cluster of one shard does.
        compare_random_pipelines(&mut pair, 1, 5, seed + 25);
        compare_random_pipelines(&mut pair, shards, 0, seed);
        compare_watches(&mut pair, &mut Pair::connect(&redis, &cluster, protocol), shards, seed);
        compare_connection_commands(&mut pair);
        pair.compare_lines("flushall");
    }
}

#[test]
fn one_shard_agrees_with_redis() {
    compare_everything(1);
}

#[test]
fn three_shards_agree_with_redis() {
    compare_everything(3);
}

#[test]
fn tools_learn_what_they_need_about_the_server() {
    let cluster = TestCluster::start_with(1, |it| it.settings = PATIENT.into());
    let redis = Redis::start();
    let Pair { mut theirs, mut ours } = Pair::connect(&redis, &cluster, Protocol::Resp3);
    for line in ["hello", "time"] {
        let (theirs, ours) = (theirs.call(&words(line)), ours.call(&words(line)));
        assert!(redis::same_shape(&theirs, &ours), "{theirs:?}\n{ours:?}");
    }
    // Redis gives these no flags of their own: those depend on the subcommand, or the script.
    let has_flags = |name| {
        !["memory", "object", "xgroup", "xinfo", "script", "eval", "evalsha", "function", "fcall"]
            .contains(&name)
            && !name.contains("pub")
    };
    let Reply::Array(known) = theirs.say(&["command", "list"]) else { panic!() };
    let is_of_redis_7 = |it: &keyspace::Command| {
        known.contains(&Reply::bulk(it.name)) && it.arity == it.arity_at(keyspace::Level::FIRST)
    };
    for command in keyspace::commands().iter().filter(|it| has_flags(it.name) && is_of_redis_7(it))
    {
        let [theirs, ours] = [
            theirs.say(&["command", "info", command.name]),
            ours.say(&["command", "info", command.name]),
        ]
        .map(|reply| {
            let Reply::Array(rows) = reply else { panic!("{reply:?}") };
            let [Reply::Array(row)] = &rows[..] else { panic!("{rows:?}") };
            let Reply::Set(flags) = &row[2] else { panic!("{row:?}") };
            let flags =
                ["write", "readonly", "blocking"].map(|it| flags.contains(&Reply::simple(it)));
            (row.len(), row[..2].to_vec(), flags, row[3..6].to_vec())
        });
        assert_eq!(theirs, ours);
    }
    let mut text_of = |line| match ours.call(&words(line)) {
        Reply::Verbatim(text) => String::from_utf8(text.to_vec()).unwrap(),
        other => format!("{other:?}"),
    };
    let info = text_of("info");
    for field in [
        "redis_version:7.",
        "loading:0",
        "role:master",
        "cluster_enabled:0",
        "maxmemory_policy:noeviction",
    ] {
        assert!(info.contains(&format!("\r\n{field}")), "{field} is not in {info}");
    }
    assert!(!text_of("info CLIENTS").contains("# Server"));
    text_of("client setinfo lib-name tool");
    assert!(text_of("client info").contains(" lib-name=tool "));

    let mut worker = cluster.client("eu");
    let Reply::Integer(id) = worker.call(&["client", "id"]).unwrap() else { panic!() };
    worker.queue(&["blpop", "none", "0"]);
    worker.flush().unwrap();
    let list = format!("client list id {id}");
    crate::common::eventually("the worker blocks", || {
        text_of(&list).contains("flags=b").then_some(())
    });
    assert_eq!(ours.say(&["client", "unblock", &id.to_string()]), Reply::Integer(1));
    assert_eq!(worker.receive().unwrap(), Reply::NilArray);
    assert_eq!(ours.say(&["client", "kill", "id", &id.to_string()]), Reply::Integer(1));
    assert!(worker.receive().is_err());
}

#[test]
fn the_slow_log_shows_a_script_as_it_was_sent() {
    let cluster = TestCluster::start_with(1, |it| it.settings = "tuning.slow_after = '1ms'".into());
    let mut client = cluster.client("ap");
    for line in ["eval return(redis.call('incr',KEYS[1])) 1 n", "script load return(1)"] {
        crate::common::call(&mut client, line);
        let Reply::Array(records) = crate::common::call(&mut client, "slowlog get 1") else {
            panic!()
        };
        let [Reply::Array(record)] = &records[..] else { panic!("{records:?}") };
        assert_eq!(record[3], Reply::Array(line.split(' ').map(Reply::bulk).collect()));
    }
}

#[test]
fn slow_commands_are_logged_but_not_blocking_pops() {
    let cluster = TestCluster::start_with(1, |it| it.settings = "tuning.slow_after = '1ms'".into());
    let mut client = cluster.client("ap");
    for line in ["slowlog reset", &format!("set k {}", "v".repeat(130)), "blpop none 0.01"] {
        crate::common::call(&mut client, line);
    }
    let Reply::Array(records) = crate::common::call(&mut client, "slowlog get 1") else { panic!() };
    let [Reply::Array(record)] = &records[..] else { panic!("{records:?}") };
    let value = format!("{}... (2 more bytes)", "v".repeat(128));
    assert_eq!(record[3], Reply::Array(["set", "k", &value].map(Reply::bulk).into()));
}
