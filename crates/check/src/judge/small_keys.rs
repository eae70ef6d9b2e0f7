//! One string or list, under commands of many kinds.

use std::collections::BTreeSet;

use super::search::Model;
use super::stories::Step;
use crate::record::Answer;

/// A list's items, or a string as a list of one.
type Value = Vec<String>;

/// The strings and numbers in a reply.
pub(super) fn words_of(got: &Answer) -> Vec<String> {
    match got {
        Answer::Text(text) => vec![text.clone()],
        Answer::Number(number) => vec![number.to_string()],
        other => other.items().iter().flat_map(words_of).collect(),
    }
}

pub(super) fn knows(step: &Step) -> bool {
    apply(&[], &step.words).is_some()
}

/// The key afterwards, and the words of the reply, as in Redis.
fn apply(before: &[String], words: &[String]) -> Option<(Value, Vec<String>)> {
    let (new, number) = (words.get(2..).unwrap_or_default(), |it: usize| vec![it.to_string()]);
    let (first, after_first) = before.split_at(before.len().min(1));
    let (before_last, last) = before.split_at(before.len().saturating_sub(1));
    Some(match &words[0][..] {
        "GET" | "LRANGE" => (before.into(), before.into()),
        "SET" | "FLUSHALL" => (new.into(), vec!["OK".into()]),
        "GETSET" | "GETDEL" => (new.into(), before.into()),
        "SETNX" if before.is_empty() => (new.into(), number(1)),
        "SETNX" => (before.into(), number(0)),
        "LLEN" => (before.into(), number(before.len())),
        "RPUSH" => ([before, new].concat(), number(before.len() + 1)),
        "LPUSH" => ([new, before].concat(), number(before.len() + 1)),
        "LPOP" => (after_first.into(), first.into()),
        "RPOP" => (before_last.into(), last.into()),
        "BLPOP" if before.is_empty() => (Vec::new(), Vec::new()),
        "BLPOP" => (after_first.into(), [&words[1..2], first].concat()),
        _ => return None,
    })
}

/// The key, and the items that pops in doubt have taken from it, each with whether it left on the right.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct SmallKey {
    value: Value,
    away: BTreeSet<(String, bool)>,
    /// Pairs of an item that is away, and one that was popped before it from the same end, and was away then too.
    earlier: BTreeSet<(String, String)>,
}

impl Model for SmallKey {
    fn after(&self, step: &Step) -> Option<SmallKey> {
        let (value, reply) =
            apply(&self.value, &step.words).expect("only known steps are searched");
        let taken = reply.last().filter(|_| !step.is_done() && step.words[0].ends_with("POP"));
        let (mut away, mut earlier) = (self.away.clone(), self.earlier.clone());
        if let Some(item) = taken {
            let alike = away.iter().filter(|(_, is_right)| *is_right == step.is("RPOP"));
            earlier.extend(alike.map(|(other, _)| (item.clone(), other.clone())));
            away.insert((item.clone(), step.is("RPOP")));
        }
        let next = SmallKey { value, away, earlier };
        (!step.is_done() || reply == words_of(step.got)).then_some(next)
    }

    /// An item that a pop in doubt has taken may return at any time, or never. It may go behind the earlier ones at its end.
    fn by_itself(&self) -> Vec<SmallKey> {
        let returned = self.away.iter().flat_map(|returning @ (item, is_right)| {
            let is_ahead = |it: &&String| self.earlier.contains(&(item.clone(), (*it).clone()));
            let behind = match is_right {
                true => self.value.iter().rev().take_while(is_ahead).count(),
                false => self.value.iter().take_while(is_ahead).count(),
            };
            BTreeSet::from([0, behind]).into_iter().map(move |depth| {
                let mut next = self.clone();
                next.away.remove(returning);
                next.earlier.retain(|(late, _)| late != item);
                let index = if *is_right { next.value.len() - depth } else { depth };
                next.value.insert(index, item.clone());
                next
            })
        });
        returned.collect()
    }
}
