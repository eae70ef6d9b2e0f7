//! What level 4 adds to a folder: overlays in its checkpoint, and jobs that commit in two shards at once in its log.

use std::sync::{Arc, Mutex};

use store::{Options, RealDisk};

use super::super::rig::copy_folder;
use super::*;

/// Of one slot in shard 1. They are enough to give it an index.
const KEYS: usize = 200;
/// See `replica::checkpoint::overlays`.
const OVERLAY_PARTS: std::ops::RangeInclusive<store::PartId> = 2 << 16..=3 << 16;

fn value(key: usize) -> String {
    format!("{key:0100}")
}

/// Changes a slot between checkpoints.
pub fn fill(client: &mut Client) {
    let overflow_the_log = |client: &mut Client| {
        let write = format!("SET {{d}}padding {}", "x".repeat(UPLOAD_BYTES));
        (0..16).for_each(|_| _ = pipelined(client, 1, |_| write.clone()));
    };
    pipelined(client, KEYS, |key| format!("SET {{a}}base:{key} {}", value(key)));
    overflow_the_log(client);
    for line in ["DEL {a}base:0", "SET {a}base:1 changed", "SET {a}base:new added"] {
        pipelined(client, 1, |_| line.into());
    }
    overflow_the_log(client);
    pipelined(client, 1, |_| "DEL {d}padding".into());
}

/// Call it while no node runs.
pub fn assert_has_an_overlay(site: &Site) {
    let copy = tempfile::tempdir().unwrap();
    copy_folder(&site.path("data/1/shard-1"), copy.path());
    let disk = Arc::new(RealDisk::new(copy.path()).unwrap());
    let opened = store::open(disk, Options::new(8 << 20, 0)).unwrap();
    assert!(opened.checkpoints.parts_in(OVERLAY_PARTS).next().is_some());
}

pub fn assert_has_what_was_filled(client: &mut Client) {
    let values = pipelined(client, KEYS, |key| format!("GET {{a}}base:{key}"));
    assert_eq!(values[..2], [Reply::Nil, Reply::bulk("changed")]);
    assert!((2..KEYS).all(|key| values[key] == Reply::bulk(value(key))));
    assert_eq!(call(client, "GET {a}base:new"), Reply::bulk("added"));
}

/// Runs the README's job, one after another, until a node dies or a command fails.
pub fn book([mut producer, mut worker]: [Client; 2], told: &Mutex<Told>) -> Option<()> {
    let send = |client: &mut Client, lines: &[&str]| {
        lines.iter().for_each(|line| client.queue(&Vec::from_iter(line.split(' '))));
        client.flush().ok()
    };
    let last_reply = |client: &mut Client, count| {
        let replies: Option<Vec<_>> = (0..count).map(|_| client.receive().ok()).collect();
        replies?.pop().filter(|it| !it.is_error())
    };
    (0..).try_for_each(|job| {
        let set = |state| format!("HSET {{a}}job:{job} state {state}");
        send(&mut worker, &["WB.TAKE {f}ready {f}taken 900000000000 BLOCK 0"])?;
        send(
            &mut producer,
            &["MULTI", &set("queued"), &format!("RPUSH {{f}}ready {job}"), "EXEC"],
        )?;
        last_reply(&mut producer, 4)?;
        let token = match items(items(last_reply(&mut worker, 1)?).remove(0)).remove(0) {
            Reply::Integer(token) => token.to_string(),
            token => text(&token),
        };
        send(
            &mut worker,
            &["MULTI", &format!("WB.DONE {{f}}taken {token}"), &set("booked"), "EXEC"],
        )?;
        last_reply(&mut worker, 4)?;
        told.lock().unwrap().booked = job + 1;
        Some(())
    })
}

/// The job that was under way is in its queue exactly if its hash says so.
pub fn assert_has_the_bookings(client: &mut Client, told: &Told) {
    let mut states = pipelined(client, told.booked + 1, |job| format!("HGET {{a}}job:{job} state"));
    let is_queued = states.pop() == Some(Reply::bulk("queued"));
    assert!(states.iter().all(|it| *it == Reply::bulk("booked")), "{states:?}");
    let mut places = pipelined(client, 2, |it| ["LLEN {f}ready", "XLEN {f}taken"][it].into());
    places.retain(|it| *it != Reply::Integer(0));
    assert_eq!(places, Vec::from_iter(is_queued.then_some(Reply::Integer(1))));
}
