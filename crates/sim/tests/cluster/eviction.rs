//! A shard with cache keys makes room, and the judge notices if it does so at another key's cost.

use replica::{Step, StepKind};
use resp::Reply;
use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::history::Answer;
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::workload::hoard;
use waybill_sim::system::workload::splitters::SplitCall;
use waybill_sim::system::{Feature, Features, Plan};

use super::script::{Script, millis, read, write};

const MAX_MEMORY: usize = 4 << 20;

fn start(shards: usize) -> Script {
    Script::new(Plan { max_memory: MAX_MEMORY, cache: hoard::patterns(), ..Plan::new(shards, 4) })
}

/// Sends a quarter of the commands to each region, all at once. Returns the errors, and the most that a replica held.
fn flood(script: &mut Script, commands: impl Iterator<Item = String>) -> (Vec<Reply>, usize) {
    let commands = Vec::from_iter(commands);
    let send = |(node, part)| {
        let connection = script.connect_raw(node);
        script.send_raw(connection, part);
        connection
    };
    let connections =
        Vec::from_iter(commands.chunks(commands.len().div_ceil(4)).enumerate().map(send));
    let mut peak = 0;
    while connections.iter().any(|&it| script.unanswered(it) > 0) {
        script.wait(2);
        peak = script.replicas().map(|(_, it)| it.used_bytes()).fold(peak, usize::max);
    }
    let replies = connections.into_iter().flat_map(|it| script.take_raw(it)).map(|it| it.1);
    (replies.filter(Reply::is_error).collect(), peak)
}

fn sets(name: &str, numbers: std::ops::Range<usize>, bytes: usize) -> impl Iterator<Item = String> {
    numbers.map(move |it| format!("SET {{{it}}}{name} {}", "v".repeat(bytes)))
}

#[test]
fn a_burst_of_large_values_displaces_small_ones_and_gets_no_error() {
    let mut script = start(1);
    assert_eq!(flood(&mut script, sets("page", 0..12_000, 300)).0, []);
    assert_eq!(flood(&mut script, sets("page", 12_000..12_040, 500_000)).0, []);
    script.wait(1000);
    for (_, replica) in script.replicas() {
        assert!((MAX_MEMORY * 3 / 4..=MAX_MEMORY / 8 * 7).contains(&replica.used_bytes()));
    }
    script.end();
}

#[test]
fn few_cache_keys_make_room_until_the_others_have_taken_it_all() {
    let mut script = start(1);
    assert_eq!(flood(&mut script, sets("job", 0..9700, 300)).0, []);
    for round in 0..20 {
        let (errors, peak) = flood(&mut script, sets("page", round * 8..round * 8 + 8, 20_000));
        assert!(errors.is_empty() && peak < MAX_MEMORY, "{errors:?}, {peak}");
    }
    script.wait(1000);
    let keys = |script: &Script| script.replicas().next().unwrap().1.stats().keys;
    assert!((9701..9710).contains(&keys(&script)), "{}", keys(&script));

    assert_eq!(flood(&mut script, sets("job", 9700..9701, 700_000)).0, []);
    script.wait(1000);
    assert_eq!(keys(&script), 9701);
    let (errors, _) = flood(&mut script, sets("page", 0..4, 1));
    assert_eq!(errors.iter().filter(|it| format!("{it:?}").contains("cache.keys")).count(), 4);

    flood(&mut script, ["DEL {9700}job".into()].into_iter());
    script.wait(300);
    assert_eq!(flood(&mut script, sets("page", 0..100, 20_000)).0, []);
    script.end();
}

#[test]
fn keys_that_one_region_reads_outlast_those_that_another_writes() {
    let mut script = start(1);
    let (reader, writer) = (script.connect_raw(3), script.connect_raw(0));
    let exists =
        format!("EXISTS{}", String::from_iter((0..100).map(|it| format!(" {{{it}}}page"))));
    for round in 0..40 {
        script
            .send_raw(writer, &Vec::from_iter(sets("page", round * 100..round * 100 + 100, 4000)));
        script.send_raw(reader, std::slice::from_ref(&exists));
        script.wait(200);
    }
    assert_eq!(script.take_raw(reader).pop().unwrap().1, Reply::Integer(100));
    assert!(script.replicas().all(|(_, it)| it.stats().evicted > 3000));
}

#[test]
fn a_full_cache_takes_the_slots_of_another() {
    let mut script = start(2);
    assert_eq!(flood(&mut script, sets("page", 0..2500, 4000)).0, []);
    script.wait(1000);
    assert_eq!(flood(&mut script, ["WB.MOVE START 0 1 0-8191".into()].into_iter()).0, []);
    let has_moved = |it: &waybill_sim::system::World| {
        it.replicas().all(|(shard, replica)| replica.owned_slots().contains(0) == (shard == 1))
    };
    assert!(script.run_until(millis(30_000), has_moved).unwrap());
    assert_eq!(flood(&mut script, sets("page", 2500..5000, 4000)).0, []);
    script.end();
}

#[test]
fn the_eviction_of_anything_else_is_named() {
    let mut script = start(1);
    let client = script.client(0);
    let writes =
        ["SET {0}page 1 PX 9000", "SET {0}lock 2 NX PX 9000", "RPUSH {0}q i3", "APPEND {0}a 4,"];
    writes.into_iter().for_each(|line| _ = script.ask(client, write(line)));
    let stamp = *script.history.trails[0].keys().last().unwrap();
    script.ask(client, write("APPEND {0}b 5,"));
    script.ask(client, read("GET {0}page"));
    script.wind_down().unwrap();
    // The page may be evicted, but then no read may find it.
    for (key, complaint) in [
        ("{0}page", "order times"),
        ("{0}lock", "a lock"),
        ("{0}q", "a queue"),
        ("{0}a", "no cache key"),
    ] {
        let mut history = script.history.clone();
        let step = Step { stamp, op: Default::default(), kind: StepKind::Evicted(key.into()) };
        history.trails[0].get_mut(&stamp).unwrap().push(step);
        let verdict = judge_history(&history, script.plan()).map(drop);
        assert!(format!("{verdict:?}").contains(complaint), "{key}: {verdict:?}");
    }
}

#[test]
fn a_write_of_cache_keys_that_is_torn_is_named_whatever_its_answer() {
    let alter = |plan: &mut Plan| {
        plan.shards = 2;
        Features::from([Feature::Eviction]).add_to(plan);
    };
    let world = adversary::play_altered(1, Some(Weather::Calm), false, alter).unwrap();
    let verdict = |plant: fn(&mut SplitCall)| {
        let mut history = world.history.clone();
        plant(&mut history.splits[0]);
        format!("{:?}", judge_history(&history, world.plan()).map(drop))
    };
    assert_eq!(verdict(|_| {}), "Ok(())");
    assert!(verdict(|it| it.keys += 1).contains("split writes"));
    let refuse = |it: &mut SplitCall| it.answer = Some((it.sent, Answer::Error("TRYAGAIN".into())));
    assert!(verdict(refuse).contains("split writes"));
    let tear = |it: &mut SplitCall| {
        it.keys += 1;
        it.answer = Some((it.sent, Answer::Error("UNKNOWN".into())));
    };
    assert!(verdict(tear).contains("split writes"));
}

#[cfg(feature = "mutations")]
#[test]
fn a_read_must_wait_for_an_envelope_that_names_its_key_as_a_victim() {
    let alter = |plan: &mut Plan| {
        Features::from([Feature::Eviction]).add_to(plan);
        plan.replica_without = Some(replica::Rule::VictimsStopReads);
    };
    let broken =
        (0..20).find_map(|it| adversary::run_altered(it, Some(Weather::Calm), false, alter).err());
    assert!(format!("{broken:?}").contains("order"), "{broken:?}");
}
