//! Writes a reply part by part, for a command that need not make a [`Reply`](crate::Reply) of it first.

use crate::reply::write_header;
use crate::{Protocol, encode_bulk};

/// The kinds of reply that have parts. See [`Reply`](crate::Reply).
#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Array,
    Set,
    Map,
    Pairs,
}

impl Shape {
    /// How many parts so many items or pairs are.
    #[inline]
    pub fn parts(self, count: usize) -> usize {
        if matches!(self, Shape::Map | Shape::Pairs) { 2 * count } else { count }
    }
}

/// Room for one reply at the end of a buffer.
pub struct Sink {
    buffer: Vec<u8>,
    start: usize,
    is_resp3: bool,
}

impl Sink {
    /// Lets `answer` add a reply to `buffer`. It is taken back unless that succeeds.
    #[inline(always)]
    pub fn lend<T, E>(
        buffer: &mut Vec<u8>,
        protocol: Protocol,
        answer: impl FnOnce(&mut Sink) -> Result<T, E>,
    ) -> Result<T, E> {
        let (start, is_resp3) = (buffer.len(), protocol == Protocol::Resp3);
        let mut sink = Sink { buffer: std::mem::take(buffer), start, is_resp3 };
        let result = answer(&mut sink);
        if result.is_err() {
            sink.clear();
        }
        *buffer = sink.buffer;
        result
    }

    #[inline]
    pub fn clear(&mut self) {
        self.buffer.truncate(self.start);
    }

    /// So many items or pairs follow.
    #[inline]
    pub fn begin(&mut self, shape: Shape, count: usize) {
        match shape {
            _ if !self.is_resp3 => write_header(b'*', shape.parts(count), &mut self.buffer),
            Shape::Array | Shape::Pairs => write_header(b'*', count, &mut self.buffer),
            Shape::Set => write_header(b'~', count, &mut self.buffer),
            Shape::Map => write_header(b'%', count, &mut self.buffer),
        }
    }

    /// Comes before each of [`Shape::Pairs`].
    #[inline]
    pub fn begin_pair(&mut self) {
        if self.is_resp3 {
            self.buffer.extend_from_slice(b"*2\r\n");
        }
    }

    #[inline]
    pub fn bulk(&mut self, bytes: &[u8]) {
        encode_bulk(bytes, &mut self.buffer);
    }

    #[inline]
    pub fn nil(&mut self) {
        self.buffer.extend_from_slice(if self.is_resp3 { b"_\r\n" } else { b"$-1\r\n" });
    }

    #[inline]
    pub fn double(&mut self, text: &[u8]) {
        match self.is_resp3 {
            true => [b",", text, b"\r\n"].iter().for_each(|it| self.buffer.extend_from_slice(it)),
            false => self.bulk(text),
        }
    }
}
