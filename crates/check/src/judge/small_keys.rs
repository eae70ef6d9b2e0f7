//! A search of all the orders of one key's commands, which are few but of many kinds.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::stories::Step;
use crate::record::Answer;

/// A list's items, or a string as a list of one.
type Value = Vec<String>;
/// A bit for each step that has its place in the order.
type Placed = u128;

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
struct State {
    value: Value,
    away: BTreeSet<(String, bool)>,
}

/// Whether some order that keeps real time gives every reply. `None` if there are too many steps.
pub(super) fn has_order(steps: &[&Step]) -> Option<bool> {
    let is_few = steps.len() <= Placed::BITS as usize;
    is_few.then(|| search(steps, 0, State::default(), &mut FxHashSet::default()))
}

/// A step in doubt may come at any time after it was sent, or never. So may the return of an item that it has popped.
fn search(
    steps: &[&Step],
    placed: Placed,
    state: State,
    tried: &mut FxHashSet<(Placed, State)>,
) -> bool {
    let open = steps.iter().enumerate().filter(|(index, _)| placed & 1 << index == 0);
    let answers = open.clone().filter(|(_, step)| step.is_done()).map(|(_, step)| step.answered);
    let Some(deadline) = answers.min() else { return true };
    if !tried.insert((placed, state.clone())) {
        return false;
    }
    let mut has_tried_flush = false;
    let has_next_step = open.filter(|(_, step)| step.sent <= deadline).any(|(index, step)| {
        // Of the flushes in doubt that may come now, one is as good as another.
        if step.is("FLUSHALL") && !step.is_done() && std::mem::replace(&mut has_tried_flush, true) {
            return false;
        }
        let (value, reply) =
            apply(&state.value, &step.words).expect("only known steps are searched");
        let taken = reply.last().filter(|_| !step.is_done() && step.words[0].ends_with("POP"));
        let mut away = state.away.clone();
        away.extend(taken.map(|item| (item.clone(), step.is("RPOP"))));
        (!step.is_done() || reply == words_of(step.got))
            && search(steps, placed | 1 << index, State { value, away }, tried)
    });
    has_next_step
        || state.away.iter().any(|returning @ (item, is_right)| {
            let mut next = state.clone();
            next.away.remove(returning);
            next.value.insert(if *is_right { next.value.len() } else { 0 }, item.clone());
            search(steps, placed, next, tried)
        })
}
