//! A client's requests, which must parse the same however the bytes are split.

#![no_main]

use bytes::BytesMut;
use resp::{Args, Limits, Parser};

/// The requests before the first error.
fn requests(data: &[u8], piece: usize) -> Vec<Args> {
    let (mut parser, mut input, mut found) = (Parser::default(), BytesMut::new(), Vec::new());
    for piece in data.chunks(piece) {
        input.extend_from_slice(piece);
        loop {
            match parser.parse(&mut input, Limits::default()) {
                Ok(Some(args)) => found.push(args),
                Ok(None) => break,
                Err(_) => return found,
            }
        }
    }
    found
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    assert_eq!(requests(data, 1), requests(data, usize::MAX));
});
