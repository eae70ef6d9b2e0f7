//! The consumers that wait in `XREADGROUP BLOCK`. None goes on waiting, or is told nil, while its group has an
//! entry that nobody has been given. Which of them gets it is not promised.

use std::collections::BTreeSet;

use history::model::Keys;
use replica::StepKind;

use super::model::{WriteId, answer_of};
use crate::system::history::{Answer, Ask};
use crate::system::{History, Verdict, promise};

#[derive(Default)]
pub struct Consumers {
    waiting: BTreeSet<WriteId>,
}

pub fn may_wait(ask: &Ask) -> bool {
    ask.timeout().is_some() && ask.writes().iter().any(|it| it.starts_with("XREADGROUP"))
}

fn has_news(write: WriteId, keys: &Keys, history: &History) -> bool {
    let ask = &history.calls[write].ask;
    let group = ask.writes()[0].split(' ').nth(2).expect("it names its group");
    ask.key().and_then(|key| keys.streams_of(key).last()).is_some_and(|it| it.has_news_for(group))
}

impl Consumers {
    /// Returns the read's answer, if this step gives it one.
    pub fn step(
        &mut self,
        write: WriteId,
        kind: &StepKind,
        keys: &mut Keys,
        history: &History,
    ) -> Verdict<Option<Answer>> {
        let (was_waiting, described) = (self.waiting.remove(&write), || history.describe(write));
        let is_end = !matches!(kind, StepKind::Parked(_) | StepKind::Ran(_));
        promise!("waiters", was_waiting || !is_end, "the wait of {} ended twice", described());
        Ok(match kind {
            StepKind::Ran(reply) | StepKind::Woken(reply) => {
                let command = &history.calls[write].ask.writes()[0];
                Some(keys.change_stream(write, command, answer_of(reply).as_ref()))
            }
            StepKind::TimedOut => {
                promise!(
                    "waiters",
                    !has_news(write, keys, history),
                    "nil beside an entry: {}",
                    described()
                );
                Some(Answer::Nil)
            }
            StepKind::Parked(_) => {
                self.waiting.insert(write);
                None
            }
            _ => None,
        })
    }

    /// Call it after an envelope. `is_due` leaves out the keys of other shards, and those whose waking may be put off.
    pub fn check_none_is_owed(
        &self,
        keys: &Keys,
        history: &History,
        is_due: impl Fn(&str) -> bool,
    ) -> Verdict {
        for &write in &self.waiting {
            let is_owed = history.calls[write].ask.key().is_some_and(&is_due)
                && has_news(write, keys, history);
            promise!("waiters", !is_owed, "it was not woken: {}", history.describe(write));
        }
        Ok(())
    }
}
