//! Random commands, grown from the syntax in the command table, so that a new row is tested
//! without anyone remembering to. One in six is then damaged, to reach the error paths.

#[path = "stream_arguments.rs"]
mod stream_arguments;

use super::keyspace::{Command, Group, commands};
use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const EDGES: &str = "9223372036854775807 -9223372036854775808 -9223372036854775807 \
    9223372036854775808 4611686018427387904 -4611686018427387904 4294967296 -0 +1 01 1.0 x";
const FLOATS: &str = "0.1 0.2 -0.3 10.5 5.0e3 1e-18 -1e-18 6e-18 1e20 1.5e300 1e4932 1e5000 1e-5000 \
    .5 5. inf -Infinity nan 1e 3.14159265358979323846 -0.0 123456789.123456789";
const WORDS: &str = "nx XX gt LT get keepttl persist left RIGHT before count rank maxlen match \
    withvalues replace db idx len minmatchlen async samples withscores rev byscore bylex limit min MAX \
    weights aggregate ch incr";
const SCORES: &str = "0.1 0.2 -0.3 1.5 5.0e3 1e-5 0.0001 1e16 1e17 1.5e300 1e308 1e309 4e-324 1e-400 \
    inf +inf -inf -Infinity nan 1e -0 2.98023223876953125e-8 1700000000.123 9007199254740993";
/// The first is the digest of `1`.
const DIGESTS: &str = "65cd25028f98f158 65CD25028F98F158 0123456789abcdef 12";
/// Stands for [`DUMP`], which is not text.
const DUMP_MARK: &str = "a dump";
/// What Redis 8.8 gives for the string `1`.
const DUMP: &[u8] = b"\x00\xc0\x01\x0e\x00T#?\xc9\x822\x05\x8d";
const PATTERNS: &str = r"* *1 *[0-2] *[^1] ?? f* f?* *\1 *[2-0] *[ *[] *[1\] \ **s** *s*1 *[a-]";

/// How a token changes the depth of brackets.
fn nesting(token: &str) -> i32 {
    i32::from(matches!(token, "[" | "<")) - i32::from(matches!(token, "]" | ">"))
}

pub struct Generator {
    pub rng: ChaCha8Rng,
    /// Starts every key. A `{tag}` keeps them in one slot.
    prefix: String,
    /// Whether lifetimes may be short enough to end during a test.
    brief_lives: bool,
    lifetimes: u64,
    /// Tokens are drawn at or just below this one.
    pub token: i64,
    streams: stream_arguments::StreamArguments,
}

impl Generator {
    pub fn new(seed: u64, prefix: &str, brief_lives: bool) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Generator {
            rng,
            prefix: prefix.into(),
            brief_lives,
            lifetimes: 0,
            token: 0,
            streams: stream_arguments::StreamArguments::starting_at(0),
        }
    }

    /// Has it name entries from this millisecond on.
    #[allow(dead_code, reason = "several test programs include this file")]
    pub fn start_streams_at(&mut self, millis: u64) {
        self.streams = stream_arguments::StreamArguments::starting_at(millis);
    }

    pub fn keys(&self) -> Vec<String> {
        let key = |number: usize| {
            format!("{}{}{}", self.prefix, &"slhtzx"[number / 3..][..1], number % 3)
        };
        (0..18).map(key).collect()
    }

    pub fn command(&mut self) -> (&'static Command, Vec<Bytes>) {
        let command = loop {
            let command = commands().choose(&mut self.rng).unwrap();
            let weight = match command.name {
                _ if command.group == Group::Scripting => 0.0,
                "flushall" | "flushdb" => 0.002,
                "xadd" | "lpush" | "rpush" | "hset" | "set" | "sadd" | "zadd" => 1.0,
                "del" | "unlink" | "ltrim" | "rename" => 0.05,
                name if name.ends_with("store") || name.starts_with("zremrange") => 0.05,
                _ => 0.2,
            };
            if self.rng.random_bool(weight) {
                break command;
            }
        };
        (command, self.call_of(command))
    }

    pub fn call_of(&mut self, command: &Command) -> Vec<Bytes> {
        let spaced = command.syntax.replace('[', "[ ").replace(']', " ]");
        let spaced = spaced.replace('<', "< ").replace('>', " >");
        let mut args =
            vec![if self.rng.random() { command.name.into() } else { command.name.to_uppercase() }];
        self.expand(command, &spaced.split_whitespace().collect::<Vec<_>>(), &mut args);
        if let Some(at) = args.iter().position(|arg| arg == "numkeys") {
            args[at] =
                args[at..].iter().filter(|arg| self.keys().contains(arg)).count().to_string();
        }
        if let Some(at) = args.iter().position(|arg| arg == "numids") {
            let is_id = |arg: &&String| !arg.starts_with(char::is_uppercase);
            args[at] = args[at + 1..].iter().take_while(is_id).count().to_string();
        }
        if let Some(at) = args.iter().position(|arg| arg == "numfields") {
            let width = if command.syntax.contains("field value") { 2 } else { 1 };
            args[at] = ((args.len() - at - 1) / width).to_string();
        }
        if self.rng.random_ratio(1, 6) {
            self.damage(command, &mut args);
        }
        args.into_iter().map(|it| if it == DUMP_MARK { DUMP.into() } else { it.into() }).collect()
    }

    fn expand(&mut self, command: &Command, mut tokens: &[&str], args: &mut Vec<String>) {
        while let [token, rest @ ..] = tokens {
            tokens = rest;
            if !matches!(*token, "[" | "<") {
                args.extend((*token != "...").then(|| self.argument(command, token)));
                continue;
            }
            let mut depth = 1;
            let close = rest.iter().position(|token| {
                depth += nesting(token);
                depth == 0
            });
            let inner = &rest[..close.expect("balanced syntax")];
            tokens = &rest[inner.len() + 1..];
            let times = match (*token, inner) {
                ("<", _) => 1,
                (_, ["field" | "item" | "member" | "score" | "longitude", .., "..."])
                    if self.rng.random_ratio(1, 40) =>
                {
                    300
                }
                (_, [.., "..."]) => self.rng.random_range(0..4),
                _ => self.rng.random_range(0..2),
            };
            let mut depth = 0;
            let is_divider = |token: &&str| {
                depth += nesting(token);
                depth == 0 && *token == "|"
            };
            let choices: Vec<_> = inner.split(is_divider).collect();
            for _ in 0..times {
                let choice = *choices.choose(&mut self.rng).unwrap();
                self.expand(command, choice, args);
            }
        }
    }

    fn argument(&mut self, command: &Command, placeholder: &str) -> String {
        if let Some(drawn) = self.streams.draw(placeholder, self.brief_lives, &mut self.rng) {
            return drawn;
        }
        match placeholder {
            "key" | "key1" | "key2" | "newkey" | "source" | "destination" => {
                self.key(command.group)
            }
            "dead" => self.key(Group::List),
            "taken" => self.key(Group::Stream),
            "lease-ms" | "delay-ms" => self.pick("1 1 5 30 60000 0 -1 9223372036854775807"),
            "tries" => self.pick("1 2 3 0"),
            "token" => self.token.saturating_sub(self.rng.random_range(0..3)).to_string(),
            "longitude" | "latitude" if self.rng.random_ratio(1, 60) => {
                self.pick("181 -86 x 1e400")
            }
            "longitude" | "latitude" => {
                let spread = *[0.01, 1.0, 1.0, 40.0].choose(&mut self.rng).unwrap();
                format!("{:.6}", 20.0 + self.rng.random_range(-spread..spread))
            }
            "radius" | "width" | "height" => self.pick("0 0.5 2 90 150 300 900 2500 -1 x"),
            "digest" => self.pick(DIGESTS),
            "fraction" => self.pick(FLOATS),
            "ttl-ms" if self.rng.random() => "0".into(),
            "ttl-ms" => self.lifetime("ms").replace("9223372036854775807", "0"),
            "dump" => DUMP_MARK.into(),
            "channel" | "message" => self.value(),
            "value" | "item" | "pivot" => self.value(),
            "member" if self.rng.random_ratio(1, 10) => self.value(),
            "score" | "weight" => self.score(),
            "increment" if command.group == Group::SortedSet => self.score(),
            "min" | "max" => self.bound(command.name.contains("lex")),
            "start" | "stop" if command.syntax.contains("BYLEX") && self.rng.random() => {
                let is_lex = self.rng.random();
                self.bound(is_lex)
            }
            "field" | "member" if self.rng.random() => {
                format!("f{}", self.rng.random_range(0..400))
            }
            "field" | "member" => self.pick("f0 f1 f2 f3"),
            "increment" if command.name.ends_with("float") && self.rng.random() => {
                self.pick(FLOATS)
            }
            "seconds" | "ms" | "unix-seconds" | "unix-ms" => self.lifetime(placeholder),
            "timeout" => self.pick("0 1 0.01 0.01 2.5 -1 -0.5 x 1e30 inf"),
            "pattern" => self.pick(PATTERNS),
            "type" => self.pick("string LIST hash set zset stream"),
            "bit" => self.pick("0 1 0 1 0 1 0 1 2 x"),
            "encoding" => self.pick("u1 i1 u4 i5 u8 i8 i16 u31 u63 i63 i64 i64 u64 i0 x"),
            "place" if self.rng.random() => self.pick("0 0 3 7 60 #0 #1 #2 #200 #-1 #"),
            "place" => self.rng.random_range(0..24).to_string(),
            "number" => self.integer(),
            "cursor" => "0".into(),
            "0" => self.pick("0 0 0 -1 99 x 4294967296"),
            "increment" | "decrement" | "start" | "end" | "stop" | "offset" | "index" | "count"
            | "rank" | "length" => self.integer(),
            keyword => {
                assert!(
                    keyword.starts_with("num") || keyword == keyword.to_uppercase(),
                    "{keyword}?"
                );
                keyword.into()
            }
        }
    }

    fn pick(&mut self, words: &str) -> String {
        words.split(' ').collect::<Vec<_>>().choose(&mut self.rng).unwrap().to_string()
    }

    /// Usually a key of the command's own type.
    pub fn key(&mut self, group: Group) -> String {
        let range = match group {
            _ if self.rng.random_ratio(1, 12) => 0..18,
            Group::String | Group::Bitmap | Group::HyperLogLog => 0..3,
            Group::List => 3..6,
            Group::Hash => 6..9,
            Group::Stream => 15..18,
            Group::Set => 9..12,
            Group::SortedSet | Group::Geo => 12..15,
            Group::Key | Group::PubSub | Group::Scripting => 0..18,
        };
        self.keys().swap_remove(self.rng.random_range(range))
    }

    fn integer(&mut self) -> String {
        match self.rng.random_range(0..12) {
            0 => self.pick(EDGES).replace("4294967296", "99999999999"),
            1 => self.rng.random_range(-400..400).to_string(),
            _ => self.rng.random_range(-4..6).to_string(),
        }
    }

    fn score(&mut self) -> String {
        if self.rng.random_ratio(1, 200) {
            return self.pick(SCORES);
        }
        let number = self.rng.random_range(-4..6);
        match self.rng.random_range(0..6) {
            0 => format!("{number}.{}", self.rng.random_range(0..20)),
            1 => self.pick("inf -inf 0.1 1e17 1.5e300 4e-324"),
            _ => number.to_string(),
        }
    }

    /// One end of a range of scores, or of names.
    fn bound(&mut self, is_lex: bool) -> String {
        match (is_lex, self.rng.random_range(0..6)) {
            (true, 0..3) => self.pick("- +"),
            (true, _) => self.pick("[ (") + &self.pick(" a f f0 f1 f2 f20 f3 g"),
            (false, 0) => self.pick("-inf +inf (-inf (inf ( [1"),
            (false, 1) => self.pick(SCORES),
            (false, 2) => format!("({}", self.score()),
            (false, _) => self.score(),
        }
    }

    fn value(&mut self) -> String {
        match self.rng.random_range(0..20) {
            0 => self
                .pick("a \r\n é")
                .repeat(*[0, 254, 255, 1024, 1500].choose(&mut self.rng).unwrap()),
            1 => self.pick(FLOATS),
            2..6 => (0..self.rng.random_range(0..12)).map(|_| self.pick("a b c")).collect(),
            6..10 => self.integer(),
            _ => self.pick("a b 1"),
        }
    }

    /// Relative lifetimes lie hours apart, so that `GT` and `LT` never hang on the clock.
    fn lifetime(&mut self, unit: &str) -> String {
        self.lifetimes += 1;
        let hours = 1000 + self.lifetimes * 7919 % 100_003;
        match (unit, self.rng.random_range(0..10)) {
            (_, 0) => self.pick("0 -1 -100 x 9223372036854775807 -9223372036854775808"),
            ("ms", 1..8) if self.brief_lives => self.rng.random_range(1..200).to_string(),
            ("seconds", _) => (hours * 3600).to_string(),
            ("ms", _) => (hours * 3_600_000).to_string(),
            ("unix-seconds", _) => {
                self.pick("1 9000000000 9000000001 9223372036854775 9223372036854776")
            }
            _ => self.pick("1 9000000000000 9000000000499 9000000000500 9000000001000"),
        }
    }

    fn damage(&mut self, command: &Command, args: &mut Vec<String>) {
        let at = self.rng.random_range(1..=args.len());
        // A small number in a lifetime's place would make the outcome hang on the clock.
        let timed = command.syntax.contains("seconds") || command.syntax.contains("ms");
        let stray = match self.rng.random_range(0..3) {
            0 if !timed || self.brief_lives => self.integer(),
            1 => self.key(Group::Key),
            _ => self.pick(WORDS),
        };
        let shifts_values = timed && !self.brief_lives && command.name.ends_with("setex");
        match self.rng.random_range(0..4) {
            0 => args.truncate(at),
            1 if at < args.len() && !shifts_values => drop(args.remove(at)),
            2 if at < args.len() => args[at] = stray,
            _ => args.insert(at, stray),
        }
    }
}
