//! A copy behaves as its source does, whichever way it was made.
//!
//! Seeded writes give keys of every type every attribute. One list of probes then reads and changes the source and each
//! copy, and all must answer alike. `COPIES_SEED` tries another seed.

use std::collections::BTreeMap;

use lab::Client;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use resp::Reply;

use super::contents::run;
use super::copies::{back_up, waybill};
use super::redis::Redis;
use super::{assert_says, import};
use crate::common::{TestCluster, call, eventually, text};

const DATABASES: [usize; 2] = [0, 5];
const KEYS_OF_EACH_KIND: usize = 12;

/// In commands, `@` stands for the key, `#` for a small number and `%` for one of [`STRINGS`].
struct Kind {
    name: &'static str,
    first: &'static [&'static str],
    /// Each key gets some of these, in any order. They may fail.
    then: &'static [&'static str],
    probes: &'static [&'static str],
}

const STRINGS: [&str; 8] = ["", "a", "007", "-1", "9223372036854775807", "1.50", "\0\r\n", "né"];

const ANY_THEN: [&str; 4] =
    ["PEXPIREAT @ 40000#000000#", "EXPIRE @ 100#00", "PERSIST @", "COPY @ @:twin"];
const ANY_PROBES: [&str; 3] = ["TYPE @", "PEXPIRETIME @", "PEXPIRETIME @:twin"];

const KINDS: [Kind; 8] = [
    Kind {
        name: "string",
        first: &["SET @ #", "INCRBY @ #"],
        then: &[
            "APPEND @ %",
            "INCRBY @ #",
            "SETBIT @ #00 1",
            "SET @ % KEEPTTL",
            "INCRBYFLOAT @ 0.#",
        ],
        probes: &["GET @", "BITCOUNT @", "INCR @", "APPEND @ x"],
    },
    Kind {
        name: "estimate",
        first: &["PFADD @"],
        then: &["PFADD @ % #"],
        probes: &["PFCOUNT @", "PFADD @ a", "PFCOUNT @"],
    },
    Kind {
        name: "list",
        first: &["RPUSH @ % % %"],
        then: &["LPUSH @ %", "RPUSH @ # #", "LPOP @", "LSET @ 0 %"],
        probes: &["LRANGE @ 0 -1", "RPOP @", "LPOS @ a"],
    },
    Kind {
        name: "set",
        first: &["SADD @ # #"],
        then: &["SADD @ %", "SADD @ #", "SREM @ #"],
        probes: &["SORT @ ALPHA", "SADD @ 1 7 007"],
    },
    Kind {
        name: "sorted",
        first: &["ZADD @ # %"],
        then: &[
            "ZADD @ inf %",
            "ZADD @ -0 #",
            "ZADD @ #e-320 %",
            "ZINCRBY @ 0.# %",
            "ZADD @ 900719925474099# #",
        ],
        probes: &["ZRANGE @ 0 -1 WITHSCORES", "ZINCRBY @ 0.1 a", "ZPOPMIN @"],
    },
    Kind {
        name: "hash",
        first: &["HSET @ 1 % 2 % 3 %"],
        then: &[
            "HSET @ % %",
            "HSETNX @ # %",
            "HDEL @ #",
            "HPEXPIREAT @ 30000#000000# FIELDS 2 # #",
            "HSETEX @ EX 200#00 FIELDS 1 # %",
            "HPERSIST @ FIELDS 1 #",
            "HSETEX @ PX 1 FIELDS 1 brief x",
        ],
        probes: &[
            "HGETALL @",
            "HLEN @",
            "HPEXPIRETIME @ FIELDS 6 1 2 3 4 5 6",
            "HPERSIST @ FIELDS 2 1 2",
            "HINCRBY @ 3 1",
        ],
    },
    Kind {
        name: "stream",
        first: &[
            "XADD @ 1 a %",
            "XADD @ 2 a % % %",
            "XADD @ 3 a %",
            "XADD @ 4 b %",
            "XADD @ 5 a %",
            "XGROUP CREATE @ g 0",
            "XREADGROUP GROUP g c1 COUNT 2 STREAMS @ >",
        ],
        then: &[
            "XREADGROUP GROUP g % COUNT 1 STREAMS @ >",
            "XREADGROUP GROUP g c# COUNT 1 NOACK STREAMS @ >",
            "XACK @ g #",
            "XNACK @ g FAIL IDS 1 #",
            "XNACK @ g FATAL IDS 1 2",
            "XCLAIM @ g c# 0 # IDLE #000000 RETRYCOUNT # FORCE",
            "XGROUP CREATECONSUMER @ g idle",
            "XGROUP CREATE @ late $",
            "XGROUP CREATE @ % # ENTRIESREAD #",
            "XDEL @ #",
            "XTRIM @ MAXLEN #",
            "XDELEX @ DELREF IDS 1 #",
            "XTRIM @ MINID # DELREF",
            "XSETID @ 9# ENTRIESADDED 2#",
            "XCFGSET @ IDMP-DURATION 8000# IDMP-MAXSIZE #",
        ],
        probes: &[
            "XINFO STREAM @ FULL COUNT 0",
            "XINFO GROUPS @",
            "XPENDING @ g",
            "XREADGROUP GROUP g c1 STREAMS @ 0",
            "XAUTOCLAIM @ g heir 500000 0 JUSTID",
            "XREADGROUP GROUP g c2 COUNT 1 STREAMS @ >",
            "XACK @ g 1 2 3",
            "XADD @ 50 a b",
            "XINFO GROUPS @",
        ],
    },
    Kind {
        name: "leases",
        first: &["RPUSH @:ready a b c d e f", "WB.TAKE @:ready @ 900000#"],
        then: &[
            "WB.TAKE @:ready @ #000000 COUNT 2",
            "WB.TAKE @:ready @ 1",
            "WB.LATER @ #0000000 %",
            "WB.LATER @ 1 %",
        ],
        probes: &[
            "XINFO STREAM @ FULL COUNT 0",
            "WB.TAKE @:ready @ 5000000 COUNT 99 TRIES 2 @:dead",
            "LRANGE @:dead 0 -1",
            "XLEN @",
        ],
    },
];

/// Only eviction shows what a key of the cache is, and only a repeat shows what `IDMP` remembers.
const OTHER_WRITES: [&str; 8] = [
    "SET cache:page x",
    "HSET cache:row f x",
    "SET cache:lock x NX",
    "HSETNX cache:owner f x",
    "XADD sent 1 a b",
    "XCFGSET sent IDMP-DURATION 86400",
    REPEATED,
    "XADD sent IDMPAUTO other * a b",
];
const REPEATED: &str = "XADD sent IDMP producer message * a b";

/// The manual says that a copy through Redis keeps neither handing back nor the pending ids of deleted entries.
const NOT_THROUGH_REDIS: [&str; 3] = ["XNACK ", "XDEL ", "XTRIM @ MAXLEN"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Restore,
    Move,
    RestoreKeys,
    /// As the manual says, this leaves out locks' protection, consumers' idle times and what `IDMP` remembers.
    ThroughRedis,
}

fn keys() -> impl Iterator<Item = (&'static Kind, String)> {
    let of = |kind: &'static Kind| {
        (0..KEYS_OF_EACH_KIND).map(move |number| (kind, format!("{{{}{number}}}", kind.name)))
    };
    KINDS.iter().flat_map(of)
}

/// Runs the lines as one transaction, so that they take one commit and none is refused alone.
fn transact(client: &mut Client, lines: &[String]) -> Vec<Reply> {
    eventually("a transaction", || {
        client.queue(&["MULTI"]);
        lines.iter().for_each(|line| client.queue(&Vec::from_iter(line.split(' '))));
        client.queue(&["EXEC"]);
        let mut replies = Vec::from_iter((0..lines.len() + 2).map(|_| client.receive().unwrap()));
        match replies.pop().unwrap() {
            Reply::Array(results) => Some(results),
            Reply::Error(error) if error.starts_with("TRYAGAIN") => None,
            other => panic!("{other:?} after {replies:?} for {lines:?}"),
        }
    })
}

fn connect(cluster: &TestCluster, database: usize) -> Client {
    let mut client = cluster.client("eu");
    run(&mut client, "WB.HOLD 60000");
    run(&mut client, &format!("SELECT {database}"));
    client
}

fn fill(client: &mut Client, random: &mut ChaCha8Rng, omitted: &[&str]) {
    let mut successes = BTreeMap::<&str, usize>::new();
    for (kind, key) in keys() {
        let mut then = [kind.then, kind.then, &ANY_THEN].concat();
        then.retain(|write| !omitted.iter().any(|it| write.starts_with(it)));
        then.shuffle(random);
        then.truncate(random.random_range(then.len() / 3..=then.len()));
        let patterns = [kind.first, &then].concat();
        let mut expand = |sign| match sign {
            '@' => key.clone(),
            '#' => random.random_range(1..=6).to_string(),
            '%' => STRINGS.choose(random).unwrap().to_string(),
            other => other.to_string(),
        };
        let lines = Vec::from_iter(patterns.iter().map(|it| it.chars().map(&mut expand).collect()));
        for (pattern, reply) in patterns.iter().zip(transact(client, &lines)) {
            *successes.entry(pattern).or_default() += usize::from(!reply.is_error());
        }
    }
    assert!(successes.values().all(|&it| it > 0), "some write never works: {successes:?}");
}

/// Each probe with its reply. This changes the keys.
fn probe(cluster: &TestCluster) -> Vec<(String, Reply)> {
    let mut answers = Vec::new();
    for database in DATABASES {
        let client = &mut connect(cluster, database);
        answers.push(("DBSIZE".into(), call(client, "DBSIZE")));
        for (kind, key) in keys() {
            let lines = Vec::from_iter(
                ANY_PROBES.iter().chain(kind.probes).map(|it| it.replace('@', &key)),
            );
            let replies = transact(client, &lines);
            answers.extend(lines.into_iter().zip(replies));
        }
    }
    answers
}

/// Overfills the shards until the plain keys of the cache are evicted, and counts the locks that have stayed.
fn locks_after_eviction(client: &mut Client) -> Reply {
    let (pages, locks) = (["cache:page", "cache:row"], ["cache:lock", "cache:owner"]);
    let count =
        |client: &mut Client, keys: [&str; 2]| call(client, &format!("EXISTS {}", keys.join(" ")));
    assert_eq!(count(client, pages), Reply::Integer(2));
    // A key's neighbour in its slot shows when its shard has evicted all that it can.
    let neighbours = locks.map(|it| format!("cache:{{{it}}}"));
    neighbours.iter().for_each(|it| drop(run(client, &format!("SET {it} x"))));
    for key in pages.iter().chain(&locks) {
        call(client, &format!("SETRANGE {{{key}}}ballast 17000000 x"));
    }
    for keys in [pages, neighbours.each_ref().map(String::as_str)] {
        eventually("eviction", || (count(client, keys) == Reply::Integer(0)).then_some(()));
    }
    count(client, locks)
}

impl Route {
    fn restarts(self) -> bool {
        matches!(self, Route::Restore | Route::Move)
    }

    fn agrees(self, probe: &str, source: &Reply, copy: &Reply) -> bool {
        let (Reply::Array(source), Reply::Array(copy)) = (source, copy) else {
            return match (source, copy) {
                // An import works out pending entries' dates from delays and idle times. A start may step the calendar.
                (
                    Reply::Integer(date @ 1_000_000_000_000..5_000_000_000_000),
                    Reply::Integer(other),
                ) if self.restarts()
                    || self == Route::ThroughRedis && probe.starts_with("XINFO") =>
                {
                    date.abs_diff(*other) < 10_000
                }
                _ => source == copy,
            };
        };
        if source.len() != copy.len() {
            return false;
        }
        if probe.starts_with("HGETALL") {
            return source.chunks(2).all(|field| copy.chunks(2).any(|it| it == field));
        }
        let is_free = |index: usize| match index.checked_sub(1).map(|it| &source[it]) {
            // A new lease's token is the time.
            None => probe.starts_with("WB.TAKE") && matches!(source[0], Reply::Integer(_)),
            Some(Reply::Bulk(name)) if self == Route::ThroughRedis => {
                name == "seen-time" || name == "active-time"
            }
            Some(_) => false,
        };
        (0..source.len()).all(|it| is_free(it) || self.agrees(probe, &source[it], &copy[it]))
    }

    /// Replaces the cluster's keys with a copy of those in its backup.
    fn copy(self, cluster: &TestCluster, names: &[Vec<String>]) {
        let from = format!("--from {}", cluster.dir().join("backup").display());
        let tool = |words: String| waybill(&cluster.config_path(), &words);
        if self.restarts() {
            cluster.kill("all").unwrap();
            for node in cluster.nodes().unwrap() {
                assert_says(tool(format!("restore {from} --replace --name {}", node.name)), 0, &[]);
            }
            cluster.start("all").unwrap();
            cluster.wait_ready("all").unwrap();
        } else {
            run(&mut connect(cluster, 0), "FLUSHALL");
        }
        match self {
            Route::Restore => {}
            Route::Move => assert_says(tool("rebalance --drain 0".into()), 0, &[]),
            Route::RestoreKeys => std::thread::scope(|scope| {
                for (database, names) in DATABASES.iter().zip(names) {
                    for keys in names.chunks(40).map(|it| it.join(" --key ")) {
                        let restore =
                            tool(format!("restore-keys {from} --db {database} --key {keys}"));
                        scope.spawn(|| assert_says(restore, 0, &[]));
                    }
                }
            }),
            Route::ThroughRedis => {
                let mut export = std::process::Command::new(crate::common::WAYBILL);
                export.arg("export").args(from.split(' ')).arg("--to");
                let said = export.arg(cluster.dir().join("dump.rdb")).output().unwrap().stdout;
                let redis =
                    Redis::start_program(&std::env::var("WAYBILL_REDIS_8").unwrap(), |_| {
                        format!("--dir {} --sanitize-dump-payload yes", cluster.dir().display())
                    });
                let (client, said) = (&mut redis.client(), String::from_utf8(said).unwrap());
                for line in
                    said.lines().filter(|it| it.starts_with("SELECT") || it.starts_with("XCFGSET"))
                {
                    run(client, &line.replace('"', ""));
                }
                assert_says(import(cluster, redis.port, ""), 0, &[]);
            }
        }
    }
}

fn assert_copies_equal_their_source(routes: &[Route]) {
    let seed = std::env::var("COPIES_SEED").map_or(1, |it| it.parse().unwrap());
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let cluster = &TestCluster::start_with(2, |it| {
        it.settings = "cache.keys = ['cache:*']\nlimits.max_memory = '16 MiB'".into();
    });
    let omitted = if routes.contains(&Route::ThroughRedis) { &NOT_THROUGH_REDIS[..] } else { &[] };
    DATABASES.iter().for_each(|&it| fill(&mut connect(cluster, it), random, omitted));
    let client = &mut connect(cluster, 0);
    OTHER_WRITES.iter().for_each(|write| drop(run(client, write)));
    let first_id = run(client, REPEATED);
    back_up(cluster);
    let names = DATABASES.map(|it| match run(&mut connect(cluster, it), "KEYS *") {
        Reply::Array(keys) => Vec::from_iter(keys.iter().map(text)),
        other => panic!("{other:?}"),
    });
    let expected = probe(cluster);
    let mut differences = Vec::new();
    for &route in routes {
        route.copy(cluster, &names);
        for ((probe, source), (_, copy)) in expected.iter().zip(probe(cluster)) {
            if !route.agrees(probe, source, &copy) {
                differences
                    .push(format!("{route:?}: {probe}\nsource: {source:?}\n  copy: {copy:?}"));
            }
        }
        let client = &mut connect(cluster, 0);
        if route != Route::ThroughRedis && run(client, REPEATED) != first_id {
            differences.push(format!("{route:?}: {REPEATED} adds its entry again"));
        }
        let locks = locks_after_eviction(client);
        assert!(
            route == Route::ThroughRedis || locks == Reply::Integer(2),
            "{route:?} loses a lock"
        );
    }
    assert!(differences.is_empty(), "seed {seed}:\n{}", differences.join("\n"));
    cluster.assert_replicas_agree();
}

#[test]
fn a_copy_equals_its_source_after_restore_keys_a_restore_and_a_move() {
    assert_copies_equal_their_source(&[Route::RestoreKeys, Route::Restore, Route::Move]);
}

#[test]
fn a_copy_equals_its_source_after_export_and_import() {
    if std::env::var_os("WAYBILL_REDIS_8").is_none() {
        return eprintln!("SKIPPED: WAYBILL_REDIS_8 names no Redis 8.8.");
    }
    assert_copies_equal_their_source(&[Route::ThroughRedis]);
}
