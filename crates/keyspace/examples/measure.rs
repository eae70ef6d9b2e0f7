//! Measures the keyspace alone: time for a command, resident memory, and the worst pauses.
//!
//!     cargo run --release -p waybill-keyspace --example measure -- queue
//!     cargo run --release -p waybill-keyspace --example measure -- small 10000000
//!
//! With `--emit` a load is printed instead, for `redis-cli --pipe`, to weigh the same data in Redis.

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::hint::black_box;
use std::io::Write;
use std::time::{Duration, Instant};
use timestamp::Time;
use waybill_keyspace::{Context, Keyspace, Meter, SlotBuilder, lookup};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LOADS: &str = "queue tiny small expiring tagged jobs mixed mixed-hashes lists list hash \
    drivers sets set sorted-sets sorted-set tied";
static FILLER: [u8; 1 << 20] = [b'x'; 1 << 20];

/// The command that writes item `n` of a load, and the one that reads it.
fn item(load: &str, n: usize) -> (Vec<Bytes>, Vec<Bytes>) {
    let mixed = match n.wrapping_mul(7919) % 1003 {
        0..600 => 200,
        600..900 => 2 << 10,
        900..1000 => 40 << 10,
        _ => 1 << 20,
    };
    let (write, size, read) = match load {
        "tiny" => ("set K V", 8, "get K"),
        "small" => ("set K V", 100, "get K"),
        "expiring" => ("set K V ex 3600", 8, "get K"),
        "tagged" => ("set {t}K V", 100, "get {t}K"),
        "jobs" => ("hset K state queued tries 0 owner none body V", 60, "hgetall K"),
        "mixed" => ("set K V", mixed, "get K"),
        "mixed-hashes" => ("hset K state queued body V", mixed, "hget K body"),
        "lists" => ("rpush K V V V", 20, "lindex K 0"),
        "list" => ("rpush list V", 200, "lindex list 0"),
        "hash" => ("hset hash K V", 100, "hget hash K"),
        "drivers" => ("hsetex drivers ex 3600 fields 1 K V", 24, "hget drivers K"),
        "sets" => ("sadd K red green blue", 0, "sismember K red"),
        "set" => ("sadd set K", 0, "sismember set K"),
        "sorted-sets" => ("zadd K 1 red 2 green 3 blue", 0, "zrank K red"),
        "sorted-set" => ("zadd sorted S K", 0, "zrank sorted K"),
        "tied" => ("zadd sorted 0 K", 0, "zrank sorted K"),
        _ => panic!("the loads are: {LOADS}"),
    };
    let word = |word: &str| match word {
        "V" => Bytes::from_static(&FILLER[..size]),
        "S" => (n.wrapping_mul(7919) % 1_000_003).to_string().into(),
        _ => word.replace('K', &format!("key:{n:012}")).into(),
    };
    (write.split(' ').map(word).collect(), read.split(' ').map(word).collect())
}

#[derive(Default)]
struct Driver {
    context: Context,
    time: u64,
}

impl Driver {
    fn run(&mut self, keyspace: &mut Keyspace, args: &[Bytes]) {
        self.time += 1000;
        let reply = keyspace.execute(
            lookup(&args[0]).unwrap(),
            args,
            Time::from_nanos(self.time),
            &mut self.context,
        );
        assert!(!black_box(reply).is_error());
        self.context.effects.taken.clear();
        self.context.effects.changed.clear();
        self.context.effects.lives.clear();
        self.context.meter = Meter::default();
    }
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

fn resident_bytes() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
}

fn queue() {
    const PAIRS: u32 = 5_000_000;
    let (push, pop) = (item("list", 0).0, [Bytes::from("lpop"), Bytes::from("list")]);
    for depth in [0, 10, 1_000_000] {
        let (mut keyspace, mut driver) = (Keyspace::new(0..16384), Driver::default());
        (0..depth).for_each(|_| driver.run(&mut keyspace, &push));
        let took = timed(|| {
            for _ in 0..PAIRS {
                driver.run(&mut keyspace, &push);
                driver.run(&mut keyspace, &pop);
            }
        });
        println!("push or pop with {depth} items waiting: {:?}", took / PAIRS / 2);
    }
}

fn fill(load: &str, count: usize) {
    let (mut keyspace, mut driver) = (Keyspace::new(0..16384), Driver::default());
    let (before, mut data, mut total, mut worst) =
        (resident_bytes(), 0, Duration::ZERO, Duration::ZERO);
    for n in 0..count {
        let write = item(load, n).0;
        data += write[1..].iter().map(Bytes::len).sum::<usize>();
        let took = timed(|| driver.run(&mut keyspace, &write));
        (total, worst) = (total + took, worst.max(took));
    }
    let (resident, estimate) = ((resident_bytes() - before) / count, keyspace.used_bytes() / count);
    println!(
        "{load}: bytes an item: {} sent, {resident} resident, {estimate} estimated",
        data / count
    );
    println!("  write {:?}, worst {worst:?}", total / count as u32);

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (name, among) in [("hot", count.min(1000)), ("uniform", count)] {
        let reads: Vec<_> =
            (0..500_000).map(|_| item(load, rng.random_range(0..among)).1).collect();
        let took = timed(|| reads.iter().for_each(|read| driver.run(&mut keyspace, read)));
        println!("  {name} read {:?}", took / reads.len() as u32);
    }

    let writes = Vec::from_iter((0..500_000).map(|_| item(load, rng.random_range(0..count)).0));
    let took = timed(|| writes.iter().for_each(|write| driver.run(&mut keyspace, write)));
    println!("  uniform write again {:?}", took / writes.len() as u32);

    let mut snapshot = None;
    let cloning = timed(|| snapshot = Some(keyspace.clone()));
    let writes = (0..1000).map(|_| item(load, rng.random_range(0..count)).0);
    let worst = writes.map(|write| timed(|| driver.run(&mut keyspace, &write))).max().unwrap();
    println!("  snapshot {cloning:?}, worst of the next 1000 writes {worst:?}");
    drop(snapshot);

    let copying = timed(|| {
        for slot in keyspace.owned().iter() {
            let mut builder = SlotBuilder::new(&keyspace, slot);
            keyspace.slot_chunks(slot, Time::ZERO).for_each(|chunk| builder.add(&chunk).unwrap());
            builder.finish().unwrap();
        }
    });
    let flushing = timed(|| driver.run(&mut keyspace, &["flushall".into()]));
    println!("  through chunks and back {copying:?}, flushall {flushing:?}");
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let load = args.first().unwrap_or_else(|| panic!("name a load: {LOADS}"));
    let count = args.get(1).map_or(1_000_000, |count| count.parse().expect("a count"));
    if args.last().is_some_and(|arg| arg == "--emit") {
        let mut out = std::io::BufWriter::new(std::io::stdout());
        for n in 0..count {
            let mut request = Vec::new();
            resp::encode_command(&item(load, n).0, &mut request);
            out.write_all(&request).unwrap();
        }
    } else if load == "queue" {
        queue();
    } else {
        fill(load, count);
    }
}
