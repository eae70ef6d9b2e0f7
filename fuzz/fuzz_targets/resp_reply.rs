//! A reply, as a gateway reads a replica's and the tools read a server's.

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(Some((reply, length))) = resp::Reply::decode(data) {
        assert!(length <= data.len());
        reply.encode(resp::Protocol::Resp3, &mut Vec::new());
    }
});
