//! What follows a `MOVED`, where a golden script would be too large.

use std::time::Duration;

use waybill_gateway::Entrance;
use wire::{Response, Status};

use crate::rig::{FAR, FIRST, NEAR, Rig, SECOND, open};

#[test]
fn a_pipeline_outlasts_the_time_for_which_its_socket_was_not_read() {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    // The WATCH is never answered, and so holds up the pings until its time is over.
    let pings = "PING\r\n".repeat(12_000);
    rig.send(client, &format!("INCR {FIRST}\r\nWATCH {SECOND}\r\n{pings}"));
    assert_eq!(rig.wait(client, 1000), ["-MOVED"]);
    assert!(!rig.gateway.wants_input(client));
    assert_eq!(rig.wait(client, 600).len(), 12_001);

    rig.send(client, &format!("UNWATCH\r\nWB.ONCE {FIRST} INCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 100), ["+OK", "-TRYAGAIN"]);
    assert!(rig.submits.iter().all(|(replica, _)| *replica != NEAR[0]));
}

/// The refusal of the last write reopens a cut that had ended before the redirected one came.
#[test]
fn a_redirect_is_not_taken_back_for_a_failure_behind_it() {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    let once = format!("WB.ONCE {FIRST} INCR {FIRST}\r\n");
    rig.send(client, &format!("INCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 1), ["-MOVED"]);
    rig.send(client, &format!("PING\r\n{once}INCR {SECOND}\r\n"));
    assert_eq!(rig.wait(client, 100), ["+PONG", "-TRYAGAIN"]);
    rig.send(client, &format!("INCR {FIRST}\r\n{once}"));
    rig.wait(client, 1);
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(client, 100), [":1", "-MOVED", "-TRYAGAIN"]);
}

/// Whether a connection that pipelines is served again within `millis` of a refusal behind a redirect.
fn is_served_again(millis: u64, after_redirect: fn(&mut Rig)) -> bool {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    rig.open(FAR, Duration::from_millis(60));
    rig.send(client, &format!("INCR {FIRST}\r\nINCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 1), ["-MOVED"; 2]);
    after_redirect(&mut rig);
    // It has many callers, and is never silent.
    let mut refusals = 0;
    let is_served = (0..millis / 5).any(|_| {
        rig.send(client, &format!("WB.ONCE {FIRST} INCR {FIRST}\r\n"));
        refusals += rig.wait(client, 5).len();
        !rig.submits.is_empty()
    });
    assert!(refusals >= 90);
    is_served
}

#[test]
fn a_redirect_with_no_fault_keeps_no_slot_refused_for_long() {
    assert!(is_served_again(1200, |_| {}));
    assert!(is_served_again(1200, |rig| {
        rig.respond(NEAR[0], Response::Status(Status { node_is_stopping: true, ..open() }));
        rig.advance();
        rig.gateway.handle_link_down(rig.now, NEAR[0]);
    }));
}

#[test]
fn a_home_that_fails_behind_a_redirect_cuts_the_pipeline_like_any_fault() {
    assert!(!is_served_again(19_000, |rig| rig.gateway.handle_link_down(rig.now, NEAR[0])));
}

/// The node cannot tell that the second write comes from a client which has repeated the first.
#[test]
#[should_panic(expected = "known bug")]
fn known_bug_a_home_that_stops_just_behind_a_redirect_fails_no_write() {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    rig.open(FAR, Duration::from_millis(60));
    rig.increment(client, FIRST);
    assert_eq!(rig.wait(client, 100), ["-MOVED"]);
    rig.respond(NEAR[0], Response::Status(Status { node_is_stopping: true, ..open() }));
    rig.increment(client, FIRST);
    let replies = rig.wait(client, 100);
    assert!(replies.is_empty(), "known bug: the write got {replies:?}");
}

/// A write is refused behind a redirect, and the refusal of the next one to its slot waits behind `slow`
/// for over a second. A third write, which is sent meanwhile, must be refused too.
fn assert_no_hole_behind(slow: &str) {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    rig.open(FAR, Duration::from_millis(60));
    let once = format!("WB.ONCE {FIRST} INCR {FIRST}\r\n");
    rig.send(client, &format!("INCR {FIRST}\r\nINCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 1), ["-MOVED"; 2]);
    rig.send(client, &format!("{once}{slow}\r\n{once}"));
    assert_eq!(rig.wait(client, 1300).len(), 1);

    rig.send(client, &once);
    let replies = rig.wait(client, 4000);
    assert!(rig.submits.iter().all(|(replica, _)| *replica == NEAR[1]), "it left a hole");
    assert_eq!(replies[1..], ["-TRYAGAIN"; 2]);

    // Its pipeline is over, and it met no fault in this slot.
    rig.send(client, &once);
    rig.wait(client, 100);
    assert!(rig.submits.iter().any(|(replica, _)| *replica != NEAR[1]));
}

#[test]
fn refusals_behind_a_redirect_last_while_one_waits_behind_a_write() {
    assert_no_hole_behind(&format!("INCR {SECOND}"));
}

#[test]
fn refusals_behind_a_redirect_last_while_one_waits_behind_a_read() {
    assert_no_hole_behind(&format!("GET {SECOND}"));
}

/// To the node, this client has read its refusal and sends the write again.
#[test]
#[should_panic(expected = "bug 13")]
fn known_bug_13_a_pipeline_that_pauses_behind_a_redirect_has_no_hole() {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    rig.open(FAR, Duration::from_millis(60));
    let once = format!("WB.ONCE {FIRST} INCR {FIRST}\r\n");
    rig.send(client, &format!("INCR {FIRST}\r\nINCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 1), ["-MOVED"; 2]);
    rig.send(client, &once);
    assert_eq!(rig.wait(client, 1300), ["-TRYAGAIN"]);

    rig.send(client, &once);
    rig.wait(client, 100);
    assert!(rig.submits.is_empty(), "bug 13: the tail passed the refused write");
}

/// Its other callers write to a sound slot, so one of its refusals is always queued behind a commit.
#[test]
#[should_panic(expected = "known bug")]
fn known_bug_a_redirect_with_no_fault_keeps_no_slot_of_a_shared_connection_refused_for_long() {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    rig.open(FAR, Duration::from_millis(60));
    rig.send(client, &format!("INCR {FIRST}\r\nINCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 1), ["-MOVED"; 2]);
    let mut replies = Vec::new();
    for round in 1..=500_u64 {
        rig.send(client, &format!("WB.ONCE {FIRST} INCR {FIRST}\r\nINCR {SECOND}\r\n"));
        replies.extend(rig.wait(client, 10));
        if rig.submits.iter().any(|(replica, _)| *replica != NEAR[1]) {
            return;
        }
        if round > 10 {
            rig.count(NEAR[1], round - 10);
        }
    }
    assert!(replies.iter().filter(|it| *it == ":1").count() > 480, "the sound slot has failed");
    panic!("known bug: it is still refused after 5 s");
}
