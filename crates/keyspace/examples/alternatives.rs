//! The keyspace's tree and list beside the structures that a library would have given us.
//!
//!     cargo run --release -p waybill-keyspace --example alternatives -- tree|imbl|table SLOTS KEYS
//!     cargo run --release -p waybill-keyspace --example alternatives -- blocks|vector|deque

#![allow(dead_code, unused_imports)]
#[path = "../src/collections/mod.rs"]
mod collections;
#[path = "../src/reaper.rs"]
mod reaper;

use bytes::Bytes;
use collections::{End, List, Named, Tree, position_of};
use std::collections::{HashSet, VecDeque};
use std::hint::black_box;
use std::time::{Duration, Instant};
use triomphe::Arc;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Every map holds the same packed record, so that only the index differs.
#[derive(Clone)]
struct Record(Arc<[u8]>);
impl Named for Record {
    fn name(&self) -> &[u8] {
        &self.0[..16]
    }
}
impl std::borrow::Borrow<[u8]> for Record {
    fn borrow(&self) -> &[u8] {
        self.name()
    }
}
impl std::hash::Hash for Record {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.name().hash(state)
    }
}
impl PartialEq for Record {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}
impl Eq for Record {}

trait Map: Clone + Default {
    fn put(&mut self, record: Record);
    fn find(&self, key: &[u8]) -> bool;
}
impl Map for Tree<Record> {
    fn put(&mut self, record: Record) {
        let key: [u8; 16] = record.name().try_into().unwrap();
        self.insert(position_of(&key), &key, record);
    }
    fn find(&self, key: &[u8]) -> bool {
        self.get(position_of(key), key).is_some()
    }
}
impl Map for imbl::HashSet<Record> {
    fn put(&mut self, record: Record) {
        self.insert(record);
    }
    fn find(&self, key: &[u8]) -> bool {
        self.contains(key)
    }
}
impl Map for std::sync::Arc<HashSet<Record>> {
    fn put(&mut self, record: Record) {
        Self::make_mut(self).replace(record);
    }
    fn find(&self, key: &[u8]) -> bool {
        self.contains(key)
    }
}

trait Queue: Clone + Default {
    fn put(&mut self, item: &[u8]);
    fn take(&mut self) -> Option<Bytes>;
}
impl Queue for List {
    fn put(&mut self, item: &[u8]) {
        self.push(End::Right, item)
    }
    fn take(&mut self) -> Option<Bytes> {
        self.pop(End::Left, Bytes::copy_from_slice)
    }
}
impl Queue for imbl::Vector<Bytes> {
    fn put(&mut self, item: &[u8]) {
        self.push_back(Bytes::copy_from_slice(item))
    }
    fn take(&mut self) -> Option<Bytes> {
        self.pop_front()
    }
}
impl Queue for std::sync::Arc<VecDeque<Bytes>> {
    fn put(&mut self, item: &[u8]) {
        Self::make_mut(self).push_back(Bytes::copy_from_slice(item))
    }
    fn take(&mut self) -> Option<Bytes> {
        Self::make_mut(self).pop_front()
    }
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

fn resident() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
}

fn maps<M: Map>(slots: usize, count: usize) {
    let key = |n: usize| -> [u8; 16] { (n as u128 * 0x9E37_79B9_7F4A_7C15).to_le_bytes() };
    let record = |n| Record([&key(n)[..], &[0; 110]].concat()[..].into());
    let (before, mut maps) = (resident(), vec![M::default(); slots]);
    let (mut total, mut worst) = (Duration::ZERO, Duration::ZERO);
    for n in 0..count {
        let record = record(n);
        let took = timed(|| maps[n % slots].put(record));
        (total, worst) = (total + took, worst.max(took));
    }
    let bytes = (resident() - before) / count;
    let picks = (0..2_000_000usize).map(|n| position_of(&n.to_le_bytes()) as usize % count);
    let reading = timed(|| picks.for_each(|n| assert!(maps[n % slots].find(&key(n)))));
    let snapshot = maps.clone();
    let copying: Vec<_> = (0..1000).map(|n| timed(|| maps[n % slots].put(record(n)))).collect();
    println!(
        "{bytes} B a key, insert {:?}, worst {worst:?}, read {:?}, after a snapshot: mean {:?}, worst {:?}",
        total / count as u32,
        reading / 2_000_000,
        copying.iter().sum::<Duration>() / 1000,
        copying.iter().max().unwrap()
    );
    std::mem::forget((maps, snapshot));
}

fn queues<Q: Queue>() {
    const COUNT: u32 = 10_000_000;
    let (before, mut queue) = (resident(), Q::default());
    let worst = (0..COUNT).map(|_| timed(|| queue.put(&[7; 200]))).max().unwrap();
    let bytes = (resident() - before) / COUNT as usize;
    let mut cycle = |times| {
        timed(|| {
            (0..times).for_each(|_| {
                queue.put(black_box(&[7; 200]));
                black_box(queue.take());
            })
        })
    };
    let each = cycle(COUNT) / COUNT / 2;
    let snapshot = queue.clone();
    let first = timed(|| queue.put(&[7; 200]));
    drop(snapshot);
    let freeing = timed(|| drop(queue));
    println!(
        "{bytes} B an item, push or pop {each:?}, worst push {worst:?}, first after a snapshot {first:?}, free {freeing:?}"
    );
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let number = |at: usize| args[at].parse().unwrap();
    match args[0].as_str() {
        "tree" => maps::<Tree<Record>>(number(1), number(2)),
        "imbl" => maps::<imbl::HashSet<Record>>(number(1), number(2)),
        "table" => maps::<std::sync::Arc<HashSet<Record>>>(number(1), number(2)),
        "blocks" => queues::<List>(),
        "vector" => queues::<imbl::Vector<Bytes>>(),
        _ => queues::<std::sync::Arc<VecDeque<Bytes>>>(),
    }
}
