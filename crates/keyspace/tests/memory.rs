//! What the keyspace counts toward `max_memory`, against what it has really taken from the allocator.
//! There is one test, since all threads share the count.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use timestamp::Time;
use waybill_keyspace::{Context, Keyspace, lookup};

struct Counting;

static TAKEN: AtomicUsize = AtomicUsize::new(0);

// SAFETY: it passes each call on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        TAKEN.fetch_add(layout.size().next_multiple_of(16), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        TAKEN.fetch_sub(layout.size().next_multiple_of(16), Relaxed);
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

const KEYS: usize = 100;
const ITEMS: usize = 1000;

/// How to add item `N` to key `K`, and how to take away all but one, for each `N` from 1 on.
const CASES: [(&str, &str); 17] = [
    ("append K V", "set K x"),
    ("set K:N V", "del K:N"),
    ("set K:N V ex 999", "del K:N"),
    ("rpush K V", "lpop K"),
    ("rpush K V", "rpop K"),
    ("lpush K V", "ltrim K 0 0"),
    ("rpush K V", "ltrim K -1 -1"),
    ("rpush K N:V", "lrem K 1 N:V"),
    ("rpush K V:V:V:V:V", "lset K N x"),
    ("xadd K 1-N f V", "xtrim K maxlen 1"),
    ("xadd K 1-N f V", "xdel K 1-N"),
    ("hset K N V", "hdel K N"),
    ("sadd K N", "spop K"),
    ("sadd K N", "srem K N"),
    ("zadd K N N", "zpopmin K"),
    ("zadd K 0 N", "zrem K N"),
    ("zadd K 0 N:V:V:V:V:V", "zremrangebyrank K -1 -1"),
];

struct Scale {
    keyspace: Keyspace,
    empty: usize,
    time: u64,
}

impl Scale {
    fn new() -> Scale {
        let mut scale = Scale { keyspace: Keyspace::new(0..16384), empty: 0, time: 1 };
        // All keys are in one slot, whose row this makes.
        scale.run("set {t} x");
        Scale { empty: TAKEN.load(Relaxed), ..scale }
    }

    fn run(&mut self, line: &str) {
        let args = Vec::from_iter(line.split(' ').map(|word| Bytes::from(word.to_owned())));
        let (command, context) = (lookup(&args[0]).unwrap(), &mut Context::default());
        let reply = self.keyspace.execute(command, &args, Time::from_nanos(self.time), context);
        assert!(!reply.is_error(), "{line:.80}: {reply:?}");
    }

    fn run_for_each(&mut self, pattern: &str, items: std::ops::Range<usize>) {
        let pattern = pattern.replace('V', &"v".repeat(100));
        for key in 0..KEYS {
            let line = pattern.replace('K', &format!("{{t}}{key}"));
            items.clone().for_each(|item| self.run(&line.replace('N', &item.to_string())));
        }
    }

    /// The operator is asked for twice the data. Another thread frees large values, so this waits for it.
    /// Tombstones are not data, and have a fixed bound of their own.
    fn complaint(&mut self, stage: &str) -> Option<String> {
        self.keyspace.thin_tombstones(0, Time::from_nanos(1), Default::default);
        let (counted, real) =
            (self.keyspace.used_bytes(), || TAKEN.load(Relaxed).saturating_sub(self.empty));
        for _ in 0..300 {
            if real() <= 2 * counted + 4096 {
                return None;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Some(format!("after {stage}: {counted} counted, {} taken\n", real()))
    }
}

#[test]
fn every_type_takes_at_most_twice_what_is_counted_after_growing_and_after_draining() {
    let mut report = String::new();
    for (add, take) in CASES {
        let mut scale = Scale::new();
        scale.run_for_each(add, 0..ITEMS);
        report.extend(scale.complaint(add));
        scale.run_for_each(take, 1..ITEMS);
        report.extend(scale.complaint(take));
    }
    // A job is in more trees from its second try on.
    let mut scale = Scale::new();
    scale.run_for_each("rpush K N", 0..ITEMS);
    for try_number in ["first", "second"] {
        scale.time += 1_000_000_000;
        scale.run_for_each("wb.take K K:taken 500 count 10", 0..ITEMS / 10);
        report.extend(scale.complaint(try_number));
    }
    // These lists are of about three blocks, and those at their ends may be nearly empty.
    for first in (0..80).step_by(5) {
        let (mut scale, trim) = (Scale::new(), format!("ltrim K {} {}", 400 + first, 505 + first));
        scale.run_for_each("rpush K V", 0..ITEMS);
        scale.run_for_each(&trim, 0..1);
        report.extend(scale.complaint(&trim));
    }
    // A tree has been split at each of these members, among equal scores.
    let (mut scale, long) = (Scale::new(), "x".repeat(20_000));
    let each = |scale: &mut Scale, verb: &str| {
        (0..2000).for_each(|it| scale.run(&format!("{verb} {it:04}{long}")));
    };
    each(&mut scale, "zadd {t}z 0");
    (0..2000).for_each(|it| scale.run(&format!("zadd {{t}}z 0 {it:04}y")));
    each(&mut scale, "zrem {t}z");
    report.extend(scale.complaint("removing long members"));
    assert!(report.is_empty(), "{report}");

    // However many keys have gone, their tombstones take at most 4 MiB.
    let (mut scale, most) = (Scale::new(), level::Level::FIRST.limits().tombstones());
    for key in 0..3 * most {
        scale.time += 1;
        scale.run(&format!("set {{t}}{key} x"));
        scale.run(&format!("del {{t}}{key}"));
        scale.keyspace.thin_tombstones(most, Time::from_nanos(scale.time), Default::default);
        assert!(TAKEN.load(Relaxed).saturating_sub(scale.empty) <= 4 << 20);
    }
}
