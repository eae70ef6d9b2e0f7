//! A stream's groups and producers as elements that follow its entries, in checkpoints, moves and digests.
//!
//! A *note* is an element with the id 0-0, which no entry can have. It sets or removes one thing, so the same
//! notes give a whole stream, and a stream's changes since an earlier state.

use super::groups::{ConsumerGroup, ConsumerTimes, Cursor, Pending};
use super::producers::{Idempotence, Sent};
use super::{ID_BYTES, Stream, StreamId};
use bytes::Bytes;
use prost::Message;
use timestamp::Calendar;

#[derive(Message)]
struct Note {
    /// The group, or for a message its producer.
    #[prost(bytes = "bytes", tag = "1")]
    name: Bytes,
    /// The consumer, or the message.
    #[prost(bytes = "bytes", optional, tag = "2")]
    member: Option<Bytes>,
    #[prost(uint64, tag = "3")]
    id_millis: u64,
    #[prost(uint64, tag = "4")]
    id_sequence: u64,
    /// Its numbers, of which each subject has its own.
    #[prost(uint64, repeated, tag = "5")]
    numbers: Vec<u64>,
    #[prost(enumeration = "Subject", tag = "6")]
    subject: i32,
    #[prost(bool, tag = "7")]
    is_gone: bool,
}

#[derive(Clone, Copy, Debug, prost::Enumeration)]
enum Subject {
    /// The id is its cursor's. Numbers: turns, and the entries read if that is known.
    Group = 0,
    /// Numbers: when it was seen, and when it was active if it has been.
    Consumer = 1,
    /// The member is its owner. Numbers: its date, its deliveries, and its turn if it has one.
    Pending = 2,
    /// Numbers: the four of [`Idempotence`].
    Idempotence = 3,
    Message = 4,
    /// Numbers: [`Stream::tie`], in two's complement. A stream's changes repeat it for as long as it is tied.
    Tie = 5,
}

fn note(
    subject: Subject,
    (name, member): (&[u8], Option<&[u8]>),
    id: StreamId,
    numbers: Option<impl IntoIterator<Item = u64>>,
) -> Vec<u8> {
    let note = Note {
        name: Bytes::copy_from_slice(name),
        member: member.map(Bytes::copy_from_slice),
        id_millis: id.millis(),
        id_sequence: id.sequence(),
        is_gone: numbers.is_none(),
        numbers: numbers.into_iter().flatten().collect(),
        subject: subject.into(),
    };
    let mut element = vec![0; ID_BYTES];
    note.encode(&mut element).expect("a vector grows");
    element
}

fn of_group(name: &[u8], group: Option<&ConsumerGroup>) -> Vec<u8> {
    let numbers = group.map(|it| [it.turns].into_iter().chain(it.cursor.entries_read));
    note(Subject::Group, (name, None), group.map_or(StreamId::MIN, |it| it.cursor.last_id), numbers)
}

fn of_consumer(group: &[u8], name: &[u8], times: Option<ConsumerTimes>) -> Vec<u8> {
    let numbers = times.map(|it| [it.seen].into_iter().chain(it.active));
    note(Subject::Consumer, (group, Some(name)), StreamId::MIN, numbers)
}

fn of_pending(group: &[u8], id: StreamId, pending: Option<&Pending>) -> Vec<u8> {
    let numbers = pending.map(|it| [it.since, it.deliveries].into_iter().chain(it.turn));
    note(Subject::Pending, (group, pending.and_then(|it| it.owner.as_deref())), id, numbers)
}

fn of_settings(Idempotence { seconds, most, added, duplicates }: Idempotence) -> Vec<u8> {
    note(Subject::Idempotence, (b"", None), StreamId::MIN, Some([seconds, most, added, duplicates]))
}

fn of_message(id: StreamId, sent: Option<&Sent>) -> Vec<u8> {
    let names = sent.map_or((&b""[..], None), |it| (&it.producer[..], Some(&it.message[..])));
    note(Subject::Message, names, id, sent.map(|_| []))
}

fn of_tie(tie: Calendar) -> Vec<u8> {
    note(Subject::Tie, (b"", None), StreamId::MIN, Some([tie.millis() as u64]))
}

impl Stream {
    /// How many [`Stream::notes`] it has.
    pub fn note_count(&self) -> usize {
        let of_groups = self.groups().map(|(_, it)| 1 + it.consumer_count() + it.pending_count());
        let has_settings = self.producers.settings != Idempotence::default();
        of_groups.sum::<usize>()
            + usize::from(has_settings)
            + self.producers.sent.len()
            + usize::from(self.tie().is_some())
    }

    /// All that it has beside its entries and marks. [`Stream::restore`] takes them.
    pub fn notes(&self) -> impl Iterator<Item = Vec<u8>> {
        let of_groups = self.groups().flat_map(|(name, group)| {
            let consumers =
                group.consumers().map(|(it, own)| of_consumer(name, it, Some(own.times)));
            let pending = group.pending_from(StreamId::MIN);
            let pending = pending.map(|(id, it)| of_pending(name, id, Some(it)));
            [of_group(name, Some(group))].into_iter().chain(consumers).chain(pending)
        });
        let settings = Some(self.producers.settings).filter(|it| *it != Idempotence::default());
        let sent = self.producers.sent.iter_from(StreamId::MIN);
        of_groups
            .chain(settings.map(of_settings))
            .chain(sent.map(|(id, it)| of_message(id, Some(it))))
            .chain(self.tie().map(of_tie))
    }

    /// The notes that make [`Stream::without_entries`] of `earlier` like this one.
    pub fn notes_since(&self, earlier: &Stream) -> Vec<Vec<u8>> {
        let (mut notes, empty) = (Vec::new(), ConsumerGroup::new(b"", Cursor::default()));
        let changes = |name: &[u8], new: &ConsumerGroup, old: &ConsumerGroup| {
            let (mut changes, mut departures) = (Vec::new(), Vec::new());
            new.consumers.compare(&old.consumers, |consumer, new, old| match new {
                None => departures.push(of_consumer(name, consumer, None)),
                Some(new) if old.is_some_and(|old| old.times == new.times) => {}
                Some(new) => changes.push(of_consumer(name, consumer, Some(new.times))),
            });
            new.pending.compare(&old.pending, |id, it| changes.push(of_pending(name, id, it)));
            // A consumer takes its pending entries with it, so they must have changed hands by then.
            changes.into_iter().chain(departures)
        };
        self.groups.compare(&earlier.groups, |name, new, old| {
            notes.push(of_group(name, new));
            notes.extend(new.into_iter().flat_map(|new| changes(name, new, old.unwrap_or(&empty))));
        });
        if self.producers.settings != earlier.producers.settings {
            notes.push(of_settings(self.producers.settings));
        }
        self.producers
            .sent
            .compare(&earlier.producers.sent, |id, it| notes.push(of_message(id, it)));
        notes.extend(self.tie().map(of_tie));
        notes
    }

    /// `None` if the note is malformed, or names a group or an owner that is not there.
    pub(super) fn restore_note(&mut self, bytes: &[u8]) -> Option<()> {
        let note = Note::decode(bytes).ok()?;
        let (name, member) = (&note.name[..], note.member.as_deref());
        let id = StreamId::new(note.id_millis, note.id_sequence);
        let numbers = (!note.is_gone).then_some(&note.numbers[..]);
        match (Subject::try_from(note.subject).ok()?, numbers) {
            (Subject::Group, None) => self.remove_group(name),
            (Subject::Group, Some(&[turns, ref read @ ..])) => {
                let cursor = Cursor { last_id: id, entries_read: read.first().copied() };
                self.add_group(name, cursor);
                self.edit_group(name, |group| (group.cursor, group.turns) = (cursor, turns))?;
            }
            (Subject::Consumer, None) => {
                self.edit_group(name, |group| member.map(|it| group.remove_consumer(it)))??;
            }
            (Subject::Consumer, Some(&[seen, ref active @ ..])) => {
                let (consumer, times) =
                    (member?, ConsumerTimes { seen, active: active.first().copied() });
                self.edit_group(name, |group| group.visit(consumer, |it| *it = times))?;
            }
            (Subject::Pending, None) => _ = self.edit_group(name, |group| group.forget(id))?,
            (Subject::Pending, Some(&[since, deliveries, ref turn @ ..])) => {
                if let Some(owner) = member {
                    self.group(name)?.consumer(owner)?;
                }
                let pending =
                    Pending { owner: None, since, deliveries, turn: turn.first().copied() };
                self.edit_group(name, |group| group.put(id, member, pending))?;
            }
            (Subject::Idempotence, Some(&[seconds, most, added, duplicates])) => {
                self.producers.settings = Idempotence { seconds, most, added, duplicates };
            }
            (Subject::Message, None) => self.producers.forget(id),
            (Subject::Message, Some([])) => self.producers.put(name, member?, id),
            (Subject::Tie, Some(&[tie])) => self.tie = Some(Calendar::from_millis(tie as i64)),
            _ => return None,
        }
        Some(())
    }
}
