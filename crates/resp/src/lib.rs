//! The Redis wire protocol, in both directions and both versions.
//!
//! A server feeds socket bytes to a [`Parser`] and writes each [`Reply`] with [`Reply::encode`].
//! A client does the reverse with [`encode_command`] and [`Reply::decode`]. This crate knows no
//! command and does no I/O.

mod decode;
mod inline;
mod parser;
mod reply;
mod sink;

pub use decode::DEPTH_MAX;
pub use parser::{Args, Limits, Parser, Words};
pub use reply::{
    Protocol, Reply, encode_bulk, encode_bulk_start, encode_command, encode_length,
    encode_push_start,
};
pub use sink::{Shape, Sink};

/// Input that is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    /// It is not valid RESP. The stream cannot be resynchronised, so the connection must end.
    #[error("Protocol error: {0}")]
    Malformed(std::borrow::Cow<'static, str>),
    /// The parser skips this request, and can go on with the next.
    #[error("Protocol error: {reason}")]
    TooLarge {
        reason: String,
        /// The words that had been read, and then empty ones for the first few that are skipped. Never empty.
        words: Vec<bytes::Bytes>,
    },
}

impl ProtocolError {
    fn new(reason: impl Into<std::borrow::Cow<'static, str>>) -> Self {
        Self::Malformed(reason.into())
    }

    pub fn reply(&self) -> Reply {
        Reply::error(format!("ERR {self}"))
    }
}

/// Reads an integer as strictly as Redis does: no `+`, spaces, leading zeros or `-0`.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    let (negative, digits) = match text {
        b"0" => return Some(0),
        [b'-', rest @ ..] => (true, rest),
        _ => (false, text),
    };
    if !matches!(digits.first(), Some(b'1'..=b'9')) || digits.len() > 19 {
        return None;
    }
    let mut magnitude = 0u64;
    for digit in digits {
        if !digit.is_ascii_digit() {
            return None;
        }
        magnitude = magnitude * 10 + u64::from(digit - b'0');
    }
    if negative { 0i64.checked_sub_unsigned(magnitude) } else { magnitude.try_into().ok() }
}
