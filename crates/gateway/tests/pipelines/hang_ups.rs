//! A held command waits for its true reply while its connection lives. No other connection has a say in what runs.

use std::time::Duration;

use cluster::Holds;
use waybill_gateway::{ClientId, Event};
use wire::Outcome;

use super::resends::{answer, connect, cut, errors, has_sent_job, rig_with_hold};
use super::rig::{NEAR, Rig};

/// The request leaves for the first shard just as that is cut off.
fn send_into_cut(rig: &mut Rig, library: &str, request: &str) -> ClientId {
    let client = connect(rig, library);
    rig.send(client, request);
    rig.wait(client, 10);
    assert!(has_sent_job(rig), "{request}");
    cut(rig);
    client
}

fn is_sent_at_the_heal(rig: &mut Rig) -> bool {
    let idle = rig.client();
    rig.wait(idle, 3000);
    rig.submits.clear();
    rig.open(NEAR[0], Duration::ZERO);
    rig.wait(idle, 200);
    has_sent_job(rig)
}

#[test]
fn a_held_push_gets_its_true_reply_whatever_its_library() {
    for library in ["redis-py", "go-redis", "ioredis", "jedis"] {
        let rig = &mut rig_with_hold(600);
        let client = send_into_cut(rig, library, "RPUSH bar job\r\n");
        assert!(rig.wait(client, 20_000).is_empty(), "{library}");
        assert!(is_sent_at_the_heal(rig));
        rig.count(NEAR[0], 1);
        assert_eq!(rig.wait(client, 5), [":1"]);
    }
}

#[test]
fn only_leading_requests_that_only_add_items_outlive_their_connection() {
    for (request, is_kept) in [
        ("RPUSH bar job\r\n", true),
        ("LPUSH bar job\r\nGET bar\r\n", true),
        ("SADD bar job\r\n", true),
        ("XADD bar * job 1\r\n", true),
        ("XADD bar NOMKSTREAM IDMP maxlen minid * job 1 maxlen 2\r\n", true),
        ("MULTI\r\nSADD {bar}all bar\r\nLPUSH bar job\r\nEXEC\r\n", true),
        ("WB.ONCE id RPUSH bar job\r\n", true),
        ("XADD bar MAXLEN 9 * job 1\r\n", false),
        ("XADD bar NOMKSTREAM ACKED IDMPAUTO p minid ~ 9 * job 1\r\n", false),
        ("XADD bar LIMIT 5 MAXLEN ~ 9 * job 1\r\n", false),
        ("SET bar job\r\n", false),
        ("HSET {bar}1 a b\r\nRPUSH bar job\r\n", false),
        ("MULTI\r\nHSET {bar}1 a b\r\nRPUSH bar job\r\nEXEC\r\n", false),
        ("WB.HOLD 60000\r\nRPUSH bar job\r\n", false),
    ] {
        let rig = &mut rig_with_hold(600);
        let client = send_into_cut(rig, "redis-py", request);
        assert!(errors(rig, client, 5).is_empty(), "{request}");
        rig.gateway.handle_closed(rig.now, client);
        assert_eq!(is_sent_at_the_heal(rig), is_kept, "{request}");
    }
}

/// Its program may since have written a newer value, through any node.
#[test]
fn an_overwrite_behind_a_kept_push_is_dropped() {
    let rig = &mut rig_with_hold(600);
    let client = send_into_cut(rig, "redis-py", "RPUSH bar a\r\nSET {bar}state job\r\n");
    assert!(rig.wait(client, 5000).is_empty());
    rig.gateway.handle_closed(rig.now, client);
    assert!(!is_sent_at_the_heal(rig));
}

#[test]
fn a_push_that_was_never_sent_is_dropped() {
    let rig = &mut rig_with_hold(600);
    cut(rig);
    let client = connect(rig, "redis-py");
    rig.send(client, "RPUSH bar job\r\n");
    assert!(rig.wait(client, 5000).is_empty());
    rig.gateway.handle_closed(rig.now, client);
    assert!(!is_sent_at_the_heal(rig));
}

#[test]
fn a_kept_push_that_comes_back_void_is_sent_again() {
    let rig = &mut rig_with_hold(600);
    let client = send_into_cut(rig, "redis-py", "RPUSH bar job\r\n");
    rig.wait(client, 5000);
    rig.gateway.handle_closed(rig.now, client);
    assert!(is_sent_at_the_heal(rig));
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    rig.wait(client, 500);
    assert!(has_sent_job(rig));
}

/// The ops that have been sent since the last call, as text.
fn sent(rig: &mut Rig) -> String {
    let submits = std::mem::take(&mut rig.submits);
    submits
        .iter()
        .map(|(_, it)| String::from_utf8_lossy(&it.batch.whole_ops()).into_owned())
        .collect()
}

#[test]
fn a_kept_push_outlives_the_blocking_pop_behind_it() {
    for pop in ["BLPOP {bar}reply 0", "BRPOP {bar}reply 60", "BLMOVE {bar}reply {bar}b LEFT LEFT 0"]
    {
        let rig = &mut rig_with_hold(600);
        let client = send_into_cut(rig, "redis-py", &format!("RPUSH bar job\r\n{pop}\r\n"));
        rig.wait(client, 5000);
        rig.gateway.handle_closed(rig.now, client);
        // This copy of the batch has only blanks, and tells whether the first one was applied.
        assert!(!is_sent_at_the_heal(rig));
        rig.tell(NEAR[0], 1, 1, Outcome::Void);
        rig.wait(client, 500);
        let sent = sent(rig);
        assert!(sent.contains("job") && !sent.contains("reply"), "{pop}: {sent}");
    }
}

/// The first command is in doubt at the first shard, and the second has been applied by the other.
fn overtake(rig: &mut Rig, request: &str) -> ClientId {
    let client = connect(rig, "redis-py");
    rig.send(client, request);
    rig.wait(client, 5);
    let bound = wire::TimeBound { below: 2, time: wire::Time::from_nanos(1) };
    rig.respond(NEAR[0], wire::Response::TimeBound(bound));
    rig.wait(client, 5);
    rig.count(NEAR[1], 1);
    assert!(rig.wait(client, 2500).is_empty());
    let sent = sent(rig);
    assert!(sent.contains("job") && sent.contains("foo"), "{sent}");
    client
}

#[test]
fn a_kept_push_that_a_later_write_has_overtaken_is_sent_again_alone() {
    let rig = &mut rig_with_hold(600);
    let client = overtake(rig, "RPUSH bar job\r\nINCR foo\r\n");
    rig.gateway.handle_closed(rig.now, client);
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    rig.wait(client, 500);
    assert!(has_sent_job(rig), "it is dropped in silence");
    rig.count(NEAR[0], 2);
    rig.wait(client, 500);
    assert!(!sent(rig).contains("foo"));
    assert_eq!(rig.gateway.stats().failed_kept_pushes.count(), 0);
}

#[test]
fn an_overtaken_write_fails_if_its_client_is_there_or_it_is_no_push() {
    let rig = &mut rig_with_hold(600);
    let client = overtake(rig, "RPUSH bar job\r\nINCR foo\r\n");
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    assert!(rig.wait(client, 500) == ["-TRYAGAIN", ":1"] && !has_sent_job(rig));

    let rig = &mut rig_with_hold(600);
    let client = overtake(rig, "SET bar job\r\nINCR foo\r\n");
    rig.gateway.handle_closed(rig.now, client);
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    rig.wait(client, 500);
    assert!(!has_sent_job(rig));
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
fn a_push_outlives_a_connection_that_is_killed() {
    let rig = &mut rig_with_hold(600);
    let (client, operator) = (send_into_cut(rig, "redis-py", "RPUSH bar job\r\n"), rig.client());
    assert!(rig.wait(client, 2100).is_empty());
    rig.send(client, "SET foo job\r\n");
    rig.send(operator, &format!("CLIENT KILL ID {client}\r\n"));
    assert_eq!(rig.wait(operator, 5), [":1"]);
    assert!(std::iter::from_fn(|| rig.gateway.poll_event()).any(|it| it == Event::Close(client)));
    rig.gateway.handle_closed(rig.now, client);
    assert!(is_sent_at_the_heal(rig));
    rig.count(NEAR[0], 1);
    assert!(rig.wait(operator, 500).is_empty() && !has_sent_job(rig), "the SET is dropped");
}

/// A client sends this, and hangs up after five seconds. It is applied all the same.
fn give_up(rig: &mut Rig, request: &str) {
    let client = connect(rig, "redis-py");
    rig.send(client, request);
    assert!(rig.wait(client, 5000).is_empty() && has_sent_job(rig));
    rig.gateway.handle_closed(rig.now, client);
    rig.count(NEAR[0], 1);
}

fn is_sent_with_no_error(rig: &mut Rig, request: &str) -> bool {
    let client = connect(rig, "redis-py");
    rig.send(client, request);
    rig.wait(client, 400).is_empty() && has_sent_job(rig)
}

/// A library would raise an error for the increment, and discard the pop's job.
#[test]
fn a_write_runs_though_it_equals_one_that_another_client_has_given_up() {
    for request in ["INCR {bar}jobs\r\n", "INCR {bar}jobs\r\nLPOP bar\r\n"] {
        let rig = &mut rig_with_hold(600);
        give_up(rig, "INCR {bar}jobs\r\n");
        assert!(is_sent_with_no_error(rig, request), "{request}");
    }
}

/// The bytes are those of a new, equal write, which must run. Redis does the same.
#[test]
fn limit_a_write_that_its_client_sends_again_with_no_id_runs_twice() {
    for request in ["RPUSH bar job\r\n", "INCR {bar}jobs\r\n"] {
        let [mut first, mut other] = [0, 1].map(|node| Rig::on_machine(node, 0, 0));
        first.gateway.set_holds(Holds::for_everyone(Duration::from_secs(600)));
        give_up(&mut first, request);
        assert!(is_sent_with_no_error(&mut first, request));
        assert!(is_sent_with_no_error(&mut other, request));
    }
}

#[test]
fn a_hang_up_is_counted_once_if_a_write_was_being_held() {
    for (request, millis, count) in [
        ("SET bar 1\r\nINCR bar\r\n", 5000, 1),
        ("SET bar 1\r\n", 100, 0),
        ("GET bar\r\n", 5000, 0),
    ] {
        let rig = &mut rig_with_hold(600);
        cut(rig);
        let client = rig.client();
        rig.send(client, request);
        rig.wait(client, millis);
        rig.gateway.handle_hang_up(rig.now, client);
        rig.gateway.handle_closed(rig.now, client);
        assert_eq!(rig.gateway.stats().held_hang_ups.count(), count, "{request}");
    }
}

#[test]
fn a_kept_push_is_counted_if_it_is_refused_or_its_hold_runs_out() {
    for (reply, count) in [(Some(":1\r\n"), 0), (Some("-OOM no\r\n"), 1), (None, 1)] {
        let rig = &mut rig_with_hold(12);
        let (client, idle) = (send_into_cut(rig, "redis-py", "RPUSH bar job\r\n"), rig.client());
        rig.wait(client, 5000);
        rig.gateway.handle_closed(rig.now, client);
        if let Some(reply) = reply {
            assert!(is_sent_at_the_heal(rig));
            answer(rig, 1, reply);
        }
        rig.wait(idle, 8000);
        assert_eq!(rig.gateway.stats().failed_kept_pushes.count(), count, "{reply:?}");
    }
}
