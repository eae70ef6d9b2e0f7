//! The parts of a checkpoint or a transfer, behind their checksums.

#![no_main]

use bytes::Bytes;
use keyspace::{Keyspace, SlotBuilder};
use replica::Tables;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(tables) = Tables::decode(Bytes::copy_from_slice(data)) {
        tables.encode();
    }
    let mut builder = SlotBuilder::new(&Keyspace::new(0..1), 0);
    if builder.add(data).is_ok() {
        _ = builder.finish();
    }
});
