//! A pipeline of plain reads goes to each shard as one read, and falls back to one for each command.

use bytes::Bytes;
use resp::{Protocol, Reply};
use waybill_gateway::{ClientId, ReplicaId};
use wire::{Found, Op, Read, Request, Response, Time, bunch};

use super::rig::{FIRST, Rig, SECOND};

const READS: usize = 10;

/// Its keys alternate between the two shards, and end with their numbers.
fn start() -> (Rig, ClientId) {
    let (mut rig, mut input) = (Rig::new(), Vec::new());
    for number in 0..READS {
        let key = format!("{{{}}}{number}", [FIRST, SECOND][number % 2]);
        resp::encode_command(&["GET", &key], &mut input);
    }
    let client = rig.client();
    rig.send(client, str::from_utf8(&input).unwrap());
    (rig, client)
}

fn reads(rig: &mut Rig) -> Vec<(ReplicaId, Read)> {
    rig.advance();
    let requests = std::iter::from_fn(|| rig.gateway.poll_request());
    requests
        .filter_map(|(to, it)| if let Request::Read(read) = it { Some((to, read)) } else { None })
        .collect()
}

/// Each key holds its number. No more than `most` of a bunch are answered.
fn answer(rig: &mut Rig, (replica, read): (ReplicaId, Read), most: usize) {
    let value = |op: &Op| Reply::Integer((op.commands()[0][1].last().unwrap() - b'0').into());
    let (op, mut replies) = (Op::decode(read.op).unwrap().0, Vec::new());
    for op in bunch::reads(&op).into_iter().flatten().take(most) {
        let write = |out: &mut Vec<u8>| {
            value(&op).encode(Protocol::Resp2, out);
            Ok::<(), ()>(())
        };
        bunch::push_reply(&mut replies, write).unwrap();
    }
    let reply = if replies.is_empty() { value(&op) } else { Reply::Bulk(Bytes::from(replies)) };
    let found = Found { reply, stamp: Time::ZERO, valid_until: Time::MAX, work: 0 };
    rig.respond(replica, Response::Answer(found.into_answer(read.id, Protocol::Resp2)));
}

fn finish(rig: &mut Rig, client: ClientId, singles: usize) {
    let rest = reads(rig);
    assert_eq!(rest.len(), singles);
    rest.into_iter().for_each(|it| answer(rig, it, 0));
    assert_eq!(rig.wait(client, 1), Vec::from_iter((0..READS).map(|it| format!(":{it}"))));
    assert_eq!(Vec::from_iter(rig.gateway.calls()), [("get", READS as u64)]);
}

#[test]
fn replies_come_in_order_and_what_a_shard_leaves_out_goes_singly() {
    for (most, singles) in [(READS, 0), (2, READS - 4)] {
        let (mut rig, client) = start();
        let bunches = reads(&mut rig);
        assert_eq!(bunches.len(), 2);
        bunches.into_iter().rev().for_each(|it| answer(&mut rig, it, most));
        finish(&mut rig, client, singles);
    }
}

#[test]
fn a_silent_shard_fails_only_its_own_reads_and_in_time() {
    let (mut rig, client) = start();
    let mut replies = Vec::new();
    for _ in 0..1500 {
        let healthy = reads(&mut rig).into_iter().filter(|it| it.0.shard.0 == 0);
        healthy.for_each(|it| answer(&mut rig, it, READS));
        replies.extend(rig.wait(client, 1));
    }
    let expected = |it| if it % 2 == 0 { format!(":{it}") } else { "-TRYAGAIN".into() };
    assert_eq!(replies, Vec::from_iter((0..READS).map(expected)));
}

#[test]
fn a_write_behind_a_bunch_waits_for_it() {
    let (mut rig, client) = start();
    rig.increment(client, FIRST);
    let bunches = reads(&mut rig);
    assert_eq!(rig.requests(), []);
    bunches.into_iter().for_each(|it| answer(&mut rig, it, READS));
    assert_eq!(rig.requests().len(), 1);
}
