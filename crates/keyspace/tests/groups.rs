//! Consumer groups: beside Redis 8.8 on random commands, and where they differ from it on purpose.

use bytes::Bytes;
use keyspace::{Context, Group, Keyspace, Level, Meter, commands, lookup};
use rand::seq::IndexedRandom;
use resp::{Protocol, Reply};
use std::collections::BTreeSet;
use std::time::{SystemTime, UNIX_EPOCH};
use timestamp::Time;
use waybill_keyspace as keyspace;

use crate::generate::Generator;
use crate::redis::{Redis, Server};

/// Ids are drawn from far in the future, where `*` does not depend on the clock.
const FUTURE: u64 = 9_000_000_000_000;

struct Ours {
    keyspace: Keyspace,
    protocol: Protocol,
    /// In milliseconds. Without it, the clock.
    date: Option<u64>,
}

impl Ours {
    fn at(date: u64) -> Ours {
        Ours { keyspace: Keyspace::new(0..16384), protocol: Protocol::Resp2, date: Some(date) }
    }

    fn run(&mut self, line: &str) -> Reply {
        self.say(&Vec::from_iter(line.split(' ')))
    }
}

impl Server for Ours {
    fn call(&mut self, args: &[Bytes]) -> Reply {
        let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        let time = Time::from_nanos(self.date.unwrap_or(clock) * 1_000_000);
        let mut context = Context { meter: Meter::at(Level::OF_THIS_BUILD), ..Context::default() };
        let mut bytes = Vec::new();
        self.keyspace
            .execute(lookup(&args[0]).unwrap(), args, time, &mut context)
            .encode(self.protocol, &mut bytes);
        Reply::decode(&bytes).unwrap().unwrap().0
    }
}

fn items(reply: &Reply) -> &[Reply] {
    let Reply::Array(items) = reply else { panic!("{reply:?}") };
    items
}

/// The entries that an `XREADGROUP` of one stream returned.
fn entries(reply: &Reply) -> &[Reply] {
    if *reply == Reply::NilArray { &[] } else { items(&items(&items(reply)[0])[1]) }
}

/// Equal, but for the sizes of Redis's own tree, and for times.
fn agree(theirs: &Reply, ours: &Reply, may_be_time: bool) -> bool {
    let pair = |(name, theirs): (&Reply, &Reply), (our_name, ours): (&Reply, &Reply)| {
        let text = format!("{name:?}");
        let is_time = ["idle", "inactive", "-time"].iter().any(|it| text.contains(it));
        name == our_name && (text.contains("radix") || agree(theirs, ours, is_time))
    };
    match (theirs, ours) {
        (Reply::Integer(a @ 0..), Reply::Integer(b @ 0..)) if may_be_time => {
            a.abs_diff(*b) < 60_000
        }
        (Reply::Map(a), Reply::Map(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| pair((&a.0, &a.1), (&b.0, &b.1)))
        }
        (Reply::Array(a), Reply::Array(b)) if a.len() == b.len() => match &a[..] {
            [Reply::Bulk(first), ..] if first == "name" || first == "length" => {
                a.chunks(2).zip(b.chunks(2)).all(|(a, b)| pair((&a[0], &a[1]), (&b[0], &b[1])))
            }
            // A pending or claimed entry ends with its time and its count of deliveries.
            [Reply::Bulk(_), ..] => (0..a.len()).all(|at| agree(&a[at], &b[at], at + 2 == a.len())),
            _ => a.iter().zip(b).all(|(a, b)| agree(a, b, false)),
        },
        _ => theirs == ours,
    }
}

fn compare(protocol: Protocol, seed: u64) {
    let Some(redis) = Redis::start_8() else { return };
    let (mut theirs, mut ours) =
        (redis.connect(protocol), Ours { protocol, date: None, ..Ours::at(0) });
    let seed = seed + 2 * crate::differential::setting("SEED", 0);
    let (mut generator, mut succeeded) = (Generator::new(seed, "", false), BTreeSet::new());
    generator.start_streams_at(FUTURE);
    let mut both = |args: &[Bytes]| {
        // In a transaction nothing blocks, as nothing does in a keyspace.
        let [_, queued] = [theirs.say(&["MULTI"]), theirs.call(args)];
        let expected = match theirs.say(&["EXEC"]) {
            Reply::Array(mut replies) => replies.remove(0),
            _ => queued,
        };
        let got = ours.call(args);
        assert!(agree(&expected, &got, false), "{args:?}\n  redis: {expected:?}\n   ours: {got:?}");
        got
    };
    let words = |line: String| Vec::from_iter(line.split(' ').map(|it| Bytes::from(it.to_owned())));
    let rows = Vec::from_iter(
        commands().iter().filter(|it| it.group == Group::Stream && it.name != "xread"),
    );
    let weight = |name| match name {
        "xadd" | "xreadgroup" => 8,
        "xtrim" | "xsetid" | "xcfgset" => 1,
        _ => 3,
    };
    for step in 0..crate::differential::setting("STEPS", 40_000) {
        let key = generator.key(Group::Stream);
        let command = *rows.choose_weighted(&mut generator.rng, |it| weight(it.name)).unwrap();
        let mut args = generator.call_of(command);
        // A stream with the highest id would take no more entries.
        if matches!(command.name, "xadd" | "xsetid")
            && args.iter().any(|it| it.starts_with(b"1844"))
        {
            continue;
        }
        if let Some(at) = args.iter().position(|it| it == "IDMP" || it == "IDMPAUTO") {
            // Such an entry cannot have an id of its own.
            let id = args[at..].iter().position(|it| it.starts_with(b"900000"));
            id.filter(|_| step % 10 > 0).into_iter().for_each(|id| args[at + id] = "*".into());
            both(&words(format!("XADD {} {FUTURE}-* a b", String::from_utf8_lossy(&args[1]))));
        }
        if !both(&args).is_error() {
            succeeded.insert(command.name);
        }
        both(&words(match step % 1000 {
            // Beyond one of its nodes, Redis trims by them.
            0 => "FLUSHALL".into(),
            step if step % 10 == 1 => format!("XGROUP CREATE {key} g0 0"),
            _ => format!("XINFO STREAM {key} FULL COUNT 0"),
        }));
    }
    assert_eq!(succeeded.len(), rows.len(), "only these ever succeeded: {succeeded:?}");
}

#[test]
fn agree_with_redis_8_in_resp2() {
    compare(Protocol::Resp2, 0);
}

#[test]
fn agree_with_redis_8_in_resp3() {
    compare(Protocol::Resp3, 1);
}

#[test]
fn a_backlog_of_any_size_is_worked_off_in_pages() {
    let (mut ours, total) = (Ours::at(1000), 60_000);
    (0..total).for_each(|number| _ = ours.run(&format!("XADD s * job {number}")));
    ours.run("XGROUP CREATE s g 0");
    let mut drain = |line: &str| {
        ours.date = ours.date.map(|it| it + 100);
        let pages = std::iter::repeat_with(|| entries(&ours.run(line)).to_vec());
        let pages = Vec::from_iter(pages.take_while(|it| !it.is_empty()));
        assert!(pages.len() > 1 && pages[0].len() > 1000, "{} pages", pages.len());
        Vec::from_iter(pages.concat().iter().map(|entry| items(entry)[1].clone()))
    };
    let jobs =
        (0..total).map(|it| Reply::Array(vec![Reply::bulk("job"), Reply::bulk(it.to_string())]));
    let jobs = Vec::from_iter(jobs);
    assert!(drain("XREADGROUP GROUP g first STREAMS s >") == jobs);
    assert!(drain("XREADGROUP GROUP g second CLAIM 100 STREAMS s >") == jobs);
}

#[test]
fn pending_entries_that_were_trimmed_do_not_stand_in_the_way_of_a_claim() {
    let mut ours = Ours::at(1000);
    ours.run("XGROUP CREATE s g 0 MKSTREAM");
    for _ in 0..50_000 {
        ours.run("XADD s MAXLEN 1 * job lost");
        ours.run("XREADGROUP GROUP g dead STREAMS s >");
    }
    ours.date = Some(2000);
    let claim = |_| entries(&ours.run("XREADGROUP GROUP g alive CLAIM 1000 STREAMS s >")).len();
    assert_eq!((0..50).map(claim).sum::<usize>(), 1);
    ours.date = Some(3000);
    assert_eq!(entries(&ours.run("XREADGROUP GROUP g next CLAIM 1000 STREAMS s >")).len(), 1);
    assert_eq!(items(&ours.run("XPENDING s g"))[0], Reply::Integer(50_000));
}

#[test]
fn an_entry_is_claimed_no_sooner_than_asked() {
    let mut ours = Ours::at(1000);
    for line in
        ["XGROUP CREATE s g 0 MKSTREAM", "XADD s * a b", "XREADGROUP GROUP g one STREAMS s >"]
    {
        ours.run(line);
    }
    for (date, claimed) in [(1499, 0), (1500, 1), (1999, 0)] {
        ours.date = Some(date);
        assert_eq!(
            entries(&ours.run("XREADGROUP GROUP g two CLAIM 500 STREAMS s >")).len(),
            claimed
        );
    }
}

#[test]
fn a_repeat_is_known_for_as_long_as_the_stream_says_and_is_then_freed() {
    let mut ours = Ours::at(1000);
    let first = ours.run("XADD s MAXLEN 0 IDMP app job-1 * a b");
    ours.date = Some(100_999);
    assert_eq!(ours.run("XADD s MAXLEN 0 IDMP app job-1 * a b"), first);
    ours.date = Some(101_000);
    assert_ne!(ours.run("XADD s MAXLEN 0 IDMP app job-1 * a b"), first);
    ours.date = Some(201_000);
    ours.run("XADD s MAXLEN 0 * a b");
    let mut plain = Ours::at(1000);
    plain.run("XADD s MAXLEN 0 * a b");
    assert_eq!(ours.keyspace.used_bytes(), plain.keyspace.used_bytes());
}

#[test]
fn a_claim_finds_an_idle_entry_behind_any_run_of_trimmed_ones() {
    let mut ours = Ours::at(1000);
    ours.run("xgroup create s g 0 mkstream");
    for _ in 0..100 {
        (0..1000).for_each(|_| _ = ours.run("xadd s * job old"));
        ours.run("xreadgroup group g old count 1000 streams s >");
    }
    ours.run("xtrim s maxlen 0");
    let job = ours.run("xadd s * job wanted");
    ours.run("xreadgroup group g dies streams s >");
    ours.date = Some(3000);
    let claimed = ours.run("xreadgroup group g live count 10 claim 1000 streams s >");
    assert_eq!(Vec::from_iter(entries(&claimed).iter().map(|it| &items(it)[0])), [&job]);
}
