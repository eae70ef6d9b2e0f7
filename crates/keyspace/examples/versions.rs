//! What keeping old versions adds to a write: `cargo run --release -p waybill-keyspace --example versions`.

use std::time::Instant;

use bytes::Bytes;
use cluster::Database;
use timestamp::Time;
use waybill_keyspace::{Context, Keyspace, Versions, lookup};

const WRITES: u64 = 1_000_000;
/// An envelope of so many writes is applied in each millisecond.
const ENVELOPE: u64 = 100;

/// Nanoseconds for each write. `#` in the command stands for one of `keys` numbers.
fn cost(command: &str, keys: u64, are_read: bool) -> u64 {
    let args = |step: u64| -> Vec<Bytes> {
        let text = command.replace('#', &(step * 7919 % keys).to_string());
        text.split(' ').map(|word| Bytes::copy_from_slice(word.as_bytes())).collect()
    };
    let all = Vec::from_iter((0..WRITES).map(args));
    let (mut keyspace, mut context) = (Keyspace::new(0..16384), Context::default());
    let (versions, exists) =
        (Box::<Versions>::default(), lookup(b"exists").expect("it is a command"));
    for args in all.iter().take(if are_read { keys as usize } else { 0 }) {
        let (args, meter) = (["exists".into(), args[1].clone()], Default::default());
        keyspace.read_as_of(&versions, (Database::ZERO, Time::ZERO), exists, &args, 0, &meter);
    }
    context.carried.versions = Some(versions);
    let began = Instant::now();
    for (envelope, writes) in (1..).zip(all.chunks(ENVELOPE as usize)) {
        let time = Time::from_nanos(envelope * 1_000_000);
        let versions = context.carried.versions.as_mut().expect("they were just put there");
        versions.advance(time);
        versions.begin(time);
        for args in writes {
            context.meter = Default::default();
            context.effects.changed.clear();
            let command = lookup(&args[0]).expect("it is a command");
            assert!(!keyspace.execute(command, args, time, &mut context).is_error());
        }
    }
    began.elapsed().as_nanos() as u64 / WRITES
}

fn main() {
    let commands = [
        ("incr k#", 10),
        ("incr k#", 200_000),
        ("hset k# f v", 200_000),
        ("rpush k# job", 1),
        ("rpush k# job", 1000),
    ];
    for (command, keys) in commands {
        let [without, with] = [false, true].map(|are_read| cost(command, keys, are_read));
        println!("{command}, {keys} keys: {without} ns, and {with} if they are read as of a time");
    }
}
