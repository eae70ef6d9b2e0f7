//! Data of every type and shape, and a plain way to read it all that shares nothing with the import.

use std::collections::BTreeMap;

use lab::Client;
use resp::Reply;

use crate::common::eventually;

/// This time is in the year 2100.
const EXPIRY: &str = "4102444800123";
const HUGE_ITEMS: usize = 20_000;

pub const NASTY_KEY: &[u8] = b"\xFF\x03\r\n\0";

/// By database and key: the type and then all its strings, and the expiry.
pub type Contents = BTreeMap<(usize, Vec<u8>), (Vec<Vec<u8>>, i64)>;

/// Runs a command that must succeed.
pub fn run(client: &mut Client, command: &str) -> Reply {
    send(client, &Vec::from_iter(command.split(' ').map(str::as_bytes)))
}

fn send(client: &mut Client, args: &[&[u8]]) -> Reply {
    eventually("a reply", || match client.call(args).unwrap() {
        Reply::Error(error) if error.starts_with("TRYAGAIN") => None,
        Reply::Error(error) => panic!("{}: {error}", args[0].escape_ascii()),
        reply => Some(reply),
    })
}

fn add_each(client: &mut Client, start: &str, count: usize, words: impl Fn(usize) -> String) {
    for numbers in Vec::from_iter(0..count).chunks(10_000) {
        let words = Vec::from_iter(numbers.iter().map(|&number| words(number)));
        run(client, &format!("{start} {}", words.join(" ")));
    }
}

pub fn push_numbers(client: &mut Client, key: &str, count: usize) {
    add_each(client, &format!("RPUSH {key}"), count, |number| number.to_string());
}

/// Fills the selected database of a lone Redis.
pub fn fill(client: &mut Client, with_huge_keys: bool) {
    for prefix in ["", "expiring:"] {
        for (command, key, rest) in [
            ("SET", "string", "value"),
            ("SET", "number", "-12345"),
            ("SET", "empty", ""),
            ("RPUSH", "list", "a b a  7"),
            ("HSET", "hash", "a 1 b  \0 c"),
            ("SADD", "set", "a b "),
            ("SADD", "integers", "3 1 2"),
            ("ZADD", "zset", "0.1 a -inf b inf c 1e300 d 0 e 0 f 5e-324 g"),
            ("XADD", "stream", "1-1 a 1 b 2"),
            ("XADD", "stream", "1-2 a 3 b 007"),
            ("XADD", "stream", "5-0 a 1 a 1 c "),
            ("XADD", "stream", "6-0 gone 1"),
            ("XDEL", "stream", "1-1 6-0"),
            ("XADD", "drained", "MAXLEN 0 7-7 a b"),
            ("XADD", "wide", "0-1 a b"),
            ("XADD", "wide", "18446744073709551615-18446744073709551615 a b"),
        ] {
            run(client, &format!("{command} {prefix}{key} {rest}"));
            if !prefix.is_empty() {
                run(client, &format!("PEXPIREAT {prefix}{key} {EXPIRY}"));
            }
        }
    }
    run(client, "XGROUP CREATE unused group $ MKSTREAM");
    run(client, "XGROUP DESTROY unused group");
    (1..=5).for_each(|number| _ = run(client, &format!("XADD shared {number} job {number}")));
    for command in [
        "XGROUP CREATE waiting group $ MKSTREAM",
        "XGROUP CREATE shared late $",
        "XGROUP CREATE shared workers 0",
        "XGROUP CREATECONSUMER shared workers idle",
        "XREADGROUP GROUP workers first COUNT 3 STREAMS shared >",
        "XACK shared workers 2",
        "XCLAIM shared workers second 0 3 IDLE 9000000",
    ] {
        run(client, command);
    }
    let bytes = Vec::from_iter(0..=u8::MAX);
    for key in [&b""[..], NASTY_KEY, b"\xFF\r\n", b"{}", b"}{a", b"{tag}1"] {
        send(client, &[b"RPUSH", key, &bytes, key]);
    }
    if !with_huge_keys {
        return;
    }
    add_each(client, "MSET", 20, |number| format!("small:{number} {number}"));
    push_numbers(client, "huge:list", HUGE_ITEMS);
    add_each(client, "HSET huge:hash", HUGE_ITEMS, |number| format!("{number} v{number}"));
    add_each(client, "SADD huge:set", HUGE_ITEMS, |number| format!("m{number}"));
    add_each(client, "ZADD huge:zset", HUGE_ITEMS, |it| format!("{} {it}", it as f64 / 7.0));
    for number in 1..=5000 {
        let id = format!("{}-{}", number / 3, number % 3);
        client.queue(&["XADD", "huge:stream", &id, &format!("f{}", number / 70 % 2), &id]);
    }
    (0..5000).for_each(|_| assert!(!client.receive().unwrap().is_error()));
    run(client, "XGROUP CREATE huge:stream workers 0");
    (0..3).for_each(|it| {
        run(client, &format!("XREADGROUP GROUP workers {it} COUNT 900 STREAMS huge:stream >"));
    });
    for length in [63, 64, 125, 126, 4095, 4096, 16_377, 16_378, 16_383, 16_384, 3 << 20] {
        let long = "x".repeat(length);
        run(client, &format!("RPUSH huge:items {long}"));
        run(client, &format!("XADD huge:entries {length}-0 field {long}"));
        run(client, &format!("SET huge:string:{length} {long}"));
    }
    run(client, &format!("PEXPIREAT huge:set {EXPIRY}"));
}

fn flatten(reply: Reply, strings: &mut Vec<Vec<u8>>) {
    match reply {
        Reply::Array(elements) => {
            strings.push(format!("*{}", elements.len()).into());
            elements.into_iter().for_each(|element| flatten(element, strings));
        }
        Reply::Bulk(bytes) => strings.push(bytes.into()),
        Reply::Simple(text) => strings.push(text.as_bytes().into()),
        other => strings.push(format!("{other:?}").into()),
    }
}

fn ask(client: &mut Client, args: &[&[u8]]) -> Vec<Vec<u8>> {
    let mut strings = Vec::new();
    flatten(send(client, args), &mut strings);
    strings
}

/// A stream's groups and their pending entries, with idle times in hours.
fn groups(client: &mut Client, key: &[u8]) -> Vec<Vec<u8>> {
    let groups = ask(client, &[b"XINFO", b"GROUPS", key]);
    let names =
        Vec::from_iter(groups.windows(2).filter(|it| it[0] == b"name").map(|it| it[1].clone()));
    let pending = names.iter().flat_map(|name| {
        let Reply::Array(rows) = send(client, &[b"XPENDING", key, name, b"-", b"+", b"9999"])
        else {
            panic!()
        };
        rows.into_iter().map(|row| match row {
            Reply::Array(row) if let Reply::Integer(idle) = row[2] => {
                format!("{:?}", (&row[..2], idle / 3_600_000, &row[3])).into_bytes()
            }
            other => panic!("{other:?}"),
        })
    });
    groups.into_iter().chain(pending).collect()
}

pub fn value(client: &mut Client, key: &[u8]) -> Vec<Vec<u8>> {
    let sorted = |strings: Vec<Vec<u8>>, size| {
        let mut items = Vec::from_iter(strings[1..].chunks(size));
        items.sort();
        items.concat()
    };
    let kind = ask(client, &[b"TYPE", key]);
    let strings = match &kind[0][..] {
        b"string" => ask(client, &[b"GET", key]),
        b"hash" => sorted(ask(client, &[b"HGETALL", key]), 2),
        b"set" => sorted(ask(client, &[b"SMEMBERS", key]), 1),
        b"zset" => ask(client, &[b"ZRANGE", key, b"0", b"-1", b"WITHSCORES"]),
        b"list" => {
            let page = |first: usize| {
                let [first, last] = [first, first + 49_999].map(|index| index.to_string());
                ask(client, &[b"LRANGE", key, first.as_bytes(), last.as_bytes()])
            };
            (0..).step_by(50_000).map(page).take_while(|page| page.len() > 1).flatten().collect()
        }
        b"stream" => {
            // The length, and then what follows the size of Redis's tree.
            let info = ask(client, &[b"XINFO", b"STREAM", key]);
            let ends = info.iter().position(|it| it == b"groups").unwrap();
            let entries = ask(client, &[b"XRANGE", key, b"-", b"+"]);
            [&info[1..3], &info[7..15], &info[ends..], &entries, &groups(client, key)].concat()
        }
        other => panic!("{}", other.escape_ascii()),
    };
    [kind, strings].concat()
}

/// All that is in the first few databases. It leaves database 0 selected.
pub fn contents(client: &mut Client, databases: usize) -> Contents {
    let mut contents = Contents::new();
    for database in (0..databases).rev() {
        run(client, &format!("SELECT {database}"));
        for key in ask(client, &[b"KEYS", b"*"]).split_off(1) {
            let Reply::Integer(expiry) = send(client, &[b"PEXPIRETIME", &key]) else { panic!() };
            contents.insert((database, key.clone()), (value(client, &key), expiry));
        }
    }
    contents
}

/// Names the key that differs, and does not print megabytes.
pub fn assert_same(copy: &Contents, original: &Contents) {
    for name in copy.keys().chain(original.keys()) {
        let (database, key) = (name.0, name.1.escape_ascii());
        assert!(copy.get(name) == original.get(name), "\"{key}\" differs in database {database}");
    }
}
