//! What follows a `MOVED`, where a golden script would be too large.

use waybill_gateway::Entrance;

use crate::rig::{FIRST, NEAR, Rig, SECOND};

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

/// The last write is refused while a cut is still kept that had ended before the redirected one came.
#[test]
fn a_redirect_is_not_taken_back_for_a_failure_behind_it() {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    let once = format!("WB.ONCE {FIRST} INCR {FIRST}\r\n");
    rig.send(client, &format!("WB.HOLD 60000\r\nINCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 1), ["+OK", "-MOVED"]);
    rig.send(client, &format!("PING\r\n{once}INCR {SECOND}\r\n"));
    assert_eq!(rig.wait(client, 10_300), ["+PONG", "-TRYAGAIN"]);
    rig.increment(client, FIRST);
    rig.wait(client, 1);
    rig.send(client, &once);
    rig.wait(client, 1);
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(client, 100), [":1", "-MOVED", "-TRYAGAIN"]);
}
