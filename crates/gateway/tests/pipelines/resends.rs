//! A client sends a write again, and the first copy may have been applied.

use std::time::Duration;

use cluster::Holds;
use waybill_gateway::{ClientId, Event};
use wire::{OpId, Outcome, Outcomes, Response, Status};

use super::rig::{FAR, NEAR, Rig, open};

fn rig_with_hold(seconds: u64) -> Rig {
    let mut rig = Rig::new();
    rig.gateway.set_holds(Holds::for_everyone(Duration::from_secs(seconds)));
    let unique_pushes = vec!["{bar}unique".into()];
    rig.gateway.set_clients(cluster::Clients { unique_pushes, ..Default::default() });
    rig
}

fn connect(rig: &mut Rig, library: &str) -> ClientId {
    let client = rig.client();
    rig.send(client, &format!("CLIENT SETINFO LIB-NAME {library}\r\n"));
    assert_eq!(rig.wait(client, 1), ["+OK"]);
    client
}

fn cut(rig: &mut Rig) {
    [NEAR[0], FAR].into_iter().for_each(|replica| rig.gateway.handle_link_down(rig.now, replica));
}

/// Lets so many seconds pass by both clocks, and returns the codes of the errors.
fn errors(rig: &mut Rig, client: ClientId, seconds: u64) -> Vec<String> {
    let second = |_| {
        let replies = rig.wait(client, 1000);
        rig.clock += Duration::from_secs(1);
        replies
    };
    (0..seconds).flat_map(second).filter(|it| it.starts_with('-')).collect()
}

fn has_written(rig: &Rig) -> bool {
    rig.submits.iter().any(|(_, it)| it.batch.seq > 0)
}

#[test]
fn a_held_push_in_doubt_is_answered_before_its_client_would_send_it_again() {
    for (library, request, unknown) in [
        ("redis-py", "RPUSH bar job\r\n", 1),
        ("go-redis", "XADD bar * job 1\r\n", 1),
        ("redis-py", "MULTI\r\nSADD {bar}all bar\r\nLPUSH bar job\r\nEXEC\r\n", 1),
        ("redis-py", "INCR {bar}a\r\nRPUSH bar job\r\nINCR {bar}b\r\n", 3),
        ("redis-py", "MULTI\r\nXADD {bar}log IDMP p 1 * a 1\r\nRPUSH bar job\r\nEXEC\r\n", 1),
        ("redis-py", "MULTI\r\nXADD bar IDMP p 1 * a 1\r\nXLEN bar\r\nEXEC\r\n", 0),
        ("redis-py", "MULTI\r\nXADD bar IDMP p 1 * a 1\r\nRPUSH {bar}unique job\r\nEXEC\r\n", 0),
        ("redis-py", "MULTI\r\nRPUSH {bar}unique job\r\nRPUSH bar job\r\nEXEC\r\n", 1),
        ("redis-py", "WB.HOLD 60000\r\nRPUSH bar job\r\n", 0),
        ("redis-py", "WB.ONCE id RPUSH bar job\r\n", 0),
        ("redis-py", "RPUSH {bar}unique job\r\n", 0),
        ("redis-py", "HINCRBY bar n 1\r\n", 0),
        ("redis-py", "LPUSH bar '{\"body\": 1, \"delivery_tag\": 2}'\r\n", 0),
        ("redis-py", "HSET bar state done\r\n", 0),
        ("ioredis", "RPUSH bar job\r\n", 0),
    ] {
        let rig = &mut rig_with_hold(600);
        let client = connect(rig, library);
        rig.send(client, request);
        assert_eq!(errors(rig, client, 3), vec!["-UNKNOWN"; unknown], "{library}: {request}");
    }
}

#[test]
fn one_that_has_got_unknown_is_still_applied_at_the_heal() {
    // What the client sends after the error, and for how long it then stays.
    for (next, stays) in [("", 20_000), ("GET bar\r\n", 5000), ("", 5)] {
        let rig = &mut rig_with_hold(600);
        let client = connect(rig, "redis-py");
        rig.send(client, "RPUSH bar job\r\n");
        rig.wait(client, 10);
        cut(rig);
        assert!(rig.wait(client, 2100) == ["-UNKNOWN"] && has_sent_job(rig));
        rig.send(client, next);
        assert!(rig.wait(client, stays).is_empty());
        (stays < 20_000).then(|| rig.gateway.handle_closed(rig.now, client));
        rig.wait(client, 3000);
        rig.open(NEAR[0], Duration::ZERO);
        rig.wait(client, 200);
        assert!(has_sent_job(rig), "{stays}");
        rig.count(NEAR[0], 1);
        rig.send(client, "PING\r\n");
        assert_eq!(rig.wait(client, 5), vec!["+PONG"; (stays == 20_000).into()]);
    }
}

#[test]
fn it_outlives_a_connection_that_is_killed() {
    let rig = &mut rig_with_hold(600);
    let (client, operator) = (connect(rig, "redis-py"), rig.client());
    rig.send(client, "RPUSH bar job\r\n");
    rig.wait(client, 10);
    cut(rig);
    assert!(rig.wait(client, 2100) == ["-UNKNOWN"] && has_sent_job(rig));
    rig.send(client, "SET foo job\r\n");
    rig.send(operator, &format!("CLIENT KILL ID {client}\r\n"));
    assert_eq!(rig.wait(operator, 5), [":1"]);
    assert!(std::iter::from_fn(|| rig.gateway.poll_event()).any(|it| it == Event::Close(client)));
    rig.gateway.handle_closed(rig.now, client);
    assert!(rig.wait(operator, 5000).is_empty() && !has_sent_job(rig));
    rig.open(NEAR[0], Duration::ZERO);
    assert!(rig.wait(operator, 200).is_empty() && has_sent_job(rig));
    rig.count(NEAR[0], 1);
    assert!(rig.wait(operator, 500).is_empty() && !has_sent_job(rig), "the SET is dropped");
}

#[test]
fn a_pipeline_that_also_reads_or_takes_gets_no_early_reply_and_keeps_its_hold() {
    for request in [
        "RPUSH bar job\r\nLLEN bar\r\n",
        "RPUSH bar job\r\nLRANGE {bar}batch 0 2\r\nLTRIM {bar}batch 3 -1\r\n",
        "RPUSH bar a\r\nRPUSH bar job\r\nWATCH bar\r\n",
        "LREM {bar}taken 1 a\r\nRPUSH bar job\r\n",
        "RPUSH bar job\r\nWB.ONCE id LPOP {bar}next\r\n",
        "RPUSH bar job\r\nBLPOP {bar}next 0\r\n",
        "RPUSH bar job\r\nFCALL finish 1 bar\r\n",
    ] {
        let rig = &mut rig_with_hold(600);
        let client = connect(rig, "redis-py");
        rig.send(client, request);
        rig.wait(client, 10);
        cut(rig);
        assert!(rig.wait(client, 7000).is_empty() && has_sent_job(rig), "{request}");
        rig.open(NEAR[0], Duration::ZERO);
        assert!(rig.wait(client, 200).is_empty() && has_sent_job(rig), "{request}");
    }
}

#[test]
fn its_programs_later_write_follows_it_even_through_another_connection() {
    let rig = &mut rig_with_hold(600);
    let first = connect(rig, "redis-py");
    rig.gateway.handle_link_down(rig.now, NEAR[1]);
    rig.send(first, "RPUSH bar a\r\nSET foo old\r\n");
    assert_eq!(rig.wait(first, 2100), ["-UNKNOWN"; 2]);
    rig.gateway.handle_closed(rig.now, first);
    let next = connect(rig, "redis-py");
    rig.send(next, "SET foo job\r\n");
    rig.open(NEAR[1], Duration::ZERO);
    assert!(rig.wait(next, 300).is_empty() && !has_sent_job(rig));
    rig.count(NEAR[0], 1);
    assert!(rig.wait(next, 300).is_empty() && !has_sent_job(rig));
    rig.count(NEAR[1], 1);
    assert!(rig.wait(next, 300).is_empty() && has_sent_job(rig));
}

#[test]
fn a_write_that_has_been_applied_holds_up_none_though_its_pipeline_is_in_doubt() {
    for is_applied_early in [true, false] {
        let rig = &mut rig_with_hold(600);
        let first = connect(rig, "redis-py");
        rig.send(first, "RPUSH bar a\r\nRPUSH foo job\r\n");
        rig.wait(first, 5);
        let bound = wire::TimeBound { below: 2, time: wire::Time::from_nanos(1) };
        rig.respond(NEAR[0], Response::TimeBound(bound));
        assert!(rig.wait(first, 5).is_empty() && has_sent_job(rig));
        is_applied_early.then(|| rig.count(NEAR[1], 1));
        assert_eq!(rig.wait(first, 2500), ["-UNKNOWN"; 2]);
        let next = connect(rig, "redis-py");
        rig.send(next, "LPUSH foo job\r\n");
        if !is_applied_early {
            assert!(rig.wait(next, 300).is_empty() && !has_sent_job(rig));
            rig.count(NEAR[1], 1);
        }
        assert!(rig.wait(next, 300).is_empty() && has_sent_job(rig), "{is_applied_early}");
    }
}

/// To send it again would put it behind the later write.
#[test]
#[should_panic(expected = "it is dropped in silence")]
fn known_bug_a_push_that_is_overtaken_after_its_early_reply_is_dropped() {
    let rig = &mut rig_with_hold(600);
    let client = connect(rig, "redis-py");
    rig.send(client, "RPUSH bar job\r\nINCR foo\r\n");
    rig.wait(client, 5);
    let bound = wire::TimeBound { below: 2, time: wire::Time::from_nanos(1) };
    rig.respond(NEAR[0], Response::TimeBound(bound));
    rig.wait(client, 5);
    rig.count(NEAR[1], 1);
    assert!(rig.wait(client, 2500) == ["-UNKNOWN"; 2] && has_sent_job(rig));
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    rig.wait(client, 500);
    assert!(has_sent_job(rig), "it is dropped in silence");
}

/// The first shard gives no time bound, so the second push cannot be sent, and its program's next must not pass it.
#[test]
#[should_panic(expected = "it waits")]
fn known_bug_a_pipeline_in_doubt_at_one_shard_holds_up_its_hosts_writes_to_another() {
    let rig = &mut rig_with_hold(600);
    let first = connect(rig, "redis-py");
    rig.send(first, "RPUSH bar a\r\nRPUSH foo a\r\n");
    assert_eq!(rig.wait(first, 2500), ["-UNKNOWN"; 2]);
    let next = connect(rig, "redis-py");
    rig.send(next, "RPUSH foo job\r\n");
    assert!(rig.wait(next, 300).is_empty() && has_sent_job(rig), "it waits");
}

#[test]
fn a_copy_behind_another_held_write_still_learns_the_first_ones_outcome() {
    let rig = &mut rig_with_hold(600);
    give_up(rig, "INCR {bar}job\r\n");
    cut(rig);
    let second = rig.client();
    rig.send(second, "SET bar 1\r\nINCR {bar}job\r\n");
    rig.wait(second, 12_000);
    rig.gateway.handle_closed(rig.now, second);
    let last = rig.client();
    rig.send(last, "INCR {bar}job\r\n");
    rig.open(NEAR[0], Duration::ZERO);
    rig.wait(last, 150);
    rig.submits.clear();
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    assert!(rig.wait(last, 300).is_empty() && has_sent_job(rig));
}

#[test]
fn one_that_is_unsent_or_has_come_back_void_keeps_its_hold() {
    let rig = &mut rig_with_hold(600);
    let client = connect(rig, "redis-py");
    rig.send(client, "RPUSH bar job\r\n");
    rig.wait(client, 10);
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    cut(rig);
    rig.send(client, "RPUSH bar other\r\n");
    assert!(errors(rig, client, 10).is_empty());
}

/// Gives the only op of this batch its reply.
fn answer(rig: &mut Rig, seq: u64, reply: &'static str) {
    let (first, codes) = (OpId { seq, index: 0 }, vec![Outcome::Replied.code(reply.len())]);
    let outcomes =
        Outcomes { number: seq, first, codes, replies: reply.into(), ..Outcomes::default() };
    rig.respond(NEAR[0], Response::Outcomes(outcomes));
}

#[test]
fn the_copy_of_a_write_that_its_client_gave_up_in_doubt_runs_only_if_the_first_did_not() {
    let (count, script) = ("INCR {bar}job\r\n", "FCALL finish 1 bar job\r\n");
    for (request, first_reply, expected) in [
        (count, Some(":1\r\n"), &["-UNKNOWN"][..]),
        (count, None, &[]),
        (script, Some("+OK\r\n"), &["-UNKNOWN"]),
        (script, Some(":1\r\n"), &["-UNKNOWN"]),
        (script, None, &[]),
    ] {
        let rig = &mut rig_with_hold(600);
        give_up(rig, request);
        cut(rig);
        (0..2).for_each(|_| give_up(rig, request));
        let last = rig.client();
        rig.send(last, request);
        assert!(rig.wait(last, 1000).is_empty() && has_sent_job(rig));
        rig.open(NEAR[0], Duration::ZERO);
        assert!(rig.wait(last, 150).is_empty() && !has_sent_job(rig));
        match first_reply {
            Some(reply) => answer(rig, 1, reply),
            None => rig.tell(NEAR[0], 1, 1, Outcome::Void),
        }
        assert_eq!(rig.wait(last, 300), expected, "{request}");
        assert_eq!(has_sent_job(rig), first_reply.is_none(), "{request}");
        // A script's second call would be tried as a read.
        if request == count {
            let other = rig.client();
            rig.send(other, request);
            assert!(rig.wait(other, 5).is_empty() && has_sent_job(rig), "it answers for one copy");
        }
    }
}

#[test]
fn a_copy_stops_the_writes_behind_it_only_if_the_first_has_failed() {
    for (first_reply, goes_on) in [(":1\r\n", true), ("-OOM no\r\n", false)] {
        let rig = &mut rig_with_hold(600);
        give_up(rig, "INCR {bar}n\r\n");
        let next = rig.client();
        rig.send(next, "INCR {bar}n\r\nRPUSH bar job\r\n");
        assert!(rig.wait(next, 50).is_empty());
        answer(rig, 1, first_reply);
        assert_eq!(rig.wait(next, 400)[0], "-UNKNOWN");
        assert_eq!(has_sent_job(rig), goes_on);
    }
}

/// How many commands are refused when a pipeline that has been given up, and then applied, is sent again.
fn refusals_of_copy(request: &str) -> usize {
    let rig = &mut rig_with_hold(600);
    let next = send_again_once_applied(rig, request);
    rig.wait(next, 400);
    let names = |ops: &[u8]| ops.windows(3).filter(|it| it == b"job").count();
    let sent: usize = rig.submits.iter().map(|(_, it)| names(&it.batch.whole_ops())).sum();
    request.lines().count() - sent
}

#[test]
fn a_pipeline_with_a_take_runs_whole_if_it_is_sent_again() {
    assert_eq!(refusals_of_copy("INCR {bar}jobs\r\nRPUSH bar job\r\n"), 2);
    for request in [
        "INCR {bar}jobs\r\nLPOP {bar}job\r\n",
        "LPOP {bar}job\r\nINCR {bar}jobs\r\n",
        "SADD bar job\r\nSREM bar job\r\n",
        "INCR {bar}jobs\r\nLTRIM {bar}job 1 -1\r\n",
        "ZREM bar job\r\nSET {bar}job 100\r\nDECRBY {bar}job 5\r\n",
    ] {
        assert_eq!(refusals_of_copy(request), 0, "{request}");
    }
    let rig = &mut rig_with_hold(600);
    let next = send_again_once_applied(rig, "INCR {bar}job\r\nEVAL 'return 1' 1 bar\r\n");
    assert!(rig.wait(next, 400).is_empty() && has_sent_job(rig));
}

#[test]
#[should_panic(expected = "the push runs again")]
fn known_bug_the_push_of_a_pipeline_with_a_take_runs_again() {
    assert!(refusals_of_copy("RPUSH bar job\r\nLPOP {bar}job\r\n") > 0, "the push runs again");
}

/// A library raises the error, and discards the pop's job.
#[test]
#[should_panic(expected = "the pop runs beside an error")]
fn known_bug_a_pipeline_with_a_take_fails_in_part_for_a_write_that_another_has_given_up() {
    let rig = &mut rig_with_hold(600);
    give_up(rig, "INCR {bar}n\r\n");
    answer(rig, 1, ":1\r\n");
    let worker = rig.client();
    rig.send(worker, "INCR {bar}n\r\nLPOP {bar}job\r\n");
    let replies = rig.wait(worker, 400);
    assert!(replies != ["-UNKNOWN"] || !has_sent_job(rig), "the pop runs beside an error");
}

fn send_again_once_applied(rig: &mut Rig, request: &str) -> ClientId {
    give_up(rig, request);
    let count = request.lines().count();
    let (first, codes) = (OpId { seq: 1, index: 0 }, vec![Outcome::Replied.code(4); count]);
    let replies = ":1\r\n".repeat(count).into();
    let outcomes = Outcomes { number: 1, first, codes, replies, ..Outcomes::default() };
    rig.respond(NEAR[0], Response::Outcomes(outcomes));
    let next = rig.client();
    rig.submits.clear();
    rig.send(next, request);
    next
}

#[test]
fn a_pipeline_that_is_sent_again_goes_on_behind_its_answered_writes() {
    let request = "RPUSH foo a\r\nSET bar 1\r\nRPUSH foo job\r\n";
    let rig = &mut rig_with_hold(600);
    cut(rig);
    for attempt in 1..=3 {
        let client = connect(rig, "redis-py");
        rig.send(client, request);
        (attempt == 1).then(|| (rig.wait(client, 5), rig.count(NEAR[1], 1)));
        assert_eq!(rig.wait(client, 4000), [if attempt == 1 { ":1" } else { "-UNKNOWN" }]);
        if attempt == 3 {
            rig.open(NEAR[0], Duration::ZERO);
            rig.wait(client, 200);
            rig.count(NEAR[0], 1);
            assert!(rig.wait(client, 200) == [":1"] && has_sent_job(rig));
        }
        rig.gateway.handle_closed(rig.now, client);
    }
}

#[test]
fn a_client_that_has_read_its_early_replies_has_given_nothing_up() {
    let request = "INCR {bar}job\r\nRPUSH bar a\r\n";
    for (then, is_reset) in [("", false), ("GET bar\r\n", false), ("", true)] {
        let rig = &mut rig_with_hold(600);
        let first = connect(rig, "redis-py");
        rig.send(first, request);
        assert!(rig.wait(first, 2100) == ["-UNKNOWN"; 2] && has_sent_job(rig));
        (!then.is_empty()).then(|| rig.send(first, then));
        rig.wait(first, 1);
        rig.gateway.handle_eof(rig.now, first);
        is_reset.then(|| rig.gateway.handle_broken(rig.now, first));
        rig.gateway.handle_closed(rig.now, first);
        let next = connect(rig, "redis-py");
        rig.send(next, request);
        let (first, codes) = (OpId { seq: 1, index: 0 }, vec![Outcome::Replied.code(4); 2]);
        let replies = ":1\r\n:1\r\n".into();
        let outcomes = Outcomes { number: 1, first, codes, replies, ..Outcomes::default() };
        rig.respond(NEAR[0], Response::Outcomes(outcomes));
        assert!(rig.wait(next, 300).is_empty() && has_sent_job(rig), "{then} {is_reset}");
    }
}

#[test]
fn a_void_write_ahead_of_a_refused_copy_is_sent_again() {
    let rig = &mut rig_with_hold(600);
    give_up(rig, "INCR {bar}n\r\n");
    answer(rig, 1, ":1\r\n");
    let next = rig.client();
    rig.send(next, "SET bar job\r\nINCR {bar}n\r\n");
    assert!(rig.wait(next, 150).is_empty() && has_sent_job(rig));
    rig.tell(NEAR[0], 2, 2, Outcome::Void);
    assert!(rig.wait(next, 300).is_empty() && has_sent_job(rig));
}

/// Its library would raise the error, and discard the job.
#[test]
fn a_push_behind_an_answered_take_gets_no_early_reply() {
    for (first, later_replies) in [("INCR foo", 1), ("ZREM foo a", 0)] {
        let rig = &mut rig_with_hold(600);
        let client = connect(rig, "redis-py");
        rig.send(client, &format!("{first}\r\nRPUSH bar job\r\n"));
        rig.wait(client, 5);
        rig.count(NEAR[1], 1);
        assert_eq!(rig.wait(client, 50), [":1"]);
        assert_eq!(rig.wait(client, 4000).len(), later_replies, "{first}");
    }
}

#[test]
fn an_early_reply_hides_no_refusal() {
    let rig = &mut rig_with_hold(600);
    let client = connect(rig, "redis-py");
    rig.set_full(NEAR[1], true);
    rig.send(client, "RPUSH bar a\r\nRPUSH foo b\r\n");
    assert_eq!(rig.wait(client, 2500), ["-UNKNOWN", "-OOM"]);
}

#[test]
fn the_copy_of_a_write_that_was_never_sent_is_a_new_write() {
    let rig = &mut rig_with_hold(600);
    cut(rig);
    let first = rig.client();
    rig.send(first, "INCR {bar}job\r\n");
    rig.wait(first, 5000);
    rig.gateway.handle_closed(rig.now, first);
    send_at_the_heal(rig, "INCR {bar}job\r\n");
}

#[test]
fn a_copy_gets_unknown_if_its_hold_ends_before_the_first_write_has_an_outcome() {
    let rig = &mut rig_with_hold(10);
    give_up(rig, "INCR bar\r\n");
    cut(rig);
    let next = rig.client();
    rig.send(next, "INCR bar\r\n");
    assert_eq!(errors(rig, next, 11), ["-UNKNOWN"]);
}

/// A client sends this, and hangs up after five seconds with no error.
fn give_up(rig: &mut Rig, request: &str) {
    let client = rig.client();
    rig.send(client, request);
    assert!(errors(rig, client, 5).is_empty() && has_written(rig));
    rig.gateway.handle_closed(rig.now, client);
}

#[test]
fn the_copy_of_a_write_in_doubt_runs_if_it_only_stores() {
    let rig = &mut rig_with_hold(600);
    give_up(rig, "ZADD bar 5 job\r\n");
    let next = rig.client();
    rig.submits.clear();
    rig.send(next, "ZADD bar 5 job\r\n");
    assert!(errors(rig, next, 1).is_empty() && has_sent_job(rig));
}

#[test]
fn such_a_copy_does_not_undo_a_later_write_whose_own_copy_is_refused() {
    for (request, is_stored_again) in [
        ("SET {bar}job 100\r\nDECRBY {bar}job 5\r\n", false),
        ("DECRBY {bar}job 5\r\nSET {bar}job 100\r\n", true),
        ("ZADD bar 5 job\r\nINCR {bar}n\r\n", true),
        ("ZREM bar a\r\nZADD bar 5 a 6 job\r\nZINCRBY bar 1 b\r\n", true),
    ] {
        let rig = &mut rig_with_hold(600);
        let next = send_again_once_applied(rig, request);
        rig.wait(next, 400);
        assert_eq!(has_sent_job(rig), is_stored_again, "{request}");
    }
}

#[test]
fn one_idempotent_entry_does_not_make_a_transaction_safe_to_repeat() {
    let request = "MULTI\r\nXADD {bar}log IDMP p 1 * a 1\r\nINCR bar\r\nEXEC\r\n";
    let rig = &mut rig_with_hold(600);
    give_up(rig, request);
    let next = rig.client();
    rig.send(next, request);
    rig.count(NEAR[0], 1);
    assert_eq!(errors(rig, next, 1), ["-UNKNOWN"]);
}

#[test]
#[should_panic(expected = "both copies are sent, with no error")]
fn known_bug_a_held_write_that_is_no_push_runs_again_at_another_node() {
    let is_sent_in_silence = [0, 1].map(|node| {
        let rig = &mut Rig::on_machine(node, 0, 0);
        rig.gateway.set_holds(Holds::for_everyone(Duration::from_secs(600)));
        let client = connect(rig, "redis-py");
        rig.send(client, "INCR bar\r\n");
        errors(rig, client, 5).is_empty() && has_written(rig)
    });
    assert!(is_sent_in_silence != [true; 2], "both copies are sent, with no error");
}

/// Whether a write with the word `job` has been sent since the last call.
fn has_sent_job(rig: &mut Rig) -> bool {
    let has_job = |ops: &[u8]| ops.windows(3).any(|it| it == b"job");
    std::mem::take(&mut rig.submits).iter().any(|(_, it)| has_job(&it.batch.whole_ops()))
}

#[test]
fn a_push_that_is_answered_ahead_of_a_held_command_does_not_run_again_with_its_pipeline() {
    for held in ["INCR bar", "GET bar"] {
        let rig = &mut rig_with_hold(600);
        cut(rig);
        for expected in [":1", "-UNKNOWN", "-UNKNOWN"] {
            let client = connect(rig, "redis-py");
            rig.send(client, &format!("RPUSH foo job\r\n{held}\r\n"));
            let at_once = rig.wait(client, 5);
            assert_eq!(has_sent_job(rig), expected == ":1", "{held}");
            (expected == ":1").then(|| rig.count(NEAR[1], 1));
            assert_eq!([at_once, rig.wait(client, 5000)].concat(), [expected]);
            rig.gateway.handle_closed(rig.now, client);
        }
    }
}

#[test]
fn a_pipeline_that_its_client_has_read_is_no_part_of_what_it_gives_up_later() {
    let rig = &mut rig_with_hold(600);
    cut(rig);
    let client = connect(rig, "redis-py");
    rig.send(client, "RPUSH foo job\r\nPING\r\n");
    rig.wait(client, 5);
    rig.count(NEAR[1], 1);
    assert!(rig.wait(client, 5) == [":1", "+PONG"] && has_sent_job(rig));
    rig.send(client, "GET bar\r\n");
    assert!(rig.wait(client, 5000).is_empty());
    rig.gateway.handle_closed(rig.now, client);
    let next = connect(rig, "redis-py");
    rig.send(next, "RPUSH foo job\r\n");
    assert!(rig.wait(next, 5).is_empty() && has_sent_job(rig));
}

/// A client sends this in a cut, which heals just before its timeout.
fn send_at_the_heal(rig: &mut Rig, request: &str) -> ClientId {
    cut(rig);
    let client = connect(rig, "redis-py");
    rig.send(client, request);
    rig.wait(client, 4800);
    rig.open(NEAR[0], Duration::ZERO);
    assert!(rig.wait(client, 200).is_empty() && has_sent_job(rig));
    client
}

#[test]
fn a_held_write_that_is_answered_just_as_its_client_gives_up_does_not_run_again() {
    for (request, is_reset, is_copy) in [
        ("RPUSH bar job\r\n", true, true),
        ("RPUSH bar job\r\n", false, true),
        ("INCR {bar}job\r\n", true, true),
        ("INCR {bar}job\r\n", false, false),
    ] {
        let rig = &mut rig_with_hold(600);
        let first = send_at_the_heal(rig, request);
        rig.count(NEAR[0], 1);
        assert_eq!(rig.wait(first, 30), [":1"]);
        rig.gateway.handle_eof(rig.now, first);
        rig.wait(first, 30);
        is_reset.then(|| rig.gateway.handle_broken(rig.now, first));
        rig.gateway.handle_closed(rig.now, first);
        let next = connect(rig, "redis-py");
        rig.send(next, request);
        assert_eq!(errors(rig, next, 1), vec!["-UNKNOWN"; is_copy.into()], "{request}");
        assert_eq!(has_sent_job(rig), !is_copy);
    }
}

#[test]
fn a_copy_is_known_though_it_is_read_before_the_end_of_the_first_connection() {
    let rig = &mut rig_with_hold(600);
    let first = send_at_the_heal(rig, "RPUSH bar job\r\n");
    rig.gateway.handle_hang_up(rig.now, first);
    let next = connect(rig, "redis-py");
    rig.send(next, "RPUSH bar job\r\n");
    assert!(rig.wait(next, 50).is_empty());
    rig.count(NEAR[0], 1);
    assert!(errors(rig, next, 1) == ["-UNKNOWN"] && !has_sent_job(rig));
}

#[test]
fn a_held_write_that_is_still_unparsed_when_its_client_leaves_is_never_sent() {
    let rig = &mut rig_with_hold(600);
    cut(rig);
    let client = connect(rig, "redis-py");
    rig.send(client, "WATCH bar\r\nRPUSH foo job\r\n");
    assert!(rig.wait(client, 5000).is_empty());
    rig.gateway.handle_eof(rig.now, client);
    rig.wait(client, 2000);
    assert!(!has_sent_job(rig));
}

/// A paused node wakes, and finds a push whose client has timed out and hung up.
fn wake_to_a_push(rig: &mut Rig) {
    let client = connect(rig, "redis-py");
    let since = rig.now;
    rig.wait(client, 7000);
    rig.gateway.handle_hang_up(rig.now, client);
    rig.gateway.handle_unread_since(client, since);
    rig.send(client, "RPUSH bar job\r\n");
    rig.gateway.handle_eof(rig.now, client);
    rig.wait(client, 50);
}

#[test]
fn a_write_that_its_client_gave_up_while_the_node_was_paused_is_run() {
    let rig = &mut rig_with_hold(600);
    wake_to_a_push(rig);
    assert!(has_sent_job(rig));
}

#[test]
#[should_panic(expected = "the copy is sent")]
fn known_bug_a_push_that_is_sent_twice_to_a_paused_node_runs_twice() {
    let rig = &mut rig_with_hold(600);
    wake_to_a_push(rig);
    assert!(has_sent_job(rig));
    rig.count(NEAR[0], 1);
    let next = connect(rig, "redis-py");
    rig.send(next, "RPUSH bar job\r\n");
    rig.wait(next, 50);
    assert!(!has_sent_job(rig), "the copy is sent");
}

#[test]
#[should_panic(expected = "the copy is sent")]
fn known_bug_a_push_ahead_of_a_parked_pop_runs_again_with_its_pipeline() {
    let request = "RPUSH foo job\r\nBLPOP {bar}reply 2\r\n";
    let rig = &mut rig_with_hold(600);
    let first = connect(rig, "redis-py");
    rig.send(first, request);
    rig.wait(first, 5);
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(first, 50), [":1"]);
    rig.tell(NEAR[0], 1, 1, Outcome::Parked);
    cut(rig);
    assert!(rig.wait(first, 5000).is_empty() && has_sent_job(rig));
    rig.gateway.handle_closed(rig.now, first);
    let next = connect(rig, "redis-py");
    rig.send(next, request);
    rig.wait(next, 50);
    assert!(!has_sent_job(rig), "the copy is sent");
}

#[test]
#[should_panic(expected = "both copies are sent, with no error")]
fn known_bug_a_push_that_leaves_just_before_its_timeout_runs_again_at_another_node() {
    let rig = &mut rig_with_hold(600);
    let first = send_at_the_heal(rig, "RPUSH bar job\r\n");
    rig.gateway.handle_closed(rig.now, first);
    let other = &mut Rig::on_machine(1, 0, 0);
    other.gateway.set_holds(Holds::for_everyone(Duration::from_secs(600)));
    let next = connect(other, "redis-py");
    other.send(next, "RPUSH bar job\r\n");
    other.wait(next, 5);
    assert!(!has_sent_job(other), "both copies are sent, with no error");
}

#[test]
fn a_pop_whose_tries_all_park_may_keep_its_id_for_ever() {
    let rig = &mut rig_with_hold(0);
    for attempt in 0..20 {
        let client = rig.client();
        rig.submits.clear();
        rig.send(client, "WB.ONCE id BLPOP bar 0\r\n");
        assert!(rig.wait(client, 5).is_empty() && has_written(rig), "try {attempt} is not sent");
        let seq = rig.submits.iter().map(|(_, it)| it.batch.seq).max().unwrap();
        rig.tell(NEAR[0], 2 * attempt + 1, seq, Outcome::Parked);
        rig.wait(client, 1000);
        rig.gateway.handle_eof(rig.now, client);
        rig.wait(client, 5);
        rig.tell(NEAR[0], 2 * attempt + 2, seq, Outcome::Void);
        let idle = rig.client();
        errors(rig, idle, 20);
    }
}

fn ops_sent(rig: &Rig) -> Vec<bytes::Bytes> {
    let batches = rig.submits.iter().map(|(_, it)| it.batch.whole_ops());
    batches
        .flat_map(|ops| Vec::from_iter(wire::split_ops(&ops).map(|it| ops.slice_ref(it))))
        .collect()
}

#[test]
fn a_write_that_is_held_for_ten_minutes_tells_its_shard_when_it_came() {
    for (write, _) in REMEMBERED.iter().filter(|it| it.0.starts_with("RPUSH")) {
        let rig = &mut rig_with_hold(900);
        rig.status.admits_repeats = true;
        let client = rig.client();
        errors(rig, client, 10);
        cut(rig);
        rig.send(client, write);
        assert!(errors(rig, client, 300).is_empty());
        rig.send(client, "PING\r\n");
        assert!(errors(rig, client, 300).is_empty());
        rig.open(NEAR[0], Duration::ZERO);
        assert!(rig.wait(client, 200).is_empty(), "{write}");
        let came = wire::Op::screen_of(&ops_sent(rig)[0]).unwrap().first_try.unwrap();
        assert!((8..=10).contains(&came.since(wire::Time::ZERO).as_secs()), "{came:?}");
    }
}

#[test]
#[should_panic(expected = "it is refused within its hold")]
fn known_bug_a_held_idempotent_entry_is_refused_after_80_seconds() {
    let rig = &mut rig_with_hold(600);
    rig.status.admits_repeats = true;
    let client = rig.client();
    cut(rig);
    rig.send(client, "XADD bar IDMP p 1 * a 1\r\n");
    assert!(errors(rig, client, 70).is_empty());
    let mut heard = errors(rig, client, 20);
    rig.open(NEAR[0], Duration::ZERO);
    heard.extend(errors(rig, client, 1));
    assert!(heard.is_empty(), "it is refused within its hold");
}

#[test]
#[should_panic(expected = "with IDMP p 1, it is dropped in silence after 90 s")]
fn known_bug_a_push_beside_an_idempotent_entry_is_dropped_after_its_early_reply() {
    for (option, seconds) in [("", 90), ("IDMP p 1", 10), ("IDMP p 1", 90)] {
        let rig = &mut rig_with_hold(600);
        rig.status.admits_repeats = true;
        let client = connect(rig, "redis-py");
        let entry = format!("XADD {{bar}}log {option} * a 1");
        rig.send(client, &format!("MULTI\r\n{entry}\r\nRPUSH bar job\r\nEXEC\r\n"));
        rig.wait(client, 5);
        cut(rig);
        assert!(errors(rig, client, seconds) == ["-UNKNOWN"] && has_sent_job(rig));
        rig.open(NEAR[0], Duration::ZERO);
        rig.wait(client, 200);
        rig.tell(NEAR[0], 1, 1, Outcome::Void);
        rig.submits.clear();
        assert!(rig.wait(client, 500).is_empty());
        assert!(has_sent_job(rig), "with {option}, it is dropped in silence after {seconds} s");
    }
}

fn full_rig() -> Rig {
    let mut rig = rig_with_hold(0);
    rig.status = Status { full: true, admits_repeats: true, ..open() };
    NEAR.into_iter().for_each(|it| rig.respond(it, Response::Status(rig.status)));
    rig
}

#[test]
fn a_full_shard_is_sent_a_retry_that_is_uploaded_in_parts() {
    let rig = &mut full_rig();
    let client = rig.client();
    let words = ["WB.ONCE", "id", "RPUSH", "bar", &"x".repeat(3 << 20)];
    let words = words.map(|it| format!("${}\r\n{it}\r\n", it.len()));
    rig.send(client, &format!("*5\r\n{}", words.concat()));
    assert!(rig.wait(client, 300).is_empty());
    let Ok((wire::Op::Fragment(first), _)) = wire::Op::decode(ops_sent(rig).remove(0)) else {
        panic!("it is sent whole");
    };
    assert!(wire::Op::screen_of(&first.bytes).unwrap().admits_only_repeat);
}

#[test]
fn a_retry_across_full_shards_asks_for_holds_that_add_no_data() {
    let rig = &mut full_rig();
    let client = rig.client();
    rig.send(client, "WB.ONCE id MSET bar 1 foo 2\r\n");
    assert!(rig.wait(client, 300).is_empty());
    let Ok((wire::Op::Across(step), _)) = wire::Op::decode(ops_sent(rig).remove(0)) else {
        panic!("it takes no hold");
    };
    assert!(matches!(*step, wire::holds::Step::Hold(ref hold) if !hold.grows));
}

#[test]
fn a_rename_into_a_full_shard_that_may_be_a_retry_gets_its_answer() {
    let rig = &mut full_rig();
    let client = rig.client();
    rig.send(client, "WB.ONCE id RENAME bar foo\r\n");
    assert!(rig.wait(client, 300).is_empty());
    assert!(!ops_sent(rig).is_empty());
    cut(rig);
    assert_eq!(errors(rig, client, 60).len(), 1);
}

#[test]
fn retries_behind_an_oom_go_to_their_shard_and_do_not_keep_its_fence_up() {
    let rig = &mut rig_with_hold(0);
    rig.status.admits_repeats = true;
    rig.respond(NEAR[0], Response::Status(rig.status));
    let client = rig.client();
    let mut replies = Vec::new();
    for turn in 1..=8 {
        let seq = ops_sent(rig).len() + 1;
        rig.send(client, &format!("WB.ONCE id{turn} RPUSH bar job\r\n"));
        replies.extend(rig.wait(client, 90));
        assert_eq!(ops_sent(rig).len() == seq, !(4..=5).contains(&turn), "{turn}");
        if let Some(op) = ops_sent(rig).get(seq - 1) {
            let marked = wire::Op::screen_of(op).is_some();
            assert_eq!(marked, (2..=3).contains(&turn), "{turn}");
            answer(rig, seq as u64, if turn == 1 || marked { "-OOM no\r\n" } else { ":1\r\n" });
        }
        replies.extend(rig.wait(client, 10));
    }
    // The fourth and fifth come while the error of the third waits.
    assert_eq!(replies, ["-OOM", "-OOM", "-OOM", "-TRYAGAIN", "-TRYAGAIN", ":1", ":1", ":1"]);
}

#[test]
fn a_write_behind_such_a_retry_waits_for_its_verdict_and_fails_if_that_is_oom() {
    for (verdict, next, expected) in [
        ("-OOM no\r\n", "RPUSH bar job\r\n", &["-OOM", "-OOM"][..]),
        ("-OOM no\r\n", "WB.ONCE next RPUSH bar job\r\n", &["-OOM", "-TRYAGAIN"]),
        (":1\r\n", "RPUSH bar job\r\n", &[":1"]),
    ] {
        let rig = &mut full_rig();
        let client = rig.client();
        rig.send(client, "RPUSH bar a\r\n");
        rig.wait(client, 220);
        make_room(rig);
        rig.send(client, "WB.ONCE id RPUSH bar b\r\n");
        assert_eq!(rig.wait(client, 60), ["-OOM"]);
        rig.send(client, next);
        assert!(rig.wait(client, 80).is_empty() && !has_sent_job(rig), "{next}");
        answer(rig, 1, verdict);
        assert_eq!(rig.wait(client, 120), expected);
        assert_eq!(has_sent_job(rig), expected == [":1"]);
        rig.send(client, next);
        assert!(rig.wait(client, 5).is_empty() && has_sent_job(rig), "it is served again");
    }
}

fn make_room(rig: &mut Rig) {
    rig.status.full = false;
    NEAR.into_iter().for_each(|it| rig.respond(it, Response::Status(rig.status)));
}

/// Only the producer knows whether the last push is a retry of the failed one.
#[test]
#[should_panic(expected = "it is dated back")]
fn known_bug_a_failed_unique_push_dates_a_later_equal_one_back() {
    let rig = &mut rig_with_hold(0);
    rig.status.admits_repeats = true;
    let (first, next) = (rig.client(), rig.client());
    cut(rig);
    rig.send(first, "RPUSH {bar}unique job\r\n");
    assert_eq!(errors(rig, first, 2), ["-TRYAGAIN"]);
    rig.open(NEAR[0], Duration::ZERO);
    errors(rig, first, 120);
    rig.send(next, "RPUSH {bar}unique job\r\n");
    rig.wait(next, 5);
    let screen = wire::Op::screen_of(&ops_sent(rig)[0]).unwrap();
    assert!(screen.first_try.is_none(), "it is dated back");
}

const REMEMBERED: [(&str, u64); 3] = [
    ("WB.ONCE id RPUSH bar job\r\n", 300),
    ("RPUSH {bar}unique job\r\n", 240),
    ("XADD bar MAXLEN 9 IDMP shop 17 * job 1\r\n", 80),
];

#[test]
fn a_write_that_is_retried_or_held_for_longer_than_it_is_remembered_is_not_run() {
    for ((write, memory), hold) in REMEMBERED.into_iter().flat_map(|it| [(it, 0), (it, 600)]) {
        for length in [memory - 20, memory + 20] {
            let rig = &mut rig_with_hold(hold);
            let client = rig.client();
            cut(rig);
            rig.send(client, write);
            let mut last = None;
            for second in (0..=length + 20).step_by(20) {
                (second == length).then(|| rig.open(NEAR[0], Duration::ZERO));
                let error = errors(rig, client, 20).pop();
                (error.as_deref() == Some("-TRYAGAIN")).then(|| rig.send(client, write));
                last = error.or(last);
            }
            let outcome = (has_written(rig), last.as_deref() == Some("-ERR"));
            assert_eq!(outcome, (length < memory, length > memory), "{write} {hold} {length}");
        }
    }
}

#[test]
fn the_retry_of_a_function_call_is_the_same_command_though_its_shard_has_filled() {
    let mut rig = Rig::new();
    let digests = [false, true].map(|is_full| {
        let client = rig.client();
        rig.set_full(NEAR[0], is_full);
        rig.send(client, "WB.ONCE id FCALL take 1 bar\r\n");
        rig.wait(client, 1);
        let ops = rig.submits.pop().unwrap().1.batch.whole_ops();
        let op = ops.slice_ref(wire::split_ops(&ops).next().unwrap());
        let Ok((wire::Op::Once(once, _), _)) = wire::Op::decode(op) else { panic!() };
        once.digest
    });
    assert_eq!(digests[0], digests[1]);
}

#[test]
fn a_full_shard_is_sent_what_may_be_a_retry_and_what_books_a_job() {
    let booking = |hash| format!("MULTI\r\nWB.DONE bar 1\r\nHSET {hash} state booked\r\nEXEC\r\n");
    let retries = REMEMBERED.map(|(write, _)| (write.to_owned(), Some(true)));
    let others = [
        (booking("{bar}job"), Some(false)),
        (booking("b"), Some(false)),
        ("RPUSH bar job\r\n".into(), None),
    ];
    for (write, is_marked) in retries.into_iter().chain(others) {
        let rig = &mut rig_with_hold(0);
        let client = rig.client();
        rig.respond(
            NEAR[0],
            Response::Status(Status { full: true, admits_repeats: true, ..open() }),
        );
        rig.send(client, &write);
        rig.wait(client, 5);
        let sent = rig.submits.first().map(|(_, it)| it.batch.whole_ops());
        let screen = sent.map(|ops| wire::Op::screen_of(wire::split_ops(&ops).next().unwrap()));
        assert_eq!(
            screen.map(|it| it.is_some_and(|it| it.admits_only_repeat)),
            is_marked,
            "{write}"
        );
    }
}

#[test]
fn only_a_removal_exempts_a_transaction_from_unique_pushes() {
    for (other, is_screened) in
        [("EXPIREAT bar 4000000000", true), ("PERSIST bar", true), ("ZREM bar job", false)]
    {
        let rig = &mut rig_with_hold(0);
        let client = rig.client();
        rig.send(client, &format!("MULTI\r\n{other}\r\nRPUSH {{bar}}unique job\r\nEXEC\r\n"));
        rig.wait(client, 5);
        let ops = rig.submits[0].1.batch.whole_ops();
        let screen = wire::Op::screen_of(wire::split_ops(&ops).next().unwrap());
        assert_eq!(screen.is_some(), is_screened, "{other}");
    }
}
