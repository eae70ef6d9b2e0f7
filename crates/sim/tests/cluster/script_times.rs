//! Scripts that change nothing are reads, and still no connection sees their `TIME` go backward.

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

    script.send_raw(client, &["READONLY".into()]);
    script.cut_off(0);
    script.wait(5000);
    script.take_raw(client);
    slowest(&mut script);
}
