//! A client sends a write again, and the first copy may have been applied.

use std::time::Duration;

use cluster::Holds;
use waybill_gateway::ClientId;
use wire::{Outcome, Response, Status};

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
        ("redis-py", "WB.HOLD 60000\r\nRPUSH bar job\r\n", 0),
        ("redis-py", "WB.ONCE id RPUSH bar job\r\n", 0),
        ("redis-py", "RPUSH {bar}unique job\r\n", 0),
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

#[test]
fn the_copy_of_a_write_that_its_client_gave_up_in_doubt_is_not_run() {
    for was_sent in [true, false] {
        let rig = &mut rig_with_hold(600);
        (!was_sent).then(|| cut(rig));
        let first = rig.client();
        rig.send(first, "INCR bar\r\n");
        assert!(errors(rig, first, 5).is_empty());
        rig.gateway.handle_closed(rig.now, first);
        for is_copy in [was_sent, false] {
            let next = rig.client();
            rig.send(next, "INCR bar\r\n");
            assert_eq!(errors(rig, next, 1), vec!["-UNKNOWN"; is_copy.into()]);
        }
    }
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
