//! Lua scripts on real clusters: against a real Redis, and across gateways, shards and restarts.

mod common;
#[path = "../../keyspace/tests/support/generate.rs"]
#[allow(dead_code)]
mod generate;
#[path = "../../keyspace/tests/support/redis.rs"]
#[allow(dead_code)]
mod redis;

use std::net::TcpStream;

use ::keyspace;
use bytes::Bytes;
use common::{TestCluster, call, eventually, text};
use generate::Generator;
use lab::Client;
use lab::local::key_in_shard;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use redis::{Connection, Redis, Server};
use resp::{Protocol, Reply};

fn command(words: &[&str]) -> Vec<Bytes> {
    words.iter().map(|word| Bytes::from(word.to_string())).collect()
}

/// Sends a command again for as long as it is certainly not applied.
fn say(client: &mut Client, words: &[&str]) -> Reply {
    eventually(words[0], || {
        Some(client.call(words).unwrap()).filter(|it| !fails_with(it, "TRYAGAIN"))
    })
}

/// Its writes wait out any slowness of the machine, so a transaction need not be sent again.
fn patient_client(cluster: &TestCluster, region: &str) -> Client {
    let mut client = cluster.client(region);
    call(&mut client, "wb.hold 60000");
    client
}

fn connect(cluster: &TestCluster, protocol: Protocol) -> Connection<TcpStream> {
    let mut connection = Connection::new(cluster.socket("eu"), protocol);
    connection.say(&["wb.hold", "60000"]);
    connection
}

fn fails_with(reply: &Reply, start: &str) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with(start))
}

#[track_caller]
fn assert_fails(reply: Reply, start: &str) {
    assert!(fails_with(&reply, start), "{reply:?}");
}

/// Random patterns and texts, for the matcher that stands in for Lua's own.
fn pattern_calls(count: usize) -> impl Iterator<Item = Vec<Bytes>> {
    const SCRIPT: &str = "local text, pattern, all = ARGV[1], ARGV[2], {}
        local function each() for a, b in text:gmatch(pattern) do all[#all + 1] = {a, b} end end
        return {{pcall(string.find, text, pattern, ARGV[3])}, {pcall(string.match, text, pattern)},
            {pcall(string.gsub, text, pattern, '<%1>')}, {pcall(each)}, all}";
    let pieces =
        "a b 1 . %a %d %S %( [ab] [^a] [a-c%d] []] [ ] - - * * + ? ( ( ) ) () ^ $ % %1 %b() %f[%w]";
    let pieces = Vec::from_iter(pieces.split(' '));
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    (0..count).map(move |_| {
        let mut draw = |from: &[&str], most| -> String {
            (0..rng.random_range(0..=most)).map(|_| *from.choose(&mut rng).unwrap()).collect()
        };
        let text = draw(&["a", "a", "b", "1", " ", "(", ")", "]", "-"], 10);
        let (pattern, start) = (draw(&pieces, 5), draw(&["2", "-"], 1).replace('-', "-3"));
        command(&[
            "eval",
            SCRIPT,
            "0",
            &text,
            &pattern,
            if start.is_empty() { "1" } else { &start },
        ])
    })
}

#[test]
fn scripts_agree_with_redis() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start());
    for protocol in [Protocol::Resp2, Protocol::Resp3] {
        let sources = include_str!("scripts.lua").lines().skip(1);
        let shebangs = ["#!lua", "#!x\n", "#!lua x\n", "#!lua flags=x\n", "#!lua flags=\nerror()"];
        let mut calls = vec![command(&["flushall"])];
        calls.extend(
            sources.chain(shebangs).map(|it| command(&["eval", it, "3", "a", "b", "c", "1"])),
        );
        let others = [
            "eval x 1",
            "eval x -1",
            "eval x y",
            "evalsha x 0",
            "script",
            "script x",
            "script load",
            "script load +",
            "script kill",
            "script flush x",
            "script load return(1)",
            "script exists x 5CE57A1B8B5A2E4B3C0E1B7D2A9F6C8E4D3B2A10",
            "eval_ro return(2) 0",
            "eval_ro redis.call('del','a') 0",
            "script flush async",
        ];
        calls.extend(others.map(|line| command(&Vec::from_iter(line.split(' ')))));
        calls.extend(pattern_calls(3000));
        let mut theirs = redis.connect(protocol);
        let mut ours = connect(&cluster, protocol);
        for calls in calls.chunks(200) {
            theirs.send(calls);
            ours.send(calls);
            let replies = calls.iter().map(|call| (call, theirs.receive(), ours.receive()));
            let differing = replies.filter(|(_, theirs, ours)| theirs != ours);
            let report = differing.map(|(call, a, b)| format!("{call:?}\n  {a:?}\n  {b:?}\n"));
            let report: String = report.collect();
            assert!(report.is_empty(), "{report}");
        }
    }
}

/// Each reply goes through Lua's values and back.
#[test]
fn random_commands_agree_with_redis_from_within_a_script() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start());
    for (seed, protocol) in [(2, Protocol::Resp2), (3, Protocol::Resp3)] {
        let mut theirs = redis.connect(protocol);
        let mut ours = connect(&cluster, protocol);
        let mut generator = Generator::new(seed, "", false);
        let source = format!("redis.setresp({seed}) return redis.pcall(unpack(ARGV))");
        let drawn = std::iter::repeat_with(|| generator.command()).filter(|(command, args)| {
            // Redis refuses an unknown subcommand as an unknown command, counts expired keys,
            // and pops other members.
            let differs = command.name.ends_with("scan")
                || ["dbsize", "memory", "pubsub", "randomkey", "spop", "xinfo", "xread"]
                    .contains(&command.name);
            !differs && keyspace::fits_arity(command.arity, args) && redis::is_safe_for_redis(args)
        });
        let inner: Vec<_> = drawn.map(|(_, args)| args).take(2000).collect();
        for inner in inner.chunks(100) {
            let wrap =
                |args: &Vec<Bytes>| [command(&["eval", &source, "0"]), args.clone()].concat();
            let calls = Vec::from_iter(inner.iter().map(wrap));
            theirs.send(&calls);
            ours.send(&calls);
            inner
                .iter()
                .for_each(|args| redis::assert_agree(args, &theirs.receive(), &ours.receive()));
        }
    }
}

#[test]
fn a_script_that_was_sent_anywhere_runs_everywhere() {
    const SHARDS: usize = 3;
    let cluster = TestCluster::start(SHARDS);
    let keys = Vec::from_iter((0..SHARDS).map(|shard| key_in_shard("k", shard, SHARDS)));
    let [mut near, mut far] = ["us-east", "ap"].map(|region| patient_client(&cluster, region));
    let run_everywhere = |client: &mut Client, sha: &str| {
        for key in &keys {
            assert_eq!(say(client, &["evalsha_ro", sha, "1", key]), Reply::bulk(key));
            call(client, "multi");
            call(client, &format!("evalsha {sha} 1 {key}"));
            assert_eq!(call(client, "exec"), Reply::Array(vec![Reply::bulk(key)]));
        }
        assert_eq!(say(client, &["script", "exists", sha]), Reply::Array(vec![Reply::Integer(1)]));
    };
    keys.iter().for_each(|key| _ = say(&mut near, &["set", key, "1"]));
    let sources = ["load", "eval", "eval_ro", "multi"].map(|it| format!("return KEYS[1] -- {it}"));
    let sha1hex = "return redis.sha1hex(ARGV[1])";
    let shas = sources.each_ref().map(|it| text(&say(&mut near, &["eval", sha1hex, "0", it])));
    // The second time, this gateway has to notice that its scripts were flushed through another.
    for _ in 0..2 {
        assert_eq!(say(&mut far, &["script", "flush"]), Reply::OK);
        assert_fails(say(&mut near, &["evalsha", &shas[1], "1", &keys[1]]), "NOSCRIPT");
        assert_eq!(text(&say(&mut near, &["script", "load", &sources[0]])), shas[0]);
        say(&mut near, &["eval", &sources[1], "1", &keys[1]]);
        say(&mut near, &["eval_ro", &sources[2], "1", &keys[2]]);
        call(&mut near, "multi");
        say(&mut near, &["eval", &sources[3], "1", &keys[0]]);
        call(&mut near, "exec");
        shas.iter().for_each(|sha| run_everywhere(&mut far, sha));
    }

    // They outlast a restart of every node, and come with the state to a replica that lost its disk.
    cluster.kill("all").unwrap();
    cluster.start("all").unwrap();
    let mut far = patient_client(&cluster, "ap");
    shas.iter().for_each(|sha| run_everywhere(&mut far, sha));
    cluster.kill("ap").unwrap();
    cluster.wipe("ap").unwrap();
    cluster.start("ap").unwrap();
    for node in cluster.nodes().unwrap().iter().filter(|node| node.region == "ap") {
        let is_open =
            || cluster.log(&node.name).rsplit("listening").next().unwrap().contains("opened");
        eventually("a rebuild", || is_open().then_some(()));
    }
    let mut far = patient_client(&cluster, "ap");
    shas.iter().for_each(|sha| run_everywhere(&mut far, sha));
    cluster.assert_replicas_agree();
}

#[test]
fn a_script_is_one_write_with_the_guarantees_of_any() {
    let cluster = TestCluster::start(2);
    let [mut client, mut other] = ["eu", "us-west"].map(|region| patient_client(&cluster, region));

    // It may use undeclared keys of its slot, and other regions read them at once.
    for round in 1..=30 {
        let incr = "return redis.call('incr', KEYS[1] .. ':count')";
        assert_eq!(say(&mut client, &["eval", incr, "1", "{q}"]), Reply::Integer(round));
        assert_eq!(call(&mut other, "get {q}:count"), Reply::bulk(round.to_string()));
    }
    assert_fails(say(&mut client, &["eval", "redis.call('get', 'x')", "1", "{q}"]), "CROSSSLOT");
    assert_fails(say(&mut client, &["eval", "redis.call('keys', '*')", "1", "{q}"]), "CROSSSLOT");
    assert_fails(say(&mut client, &["eval", "return 1", "2", "a", "b"]), "CROSSSLOT");

    // One that does not end changes nothing.
    for rest in ["while true do end", "local function f() f() end f()", "string.rep('x', 1e9)"] {
        let endless = format!("redis.call('del', '{{q}}:count') {rest}");
        assert_fails(say(&mut client, &["eval", &endless, "1", "{q}"]), "ERR the script took too");
        assert_eq!(call(&mut other, "get {q}:count"), Reply::bulk("30"));
    }

    // Its push wakes a waiter.
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| call(&mut other, "blpop {q}:jobs 0"));
        say(&mut client, &["eval", "redis.call('rpush', KEYS[1], 'a', 'b', 'c')", "1", "{q}:jobs"]);
        let popped = Reply::Array(vec![Reply::bulk("{q}:jobs"), Reply::bulk("a")]);
        assert_eq!(waiter.join().unwrap(), popped);
    });

    // Under one id it runs once, by its name or by its text.
    let pop = "return redis.call('lpop', KEYS[1])";
    let sha = text(&say(&mut client, &["eval", "return redis.sha1hex(ARGV[1])", "0", pop]));
    assert_fails(
        say(&mut client, &["wb.once", "id", "evalsha", &sha, "1", "{q}:jobs"]),
        "NOSCRIPT",
    );
    assert_eq!(
        say(&mut client, &["wb.once", "id", "eval", pop, "1", "{q}:jobs"]),
        Reply::bulk("b")
    );
    assert_eq!(
        say(&mut other, &["wb.once", "id", "evalsha", &sha, "1", "{q}:jobs"]),
        Reply::bulk("b")
    );
    assert_eq!(call(&mut other, "llen {q}:jobs"), Reply::Integer(1));
}

/// Each step compares megabytes, so this would use up its budget only after many minutes.
const HOSTILE: &str = "local a = ('x'):rep(4e6) while true do local _ = a < a end";

#[test]
fn a_hostile_script_outside_the_log_is_cut_short() {
    let cluster = TestCluster::start(1);
    let mut client = patient_client(&cluster, "eu");
    let sha = text(&say(&mut client, &["script", "load", HOSTILE]));
    assert_fails(say(&mut client, &["evalsha_ro", &sha, "0"]), "ERR the script took too many");
    assert_eq!(say(&mut client, &["set", "k", "1"]), Reply::OK);
}

/// Follows "Getting a shard past a hostile script" in docs/scripting.md.
#[test]
fn the_operator_gets_a_shard_past_a_hostile_script() {
    let cluster = TestCluster::start(1);
    let nodes = Vec::from_iter(cluster.nodes().unwrap().into_iter().map(|node| node.name));
    let mut client = patient_client(&cluster, "eu");
    let incr = ["eval", "return redis.call('incr', 'n')", "0"];
    assert_eq!(say(&mut client, &incr), Reply::Integer(1));
    let mut attacker = connect(&cluster, Protocol::Resp2);
    attacker.send(&[command(&["eval", &format!("redis.call('del', 'n') {HOSTILE}"), "0"])]);

    let stuck_at = |node: &String| {
        let log = cluster.log(node);
        let line = log.lines().rfind(|line| line.contains("script_slow"))?;
        line.split(' ').find_map(|word| word.strip_prefix("at=")?.parse::<u64>().ok())
    };
    let from = eventually("a slow script", || nodes.iter().filter_map(stuck_at).max());
    cluster.kill("all").unwrap();
    assert!(nodes.iter().all(|node| !cluster.log(node).contains("script_ended")));
    let before = std::fs::read_to_string(cluster.config_path()).unwrap();
    let until = from + 1_000_000_000;
    let after = format!("{before}\n[[stop_scripts]]\nshard = 0\nfrom = {from}\nuntil = {until}\n");
    std::fs::write(cluster.config_path(), &after).unwrap();
    ["us-east", "us-west", "eu"].into_iter().for_each(|region| cluster.start(region).unwrap());

    // A replica that has missed the change is kept out.
    std::fs::write(cluster.config_path(), before).unwrap();
    cluster.start("ap").unwrap();
    let is_refused = |node: &String| cluster.log(node).contains("differ in `stop_scripts`");
    eventually("a refusal", || nodes.iter().any(is_refused).then_some(()));
    cluster.kill("ap").unwrap();
    std::fs::write(cluster.config_path(), after).unwrap();
    cluster.start("ap").unwrap();

    for (region, count) in [("ap", 2), ("us-east", 3)] {
        let mut client = patient_client(&cluster, region);
        let reply = eventually("the end of the span", || {
            Some(say(&mut client, &incr)).filter(|it| !fails_with(it, "ERR the operator"))
        });
        assert_eq!(reply, Reply::Integer(count));
    }
    cluster.assert_replicas_agree();
}
