//! Stale reads of old keys, in a region that is cut off.

use std::thread;
use std::time::Duration;

use client::Client;
use resp::Reply;

use crate::common::{TestCluster, call};

/// These are in shards 0, 1 and 2 of three.
const KEYS: [&str; 3] = ["b", "c", "a"];

/// Cuts off an idle region several times, and gives `read` a way to new connections there.
fn in_cuts(read: impl Fn(&dyn Fn() -> Client)) {
    let cluster = TestCluster::start(3);
    let connect = || {
        let mut client = cluster.client("eu-0");
        assert_eq!(call(&mut client, "READONLY"), Reply::OK);
        client
    };
    for _ in 0..8 {
        for key in KEYS {
            assert_eq!(call(&mut cluster.patient("eu-0"), &format!("SET {key} old")), Reply::OK);
        }
        thread::sleep(Duration::from_secs(4));
        cluster.cut("eu", None).unwrap();
        thread::sleep(Duration::from_secs(4));
        read(&connect);
        cluster.heal().unwrap();
    }
}

fn gets(client: &mut Client, key: &str) -> bool {
    client.call(&["GET", key]).unwrap() == Reply::bulk("old")
}

#[test]
#[should_panic(expected = "its region has the key")]
fn known_bug_the_first_is_refused() {
    in_cuts(|connect| {
        assert!(KEYS.iter().all(|key| gets(&mut connect(), key)), "its region has the key");
    });
}

#[test]
#[should_panic(expected = "the key is older than that time")]
fn known_bug_those_after_a_script_that_has_read_the_time_are_refused() {
    in_cuts(|connect| {
        // This gets past the other bug.
        KEYS.iter().for_each(|key| _ = gets(&mut connect(), key));
        let mut client = connect();
        for key in KEYS {
            client.call(&["EVAL_RO", "return redis.call('TIME')", "1", key]).unwrap();
        }
        assert!(KEYS.iter().all(|key| gets(&mut client, key)), "the key is older than that time");
    });
}
