//! A client sends a write again, and the first copy may have been applied.

use std::time::Duration;

use cluster::Holds;
use waybill_gateway::ClientId;
use wire::{OpId, Outcome, Outcomes, Response, Status};

use super::rig::{FAR, NEAR, Rig, open};

pub(super) fn rig_with_hold(seconds: u64) -> Rig {
    let mut rig = Rig::new();
    rig.gateway.set_holds(Holds::for_everyone(Duration::from_secs(seconds)));
    let unique_pushes = vec!["{bar}unique".into()];
    rig.gateway.set_clients(cluster::Clients { unique_pushes, ..Default::default() });
    rig
}

pub(super) fn connect(rig: &mut Rig, library: &str) -> ClientId {
    let client = rig.client();
    rig.send(client, &format!("CLIENT SETINFO LIB-NAME {library}\r\n"));
    assert_eq!(rig.wait(client, 1), ["+OK"]);
    client
}

pub(super) fn cut(rig: &mut Rig) {
    [NEAR[0], FAR].into_iter().for_each(|replica| rig.gateway.handle_link_down(rig.now, replica));
}

/// Lets so many seconds pass by both clocks, and returns the codes of the errors.
pub(super) fn errors(rig: &mut Rig, client: ClientId, seconds: u64) -> Vec<String> {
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
pub(super) fn answer(rig: &mut Rig, seq: u64, reply: &'static str) {
    let (first, codes) = (OpId { seq, index: 0 }, vec![Outcome::Replied.code(reply.len())]);
    let outcomes =
        Outcomes { number: seq, first, codes, replies: reply.into(), ..Outcomes::default() };
    rig.respond(NEAR[0], Response::Outcomes(outcomes));
}

/// Whether a write with the word `job` has been sent since the last call.
pub(super) fn has_sent_job(rig: &mut Rig) -> bool {
    let has_job = |ops: &[u8]| ops.windows(3).any(|it| it == b"job");
    std::mem::take(&mut rig.submits).iter().any(|(_, it)| has_job(&it.batch.whole_ops()))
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
fn limit_a_push_that_is_sent_twice_to_a_paused_node_runs_twice() {
    let rig = &mut rig_with_hold(600);
    wake_to_a_push(rig);
    assert!(has_sent_job(rig));
    rig.count(NEAR[0], 1);
    let next = connect(rig, "redis-py");
    rig.send(next, "RPUSH bar job\r\n");
    rig.wait(next, 50);
    assert!(has_sent_job(rig));
}

#[test]
fn limit_a_push_ahead_of_a_parked_pop_runs_again_with_its_pipeline() {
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
    assert!(has_sent_job(rig));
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
