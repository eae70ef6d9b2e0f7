//! A read that is given a trail and a sink must answer and cost exactly as one that is not.

use std::collections::BTreeSet;

use cluster::Database;
use resp::{Protocol, Sink};
use timestamp::Time;
use waybill_keyspace::{Access, Context, Keyspace, Level, Meter, ReadOptions, Reading};

use crate::generate::Generator;

#[test]
fn a_reply_that_is_written_directly_is_the_same() {
    let mut written = BTreeSet::new();
    for seed in 0..20 {
        let (mut generator, mut keyspace) =
            (Generator::new(seed, "", true), Keyspace::new(0..16384));
        let (protocol, mut trails) =
            ([Protocol::Resp2, Protocol::Resp3][seed as usize % 2], [None]);
        for step in 1..10_000 {
            let ((command, args), time) = (generator.command(), Time::from_nanos(step * 100_000));
            if command.access == Access::Write {
                let context =
                    &mut Context { meter: Meter::at(Level::OF_THIS_BUILD), ..Context::default() };
                keyspace.execute(command, &args, time, context);
                continue;
            }
            // Every third trail is an old one, of some other key.
            if let Some(key) = args.get(1).filter(|_| step % 3 > 0) {
                keyspace.warm(&[(cluster::slot_of(key), key)], &mut trails);
            }
            let read = |options: ReadOptions| {
                let mut meter = Meter::at(Level::OF_THIS_BUILD);
                meter.limit_to(if step % 5 == 0 { 400 + step as usize / 5 } else { usize::MAX });
                let reading =
                    keyspace.read_metered(Database::ZERO, command, &args, time, options, &meter);
                (reading, meter.has_run_out())
            };
            let (mut expected, mut found) = (b"earlier".to_vec(), b"earlier".to_vec());
            let (plain, has_run_out) = read(ReadOptions::default());
            let direct = Sink::lend(&mut found, protocol, |sink| {
                Ok::<_, ()>(read(ReadOptions { salt: 0, trail: trails[0], sink: Some(sink) }))
            });
            let (direct, has_run_out_too) = direct.unwrap();
            assert_eq!(has_run_out, has_run_out_too, "{args:?}");
            if has_run_out {
                assert!(found == expected && direct.reply.is_error(), "{args:?}");
                continue;
            } else if found == expected {
                direct.reply.encode(protocol, &mut found);
            } else {
                written.insert(command.name);
            }
            plain.reply.encode(protocol, &mut expected);
            assert_eq!(
                found.escape_ascii().to_string(),
                expected.escape_ascii().to_string(),
                "{args:?}"
            );
            assert_eq!(Reading { reply: plain.reply.clone(), ..direct }, plain, "{args:?}");
        }
    }
    for name in "get mget hget hmget hgetall lrange smembers zrange zrandmember xrange".split(' ') {
        assert!(written.contains(name), "{name}");
    }
}

/// Gateways give one answer to several reads of any other command.
#[test]
fn only_reads_whose_rows_say_so_draw() {
    let (mut generator, mut keyspace) = (Generator::new(0, "", true), Keyspace::new(0..16384));
    let mut drawing = BTreeSet::new();
    for step in 1..200_000 {
        let ((command, args), time) = (generator.command(), Time::from_nanos(step * 100_000));
        if command.access == Access::Write {
            let context =
                &mut Context { meter: Meter::at(Level::OF_THIS_BUILD), ..Context::default() };
            keyspace.execute(command, &args, time, context);
            continue;
        }
        let [first, second] = [1, 2].map(|salt: u64| {
            let meter = Meter::at(Level::OF_THIS_BUILD);
            keyspace.read_metered(Database::ZERO, command, &args, time, salt, &meter).reply
        });
        if first != second {
            assert!(command.draws, "{args:?}");
            drawing.insert(command.name);
        }
    }
    assert!(drawing.len() >= 3, "{drawing:?}");
}
