//! The model of a stream, and what each way of reading it shows.

use std::collections::BTreeMap;
use std::rc::Rc;

use crate::Answer;
use crate::group::{Group, Messages};

/// A millisecond and a sequence number.
pub type Id = (u64, u64);

pub fn parse_id(text: &str) -> Option<Id> {
    let (millis, sequence) = text.split_once('-')?;
    Some((millis.parse().ok()?, sequence.parse().ok()?))
}

pub(crate) fn show_id((millis, sequence): Id) -> Answer {
    Answer::Text(format!("{millis}-{sequence}"))
}

/// It is cheap to copy, since every version is kept.
#[derive(Clone, Default)]
pub struct Stream {
    /// Each entry as it is in a reply.
    entries: Vec<(Id, Rc<Answer>)>,
    last: Id,
    pub(crate) groups: BTreeMap<String, Group>,
    pub(crate) messages: Messages,
}

impl Stream {
    /// Adds an entry that is said to have got the id `alleged`. The model has no clock, so it believes
    /// the millisecond, unless that is below the last entry's.
    pub(crate) fn add(&mut self, alleged: Option<Id>, field: &str, value: &str) -> Answer {
        self.last = (self.last.0, self.last.1 + 1).max((alleged.unwrap_or_default().0, 0));
        let id = show_id(self.last);
        let fields = Answer::List([field, value].map(|it| Answer::Text(it.into())).into());
        self.entries.push((self.last, Rc::new(Answer::List(vec![id.clone(), fields]))));
        id
    }

    /// Returns how many entries went, as does [`Stream::delete`].
    pub(crate) fn trim(&mut self, length: usize) -> usize {
        self.entries.drain(..self.entries.len().saturating_sub(length)).count()
    }

    pub(crate) fn delete(&mut self, ids: &[Id]) -> usize {
        self.entries.extract_if(.., |(id, _)| ids.contains(id)).count()
    }

    pub(crate) fn entries(&self) -> impl ExactSizeIterator<Item = &Answer> {
        self.entries.iter().map(|(_, entry)| &**entry)
    }

    pub(crate) fn entry(&self, id: Id) -> Option<&Answer> {
        self.entries.binary_search_by_key(&id, |it| it.0).ok().map(|index| &*self.entries[index].1)
    }

    pub(crate) fn entries_after(&self, after: Id) -> impl Iterator<Item = (Id, &Answer)> + use<'_> {
        self.entries
            .iter()
            .skip_while(move |(id, _)| *id <= after)
            .map(|(id, entry)| (*id, &**entry))
    }

    pub fn has_entry_after(&self, after: Id) -> bool {
        self.entries.last().is_some_and(|(id, _)| *id > after)
    }

    pub fn last_id(&self) -> Id {
        self.last
    }

    pub fn has(&self, part: &Part) -> bool {
        let (start, found) = match *part {
            Part::Length(length) => return length == self.entries.len() as i64,
            Part::Misshapen => return false,
            Part::After(Some(after), found) => {
                (self.entries.partition_point(|(id, _)| *id <= after), found)
            }
            Part::After(None, found) => (self.entries.len().saturating_sub(found.len()), found),
        };
        self.entries.len() - start == found.len() && self.entries().skip(start).eq(found)
    }
}

/// What a read that does not show all of a stream has found.
pub enum Part<'a> {
    Length(i64),
    /// All the entries after an id, or after a `$`, which may stand for any id here.
    After(Option<Id>, &'a [Answer]),
    Misshapen,
}

impl<'a> Part<'a> {
    /// `None` unless the command is an `XLEN`, or an `XREAD` of one key.
    pub fn of(command: &str, answer: &'a Answer) -> Option<Part<'a>> {
        let words = Vec::from_iter(command.split(' '));
        Some(match (&words[..], answer, answer.items()) {
            (["XLEN", _], &Answer::Number(length), _) => Part::Length(length),
            (["XREAD", .., after], Answer::Nil, _) => Part::After(parse_id(after), &[]),
            (["XREAD", .., key, after], _, [stream]) => match stream.items() {
                [Answer::Text(name), Answer::List(found)] if name == key && !found.is_empty() => {
                    Part::After(parse_id(after), found)
                }
                _ => Part::Misshapen,
            },
            (["XLEN" | "XREAD", ..], ..) => Part::Misshapen,
            _ => return None,
        })
    }
}
