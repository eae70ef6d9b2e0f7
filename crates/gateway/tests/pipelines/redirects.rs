//! What follows a `MOVED`, where a golden script would be too large.

use waybill_gateway::{ClientId, Entrance};
use wire::{Response, Status};

use super::rig::{FIRST, NEAR, Rig, SECOND, open};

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

    rig.send(client, &format!("UNWATCH\r\nMGET {FIRST} {SECOND}\r\n"));
    assert_eq!(rig.wait(client, 100), ["+OK", "-TRYAGAIN"]);
    assert!(rig.submits.iter().all(|(replica, _)| *replica != NEAR[0]));
}

/// The redirect is decided before the write behind it is refused, and leaves after that.
#[test]
fn a_redirect_is_not_taken_back_for_a_failure_behind_it() {
    let (mut rig, client) = sent_away();
    let barred = "MULTI\r\nPUBLISH bar news\r\nEXEC\r\n";
    rig.send(client, &format!("INCR {SECOND}\r\nINCR {FIRST}\r\n{barred}"));
    assert!(rig.wait(client, 1).is_empty());
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(client, 600), [":1", "-MOVED", "+OK", "+QUEUED", "-TRYAGAIN"]);
}

const ONCE: &str = "WB.ONCE bar INCR bar\r\n";

fn start() -> (Rig, ClientId) {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(Entrance::Cluster);
    (rig, client)
}

/// Returns a connection that pipelines, and has just been sent to the first shard's home.
fn sent_away() -> (Rig, ClientId) {
    let (mut rig, client) = start();
    rig.send(client, &format!("INCR {FIRST}\r\nINCR {FIRST}\r\n"));
    assert_eq!(rig.wait(client, 1), ["-MOVED"; 2]);
    (rig, client)
}

fn has_written_to_first_shard(rig: &Rig) -> bool {
    rig.submits.iter().any(|(replica, _)| *replica != NEAR[1])
}

fn stop_home(rig: &mut Rig) {
    rig.respond(NEAR[0], Response::Status(Status { node_is_stopping: true, ..open() }));
    rig.advance();
    rig.fail_over();
}

#[test]
fn a_once_or_a_publish_follows_a_redirect_though_its_pipeline_pauses() {
    for follower in [ONCE, "PUBLISH bar news\r\n"] {
        let (mut rig, client) = sent_away();
        for pause in [30, 1300, 8600].into_iter().chain([400; 100]) {
            rig.send(client, follower);
            assert_eq!(rig.wait(client, pause), ["-MOVED"], "{follower}");
        }
        assert!(!has_written_to_first_shard(&rig));
    }
}

/// Returns a connection whose first `WB.ONCE` has come over 10 s after its last `MOVED`.
fn long_after_a_redirect() -> (Rig, ClientId) {
    let (mut rig, client) = sent_away();
    rig.wait(client, 10_100);
    rig.send(client, ONCE);
    (rig, client)
}

/// Its client sends these to any node. It would be sent away for good, and refused whenever that home stops.
#[test]
fn a_once_that_comes_long_after_a_redirect_is_served_and_so_is_all_that_follows() {
    let (mut rig, client) = long_after_a_redirect();
    assert_eq!(rig.wait(client, 1), [""; 0]);
    rig.count(NEAR[0], 1);
    rig.increment(client, FIRST);
    assert_eq!(rig.wait(client, 100), [":1"]);
    rig.count(NEAR[0], 2);
    assert_eq!(rig.wait(client, 1), [":1"]);
}

/// To the node, this is that same client.
#[test]
#[should_panic(expected = "bug 13")]
fn known_bug_13_a_once_follows_a_redirect_however_long_its_pipeline_pauses() {
    let (mut rig, client) = long_after_a_redirect();
    assert!(rig.wait(client, 1) == ["-MOVED"], "bug 13: the tail passed the redirected writes");
}

/// It would hand a `TRYAGAIN` to its caller, and its pool gives one connection to many of those in turn.
#[test]
fn go_redis_is_refused_nothing_behind_a_redirect_though_it_has_never_pipelined() {
    for greeting in ["CLIENT SETINFO LIB-NAME go-redis(,go1.23)\r\n", "select 0\r\n"] {
        for follower in [ONCE, "PUBLISH bar news\r\n"] {
            let (mut rig, client) = start();
            for (command, reply) in
                [(greeting, "+OK"), ("INCR bar\r\n", "-MOVED"), (follower, "-MOVED")]
            {
                rig.send(client, command);
                assert_eq!(rig.wait(client, 100), [reply], "{command}");
            }
        }
    }
}

/// Its other callers write to a sound slot, so one of its refusals is always queued behind a commit.
#[test]
#[should_panic(expected = "known bug")]
fn known_bug_a_polite_stop_behind_a_redirect_keeps_no_slot_of_a_shared_connection_refused_for_long()
{
    let (mut rig, client) = sent_away();
    stop_home(&mut rig);
    for round in 1..=500_u64 {
        rig.send(client, &format!("{ONCE}INCR {SECOND}\r\n"));
        rig.wait(client, 10);
        if round > 10 {
            rig.count(NEAR[1], round - 10);
        }
    }
    assert!(has_written_to_first_shard(&rig), "known bug: it is still refused after 5 s");
}

/// Its other callers write to a sound slot, so one of its replies is always queued behind a commit.
#[test]
fn a_shared_connection_is_refused_nothing_behind_a_redirect() {
    let (mut rig, client) = sent_away();
    let mut replies = Vec::new();
    for round in 1..=500_u64 {
        rig.send(client, &format!("{ONCE}INCR {SECOND}\r\n"));
        replies.extend(rig.wait(client, 10));
        if round > 10 {
            rig.count(NEAR[1], round - 10);
        }
    }
    assert_eq!(replies[..960], ["-MOVED", ":1"].repeat(480));
    assert!(!has_written_to_first_shard(&rig));
}

/// Its client may not know where such a write belongs, and so would go on sending it here.
#[test]
fn a_connection_that_pipelines_writes_which_stay_is_never_sent_away() {
    for staying in ["WB.ONCE foo INCR foo", "PUBLISH foo news"] {
        let (mut rig, client) = start();
        rig.send(client, &format!("{staying}\r\n{staying}\r\n"));
        rig.wait(client, 2000);
        rig.increment(client, FIRST);
        assert_eq!(rig.wait(client, 100), [""; 0], "{staying}");
        assert!(has_written_to_first_shard(&rig));
    }
}

/// To serve it would let it pass the first writes, if they are of its pipeline.
#[test]
fn a_connection_that_was_sent_away_first_goes_on_being_sent_away() {
    let (mut rig, client) = sent_away();
    rig.send(client, "WB.ONCE foo INCR foo\r\n");
    rig.wait(client, 1);
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(client, 2000), [":1"]);
    rig.increment(client, FIRST);
    assert_eq!(rig.wait(client, 1), ["-MOVED"]);
}

/// Each `MOVED` for a `WB.ONCE` would keep the read refused for another half second.
#[test]
fn a_once_stops_following_once_something_else_is_refused() {
    let (mut rig, client) = sent_away();
    let mut send = |millis| {
        rig.send(client, &format!("MGET {FIRST} {SECOND}\r\n{ONCE}"));
        rig.wait(client, millis)
    };
    assert_eq!([send(400), send(600)].concat(), ["-TRYAGAIN"; 4]);
    assert_eq!(send(200), [""; 0], "the read should have been sent to the shards");
}

/// A write is refused behind a redirect whose home is gone. Returns whether one that comes so much later is served.
fn is_served_behind_a_refusal(lose_home: fn(&mut Rig), late_by: u64) -> bool {
    let (mut rig, client) = sent_away();
    rig.wait(client, 400);
    lose_home(&mut rig);
    rig.send(client, ONCE);
    let mut replies = rig.wait(client, late_by);
    rig.send(client, ONCE);
    replies.extend(rig.wait(client, 600));
    assert_eq!(replies[0], "-TRYAGAIN");
    has_written_to_first_shard(&rig)
}

#[test]
fn a_home_that_fails_behind_a_redirect_cuts_the_pipeline_like_any_fault() {
    for (late_by, passes) in [(50, false), (1300, false), (9900, false), (10_400, true)] {
        assert_eq!(is_served_behind_a_refusal(Rig::fail_over, late_by), passes, "{late_by} ms");
    }
}

#[test]
fn a_redirect_with_no_fault_keeps_a_slot_refused_for_half_a_second() {
    for (late_by, passes) in [(50, false), (450, false), (750, true)] {
        assert_eq!(is_served_behind_a_refusal(stop_home, late_by), passes, "{late_by} ms");
    }
}

/// Returns a connection whose first write is refused only because the home has stopped behind a redirect.
fn refused_with_no_fault() -> (Rig, ClientId) {
    let (mut rig, client) = sent_away();
    stop_home(&mut rig);
    rig.send(client, ONCE);
    (rig, client)
}

#[test]
fn a_slow_pipeline_has_no_hole_behind_a_refusal_with_no_fault() {
    for pause in [25, 100, 450] {
        let (mut rig, client) = refused_with_no_fault();
        let mut replies = Vec::new();
        for _ in 0..19_000 / pause {
            replies.extend(rig.wait(client, pause));
            rig.send(client, ONCE);
        }
        replies.extend(rig.wait(client, 600));
        assert!(!has_written_to_first_shard(&rig), "pauses of {pause} ms left a hole");
        assert_eq!(replies.len() as u64, 1 + 19_000 / pause);
    }
}

const IOREDIS: &str = "CLIENT SETINFO LIB-NAME ioredis\r\n";

/// As [`refused_with_no_fault`], for a library whose callers share the connection. It then sends these pieces in turn,
/// 30 ms apart. Returns after how many milliseconds a write gets through, if one does within 5 s.
fn shared_connection_is_served_after(greeting: &str, pieces: &[&str]) -> Option<usize> {
    let (mut rig, client) = sent_away();
    rig.send(client, greeting);
    stop_home(&mut rig);
    rig.send(client, ONCE);
    let mut times = (0..5000).step_by(30).zip(pieces.iter().cycle());
    let served = times.find(|(_, piece)| {
        rig.send(client, piece);
        rig.wait(client, 30);
        has_written_to_first_shard(&rig)
    });
    served.map(|(millis, _)| millis)
}

#[test]
fn a_shared_connection_is_refused_for_half_a_second_with_no_fault() {
    for greeting in [IOREDIS, "ping\r\n"] {
        let served = shared_connection_is_served_after(greeting, &[ONCE]);
        assert!(served.is_some_and(|it| (500..700).contains(&it)), "{greeting}: {served:?}");
    }
}

/// To the node, these are the callers of the test above.
#[test]
#[should_panic(expected = "bug 13")]
fn known_bug_13_a_shared_connection_has_no_hole_behind_a_redirect_if_it_pauses_between_commands() {
    let served = shared_connection_is_served_after(IOREDIS, &[ONCE]);
    assert!(served.is_none(), "bug 13: the tail passed the refusal");
}

/// To the node, this is the client of [`a_slow_pipeline_has_no_hole_behind_a_refusal_with_no_fault`].
#[test]
#[should_panic(expected = "bug 13")]
fn known_bug_13_a_shared_connection_of_any_library_is_soon_served_again_with_no_fault() {
    let served = shared_connection_is_served_after("CLIENT SETINFO LIB-NAME other\r\n", &[ONCE]);
    assert!(served.is_some(), "bug 13: its slot is still refused after 5 s");
}

#[test]
fn a_shared_connection_has_no_hole_behind_a_redirect_if_its_uplink_is_slow() {
    let (start, rest) = ONCE.split_at(5);
    assert_eq!(shared_connection_is_served_after(IOREDIS, &[start, rest]), None);
}

/// Its second write comes while the refusal of the first is held back, which shows that it pipelines.
#[test]
fn a_pipeline_whose_writes_come_one_by_one_has_no_hole_behind_a_refusal_with_no_fault() {
    let (mut rig, client) = start();
    rig.increment(client, FIRST);
    assert_eq!(rig.wait(client, 100), ["-MOVED"]);
    stop_home(&mut rig);
    for _ in 0..20 {
        rig.increment(client, FIRST);
        rig.wait(client, 100);
    }
    assert!(!has_written_to_first_shard(&rig));
}

#[test]
fn a_client_that_waits_for_its_replies_is_refused_once_with_no_fault() {
    let (mut rig, client) = refused_with_no_fault();
    let reply = (0..600).find_map(|_| rig.wait(client, 1).pop());
    assert_eq!(reply.unwrap(), "-TRYAGAIN");
    rig.send(client, ONCE);
    rig.wait(client, 100);
    assert!(has_written_to_first_shard(&rig));
}

/// To the node, this client has read its refusal and sends the write again.
#[test]
#[should_panic(expected = "bug 13")]
fn known_bug_13_a_pipeline_that_pauses_behind_a_redirect_has_no_hole() {
    assert!(!is_served_behind_a_refusal(stop_home, 1300), "bug 13: the tail passed the refusal");
}

/// A write is refused behind a redirect, and the refusal of the next one to its slot waits behind `slow`
/// for over a second. A third write, which is sent meanwhile, must be refused too.
fn assert_no_hole_behind(slow: &str) {
    let (mut rig, client) = sent_away();
    stop_home(&mut rig);
    rig.send(client, &format!("{ONCE}{slow}\r\n{ONCE}"));
    assert_eq!(rig.wait(client, 1300).len(), 1);
    rig.send(client, ONCE);
    let replies = rig.wait(client, 4000);
    assert!(!has_written_to_first_shard(&rig), "it left a hole");
    assert_eq!(replies[1..], ["-TRYAGAIN"; 2]);

    // Its pipeline is over, and it met no fault in this slot.
    rig.send(client, ONCE);
    rig.wait(client, 100);
    assert!(has_written_to_first_shard(&rig));
}

#[test]
fn refusals_behind_a_redirect_last_while_one_waits_behind_a_write() {
    assert_no_hole_behind(&format!("INCR {SECOND}"));
}

#[test]
fn refusals_behind_a_redirect_last_while_one_waits_behind_a_read() {
    assert_no_hole_behind(&format!("GET {SECOND}"));
}

/// Sends a write this long after one that got `MOVED`, when its home has stopped. Returns whether it is served.
fn is_served_behind_a_stop(millis: u64) -> bool {
    let (mut rig, client) = start();
    rig.increment(client, FIRST);
    assert_eq!(rig.wait(client, millis), ["-MOVED"]);
    stop_home(&mut rig);
    rig.increment(client, FIRST);
    rig.wait(client, 100);
    has_written_to_first_shard(&rig)
}

/// The node cannot tell that the second write comes from a client which has repeated the first.
#[test]
#[should_panic(expected = "known bug")]
fn known_bug_a_home_that_stops_just_behind_a_redirect_fails_no_write() {
    assert!(is_served_behind_a_stop(100), "known bug: the write is refused");
}

/// Nor can it tell that this one is the tail of a pipeline.
#[test]
#[should_panic(expected = "bug 13")]
fn known_bug_13_a_pipeline_that_pauses_behind_a_redirect_keeps_its_order_if_the_home_stops() {
    assert!(!is_served_behind_a_stop(600), "bug 13: the tail passed the redirected write");
}
