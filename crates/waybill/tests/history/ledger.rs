//! What the subcommands make of the entries of workers that died with their replies unread.

use lab::Client;
use resp::Reply;

use super::{history, patient_client, waybill};
use crate::common::{TestCluster, call, eventually};

/// Has a worker send these pops, and die once the last key is gone.
fn strand(cluster: &TestCluster, client: &mut Client, keys: &[String]) {
    let mut worker = patient_client(cluster, "eu");
    keys.iter().for_each(|key| worker.queue(&["lpop", key]));
    worker.flush().unwrap();
    let last = keys.last().unwrap();
    eventually("the pops", || {
        (!history(cluster, &format!("--key {last}")).is_empty()).then_some(())
    });
    drop(worker);
    eventually("the entries", || {
        let is_listed = |key| matches!(call(client, &format!("wb.unclaimed {key}")), Reply::Array(it) if !it.is_empty());
        keys.iter().all(is_listed).then_some(())
    });
}

#[test]
fn a_listing_that_a_shard_has_cut_short_is_a_failure() {
    let cluster = TestCluster::start(1);
    let mut client = patient_client(&cluster, "eu");
    let keys = Vec::from_iter((0..1001).map(|it| format!("driver:{it}")));
    keys.iter().for_each(|key| client.queue(&["rpush", key, "job"]));
    client.flush().unwrap();
    keys.iter().for_each(|_| assert_eq!(client.receive().unwrap(), Reply::Integer(1)));
    strand(&cluster, &mut client, &keys);
    let printed = waybill(&cluster, "unclaimed --requeue --state in-doubt --through ap-0");
    assert!(printed.code == 1 && printed.errors.contains("only its first 1000 lists"));
}
