//! Open bugs under a hold: a node knows nothing of the writes that others hold, and tells a copy only by its bytes.

use std::time::Duration;

use cluster::Holds;
use waybill_gateway::ClientId;

use super::rig::{NEAR, Rig};

fn send_as_redis_py(rig: &mut Rig, request: &str) -> ClientId {
    rig.gateway.set_holds(Holds::for_everyone(Duration::from_secs(600)));
    let client = rig.client();
    rig.send(client, "CLIENT SETINFO LIB-NAME redis-py\r\n");
    assert_eq!(rig.wait(client, 1), ["+OK"]);
    rig.send(client, request);
    client
}

/// Node 0 cannot reach the second shard, and answers a pipeline early. Its program then writes through `next_node`.
/// Returns the values of `foo`, in the order in which its shard first gets them.
fn values_sent(next_node: usize) -> Vec<&'static str> {
    let mut nodes = [0, 1].map(|node| Rig::on_machine(node, 0, 0));
    let first = &mut nodes[0];
    first.gateway.handle_link_down(first.now, NEAR[1]);
    let client = send_as_redis_py(first, "RPUSH bar job\r\nSET foo older\r\n");
    assert_eq!(first.wait(client, 2100), ["-UNKNOWN"; 2]);
    first.gateway.handle_closed(first.now, client);
    send_as_redis_py(&mut nodes[next_node], "SET foo newer\r\n");

    let mut values = Vec::new();
    for turn in 0..10 {
        if turn == 3 {
            nodes[0].open(NEAR[1], Duration::ZERO);
            nodes[0].count(NEAR[0], 1);
        }
        for node in &mut nodes {
            let idle = node.client();
            node.wait(idle, 100);
            for (replica, submit) in std::mem::take(&mut node.submits) {
                let ops = submit.batch.whole_ops();
                let is_sent = |value: &&str| ops.windows(5).any(|it| it == value.as_bytes());
                if let Some(value) = ["older", "newer"].into_iter().find(is_sent)
                    && !values.contains(&value)
                {
                    values.push(value);
                    node.count(replica, submit.batch.seq);
                }
            }
        }
    }
    values
}

#[test]
#[should_panic(expected = "the older value overwrites the newer")]
fn known_bug_a_write_that_was_answered_early_lands_after_the_next_one_at_another_node() {
    assert_eq!(values_sent(0), ["older", "newer"]);
    assert_ne!(values_sent(1), ["newer", "older"], "the older value overwrites the newer");
}

/// The client sends it to the next node when it has had no reply for five seconds.
#[test]
#[should_panic(expected = "both copies are sent, with no error")]
fn known_bug_a_held_push_whose_pipeline_also_reads_runs_again_at_another_node() {
    let [alone, mixed] = ["RPUSH bar job\r\n", "RPUSH bar job\r\nLLEN bar\r\n"].map(|request| {
        (0..2).all(|node| {
            let rig = &mut Rig::on_machine(node, 0, 0);
            let client = send_as_redis_py(rig, request);
            rig.wait(client, 5000).is_empty() && rig.submits.iter().any(|it| it.1.batch.seq > 0)
        })
    });
    assert!(!alone);
    assert!(!mixed, "both copies are sent, with no error");
}

/// The first client does not try again. Another on its host then has a write of its own.
#[test]
#[should_panic(expected = "it is taken for a copy")]
fn known_bug_a_new_write_that_equals_one_just_given_up_does_not_run() {
    let [different, equal] = ["INCRBY bar 1\r\n", "INCR bar\r\n"].map(|request| {
        let rig = &mut Rig::new();
        let first = send_as_redis_py(rig, "INCR bar\r\n");
        assert!(rig.wait(first, 5000).is_empty());
        rig.gateway.handle_closed(rig.now, first);
        rig.count(NEAR[0], 1);
        let next = send_as_redis_py(rig, request);
        (rig.wait(next, 300), rig.submits.iter().any(|it| it.1.batch.seq == 2))
    });
    assert_eq!(different, (Vec::new(), true));
    assert_ne!(equal, (vec!["-UNKNOWN".into()], false), "it is taken for a copy");
}
