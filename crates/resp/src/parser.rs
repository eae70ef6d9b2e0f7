//! The request parser.
//!
//! A request is a flat array of bulk strings, or one inline line. The parser remembers how far it
//! has read, so a request that arrives a byte at a time still costs linear time, and it allocates
//! only for bytes that have arrived, never for a length that the client merely announces.
//!
//! A well-formed request that is too large gets an error at once. The rest of it is then skipped as
//! it arrives, so the connection can go on.

use crate::{ProtocolError, inline, parse_integer};
use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;
use std::ops::Range;

/// A command's name and arguments. Never empty.
pub type Args = SmallVec<[Bytes; 4]>;

/// What one request may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub max_args: usize,
    pub max_bulk_bytes: usize,
    pub max_request_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits { max_args: 1 << 20, max_bulk_bytes: 16 << 20, max_request_bytes: 32 << 20 }
    }
}

const INLINE_BYTES_MAX: usize = 64 << 10;
/// A marker, a sign, 19 digits and a line ending.
const HEADER_BYTES_MAX: usize = 23;
/// Redis takes a longer bulk string for garbage, and so do we.
const PLAUSIBLE_BULK_BYTES: usize = 512 << 20;
/// So many stand-ins give any command that is too large its least number of arguments.
const SKIPPED_WORDS_MAX: usize = 16;

/// One connection's place in its stream of requests.
#[derive(Debug, Default)]
pub struct Parser {
    /// How much of the unfinished request has been examined.
    position: usize,
    /// Arguments still to come. Zero between requests.
    missing: usize,
    spans: SmallVec<[Range<usize>; 4]>,
    /// While a request is being skipped, the bytes that remain of its current argument.
    skipping: Option<usize>,
}

impl Parser {
    /// Takes one whole request off the front of `input`, or returns `None` and leaves the
    /// unfinished one there. Between calls the caller may only append to `input`.
    pub fn parse(
        &mut self,
        input: &mut BytesMut,
        limits: Limits,
    ) -> Result<Option<Args>, ProtocolError> {
        if self.skipping.is_some() && !self.skip(input)? {
            return Ok(None);
        }
        loop {
            let request = match input.first() {
                None => None,
                Some(b'*') => self.parse_array(input, limits)?,
                Some(_) => self.parse_inline(input, limits)?,
            };
            // Redis skips empty requests without a reply.
            if !request.as_ref().is_some_and(Args::is_empty) {
                return Ok(request);
            }
        }
    }

    /// Whether the input begins inside a request that is being skipped.
    pub fn is_skipping(&self) -> bool {
        self.skipping.is_some()
    }

    /// The memory that it holds for the unfinished request, beside the input itself.
    pub fn index_bytes(&self) -> usize {
        self.spans.len() * size_of::<Range<usize>>()
    }

    fn parse_array(
        &mut self,
        input: &mut BytesMut,
        limits: Limits,
    ) -> Result<Option<Args>, ProtocolError> {
        if self.position == 0 {
            const INVALID: &str = "invalid multibulk length";
            let Some((count, used)) = header(input, INVALID)? else { return Ok(None) };
            self.missing = usize::try_from(count).unwrap_or(0);
            if self.missing > limits.max_args {
                return Err(ProtocolError::new(INVALID));
            }
            self.position = used;
        }
        while self.missing > 0 {
            let Some(span) = bulk_header(input, self.position)? else { return Ok(None) };
            if span.len() > limits.max_bulk_bytes || span.end + 2 > limits.max_request_bytes {
                return Err(self.refuse(input, span.len(), limits));
            }
            match input.get(span.end..span.end + 2) {
                None => return Ok(None),
                Some(b"\r\n") => {}
                Some(_) => return Err(ProtocolError::new("bulk string is longer than its length")),
            }
            self.position = span.end + 2;
            self.missing -= 1;
            self.spans.push(span);
        }
        let mut request = input.split_to(std::mem::take(&mut self.position)).freeze();
        let last = self.spans.pop();
        let mut args = Args::with_capacity(self.spans.len() + 1);
        self.spans.iter().for_each(|span| args.push(request.slice(span.clone())));
        self.spans.clear();
        // The last argument inherits the request's reference, which saves two atomic operations.
        if let Some(span) = last {
            request.truncate(span.end);
            request.advance(span.start);
            args.push(request);
        }
        if self.spans.spilled() {
            self.spans = SmallVec::new();
        }
        Ok(Some(args))
    }

    /// Takes what has been examined of a request that is too large, and starts to skip the rest.
    #[cold]
    fn refuse(&mut self, input: &mut BytesMut, length: usize, limits: Limits) -> ProtocolError {
        let examined = input.split_to(std::mem::take(&mut self.position)).freeze();
        let read = std::mem::take(&mut self.spans).into_iter().map(|span| examined.slice(span));
        let skipped = std::iter::repeat_n(Bytes::new(), self.missing.min(SKIPPED_WORDS_MAX));
        self.skipping = Some(0);
        let reason = if length > limits.max_bulk_bytes {
            format!("an argument of {length} bytes is over the limit of {}", limits.max_bulk_bytes)
        } else {
            format!("the request is over the limit of {} bytes", limits.max_request_bytes)
        };
        ProtocolError::TooLarge { reason, words: read.chain(skipped).collect() }
    }

    /// Returns whether the whole request has now been skipped.
    #[cold]
    fn skip(&mut self, input: &mut BytesMut) -> Result<bool, ProtocolError> {
        while let Some(remaining) = &mut self.skipping {
            let present = input.len().min(*remaining);
            input.advance(present);
            *remaining -= present;
            if *remaining > 0 {
                return Ok(false);
            } else if self.missing == 0 {
                self.skipping = None;
            } else {
                let Some(span) = bulk_header(input, 0)? else { return Ok(false) };
                *remaining = span.end + 2;
                self.missing -= 1;
            }
        }
        Ok(true)
    }

    fn parse_inline(
        &mut self,
        input: &mut BytesMut,
        limits: Limits,
    ) -> Result<Option<Args>, ProtocolError> {
        let end = memchr::memchr(b'\n', &input[self.position..]).map(|at| self.position + at);
        if end.unwrap_or(input.len()) > INLINE_BYTES_MAX.min(limits.max_request_bytes) {
            return Err(ProtocolError::new("too big inline request"));
        }
        let Some(end) = end else {
            self.position = input.len();
            return Ok(None);
        };
        let args = inline::split(&input[..end])
            .ok_or_else(|| ProtocolError::new("unbalanced quotes in request"))?;
        if args.len() > limits.max_args || args.iter().any(|a| a.len() > limits.max_bulk_bytes) {
            return Err(ProtocolError::new("too big inline request"));
        }
        input.advance(end + 1);
        self.position = 0;
        Ok(Some(args))
    }
}

/// Where a request's words are, for a caller that only looks at it. It ends early wherever a [`Parser`] is needed.
pub struct Words<'a> {
    input: &'a [u8],
    position: usize,
    missing: usize,
}

impl<'a> Words<'a> {
    /// For the request that begins at `start`, if that is an array.
    #[inline]
    pub fn at(input: &'a [u8], start: usize) -> Option<Words<'a>> {
        let line = input.get(start..).filter(|it| it.starts_with(b"*"))?;
        let (count, used) = header(line, "").ok()??;
        Some(Words { input, position: start + used, missing: count.try_into().ok()? })
    }

    /// How many words are still to come.
    #[inline]
    pub fn missing(&self) -> usize {
        self.missing
    }

    /// Where the request ends, if it is whole.
    #[inline]
    pub fn end(mut self) -> Option<usize> {
        self.by_ref().for_each(drop);
        (self.missing == 0).then_some(self.position)
    }
}

impl Iterator for Words<'_> {
    type Item = Range<usize>;

    #[inline]
    fn next(&mut self) -> Option<Range<usize>> {
        let missing = self.missing.checked_sub(1)?;
        let span = bulk_header(self.input, self.position).ok()??;
        self.input.get(span.end..span.end + 2).filter(|it| it == b"\r\n")?;
        (self.position, self.missing) = (span.end + 2, missing);
        Some(span)
    }
}

/// Where the body of the bulk string that starts at `at` will be, once its header has arrived.
#[inline(always)]
fn bulk_header(input: &[u8], at: usize) -> Result<Option<Range<usize>>, ProtocolError> {
    const INVALID: &str = "invalid bulk length";
    match input.get(at) {
        None => return Ok(None),
        Some(b'$') => {}
        Some(&other) => {
            return Err(ProtocolError::new(format!("expected '$', got '{}'", char::from(other))));
        }
    }
    let Some((length, used)) = header(&input[at..], INVALID)? else { return Ok(None) };
    let length = usize::try_from(length).ok().filter(|length| *length <= PLAUSIBLE_BULK_BYTES);
    let start = at + used;
    Ok(Some(start..start + length.ok_or_else(|| ProtocolError::new(INVALID))?))
}

/// Reads a line such as `$12`, and returns its number and its size.
#[inline(always)]
fn header(input: &[u8], invalid: &'static str) -> Result<Option<(i64, usize)>, ProtocolError> {
    match *input {
        [_, digit @ b'0'..=b'9', b'\r', b'\n', ..] => Ok(Some(((digit - b'0').into(), 4))),
        [_, tens @ b'1'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', ..] => {
            Ok(Some((((tens - b'0') * 10 + (ones - b'0')).into(), 5)))
        }
        _ => long_header(input, invalid),
    }
}

fn long_header(input: &[u8], invalid: &'static str) -> Result<Option<(i64, usize)>, ProtocolError> {
    match input.iter().take(HEADER_BYTES_MAX).position(|byte| *byte == b'\n') {
        None if input.len() < HEADER_BYTES_MAX => Ok(None),
        Some(end)
            if let [_, digits @ .., b'\r'] = &input[..end]
                && let Some(number) = parse_integer(digits) =>
        {
            Ok(Some((number, end + 1)))
        }
        _ => Err(ProtocolError::new(invalid)),
    }
}
