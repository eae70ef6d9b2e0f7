//! What a gateway and a replica say to each other, and the ops in it.

#![no_main]

use bytes::Bytes;
use wire::{Messages, Op, Request, Response};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let bytes = Bytes::copy_from_slice(data);
    _ = Request::decode(bytes.clone());
    _ = Messages::from_bytes(bytes.clone());
    if let Ok(Response::Outcomes(outcomes)) = Response::decode(bytes.clone())
        && outcomes.is_sound()
    {
        outcomes.iter().for_each(drop);
    }
    if let Ok((op, protocol)) = Op::decode(bytes) {
        assert_eq!(Op::decode(op.encode(protocol)).unwrap(), (op, protocol));
    }
});
