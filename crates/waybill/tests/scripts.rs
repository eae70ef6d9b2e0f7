//! Lua scripts on real clusters: against a real Redis, and across gateways, shards and restarts.

use crate::generate;
use crate::redis;

use std::net::TcpStream;

use crate::common::{TestCluster, call, eventually, text};
use bytes::Bytes;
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

/// Redis 7.0 forbids these in scripts, and later versions run them. So they undo their script here.
fn is_allowed_only_later(args: &[Bytes]) -> bool {
    let names = ["blmove", "blpop", "brpop", "brpoplpush", "bzpopmax", "bzpopmin", "wait"];
    let is = |name: &str| args[0].eq_ignore_ascii_case(name.as_bytes());
    names.into_iter().any(is) || is("bitcount") && args.len() == 3
}

/// A cluster that gives up on an endless script soon.
fn impatient_cluster(shards: usize) -> TestCluster {
    TestCluster::start_with(shards, |it| it.settings = "limits.max_work = '50ms'".into())
}

/// Sends a command again for as long as it is certainly not applied.
pub fn say(client: &mut Client, words: &[&str]) -> Reply {
    eventually(words[0], || {
        Some(client.call(words).unwrap()).filter(|it| !fails_with(it, "TRYAGAIN"))
    })
}

/// Its writes wait out any slowness of the machine, so a transaction need not be sent again.
pub fn patient_client(cluster: &TestCluster, region: &str) -> Client {
    let mut client = cluster.client(region);
    call(&mut client, "wb.hold 60000");
    client
}

pub fn connect(cluster: &TestCluster, protocol: Protocol) -> Connection<TcpStream> {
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

/// Random conditions, as values and as branches, for the compiler's changed lists of jumps.
fn condition_calls(count: usize) -> impl Iterator<Item = Vec<Bytes>> {
    fn condition(rng: &mut impl RngExt, depth: u32) -> String {
        if depth == 0 || rng.random_ratio(1, 5) {
            let leaves = ["a", "b", "c", "d", "nil", "true", "false", "7", "a == b", "c ~= d"];
            return leaves.choose(rng).unwrap().to_string();
        }
        let (left, right) = (condition(rng, depth - 1), condition(rng, depth - 1));
        let joint = ["and", "or"].choose(rng).unwrap();
        match rng.random_range(0..5) {
            0 => format!("not ({left} {joint} {right})"),
            1 | 2 => format!("({left} {joint} {right})"),
            _ => format!("{left} {joint} {right}"),
        }
    }
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
    (0..count).map(move |_| {
        let [value, first, second, last] = [5, 4, 4, 3].map(|depth| condition(&mut rng, depth));
        let source = format!(
            "local all = {{}}
            for i = 0, 15 do
                local function flag(n) return bit.band(i, n) > 0 and n end
                local a, b, c, d = flag(1), flag(2), flag(4), flag(8)
                all[#all + 1] = tostring({value})
                repeat
                    if {first} then break elseif {second} then all[#all + 1] = 'x' end
                    if {last} then break end
                    all[#all + 1] = 'y'
                until true
            end
            return table.concat(all, ' ')"
        );
        command(&["eval", &source, "0"])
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
        calls.extend(condition_calls(500));
        let numbers = "local all, x = {}, 1e-320
            while x < 1e308 do x = x * 1.7 all[#all + 1] = x .. ' ' .. -math.floor(x) end
            return all";
        calls.push(command(&["eval", numbers, "0"]));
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

/// A call of each command and subcommand that Redis has, with its least number of arguments.
fn calls_of(rows: &Reply) -> Vec<Vec<Bytes>> {
    let Reply::Array(rows) = rows else { panic!("{rows:?}") };
    let calls = rows.iter().flat_map(|row| {
        let Reply::Array(row) = row else { panic!("{row:?}") };
        let [name, Reply::Integer(arity), .., subcommands] = &row[..] else { panic!("{row:?}") };
        let mut call = command(&Vec::from_iter(text(name).split('|')));
        call.resize(arity.unsigned_abs() as usize, "1".into());
        [call].into_iter().chain(calls_of(subcommands))
    });
    calls.collect()
}

/// Redis itself says which commands and functions there are, so this finds what our lists lack.
#[test]
fn a_request_that_fails_only_here_changes_nothing() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start());
    let mut theirs = redis.connect(Protocol::Resp2);
    let mut ours = connect(&cluster, Protocol::Resp2);
    let script = |step: &str, args: &[Bytes]| {
        let source = format!("redis.call('incr', 'begun') {step}");
        vec![[&command(&["eval", &source, "0"]), args].concat()]
    };
    let mut commands = calls_of(&theirs.say(&["command"]));
    let mut generator = Generator::new(4, "", false);
    let drawn = std::iter::repeat_with(|| generator.command());
    let drawn = drawn.filter(|(command, args)| redis::is_in_redis_7(command, args)).map(|it| it.1);
    commands.extend(drawn.filter(|args| redis::is_safe_for_redis(args)).take(500));
    commands
        .retain(|args| !redis::name_of(args).starts_with("flush") && !is_allowed_only_later(args));
    let mut requests = Vec::new();
    for args in &commands {
        requests.push(script("return redis.pcall(unpack(ARGV))", args));
        if keyspace::lookup(&args[0]).is_some() {
            let [multi, incr, exec] = [&["multi"][..], &["incr", "begun"], &["exec"]].map(command);
            requests.push(vec![multi, incr, args.clone(), exec]);
        }
    }
    let list_names = "local all = {} for name, value in pairs(_G) do all[#all + 1] = name
        if type(value) == 'table' then for it in pairs(value) do all[#all + 1] = name .. '.' .. it end end
        end return all";
    let Reply::Array(names) = theirs.say(&["eval", list_names, "0"]) else { panic!() };
    requests.extend(names.iter().map(|it| script(&format!("assert({} ~= nil)", text(it)), &[])));

    let mut report = String::new();
    for request in requests {
        // Each begins with no keys, since a request that only Redis has run would set the two apart.
        let all = [&[command(&["flushall"])], &request[..], &[command(&["get", "begun"])]].concat();
        theirs.send(&all);
        ours.send(&all);
        let replies = Vec::from_iter(all.iter().map(|_| (theirs.receive(), ours.receive())));
        let [.., (their_reply, our_reply), (their_mark, our_mark)] = &replies[..] else { panic!() };
        let fails = |reply: &Reply| match reply {
            Reply::Array(all) => all.iter().any(Reply::is_error),
            reply => reply.is_error(),
        };
        // These say that Redis cannot run the command either, so each must be given exactly when it does.
        let is_verdict = |reply: &Reply| {
            ["ERR This Redis command", "ERR Unknown Redis", "ERR Wrong number of args"]
                .iter()
                .any(|start| fails_with(reply, start))
        };
        let is_sound = if fails(our_reply) && !fails(their_reply) || *their_mark == Reply::Nil {
            *our_mark == Reply::Nil
        } else {
            !is_verdict(our_reply) && !is_verdict(their_reply)
                || (our_reply, our_mark) == (their_reply, their_mark)
        };
        if !is_sound {
            report += &format!("{request:?}\n  redis: {their_reply:?}\n   ours: {our_reply:?}\n");
        }
    }
    assert!(report.is_empty(), "{report}");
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
            // pops other members, and lets a script flush all databases.
            let differs = command.name.ends_with("scan")
                || command.spans_databases
                || is_allowed_only_later(args)
                || !redis::is_in_redis_7(command, args)
                || ["dbsize", "memory", "pubsub", "randomkey", "spop", "xinfo", "xread", "xsetid"]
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
    let cluster = impatient_cluster(2);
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
        assert_fails(
            say(&mut client, &["eval", &endless, "1", "{q}"]),
            "TOOCOSTLY the script took too",
        );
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

#[test]
fn scripts_that_once_stopped_a_shard_get_an_error() {
    let cluster = impatient_cluster(1);
    let mut client = patient_client(&cluster, "eu");
    let sources = [
        "local a = ('x'):rep(4e6) while true do local _ = a < a end",
        "local s, w = ('x'):rep(1e7), type
        for i = 1, 210 do local n = w w = coroutine.wrap(function() coroutine.yield() n() end) w() end
        xpcall(function() local t = s..s..s..s..s..s..s return t..t..t..t..t..t..t end, type)
        w()",
    ];
    for source in sources {
        let sha = text(&say(&mut client, &["script", "load", source]));
        for name in ["evalsha", "evalsha_ro"] {
            assert_fails(
                say(&mut client, &[name, &sha, "0"]),
                "TOOCOSTLY the script took too many",
            );
        }
    }
    assert_eq!(say(&mut client, &["set", "k", "1"]), Reply::OK);
}

/// No script is known to end a process. But a node that is short of memory dies in one that needs more.
#[cfg(target_os = "linux")]
mod deadly {
    use std::fs::{self, File};
    use std::process::{Command, Stdio};

    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    use super::*;

    const REGIONS: [&str; 4] = ["us-east", "us-west", "eu", "ap"];
    const SPARE_BYTES: u64 = 16 << 20;
    const PUSH: &str = "local ballast = string.rep(string.rep('x', 1000), 17000) \
        return redis.call('rpush', 'jobs', 'by script')";

    fn node_in(cluster: &TestCluster, region: &str) -> lab::Node {
        cluster.nodes().unwrap().into_iter().find(|node| node.region == region).unwrap()
    }

    fn limit(cluster: &TestCluster, region: &str, resource: Resource, bytes: u64) {
        let pid = Pid::from_raw(node_in(cluster, region).pid.unwrap() as i32);
        prlimit(pid, resource, Rlimit { current: Some(bytes), maximum: Some(bytes) }).unwrap();
    }

    fn address_space(cluster: &TestCluster, region: &str) -> u64 {
        let path = format!("/proc/{}/statm", node_in(cluster, region).pid.unwrap());
        let pages: u64 =
            fs::read_to_string(path).unwrap().split(' ').next().unwrap().parse().unwrap();
        pages * rustix::param::page_size() as u64
    }

    fn doom(cluster: &TestCluster, region: &str) {
        limit(cluster, region, Resource::As, address_space(cluster, region) + SPARE_BYTES);
    }

    fn has_died(cluster: &TestCluster, region: &str) -> bool {
        let log = cluster.log(&node_in(cluster, region).name);
        log.contains("refused memory for scripts") || log.contains("memory allocation of")
    }

    /// Returns the table for the call that a dead node's log names at its next start. That start is
    /// made on a copy of the cluster, since the node now has the memory to finish the call.
    fn table_from_log(cluster: &TestCluster, region: &str) -> String {
        let folder = tempfile::tempdir().unwrap();
        let (copy, path) = (folder.path().join("copy"), folder.path().join("restart.log"));
        assert!(
            Command::new("cp").arg("-a").args([cluster.dir(), &copy]).status().unwrap().success()
        );
        let config = copy.join(cluster.config_path().file_name().unwrap());
        let [from, to] = [cluster.dir(), &copy].map(|it| it.to_str().unwrap());
        fs::write(&config, fs::read_to_string(&config).unwrap().replace(from, to)).unwrap();
        let log = File::create(&path).unwrap();
        let mut node = Command::new(crate::common::WAYBILL)
            .args(["node", "--config"])
            .arg(config)
            .args(["--name", &node_in(cluster, region).name])
            .stdin(Stdio::null())
            .stderr(log)
            .spawn()
            .unwrap();
        let line = eventually("the script's name", || {
            let log = fs::read_to_string(&path).unwrap();
            let mut lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            lines.find(|line| line.contains("script_interrupted")).map(String::from)
        });
        node.kill().and_then(|()| node.wait()).unwrap();
        assert!(line.contains(&script::Sha::of(PUSH.as_bytes()).to_string()), "{line}");
        let call = line.split_whitespace().find(|word| word.starts_with("call=")).unwrap();
        format!("\n[[stop_scripts]]\nshard = 0\n{call}\n")
    }

    #[track_caller]
    fn assert_refuses_to_start(cluster: &TestCluster, region: &str, reason: &str) {
        assert!(cluster.start(region).is_err());
        assert!(cluster.log(&node_in(cluster, region).name).contains(reason));
    }

    #[test]
    fn scripts_run_under_limits_on_the_data_segment_and_the_address_space() {
        let cluster = TestCluster::start(1);
        for region in REGIONS {
            limit(&cluster, region, Resource::Data, 1500 << 20);
            limit(&cluster, region, Resource::As, address_space(&cluster, region) + (1 << 30));
        }
        let mut client = patient_client(&cluster, "eu");
        let script = "return #string.rep(string.rep('x', 1000), ARGV[1])";
        for (name, count) in [("eval", 1), ("eval", 9000), ("eval_ro", 9000), ("eval", 9000)] {
            let reply = say(&mut client, &[name, script, "0", &count.to_string()]);
            assert_eq!(reply, Reply::Integer(1000 * count));
        }
    }

    /// Follows "Getting a shard past a hostile script" in docs/reference/scripting.md.
    #[test]
    fn the_operator_gets_a_shard_past_a_script_that_ends_its_nodes() {
        let cluster = TestCluster::start(1);
        assert_eq!(call(&mut patient_client(&cluster, "eu"), "rpush jobs a"), Reply::Integer(1));
        let mut attacker = connect(&cluster, Protocol::Resp2);
        REGIONS.into_iter().for_each(|region| doom(&cluster, region));
        attacker.send(&[command(&["eval", PUSH, "0"])]);
        let dead = eventually("a death", || REGIONS.into_iter().find(|it| has_died(&cluster, it)));
        cluster.kill("all").unwrap();
        let before = fs::read_to_string(cluster.config_path()).unwrap();
        let table = table_from_log(&cluster, dead);

        let guess = table.replace("call=\"1-", "call=\"2-");
        fs::write(cluster.config_path(), format!("{before}{guess}")).unwrap();
        assert_refuses_to_start(&cluster, "eu", "no node of this shard has named such a call");

        // The last nodes may have lost their majority before they met the call, and need the operator's word.
        fs::write(cluster.config_path(), format!("{before}{table}")).unwrap();
        REGIONS
            .into_iter()
            .filter(|it| has_died(&cluster, it))
            .for_each(|it| cluster.start(it).unwrap());
        fs::write(cluster.config_path(), format!("{before}{table}vouched = true\n")).unwrap();
        cluster.start("all").unwrap();
        for (region, length) in REGIONS.into_iter().zip(2..) {
            let mut client = patient_client(&cluster, region);
            assert_eq!(call(&mut client, "rpush jobs b"), Reply::Integer(length));
        }
        cluster.assert_replicas_agree();

        // Without the table, a replay would run the script after all.
        cluster.kill("ap").unwrap();
        fs::write(cluster.config_path(), before).unwrap();
        assert_refuses_to_start(&cluster, "ap", "must stay in the cluster file");
    }

    #[test]
    fn stopping_a_call_that_was_answered_loses_nothing() {
        let cluster = TestCluster::start(1);
        doom(&cluster, "ap");
        let reply = say(&mut patient_client(&cluster, "eu"), &["eval", PUSH, "0"]);
        assert_eq!(reply, Reply::Integer(1));
        // On a busy machine, another replica may have given that answer.
        let mut reader = patient_client(&cluster, "eu");
        call(&mut reader, "readonly");
        let has_run = |it: Reply| (it == Reply::Integer(1)).then_some(());
        eventually("eu to finish the call", || has_run(call(&mut reader, "llen jobs")));
        eventually("a death", || has_died(&cluster, "ap").then_some(()));
        cluster.kill("all").unwrap();
        let before = fs::read_to_string(cluster.config_path()).unwrap();
        let table = table_from_log(&cluster, "ap");

        fs::write(cluster.config_path(), format!("{before}{table}")).unwrap();
        assert_refuses_to_start(&cluster, "eu", "could lose a write");
        // So does one that has lost its note.
        let data = cluster::Config::load(&cluster.config_path()).unwrap().nodes;
        let eu = data.iter().find(|node| node.region == "eu").unwrap();
        fs::remove_file(eu.data.join("shard-0/scripts")).unwrap();
        assert_refuses_to_start(&cluster, "eu", "cannot show that it never answered");
        cluster.start("ap").unwrap();

        // A replica that has a stop which the others lack is kept out.
        fs::write(cluster.config_path(), before).unwrap();
        cluster.start("all").unwrap();
        let log = || cluster.log(&node_in(&cluster, "eu").name);
        eventually("a refusal", || log().contains("differ in `stop_scripts`").then_some(()));
        cluster.kill("ap").unwrap();
        cluster.start("ap").unwrap();
        for region in REGIONS {
            let mut client = patient_client(&cluster, region);
            assert_eq!(call(&mut client, "llen jobs"), Reply::Integer(1));
        }
        cluster.assert_replicas_agree();
    }
}
