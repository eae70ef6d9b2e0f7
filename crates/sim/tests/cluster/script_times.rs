//! No connection sees its scripts' `TIME` go backward, whether they are reads or writes.

use std::time::Duration;

use resp::Reply;
use waybill_sim::system::{Plan, World};

use super::script::{Script, millis};

/// A raw command is split at its spaces.
const NOW: &str = "local\tit=redis.call('TIME')\treturn\tit[1]*1000000+it[2]";

/// Each node has a writer, and a client that sends so many scripts at a time to both shards. Counts the scripts that
/// see an earlier time than the one before them.
pub fn steps_back(plan: Plan, depth: usize) -> usize {
    let mut world = World::new(plan, 1);
    world.wait_until_whole().unwrap();
    world.run_for(millis(1000)).unwrap();
    let keys = [0, 1].map(|shard| format!("{}key", world.plan().tags(shard).next().unwrap()));
    let nodes = 0..world.plan().nodes();
    // The first shard gets its reads late, and has applied later writes by then.
    world.file().hosts(0).to_vec().into_iter().for_each(|it| world.delay_requests(it, millis(5)));
    let clients = Vec::from_iter(nodes.map(|it| [world.connect_raw(it), world.connect_raw(it)]));
    let (mut sent, mut times) = (vec![0; clients.len()], vec![Vec::new(); clients.len()]);
    for turn in 0..3000 {
        for (node, &[reader, writer]) in clients.iter().enumerate() {
            if turn % 8 == node {
                world.send_raw(writer, &[format!("INCR {}", keys[node % 2])]);
            }
            times[node].extend(world.take_raw(reader).into_iter().map(|(_, reply)| match reply {
                Reply::Integer(time) => time,
                other => panic!("{other:?}"),
            }));
            if times[node].len() == sent[node] {
                let script = |it| format!("EVAL_RO {NOW} 1 {}", keys[(sent[node] + it) % 2]);
                world.send_raw(reader, &Vec::from_iter((0..depth).map(script)));
                sent[node] += depth;
            }
        }
        world.run_for(millis(1) / 2).unwrap();
    }
    println!("pipelines of each node: {:?}", Vec::from_iter(sent.iter().map(|it| it / depth)));
    assert!(times.iter().all(|it| it.len() > 3 * depth), "repeats must end");
    times.iter().flat_map(|it| it.windows(2)).filter(|it| it[1] < it[0]).count()
}

#[test]
fn no_script_sees_an_earlier_time_than_the_one_before_it() {
    for depth in [1, 30] {
        assert_eq!(steps_back(Plan::new(2, 4), depth), 0, "in pipelines of {depth}");
    }
}

/// It names a member by the time, as a rate limiter does.
const STAMP: &str = "local\tit=redis.call('TIME')\tredis.call('SADD',KEYS[1],it[1]..'.'..it[2])\treturn\tit[1]*1000000+it[2]";

/// The commands of a pipeline, given a key in each of three shards. Its client pauses for a millisecond at an empty one.
type Pipeline = fn(&[String]) -> Vec<String>;

fn stamps(keys: &[String], shards: impl IntoIterator<Item = usize>) -> Vec<String> {
    shards.into_iter().map(|shard| format!("EVAL {STAMP} 1 {}", keys[shard])).collect()
}

fn reads(keys: &[String], shards: impl IntoIterator<Item = usize>) -> Vec<String> {
    shards.into_iter().map(|shard| format!("EVAL_RO {NOW} 1 {}", keys[shard])).collect()
}

/// The scripts between two of these go through the log.
fn write(keys: &[String], shard: usize) -> Vec<String> {
    vec![format!("SET {}:other 1", keys[shard])]
}

/// A client of each of these nodes sends the pipeline several times, each with a read of the time behind it. Counts the
/// scripts that see an earlier time than the one before them, and fails if two that write have seen the same in one shard.
fn steps_back_among_writes(plan: Plan, nodes: &[usize], pipeline: Pipeline) -> usize {
    const ROUNDS: usize = 3;
    // A script whose text has a key's number would wait for the writes of that key.
    let key = |shard| format!("{}key", plan.tags(shard).find(|it| it.len() > 4).unwrap());
    let keys = [0, 1, 2].map(key);
    let mut script = Script::new(plan);
    let clients = Vec::from_iter(nodes.iter().map(|&it| script.connect_raw(it)));
    for &client in &clients {
        script.send_raw(client, &[NOW, STAMP].map(|it| format!("SCRIPT LOAD {it}")));
        script.wait(1000);
        script.take_raw(client);
    }
    let commands = [pipeline(&keys), reads(&keys, [2])].concat();
    let mut steps = 0;
    for _ in 0..ROUNDS {
        for part in commands.split(String::is_empty) {
            clients.iter().for_each(|&client| script.send_raw(client, part));
            script.wait(1);
        }
        script.wait(3000);
        for &client in &clients {
            let replies = script.take_raw(client);
            assert_eq!(replies.len(), commands.iter().filter(|it| !it.is_empty()).count());
            let replies = replies.into_iter().flat_map(|(_, reply)| match reply {
                Reply::Array(all) => all,
                one => vec![one],
            });
            let times = Vec::from_iter(replies.filter_map(|reply| {
                assert!(!reply.is_error(), "{reply:?}");
                if let Reply::Integer(time) = reply { Some(time) } else { None }
            }));
            steps += times.windows(2).filter(|it| it[1] < it[0]).count();
        }
    }
    for key in &keys {
        let count = commands.iter().filter(|it| it.contains(STAMP) && it.ends_with(key)).count();
        script.send_raw(clients[0], &[format!("SCARD {key}")]);
        script.wait(1000);
        let members = script.take_raw(clients[0]).remove(0).1;
        assert_eq!(members, Reply::Integer((count * ROUNDS * clients.len()) as i64));
    }
    steps
}

fn rises_for_one_nodes_clients(pipeline: Pipeline) {
    for regions in [4, 1] {
        let steps = steps_back_among_writes(Plan::new(3, regions), &[0, 0], pipeline);
        assert_eq!(steps, 0, "in {regions} regions");
    }
}

fn two_to_one(keys: &[String]) -> Vec<String> {
    stamps(keys, [0, 0, 1].repeat(200))
}

#[test]
fn the_time_rises_through_a_run_of_scripts_that_write() {
    rises_for_one_nodes_clients(two_to_one);
}

#[test]
fn the_time_rises_through_a_run_of_transactions_and_scripts_that_read() {
    rises_for_one_nodes_clients(|keys| {
        let (multi, exec) = (vec!["MULTI".into()], vec!["EXEC".into()]);
        let once = [reads(keys, [0, 0, 1]), multi, reads(keys, [0; 3]), exec, write(keys, 1)];
        [write(keys, 0), vec![once.concat(); 50].concat()].concat()
    });
}

/// These follow time bounds, and make no run.
#[test]
fn the_time_rises_through_scripts_that_seldom_change_shard() {
    rises_for_one_nodes_clients(|keys| {
        [write(keys, 0), reads(keys, [0; 200]), reads(keys, [1]), write(keys, 1)].concat()
    });
}

#[test]
fn the_time_rises_from_a_run_to_the_scripts_behind_it() {
    rises_for_one_nodes_clients(|keys| {
        let run = [write(keys, 0), reads(keys, [0, 1].repeat(1500)), write(keys, 1)].concat();
        [run, vec![String::new()], reads(keys, [2]), write(keys, 2)].concat()
    });
}

/// The script behind the last write is a read, in a shard that the run has left alone.
#[test]
fn no_script_is_answered_before_the_time_that_it_has_seen() {
    rises_for_one_nodes_clients(|keys| {
        [write(keys, 0), reads(keys, [0, 1].repeat(1500)), write(keys, 1)].concat()
    });
}

/// Another node's scripts come first in one shard, and use up the microseconds that this one has planned for its own.
#[test]
fn known_bug_the_time_goes_back_if_two_nodes_send_scripts_at_one_moment() {
    waybill_sim::jitter::fails_some("the time goes backward", || {
        let steps = steps_back_among_writes(Plan::new(3, 4), &[0, 1, 2], two_to_one);
        assert_eq!(steps, 0, "the time goes backward");
    });
}

/// No envelope is on its way to such a shard, so a script must wait for none. Nor may it when its node is cut off.
#[test]
fn a_script_reads_the_time_at_once_in_an_idle_shard() {
    let mut script = Script::new(Plan::new(2, 4));
    script.wait(10_000);
    let client = script.connect_raw(0);
    let commands = [0, 1].map(|shard| format!("EVAL_RO {NOW} 1 {}key", script.tag(shard)));
    let slowest = |script: &mut Script| -> Duration {
        let sent = script.now();
        script.send_raw(client, &commands);
        script.wait(2000);
        let replies = script.take_raw(client);
        let [(_, Reply::Integer(first)), (at, Reply::Integer(second))] = replies[..] else {
            panic!("{replies:?}")
        };
        assert!(first <= second);
        at - sent
    };
    // The first call loads the script.
    slowest(&mut script);
    let time = slowest(&mut script);
    assert!(time < millis(10), "{time:?}");

    // The shards' times stop a little apart, and no connection may see the later one first. So both orders are tried.
    let lines = [[0, 1], [1, 0]].map(|order| (script.connect_raw(0), order));
    lines.iter().for_each(|&(line, _)| script.send_raw(line, &["READONLY".into()]));
    script.cut_off(0);
    script.wait(5000);
    let are_rising = lines.map(|(line, order)| {
        script.take_raw(line);
        script.send_raw(line, &order.map(|shard| commands[shard].clone()));
        script.wait(2000);
        match &script.take_raw(line)[..] {
            [(_, Reply::Integer(first)), (_, Reply::Integer(second))] if first <= second => true,
            [(_, Reply::Integer(_)), (_, Reply::Error(it))] if it.starts_with("TRYAGAIN") => false,
            replies => panic!("{replies:?}"),
        }
    });
    assert!(are_rising.contains(&true), "the later time is refused behind the earlier one too");
}
