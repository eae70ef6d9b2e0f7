//! What only Waybill refuses leaves nothing of a script or transaction applied. Redis's own errors undo nothing.

use wire::Grant;

use super::*;

pub(super) const ADMIN: Grant = Grant {
    is_admin: true,
    is_confined: false,
    is_full: false,
    issued: None,
    is_sent_to_all: false,
    permissions: None,
};

/// Redis 7.0 runs each of these, which are too costly for a request that may not be a long one.
const COSTLY: &[&str] = &[
    "spop set 25001",
    "zpopmin sorted 25001",
    "zmpop 1 sorted min count 25001",
    "srandmember set -80001",
];

/// Redis 7.0 runs each of these.
const COMMANDS: &[&str] = &[
    "exists x:9000000",
    "publish x:4097 a",
    "setrange string 67108864 x",
    "setbit string 536870912 1",
    "getbit string 536870912",
    "bitfield string set u8 536870912 1",
    "lcs string string len",
    "xadd stream * a x:10000000 b x:10000000",
    "sort set by weight:*",
    "sort_ro set get name:*",
    "copy string other db 1",
    "memory stats",
    "sscan set -1",
    "sscan set -0",
    "sscan set 0\0",
    "memory usage\0 string",
    "set other a ex\0 10",
    "zadd sorted nx\0x 1 a",
    "zcount sorted 0\0 1",
    "xadd stream maxlen ~\0 1 * a b",
    "zadd sorted 0x10 a",
    "zcount sorted -0x1 1",
    "incrbyfloat number 0x1p4",
    "blmpop 0x1 1 absent left",
    "pfselftest",
    "lastsave",
];

/// Redis 7.0 runs each of these too.
const STEPS: &[&str] = &[
    "redis.call('info')",
    "redis.call('get\\0', 'a')",
    "redis.call('flushall')",
    "redis.call('script', 'help')",
    "redis.call('select', 1) redis.call('exists', 'a')",
    "redis.acl_check_cmd('lastsave')",
    "assert(redis.acl_check_cmd('subscribe', 'a'))",
    "assert(collectgarbage('count') > 0)",
    "assert(collectgarbage('setpause', 100) == 200)",
    "assert(getmetatable(redis) == nil)",
    "load(function() end)",
    "gcinfo()",
    "cjson.new()",
    "cjson.decode_max_depth(1001)",
    "cmsgpack.unpack(('\\145'):rep(1001) .. '\\1')",
    "struct.pack('i0', 1)",
    "unpack({}, 2^32, 2^32)",
    "loadstring((' '):rep(1e6))",
    "getmetatable('').__index.len('')",
    "rawget(getmetatable(''), '__index').len('')",
    "for name in pairs(_G) do end",
    "assert(next(redis))",
    "table.foreach(math, type)",
    "math.random(2^32 + 1, 5)",
    "string.match(('a'):rep(201), ('a?'):rep(201))",
];

fn granted(grant: Grant, sent: &[&str]) -> Args {
    let sent = sent.iter().map(|word| Bytes::copy_from_slice(word.as_bytes()));
    sent.chain([grant.to_argument()]).collect()
}

/// A call of `source`, with the words of `line` as its arguments.
pub(super) fn script(grant: Grant, source: &str, line: &str) -> Args {
    let mut args = granted(grant, &["eval", source, "1", "jobs"]);
    args.insert_many(4, words(line));
    args
}

fn after_removal(args: Args) -> Op {
    Op::Transaction { watches: Vec::new(), commands: vec![words("ltrim jobs 1 -1"), args] }
}

fn with_job() -> Rig {
    let mut rig = Rig::new();
    rig.run("rpush jobs job");
    rig.run("set string x:12000");
    for part in ["a", "b", "c"] {
        rig.run(&format!("sadd set{}", numbered(part, 9000)));
        rig.run(&format!("zadd sorted{}", numbered(&format!("0 {part}"), 9000)));
    }
    rig
}

#[track_caller]
fn assert_undone(rig: &mut Rig, op: Op, start: &str, case: &str) {
    let reply = rig.run_op(op);
    assert_eq!(rig.read("llen jobs"), Reply::Integer(1), "{case} lost the job");
    assert!(
        !format!("{reply:?}").contains("too many steps")
            || COSTLY.iter().any(|it| case.ends_with(it)),
        "{case}"
    );
    assert_error(reply, start);
}

/// Runs `step` behind a pop, bare and caught, and each of those alone, under `WB.ONCE` and in a transaction.
#[track_caller]
fn assert_stops_script(rig: &mut Rig, grant: Grant, step: &str, line: &str, start: &str) {
    for step in [step, &format!("pcall(function() {step} end)"), &step.replace(".call", ".pcall")] {
        let (source, case) =
            (format!("redis.call('lpop', KEYS[1]); {step}"), [step, line].join(" "));
        let args = script(grant.clone(), &source, line);
        let Op::Once(id, _) = once(&rig.time.nanos().to_string(), "") else { unreachable!() };
        assert_undone(rig, Op::Command(args.clone()), start, &case);
        assert_undone(rig, Op::Once(id, args.clone()), start, &case);
        assert_undone(rig, after_removal(args), "EXECABORT", &case);
    }
}

#[test]
fn a_command_that_only_redis_would_run_undoes_its_script_or_transaction() {
    let mut rig = with_job();
    for line in COMMANDS {
        assert_stops_script(&mut rig, ADMIN, "redis.call(unpack(ARGV))", line, "ERR");
        assert_undone(&mut rig, after_removal(words(line)), "EXECABORT", line);
    }
}

#[test]
fn a_step_of_lua_that_only_redis_would_run_undoes_its_script() {
    let mut rig = with_job();
    STEPS.iter().for_each(|step| assert_stops_script(&mut rig, ADMIN, step, "-", "ERR"));
    let deep =
        "local job = redis.call('lpop', KEYS[1]) for _ = 1, 31 do job = {job} end return job";
    assert_undone(&mut rig, Op::Command(script(ADMIN, deep, "-")), "ERR the script returns", deep);
}

#[test]
fn a_command_beyond_its_grant_undoes_its_script() {
    let (mut rig, call) = (with_job(), "redis.call(unpack(ARGV))");
    let confined = Grant { is_confined: true, ..ADMIN };
    assert_stops_script(&mut rig, confined, call, "rpush elsewhere job", "CROSSSLOT");
    assert_stops_script(&mut rig, Grant::default(), call, "flushdb", "NOPERM");
    assert_stops_script(&mut rig, ADMIN, call, "wb.drop jobs 1", "ERR");
}

/// Every `WB.` command that a shard runs, with one to five arguments of every kind that some of them refuse.
fn calls_of_our_own() -> impl Iterator<Item = (&'static str, String)> {
    const WORDS: [&str; 6] = ["absent", "string", "high", "1", "-3", "1.5"];
    let rows = keyspace::commands().iter().map(|it| it.name).filter(|it| it.starts_with("wb."));
    rows.chain(wire::LedgerCommand::NAMES).flat_map(|name| {
        let longer = |lines: &Vec<String>| {
            Some(lines.iter().flat_map(|it| WORDS.map(|word| format!("{it} {word}"))).collect())
        };
        let short = std::iter::successors(Some(vec![name.to_owned()]), longer).take(4).flatten();
        short.flat_map(move |it| [format!("{it} count 0"), it]).map(move |line| (name, line))
    })
}

#[test]
fn every_error_of_our_own_commands_undoes_its_script_or_transaction() {
    let mut rig = Rig::new();
    ["rpush jobs job", "set string x", "xadd high 18446744073709551615-0 f v"]
        .into_iter()
        .for_each(|line| assert!(!rig.run(line).is_error()));
    let mut has_failed = BTreeMap::new();
    for (name, line) in calls_of_our_own() {
        let fails = rig.run(&line).is_error();
        *has_failed.entry(name).or_insert(false) |= fails;
        if fails {
            assert_undone(&mut rig, after_removal(words(&line)), "EXECABORT", &line);
            assert_stops_script(&mut rig, ADMIN, "redis.call(unpack(ARGV))", &line, "");
        }
        rig.run("del absent 1 -3 1.5");
    }
    assert!(has_failed.len() >= 7 && has_failed.values().all(|&it| it), "{has_failed:?}");
}

#[test]
fn an_argument_that_lua_cannot_pass_to_our_own_command_undoes_its_script() {
    let mut rig = with_job();
    for item in ["nil", "redis.call('get', 'absent')", "{}"] {
        let step = format!("redis.call('WB.LATER', 'taken', 5, {item})");
        assert_stops_script(&mut rig, ADMIN, &step, "-", "ERR Lua redis lib command arguments");
    }
}

#[test]
fn a_requeue_that_fails_undoes_its_transaction() {
    let mut rig = with_job();
    rig.run("rpush other item");
    rig.run("lpop other");
    rig.doubt(1, 1);
    rig.run("set other text");
    let Reply::Array(entries) = rig.read("wb.unclaimed other") else { panic!() };
    let Reply::Integer(id) = super::consuming::item(&entries[0], 0) else { panic!("{entries:?}") };
    let line = format!("wb.requeue other {id}");
    assert_undone(&mut rig, after_removal(words(&line)), "EXECABORT", &line);
}

#[test]
fn a_script_that_meets_a_full_shard_undoes_its_transaction_and_is_not_remembered() {
    let (mut rig, full) = (with_job(), Grant { is_full: true, ..ADMIN });
    let shrug = "redis.pcall('rpush', 'copy', 'job') return redis.call('lpop', KEYS[1])";
    for source in ["redis.call('rpush', 'copy', 'job')", "#!lua\nreturn 1", shrug] {
        assert_undone(&mut rig, after_removal(script(full.clone(), source, "-")), "OOM", source);
    }
    let Op::Once(id, _) = once("id", "") else { unreachable!() };
    assert_undone(&mut rig, Op::Once(id.clone(), script(full, shrug, "-")), "OOM", shrug);
    assert_eq!(rig.run_op(Op::Once(id, script(ADMIN, shrug, "-"))), Reply::bulk("job"));
}

#[test]
fn a_script_that_cannot_begin_undoes_its_transaction() {
    let mut rig = with_job();
    let (long, sha) = (" ".repeat(513 << 10), "a".repeat(40));
    let calls: [&[&str]; 5] = [
        &["eval", &long, "0"],
        &["script", "load", &long],
        &["eval", "#!lua flags=\"allow-oom\"\nreturn 1", "0"],
        &["evalsha", &sha, "0"],
        &["evalsha_ro", &sha, "0"],
    ];
    for call in calls {
        assert_undone(&mut rig, after_removal(granted(ADMIN, call)), "EXECABORT", call[0]);
    }
    rig.state.oversight.stops.push(cluster::ScriptCall { number: 0, nanos: rig.time.nanos() });
    assert_undone(&mut rig, after_removal(script(ADMIN, "return 1", "-")), "EXECABORT", "a stop");
}

/// Redis refuses these as they are queued, and then runs nothing.
#[test]
fn a_bad_subcommand_undoes_its_transaction() {
    let mut rig = with_job();
    for line in ["memory nope", "memory usage", "xinfo stream", "pubsub numpat 1"] {
        assert_undone(&mut rig, after_removal(words(line)), "EXECABORT", line);
    }
    let load = granted(ADMIN, &["script", "load"]);
    assert_undone(&mut rig, after_removal(load), "EXECABORT", "script load");
}

#[test]
fn an_error_that_redis_gives_too_undoes_nothing() {
    let mut rig = with_job();
    let mut assert_kept = |op, case: &str| {
        let reply = rig.run_op(op);
        assert!(matches!(&reply, Reply::Array(all) if all.iter().any(Reply::is_error)), "{case}");
        assert_eq!(rig.run("rpush jobs job"), Reply::Integer(1), "{case}");
    };
    let anywhere = [
        "incr set",
        "zadd sorted x a",
        "setbit string 4294967296 1",
        "xinfo stream no",
        "set other bin\0ary ex 0",
        "lset set\0 0 a",
        "xinfo stream no\0",
        "rename string\0 other",
    ];
    let in_scripts = ["nope", "multi", "pfadd", "object nope a", "config get a", "memory nope"];
    let source = "redis.call('lpop', KEYS[1]) return {redis.pcall(unpack(ARGV))}";
    for line in anywhere.into_iter().chain(in_scripts) {
        assert_kept(Op::Command(script(ADMIN, source, line)), line);
    }
    anywhere.into_iter().for_each(|line| assert_kept(after_removal(words(line)), line));
    for source in ["return +", "error('mine')", "return nope", "#!nope\n"] {
        assert_kept(after_removal(script(ADMIN, source, "-")), source);
    }
    assert_kept(after_removal(granted(ADMIN, &["script", "kill"])), "script kill");
}

/// Redis reads these numbers with C's functions, and so gives no error.
#[test]
fn numbers_that_only_c_would_read_are_read() {
    let mut rig = Rig::new();
    rig.run("rpush numbers 2\0x \x0b1 \0");
    for line in ["sort numbers", "zcount none \x0b1 2", "xrange none \x0b1 1--0"] {
        let reply = rig.run(line);
        assert!(!reply.is_error(), "{line:?}: {reply:?}");
    }
}

#[test]
fn a_command_that_asks_for_too_many_items_undoes_its_script_or_transaction() {
    let mut rig = with_job();
    for line in COSTLY {
        assert_stops_script(&mut rig, ADMIN, "redis.call(unpack(ARGV))", line, "TOOCOSTLY");
        assert_undone(&mut rig, after_removal(words(line)), "EXECABORT", line);
    }
}

#[test]
fn what_only_a_newer_redis_or_valkey_runs_undoes_its_script_or_transaction() {
    let mut rig = with_job();
    let commands = ["ARLEN h", "vcard k", "cluster myshardid", "JSON.SET k $ 1"];
    for line in ["blpop absent 0", "wait 0 0", "xread block 5 streams stream 0"] {
        assert_stops_script(&mut rig, ADMIN, "redis.call(unpack(ARGV))", line, "ERR");
    }
    let options = ["zscan sorted 0 noscores", "bitcount string 0"];
    for line in commands.iter().chain(&options) {
        assert_stops_script(
            &mut rig,
            ADMIN,
            "redis.call(unpack(ARGV))",
            line,
            "ERR Waybill cannot run",
        );
    }
    for line in options {
        assert_undone(&mut rig, after_removal(words(line)), "EXECABORT", line);
    }
    for step in ["os.clock()", "server.call('ping')", "redis.acl_check_cmd('vcard', 'a')"] {
        assert_stops_script(&mut rig, ADMIN, step, "unused", "ERR");
    }
    // Every server refuses these, so they undo nothing.
    for line in ["nonesuch", "set ifeq ifeq nonsense"] {
        let args = script(ADMIN, "redis.pcall(unpack(ARGV)) return 1", line);
        assert_eq!(rig.run_op(Op::Command(args)), Reply::Integer(1));
    }
}
