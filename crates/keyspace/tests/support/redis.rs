//! A real Redis to compare with, and the comparison.

use bytes::Bytes;
use resp::{Protocol, Reply, encode_command};
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

/// Anything that answers commands, with its reply as a client would decode it.
pub trait Server {
    fn call(&mut self, args: &[Bytes]) -> Reply;

    fn say(&mut self, words: &[&str]) -> Reply {
        self.call(&words.iter().map(|word| Bytes::from(word.to_string())).collect::<Vec<_>>())
    }
}

pub struct Connection<S> {
    stream: S,
    input: Vec<u8>,
}

impl<S: Read + Write> Connection<S> {
    pub fn new(stream: S, protocol: Protocol) -> Self {
        let mut connection = Connection { stream, input: Vec::new() };
        if protocol == Protocol::Resp3 {
            assert!(matches!(connection.say(&["HELLO", "3"]), Reply::Map(_)));
        }
        connection
    }

    pub fn send(&mut self, commands: &[impl AsRef<[Bytes]>]) {
        let mut requests = Vec::new();
        commands.iter().for_each(|args| encode_command(args.as_ref(), &mut requests));
        self.stream.write_all(&requests).unwrap();
    }

    pub fn receive(&mut self) -> Reply {
        let mut buffer = [0; 1 << 14];
        loop {
            if let Some((reply, used)) = Reply::decode(&self.input).unwrap() {
                self.input.drain(..used);
                return reply;
            }
            match self.stream.read(&mut buffer) {
                Ok(read @ 1..) => self.input.extend_from_slice(&buffer[..read]),
                // A socket with a timeout is never read again by the kernel after a signal, even an ignored one.
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
                other => panic!("no reply: {other:?}"),
            }
        }
    }
}

impl<S: Read + Write> Server for Connection<S> {
    fn call(&mut self, args: &[Bytes]) -> Reply {
        self.send(&[args]);
        self.receive()
    }
}

pub struct Redis {
    process: Child,
    folder: tempfile::TempDir,
}

impl Redis {
    pub fn start() -> Redis {
        Redis::start_program("redis-server")
    }

    /// The program that `WAYBILL_REDIS_8` names, which `scripts/test` installs where it can.
    #[allow(dead_code, reason = "several test programs include this file")]
    pub fn start_8() -> Option<Redis> {
        let program = std::env::var("WAYBILL_REDIS_8");
        let program =
            program.inspect_err(|_| eprintln!("SKIPPED: WAYBILL_REDIS_8 names no Redis 8.8."));
        program.ok().map(|it| Redis::start_program(&it))
    }

    fn start_program(program: &str) -> Redis {
        let folder = tempfile::tempdir().unwrap();
        let process = Command::new(program)
            .args(["--port", "0", "--save", "", "--hz", "200"])
            .args(["--proto-max-bulk-len", "16mb", "--unixsocket", "socket"])
            // Its large sorted sets keep the sign of a zero score. Its small ones, like ours, do not.
            .args(["--zset-max-listpack-entries", "100000", "--zset-max-listpack-value", "100000"])
            .env("LC_ALL", "C")
            .current_dir(&folder)
            .stdout(Stdio::null())
            .spawn()
            .expect("this test needs redis-server 7.0, which scripts/test installs");
        Redis { process, folder }
    }

    pub fn connect(&self, protocol: Protocol) -> Connection<UnixStream> {
        for _ in 0..3000 {
            match UnixStream::connect(self.folder.path().join("socket")) {
                Ok(stream) => {
                    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
                    return Connection::new(stream, protocol);
                }
                Err(_) => std::thread::sleep(Duration::from_millis(10)),
            }
        }
        panic!("redis-server did not start");
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

pub fn name_of(args: &[Bytes]) -> String {
    String::from_utf8_lossy(&args[0]).to_lowercase()
}

/// Whether it is of the first level, which follows Redis 7.0. Later ones follow 8.8.
pub fn is_in_redis_7(command: &super::keyspace::Command, args: &[Bytes]) -> bool {
    let is_later = |arg: &Bytes| command.later_options.iter().any(|(word, _)| arg == word);
    let first = super::keyspace::Level::FIRST;
    let fits = |arity| super::keyspace::fits_arity(arity, args);
    command.level == first
        && !args.iter().any(is_later)
        && fits(command.arity) == fits(command.arity_at(first))
}

/// Whether Redis can be asked this. It would build a reply of any size for `HRANDFIELD` and its
/// relatives, and it overflows when it negates the lowest `RANK` of `LPOS`, or saturates a `BITFIELD`
/// value near -2^63. It leaves open what a range of names gives where scores differ.
pub fn is_safe_for_redis(args: &[Bytes]) -> bool {
    // It would copy a key to another database, which we refuse.
    if name_of(args) == "copy" {
        let is_database = |word| matches!(resp::parse_integer(word), Some(0..16));
        return !args.windows(2).any(|it| it[0].eq_ignore_ascii_case(b"db") && is_database(&it[1]));
    }
    if name_of(args) == "bitfield" && args.contains(&"SAT".into()) {
        return !args.iter().any(|arg| arg.starts_with(b"-92233"));
    }
    if name_of(args) == "lpos" {
        return !args.contains(&i64::MIN.to_string().into());
    }
    if name_of(args).starts_with("sort") {
        // Its numeric sort fails if an earlier command met a number that was out of range.
        return args.windows(2).any(|pair| {
            pair[1] == "ALPHA"
                && !matches!(&pair[0].to_ascii_uppercase()[..], b"BY" | b"GET" | b"STORE")
        }) && args[1] != "ALPHA";
    }
    if compares_names(args) {
        return false;
    }
    let count = args.get(2).and_then(|count| resp::parse_integer(count));
    !is_draw(&name_of(args)) || !count.is_some_and(|count| count < -1000 && count > i64::MIN)
}

fn is_draw(name: &str) -> bool {
    matches!(name, "hrandfield" | "srandmember" | "zrandmember")
}

/// Whether the command has a range of a sorted set with a name at either end.
pub fn compares_names(args: &[Bytes]) -> bool {
    let is_lex = name_of(args).starts_with('z') && name_of(args).contains("lex")
        || args.iter().any(|it| it.eq_ignore_ascii_case(b"bylex"));
    is_lex && args.iter().any(|arg| arg.starts_with(b"[") || arg.starts_with(b"("))
}

/// Calls a command. A scan is followed to its end, since only the whole of it can be compared.
pub fn call_whole(server: &mut impl Server, args: &[Bytes]) -> Reply {
    let cursor_at = match name_of(args).as_str() {
        "scan" => 1,
        "hscan" | "sscan" | "zscan" => 2,
        _ => return server.call(args),
    };
    let (mut args, mut all) = (args.to_vec(), Vec::new());
    if let Some(cursor) = args.get_mut(cursor_at).filter(|cursor| {
        cursor.iter().any(u8::is_ascii_digit)
            && cursor.len() < 21
            && !cursor.iter().any(u8::is_ascii_alphabetic)
    }) {
        *cursor = "0".into();
    }
    loop {
        let reply = server.call(&args);
        let Reply::Array(parts) = &reply else { return reply };
        let [Reply::Bulk(cursor), Reply::Array(items)] = &parts[..] else { return reply };
        all.extend_from_slice(items);
        if cursor == "0" {
            return Reply::Array(all);
        }
        args[cursor_at] = cursor.clone();
    }
}

/// Whether two replies agree, apart from what Redis itself leaves open: order, chance, the clock
/// and the size of its own structures.
fn agree(args: &[Bytes], theirs: &Reply, ours: &Reply) -> bool {
    match (name_of(args).as_str(), theirs, ours) {
        _ if theirs == ours => true,
        ("xinfo", a, b) => without_tree(a) == without_tree(b),
        ("ttl" | "expiretime", Reply::Integer(a @ 0..), Reply::Integer(b @ 0..)) => {
            !(9_000_000_000..9_000_000_002).contains(a) && a.abs_diff(*b) < 60
        }
        ("pttl" | "pexpiretime", Reply::Integer(a @ 0..), Reply::Integer(b @ 0..)) => {
            a.abs_diff(*b) < 60_000
        }
        (
            name @ ("httl" | "hexpiretime" | "hpttl" | "hpexpiretime"),
            Reply::Array(a),
            Reply::Array(b),
        ) => {
            let of_key = [Bytes::from(name[1..].to_owned())];
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| agree(&of_key, a, b))
        }
        (_, Reply::Set(a), Reply::Set(b)) if name_of(args) != "spop" => {
            sorted(a.iter()) == sorted(b.iter())
        }
        (
            "keys" | "scan" | "hkeys" | "hvals" | "smembers" | "sscan" | "sunion" | "sinter"
            | "sdiff",
            Reply::Array(a),
            Reply::Array(b),
        ) => sorted(a.iter()) == sorted(b.iter()),
        ("hscan", Reply::Array(a), Reply::Array(b)) if args.contains(&"NOVALUES".into()) => {
            sorted(a.iter()) == sorted(b.iter())
        }
        ("hgetall" | "hscan", Reply::Array(a), Reply::Array(b)) => {
            sorted(a.chunks(2)) == sorted(b.chunks(2))
        }
        // Redis writes a large whole score differently here, if the sorted set is small.
        ("zscan", Reply::Array(a), Reply::Array(b)) => {
            let member = |pair: &[Reply]| match pair {
                [name, Reply::Bulk(score)] => {
                    (name.clone(), String::from_utf8_lossy(score).parse::<f64>())
                }
                _ => panic!("{pair:?}"),
            };
            sorted(a.chunks(2).map(member)) == sorted(b.chunks(2).map(member))
        }
        ("hgetall", Reply::Map(a), Reply::Map(b)) => sorted(a.iter()) == sorted(b.iter()),
        ("spop" | "randomkey" | "memory" | "dump" | "object", a, b) => same_shape(a, b),
        // The key may be a set, which has no order to keep.
        ("sort" | "sort_ro", a @ Reply::Array(_), b) if args.iter().any(|it| it == "BY") => {
            same_shape(a, b)
        }
        (name, a, b) if is_draw(name) => same_shape(a, b),
        _ => false,
    }
}

/// A stream's description, less the two numbers that are about Redis's own tree, and those that 7.0 lacks.
fn without_tree(reply: &Reply) -> Reply {
    let is_kept = |name: &Reply| {
        let apart = ["radix-", "idmp-", "pids-", "iids-"];
        !matches!(name, Reply::Bulk(name) if apart.iter().any(|it| name.starts_with(it.as_bytes())))
    };
    match reply.clone() {
        Reply::Map(fields) => Reply::Map(fields.into_iter().filter(|it| is_kept(&it.0)).collect()),
        Reply::Array(all) => {
            Reply::Array(all.chunks(2).filter(|it| is_kept(&it[0])).flatten().cloned().collect())
        }
        other => other,
    }
}

fn sorted(items: impl Iterator<Item = impl std::fmt::Debug>) -> Vec<String> {
    let mut items: Vec<_> = items.map(|item| format!("{item:?}")).collect();
    items.sort();
    items
}

pub fn same_shape(a: &Reply, b: &Reply) -> bool {
    match (a, b) {
        (Reply::Bulk(_), Reply::Bulk(_)) | (Reply::Integer(_), Reply::Integer(_)) => true,
        (Reply::Double(_), Reply::Double(_)) => true,
        (Reply::Array(a), Reply::Array(b)) | (Reply::Set(a), Reply::Set(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| same_shape(a, b))
        }
        (Reply::Map(a), Reply::Map(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a.0 == b.0 && same_shape(&a.1, &b.1))
        }
        // We have only one of MEMORY's subcommands, and say so instead of pointing to HELP.
        (Reply::Error(a), Reply::Error(b)) => a.split(". Try").next() == b.split(". Try").next(),
        _ => a == b,
    }
}

pub fn assert_agree(args: &[Bytes], theirs: &Reply, ours: &Reply) {
    assert!(agree(args, theirs, ours), "{args:?}\n  redis: {theirs:?}\n   ours: {ours:?}");
}

/// Sends a command to both, and panics if they disagree.
pub fn compare(theirs: &mut impl Server, ours: &mut impl Server, args: &[Bytes]) -> Reply {
    // This setting also bounds the table of `LCS`, which from level 3 may be as large as by Redis's default.
    let is_lcs = name_of(args) == "lcs" && !ours.call(args).is_error();
    is_lcs.then(|| theirs.say(&["config", "set", "proto-max-bulk-len", "512mb"]));
    let (expected, got) = (call_whole(theirs, args), call_whole(ours, args));
    is_lcs.then(|| theirs.say(&["config", "set", "proto-max-bulk-len", "16mb"]));
    assert_agree(args, &expected, &got);
    if name_of(args) == "set" && args.len() > 1 {
        // Redis counts a key that was set to expire in the past until something looks at it.
        theirs.call(&["exists".into(), args[1].clone()]);
    }
    if name_of(args) == "spop" && !got.is_error() {
        pop_the_same(theirs, &args[1], &expected, &got);
    }
    got
}

/// Makes Redis's set lack the members that we popped, in place of those that it did.
fn pop_the_same(theirs: &mut impl Server, key: &Bytes, popped: &Reply, ours: &Reply) {
    for (verb, reply) in [("sadd", popped), ("srem", ours)] {
        let members = match reply {
            Reply::Array(members) | Reply::Set(members) => &members[..],
            one => std::slice::from_ref(one),
        };
        for member in members {
            let Reply::Bulk(member) = member else { continue };
            let changed = theirs.call(&[verb.into(), key.clone(), member.clone()]);
            assert_eq!(changed, Reply::Integer(1), "{member:?} was not in the set");
        }
    }
}

/// Compares everything that the keys hold.
pub fn compare_state(theirs: &mut impl Server, ours: &mut impl Server, keys: &[String]) {
    for key in keys {
        for words in [
            "get",
            "lrange 0 -1",
            "xrange - +",
            "hgetall",
            "smembers",
            "zrange 0 -1 withscores",
            "pexpiretime",
        ] {
            let mut args: Vec<Bytes> = words.split(' ').map(Bytes::from).collect();
            args.insert(1, key.clone().into());
            compare(theirs, ours, &args);
        }
    }
}
