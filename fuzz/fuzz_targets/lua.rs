//! A script's source, and what a script gives to `cjson`, `cmsgpack` and the patterns.

#![no_main]

use bytes::Bytes;
use resp::Reply;
use script::{Host, Input, Script};

const DECODERS: &[u8] = b"
    pcall(function() return cjson.encode(cjson.decode(ARGV[1])) end)
    pcall(function() return cmsgpack.pack(cmsgpack.unpack(ARGV[1])) end)
    pcall(string.gsub, ARGV[1], ARGV[1], ARGV[1])
    pcall(string.format, ARGV[1], 1.5, ARGV[1])";

/// The work that is left.
struct Budget(Option<usize>);

impl Host for Budget {
    fn level(&self) -> script::Level {
        script::Level::OF_THIS_BUILD
    }

    fn call(&mut self, _: &[Bytes]) -> Reply {
        Reply::OK
    }

    fn permits(&self, _: &[Bytes]) -> Option<bool> {
        Some(true)
    }

    fn refuse(&mut self, _: &'static str) {}

    fn charge(&mut self, work: usize) -> Option<usize> {
        self.0 = self.0?.checked_sub(work);
        self.0
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let input =
        Input { keys: &[], arguments: &[Bytes::copy_from_slice(data)], seed: 7, is_repeat: false };
    for script in [data, DECODERS].into_iter().flat_map(|it| Script::compile(it, |_| Ok(()))) {
        _ = script::run(&script, &input, &mut Budget(Some(1_000_000)));
    }
});
