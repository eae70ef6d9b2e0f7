//! A field that has ended is gone for every command, whether or not it has been swept.

use bytes::Bytes;
use cluster::SlotSet;
use keyspace::{Context, Group, Keyspace, Level, SlotBuilder};
use rand::RngExt;
use rand::seq::IndexedRandom;
use resp::Reply;
use timestamp::Time;
use waybill_keyspace as keyspace;

use crate::generate::Generator;
use crate::redis::{self, Server};

const START: u64 = 1_800_000_000_000;

struct Shard {
    keyspace: Keyspace,
    millis: u64,
}

fn time(millis: u64) -> Time {
    Time::from_nanos((START + millis) * 1_000_000)
}

fn words(line: &str) -> Vec<Bytes> {
    line.split(' ').map(|it| Bytes::from(it.to_owned())).collect()
}

fn integers<const N: usize>(numbers: [i64; N]) -> Reply {
    Reply::Array(numbers.map(Reply::Integer).into())
}

impl Shard {
    fn new() -> Shard {
        Shard { keyspace: Keyspace::new(SlotSet::all()), millis: 0 }
    }

    fn run(&mut self, line: &str) -> Reply {
        self.call(&words(line))
    }

    fn sweep(&mut self, budget: usize) -> usize {
        self.keyspace.sweep(time(self.millis), budget, Level::OF_THIS_BUILD.limits())
    }
}

impl Server for Shard {
    fn call(&mut self, args: &[Bytes]) -> Reply {
        let command = keyspace::lookup(&args[0]).unwrap();
        self.keyspace.execute(command, args, time(self.millis), &mut Context::default())
    }
}

#[test]
fn no_command_can_tell_whether_ended_fields_have_been_swept() {
    let (mut swept, mut lazy, mut generator) =
        (Shard::new(), Shard::new(), Generator::new(0, "", true));
    let of_keys =
        ["exists", "type", "dbsize", "keys", "scan", "copy", "renamenx", "pttl", "persist"];
    let rows = keyspace::commands()
        .iter()
        .filter(|it| it.group == Group::Hash || of_keys.contains(&it.name));
    let (rows, mut ended) = (Vec::from_iter(rows), 0);
    for step in 0..30_000 {
        let row = if step % 4 == 0 {
            keyspace::lookup(b"hpexpire").unwrap()
        } else {
            rows.choose(&mut generator.rng).unwrap()
        };
        let args = if step % 300 == 0 { words("flushall") } else { generator.call_of(row) };
        swept.millis += generator.rng.random_range(0..10);
        lazy.millis = swept.millis;
        ended += swept.sweep(usize::MAX);
        redis::compare(&mut swept, &mut lazy, &args);
        if let Reply::Array(drawn) = lazy.run("hrandfield h0 -3") {
            let Reply::Array(all) = swept.run("hkeys h0") else { panic!("it is a hash") };
            assert!(drawn.iter().all(|it| all.contains(it)), "{drawn:?}");
        }
    }
    assert!(ended > 300, "{ended}");
}

#[test]
fn a_field_ends_after_its_last_millisecond_and_the_hash_with_its_last_field() {
    let mut shard = Shard::new();
    shard.run("hsetex h px 10 fields 2 a 1  2");
    shard.run("hsetex h px 20 fields 1 b 1");
    for (millis, found) in [(10, [3, 1, 1]), (11, [1, 1, 1]), (20, [1, 1, 1]), (21, [0, 0, 0])] {
        shard.millis = millis;
        assert_eq!(
            ["hlen h", "exists h", "dbsize"].map(|it| shard.run(it)),
            found.map(Reply::Integer)
        );
    }
    assert_eq!((shard.sweep(9), shard.keyspace.used_bytes()), (1, 0));
    assert_eq!(shard.keyspace.next_expiry(), None);
}

#[test]
fn a_sweep_frees_no_more_fields_than_its_budget() {
    let (mut shard, mut plain) = (Shard::new(), Shard::new());
    for it in [&mut shard, &mut plain] {
        it.run("hsetex h ex 10 fields 1 kept 1");
    }
    (0..1000).for_each(|it| _ = shard.run(&format!("hsetex h px {} fields 1 {it} 1", 1 + it % 7)));
    shard.millis = 8;
    assert_eq!([600, 600, 600].map(|it| shard.sweep(it)), [600, 400, 0]);
    assert_eq!(shard.keyspace.used_bytes(), plain.keyspace.used_bytes());
}

/// Otherwise no read of a large hash would hold for longer than a millisecond.
#[test]
fn a_read_depends_only_on_the_ends_of_the_fields_that_it_shows() {
    let mut shard = Shard::new();
    [10, 20, 30]
        .into_iter()
        .for_each(|it| _ = shard.run(&format!("hsetex h px {it} fields 1 {it} x")));
    for (line, from, until) in [("hget h 30", 0, 31), ("hget h 10", 11, 31), ("hlen h", 11, 21)] {
        let args = words(line);
        let reading = shard.keyspace.read(keyspace::lookup(&args[0]).unwrap(), &args, time(15));
        assert_eq!((reading.stamp, reading.expires), (time(from), time(until)), "{line}");
    }
}

#[test]
fn expiries_move_to_a_shard_of_another_age_whole_and_as_edits() {
    let (mut giver, mut taker, slot) = (Shard::new(), Shard::new(), cluster::slot_of(b"h"));
    let mut earlier = None;
    for line in [
        "hsetex h px 100 fields 3 a 1 b 1 c 1",
        "hpexpire h 500 fields 1 b",
        "hpersist h fields 1 c",
    ] {
        giver.run(line);
        let mut builder = SlotBuilder::new(&taker.keyspace, slot).shifted(7);
        let present = giver.keyspace.clone_slot(slot);
        for chunk in present.clone().into_chunks(slot, Time::ZERO, earlier.replace(present)) {
            builder.add(&chunk).unwrap();
        }
        taker.keyspace.set_slot(slot, builder.finish().unwrap());
    }
    assert_eq!(taker.run("hpttl h fields 3 a b c"), integers([107, 507, -1]));
    taker.keyspace.shift_expiries(
        &SlotSet::all(),
        time(200).nanos(),
        1000,
        (time(0), level::Level::OF_THIS_BUILD),
        &mut Default::default(),
    );
    assert_eq!(taker.run("hpttl h fields 3 a b c"), integers([-2, 1507, -1]));
}
