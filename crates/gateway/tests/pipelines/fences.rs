//! What follows a failed write.

use waybill_gateway::{ClientId, Entrance};

use super::rig::{FIRST, NEAR, Rig, SECOND};

/// Sends a write that finds its shard full. The shard then has room again, so only the fence can refuse another.
fn failed_write() -> (Rig, ClientId) {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.set_full(NEAR[0], true);
    rig.increment(client, FIRST);
    assert!(rig.wait(client, 1).is_empty());
    rig.set_full(NEAR[0], false);
    (rig, client)
}

fn has_written(rig: &Rig) -> bool {
    rig.submits.iter().any(|(replica, _)| *replica == NEAR[0])
}

#[test]
fn a_write_is_refused_if_and_only_if_it_comes_before_the_error_leaves() {
    for late_by in [1, 30, 240, 260, 3000] {
        let (mut rig, client) = failed_write();
        let has_error = !rig.wait(client, late_by).is_empty();
        rig.increment(client, FIRST);
        rig.wait(client, 300);
        assert_eq!((has_error, has_written(&rig)), (late_by > 250, late_by > 250), "{late_by} ms");
    }
}

#[test]
fn input_that_waits_in_the_socket_has_come_before_the_error() {
    let (mut rig, client) = failed_write();
    rig.gateway.handle_unpolled_input(client);
    assert_eq!(rig.wait(client, 300), ["-OOM"]);
    rig.increment(client, FIRST);
    assert_eq!(rig.wait(client, 1), ["-OOM"]);
    rig.increment(client, FIRST);
    rig.wait(client, 1);
    assert!(has_written(&rig));
}

/// Its other callers write to a sound slot, so one of its refusals is always queued behind a commit.
#[test]
fn a_connection_that_never_pauses_is_served_once_the_error_has_left() {
    let (mut rig, client) = failed_write();
    for round in 1..=50_u64 {
        rig.send(client, &format!("INCR {FIRST}\r\nINCR {SECOND}\r\n"));
        rig.wait(client, 10);
        if (11..=35).contains(&round) {
            rig.count(NEAR[1], round - 10);
        }
    }
    assert!(has_written(&rig));
}

/// Workers share the connection, so some input always waits behind a blocking pop.
#[test]
fn a_write_that_comes_after_the_error_is_served_though_older_input_still_waits() {
    let (mut rig, client) = failed_write();
    rig.send(client, &format!("BLPOP {SECOND} 0\r\nINCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 300), ["-OOM"]);
    rig.increment(client, FIRST);
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(client, 300), [":1", "-OOM"]);
    assert!(has_written(&rig));
}

#[test]
fn a_write_is_refused_if_only_its_beginning_came_before_the_error() {
    let (mut rig, client) = failed_write();
    rig.send(client, "INCR");
    assert_eq!(rig.wait(client, 3000), ["-OOM"]);
    rig.send(client, &format!(" {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 1), ["-OOM"]);
}

#[test]
fn writes_that_go_on_failing_in_one_shard_keep_no_slot_of_another_refused() {
    let (mut rig, client) = failed_write();
    for _ in 0..4 {
        rig.set_full(NEAR[1], true);
        rig.send(client, &format!("INCR {SECOND}\r\nINCR {FIRST}\r\n"));
        rig.wait(client, 100);
    }
    assert!(has_written(&rig));
}

#[test]
fn a_client_that_says_where_its_pipeline_ends_is_served_behind_the_error() {
    let (mut rig, client) = failed_write();
    rig.send(client, &format!("WB.WRITES OVERLAPPED\r\nINCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 300), ["-OOM", "+OK"]);
    assert!(has_written(&rig));
}

#[test]
fn a_cluster_client_is_served_where_it_is() {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    rig.increment(client, FIRST);
    assert!(rig.wait(client, 10).is_empty() && has_written(&rig));
}
