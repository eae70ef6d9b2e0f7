//! Whatever an envelope names, only strings and hashes that are no locks are evicted.

use super::*;
use crate::state::Eviction;

/// Names these keys, as chosen in the state with this stamp. Returns those that are left.
fn evict<'a>(rig: &mut Rig, mark: usize, chosen: Time, keys: &'a str) -> Vec<&'a str> {
    let victims = words(keys).into_vec();
    let eviction = Some(Eviction { mark: mark as u64, chosen, victims, ..Eviction::default() });
    rig.time += Duration::from_micros(1);
    rig.state.apply(rig.time, Payload { eviction, ..Payload::empty() }.encode_to_vec().into());
    keys.split(' ').filter(|key| rig.read(&format!("EXISTS {key}")) == Reply::Integer(1)).collect()
}

fn run_all(rig: &mut Rig, lines: &str) -> Time {
    lines.split("; ").for_each(|line| assert!(!rig.run(line).is_error(), "{line}"));
    rig.time
}

#[test]
fn no_queue_is_evicted_and_no_key_that_was_written_after_it_was_chosen() {
    let mut rig = Rig::new();
    run_all(&mut rig, "RPUSH list a; SADD set a; ZADD zset 1 a; XADD stream * a b; SET fresh a");
    let chosen =
        run_all(&mut rig, "SET short a; SET long x:5000; HSET hash a b; HSET wide a x:9000");
    rig.run("APPEND fresh b");
    let left = evict(&mut rig, 0, chosen, "list set zset stream fresh short long hash wide absent");
    assert_eq!(left, ["list", "set", "zset", "stream", "fresh"]);
    assert_eq!(rig.state.stats().evicted, 4);
}

#[test]
fn eviction_stops_at_the_mark() {
    let mut rig = Rig::new();
    let chosen = run_all(&mut rig, "MSET a x:5000 b x:5000 c x:5000");
    assert_eq!(evict(&mut rig, 6000, chosen, "a b c"), ["c"]);
}

#[test]
fn a_lock_stays_one_through_every_change_and_a_checkpoint_until_it_is_gone() {
    let mut rig = Rig::new();
    run_all(&mut rig, "SET a 1 NX PX 9000; SETNX b x:5000; MSETNX c 1 d 1; HSETNX e owner me");
    run_all(&mut rig, "SET f 1 NX; SET g 1 NX; SET gone 1 NX; SET page 1; SET page 2 NX");
    run_all(
        &mut rig,
        "SET a 2 PX 9000; APPEND b x:9000; INCR c; PEXPIRE d 9000; HSET e more x:9000",
    );
    let chosen = run_all(&mut rig, "APPEND f x:2000; RENAME g h; DEL gone; SET gone 2");

    let mut loaded = Keyspace::new(0..16384);
    for slot in 0..16384 {
        let mut builder = keyspace::SlotBuilder::new(&loaded, slot);
        rig.state.keyspace.slot_chunks(slot, Time::ZERO).for_each(|it| builder.add(&it).unwrap());
        loaded.set_slot(slot, builder.finish().unwrap());
        assert_eq!(loaded.slot_digest(slot), rig.state.keyspace.slot_digest(slot));
    }
    rig.state.replace(loaded, rig.state.tables.clone());
    assert_eq!(evict(&mut rig, 0, chosen, "a b c d e f h gone page").join(" "), "a b c d e f h");
}

#[test]
fn a_script_waits_for_room_that_is_being_made() {
    let mut rig = Rig::limited_to(50_000);
    let chosen = run_all(&mut rig, "SET page x:60000");
    let source = "return redis.call('set', 'other', string.rep('x', 9000))";
    let grant = wire::Grant { is_admin: true, ..Default::default() }.to_argument();
    let script =
        Op::Command(["eval", source, "0"].map(Bytes::from).into_iter().chain([grant]).collect());
    let payload = Payload {
        batches: vec![rig.batch(1, &[script])],
        memory_limit: rig.memory_limit,
        eviction: Some(Eviction {
            chosen,
            victims: vec!["page".into()],
            makes_room: true,
            ..Eviction::default()
        }),
        ..Payload::empty()
    };
    let received = rig.received(1);
    rig.state.apply(rig.time + Duration::from_micros(1), payload.encode_to_vec().into());
    let outcomes = rig.state.tables.outcomes_after(1, received).flat_map(|it| it.iter());
    assert_eq!(Vec::from_iter(outcomes.map(|it| it.1)), [Outcome::Void]);
    assert_eq!(rig.state.stats().keys, 0);
}

#[test]
fn hits_misses_and_expiries_are_counted() {
    let mut rig = Rig::new();
    run_all(&mut rig, "SET a 1; SET b 1 PX 5; HSET h f v");
    ["MGET a b c d", "HGET h other", "EXISTS e"].into_iter().for_each(|line| _ = rig.read(line));
    rig.wait(1, SECOND);
    let stats = rig.state.stats();
    assert_eq!((stats.hits, stats.misses, stats.expired), (3, 3, 1));
}
