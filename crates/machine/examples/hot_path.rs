//! Runs a queue's ordinary ops through the state machine, for counting their instructions.
//!
//!     cargo build --release -p waybill-machine --example hot_path
//!     valgrind --tool=callgrind --toggle-collect='*apply_counted*' target/release/examples/hot_path parked
//!
//! Each scene hands out 100,000 jobs, and checks that it has.

use std::time::Duration;

use bytes::Bytes;
use keyspace::Keyspace;
use prost::Message;
use resp::Protocol;
use timestamp::Time;
use waybill_machine::{Payload, State, Tables};
use wire::{Batch, Op, Settlement, push_op};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const JOBS: usize = 100_000;
const BATCH_OPS: usize = 100;
const WORKERS: usize = 5000;
const JOB: &str = "job-0123456789-0123456789-0123456789";

/// One gateway, which confirms every reply with its next batch.
struct Gateway {
    state: State,
    time: Time,
    seq: u64,
    received: u64,
    jobs: usize,
}

#[inline(never)]
fn apply_counted(state: &mut State, time: Time, payload: Bytes) {
    assert!(state.apply(time, payload).is_empty());
    state.take_notified();
}

impl Gateway {
    /// Sends one batch, with so many copies of a command.
    fn send(&mut self, line: &str, copies: usize) {
        let args = line.split(' ').map(|word| Bytes::copy_from_slice(word.as_bytes())).collect();
        let (op, mut ops) = (Op::Command(args).encode(Protocol::Resp2), Vec::new());
        (0..copies).for_each(|_| push_op(&mut ops, &op));
        self.seq += 1;
        self.time += Duration::from_micros(100);
        let batch = Batch {
            session: 1,
            seq: self.seq,
            received: self.received,
            settlement: Some(Settlement { through: self.received, ..Settlement::default() }),
            born: self.time,
            deadline: Time::MAX,
            ops: ops.into(),
            ..Batch::default()
        };
        let payload = Payload { batches: vec![batch], ..Payload::empty() };
        apply_counted(&mut self.state, self.time, payload.encode_to_vec().into());
        for outcomes in self.state.tables.outcomes_after(1, self.received) {
            self.received += 1;
            self.jobs += memchr::memmem::find_iter(&outcomes.replies, JOB).count();
        }
    }

    fn alternate(&mut self, first: &str, second: &str) {
        for _ in 0..JOBS / BATCH_OPS {
            self.send(first, BATCH_OPS);
            self.send(second, BATCH_OPS);
        }
    }

    fn serve_parked(&mut self, give: &str, wait: &str) {
        (0..WORKERS / BATCH_OPS).for_each(|_| self.send(wait, BATCH_OPS));
        self.alternate(give, wait);
    }
}

fn main() {
    let state = State::new(0..16384, Keyspace::new(0..16384), Tables::default());
    let time = Time::ZERO + Duration::from_secs(1);
    let mut gateway = Gateway { state, time, seq: 0, received: 0, jobs: 0 };
    let push = &format!("RPUSH jobs {JOB}");
    match std::env::args().nth(1).as_deref() {
        Some("pops") => gateway.alternate(push, "LPOP jobs"),
        Some("parked") => gateway.serve_parked(push, "BLPOP jobs 0"),
        Some("consumers") => {
            gateway.send("XGROUP CREATE jobs g $ MKSTREAM", 1);
            let wait = "XREADGROUP GROUP g c COUNT 1 BLOCK 0 CLAIM 60000 STREAMS jobs >";
            gateway.serve_parked(&format!("XADD jobs * f {JOB}"), wait);
        }
        Some("leases") => gateway.serve_parked(push, "WB.TAKE jobs taken 60000 BLOCK 0"),
        Some("strings") => gateway.alternate(&format!("SET job {JOB}"), "GET job"),
        _ => return eprintln!("usage: hot_path pops|parked|consumers|leases|strings"),
    }
    assert_eq!(gateway.jobs, JOBS);
}
