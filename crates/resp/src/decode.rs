//! Reading replies: for clients, and for replies that were stored or forwarded.

use crate::reply::{KEYED_MARKER, PAIRS_MARKER};
use crate::{ProtocolError, Reply, parse_integer};
use bytes::Bytes;
use std::borrow::Cow;

/// How deep a reply may nest: deeper than any command's, and shallow enough for any stack.
pub const DEPTH_MAX: usize = 32;

impl Reply {
    /// Reads one reply of either version from the front of `input`, and says how many bytes it
    /// took. `None` means that it is not all there yet.
    pub fn decode(input: &[u8]) -> Result<Option<(Reply, usize)>, ProtocolError> {
        let mut reader = Reader { rest: input };
        match reader.reply(0) {
            Ok(reply) => Ok(Some((reply, input.len() - reader.rest.len()))),
            Err(Stop::Incomplete) => Ok(None),
            Err(Stop::Invalid(reason)) => Err(ProtocolError::new(reason)),
        }
    }
}

enum Stop {
    Incomplete,
    Invalid(&'static str),
}

struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    fn reply(&mut self, depth: usize) -> Result<Reply, Stop> {
        if depth > DEPTH_MAX {
            return Err(Stop::Invalid("reply nested too deeply"));
        }
        let (marker, line) = self.line()?;
        Ok(match (marker, line) {
            (b'+', b"OK") => Reply::OK,
            (b'+', _) => Reply::Simple(text(line)),
            (b'-', _) => Reply::Error(text(line)),
            (b':', _) => Reply::Integer(parse_integer(line).ok_or(Stop::Invalid("bad integer"))?),
            (b'_', b"") | (b'$', b"-1") => Reply::Nil,
            (b'*', b"-1") => Reply::NilArray,
            (b'$', _) => Reply::bulk(self.body(length(line)?)?),
            (b'!', _) => Reply::Error(text(self.body(length(line)?)?)),
            (b'=', _) => {
                let body = self.body(length(line)?)?.get(4..);
                Reply::Verbatim(Bytes::copy_from_slice(body.ok_or(Stop::Invalid("bad text"))?))
            }
            (b',', _) => Reply::Double(Bytes::copy_from_slice(line)),
            (b'(', _) => Reply::BigNumber(Bytes::copy_from_slice(line)),
            (b'#', b"t" | b"f") => Reply::Boolean(line == b"t"),
            (b'*' | b'>', _) => Reply::Array(self.items(length(line)?, depth)?),
            (b'~', _) => Reply::Set(self.items(length(line)?, depth)?),
            (b'%', _) => Reply::Map(self.pairs(length(line)?, depth)?),
            (KEYED_MARKER, _) => Reply::Keyed(self.pairs(length(line)?, depth)?),
            (PAIRS_MARKER, _) => Reply::Pairs(self.pairs(length(line)?, depth)?),
            _ => return Err(Stop::Invalid("unknown reply type")),
        })
    }

    fn items(&mut self, count: usize, depth: usize) -> Result<Vec<Reply>, Stop> {
        (0..count).map(|_| self.reply(depth + 1)).collect()
    }

    fn pairs(&mut self, count: usize, depth: usize) -> Result<Vec<(Reply, Reply)>, Stop> {
        (0..count).map(|_| Ok((self.reply(depth + 1)?, self.reply(depth + 1)?))).collect()
    }

    fn line(&mut self) -> Result<(u8, &'a [u8]), Stop> {
        let end = memchr::memchr(b'\n', self.rest).ok_or(Stop::Incomplete)?;
        let [marker, line @ .., b'\r'] = &self.rest[..end] else {
            return Err(Stop::Invalid("bad line ending"));
        };
        self.rest = &self.rest[end + 1..];
        Ok((*marker, line))
    }

    fn body(&mut self, length: usize) -> Result<&'a [u8], Stop> {
        let (body, rest) = self.rest.split_at_checked(length).ok_or(Stop::Incomplete)?;
        let (ending, rest) = rest.split_at_checked(2).ok_or(Stop::Incomplete)?;
        if ending != b"\r\n" {
            return Err(Stop::Invalid("bad bulk ending"));
        }
        self.rest = rest;
        Ok(body)
    }
}

fn length(line: &[u8]) -> Result<usize, Stop> {
    parse_integer(line).and_then(|n| n.try_into().ok()).ok_or(Stop::Invalid("bad length"))
}

fn text(line: &[u8]) -> Cow<'static, str> {
    String::from_utf8_lossy(line).into_owned().into()
}
