//! Looks for the request that holds a replica up the longest, and times the ordinary ones.
//!
//!     cargo run --release -p waybill-replica --example costliest -- known
//!     cargo run --release -p waybill-replica --example costliest -- fuzz [SECONDS] [SEED]
//!     cargo run --release -p waybill-replica --example costliest -- ordinary [ROUNDS]
//!
//! `known` and `fuzz` run against a shard full of huge and awkward values, just after a snapshot,
//! and fail if a request takes over 100 ms. `fuzz` builds its requests from the command table, so
//! it covers a new command without being told. It sends each alone, as a pipeline or in a `MULTI`.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keyspace::{Access, Command, Group, Keyspace};
use prost::Message;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use resp::{Args, Protocol};
use timestamp::Time;
use waybill_machine::{Payload, State, Tables};
use wire::{Batch, Once, Op, push_op};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LIMIT: Duration = Duration::from_millis(100);
const SLOTS: std::ops::Range<u16> = 0..16384;

/// What a gateway puts in one batch, and so the most that one pipeline puts in one envelope.
const BATCH_BYTES: usize = 256 << 10;
const BATCH_OPS: usize = 2000;
const REQUEST_BYTES: usize = 64 << 20;

/// How each key is made, and how many times that is repeated.
const VALUES: &[(&str, usize)] = &[
    ("mset key#*50000", 80),
    ("rpush long job*100000", 80),
    ("rpush empties x:0*100000", 20),
    ("rpush jobs x:200*10000", 100),
    ("rpush blocks x:5000*1000", 20),
    ("rpush heavy x:16777216", 4),
    ("hset wide field#*40000", 60),
    ("hset medium field#*40000", 3),
    ("hset fat field# x:1000000", 50),
    ("hset packed field#*256", 1),
    ("sadd crowd member#*20000", 150),
    ("sadd club member#*20000", 2),
    ("sadd giants x:1000000#*10", 5),
    ("zadd ranking score#*10000", 200),
    ("zadd league score#*10000", 2),
    ("zadd tied tie#*10000", 200),
    ("zadd titans 1 x:1000000#", 50),
    ("zadd extremes 1.#e-300 member#", 10_000),
    ("set string x:16777216", 1),
    ("set text x:2000", 1),
    ("set number 1e4000", 1),
    ("set x:1000000 1", 1),
];

const KNOWN: &[(&str, Form)] = &[
    ("lmove heavy heavy left right", Form::Multi(20_000)),
    ("lmove heavy heavy left right", Form::Pipeline),
    ("lpop heavy", Form::Alone),
    ("lpop heavy", Form::Once),
    ("lpop heavy 4", Form::Alone),
    ("lpop jobs 25000", Form::Alone),
    ("lpop long 1000000", Form::Alone),
    ("hrandfield wide -15000", Form::Alone),
    ("lrem long 0 absent", Form::Alone),
    ("lpos jobs absent", Form::Pipeline),
    ("incrbyfloat string 1", Form::Multi(26_000)),
    ("incr key#", Form::Multi(26_000)),
    ("hset wide x:16777216 x:1000", Form::Multi(3)),
    ("hgetall medium", Form::Alone),
    ("lrem jobs 0 x:200", Form::Alone),
    ("lrange long 0 -1", Form::Alone),
    ("lrange long 0 249999", Form::Alone),
    ("lrange jobs 0 79999", Form::Alone),
    ("hgetall wide", Form::Alone),
    ("keys *", Form::Alone),
    ("keys *zz*", Form::Alone),
    ("scan 0 count 10000000", Form::Alone),
    ("lcs text text", Form::Multi(20_000)),
    ("mget key#*25000", Form::Alone),
    ("rpush new x:15000000*4", Form::Alone),
    ("rpush new job*131070", Form::Alone),
    ("mset key#*50000", Form::Alone),
    ("hset wide field#*48000", Form::Alone),
    ("hset key# state queued", Form::Multi(10_000)),
    ("hset key# state queued", Form::Multi(30_000)),
    ("del key#*25000", Form::Alone),
    ("del long jobs heavy wide fat", Form::Alone),
    ("sadd crowd other#*26000", Form::Alone),
    ("srem crowd member#*26000", Form::Alone),
    ("spop crowd 16000", Form::Alone),
    ("spop crowd 25000", Form::Alone),
    ("spop giants", Form::Multi(300)),
    ("srandmember crowd -33000", Form::Alone),
    ("smembers club", Form::Alone),
    ("sinter club crowd", Form::Alone),
    ("sdiff club crowd", Form::Alone),
    ("sunion club giants", Form::Alone),
    ("sunionstore new club", Form::Alone),
    ("sort_ro club alpha", Form::Alone),
    ("sort long", Form::Alone),
    ("zadd tied score#*12500", Form::Alone),
    ("zadd tied 1 other#", Form::Multi(9000)),
    ("zincrby ranking 0.1 member#", Form::Pipeline),
    ("zrem ranking member#*13000", Form::Alone),
    ("zrem tied member#*13000", Form::Alone),
    ("zpopmin ranking 10000", Form::Alone),
    ("zpopmax titans 7", Form::Alone),
    ("zremrangebyrank tied 0 16000", Form::Alone),
    ("zremrangebyrank ranking 0 -30000", Form::Alone),
    ("zrange ranking 0 25000 withscores", Form::Alone),
    ("zrange ranking 0 95000", Form::Alone),
    ("zrange extremes 0 5000 withscores", Form::Alone),
    ("zrangestore new ranking 0 30000", Form::Alone),
    ("zrandmember ranking -18000 withscores", Form::Alone),
    ("zlexcount tied [member5 (member6", Form::Multi(20_000)),
    ("zunion 1 league withscores", Form::Alone),
    ("zunionstore new 1 league", Form::Alone),
    ("zinterstore new 2 league ranking", Form::Alone),
    ("del crowd ranking tied", Form::Alone),
    ("blpop absent#*1024 0", Form::Alone),
    ("flushall", Form::Alone),
];

#[derive(Clone, Copy, Debug)]
enum Form {
    Alone,
    Once,
    Pipeline,
    Multi(usize),
}

/// Turns a line into arguments. `x:N` is N bytes, `word*N` is N words, and `#` is a new number.
/// `score#` and `tie#` are each a score and a member: the first scattered, and the second all equal.
#[derive(Default)]
struct Expander {
    number: usize,
}

impl Expander {
    fn args(&mut self, line: &str) -> Args {
        let mut args = Args::new();
        for word in line.split(' ') {
            let repeated = word.rsplit_once('*').and_then(|(it, n)| Some((it, n.parse().ok()?)));
            let (word, count) = repeated.unwrap_or((word, 1));
            let length =
                word.strip_prefix("x:").and_then(|it| it.trim_end_matches('#').parse().ok());
            let filler = length.map(|length| Bytes::from(vec![b'x'; length]));
            for _ in 0..count {
                self.number += usize::from(word.contains('#'));
                let number = self.number.to_string();
                match (word, &filler) {
                    ("score#" | "tie#", _) => {
                        let score = if word == "tie#" { 1.0 } else { (self.number as f64).sin() };
                        args.extend([score.to_string().into(), format!("member{number}").into()]);
                    }
                    (_, Some(filler)) if word.ends_with('#') => {
                        args.push([filler, number.as_bytes()].concat().into());
                    }
                    (_, Some(filler)) => args.push(filler.clone()),
                    (_, None) => args.push(word.replace('#', &number).into()),
                }
            }
        }
        args
    }
}

fn size(args: &Args) -> usize {
    args.iter().map(|arg| arg.len() + 32).sum()
}

struct Shard {
    state: State,
    seq: u64,
}

impl Shard {
    fn new(keyspace: Keyspace) -> Shard {
        Shard { state: State::new(SLOTS, keyspace, Tables::default()), seq: 0 }
    }

    /// Applies the ops as one envelope, and returns the time that took.
    fn apply(&mut self, ops: &[Op]) -> Duration {
        let mut encoded = Vec::new();
        ops.iter().for_each(|op| push_op(&mut encoded, &op.encode(Protocol::Resp2)));
        self.seq += 1;
        let (seq, ops) = (self.seq, encoded.into());
        let batch = Batch { seq, ops, received: seq - 1, deadline: Time::MAX, ..Batch::default() };
        let payload = Payload { batches: vec![batch], ..Payload::empty() }.encode_to_vec();
        let payload = Bytes::from(payload);
        let start = Instant::now();
        self.state.apply(Time::from_nanos(seq), payload.clone());
        start.elapsed()
    }
}

fn awkward_keyspace() -> Keyspace {
    let mut shard = Shard::new(Keyspace::new(SLOTS));
    for &(line, times) in VALUES {
        let mut expander = Expander::default();
        (0..times).for_each(|_| _ = shard.apply(&[Op::Command(expander.args(line))]));
    }
    shard.state.keyspace
}

/// The time that the request takes, and the work that it was charged.
fn time(keyspace: &Keyspace, line: &str, form: Form) -> (Duration, usize) {
    let (mut shard, mut expander) = (Shard::new(keyspace.clone()), Expander::default());
    let first = Expander::default().args(line);
    let is_read = keyspace::lookup(&first[0]).is_some_and(|it| it.access == Access::Read);
    let mut commands = |count: usize, bytes: usize| -> Vec<Args> {
        (0..count.min(bytes / size(&first)).max(1)).map(|_| expander.args(line)).collect()
    };
    let ops = match form {
        Form::Alone if is_read => {
            let (op, start) = (Op::Command(first), Instant::now());
            let reading = shard.state.read(cluster::Database::ZERO, &op, Time::ZERO, 0);
            reading.reply.encode(Protocol::Resp2, &mut Vec::new());
            drop(reading.reply);
            return (start.elapsed(), reading.work);
        }
        Form::Alone => vec![Op::Command(first)],
        Form::Once => vec![Op::Once(Once { id: "id".into(), digest: Bytes::new() }, first)],
        Form::Pipeline => commands(BATCH_OPS, BATCH_BYTES).into_iter().map(Op::Command).collect(),
        Form::Multi(count) => {
            vec![Op::Transaction { watches: Vec::new(), commands: commands(count, REQUEST_BYTES) }]
        }
    };
    (shard.apply(&ops), shard.state.last_work())
}

/// Times each request five times, and prints them, slowest first. The median decides, since any one
/// run may have been interrupted.
fn report<'a>(keyspace: &Keyspace, requests: impl Iterator<Item = (&'a str, Form)>) -> ExitCode {
    let mut rows = Vec::new();
    for (line, form) in requests {
        let mut runs = [(); 5].map(|()| time(keyspace, line, form));
        runs.sort();
        rows.push((runs[2].0, runs[4].0, runs[0].1, format!("{form:?}: {line}")));
    }
    rows.sort_by(|a, b| b.cmp(a));
    println!("median ms  worst ms  charged ms  request");
    for (median, worst, work, request) in &rows {
        let [median, worst] = [median, worst].map(|time| time.as_secs_f64() * 1e3);
        println!("{median:9.1} {worst:9.1} {:11.1}  {request}", *work as f64 / 1e6);
    }
    if rows[0].0 <= LIMIT { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// A request in the shape of the command's syntax, filled with extreme arguments.
fn random_line(command: &Command, rng: &mut ChaCha8Rng) -> String {
    const KEYS: &str = "long empties jobs blocks heavy wide medium fat packed string text number \
        x:1000000 key# absent# new";
    const SETS: &str = "crowd club giants ranking league tied titans extremes new";
    const BOUNDS: &str = "-inf +inf 0 (0.01 0.99 1 - + [member5 (member51";
    const NUMBERS: &str = "0 1 -1 2 100 4000 25000 -100000 500000 4000000 16777215 -16777215 \
        9223372036854775807 1e-4000 1e4000";
    const STRINGS: &str = "job absent member# field# field1 x:0 x:200 x:1000 x:5000 x:1000000 x:16777216 \
        * *zz* *x*xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxy";
    const NUMERIC: &str = "start stop end index count offset rank length seconds ms unix-seconds \
        unix-ms increment decrement timeout numkeys cursor score weight";
    let mut line = command.name.to_string();
    let (mut is_skipping, mut is_repeating) = (false, false);
    let syntax = command.syntax.replace(" | ", "|");
    for token in syntax.split(' ').filter(|token| !token.is_empty()) {
        if token.starts_with('[') {
            is_skipping = rng.random();
        }
        let choices: Vec<_> = token.trim_matches(['[', ']', '<', '>']).split('|').collect();
        let word = *choices.choose(rng).expect("there is one");
        let pool = match word {
            "..." => "",
            "key" | "source" | "destination"
                if matches!(command.group, Group::Set | Group::SortedSet)
                    || rng.random_ratio(1, 8) =>
            {
                SETS
            }
            "min" | "max" => BOUNDS,
            "key" | "key1" | "key2" | "newkey" | "source" | "destination" => KEYS,
            "cursor" if rng.random() => "0",
            "numkeys" => "1",
            _ if NUMERIC.split_whitespace().any(|numeric| numeric == word) => NUMBERS,
            _ if word.starts_with(char::is_lowercase) => STRINGS,
            keyword => keyword,
        };
        let pool: Vec<_> = pool.split_whitespace().collect();
        match pool.choose(rng) {
            _ if is_skipping => {}
            Some(word) => line += &format!(" {word}"),
            None if is_repeating => {}
            None => {
                is_repeating = true;
                line += &format!("*{}", [3, 129, 5001, 24_999].choose(rng).expect("there is one"));
            }
        }
        is_skipping &= !token.ends_with(']');
    }
    line
}

fn fuzz(keyspace: &Keyspace, duration: Duration, seed: u64) -> ExitCode {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (start, mut tried) = (Instant::now(), Vec::new());
    while start.elapsed() < duration {
        let command = keyspace::commands().choose(&mut rng).expect("there are commands");
        let line = random_line(command, &mut rng);
        let forms =
            [Form::Alone, Form::Once, Form::Pipeline, Form::Multi(300), Form::Multi(26_000)];
        let form = *forms.choose(&mut rng).expect("there are forms");
        let args = Expander::default().args(&line);
        // A gateway would refuse the others.
        if size(&args) <= REQUEST_BYTES
            && command.check_arity(&args, level::Level::OF_THIS_BUILD.limits()).is_ok()
        {
            tried.push((time(keyspace, &line, form).0, line, form));
        }
    }
    tried.sort_by_key(|(time, ..)| std::cmp::Reverse(*time));
    println!("the slowest of {} requests:", tried.len());
    report(keyspace, tried.iter().take(25).map(|(_, line, form)| (&line[..], *form)))
}

/// What metering costs the commands of a job queue.
fn ordinary(rounds: u64) -> ExitCode {
    let mut shard = Shard::new(Keyspace::new(SLOTS));
    let lines = ["rpush q x:200", "lpop q", "hset job# state queued", "set key# x:100"];
    let batches = lines.map(|line| {
        let mut expander = Expander::default();
        Vec::from_iter((0..1000).map(|_| Op::Command(expander.args(line))))
    });
    let reads = Vec::from_iter(
        (1..=1000).map(|number| Op::Command(Expander::default().args(&format!("get key{number}")))),
    );
    let mut times = [(); 5].map(|()| Vec::new());
    for _ in 0..rounds {
        batches.iter().zip(&mut times).for_each(|(ops, times)| times.push(shard.apply(ops)));
        let start = Instant::now();
        reads.iter().for_each(|op| {
            _ = std::hint::black_box(shard.state.read(cluster::Database::ZERO, op, Time::ZERO, 0))
        });
        times[4].push(start.elapsed());
    }
    for (line, mut times) in lines.into_iter().chain(["get key#"]).zip(times) {
        times.sort();
        println!("{:5} ns  {line}", times[times.len() / 2].as_nanos() / 1000);
    }
    ExitCode::SUCCESS
}

fn main() -> ExitCode {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let number =
        |at: usize, default| args.get(at).map_or(default, |it| it.parse().expect("a number"));
    match args.first().map(String::as_str) {
        Some("known") => report(&awkward_keyspace(), KNOWN.iter().copied()),
        Some("fuzz") => fuzz(&awkward_keyspace(), Duration::from_secs(number(1, 60)), number(2, 1)),
        Some("ordinary") => ordinary(number(1, 2000)),
        _ => panic!("say known, fuzz or ordinary"),
    }
}
