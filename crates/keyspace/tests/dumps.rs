//! Values go from Redis to a keyspace and back, by `DUMP` and `RESTORE`.

use crate::differential::{Ours, setting};
use crate::generate::Generator;
use crate::redis::{Redis, Server, compare, compare_state};
use bytes::Bytes;
use rand::RngExt;
use resp::{Protocol, Reply};

/// Fills a server with each type in each of Redis's forms, and returns the keys.
fn fill(server: &mut impl Server) -> Vec<String> {
    let edges = "0 -1 127 128 -4096 4096 -32769 8388608 -2147483649 9223372036854775807 007 1.5";
    let strings = |length: usize| (0..40).map(move |it| format!("{it:x>length$}"));
    let kinds: [Vec<String>; _] = [
        edges.split(' ').map(String::from).collect(),
        (0..100).map(|it| (it * it * 99 - 500).to_string()).collect(),
        (0..2000).map(|it| format!("member {it}")).collect(),
        strings(30).collect(),
        strings(300).collect(),
        strings(17_000).collect(),
    ];
    let mut keys = Vec::new();
    for (number, items) in kinds.iter().enumerate() {
        let lines =
            "set sN I;rpush lN I;sadd tN I;hset hN I I;zadd zN A I;xadd xN * fB I".split(';');
        let lines = lines.flat_map(|line| items.iter().enumerate().map(move |it| (line, it)));
        let lines = lines.map(|(line, (at, item))| {
            let score = (at as f64 * 0.7 - 3.5).to_string();
            line.replace('A', &score)
                .replace('B', &(at / 7).to_string())
                .replace('I', &item.replace(' ', "_"))
        });
        let groups = "xtrim xN maxlen 1990;xgroup create xN g 0;xgroup create xN late $;\
            xreadgroup group g one count 3 streams xN >;xreadgroup group g two count 2 streams xN >";
        for line in lines.chain(groups.split(';').map(String::from)) {
            let reply =
                server.say(&Vec::from_iter(line.replace('N', &number.to_string()).split(' ')));
            assert!(!reply.is_error(), "{line}: {reply:?}");
        }
        keys.extend("slthzx".chars().map(|kind| format!("{kind}{number}")));
    }
    keys
}

fn dump(server: &mut impl Server, key: &str) -> Bytes {
    let Reply::Bulk(dump) = server.say(&["dump", key]) else { panic!("{key} has no dump") };
    dump
}

fn restore(server: &mut impl Server, key: &str, dump: Bytes) -> Reply {
    server.call(&["restore".into(), key.to_owned().into(), "0".into(), dump, "replace".into()])
}

fn round_trip(theirs: &mut impl Server, keys: &[String]) -> Ours {
    let mut ours = Ours::of_this_build();
    for is_way_back in [false, true] {
        for key in keys {
            let reply = match is_way_back {
                false => restore(&mut ours, key, dump(theirs, key)),
                true => restore(theirs, key, dump(&mut ours, key)),
            };
            assert_eq!(reply, Reply::OK, "{key}");
            for call in [["xinfo", "groups", key], ["xpending", key, "g"]] {
                compare(theirs, &mut ours, &call.map(|it| it.to_owned().into()));
            }
        }
        compare_state(theirs, &mut ours, keys);
    }
    ours
}

#[test]
fn dumps_agree_with_redis_7() {
    let redis = Redis::start();
    let theirs = &mut redis.connect(Protocol::Resp3);
    theirs.say(&["config", "set", "zset-max-listpack-entries", "128"]);
    let keys = fill(theirs);
    round_trip(theirs, &keys);
}

#[test]
fn dumps_agree_with_redis_8() {
    let Some(redis) = Redis::start_8() else { return };
    let theirs = &mut redis.connect(Protocol::Resp3);
    // It writes scores with fewer digits, and its sorted sets have the forms of Redis 7.
    let keys = Vec::from_iter(fill(theirs).into_iter().filter(|it| !it.starts_with('z')));
    let add = ["xadd", "x0", "idmp", "producer", "message", "*", "a", "b"];
    let id = theirs.say(&add);
    let fields = ["fields", "2", "127", "member_7"];
    for key in ["h0", "h2"] {
        theirs.say(&[&["hpexpireat", key, "9000000000123"], &fields[..]].concat());
    }
    let ours = &mut round_trip(theirs, &keys);
    assert_eq!(ours.say(&add), id);
    for (key, dates) in [("h0", [9000000000123, -2]), ("h2", [-2, 9000000000123])] {
        let found = theirs.say(&[&["hpexpiretime", key], &fields[..]].concat());
        assert_eq!(found, Reply::Array(dates.map(Reply::Integer).into()));
    }
    for key in &keys {
        assert_eq!(
            ours.say(&["object", "encoding", key]),
            theirs.say(&["object", "encoding", key]),
            "{key}"
        );
    }

    for line in ["xadd n 1-1 a b", "xgroup create n g 0", "xnack n g fail ids 1 1-1 force"] {
        theirs.say(&Vec::from_iter(line.split(' ')));
    }
    restore(ours, "n", dump(theirs, "n"));
    let again = dump(ours, "n");
    restore(ours, "n", again);
    compare(theirs, ours, &["xpending", "n", "g", "-", "+", "9"].map(Bytes::from));
}

#[test]
fn stream_values_at_the_edges_of_a_width_survive_dumps() {
    for (redis, takes_ours) in [(Some(Redis::start()), true), (Redis::start_8(), false)] {
        let Some(redis) = redis else { continue };
        let (theirs, ours) = (&mut redis.connect(Protocol::Resp3), &mut Ours::of_this_build());
        for length in [125, 16_378, 2_097_146].into_iter().flat_map(|it| it - 1..=it + 1) {
            let key = &length.to_string();
            theirs.say(&["xadd", key, "1", "body", &"x".repeat(length), "amount", "300"]);
            let range = ["xrange", key, "-", "+"];
            let entries = theirs.say(&range);
            assert_eq!(restore(ours, key, dump(theirs, key)), Reply::OK, "{length}");
            assert!(ours.say(&range) == entries, "{length}");
            if takes_ours {
                assert_eq!(restore(theirs, key, dump(ours, key)), Reply::OK, "{length}");
                assert!(theirs.say(&range) == entries, "{length}");
            }
        }
    }
}

#[test]
fn redis_loads_an_exported_library_whose_own_code_uses_globals() {
    let mut function = script::Function::default();
    (function.name, function.description) = ("Ping".into(), Some("it's\n1".into()));
    for redis in [Some(Redis::start()), Redis::start_8()].into_iter().flatten() {
        let theirs = &mut redis.connect(Protocol::Resp3);
        for (name, is_shown) in
            [("redis.log", true), ("redis.call", false), ("string.format", false), ("_G", false)]
        {
            let source = format!(
                "#!lua name=jobs\nlocal alias = {name}\n\
                 redis.register_function('Ping', function(_, args) return redis.call('echo', args[1]) end) -- end"
            );
            let library = script::Script::of_library(source.as_bytes());
            let exported = script::source_for_redis(&library, std::slice::from_ref(&function));
            assert_eq!(exported == source.as_bytes(), is_shown);
            let load = ["function", "load", "replace", str::from_utf8(&exported).unwrap()];
            assert_eq!(theirs.say(&load), Reply::bulk("jobs"));
            assert_eq!(theirs.say(&["fcall", "Ping", "0", "hello"]), Reply::bulk("hello"));
        }
    }
}

#[test]
fn an_exported_library_has_no_zero_byte_and_registers_by_any_name() {
    let mut function = script::Function::default();
    function.name = "f".into();
    for redis in [Some(Redis::start()), Redis::start_8()].into_iter().flatten() {
        let theirs = &mut redis.connect(Protocol::Resp3);
        for api in ["redis", "server", "_G.redis", "_G._G.server"] {
            for text in ["xy", "x\0y"] {
                let source = format!(
                    "#!lua name=jobs\n{api}.register_function('f', function() return [[{text}]] end)"
                );
                let library = script::Script::of_library(source.as_bytes());
                let exported = script::source_for_redis(&library, std::slice::from_ref(&function));
                assert!(!exported.contains(&0));
                let load = ["function", "load", "replace", str::from_utf8(&exported).unwrap()];
                assert_eq!(theirs.say(&load), Reply::bulk("jobs"), "{api}");
                assert_eq!(theirs.say(&["fcall", "f", "0"]), Reply::bulk(text), "{api}");
            }
        }
    }
}

/// A panic would stop every replica of the shard, and anyone can work out the checksum.
#[test]
fn a_damaged_dump_is_refused_or_gives_a_value_that_all_commands_can_use() {
    let redis = Redis::start_8().unwrap_or_else(Redis::start);
    let theirs = &mut redis.connect(Protocol::Resp3);
    let keys = fill(theirs).into_iter().filter(|key| key.ends_with(['0', '3']) || key == "t1");
    let dumps = Vec::from_iter(keys.map(|key| (format!("{}0", &key[..1]), dump(theirs, &key))));
    let (mut generator, mut taken) = (Generator::new(setting("SEED", 0), "", true), 0);
    for (key, sound) in dumps.iter().cycle().take(setting("STEPS", 3000) as usize) {
        let (ours, rng) = (&mut Ours::of_this_build(), &mut generator.rng);
        let mut bytes = sound[..sound.len() - 8].to_vec();
        bytes[rng.random_range(0..sound.len() - 10)] ^=
            rng.random_range(1..=255u8) >> rng.random_range(0..2) | 1;
        assert!(restore(ours, key, [&bytes, &sound[bytes.len()..]].concat().into()).is_error());
        bytes.extend(crc::Crc::<u64>::new(&crc::CRC_64_REDIS).checksum(&bytes).to_le_bytes());
        if restore(ours, key, bytes.into()).is_error() {
            assert_eq!(ours.say(&["exists", key]), Reply::Integer(0));
            continue;
        }
        taken += 1;
        for line in [
            "xinfo stream x0 full",
            "xautoclaim x0 g one 0 0",
            "xreadgroup group g two claim 0 streams x0 >",
        ] {
            ours.say(&Vec::from_iter(line.split(' ')));
        }
        let again = dump(ours, key);
        assert_eq!(restore(ours, key, again), Reply::OK);
        (0..100).for_each(|_| _ = ours.call(&generator.command().1));
    }
    assert!(taken > 300, "{taken}");
}
