//! Strings in several shards, under requests that each name two or more. Whatever its answer, a request changes all
//! its keys at one time or none.

use std::collections::BTreeMap;

use history::NO_SUCH_KEY;

use super::Promise;
use super::search::{Model, has_order};
use super::stories::{Findings, Step};
use crate::record::Answer;

const VERBS: [&str; 5] = ["MULTI", "MGET", "DEL", "MSET", "RENAME"];

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Strings(BTreeMap<String, String>);

impl Strings {
    fn run(&mut self, words: &[String]) -> Answer {
        match (&words[0][..], &words[1..]) {
            ("MULTI", [body @ .., _exec]) => {
                let commands = body.chunk_by(|_, next| next != "MGET" && next != "MSET");
                return Answer::List(commands.map(|it| self.run(it)).collect());
            }
            ("MGET", keys) => {
                let value = |key| self.0.get(key).cloned().map_or(Answer::Nil, Answer::Text);
                return Answer::List(keys.iter().map(value).collect());
            }
            ("DEL", keys) => {
                return Answer::Number(
                    keys.iter().filter_map(|it| self.0.remove(it)).count() as i64
                );
            }
            ("MSET", pairs) => {
                self.0.extend(pairs.chunks_exact(2).map(|it| (it[0].clone(), it[1].clone())));
            }
            ("RENAME", [from, to]) => match self.0.remove(from) {
                Some(value) => _ = self.0.insert(to.clone(), value),
                None => return Answer::Error(NO_SUCH_KEY.into()),
            },
            _ => {}
        }
        Answer::Text("OK".into())
    }
}

impl Model for Strings {
    fn after(&self, step: &Step) -> Option<Strings> {
        let mut next = self.clone();
        (next.run(&step.words) == *step.got || !step.is_done()).then_some(next)
    }
}

/// Each transaction follows a `WATCH` and an `MGET` of the watched keys, and begins with the same `MGET`.
pub(super) fn judge(steps: &[Step], found: &mut Findings) {
    let may_have_run = |it: &&Step| {
        VERBS.iter().any(|verb| it.is(verb)) && !it.is_refused() && *it.got != Answer::Nil
    };
    let searched = Vec::from_iter(steps.iter().filter(may_have_run));
    if let Some(has_order) = has_order::<Strings>(&searched) {
        found.test(!has_order, Promise::Atomic, "no order of whole requests gives Redis's replies");
    }
    for (read, exec) in steps.iter().zip(steps.iter().skip(1)).filter(|it| it.1.is("MULTI")) {
        if let Some(seen) = exec.got.items().first() {
            found.test(
                seen != read.got,
                Promise::Atomic,
                "EXEC ran though a watched key had changed",
            );
        }
    }
}
