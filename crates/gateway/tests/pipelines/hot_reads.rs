//! Pipelines of reads: of keys that are written all the time, and of keys that are far away.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Answer, Request, Response, Time};

use super::rig::{FIRST, Rig, SECOND, open};

const ROUND_TRIP: Duration = Duration::from_millis(5);

/// Plays replicas whose every key changes each microsecond, the second a little ahead of the first.
/// Returns how many reads they were asked before the client had `lines` of replies.
fn reads_for(input: &str, lines: usize) -> usize {
    let mut rig = Rig::new();
    let (client, mut asked) = (rig.client(), 0);
    rig.send(client, input);
    while rig.gateway.output(client).iter().filter(|&&byte| byte == b'\n').count() < lines {
        assert!(asked < 100_000, "the reads never agree");
        rig.advance();
        let requests = Vec::from_iter(std::iter::from_fn(|| rig.gateway.poll_request()));
        rig.now += ROUND_TRIP;
        for (replica, request) in requests {
            let Request::Read(read) = request else { continue };
            let applied = Time::from_nanos(replica.shard.0 as u64 * 10_000) + rig.now;
            let stamp = applied.max(read.floor);
            let reply = if input.starts_with("MGET") { "*1\r\n$-1\r\n" } else { "$-1\r\n" }.into();
            let (id, valid_until) = (read.id, stamp + Duration::from_nanos(999));
            let answer = Answer { id, stamp, valid_until, reply, work: 0 };
            rig.respond(replica, Response::Answer(answer));
            asked += 1;
        }
    }
    assert!(!rig.gateway.output(client).starts_with(b"-"), "it was refused");
    asked
}

#[test]
fn an_mget_of_hot_keys_finds_one_time_for_them() {
    assert!(reads_for(&format!("MGET {FIRST} {SECOND}\r\n"), 1) <= 2 * 4);
}

#[test]
fn a_long_pipeline_of_hot_keys_is_asked_little_more_than_once() {
    let asked = reads_for(&format!("GET {FIRST}\r\nGET {SECOND}\r\n").repeat(1000), 2000);
    assert!(asked < 3000, "{asked}");
}

/// With quorum reads, or on a detour, one window of reads takes a wide-area round trip.
#[test]
fn a_long_pipeline_does_not_time_out_while_its_reads_are_being_answered() {
    let reads = format!("GET {FIRST}\r\n").repeat(5000);
    let (replies, took) = answer_from_afar(&reads, 5000);
    assert_eq!(replies, "$-1\r\n".repeat(5000));
    assert!(took > Duration::from_secs(3));

    // A write behind them is sent in its turn. It never commits here, and its time runs from the
    // last of their replies.
    let (all, took_all) = answer_from_afar(&format!("{reads}INCR {FIRST}\r\n"), 5001);
    assert!(all.strip_prefix(&replies).unwrap().starts_with("-UNKNOWN"));
    assert!(took_all <= took + Duration::from_millis(1500));
}

/// Returns the first `lines` of replies, and how long they took.
fn answer_from_afar(input: &str, lines: usize) -> (String, Duration) {
    let mut rig = Rig::new();
    let (client, began) = (rig.client(), rig.now);
    rig.send(client, input);
    let mut under_way: VecDeque<(Duration, _, _)> = VecDeque::new();
    while rig.gateway.output(client).iter().filter(|&&byte| byte == b'\n').count() < lines {
        rig.now += Duration::from_millis(10);
        while let Some((_, replica, id)) = under_way.pop_front_if(|(due, ..)| *due <= rig.now) {
            let answer = Answer {
                id,
                stamp: Time::ZERO,
                valid_until: Time::MAX,
                reply: "$-1\r\n".into(),
                work: 0,
            };
            rig.respond(replica, Response::Answer(answer));
        }
        rig.advance();
        while let Some((replica, request)) = rig.gateway.poll_request() {
            match request {
                Request::Ping(()) => rig.respond(replica, Response::Pong(open())),
                Request::Read(read) => {
                    under_way.push_back((rig.now + Duration::from_millis(150), replica, read.id));
                }
                _ => {}
            }
        }
    }
    (String::from_utf8(rig.gateway.output(client).to_vec()).unwrap(), rig.now - began)
}
