//! Replies as values, and how they are written.

use bytes::Bytes;
use std::borrow::Cow;

/// The version that a connection chose with `HELLO`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2,
    Resp3,
}

/// A reply, before any protocol version is chosen for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Simple(Cow<'static, str>),
    /// Starts with its code, as in `ERR syntax error`.
    Error(Cow<'static, str>),
    Integer(i64),
    Bulk(Bytes),
    Nil,
    /// The same as `Nil` in RESP3, but not in RESP2.
    NilArray,
    Array(Vec<Reply>),
    /// An array in RESP2.
    Set(Vec<Reply>),
    /// A flat array in RESP2.
    Map(Vec<(Reply, Reply)>),
    /// A flat array in RESP2, and an array of two-item arrays in RESP3.
    Pairs(Vec<(Reply, Reply)>),
    /// An array of two-item arrays in RESP2, and a map in RESP3.
    Keyed(Vec<(Reply, Reply)>),
    /// Text for people to read. A bulk string in RESP2.
    Verbatim(Bytes),
    /// A floating-point number, as its text. A bulk string in RESP2.
    Double(Bytes),
    /// The digits of an integer of any size. A bulk string in RESP2.
    BigNumber(Bytes),
    /// One or zero in RESP2.
    Boolean(bool),
}

/// Marks [`Reply::Pairs`] in the lossless form. No version of RESP uses this byte.
pub(crate) const PAIRS_MARKER: u8 = b'&';
/// Marks [`Reply::Keyed`] in the lossless form.
pub(crate) const KEYED_MARKER: u8 = b'@';

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Resp2,
    Resp3,
    Lossless,
}

impl Reply {
    pub const OK: Reply = Reply::simple("OK");

    pub const fn simple(text: &'static str) -> Reply {
        Reply::Simple(Cow::Borrowed(text))
    }

    pub fn error(text: impl Into<Cow<'static, str>>) -> Reply {
        Reply::Error(text.into())
    }

    /// A bulk string holding a copy of `bytes`.
    pub fn bulk(bytes: impl AsRef<[u8]>) -> Reply {
        Reply::Bulk(Bytes::copy_from_slice(bytes.as_ref()))
    }

    pub fn is_error(&self) -> bool {
        matches!(self, Reply::Error(_))
    }

    /// Appends the reply as a client of that version expects it.
    pub fn encode(&self, protocol: Protocol, out: &mut Vec<u8>) {
        self.write(if protocol == Protocol::Resp2 { Form::Resp2 } else { Form::Resp3 }, out);
    }

    /// Appends a form that [`Reply::decode`] turns back into an equal reply, for storing or
    /// forwarding. Neither protocol version will do: each forgets something that the other shows.
    pub fn encode_lossless(&self, out: &mut Vec<u8>) {
        self.write(Form::Lossless, out);
    }

    /// Roughly how many bytes the reply takes, for budgets.
    pub fn weight(&self) -> usize {
        const FRAMING: usize = 16;
        FRAMING
            + match self {
                Reply::Simple(text) | Reply::Error(text) => text.len(),
                Reply::Bulk(bytes) | Reply::Verbatim(bytes) | Reply::Double(bytes) => bytes.len(),
                Reply::BigNumber(digits) => digits.len(),
                Reply::Integer(_) | Reply::Boolean(_) | Reply::Nil | Reply::NilArray => 0,
                Reply::Array(items) | Reply::Set(items) => items.iter().map(Reply::weight).sum(),
                Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::Keyed(pairs) => {
                    pairs.iter().map(|(key, value)| key.weight() + value.weight()).sum()
                }
            }
    }

    fn write(&self, form: Form, out: &mut Vec<u8>) {
        match self {
            Reply::Simple(text) => write_line(b'+', text, out),
            Reply::Error(text) => write_line(b'-', text, out),
            Reply::Integer(number) => write_header(b':', *number, out),
            Reply::Bulk(bytes) => encode_bulk(bytes, out),
            Reply::Nil | Reply::NilArray if form == Form::Resp3 => out.extend_from_slice(b"_\r\n"),
            Reply::Nil => out.extend_from_slice(b"$-1\r\n"),
            Reply::NilArray => out.extend_from_slice(b"*-1\r\n"),
            Reply::Array(items) | Reply::Set(items) => {
                let is_set = matches!(self, Reply::Set(_)) && form != Form::Resp2;
                write_header(if is_set { b'~' } else { b'*' }, items.len(), out);
                items.iter().for_each(|item| item.write(form, out));
            }
            Reply::Map(pairs) | Reply::Pairs(pairs) => {
                let is_map = matches!(self, Reply::Map(_));
                match form {
                    Form::Resp2 => write_header(b'*', pairs.len() * 2, out),
                    _ if is_map => write_header(b'%', pairs.len(), out),
                    Form::Resp3 => write_header(b'*', pairs.len(), out),
                    Form::Lossless => write_header(PAIRS_MARKER, pairs.len(), out),
                }
                for (key, value) in pairs {
                    if form == Form::Resp3 && !is_map {
                        out.extend_from_slice(b"*2\r\n");
                    }
                    key.write(form, out);
                    value.write(form, out);
                }
            }
            Reply::Keyed(pairs) => {
                let marker = match form {
                    Form::Resp2 => b'*',
                    Form::Resp3 => b'%',
                    Form::Lossless => KEYED_MARKER,
                };
                write_header(marker, pairs.len(), out);
                for (key, value) in pairs {
                    out.extend_from_slice(if form == Form::Resp2 { b"*2\r\n" } else { b"" });
                    key.write(form, out);
                    value.write(form, out);
                }
            }
            Reply::Boolean(truth) if form == Form::Resp2 => write_header(b':', *truth as u8, out),
            Reply::Boolean(truth) => write_line(b'#', if *truth { "t" } else { "f" }, out),
            Reply::Verbatim(text) | Reply::Double(text) | Reply::BigNumber(text)
                if form == Form::Resp2 =>
            {
                encode_bulk(text, out)
            }
            Reply::Double(text) | Reply::BigNumber(text) => {
                out.push(if matches!(self, Reply::Double(_)) { b',' } else { b'(' });
                out.extend_from_slice(text);
                out.extend_from_slice(b"\r\n");
            }
            Reply::Verbatim(text) => {
                write_header(b'=', text.len() + 4, out);
                out.extend_from_slice(b"txt:");
                out.extend_from_slice(text);
                out.extend_from_slice(b"\r\n");
            }
        }
    }
}

/// Appends a command as a client sends it.
pub fn encode_command(args: &[impl AsRef<[u8]>], out: &mut Vec<u8>) {
    write_header(b'*', args.len(), out);
    args.iter().for_each(|arg| encode_bulk(arg.as_ref(), out));
}

/// Appends a push of these words and one more, up to where the last begins. The caller adds its
/// `last_bytes` bytes and a line break.
pub fn encode_push_start(
    words: &[&[u8]],
    last_bytes: usize,
    protocol: Protocol,
    out: &mut Vec<u8>,
) {
    write_header(if protocol == Protocol::Resp3 { b'>' } else { b'*' }, words.len() + 1, out);
    words.iter().for_each(|word| encode_bulk(word, out));
    write_header(b'$', last_bytes, out);
}

#[inline]
pub(crate) fn write_header(marker: u8, number: impl itoa::Integer, out: &mut Vec<u8>) {
    out.push(marker);
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    out.extend_from_slice(b"\r\n");
}

/// Encodes a count as [`Reply::Integer`] does.
#[inline]
pub fn encode_length(length: usize, out: &mut Vec<u8>) {
    write_header(b':', length, out);
}

/// Appends what comes before a string of this length. The caller adds the string and a line break.
pub fn encode_bulk_start(length: usize, out: &mut Vec<u8>) {
    write_header(b'$', length, out);
}

/// Encodes a string as [`Reply::Bulk`] does.
#[inline]
pub fn encode_bulk(bytes: &[u8], out: &mut Vec<u8>) {
    out.reserve(bytes.len() + 16);
    let digit = |number: usize| b'0' + number as u8;
    match bytes.len() {
        length @ ..10 => out.extend_from_slice(&[b'$', digit(length), b'\r', b'\n']),
        length @ ..100 => {
            out.extend_from_slice(&[b'$', digit(length / 10), digit(length % 10), b'\r', b'\n']);
        }
        length => encode_bulk_start(length, out),
    }
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}

/// Errors quote the client's input, so a line break in one could forge the next reply.
fn write_line(marker: u8, text: &str, out: &mut Vec<u8>) {
    out.push(marker);
    out.extend(text.bytes().map(|byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }));
    out.extend_from_slice(b"\r\n");
}
