//! What replication relies on: no input panics, equal histories give equal states, a snapshot
//! stays as it was, chunks rebuild a slot exactly, and no change escapes a stamp.

use crate::generate;

use arbtest::arbtest;
use bytes::Bytes;
use cluster::ShardId;
use generate::Generator;
use keyspace::{
    Access, ChunkError, Context, Effects, How, Keyspace, Kind, SlotBuilder, UndoLog, commands,
    lookup,
};
use rand::RngExt;
use resp::Reply;
use std::collections::BTreeSet;
use timestamp::Time;
use waybill_keyspace as keyspace;

const LEVEL: level::Level = level::Level::OF_THIS_BUILD;

const MS: u64 = 1_000_000;
const START: u64 = 1_800_000_000_000 * MS;

fn words(line: &str) -> Vec<Bytes> {
    line.split(' ').map(|word| Bytes::from(word.to_string())).collect()
}

fn execute(keyspace: &mut Keyspace, args: &[Bytes], time: u64) -> (Reply, Context) {
    let mut context = Context { meter: keyspace::Meter::at(LEVEL), ..Context::default() };
    context.effects.changed = keyspace::Changes::of_every_key();
    (
        keyspace.execute(lookup(&args[0]).unwrap(), args, Time::from_nanos(time), &mut context),
        context,
    )
}

fn run(keyspace: &mut Keyspace, line: &str, time: u64) -> Reply {
    execute(keyspace, &words(line), time).0
}

fn whole() -> Keyspace {
    Keyspace::new(0..16384)
}

fn copy_slot(from: &Keyspace, to: &mut Keyspace, slot: u16, since: u64) -> Result<(), ChunkError> {
    let mut builder = SlotBuilder::new(to, slot);
    from.slot_chunks(slot, Time::from_nanos(since)).try_for_each(|chunk| builder.add(&chunk))?;
    to.set_slot(slot, builder.finish()?);
    Ok(())
}

fn summary(keyspace: &Keyspace, slot: u16) -> impl PartialEq + std::fmt::Debug + use<> {
    let totals = (keyspace.key_count(), keyspace.expiring_count(), keyspace.used_bytes());
    (
        keyspace.slot_digest(slot),
        [keyspace.slot_changed(slot), keyspace.slot_written(slot)],
        keyspace.next_expiry(),
        totals,
    )
}

#[test]
fn a_replica_that_loads_chunks_agrees_with_one_that_ran_the_history() {
    let slot = cluster::slot_of(b"t");
    let mut generator = Generator::new(1, "{t}", true);
    let new = || Keyspace::new(slot..slot + 1);
    let (mut ran, mut loaded, mut time) = (new(), new(), START);
    let mut frozen = (ran.clone(), summary(&ran, slot), time);
    for step in 0..60_000 {
        time += generator.rng.random_range(0..2) * 700_000;
        let (_, args) = generator.command();
        let [ours, theirs] = [&mut ran, &mut loaded].map(|keyspace| {
            let (reply, context) = execute(keyspace, &args, time);
            (reply, context.meter, context.effects.taken, context.effects.changed)
        });
        assert_eq!(ours, theirs, "{args:?}");
        if let Reply::Array(jobs) = &ours.0
            && let Some(Reply::Array(job)) = jobs.last()
            && let [Reply::Integer(token), Reply::Bulk(_), Reply::Integer(_)] = job[..]
        {
            generator.token = token;
        }
        if step % 37 == 0 {
            assert_eq!(
                ran.sweep(Time::from_nanos(time), 1, LEVEL.limits()),
                loaded.sweep(Time::from_nanos(time), 1, LEVEL.limits())
            );
        }
        if step % 50 == 0 {
            assert_eq!(summary(&ran, slot), summary(&loaded, slot));
            assert_eq!(summary(&frozen.0, slot), frozen.1, "a snapshot changed");
            let since;
            (loaded, since) = if step % 100 == 0 { (frozen.0, frozen.2) } else { (new(), 0) };
            copy_slot(&ran, &mut loaded, slot, since).unwrap();
            frozen = (ran.clone(), summary(&ran, slot), time);
        }
    }
    run(&mut ran, &format!("del {}", generator.keys().join(" ")), time);
    ran.sweep(Time::from_nanos(time), usize::MAX, LEVEL.limits());
    assert_eq!((ran.used_bytes(), ran.key_count(), ran.next_expiry()), (0, 0, None));
}

#[test]
fn a_rollback_restores_contents_and_stamps() {
    let slot = cluster::slot_of(b"t");
    let mut generator = Generator::new(3, "{t}", true);
    let (mut keyspace, mut time) = (Keyspace::new(slot..slot + 1), START);
    for round in 0..5000 {
        time += MS / 3;
        execute(&mut keyspace, &generator.command().1, time);
        let before = summary(&keyspace, slot);
        let mut context = Context { undo: Some(UndoLog::default()), ..Context::default() };
        for step in 0..8 {
            let args = if round % 10 == step { words("flushall") } else { generator.command().1 };
            keyspace.execute(
                lookup(&args[0]).unwrap(),
                &args,
                Time::from_nanos(time + 1),
                &mut context,
            );
        }
        context.undo.unwrap().roll_back(&mut keyspace);
        assert_eq!(summary(&keyspace, slot), before);
    }
}

/// Each command is left a little work to spend, so that the meter runs out at every point in it.
#[test]
fn a_command_that_the_meter_stops_has_changed_nothing() {
    let slot = cluster::slot_of(b"t");
    let mut generator = Generator::new(4, "{t}", true);
    let (mut keyspace, mut stopped) = (Keyspace::new(slot..slot + 1), 0);
    for time in (0..40_000).map(|step| START + step * MS / 3) {
        let (command, args) = generator.command();
        let mut unlimited = keyspace.clone();
        let (expected, _) = execute(&mut unlimited, &args, time);
        let before = summary(&keyspace, slot);
        let mut context = Context { meter: keyspace::Meter::at(LEVEL), ..Context::default() };
        context.meter.charge(LEVEL.limits().work() - generator.rng.random_range(0..1000));
        let reply = keyspace.execute(command, &args, Time::from_nanos(time), &mut context);
        if let Err(excess) = context.meter.check() {
            assert_eq!(
                (reply, summary(&keyspace, slot)),
                (context.meter.reply_for(excess), before),
                "{args:?}"
            );
            stopped += 1;
        } else if !command.name.ends_with("scan") {
            // A scan that is short of time gives a shorter page instead.
            assert_eq!((reply, summary(&keyspace, slot)), (expected, summary(&unlimited, slot)));
        }
        keyspace = unlimited;
    }
    assert!(stopped > 1000, "only {stopped} were stopped");
}

#[test]
fn only_named_keys_change_and_every_change_is_stamped() {
    let mut generator = Generator::new(2, "", true);
    let (mut keyspace, mut time, keys) = (whole(), START, generator.keys());
    let observe = |keyspace: &Keyspace, key: &String, time| {
        let contents = [
            "get K",
            "lrange K 0 -1",
            "hgetall K",
            "smembers K",
            "zrange K 0 -1 withscores",
            "pexpiretime K",
            "xinfo stream K full count 0",
        ]
        .map(|line| {
            let args = words(&line.replace('K', key));
            keyspace.read(lookup(&args[0]).unwrap(), &args, time).reply
        });
        (contents, keyspace.stamp(key.as_bytes(), time))
    };
    let mut seen: Vec<_> =
        keys.iter().map(|key| observe(&keyspace, key, Time::from_nanos(time))).collect();
    for step in 0..20_000 {
        time += MS / 3;
        keyspace.sweep(Time::from_nanos(time), usize::from(step % 20 == 0), LEVEL.limits());
        let before: Vec<_> =
            keys.iter().map(|key| observe(&keyspace, key, Time::from_nanos(time))).collect();
        let (command, args) = generator.command();
        let earlier = keyspace.clone();
        let (reply, context) = execute(&mut keyspace, &args, time);
        for ((key, seen), before) in keys.iter().zip(&mut seen).zip(before) {
            assert!(before.1 > seen.1 || before == *seen, "{key} expired without a new stamp");
            *seen = observe(&keyspace, key, Time::from_nanos(time));
            if *seen == before {
                continue;
            }
            assert_eq!(seen.1, Time::from_nanos(time), "{args:?} did not stamp {key}");
            assert!(command.access == Access::Write && !reply.is_error(), "{args:?}");
            let named = command.keys(&args).iter().any(|named| *named == key);
            assert!(named || command.name.starts_with("flush"), "{args:?} changed {key}");
            let [was, is] =
                [&earlier, &keyspace].map(|it| it.kind_of(key.as_bytes(), Time::from_nanos(time)));
            let changes = context.effects.changed.as_slice().iter();
            let mut hows =
                changes.filter(|it| it.key == key || it.how == How::Flushed).map(|it| it.how);
            assert!(hows.clone().next().is_some(), "{args:?} did not list {key}");
            if was != is && matches!(is, Some(Kind::List | Kind::SortedSet)) {
                assert!(hows.any(How::may_give_item), "{args:?} woke nobody");
            } else if was == Some(Kind::Stream) || is == Some(Kind::Stream) {
                assert!(hows.any(How::concerns_stream), "{args:?} woke no consumer");
            }
        }
    }
}

#[test]
fn no_arguments_make_a_command_panic() {
    arbtest(|u| {
        let mut generator = Generator::new(u.arbitrary()?, "", true);
        let mut keyspace = Keyspace::new(u.choose(&[0..16384, 3000..12000])?.clone());
        let mut time = *u.choose(&[0, START, u64::MAX - 5 * MS])?;
        while !u.is_empty() {
            let (command, mut args) = generator.command();
            if args.len() > 1 && u.ratio(1, 3)? {
                let at = u.int_in_range(1..=args.len() - 1)?;
                args[at] = match u.int_in_range(0..=2)? {
                    0 => u.bytes(u.len().min(at * 2))?.to_vec().into(),
                    1 => (u.arbitrary::<i64>()? >> u.int_in_range(0..=63)?).to_string().into(),
                    _ => format!(
                        "{}.{}e{}",
                        u.arbitrary::<i8>()?,
                        u.arbitrary::<u64>()?,
                        u.arbitrary::<i64>()? >> u.int_in_range(0..=63)?
                    )
                    .into(),
                };
            }
            time = time.saturating_add(MS);
            let _ = (command.keys(&args), command.timeout(&args), keyspace::cursor_slot(&args));
            execute(&mut keyspace, &args, time);
            keyspace.sweep(Time::from_nanos(time), 1, LEVEL.limits());
        }
        Ok(())
    })
    .size_min(512)
    .budget_ms(3000);
}

#[test]
fn damaged_chunks_give_an_error_or_a_usable_slot() {
    let slot = cluster::slot_of(b"t");
    let mut source = whole();
    for line in [
        "set {t}s v px 9",
        "rpush {t}l a b c",
        "hset {t}h a 1 b 2",
        "xadd {t}x 1 a b",
        "xadd {t}x 2 a b",
        "sadd {t}t a b",
        "zadd {t}z 1 a inf b",
    ] {
        run(&mut source, line, START);
    }
    let chunk = source.slot_chunks(slot, Time::ZERO).next().unwrap();
    let load = |bytes: &[u8]| {
        let mut builder = SlotBuilder::new(&source, slot);
        builder.add(bytes).and_then(|()| builder.finish())
    };
    for at in 0..chunk.len() {
        assert!(load(&chunk[..at]).is_err(), "accepted {at} of {} bytes", chunk.len());
        for byte in [0, 1, 2, 3, 4, 5, 6, 128, 255] {
            let Ok(built) = load(&[&chunk[..at], &[byte], &chunk[at + 1..]].concat()) else {
                continue;
            };
            let mut target = whole();
            target.set_slot(slot, built);
            target.sweep(Time::MAX, 9, LEVEL.limits());
            run(&mut target, "zpopmin {t}z 9", START);
            for line in ["xrevrange {t}x + -", "xadd {t}x minid 2 * a b", "xdel {t}x 2", "del {t}x"]
            {
                run(&mut target, line, START);
            }
            run(&mut target, "del {t}s {t}l {t}h {t}t {t}z", START);
        }
    }
    assert_eq!(copy_slot(&source, &mut whole(), slot, START + 1), Err(ChunkError::MissingFromBase));
}

#[test]
fn huge_values_span_bounded_chunks_and_go_by_name_if_unchanged() {
    let slot = cluster::slot_of(b"t");
    let (mut source, mut target) = (whole(), whole());
    for n in 0..50_000 {
        for line in [
            "rpush {t}list N",
            "hset {t}hash N N",
            "sadd {t}set N",
            "zadd {t}sorted 1 N",
            "set {t}N N",
            "xadd {t}stream * N N",
        ] {
            run(&mut source, &line.replace('N', &format!("{n:050}")), START);
        }
    }
    let sizes: Vec<_> = source.slot_chunks(slot, Time::ZERO).map(|chunk| chunk.len()).collect();
    assert!(sizes.len() > 10 && sizes.iter().all(|size| *size < (1 << 20) + 200), "{sizes:?}");
    copy_slot(&source, &mut target, slot, 0).unwrap();
    run(&mut source, "set {t}new 1", START + 2);
    let again: usize =
        source.slot_chunks(slot, Time::from_nanos(START + 1)).map(|chunk| chunk.len()).sum();
    assert!(again < sizes.iter().sum::<usize>() / 4);
    copy_slot(&source, &mut target, slot, START + 1).unwrap();
    assert_eq!(summary(&source, slot), summary(&target, slot));
}

#[test]
fn the_digest_sees_every_part_of_a_key() {
    let variants = [
        "set k a",
        "set k b",
        "set k a px 9",
        "rpush k a b",
        "rpush k b a",
        "rpush k ab",
        "hset k a b",
        "hset k b a",
        "sadd k a b",
        "sadd k ab",
        "zadd k 1 a 2 b",
        "zadd k 1 a 3 b",
        "zadd k 2 a 1 b",
        "xadd k 1 a b",
        "xadd k 2 a b",
        "xadd k 1 b a",
        "xadd k maxlen 0 1 a b",
        "xadd k maxlen 0 2 a b",
        "set {k}2 a",
    ];
    let digest = |line: &str, time| {
        let mut keyspace = whole();
        run(&mut keyspace, line, time);
        keyspace.slot_digest(cluster::slot_of(b"k"))
    };
    let digests = variants.iter().flat_map(|line| [digest(line, START), digest(line, START + 1)]);
    assert_eq!(digests.collect::<BTreeSet<_>>().len(), 2 * variants.len());
    assert_eq!(digest("hset k a 1 b 2", START), digest("hset k b 2 a 1", START));
}

#[test]
fn expiry_follows_order_time_and_needs_no_read() {
    let mut keyspace = whole();
    run(&mut keyspace, "set a 1 px 1500", START);
    run(&mut keyspace, "set b 1 px 9000", START);
    let end = START + 1501 * MS;
    assert_eq!(run(&mut keyspace, "ttl a", START), Reply::Integer(2));
    assert_eq!(run(&mut keyspace, "ttl a", START + MS), Reply::Integer(1));
    assert_eq!(run(&mut keyspace, "pttl a", end - 1), Reply::Integer(0));
    let read = |line: &str, time| {
        let reading =
            keyspace.read(lookup(&words(line)[0]).unwrap(), &words(line), Time::from_nanos(time));
        (reading.reply, reading.stamp.nanos(), reading.expires.nanos())
    };
    assert_eq!(read("get a", end - 1), (Reply::bulk("1"), START, end));
    assert_eq!(read("get a", end), (Reply::Nil, end, u64::MAX));
    assert_eq!(read("dbsize", end - 1), (Reply::Integer(2), START, end));
    assert_eq!(read("dbsize", end), (Reply::Integer(1), end, START + 9001 * MS));
    assert_eq!(read("keys *", end).0, Reply::Array(vec![Reply::bulk("b")]));
    assert_eq!(
        (keyspace.next_expiry(), keyspace.sweep(Time::from_nanos(end - 1), 9, LEVEL.limits())),
        (Some(Time::from_nanos(end)), 0)
    );
    assert_eq!(
        (keyspace.sweep(Time::from_nanos(end + 5), 9, LEVEL.limits()), keyspace.key_count()),
        (1, 1)
    );
    assert_eq!(keyspace.stamp(b"a", Time::from_nanos(end + 5)), Time::from_nanos(end));
}

#[test]
fn pops_report_what_they_took_and_moves_do_not() {
    let mut keyspace = whole();
    let mut effects = |line| execute(&mut keyspace, &words(line), START).1.effects;
    let taken = |effects: Effects| -> Vec<_> {
        let strings = effects.taken.iter().flat_map(|(key, item, _)| [key, item]);
        strings.map(Bytes::copy_from_slice).collect()
    };
    let made = |effects: &Effects| -> Vec<_> {
        let made = effects.changed.as_slice().iter().filter(|it| it.how.may_give_item());
        made.map(|it| it.key.clone()).collect()
    };
    let needed = |line| -> Vec<_> {
        let args = words(line);
        lookup(&args[0]).unwrap().needs(&args).into_iter().map(|it| it.0.clone()).collect()
    };
    assert_eq!(needed("blpop p q 0"), words("p q"));
    assert_eq!(needed("blmpop 0 2 p q left"), words("p q"));
    assert_eq!(needed("blmove q p left left 0"), words("q"));
    let idle = effects("lpop q");
    assert!(needed("lpop q").is_empty() && idle.changed.is_empty() && taken(idle).is_empty());
    assert_eq!(made(&effects("rpush q 1 2 3 4 5 6 7")), words("q"));
    assert_eq!(taken(effects("lpop q")), words("q 1"));
    assert_eq!(taken(effects("rpop q 2")), words("q 7 q 6"));
    assert_eq!(taken(effects("blpop p q 0")), words("q 2"));
    assert_eq!(taken(effects("blmpop 0 2 p q left count 2")), words("q 3 q 4"));
    let moved = effects("brpoplpush q p 0");
    assert_eq!(made(&moved), words("p"));
    assert!(taken(moved).is_empty());
}

#[test]
fn a_scan_crosses_shards_and_returns_lasting_keys_once_despite_churn() {
    let mut shards: Vec<_> =
        (0..3).map(|shard| Keyspace::new(cluster::slots_of(ShardId(shard), 3))).collect();
    let write = |shards: &mut [Keyspace], line: String| {
        run(&mut shards[cluster::shard_of(cluster::slot_of(&words(&line)[1]), 3)], &line, START)
    };
    let lasting: Vec<_> = (0..2000).map(|n| format!("{{{}}}stay{n}", n % 7)).collect();
    lasting.iter().for_each(|key| _ = write(&mut shards, format!("set {key} 1")));
    let (mut args, mut found) = (words("scan 0 match *stay*"), Vec::new());
    for round in 0.. {
        write(&mut shards, format!("set {{{}}}go{round} 1", round % 7));
        write(&mut shards, format!("del {{{}}}go{}", round / 2 % 7, round / 2));
        let shard = cluster::shard_of(keyspace::cursor_slot(&args).unwrap(), 3);
        let Reply::Array(page) = execute(&mut shards[shard], &args, START).0 else { panic!() };
        let [Reply::Bulk(cursor), Reply::Array(keys)] = &page[..] else { panic!() };
        found.extend_from_slice(keys);
        args[1] = cursor.clone();
        if cursor == "0" {
            break;
        }
    }
    assert_eq!(found.len(), lasting.len());
    assert!(lasting.iter().all(|key| found.contains(&Reply::bulk(key))));
}

#[test]
fn random_fields_are_fair_and_distinct() {
    let mut keyspace = whole();
    (0..200).for_each(|n| _ = run(&mut keyspace, &format!("hset h {n} v"), START));
    let mut draw = |line| {
        let Reply::Array(fields) = run(&mut keyspace, line, START) else { panic!() };
        (0..200).map(move |n| fields.iter().filter(|f| **f == Reply::bulk(n.to_string())).count())
    };
    assert!(draw("hrandfield h -20000").all(|times| (55..145).contains(&times)));
    assert_eq!(draw("hrandfield h 150").filter(|times| *times == 1).count(), 150);
}

#[test]
fn random_members_are_fair_even_if_a_transaction_pops_and_adds_them_back() {
    let (mut keyspace, mut times) = (whole(), [0; 10]);
    run(&mut keyspace, "sadd s 0 1 2 3 4 5 6 7 8 9", START);
    let mut context = Context::default();
    for _ in 0..1000 {
        let mut run = |args: &[Bytes]| {
            keyspace.execute(lookup(&args[0]).unwrap(), args, Time::from_nanos(START), &mut context)
        };
        let Reply::Bulk(member) = run(&words("spop s")) else { panic!() };
        times[usize::from(member[0] - b'0')] += 1;
        run(&["sadd".into(), "s".into(), member]);
    }
    assert!(times.iter().all(|times| (60..140).contains(times)), "{times:?}");
}

#[test]
fn sort_goes_by_number_and_then_by_text() {
    let mut keyspace = whole();
    run(&mut keyspace, "rpush q 10 1.0 -inf 9 1 1e0", START);
    let sorted = |line: &str| Reply::Array(words(line).into_iter().map(Reply::Bulk).collect());
    assert_eq!(run(&mut keyspace, "sort q", START), sorted("-inf 1 1.0 1e0 9 10"));
    assert_eq!(run(&mut keyspace, "sort q desc limit 1 2", START), sorted("9 1e0"));
    assert!(run(&mut keyspace, "sort q by weight_*", START).is_error());
    run(&mut keyspace, "rpush q x", START);
    assert!(run(&mut keyspace, "sort q", START).is_error());
}

#[test]
fn small_requests_cannot_cost_much() {
    let mut keyspace = whole();
    run(&mut keyspace, "setrange big 16777215 x", START);
    run(&mut keyspace, "setrange longest 67108863 x", START);
    run(&mut keyspace, "hset h f v", START);
    run(&mut keyspace, &format!("set {} 1", "a".repeat(100_000)), START);
    let item = "i".repeat(1 << 20);
    (0..130).for_each(|_| _ = run(&mut keyspace, &format!("rpush q {item}"), START));
    let before = keyspace.used_bytes();
    for line in [
        "append longest x",
        "setrange other 9223372036854775807 x",
        "hrandfield h -9223372036854775807",
        "lcs big big",
        "mget big big big big big big big big big",
        "lrange q 0 -1",
        "lpop q 1000",
        &format!("keys *{}b", "a".repeat(5000)),
    ] {
        assert!(run(&mut keyspace, line, START).is_error(), "{line}");
    }
    assert_eq!(keyspace.used_bytes(), before);
    assert_eq!(
        run(&mut keyspace, &format!("keys {}b", "a*".repeat(40)), START),
        Reply::Array(vec![])
    );
}

#[test]
fn a_command_with_another_shards_key_changes_nothing() {
    let slot = cluster::slot_of(b"a");
    let mut keyspace = Keyspace::new(slot..slot + 1);
    run(&mut keyspace, "rpush a 1", START);
    let before = summary(&keyspace, slot);
    for line in ["mset a 1 b 2", "del a b", "lmove a b left left", "rename a b", "get b"] {
        let reply = run(&mut keyspace, line, START + 1);
        assert!(matches!(&reply, Reply::Error(text) if text.starts_with("CROSSSLOT")), "{line}");
        assert_eq!(summary(&keyspace, slot), before, "{line}");
    }
}

#[test]
fn nothing_stored_keeps_the_request_alive() {
    let request = Bytes::from(vec![b'x'; 10_000]);
    let mut keyspace = whole();
    for line in [
        "set V V px 9",
        "rename V l",
        "append s V",
        "rpush q V",
        "hset h V V",
        "xadd x * V V",
        "sadd t V",
        "zadd z 1 V",
    ] {
        let fill = |word: Bytes| if word == "V" { request.slice(..5000) } else { word };
        let args: Vec<_> = words(line).into_iter().map(fill).collect();
        assert!(!execute(&mut keyspace, &args, START).0.is_error());
    }
    assert!(request.is_unique());
}

#[test]
fn every_command_is_found_in_any_case() {
    for command in commands() {
        assert_eq!(lookup(command.name.to_uppercase().as_bytes()).unwrap().name, command.name);
    }
    assert!(["", "g", "gets", "saddle"].iter().all(|name| lookup(name.as_bytes()).is_none()));
}

/// A row whose key specification left out a key would let its user past the guard.
#[test]
fn a_command_that_the_guard_allows_neither_shows_nor_changes_another_key() {
    let keys = Some(vec!["*[01]".into()]);
    let user = cluster::User { keys, ..cluster::User::new("app", cluster::Role::ReadWrite) };
    let permissions = user.permissions().unwrap();
    let mut generator = Generator::new(5, "{t}", false);
    let others = Vec::from_iter(generator.keys().into_iter().filter(|key| key.ends_with('2')));
    let (mut keyspace, mut allowed) = (whole(), 0);
    for time in (START..).step_by(1000).take(40_000) {
        let ((command, args), meter) = (generator.command(), keyspace::Meter::default());
        let guard = keyspace::Guard::new(&permissions, &meter);
        if guard.check(cluster::Database::ZERO, command, &args).is_err() {
            execute(&mut keyspace, &args, time);
            continue;
        }
        allowed += 1;
        let mut without_others = keyspace.clone();
        run(&mut without_others, &format!("del {}", others.join(" ")), time);
        let replies = [&mut keyspace, &mut without_others].map(|keyspace| {
            let mut reply = execute(keyspace, &args, time + 1).0;
            keyspace::Listing::of(command, &args).inspect(|&it| guard.conceal(it, &mut reply));
            reply
        });
        // Other keys are counted, and fill pages.
        assert!(replies[0] == replies[1] || matches!(command.name, "dbsize" | "scan"), "{args:?}");
        for key in &others {
            let exists = run(&mut without_others, &format!("exists {key}"), time + 1);
            assert_eq!(exists, Reply::Integer(0), "{args:?}");
            let is_there = run(&mut keyspace, &format!("exists {key}"), time + 1) != exists;
            let now = Time::from_nanos(time + 1);
            assert!(!is_there || keyspace.stamp(key.as_bytes(), now) < now, "{args:?}");
        }
    }
    assert!((10_000..35_000).contains(&allowed), "{allowed}");
}

#[test]
fn tombstones_and_their_thinning_reach_checkpoints_and_takers() {
    let slot = cluster::slot_of(b"t");
    let (mut giver, mut loaded, mut taker) = (whole(), whole(), Keyspace::new(0..0));
    let mut time = START;
    // The last round has more than fit in a chunk.
    for (round, count) in [100, 100, 70_000].into_iter().enumerate() {
        for is_thinning in [false, true] {
            let (earlier, since) = (giver.clone(), time);
            for key in (0..count).filter(|_| !is_thinning) {
                time += 1;
                run(&mut giver, &format!("set {{t}}{round}-{key} 1"), time);
                run(&mut giver, &format!("del {{t}}{round}-{key}"), time);
            }
            time += 1;
            if is_thinning {
                giver.thin_tombstones(80, Time::from_nanos(time), Default::default);
                assert!(giver.slot_chunks(slot, Time::ZERO).flatten().count() < 1000);
                assert_eq!(giver.slot_written(slot), earlier.slot_written(slot));
            }
            assert!(giver.slot_changed(slot) > Time::from_nanos(since));
            copy_slot(&giver, &mut loaded, slot, since).unwrap();
            assert_eq!(summary(&loaded, slot), summary(&giver, slot));
            send_patch(&giver, &earlier, &mut taker, slot);
        }
    }
}

/// Brings a taker's copy from `earlier` up to `giver`, as one pass of a move does. Returns the bytes sent.
fn send_patch(giver: &Keyspace, earlier: &Keyspace, taker: &mut Keyspace, slot: u16) -> usize {
    let base = earlier.clone_slot(slot);
    let patch = giver.clone_slot(slot).patch_from(&base).unwrap();
    let chunks = Vec::from_iter(patch.written.into_chunks(slot, Time::ZERO, Some(base)));
    let mut builder = SlotBuilder::new(taker, slot);
    chunks.iter().for_each(|chunk| builder.add(chunk).unwrap());
    let patch = keyspace::Patch { written: builder.finish().unwrap(), removed: patch.removed };
    taker.import_patch(slot, patch, giver.slot_changed(slot));
    assert_eq!(taker.slot_digest(slot), giver.slot_digest(slot));
    assert_eq!(taker.slot_bytes(slot), giver.slot_bytes(slot));
    chunks.iter().map(Vec::len).sum()
}

#[test]
fn patches_keep_a_copy_equal_through_any_commands() {
    let slot = cluster::slot_of(b"t");
    let mut generator = Generator::new(5, "{t}", true);
    let (mut giver, mut taker) = (Keyspace::new(slot..slot + 1), Keyspace::new(0..0));
    let mut earlier = giver.clone();
    for step in 0..30_000 {
        execute(&mut giver, &generator.command().1, START + step * MS / 3);
        if generator.rng.random_ratio(1, 10) {
            send_patch(&giver, &earlier, &mut taker, slot);
            earlier = giver.clone();
        }
    }
}

#[test]
fn a_patch_of_a_large_collection_holds_little_more_than_its_changes() {
    let slot = cluster::slot_of(b"t");
    let queue = ["rpush {t} newN", "lpop {t}", "lpush {t} newN", "rpop {t}", "lset {t} 9 N"];
    let kinds: [(&str, &[&str]); 10] = [
        ("append {t} N", &["append {t} N", "setrange {t} 9K N", "setbit {t} 3000K 1"]),
        ("rpush {t} N", &queue),
        ("rpush {t} N", &["lset {t} 5000 N", "lset {t} 15000 N", "linsert {t} after 0M N"]),
        ("xadd {t} 1-K f N", &["xdel {t} 1-5K", "xdel {t} 1-15K"]),
        ("xadd {t} * f N", &["xadd {t} * f newN", "xtrim {t} maxlen 19950"]),
        ("xadd {t} idmp pK N * f N", &["xadd {t} idmp pK newN * f N"]),
        (
            "xgroup create {t} g 0 mkstream; xadd {t} 1-K f N; xreadgroup group g cK streams {t} >",
            &["xack {t} g 1-5K", "xclaim {t} g new 0 1-7K", "xgroup delconsumer {t} g c9K"],
        ),
        ("hset {t} N old", &["hset {t} newN v", "hset {t} N new", "hdel {t} 1N"]),
        ("sadd {t} N", &["sadd {t} newN", "spop {t}"]),
        ("zadd {t} 1 N", &["zadd {t} 2 newN", "zadd {t} 3 N", "zpopmin {t}"]),
    ];
    for (fill, changes) in kinds {
        let (mut giver, mut taker) = (Keyspace::new(slot..slot + 1), Keyspace::new(0..0));
        let (mut earlier, mut time) = (giver.clone(), START);
        let mut play = |giver: &mut Keyspace, line: &str, number: usize| {
            time += MS;
            let line = line.replace('N', &format!("{number:040}"));
            let line =
                line.replace('M', &format!("{:039}", 10_000)).replace('K', &format!("{number:03}"));
            for line in line.split("; ").filter(|it| number == 0 || !it.contains("mkstream")) {
                assert!(!run(giver, line, time).is_error(), "{line}");
            }
        };
        (0..20_000).for_each(|number| play(&mut giver, fill, number));
        let whole = send_patch(&giver, &earlier, &mut taker, slot);
        for round in 0..3 {
            earlier = giver.clone();
            for number in round * 100..round * 100 + 100 {
                changes.iter().for_each(|line| play(&mut giver, line, number));
            }
            let sent = send_patch(&giver, &earlier, &mut taker, slot);
            assert!(sent < whole / 10, "{sent} of {whole} bytes after `{fill}`");
        }
    }
}

#[test]
fn patches_keep_a_large_string_equal_as_it_grows_and_shrinks() {
    let slot = cluster::slot_of(b"t");
    let (mut giver, mut taker) = (Keyspace::new(slot..slot + 1), Keyspace::new(0..0));
    let lengths = [10_000, 12_288, 50_001, 12_288, 12_287, 9_000, 100, 20_000];
    for (step, length) in (0..).zip(lengths) {
        let earlier = giver.clone();
        run(&mut giver, &format!("set {{t}} {}", "x".repeat(length)), START + step * MS);
        send_patch(&giver, &earlier, &mut taker, slot);
    }
}

#[test]
fn a_confined_scan_gives_each_own_key_once_and_never_stops_at_a_forbidden_one() {
    let keys = Some(vec!["*mine*".into()]);
    let user = cluster::User { keys, ..cluster::User::new("app", cluster::Role::ReadOnly) };
    let added = keyspace::confine(&user.permissions().unwrap());
    for tag in ["", "{t}"] {
        let mut keyspace = whole();
        let own = BTreeSet::from_iter((0..5).map(|it| Bytes::from(format!("{tag}mine{it}"))));
        let others = (0..200_000).map(|it| Bytes::from(format!("{tag}other{it}")));
        let place =
            |key: &Bytes| u64::from(cluster::slot_of(key)) << 32 | keyspace::position_of(key) >> 32;
        let forbidden = BTreeSet::from_iter(others.clone().map(|it| place(&it)));
        for key in others.chain(own.clone()) {
            execute(&mut keyspace, &["set".into(), key, "1".into()], START);
        }
        for count in [1, 1000] {
            let (mut cursor, mut missing, mut pages) = (0, own.clone(), 0);
            while pages == 0 || cursor != 0 {
                let args = [&words(&format!("scan {cursor} count {count}"))[..], &added].concat();
                let reply = execute(&mut keyspace, &args, START).0;
                let Reply::Array(halves) = &reply else { panic!("{reply:?}") };
                let [Reply::Bulk(next), Reply::Array(found)] = &halves[..] else { panic!() };
                assert!(found.iter().all(|it| matches!(it, Reply::Bulk(it) if missing.remove(it))));
                (cursor, pages) = (resp::parse_integer(next).unwrap() as u64, pages + 1);
                assert!(!forbidden.contains(&cursor) && pages < 1000, "{cursor}");
            }
            assert!(missing.is_empty() && pages > 1, "{missing:?} after {pages} pages");
        }
    }
}
