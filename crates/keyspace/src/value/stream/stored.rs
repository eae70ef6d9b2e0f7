//! How a stream is measured, saved and sent.

use xxhash_rust::xxh3::xxh3_64_with_seed as mix;

use super::{Stream, StreamMarks};
use crate::chunks::edits::{self, KEEP, MISFIT, PUSH};
use crate::chunks::{
    ChunkError, Pieces, pieces, put_numbers, put_string, take_number, take_string,
};
use crate::collections::List;
use crate::listing::Contents;
use crate::value::{Builder, Decoded, Entry, Label, Type};

/// Its count is preceded by five numbers, its marks. Its notes follow its entries.
const TAG: u8 = 7;

fn take_marks(input: &mut &[u8]) -> Result<StreamMarks, ChunkError> {
    let mut numbers = [0; 5];
    for number in &mut numbers {
        *number = take_number(input)?;
    }
    Ok(StreamMarks::from_numbers(numbers))
}

impl<'a> Type<'a> for &'a Stream {
    fn weight(self) -> usize {
        96 + self.items.size() + self.groups_weight + self.producers.weight()
    }

    fn allocations(self) -> usize {
        self.items.allocations() + (self.groups_weight + self.producers.weight()) / 512
    }

    #[inline]
    fn is_hollow(self) -> bool {
        false
    }

    fn digest(self) -> u64 {
        let start = mix(self.marks.to_numbers().map(u64::to_le_bytes).as_flattened(), 7);
        let entries = self.items.unmetered().fold(start, |digest, item| mix(item, digest));
        self.notes().fold(entries, |digest, note| mix(&note, digest))
    }

    fn export(self) -> Contents<'a> {
        let groups = (self.group_count(), Box::new(self.groups()) as _);
        Contents::Stream((self.len(), Box::new(self.unmetered())), self.marks, groups)
    }

    fn tag(self) -> u8 {
        TAG
    }

    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a> {
        put_numbers(&self.marks.to_numbers(), out);
        put_numbers(&[(self.len() + self.note_count()) as u64], out);
        let mut items = pieces(self.items.unmetered(), put_string);
        let mut notes = pieces(self.notes(), |note, out| put_string(&note, out));
        Box::new(move |out| items(out) || notes(out))
    }

    fn decode(tag: u8, _: Label, input: &mut &[u8]) -> Result<Option<Decoded>, ChunkError> {
        let marks = (tag == TAG).then(|| take_marks(input)).transpose()?;
        Ok(marks.and_then(|marks| Decoded::begun(Stream { marks, ..Stream::default() })))
    }

    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
        put_numbers(&self.marks.to_numbers(), out);
        edits::put_splices(&self.items, &earlier.items, self.notes_since(earlier), out)
    }

    fn decode_edits(self, input: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        let stream = self.without_entries(take_marks(input)?);
        Ok(Box::new(Spliced { stream, earlier: self.items.clone() }))
    }
}

impl Builder for Stream {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        let is_sound = self.restore(take_string(input)?);
        is_sound.then_some(()).ok_or(ChunkError::Damaged("a stream's entry is malformed"))
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_stream(label, *self))
    }
}

/// A stream whose entries are made anew, from pushes and from what is left of its earlier ones.
struct Spliced {
    stream: Stream,
    earlier: List,
}

impl Builder for Spliced {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        let fits = match edits::take(input)? {
            (item, PUSH) => self.stream.restore(item),
            (_, KEEP) => {
                let len = edits::skip(&mut self.earlier, input)?;
                self.stream.restore_from(&mut self.earlier, len)
            }
            _ => false,
        };
        fits.then_some(()).ok_or(MISFIT)
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_stream(label, self.stream))
    }
}
