//! Many plain reads of one connection, which go to their shard as one.
//!
//! The op is a command that no client can send and no log holds, with the requests as their client wrote them. The reply is
//! a bulk string with the replies to the first so many, each behind its length. A replica that does not know it gives an error.

use bytes::Bytes;
use resp::{Args, Words};

use crate::Op;

const NAME: &[u8] = b"wb.bunch";

pub fn op(requests: Vec<u8>) -> Op {
    Op::Command(Args::from_iter([Bytes::from_static(NAME), requests.into()]))
}

/// The reads in an op, if it is a bunch.
#[inline]
pub fn reads(op: &Op) -> Option<impl Iterator<Item = Op>> {
    let Op::Command(args) = op else { return None };
    let (text, mut start) = (args.get(1).filter(|_| args[0] == NAME)?, 0);
    Some(std::iter::from_fn(move || {
        let mut words = Words::at(text, start)?;
        let args = Args::from_iter(words.by_ref().map(|word| text.slice(word)));
        start = words.end().filter(|_| !args.is_empty())?;
        Some(Op::Command(args))
    }))
}

/// Adds the reply that `write` appends, unless that fails.
#[inline]
pub fn push_reply<T, E>(
    out: &mut Vec<u8>,
    write: impl FnOnce(&mut Vec<u8>) -> Result<T, E>,
) -> Result<T, E> {
    out.extend_from_slice(&[0; 4]);
    let start = out.len();
    let result = write(out);
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_le_bytes());
    result.inspect_err(|_| out.truncate(start - 4))
}

/// The replies in the encoded reply to a bunch.
pub fn replies(whole: &[u8]) -> impl Iterator<Item = &[u8]> {
    let body = whole.strip_prefix(b"$").and_then(|it| it.splitn(2, |&byte| byte == b'\n').nth(1));
    let mut rest = body.unwrap_or_default();
    std::iter::from_fn(move || {
        let length = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
        rest.split_off(..length as usize)
    })
}
