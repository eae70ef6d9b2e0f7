//! What a script may reach, and what the operator can stop.

use std::sync::{Arc, Mutex};

use cluster::ScriptCall;
use script::Sha;
use wire::Grant;

use super::*;

fn scripting(sent: &[&str]) -> Op {
    let grant = Grant { is_admin: true, ..Grant::default() }.to_argument();
    let sent = sent.iter().map(|word| Bytes::copy_from_slice(word.as_bytes()));
    Op::Command(sent.chain([grant]).collect())
}

pub(super) fn eval(source: &str) -> Op {
    scripting(&["eval", source, "0"])
}

/// Each script that has begun, with its call and whether it has ended.
#[derive(Debug, Default)]
struct Diary(Mutex<Vec<(Sha, Option<ScriptCall>, bool)>>);

impl Witness for Diary {
    fn note_beginning(&self, script: Sha, call: Option<ScriptCall>) {
        self.0.lock().unwrap().push((script, call, false));
    }

    fn note_end(&self) {
        self.0.lock().unwrap().last_mut().unwrap().2 = true;
    }

    fn note_clock(&self, _: timestamp::Time) {}
}

#[test]
fn a_script_cannot_flush_other_databases() {
    let mut rig = Rig::new();
    rig.run("set k 1");
    assert_error(rig.run_op(eval("return redis.call('flushall')")), "ERR a script can use only");
    assert_eq!(rig.read("get k"), Reply::bulk("1"));
    assert_eq!(rig.run_op(eval("return redis.call('flushdb')")), Reply::OK);
    assert_eq!(rig.read("get k"), Reply::Nil);
}

/// Its gateway believed that the cluster had one shard, but the other databases have moved since.
#[test]
fn a_transaction_cannot_flush_all_of_a_shard_that_lacks_a_database() {
    let mut rig = Rig::new();
    rig.run("set k 1");
    assert!(rig.run_op(multi(["flushall"])).is_error());
    assert_eq!(rig.read("get k"), Reply::bulk("1"));
}

#[test]
fn a_script_sees_the_subscribers_in_the_log_and_outside_it() {
    let mut rig = Rig::new();
    let read = scripting(&["eval_ro", "return redis.call('pubsub', 'numpat')", "0"]);
    assert_eq!(rig.state.read(Database::ZERO, &read, rig.time, 0).reply, Reply::Integer(0));
    assert_eq!(rig.run_op(read), Reply::Integer(0));
}

#[test]
fn a_script_can_go_through_fifty_thousand_similar_jobs() {
    let mut rig = Rig::new();
    let job = |id| format!(r#" {{"class":"Mailer","id":"{id:06}","payload":"{:x<210}"}}"#, "");
    for first in (0..50_000).step_by(5000) {
        rig.run(&format!("rpush jobs{}", String::from_iter((first..first + 5000).map(job))));
    }
    let count = eval("return #redis.call('lrange', 'jobs', 0, -1)");
    assert_eq!(rig.run_op(count), Reply::Integer(50_000));
}

#[test]
fn the_witness_hears_of_everything_that_enters_the_interpreter() {
    let (mut rig, diary) = (Rig::new(), Arc::new(Diary::default()));
    rig.state.oversight.witness = Some(diary.clone());
    let sources = ["return 1", "return 2", "return 3", "return +", "while true do end", "return 6"];
    rig.run_op(eval(sources[0]));
    rig.run_op(scripting(&["script", "load", sources[1]]));
    rig.run_op(Op::Script { source: sources[2].into(), is_pinned: false });
    rig.run_op(eval(sources[3]));
    rig.run_op(eval(sources[4]));
    rig.state.read(Database::ZERO, &scripting(&["eval_ro", sources[5], "0"]), rig.time, 0);

    let heard = diary.0.lock().unwrap();
    let heard = heard.iter().map(|&(sha, call, ended)| (sha, call.map(|it| it.number), ended));
    let numbers = (1..=5).map(Some).chain([None]);
    let expected = sources.iter().zip(numbers).map(|(it, n)| (Sha::of(it.as_bytes()), n, true));
    assert_eq!(Vec::from_iter(heard), Vec::from_iter(expected));
}

#[test]
fn a_stop_covers_its_call_and_the_next_seconds_but_nothing_before() {
    let mut rig = Rig::new();
    let nanos = (rig.time + Duration::from_micros(1)).nanos();
    rig.state.oversight.stops.push(ScriptCall { number: 2, nanos });
    let incr = || eval("return redis.call('incr', 'n')");
    let load = scripting(&["script", "load", "return 1"]);
    let replies = rig.send(1, &[incr(), incr(), load, command("incr n")]);
    let [first, second, load, plain] = replies.try_into().unwrap();
    assert_eq!((first.1, plain.1), (Reply::Integer(1), Reply::Integer(2)));
    assert_error(second.1, "ERR the operator");
    assert_error(load.1, "ERR the operator");
    rig.wait(1, 9 * SECOND);
    assert_error(rig.run_op(incr()), "ERR the operator");
    rig.wait(1, SECOND);
    assert_eq!(rig.run_op(incr()), Reply::Integer(3));
}

#[test]
fn a_stop_of_an_envelope_refuses_all_commands_for_some_seconds() {
    let mut rig = Rig::new();
    rig.run_op(once("earlier", "rpush jobs a"));
    let nanos = (rig.time + Duration::from_micros(1)).nanos();
    rig.state.oversight.stops.push(ScriptCall::of_envelope(nanos));
    let ops = [
        multi(["del jobs"]),
        command("lpop jobs"),
        command("rpush jobs b"),
        command("flushall"),
        once("later", "rpush jobs c"),
        eval("return redis.call('del', 'jobs')"),
    ];
    for (_, reply) in rig.send(1, &ops) {
        assert!(matches!(&reply, Reply::Error(it) if it.contains("the operator")), "{reply:?}");
    }
    assert_eq!(rig.run_op(once("earlier", "rpush jobs a")), Reply::Integer(1));
    rig.wait(1, 11 * SECOND);
    assert_eq!(rig.run_op(once("later", "rpush jobs c")), Reply::Integer(2));
}

/// A replica that starts from a checkpoint does not know what ran in the envelope before.
#[test]
fn a_script_is_cheaper_when_repeated_in_one_envelope_and_only_then() {
    let mut rig = Rig::new();
    let source = String::from_iter((0..2000).map(|it| format!("do local name{it} end ")));
    rig.run_op(scripting(&["script", "load", &source]));
    let call = || scripting(&["evalsha", &Sha::of(source.as_bytes()).to_string(), "0"]);
    let [first, second, twice] = [1, 1, 2].map(|count| {
        rig.send(1, &Vec::from_iter((0..count).map(|_| call())));
        rig.state.last_work()
    });
    assert!(first == second && twice < first * 3 / 2, "{first} {second} {twice}");
}

/// Its gateway still took the cluster to have one shard. It used to get `CROSSSLOT` whatever it did.
#[test]
fn a_script_for_one_slot_runs_confined_once_the_cluster_has_grown() {
    let state = State::new(0..8192, Keyspace::new(0..8192), Tables::default());
    let mut rig = Rig { state, ..Rig::new() };
    let mut call = |keys: &str, key: &str| {
        let mut args = words(&format!("eval return(redis.call('incr',ARGV[1])) {keys} {key}"));
        args.push(wire::Grant::default().to_argument());
        rig.run_op(Op::Command(args))
    };
    // Both tags are in this shard.
    assert_eq!(call("1 {2}a", "{2}b"), Reply::Integer(1));
    assert_error(call("1 {2}a", "{3}b"), "CROSSSLOT");
    assert_error(call("0", "{2}b"), "CROSSSLOT");
}

#[test]
fn a_spent_envelope_runs_cheap_scripts_and_once_and_leaves_no_trace_of_costly_ones() {
    let mut rig = Rig::new();
    rig.fill_list("long", 1_000_000);
    let costly = [
        eval("redis.call('incr', 'n') for i = 1, 1e5 do end return redis.call('get', 'n')"),
        eval("redis.call('incr', 'n') pcall(redis.call, 'lpos', 'long', 'missing') return 7"),
        once("costly", "lrem long 0 missing"),
    ];
    let push = once("cheap", "rpush q a");
    let cheap = [eval("return redis.call('incr', 'n')"), push.clone(), push];
    let hog = rig.batch(1, &vec![command("lpos long missing"); 40]);
    let bystanders = rig.batch(1, &[&costly[..], &cheap].concat());
    let outcomes = rig.apply(1, vec![hog, bystanders]).split_off(40);
    assert!(outcomes[3..].iter().all(|(_, reply)| *reply == Reply::Integer(1)), "{outcomes:?}");
    assert_eq!(ran(outcomes), [false, false, false, true, true, true]);
    let replies = costly.map(|op| rig.run_op(op));
    assert_eq!(replies, [Reply::bulk("2"), Reply::Integer(7), Reply::Integer(0)]);
}

#[test]
fn the_scripts_that_a_spent_envelope_runs_are_bounded() {
    let mut rig = Rig::new();
    rig.fill_list("long", 1_000_000);
    let hog = rig.batch(1, &vec![command("lpos long missing"); 40]);
    let mut ops = vec![eval("for i = 1, 2000 do end"); 2000];
    ops.push(command("rpush q a"));
    let bystanders = rig.batch(1, &ops);
    let ran = ran(rig.apply(1, vec![hog, bystanders]).split_off(40));
    assert_eq!([ran[0], ran[1999], ran[2000]], [true, false, true]);
}

#[test]
fn each_logged_script_sees_a_later_time_than_the_last() {
    const NOW: &str = "local it = redis.call('TIME') return it[1] * 1000000 + it[2]";
    let micros = |reply: Reply| if let Reply::Integer(it) = reply { it } else { panic!() };
    let (mut rig, mut times) = (Rig::new(), Vec::new());
    // The envelopes are a microsecond apart, so their scripts run ahead of them.
    for _ in 0..3 {
        times.extend(rig.send(1, &vec![eval(NOW); 100]).into_iter().map(|it| micros(it.1)));
        rig.run_op(scripting(&["script", "flush"]));
        rig.restart();
    }
    let read = scripting(&["eval_ro", NOW, "0"]);
    times.push(micros(rig.state.read(Database::ZERO, &read, rig.time, 0).reply));
    assert!(times.len() == 301 && times.is_sorted_by(|a, b| a < b), "{times:?}");

    rig.wait(1, SECOND);
    let caught_up = micros(rig.run_op(eval(NOW)));
    assert_eq!(caught_up as u64, rig.state.keyspace.calendar().date(rig.time).nanos() / 1000);
}

/// Applies a batch of a run, whose scripts a gateway has given these microseconds beyond its time. Returns those that they see.
fn times_in_run(rig: &mut Rig, numbers: &[u64]) -> Vec<u64> {
    let now = eval("local it = redis.call('TIME') return it[1] * 1000000 + it[2]");
    let run = rig.time + Duration::from_micros(1);
    let time = |(index, &number)| wire::ScriptTime {
        index,
        time: run + Duration::from_micros(number),
        calls: 1,
    };
    let script_times = (0..).zip(numbers).map(time).collect();
    let batch = Batch { script_times, ..rig.batch(1, &vec![now; numbers.len()]) };
    let micros = |(_, reply)| if let Reply::Integer(it) = reply { it as u64 } else { panic!() };
    rig.apply(1, vec![batch]).into_iter().map(|it| micros(it) - run.nanos() / 1000).collect()
}

#[test]
fn the_scripts_of_a_run_see_the_times_that_their_gateway_gave_them() {
    let rig = &mut Rig::new();
    // One that does not read the time takes none.
    rig.send(1, &vec![eval("return 1"); 100]);
    assert_eq!(times_in_run(rig, &[0, 1, 5]), [0, 1, 5]);
    assert_eq!(times_in_run(rig, &[0, 9]), [5, 9], "the shard's times still rise");
}

/// Such a script is a read, which any replica answers by itself. To give it a time of its own would take a commit.
#[test]
#[should_panic(expected = "they share a time")]
fn known_bug_scripts_that_change_nothing_share_their_time() {
    let mut rig = Rig::new();
    rig.run("SET key value");
    let now = scripting(&["eval_ro", "return redis.call('TIME')", "0"]);
    let [first, second] =
        [1, 2].map(|salt| rig.state.read(Database::ZERO, &now, rig.time, salt).reply);
    assert!(matches!(first, Reply::Array(_)), "{first:?}");
    assert_ne!(first, second, "they share a time");
}

/// The results are those of Redis 7.0 and 8.8.
#[test]
fn bit_reads_large_numbers_as_redis_does() {
    let mut rig = Rig::new();
    for (number, bits) in [
        ("2^51 - 1", -1),
        ("2^51 + 6", 3),
        ("2166136261 * 16777619", 547457956),
        ("-2^52 - 7", -28),
        ("2^64 + 2^20", 256),
        ("2.5", 2),
        ("-1.5", -2),
        ("1 / 0", 0),
        ("0 / 0", 0),
    ] {
        let reply = rig.run_op(eval(&format!("return bit.tobit({number})")));
        assert_eq!(reply, Reply::Integer(bits), "{number}");
    }
}
