//! A replica's log records, its checkpoint's cut, and a peer's messages.

#![no_main]

use std::time::Duration;

use bytes::Bytes;
use order::{Config, Cut, Now, Order, Time};

libfuzzer_sys::fuzz_target!(|input: (&[u8], Vec<&[u8]>, Vec<&[u8]>)| {
    let (cut, records, messages) = input;
    let now = Now { mono: Duration::ZERO, cluster_time: Time::from_nanos(1 << 60) };
    let cut = Cut::decode(Bytes::copy_from_slice(cut)).ok();
    let records = records.into_iter().map(Bytes::copy_from_slice);
    let Ok(mut order) = Order::recover(Config::new(0, 3, 0), cut, records, now) else { return };
    for message in messages {
        _ = order.handle_message(now, 1, Bytes::copy_from_slice(message));
        order.advance(now);
    }
});
