//! How a stream is measured, saved and sent.

use xxhash_rust::xxh3::xxh3_64_with_seed as mix;

use super::{Skew, Stream, StreamMarks};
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

impl Stream {
    /// For another system's format, which has dates.
    pub(crate) fn dated(&self, skew: Skew) -> Contents<'_> {
        let groups = (self.group_count(), Box::new(self.groups()) as _);
        Contents::Stream((self.len(), Box::new(self.unmetered())), self.marks, groups, skew)
    }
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
        self.dated(Skew::default())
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
        let stream = marks.map(|marks| Stream { marks, ..Stream::default() });
        Ok(stream.and_then(|stream| Decoded::begun(Arriving { stream, earlier: None, shift: 0 })))
    }

    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
        put_numbers(&self.marks.to_numbers(), out);
        edits::put_splices(&self.items, &earlier.items, self.notes_since(earlier), out)
    }

    fn decode_edits(self, input: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        let stream = Stream { tie: None, ..self.without_entries(take_marks(input)?) };
        Ok(Box::new(Arriving { stream, earlier: Some(self.items.clone()), shift: 0 }))
    }
}

/// A stream that is being read.
struct Arriving {
    stream: Stream,
    /// What is left of its earlier entries, if it comes as edits of those.
    earlier: Option<List>,
    shift: i64,
}

impl Builder for Arriving {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        let Some(earlier) = &mut self.earlier else {
            let is_sound = self.stream.restore(take_string(input)?);
            return is_sound
                .then_some(())
                .ok_or(ChunkError::Damaged("a stream's entry is malformed"));
        };
        let fits = match edits::take(input)? {
            (item, PUSH) => self.stream.restore(item),
            (_, KEEP) => {
                let len = edits::skip(earlier, input)?;
                self.stream.restore_from(earlier, len)
            }
            _ => false,
        };
        fits.then_some(()).ok_or(MISFIT)
    }

    fn shift_expiries(&mut self, millis: i64) {
        self.shift = millis;
    }

    fn finish(mut self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        self.stream.shift_tie(self.shift);
        Ok(Entry::of_stream(label, self.stream))
    }
}
