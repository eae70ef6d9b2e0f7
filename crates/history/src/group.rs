//! The model of a stream's consumer groups, and of what it remembers of `XADD IDMP`.
//!
//! It has no clock. So it believes which pending entries were idle for long enough, how long they were,
//! and that a message was forgotten once the stream's ids show that its time is up.

use std::collections::{BTreeMap, VecDeque};

use crate::Answer;
use crate::stream::{Id, Stream, parse_id, show_id};

const MESSAGES_KEPT: usize = 100;
const MESSAGE_MILLIS: u64 = 100_000;

#[derive(Clone, Default)]
pub(crate) struct Group {
    last: Id,
    pending: BTreeMap<Id, Pending>,
}

#[derive(Clone)]
struct Pending {
    owner: Option<String>,
    deliveries: i64,
}

/// The messages of the one producer, with their entries.
#[derive(Clone, Default)]
pub(crate) struct Messages(VecDeque<(String, Id)>);

impl Messages {
    pub(crate) fn first_copy(&self, message: &str, alleged: Option<Id>) -> Option<Id> {
        let (_, id) = self.0.iter().find(|(it, _)| it == message)?;
        alleged.is_none_or(|new| new.0 < id.0 + MESSAGE_MILLIS).then_some(*id)
    }

    pub(crate) fn remember(&mut self, message: &str, id: Id) {
        self.0.retain(|(it, _)| it != message);
        self.0.push_back((message.into(), id));
        self.0.drain(..self.0.len().saturating_sub(MESSAGES_KEPT));
    }
}

fn number_after(words: &[&str], option: &str) -> Option<i64> {
    words.windows(2).rfind(|it| it[0] == option)?[1].parse().ok()
}

/// The idle time in a row of `XPENDING` or in a claimed entry.
fn idle_in(row: Option<&Answer>) -> i64 {
    match row.and_then(|it| it.items().get(2)) {
        Some(Answer::Number(idle)) => *idle,
        _ => 0,
    }
}

impl Stream {
    /// Whether a read of this group would find an entry that nobody has been given.
    pub fn has_news_for(&self, group: &str) -> bool {
        self.groups.get(group).is_some_and(|it| self.has_entry_after(it.last))
    }

    /// `None` if it has no such group.
    pub(crate) fn run_in_group(
        &mut self,
        words: &[&str],
        alleged: Option<&Answer>,
    ) -> Option<Answer> {
        // A group's name comes second in each of these.
        let mut group = self.groups.remove(words[2])?;
        let ids = words.iter().filter_map(|word| parse_id(word));
        let answer = match words[0] {
            "XREADGROUP" => self.consume(&mut group, words, alleged),
            "XACK" => Answer::Number(ids.filter_map(|id| group.pending.remove(&id)).count() as i64),
            "XACKDEL" => {
                let finish =
                    |id| group.pending.remove(&id).map(|_| self.delete(&[id])).map_or(-1, |_| 1);
                Answer::List(ids.map(finish).map(Answer::Number).collect())
            }
            "XNACK" => {
                let hand_back = |id| group.pending.get_mut(&id).map(|it| it.owner = None);
                Answer::Number(ids.filter_map(hand_back).count() as i64)
            }
            _ => group.list(alleged),
        };
        self.groups.insert(words[2].into(), group);
        Some(answer)
    }

    fn consume(&self, group: &mut Group, words: &[&str], alleged: Option<&Answer>) -> Answer {
        let (owner, key) = (Some(words[3].to_owned()), words[words.len() - 2]);
        let (count, least_idle) =
            (number_after(words, "COUNT").unwrap_or(i64::MAX), number_after(words, "CLAIM"));
        let shown = |entry: &Answer, numbers: [i64; 2]| {
            let numbers = least_idle.into_iter().flat_map(|_| numbers.map(Answer::Number));
            Answer::List(entry.items().iter().cloned().chain(numbers).collect())
        };
        let mut found = Vec::new();
        let said = alleged
            .and_then(|it| it.items().first()?.items().get(1))
            .map_or(&[][..], Answer::items);
        let mut claimable = group.pending.clone();
        claimable.retain(|id, _| least_idle.is_some() && self.entry(*id).is_some());
        for row in said.iter().take(count as usize) {
            let id =
                row.items().first().and_then(|id| parse_id(&id.to_string())).unwrap_or_default();
            let (Some(was), Some(entry)) = (claimable.remove(&id), self.entry(id)) else { break };
            found.push(shown(
                entry,
                [idle_in(Some(row)).max(least_idle.unwrap_or(0)), was.deliveries],
            ));
            group
                .pending
                .insert(id, Pending { owner: owner.clone(), deliveries: was.deliveries + 1 });
        }
        let room = count as usize - found.len();
        if room > 0 && claimable.values().any(|it| it.owner.is_none() || least_idle == Some(0)) {
            return Answer::Text("a claim of an entry that is free".into());
        }
        for (id, entry) in self.entries_after(group.last).take(room) {
            found.push(shown(entry, [0, 0]));
            group.last = id;
            group.pending.insert(id, Pending { owner: owner.clone(), deliveries: 1 });
        }
        if found.is_empty() {
            return Answer::Nil;
        }
        Answer::List(vec![Answer::List(vec![Answer::Text(key.into()), Answer::List(found)])])
    }
}

impl Group {
    fn list(&self, alleged: Option<&Answer>) -> Answer {
        let mut said = alleged.map_or(&[][..], Answer::items).iter();
        let row = |(id, it): (&Id, &Pending)| {
            let idle = idle_in(said.next()).max(0);
            let numbers =
                [it.owner.as_ref().map_or(-1, |_| idle), it.deliveries].map(Answer::Number);
            let names = [show_id(*id), Answer::Text(it.owner.clone().unwrap_or_default())];
            Answer::List(names.into_iter().chain(numbers).collect())
        };
        Answer::List(self.pending.iter().map(row).collect())
    }
}
