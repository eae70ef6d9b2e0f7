//! Makes a read's long reply: as a value, or straight in its client's output.
//!
//! The second way saves an allocation for each string, and is priced like the first. The command then returns nil.

use resp::{Reply, Shape, Sink};

use crate::meter::{Excess, Meter};
use crate::value::{Blob, Score};

pub(crate) struct Composer<'a> {
    meter: &'a Meter,
    shape: Shape,
    sink: Option<&'a mut Sink>,
    /// The parts so far, if there is no sink.
    parts: Vec<Reply>,
    missing: usize,
}

impl<'a> Composer<'a> {
    /// Exactly so many items or pairs must follow, unless the meter stops the command.
    #[inline]
    pub fn new(
        shape: Shape,
        count: usize,
        mut sink: Option<&'a mut Sink>,
        meter: &'a Meter,
    ) -> Self {
        let (missing, mut parts) = (shape.parts(count), Vec::new());
        match &mut sink {
            Some(sink) => sink.begin(shape, count),
            None => parts.reserve_exact(missing.min(1024)),
        }
        Composer { meter, shape, sink, parts, missing }
    }

    /// Adds a part that has so many bytes.
    #[inline(always)]
    fn add(&mut self, bytes: usize, write: impl FnOnce(&mut Sink), make: impl FnOnce() -> Reply) {
        self.missing = self.missing.wrapping_sub(1);
        match &mut self.sink {
            Some(sink) => {
                if self.meter.charge_as(Excess::Reply, self.meter.sending(bytes)) {
                    write(sink);
                }
            }
            None => self.parts.push(make()),
        }
    }

    #[inline]
    pub fn nil(&mut self) {
        self.add(0, Sink::nil, || Reply::Nil);
    }

    /// Adds a string whose copy has been paid for.
    #[inline]
    pub fn string(&mut self, string: &[u8]) {
        self.blob(Blob::Packed(string));
    }

    #[inline]
    pub fn blob(&mut self, blob: Blob) {
        self.add(blob.as_slice().len(), |sink| sink.bulk(blob.as_slice()), || blob.to_reply());
    }

    #[inline]
    pub fn blob_or_nil(&mut self, blob: Option<Blob>) {
        if let Some(blob) = blob { self.blob(blob) } else { self.nil() }
    }

    /// Pays for a copy of a member's name, and adds it. In [`Shape::Pairs`] it begins the next.
    #[inline]
    pub fn member(&mut self, name: &[u8]) {
        if let (Shape::Pairs, Some(sink)) = (self.shape, &mut self.sink) {
            sink.begin_pair();
        }
        if self.meter.charge_copy(name.len()) { self.string(name) } else { self.nil() }
    }

    /// Pays for a score's text, and adds it.
    #[inline]
    pub fn score(&mut self, score: Score) {
        if !self.meter.charge_as(Excess::Reply, score.text_cost(self.meter.prices())) {
            return self.nil();
        }
        score.with_text(|text| {
            let make = || Reply::Double(bytes::Bytes::copy_from_slice(text));
            self.add(text.len(), |sink| sink.double(text), make);
        });
    }

    /// Adds an array of so many items.
    #[inline]
    pub fn array(&mut self, count: usize, fill: impl FnOnce(&mut Composer)) {
        let mut inner = Composer::new(Shape::Array, count, self.sink.as_deref_mut(), self.meter);
        fill(&mut inner);
        let array = inner.finish();
        self.add(0, |_| {}, || array);
    }

    #[inline]
    pub fn finish(self) -> Reply {
        if self.sink.is_some() {
            assert!(
                self.missing == 0 || self.meter.check().is_err(),
                "a reply has lied about its length"
            );
            return Reply::Nil;
        }
        let paired = |parts: Vec<Reply>| {
            let mut parts = parts.into_iter();
            Vec::from_iter((0..parts.len() / 2).filter_map(|_| parts.next().zip(parts.next())))
        };
        match self.shape {
            Shape::Array => Reply::Array(self.parts),
            Shape::Set => Reply::Set(self.parts),
            Shape::Map => Reply::Map(paired(self.parts)),
            Shape::Pairs => Reply::Pairs(paired(self.parts)),
        }
    }
}
