//! At the bounds on the memory of a node's replies, some reads go on and finish.

use std::time::Duration;

use waybill_gateway::{ClientId, Event};
use wire::{Answer, OpId, Outcome, Outcomes, Request, Response, Time};

use super::rig::{FIRST, NEAR, Rig, SECOND};

const MIB: usize = 1 << 20;

/// Lets time pass, in which so many shards answer each read with 100 kB, and these clients read. Returns what they have read.
fn run(rig: &mut Rig, millis: u64, shards: usize, readers: &[ClientId]) -> usize {
    let (reply, mut read) = (format!("$99990\r\n{}\r\n", "x".repeat(99_990)), 0);
    for _ in 0..millis {
        rig.advance();
        while let Some((replica, request)) = rig.gateway.poll_request() {
            match request {
                Request::Ping(()) => rig.respond(replica, Response::Pong(rig.status)),
                Request::Read(it) if replica.shard.0 < shards => {
                    let (stamp, valid_until, reply) = (Time::ZERO, Time::MAX, reply.clone().into());
                    let answer = Answer { id: it.id, stamp, valid_until, reply, work: 0 };
                    rig.respond(replica, Response::Answer(answer));
                }
                _ => {}
            }
        }
        for &client in readers {
            let bytes = rig.gateway.unwritten_bytes(client);
            rig.gateway.handle_written(rig.now, client, bytes);
            read += bytes;
        }
        let usage = rig.gateway.stats().usage;
        assert!(
            usage.output_bytes < 4 * MIB && usage.output_bytes + usage.held_bytes < 9 * MIB / 2,
            "{usage:?}"
        );
        rig.now += Duration::from_millis(1);
    }
    read
}

fn clients_that_send(rig: &mut Rig, text: &str) -> Vec<ClientId> {
    let clients = Vec::from_iter((0..60).map(|_| rig.client()));
    clients.iter().for_each(|&client| rig.send(client, text));
    clients
}

#[test]
fn replies_that_do_not_fit_together_are_read_again_as_others_leave() {
    let mut rig = Rig::with_output_of(MIB);
    let clients = clients_that_send(&mut rig, &format!("GET {FIRST}\r\n"));
    run(&mut rig, 500, 2, &[]);
    assert_eq!(run(&mut rig, 500, 2, &clients), 60 * 100_000);
}

#[test]
fn clients_that_do_not_read_are_closed_to_make_room_for_one_that_does() {
    let mut rig = Rig::with_output_of(MIB);
    let stuck = clients_that_send(&mut rig, &format!("GET {FIRST}\r\n"));
    run(&mut rig, 10_000, 2, &[]);
    let reader = rig.client();
    rig.send(reader, &format!("GET {FIRST}\r\n"));
    assert_eq!(run(&mut rig, 1500, 2, &[reader]), 100_000);
    let mut events = std::iter::from_fn(|| rig.gateway.poll_event());
    assert!(events.any(|it| it == Event::Abort(stuck[0])));
}

/// A full socket takes more only when a third of its buffer is free, and the gateway hears of nothing else.
#[test]
#[should_panic(expected = "it was closed")]
fn known_bug_a_client_that_reads_slowly_is_not_taken_for_stuck() {
    let mut rig = Rig::with_output_of(MIB);
    let slow = clients_that_send(&mut rig, &format!("GET {FIRST}\r\n"))[0];
    for second in 1..=12 {
        run(&mut rig, 1000, 2, &[]);
        rig.gateway.handle_acknowledged(rig.now, slow, second * 5000);
    }
    let mut events = std::iter::from_fn(|| rig.gateway.poll_event());
    assert!(events.all(|it| it != Event::Abort(slow)), "it was closed");
}

#[test]
fn unread_replies_of_writes_stay_within_the_bound_and_a_reader_gets_its_own() {
    let mut rig = Rig::with_output_of(MIB);
    let (reply, mut read) = (format!("$99990\r\n{}\r\n", "x".repeat(99_990)), 0);
    let (reader, mut unread) = (rig.client(), Vec::new());
    for seq in 1..=120 {
        unread.push(rig.client());
        let client = if seq % 10 == 0 { reader } else { unread[unread.len() - 1] };
        rig.send(client, &format!("GETEX {FIRST} EX 100\r\n"));
        rig.advance();
        let outcomes = Outcomes {
            number: seq,
            first: OpId { seq, index: 0 },
            time: Time::from_nanos(1),
            codes: vec![Outcome::Replied.code(reply.len())],
            replies: reply.clone().into(),
            ..Outcomes::default()
        };
        rig.respond(NEAR[0], Response::Outcomes(outcomes));
        read += rig.listen(reader, 30).len();
        let usage = rig.gateway.stats().usage;
        assert!(usage.output_bytes < 9 * MIB / 2, "{usage:?}");
    }
    assert_eq!(read, 12 * reply.len());
}

#[test]
fn large_replies_leave_room_for_smaller_ones() {
    let mut rig = Rig::with_output_of(MIB);
    clients_that_send(&mut rig, &format!("GET {FIRST}\r\n"));
    run(&mut rig, 50, 2, &[]);
    let reader = rig.client();
    rig.send(reader, &format!("GET {SECOND}\r\n"));
    rig.advance();
    let (replica, Request::Read(read)) = std::iter::from_fn(|| rig.gateway.poll_request())
        .find(|it| matches!(it.1, Request::Read(_)))
        .unwrap()
    else {
        unreachable!()
    };
    let reply = format!("$19990\r\n{}\r\n", "x".repeat(19_990)).into();
    let answer = Answer { id: read.id, stamp: Time::ZERO, valid_until: Time::MAX, reply, work: 0 };
    rig.respond(replica, Response::Answer(answer));
    assert_eq!(rig.listen(reader, 1).len(), 20_000);
}

#[test]
fn replies_behind_a_held_read_are_dropped_and_read_again_once_it_has_its_own() {
    let mut rig = Rig::with_output_of(MIB);
    let mut file = cluster::Config::default();
    file.clients.hold = Duration::from_secs(60);
    rig.gateway.set_holds(file.holds());
    rig.gateway.handle_link_down(rig.now, NEAR[1]);
    let pipeline = format!("GET {SECOND}\r\nGET {FIRST}\r\nGET {FIRST}\r\n");
    let clients = clients_that_send(&mut rig, &pipeline);
    assert_eq!(run(&mut rig, 3000, 1, &clients), 0);
    rig.open(NEAR[1], Duration::ZERO);
    assert_eq!(run(&mut rig, 3000, 2, &clients), 60 * 3 * 100_000);
}
