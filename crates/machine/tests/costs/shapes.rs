//! Data in which one kind of string is long and one kind of thing is numerous, and calls that meet it.

use bytes::Bytes;
use keyspace::{Command, Group};
use resp::Args;

pub const LONG: [&str; 7] = ["none", "key", "member", "value", "group", "consumer", "producer"];
pub const MANY: [&str; 13] = [
    "none",
    "members",
    "arguments",
    "lives",
    "ended",
    "groups",
    "consumers",
    "pending",
    "deleted",
    "producers",
    "jobs",
    "waiters",
    "lines",
];
const COUNT: usize = 2000;
const PENDING: &str = "xadd key:x 2-% a 1; xclaim key:x group:g consumer:c 0 2-% FORCE; xclaim key:x a consumer:c 0 2-% FORCE";

#[derive(Clone, Copy)]
pub struct Shape {
    pub long: &'static str,
    pub many: &'static str,
}

impl Shape {
    /// In a line, `key:a` is the key `a`, with a long prefix if keys are long. So it is with the other kinds.
    pub fn args(self, line: &str, dumps: &[Bytes]) -> Args {
        let length = if self.many == "none" { 1 << 20 } else { 128 << 10 };
        let word = |word: &str| match word.split_once(':') {
            Some(("dump", number)) => dumps[number.parse::<usize>().unwrap()].clone(),
            Some((kind, name)) if kind == self.long => {
                [&vec![b'x'; length], name.as_bytes()].concat().into()
            }
            Some((_, name)) => Bytes::from(name.to_owned()),
            None => Bytes::from(word.to_owned()),
        };
        line.split_whitespace().map(word).collect()
    }

    pub fn setup(self) -> Vec<String> {
        let always = "set key:s value:1; set key:s2 1; pfadd key:p a; rpush key:l value:1 member:1 a value:2; rpush key:l2 a
            hset key:h member:1 1 a value:1 member:2 1 b 1; hexpire key:h 3600 FIELDS 2 member:1 a; hset key:h2 member:1 1
            sadd key:t member:1 member:2 a; sadd key:t2 member:1 b; zadd key:z 1 member:1 1 member:2 1 a; zadd key:z2 1 member:1 2 b
            geoadd key:g 20 20 member:1 20 20 member:2 20 20 a; xadd key:x 1-1 member:1 value:1; xadd key:x 1-2 a 1; xadd key:x 1-3 a 1
            xgroup create key:x group:g 0; xgroup create key:x group:h 0; xgroup create key:x a 0
            xreadgroup group group:g consumer:c count 2 streams key:x >; xreadgroup group a consumer:c count 2 streams key:x >
            xgroup createconsumer key:x a consumer:c2; xadd key:x2 IDMP producer:p producer:i * a 1; xadd key:x2 IDMP producer:q a * a 1
            wb.later key:j 0 value:1; wb.later key:j 0 a; wb.later key:j 3600000 value:2; pexpire key:s2 3600000";
        let (first, each) = match self.many {
            "members" | "arguments" => {
                let all = |words: &str| String::from_iter((0..COUNT).map(|n| numbered(words, n)));
                let lines = [("rpush key:l", " m%"), ("hset key:h", " m% 1"), ("sadd key:t", " m%"), ("sadd key:t2", " m%")]
                    .into_iter()
                    .chain([("zadd key:z", " 1 m%"), ("zadd key:z2", " 1 m%"), ("geoadd key:g", " 20 20 m%")]);
                (String::from_iter(lines.map(|(head, words)| format!("{head}{};", all(words)))), PENDING)
            }
            "lives" => ("".into(), "hsetex key:h PX 36000% FIELDS 1 m% 1; set {k}% 1 PX 3600000"),
            "ended" => ("".into(), "hsetex key:h PX 300 FIELDS 1 m% 1; hsetex key:h2 PX 300 FIELDS 1 m% 1; set {k}% 1 PX 300"),
            "groups" => ("".into(), "xgroup create key:x g% 0; xreadgroup group g% a count 2 streams key:x >; xadd key:x 2-% a 1"),
            "consumers" => ("".into(), "xgroup createconsumer key:x a c%; xgroup createconsumer key:x group:g c%"),
            "pending" | "deleted" => ("".into(), PENDING),
            "producers" => ("xcfgset key:x2 IDMP-MAXSIZE 10000".into(), "xadd key:x2 IDMP p% a * a 1; xadd key:x2 IDMP producer:p i% * a 1"),
            "jobs" => ("".into(), "wb.later key:j 0 m%; wb.later key:j 3600000 m%"),
            "waiters" => ("xgroup create w a $ MKSTREAM".into(), "blpop new 0; bzpopmin new 0; blmove w2 w3 left left 0; xreadgroup group a c% block 0 streams w >"),
            "lines" => ("".into(), "xgroup create w g% $ MKSTREAM; xreadgroup group g% a block 0 streams w >; xgroup create w% a $ MKSTREAM
                xreadgroup group a a block 0 streams w% >; wb.take new j% 1000 BLOCK 0"),
            _ => ("".into(), ""),
        };
        let trim = if self.many == "deleted" { "xtrim key:x maxlen 1" } else { "" };
        let texts = [always.into(), first].into_iter().chain((0..COUNT).map(|n| numbered(each, n)));
        let text = Vec::from_iter(texts.chain([trim.into()])).join(";");
        text.split([';', '\n']).map(str::trim).filter(|it| !it.is_empty()).map(Into::into).collect()
    }

    /// A line in the form of the command's syntax. A `%` in it is for [`numbered`].
    pub fn call(self, command: &Command, dice: &mut Dice) -> String {
        let spaced = command
            .syntax
            .replace('[', "[ ")
            .replace(']', " ]")
            .replace('<', "< ")
            .replace('>', " >");
        let mut words = vec![command.name.to_owned()];
        let repeats = if self.many == "arguments" { COUNT } else { dice.below(2) };
        self.expand(command, &Vec::from_iter(spaced.split_whitespace()), repeats, dice, &mut words);
        if let Some(at) = words.iter().position(|it| it.starts_with("num")) {
            let count =
                words[at + 1..].iter().take_while(|it| !it.starts_with(char::is_uppercase)).count();
            let is_paired =
                ["field value", "key value"].iter().any(|it| command.syntax.contains(it));
            words[at] = (count >> u32::from(is_paired)).to_string();
        }
        words.join(" ")
    }

    fn expand(
        self,
        command: &Command,
        mut tokens: &[&str],
        repeats: usize,
        dice: &mut Dice,
        words: &mut Vec<String>,
    ) {
        let nesting =
            |it: &str| i32::from(matches!(it, "[" | "<")) - i32::from(matches!(it, "]" | ">"));
        while let [token, rest @ ..] = tokens {
            tokens = rest;
            if !matches!(*token, "[" | "<") {
                words
                    .extend((*token != "...").then(|| dice.pick(self.pool(command, token)).into()));
                continue;
            }
            let mut depth = 1;
            let inner =
                &rest[..rest.iter().position(|it| (depth += nesting(it), depth == 0).1).unwrap()];
            tokens = &rest[inner.len() + 1..];
            let choices = Vec::from_iter(
                inner.split(|it| (depth += nesting(it), depth == 0 && *it == "|").1),
            );
            let mut once = Vec::new();
            self.expand(command, choices[dice.below(choices.len())], repeats, dice, &mut once);
            match (*token, inner) {
                // A request pays for the length of its own arguments, so the numerous ones are short.
                (_, [.., "..."] | ["GET", "#"]) if repeats > 1 => {
                    let short =
                        Vec::from_iter(once.iter().map(|it| it.rsplit(':').next().unwrap()));
                    (0..repeats).for_each(|n| words.extend(short.iter().map(|it| numbered(it, n))));
                }
                (_, [.., "..."]) if repeats == 0 => {}
                ("[", [.., last]) if *last != "..." && dice.below(2) == 0 => {}
                _ => words.extend(once),
            }
        }
    }

    fn pool<'a>(self, command: &Command, placeholder: &'a str) -> &'a str {
        let is_awaited = matches!(self.many, "waiters" | "lines");
        match placeholder {
            "destination" | "newkey" if command.group == Group::Key => "key:new new% key:h2 key:x",
            "destination" if command.group != Group::List => "key:new new% key:t2",
            "key" | "key1" | "key2" | "source" | "destination" | "dead" => match command.group {
                Group::Stream | Group::Key if is_awaited => "w w new key:l",
                Group::String | Group::Bitmap => "key:s key:s key:s key:s2 new%",
                Group::HyperLogLog => "key:p key:p new%",
                Group::List => "key:l key:l key:l key:l2 key:new new%",
                Group::Hash => "key:h key:h key:h2 key:new",
                Group::Set => "key:t key:t key:t key:t2 key:new",
                Group::SortedSet => "key:z key:z key:z key:z2 key:new",
                Group::Geo => "key:g",
                Group::Stream => "key:x key:x key:x key:x key:x2 key:j",
                _ => "key:s key:l key:h key:t key:z key:x key:x2 key:j key:new",
            },
            "taken" => "key:j",
            "token" => "token:0",
            "field" | "member" => "member:1 member:3 a m% m% n%",
            "value" | "item" | "pivot" | "message" => "value:1 a 1 m%",
            "group" => "group:g a a g%",
            "consumer" => "consumer:c consumer:c2 a c%",
            "producer" | "message-id" => "producer:p a p%",
            "id" => "1-1 1-2 2-% 2-% 9999999999999-0",
            "new-id" => "3-%",
            "first-id" => "0 0 1-2",
            "last-id" => "+ + 1-1",
            "after-id" => "0 1-1 $",
            "position" => "> > 0",
            "count" if command.name.contains("rand") => "1 2 2000 -1 -2000",
            "count" | "length" | "tries" => "0 1 1 2 2000 10000",
            "start" | "offset" => "0 0 1 1999 -1",
            "stop" | "end" | "index" | "rank" => "-1 -1 1 -2 1000",
            "min" if command.name.contains("lex") => "- [a [z",
            "max" if command.name.contains("lex") => "+ [b",
            "min" => "-inf 1 (1",
            "max" => "+inf 1 (1",
            "cursor" => "0 0 2147483648 4294967295",
            "pattern" => "* nothing *nothing*",
            "seconds" | "duration" => "3600 1000% 0",
            "ms" | "ttl-ms" | "lease-ms" | "delay-ms" | "min-idle-time" | "idle-time" => {
                "3600000 100000% 0"
            }
            "unix-seconds" => "9000000000 1",
            "unix-ms" | "date" => "9000000000000 1",
            "increment" | "decrement" | "score" | "weight" | "fraction" | "number" | "place" => {
                "1 1 0 %"
            }
            "timeout" | "timeout-ms" | "0" => "0",
            "bit" => "0 1",
            "longitude" | "latitude" => "20",
            "radius" | "width" | "height" => "0 1000",
            "dump" => "dump:0 dump:1 dump:2 dump:3 dump:4 dump:5 dump:6",
            "digest" => "0123456789abcdef",
            "encoding" => "u8",
            "type" => "hash none",
            "channel" => "a",
            word => {
                assert!(
                    word.starts_with("num") || word == word.to_uppercase(),
                    "what is a {word}?"
                );
                word
            }
        }
    }
}

pub fn numbered(text: &str, number: usize) -> String {
    text.replace('%', &number.to_string())
}

pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % bound
    }

    fn pick<'a>(&mut self, words: &'a str) -> &'a str {
        words.split(' ').nth(self.below(words.split(' ').count())).unwrap()
    }
}
