//! Checks in the background that the replicas of a shard really hold the same state.
//!
//! The replicas are never at the same position at the same moment, so each digests its state as it
//! passes the same multiples of an interval in order time. Each then asks one peer, a different one
//! each time, for its recent digests. A difference means a bug or bad memory. It is reported, and
//! left to the operator: two replicas cannot tell which of them is wrong.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cluster::Lane;
use order::Time;
use replica::Snapshot;
use tracing::{debug, error};

use super::message::{self, Ask, Digests};
use crate::storage::Host;

const AUDITS_KEPT: usize = 4;
const BYTES_PER_AUDIT: usize = 512 << 20;
/// A key costs a cache miss, which takes as long as summing this many bytes.
const BYTES_PER_KEY: usize = 2 << 10;
const SLOTS_PER_DIGEST: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct RecentDigests(Arc<Mutex<VecDeque<Digests>>>);

impl RecentDigests {
    pub fn all(&self) -> Vec<Digests> {
        self.0.lock().expect("no panic under the lock").iter().cloned().collect()
    }

    fn push(&self, digests: Digests) {
        let mut recent = self.0.lock().expect("no panic under the lock");
        recent.push_front(digests);
        recent.truncate(AUDITS_KEPT);
    }
}

pub(crate) fn spawn_auditor(host: Host, recent: RecentDigests) -> io::Result<()> {
    if host.names.len() == 1 || host.is_log_only() {
        return Ok(());
    }
    host.clone().spawn_background("audit", move || {
        let peers = (1..host.names.len()).map(|step| Lane((host.lane.0 + step) % host.names.len()));
        for peer in peers.cycle() {
            let Ok(passed) = await_audit(&host) else { return };
            if let Some((time, snapshot)) = passed {
                recent.push(digest(&host, time, snapshot));
            }
            std::thread::sleep(host.settings().digest_interval / 4);
            if let Err(problem) = compare(&host, peer, &recent.all()) {
                debug!(peer = host.names[peer], "cannot compare digests: {problem:#}");
            }
        }
    })
}

/// The state at the next audit, or `None` if the replica leapt over it or did not get there.
fn await_audit(host: &Host) -> anyhow::Result<Option<(Time, Snapshot)>> {
    let interval = interval(host);
    // Shards take their turns at different moments, in case they share a machine.
    let phase = interval / 16 * (host.shard.0 as u64 * 7 % 16);
    let (time, awaited) = host.remote.call(move |turn| {
        let clock = turn.replica.order().clock(turn.now).nanos();
        let time = (clock / interval + 1) * interval + phase;
        let time = Time::from_nanos(if time - interval > clock { time - interval } else { time });
        (time, turn.storage.snapshots.at(turn.replica, time))
    })?;
    // The wait is limited, because a node that started with a wrong wall clock can have picked a
    // time that is a day away.
    let patience = 3 * Duration::from_nanos(interval);
    Ok(awaited.recv_timeout(patience).ok().map(|snapshot| (time, snapshot)))
}

/// Digests the slots in groups of [`SLOTS_PER_DIGEST`]. A large shard digests only some of the
/// groups each time, in rotation.
fn digest(host: &Host, time: Time, snapshot: Snapshot) -> Digests {
    let work = snapshot.keyspace.used_bytes() + snapshot.keyspace.key_count() * BYTES_PER_KEY;
    let shares = (work / BYTES_PER_AUDIT + 1).next_power_of_two();
    let number = (time.nanos() / interval(host)) as usize;
    let digest_run = |(run, first): (usize, u16)| {
        let slots = first..first + SLOTS_PER_DIGEST as u16;
        let is_due = run % shares == number % shares;
        if is_due { replica::transfer::digest(&snapshot.keyspace, slots) } else { 0 }
    };
    let slots = (0..cluster::ALL_SLOTS as u16)
        .step_by(SLOTS_PER_DIGEST)
        .enumerate()
        .map(digest_run)
        .collect();
    Digests { time, slots, tables: crc32fast::hash(&snapshot.tables.encode()) }
}

fn interval(host: &Host) -> u64 {
    (host.settings().digest_interval.as_nanos() as u64).max(1_000_000)
}

fn compare(host: &Host, peer: Lane, ours: &[Digests]) -> anyhow::Result<()> {
    let mut link = (host.dial)(host.shard, peer)?;
    message::ask(&mut link, Ask::Digests(()))?;
    let theirs = message::read_answer(&mut link)?.digests;
    let mut pairs = ours.iter().flat_map(|ours| theirs.iter().map(move |theirs| (ours, theirs)));
    let Some((ours, theirs)) = pairs.find(|(ours, theirs)| ours.time == theirs.time) else {
        return Ok(());
    };
    // A group that was not digested is zero, and the peer may have digested other groups.
    let mut runs = ours.slots.iter().zip(&theirs.slots);
    let run = runs.position(|(&ours, &theirs)| ours != theirs && ours != 0 && theirs != 0);
    let differs = run.is_some() || ours.tables != theirs.tables;
    if differs {
        error!(
            peer = host.names[peer],
            time = %ours.time,
            near_slot = run.map(|run| run * SLOTS_PER_DIGEST),
            tables_differ = ours.tables != theirs.tables,
            "REPLICAS DIFFER: this replica and its peer hold different data at the same position. \
             Stop the one that differs from all the others, and start it with an empty folder"
        );
    }
    host.remote.post(move |turn| {
        turn.storage.status.digest_checks += 1;
        turn.storage.status.digest_mismatches += u64::from(differs);
    });
    Ok(())
}
