//! A log that has been written over at some place, and perhaps cut short.

#![no_main]

use std::sync::Arc;

use bytes::Bytes;
use store::{Disk, Options, SimulatedDisk};

libfuzzer_sys::fuzz_target!(|input: (u8, bool, &[u8])| {
    let (offset, is_cut, damage) = input;
    let (disk, options) = (Arc::new(SimulatedDisk::default()), Options::new(1 << 16, 7));
    let records = ["one", "two", "three"].map(Bytes::from);
    let mut log = store::open(disk.clone(), options).unwrap().log;
    records.chunks(1).for_each(|batch| log.append(batch).unwrap());
    drop(log);

    let mut file = disk.open(&disk.list().unwrap()[0]).unwrap();
    file.write_at(offset.into(), damage).unwrap();
    if is_cut {
        file.truncate(u64::from(offset) + damage.len() as u64).unwrap();
    }
    if let Ok(opened) = store::open(disk, options) {
        assert!(records.starts_with(&opened.records));
    }
});
