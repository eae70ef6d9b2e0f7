//! Shards are added and removed while nodes are down, crash or have changed seats.

use super::applying::Operator;
use super::*;

#[test]
fn a_restored_shard_that_has_not_run_cannot_be_removed() {
    let cluster = start(1, 0, "");
    crate::resizing::run(&cluster, "local resize --shards 2").unwrap();
    succeeds(&cluster, "backup --name eu-0 --to whole");
    cluster.kill("all").unwrap();
    for node in cluster.nodes().unwrap() {
        succeeds(&cluster, &format!("restore --name {} --from whole --replace", node.name));
    }
    cluster.start("us-east-0,us-west-0,eu-0,ap-0").unwrap();
    succeeds(&cluster, "excuse --shard 1 --accept-risk");
    let operator = Operator::named(&cluster, "own");
    operator.runs("remove-shards 1", 1, "too few replicas of shard 1 serve");
    let (code, printed) = waybill(&cluster, "backup --name eu-0 --to part");
    assert!(code == 1 && cluster.dir().join("part").exists(), "{printed}");
}
