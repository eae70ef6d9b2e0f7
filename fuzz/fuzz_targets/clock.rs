//! Pings and pongs between two nodes' clocks.

#![no_main]

use std::time::Duration;

use clock::{Clock, Config, Time};

libfuzzer_sys::fuzz_target!(|messages: Vec<&[u8]>| {
    let config = Config {
        me: 0,
        regions: vec![0, 0, 1],
        shards: vec![vec![0, 1, 2]],
        listeners: Default::default(),
        round_trips: vec![None, Some(Duration::from_millis(60))],
        is_founder: true,
        has_own_core: true,
        life: 1,
    };
    let start = Time::from_nanos(1 << 60);
    let mut clock = Clock::new(config, Duration::ZERO, start, Time::ZERO);
    for (index, message) in messages.into_iter().enumerate() {
        let mono = Duration::from_millis(10 * index as u64);
        _ = clock.handle_message(mono, start + mono, 1 + index % 2, message);
    }
});
