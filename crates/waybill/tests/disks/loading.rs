//! A node with a large checkpoint takes its place among its peers before it has loaded that.

use super::rig::*;
use crate::common::watching::{get, metric};
use crate::common::{TestCluster, eventually};

const KEYS: usize = 30_000;

/// eu is down, and has a checkpoint of more than 20 MB. Its log is within its limit, or it might copy a peer's state.
fn with_large_checkpoint() -> TestCluster {
    let cluster = start(1, "storage.log_size = '8 MiB'");
    fill(&cluster, "eu", 0..KEYS);
    let log_bytes = || metric(&get(&cluster, "eu-0", "/metrics").1, "log_bytes", "");
    eventually("a checkpoint", || (log_bytes() < f64::from(3 << 20)).then_some(()));
    cluster.kill("eu").unwrap();
    cluster
}

#[test]
fn it_listens_first_and_then_has_every_key() {
    let cluster = with_large_checkpoint();
    cluster.kill("ap").unwrap();
    start_again(&cluster, "eu");
    fill(&cluster, "us-east", KEYS..KEYS + 1000);
    await_log(&cluster, "eu-0", "loaded the checkpoint");
    let log = cluster.log("eu-0");
    assert!(log.rfind("listening") < log.rfind("loaded the checkpoint"));
    assert_holds_alone(&cluster, "eu", 0..KEYS + 1000);
    assert!(!cluster.log("eu-0").contains(INSTALLED));
}

#[test]
fn damage_that_is_found_while_it_loads_is_repaired_from_peers() {
    let cluster = with_large_checkpoint();
    let data = cluster.data_dir("eu-0");
    assert!(damage_value(&files(&data, ""), 400) > 0);
    start_again(&cluster, "eu");
    fill(&cluster, "us-east", KEYS..KEYS + 1000);
    await_log(&cluster, "eu-0", INSTALLED);
    assert!(data.join("shard-0.set-aside").exists());
    assert_holds_alone(&cluster, "eu", 0..KEYS + 1000);
}
