//! Commands, one on each line, run against a shard's replicated state.

#![no_main]

use std::time::Duration;

use bytes::Bytes;
use keyspace::Keyspace;
use prost::Message;
use replica::{Payload, State, Tables};
use wire::{Batch, Op, Time};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut state = State::new(0..16384, Keyspace::new(0..16384), Tables::default());
    for (line, seq) in data.split(|&byte| byte == b'\n').zip(1..) {
        let args = line.split(|&byte| byte == b' ').map(Bytes::copy_from_slice).collect();
        let mut ops = Vec::new();
        wire::push_op(&mut ops, &Op::Command(args).encode(resp::Protocol::Resp2));
        let born = Time::ZERO + Duration::from_millis(seq);
        let batch = Batch { session: 1, seq, born, deadline: Time::MAX, ..Batch::default() };
        let batches = vec![Batch { ops: ops.into(), ..batch }];
        let payload = Payload { batches, memory_limit: Some(64 << 20), ..Payload::empty() };
        state.apply(born, payload.encode_to_vec().into());
    }
    state.check_invariants();
    let saved = state.tables.encode();
    assert_eq!(Tables::decode(saved.clone().into()).unwrap().encode(), saved);
});
