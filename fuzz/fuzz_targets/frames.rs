//! The frames of a link between nodes, and the answer to its hello.

#![no_main]

use node::net::{frame, hello};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (mut decoder, mut input) = (frame::Decoder::default(), data);
    while let Ok(Some(_)) = decoder.next(&mut input, 1 << 16) {}
    _ = hello::Answer::check(data);
});
