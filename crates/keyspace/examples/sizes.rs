//! The bytes that a key of each shape takes from the allocator, here and in Valkey or Redis.
//!
//! `cargo run -p waybill-keyspace --example sizes -- valkey-server`
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tikv_jemallocator::{Jemalloc, usable_size};
use timestamp::Time;
use waybill_keyspace::{Context, Keyspace, Level, Meter, lookup};

struct Counting;

static TAKEN: AtomicUsize = AtomicUsize::new(0);

// SAFETY: it passes each call on unchanged, and asks for the sizes only of blocks that are allocated.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = unsafe { Jemalloc.alloc(layout) };
        TAKEN.fetch_add(unsafe { usable_size(block) }, Relaxed);
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        TAKEN.fetch_sub(unsafe { usable_size(block) }, Relaxed);
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

const SIZES: &[usize] = &[1, 5, 30, 100, 500, 1000, 100_000];

/// `K` is a key of 16 bytes, `N` counts, `R` has six digits, `M` has 14 bytes, `U` 36, and `V` 20.
const SHAPES: [(&str, &[usize]); 18] = [
    ("set K R", &[1]),
    ("set K VVVVV", &[1]),
    ("set K R ex 9999", &[1]),
    ("set K VVVVV ex 9999", &[1]),
    (
        "set K VVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVVV ex 9999",
        &[1],
    ),
    ("rpush K M", SIZES),
    ("rpush K R", SIZES),
    ("sadd K M", SIZES),
    ("sadd K U", SIZES),
    ("sadd K N", SIZES),
    ("sadd K 100R", SIZES),
    ("zadd K N M", SIZES),
    ("zadd K 1800R.123 U", SIZES),
    ("zadd K N R", SIZES),
    ("hset K fieldN V", SIZES),
    ("hset K fieldN R", SIZES),
    ("xadd K 1-N1 job V tries N", SIZES),
    ("xadd K 1-N1 job VVVVVVVVVV", SIZES),
];

fn lines(shape: &str, keys: usize, items: usize) -> Vec<String> {
    let line = |index: usize| {
        let (key, item) = (index / items, index % items);
        (shape.replace('K', &format!("key:{key:012}")).replace('N', &item.to_string()))
            .replace('R', &(100_000 + index * 7919 % 900_000).to_string())
            .replace('M', &format!("member:{item:07}"))
            .replace('U', &format!("{item:x>36}"))
            .replace('V', &"v".repeat(20))
    };
    (0..keys * items).map(line).collect()
}

fn ours(lines: &[String], level: Level) -> usize {
    let mut keyspace = Keyspace::new(0..16384);
    let mut run = |line: &String| {
        let args = Vec::from_iter(line.split(' ').map(|word| Bytes::from(word.to_owned())));
        let context = &mut Context { meter: Meter::at(level), ..Context::default() };
        let reply =
            keyspace.execute(lookup(&args[0]).unwrap(), &args, Time::from_nanos(1), context);
        assert!(!reply.is_error(), "{reply:?}");
    };
    // What a slot costs once is left out.
    (0..100_000).for_each(|key| run(&format!("set {key} x")));
    let before = TAKEN.load(Relaxed);
    lines.iter().for_each(run);
    TAKEN.load(Relaxed) - before
}

fn theirs(lines: &[String], mut link: &UnixStream) -> usize {
    let mut used_after = |text: &str| {
        write!(link, "client reply off\n{text}\nclient reply on\ninfo memory\necho end\n").unwrap();
        let replies = BufReader::new(link).lines().map(Result::unwrap).take_while(|it| it != "end");
        replies
            .filter_map(|it| it.strip_prefix("used_memory:")?.parse::<usize>().ok())
            .sum::<usize>()
    };
    let full = used_after(&lines.join("\n"));
    full - used_after("flushall sync")
}

fn main() {
    let folder = tempfile::tempdir().unwrap();
    let socket = folder.path().join("socket");
    let mut server = Command::new(std::env::args().nth(1).expect("name a server's program"));
    server.args(["--port", "0", "--save", "", "--unixsocket"]).arg(&socket);
    let mut server = server.stdout(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let link = UnixStream::connect(socket).unwrap();
    println!("| Command | Items | Level 1 | Level 2 | The other | Its share of ours |");
    for (shape, sizes) in SHAPES {
        for &items in sizes {
            let keys = 100_000 / items;
            let lines = lines(shape, keys, items);
            let [first, second] = [Level::FIRST, Level::SECOND].map(|it| ours(&lines, it) / keys);
            let other = theirs(&lines, &link) / keys;
            let ratio = other as f64 / second as f64;
            println!("| {shape:.30} | {items} | {first} | {second} | {other} | {ratio:.2} |");
        }
    }
    server.kill().and_then(|()| server.wait()).unwrap();
}
