//! A few lines of Redis, which remember every version of every key.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use order::Time;

use super::model::WriteId;
use crate::system::history::Answer;

const MILLISECOND: Time = 1_000_000;

/// No run lasts this long, and one wrong clock must not end a key's life. So such a key stays.
const LONG_LIFE: Duration = Duration::from_secs(600);

/// A key after some write had touched it, or after it had expired.
#[derive(Clone, Copy)]
pub struct Version {
    pub cause: Cause,
    /// The order time from which it holds.
    pub since: Time,
    pub fingerprint: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    /// The first version of a key is its absence.
    Nothing,
    Write(WriteId),
    /// With the write that set it, and the life that that gave the key.
    Expiry(WriteId, Duration),
}

impl Version {
    pub fn writer(&self) -> Option<WriteId> {
        if let Cause::Write(write) = self.cause { Some(write) } else { None }
    }
}

#[derive(Default)]
pub struct Keys {
    pub versions: BTreeMap<String, Vec<Version>>,
    /// Of the writes that have changed each key, the one that was sent last.
    pub last_change: HashMap<String, WriteId>,
    /// The items popped since this was last emptied.
    pub took: Vec<String>,
    pub deleted: u64,
    pub flushed: u64,
    pub rescheduled: u64,

    now: Time,
    strings: HashMap<String, String>,
    lists: HashMap<String, VecDeque<String>>,
    /// The version that awaits each key, or `None` if its life is long.
    expiries: HashMap<String, Option<Version>>,
}

pub fn fingerprint(answer: &Answer) -> u64 {
    let mut hasher = DefaultHasher::new();
    if *answer == Answer::List(Vec::new()) { &Answer::Nil } else { answer }.hash(&mut hasher);
    hasher.finish()
}

impl Keys {
    pub fn advance_to(&mut self, now: Time) {
        self.now = now;
        let is_due = |_: &String, it: &mut Option<Version>| it.is_some_and(|it| it.since <= now);
        for (key, gone) in self.expiries.extract_if(is_due) {
            self.strings.remove(&key);
            self.lists.remove(&key);
            self.versions.entry(key).or_default().extend(gone);
        }
    }

    /// `None` if it blocks.
    pub fn execute(&mut self, write: WriteId, words: &[&str]) -> Option<Answer> {
        let text = |text: &str| Answer::Text(text.into());
        let (answer, keys) = match *words {
            ["GET", key] => (self.value(key), &words[1..]),
            ["APPEND", key, more] => {
                let string = self.strings.entry(key.into()).or_default();
                *string += more;
                (Answer::Number(string.len() as i64), &words[1..2])
            }
            ["SET", key, value, "PX", life] => {
                self.strings.insert(key.into(), value.into());
                self.set_expiry(write, key, life);
                (text("OK"), &words[1..2])
            }
            ["DEL", key, ..] => {
                let was_there = self.remove(key);
                self.deleted += u64::from(was_there);
                (Answer::Number(was_there.into()), &words[1..2])
            }
            ["PEXPIRE", key, life] => {
                let is_there = self.value(key) != Answer::Nil;
                self.set_expiry(write, key, life);
                (self.reschedule(write, key, is_there), &words[1..2])
            }
            ["PERSIST", key] => {
                let had_expiry = self.expiries.remove(key).is_some();
                (self.reschedule(write, key, had_expiry), &words[1..])
            }
            ["RPUSH", key, item] => {
                let list = self.lists.entry(key.into()).or_default();
                list.push_back(item.into());
                (Answer::Number(list.len() as i64), &words[1..2])
            }
            ["LPUSH", key, item] => {
                let list = self.lists.entry(key.into()).or_default();
                list.push_front(item.into());
                (Answer::Number(list.len() as i64), &words[1..2])
            }
            ["LMPOP", _, key, ref rest @ ..] => {
                let count = rest.last()?.parse().unwrap_or(1);
                let items: Vec<Answer> = (0..count).map_while(|_| self.take(key)).collect();
                let found = Answer::List(vec![text(key), Answer::List(items.clone())]);
                (if items.is_empty() { Answer::Nil } else { found }, &words[2..3])
            }
            ["BLPOP", ref keys @ .., _] => {
                let key = self.first_list(keys)?;
                (Answer::List(vec![text(key), self.take(key)?]), &keys[..keys.len() - 1])
            }
            ["BLMOVE", from, to, "LEFT", "RIGHT", _] => {
                let item = self.lists.get_mut(from)?.pop_front()?;
                self.lists.entry(to.into()).or_default().push_back(item.clone());
                (Answer::Text(item), &words[1..3])
            }
            _ => panic!("the model does not know {words:?}"),
        };
        keys.iter().for_each(|key| self.touch(write, key));
        Some(answer)
    }

    pub fn flush(&mut self, write: WriteId, is_in_shard: impl Fn(&str) -> bool) {
        let keys = self.strings.keys().chain(self.lists.keys());
        for key in keys.filter(|key| is_in_shard(key)).cloned().collect::<Vec<_>>() {
            self.flushed += u64::from(self.remove(&key));
            self.touch(write, &key);
        }
    }

    pub fn first_list<'a>(&self, keys: &[&'a str]) -> Option<&'a str> {
        keys.iter().copied().find(|&key| self.lists.get(key).is_some_and(|it| !it.is_empty()))
    }

    fn value(&self, key: &str) -> Answer {
        match (self.strings.get(key), self.lists.get(key).filter(|list| !list.is_empty())) {
            (Some(string), _) => Answer::Text(string.clone()),
            (_, Some(list)) => Answer::List(list.iter().cloned().map(Answer::Text).collect()),
            _ => Answer::Nil,
        }
    }

    fn remove(&mut self, key: &str) -> bool {
        self.strings.remove(key).is_some() | self.lists.remove(key).is_some_and(|it| !it.is_empty())
    }

    fn take(&mut self, key: &str) -> Option<Answer> {
        let item = self.lists.get_mut(key)?.pop_front()?;
        self.took.push(item.clone());
        Some(Answer::Text(item))
    }

    /// A key lives through the whole of its last millisecond.
    fn set_expiry(&mut self, write: WriteId, key: &str, millis: &str) {
        let millis: u64 = millis.parse().expect("a life is a number");
        let life = Duration::from_millis(millis);
        let gone = Version {
            cause: Cause::Expiry(write, life),
            since: (self.now / MILLISECOND + millis + 1) * MILLISECOND,
            fingerprint: fingerprint(&Answer::Nil),
        };
        self.expiries.insert(key.into(), (life < LONG_LIFE).then_some(gone));
    }

    fn reschedule(&mut self, write: WriteId, key: &str, has_changed: bool) -> Answer {
        if has_changed {
            self.rescheduled += 1;
            self.note_change(write, key);
        }
        Answer::Number(has_changed.into())
    }

    fn note_change(&mut self, write: WriteId, key: &str) {
        let last = self.last_change.entry(key.into()).or_default();
        *last = write.max(*last);
    }

    fn touch(&mut self, write: WriteId, key: &str) {
        let (now, absent) = (fingerprint(&self.value(key)), fingerprint(&Answer::Nil));
        if now == absent {
            self.expiries.remove(key);
        }
        let first = || vec![Version { cause: Cause::Nothing, since: 0, fingerprint: absent }];
        let versions = self.versions.entry(key.into()).or_insert_with(first);
        let has_changed = versions.last().is_some_and(|last| last.fingerprint != now);
        // Nobody may see the middle of a transaction.
        versions.pop_if(|last| last.writer() == Some(write));
        versions.push(Version { cause: Cause::Write(write), since: self.now, fingerprint: now });
        if has_changed {
            self.note_change(write, key);
        }
    }
}
