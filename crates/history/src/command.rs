//! The Redis commands that the judges know: what each names, and how its reply is shaped.

use std::collections::HashMap;
use std::time::Duration;

use crate::Answer;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    Read,
    Increment,
    Append,
    Set,
    Delete,
    /// Of a string that has no expiry.
    Rename,
    /// Sets or clears an expiry.
    Expire,
    Push,
    /// From the first key that has items: from the left of a list, or the low end of a sorted set,
    /// unless the verb says otherwise.
    Pop,
    /// From the left of one list to the right of another.
    Move,
    /// Takes an item out of a list by its value.
    Remove,
    /// Adds entries to a stream, drops some, or shares them out.
    Stream,
}

const VERBS: [(Effect, &[&str]); 14] = [
    (Effect::Read, &["GET", "HGET", "HMGET", "MGET", "LLEN", "LRANGE", "ZRANGE", "SORT_RO"]),
    (Effect::Read, &["XRANGE", "XLEN", "XREAD"]),
    (Effect::Stream, &["XADD", "XTRIM", "XDEL"]),
    (Effect::Stream, &["XREADGROUP", "XACK", "XACKDEL", "XNACK"]),
    (Effect::Increment, &["INCR", "INCRBY", "HINCRBY"]),
    (Effect::Append, &["APPEND"]),
    (Effect::Set, &["SET", "MSET", "HSETEX"]),
    (Effect::Rename, &["RENAME"]),
    (Effect::Delete, &["DEL"]),
    (Effect::Expire, &["PEXPIRE", "PERSIST"]),
    (Effect::Push, &["RPUSH", "LPUSH", "ZADD", "SADD"]),
    (Effect::Pop, &["LPOP", "BLPOP", "LMPOP", "BZPOPMIN", "BZPOPMAX", "ZMPOP", "SPOP", "LTRIM"]),
    (Effect::Move, &["LMOVE", "BLMOVE"]),
    (Effect::Remove, &["LREM"]),
];

pub struct Command<'a> {
    pub verb: &'static str,
    pub effect: Effect,
    /// Its keys. There is at least one.
    pub keys: Vec<&'a str>,
    /// The string or the item that it stores or removes, or the number that it adds.
    pub value: Option<&'a str>,
    /// The score that it gives a member of a sorted set.
    pub score: Option<i64>,
    /// The most items that it may take.
    pub count: u8,
    /// The life that it gives its key.
    pub life: Option<Duration>,
    /// How long it may block. Zero is for ever.
    pub timeout: Option<Duration>,
}

impl<'a> Command<'a> {
    pub fn parse(text: &'a str) -> Option<Command<'a>> {
        let words: Vec<&str> = text.split(' ').collect();
        let (effect, verb) = VERBS.iter().find_map(|&(effect, verbs)| {
            Some((effect, *verbs.iter().find(|&&verb| verb == words[0])?))
        })?;
        let (arguments, last) = (&words[1..], *words.last()?);
        let keys = match verb {
            "MGET" | "MSET" | "DEL" | "RENAME" => arguments,
            // These fields are named like keys, and each is judged as one.
            "HMGET" => arguments.get(1..)?,
            "HSETEX" => arguments.get(3..4)?,
            "XREAD" | "XREADGROUP" => arguments.last_chunk::<2>()?.split_at(1).0,
            "BLPOP" | "BZPOPMIN" | "BZPOPMAX" => arguments.split_last()?.1,
            "LMPOP" | "ZMPOP" => arguments.get(1..=arguments.first()?.parse().ok()?)?,
            _ => arguments.get(..if effect == Effect::Move { 2 } else { 1 })?,
        };
        let value = match effect {
            _ if matches!(verb, "ZADD" | "INCRBY") => Some(last),
            _ if verb == "HSETEX" => arguments.get(4).copied(),
            Effect::Append | Effect::Set | Effect::Push => arguments.get(1).copied(),
            _ => (effect == Effect::Remove).then_some(last),
        };
        let has_life =
            matches!(verb, "PEXPIRE" | "HSETEX") || matches!(arguments, [_, _, .., "PX", _]);
        let millis =
            |scale: f64| Some(Duration::from_millis((last.parse::<f64>().ok()? * scale) as u64));
        (!keys.is_empty()).then(|| Command {
            verb,
            effect,
            keys: keys.iter().copied().step_by(if verb == "MSET" { 2 } else { 1 }).collect(),
            value,
            score: arguments.get(1).filter(|_| verb == "ZADD").and_then(|it| it.parse().ok()),
            count: match verb {
                "LPOP" | "LMPOP" | "ZMPOP" => last.parse().unwrap_or(1),
                "LTRIM" => arguments.get(1).and_then(|start| start.parse().ok()).unwrap_or(1),
                _ => 1,
            },
            life: has_life.then(|| millis(1.0)).flatten(),
            timeout: match arguments {
                ["BLOCK", time, ..] | ["GROUP", _, _, "BLOCK", time, ..]
                    if verb.starts_with("XREAD") =>
                {
                    time.parse().ok().map(Duration::from_millis)
                }
                _ => verb.starts_with('B').then(|| millis(1e3)).flatten(),
            },
        })
    }

    /// The keys from which a pop or a move may take.
    pub fn sources(&self) -> &[&'a str] {
        if self.effect == Effect::Move { &self.keys[..1] } else { &self.keys }
    }

    /// The reply of a pop or a move that took these items from this key.
    pub(crate) fn reply(
        &self,
        key: &str,
        items: &[String],
        scores: &HashMap<String, i64>,
    ) -> Answer {
        let key = Answer::Text(key.into());
        let scored = |item: &String| [item.clone(), scores[item].to_string()].map(Answer::Text);
        let mut scored = items.iter().map(|item| Vec::from(scored(item)));
        let mut items: Vec<Answer> = items.iter().cloned().map(Answer::Text).collect();
        match self.verb {
            "BLPOP" => Answer::List(vec![key, items.remove(0)]),
            "LMPOP" => Answer::List(vec![key, Answer::List(items)]),
            "BZPOPMIN" | "BZPOPMAX" => {
                Answer::List([vec![key], scored.next().expect("it took one")].concat())
            }
            "ZMPOP" => Answer::List(vec![key, Answer::List(scored.map(Answer::List).collect())]),
            _ if self.count > 1 => Answer::List(items),
            _ => items.remove(0),
        }
    }

    /// The items in such a reply, or `None` if it has the wrong shape.
    pub fn taken<'b>(&self, answer: &'b Answer) -> Option<Vec<&'b str>> {
        let items = match (self.verb, answer, answer.items()) {
            (_, Answer::Nil, _) => &[],
            ("LPOP" | "LMOVE" | "BLMOVE", Answer::Text(_), _) => std::slice::from_ref(answer),
            ("LPOP", Answer::List(items), _) | ("LMPOP", _, [_, Answer::List(items)]) => items,
            ("BLPOP", _, [_, item]) => std::slice::from_ref(item),
            _ => return None,
        };
        let name =
            |item: &'b Answer| if let Answer::Text(name) = item { Some(&name[..]) } else { None };
        items.iter().map(name).collect()
    }

    /// The part of its answer that concerns each key, or `None` if it has the wrong shape.
    pub fn values<'b>(&self, answer: &'b Answer) -> Option<Vec<(&'a str, &'b Answer)>> {
        let values =
            if self.verb.ends_with("MGET") { answer.items() } else { std::slice::from_ref(answer) };
        (values.len() == self.keys.len()).then(|| self.keys.iter().copied().zip(values).collect())
    }
}
