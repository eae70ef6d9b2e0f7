//! Reads across shards, of keys that are written all the time.

use std::time::Duration;

use wire::{Answer, Request, Response, Time, span};

use crate::rig::{FIRST, Rig, SECOND};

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
            let applied = span(rig.now) + replica.shard.0 as Time * 10_000;
            let stamp = applied.max(read.floor);
            let reply = if input.starts_with("MGET") { "*1\r\n$-1\r\n" } else { "$-1\r\n" }.into();
            let (id, valid_until) = (read.id, stamp + 999);
            let answer = Answer { id, stamp, valid_until, reply };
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
