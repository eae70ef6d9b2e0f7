//! A node that is stopped for 150 ms in every 200 gives up its lane, and later takes it back.

use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::common::{TestCluster, call, eventually};
use lab::local::RoundTrips;
use resp::Reply;

#[test]
fn a_node_that_stutters_closes_its_lane_until_it_keeps_pace() {
    let cluster = TestCluster::start_with(1, |options| options.rtt = RoundTrips::uniform(60));
    let slow = cluster.nodes().unwrap().pop().unwrap().name;
    let count = |event: &str| cluster.log(&slow).matches(&format!(r#"event="{event}""#)).count();
    let is_open = || {
        let log = cluster.log(&slow);
        log.rfind("lane is open and takes writes") > log.rfind("this node's lane is sealed")
    };

    let deadline = Instant::now() + Duration::from_secs(90);
    while count("slow") == count("no_longer_slow") || is_open() {
        assert!(Instant::now() < deadline, "it never gave up its lane");
        cluster.pause(&slow).unwrap();
        sleep(Duration::from_millis(150));
        cluster.resume(&slow).unwrap();
        sleep(Duration::from_millis(50));
    }
    assert_eq!(call(&mut cluster.client("us-east"), "INCR n"), Reply::Integer(1));

    eventually("its lane to reopen", || is_open().then_some(()));
    assert_eq!(call(&mut cluster.client(&slow), "INCR n"), Reply::Integer(2));
}
