//! The second of two shards is removed while commands are under way at node 0.
//!
//! `{0}` is in the shard that goes, and `{2}` in the one that stays.

use std::time::Duration;

use cluster::ShardId;
use resp::Reply;
use waybill_sim::system::Plan;
use waybill_sim::system::history::Ask;

use super::script::{Script, millis, read, write};

fn start() -> Script {
    let mut plan = Plan { distance: 0.1, ..Plan::new(2, 3) };
    plan.add_resizing();
    Script::new(plan)
}

fn operate(script: &mut Script, command: String) {
    let operator = script.client(1);
    assert_eq!(script.ask(operator, Ask::Setting(command)), "OK");
}

pub fn drain(script: &mut Script, giver: usize, taker: usize) {
    let slots = script.freshest(giver).unwrap().owned_slots().clone();
    operate(script, format!("WB.MOVE START {giver} {taker} {slots}"));
    let has_ended = |it: &replica::Replica| {
        it.owned_slots().is_empty() && it.departure().is_some_and(|it| it.has_ended())
    };
    assert!(
        script.run_until(millis(8000), |it| it.freshest(giver).is_some_and(has_ended)).unwrap()
    );
}

/// Takes a drained shard out of the operator's cluster file.
pub fn close(script: &mut Script, shard: usize) {
    operate(script, format!("WB.MOVE CLOSE {shard}"));
    let is_known = script.run_until(millis(8000), |world| {
        world.replicas().all(|(_, replica)| replica.can_spare(ShardId(shard)))
    });
    assert!(is_known.unwrap());
    script.remove_shard(shard);
}

fn remove(script: &mut Script) {
    close(script, 1);
    (0..6).for_each(|node| assert!(script.reload(node)));
}

/// Default seed 5011664: with one shard left, an `MGET` is no longer split by slot.
#[test]
fn a_read_does_not_pass_a_write_that_was_forwarded_to_a_shard_that_has_since_gone() {
    let mut script = start();
    let client = script.connect_to_cluster(0, Duration::ZERO);
    script.wait(4000);
    let asks = vec![write("APPEND {0}a 1,"), write("BLPOP {2}q {2}1 9"), read("MGET {2}a {0}a")];
    let calls = script.send(client, asks);
    drain(&mut script, 1, 0);
    remove(&mut script);
    assert!(script.answer(calls.end - 1).is_none());
    script.finish(calls.clone());
    let last = calls.end - 1;
    let codes = Vec::from_iter(calls.map(|it| script.history.calls[it].error_code()));
    assert_eq!(codes, [None; 3]);
    assert_eq!(script.answer(last).unwrap().to_string(), "[nil 1,]");
}

/// Default seed 5015139: the script waited until its deadline for the shard to answer.
#[test]
fn a_script_does_not_wait_to_be_loaded_by_a_shard_that_is_gone() {
    let mut script = start();
    drain(&mut script, 1, 0);
    let client = script.connect_raw(0);
    script.send_raw(client, &["WB.HOLD 60000".into()]);
    script.wait(1000);
    (3..6).for_each(|node| script.cut(0, node));
    script.send_raw(client, &["EVAL return(redis.call('incr',KEYS[1])) 1 {2}n".into()]);
    script.wait(100);
    assert_eq!(script.unanswered(client), 1);
    remove(&mut script);
    script.wait(1000);
    let replies = Vec::from_iter(script.take_raw(client).into_iter().map(|(_, reply)| reply));
    assert_eq!(replies, [Reply::OK, Reply::Integer(1)]);
}

/// Cluster seed 18020689. The removed node is alone in its region, so its only witnesses were the replicas of the removed shard.
#[test]
fn a_removed_node_serves_reads_until_it_is_stopped() {
    let mut plan = Plan::new(1, 4);
    plan.add_resizing();
    let mut script = Script::new(plan);
    (0..2).for_each(|_| _ = script.add_shard(vec![0, 1, 2]));
    (0..4).for_each(|node| assert!(script.reload(node)));
    script.wait_until_whole().unwrap();
    let [operator, reader] = [1, 3].map(|node| script.client(node));
    assert_eq!(script.ask(operator, Ask::Setting("WB.MOVE START 0 2 1".into())), "OK");
    script.wait(5000);
    drain(&mut script, 0, 1);
    close(&mut script, 0);
    (0..3).for_each(|node| assert!(script.reload(node)));
    script.wait(100);
    // A read of one shard on another node would need no witness.
    assert_eq!(script.ask(reader, Ask::Setting("KEYS *".into())), "[]", "it has no witness");
}
