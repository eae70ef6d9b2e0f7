//! An open bug: a program goes on at another node, which knows nothing of the writes that the first still holds.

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
