//! Writes and reads the frozen files, with the code that a node uses. They are compressed, since the
//! requests that stand at the limits have many megabytes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyspace::Keyspace;
use order::{Now, Order, Time};
use prost::Message;
use replica::checkpoint::{self, Capture, Recovered};
use replica::transfer::{self, Piece, Receiver};
use replica::{Snapshot, Tables};
use store::{Disk, Options, SimulatedDisk};

use crate::ADVICE;

/// Each envelope's time and payload.
pub type Log = Vec<(Time, Bytes)>;

pub struct Recording {
    pub log: Log,
    /// A state from the middle of the log, for a checkpoint and a backup.
    pub saved: Option<(Keyspace, Tables)>,
}

#[derive(Message)]
struct Archive(#[prost(message, repeated, tag = "1")] Vec<Entry>);

/// A file's name and contents. A backup has one entry for each piece.
#[derive(Message)]
struct Entry(#[prost(string, tag = "1")] String, #[prost(bytes = "bytes", tag = "2")] Bytes);

#[derive(Message)]
struct Frame(#[prost(oneof = "Piece", tags = "1, 2, 3, 4, 5, 6")] Option<Piece>);

pub fn write(folder: &Path, Recording { log, saved }: Recording) {
    std::fs::create_dir_all(folder).unwrap();
    pack_disk(&folder.join("log.zst"), |opened| append_all(opened, log));

    let Some((keyspace, tables)) = saved else { return };
    let (cut, restated) = order::founding_at(tables.stamp, 0, 1, 1).unwrap();
    let snapshot = Snapshot { cut, keyspace, tables };
    let entry = |piece| Entry(String::new(), Frame(Some(piece)).encode_to_vec().into());
    pack(&folder.join("backup.zst"), transfer::pieces(&snapshot, &[]).map(entry).collect());
    pack_disk(&folder.join("checkpoint.zst"), |mut opened| {
        let capture =
            Capture { snapshot, restated, log_position: opened.log.end(), shelving: None };
        opened.checkpointer.save(capture, drop).unwrap();
    });
}

pub fn has_log(folder: &Path) -> bool {
    folder.join("log.zst").exists()
}

pub fn has_saved_state(folder: &Path) -> bool {
    folder.join("checkpoint.zst").exists()
}

pub fn read_log(folder: &Path) -> Log {
    let order = recover(unpack_disk(&folder.join("log.zst")).records, Time::ZERO);
    let envelopes = order.unapplied(Time::ZERO, Time::MAX).filter(|it| !it.ops.is_empty());
    envelopes.map(|it| (it.time, it.ops.clone())).collect()
}

pub fn read_checkpoint(folder: &Path) -> (Keyspace, Tables) {
    readable(unpack_disk(&folder.join("checkpoint.zst")).checkpointer.load())
}

pub fn read_backup(folder: &Path) -> Snapshot {
    let mut receiver = Receiver::empty();
    let mut pieces = unpack(&folder.join("backup.zst")).into_iter();
    let add = |Entry(_, frame)| readable(receiver.add(readable(Frame::decode(frame)).0?));
    readable(pieces.find_map(add).ok_or("the backup stops short"))
}

/// Has a lone replica's order write the envelopes to its log.
fn append_all(Recovered { mut log, .. }: Recovered, envelopes: Log) {
    let founding = order::founding_record(0, 1);
    log.append(std::slice::from_ref(&founding)).unwrap();
    let cluster_time = envelopes[0].0 - Duration::from_secs(3600);
    let (mut order, mut now) =
        (recover(vec![founding], cluster_time), Now { mono: Duration::ZERO, cluster_time });
    let mut sync = |order: &mut Order, now: &mut Now| {
        now.mono += Duration::from_millis(10);
        assert!(now.mono < Duration::from_secs(600), "the order takes no envelope");
        order.advance(*now);
        while let Some(write) = order.poll_write() {
            order.handle_synced(*now, write.persist(|records| log.append(records)).unwrap());
        }
        while order.poll_commit().is_some() {}
    };
    for (time, payload) in envelopes {
        order.limit_promises(Some(time.previous()));
        while order.open_term().is_none() || !order.append(now, time, payload.clone()) {
            sync(&mut order, &mut now);
        }
    }
    (0..10).for_each(|_| sync(&mut order, &mut now));
}

fn recover(records: Vec<Bytes>, cluster_time: Time) -> Order {
    let config = order::Config { fence: None, ..order::Config::new(0, 1, 1) };
    readable(Order::recover(config, None, records, Now { mono: Duration::ZERO, cluster_time }))
}

fn open(disk: SimulatedDisk) -> Recovered {
    let options = Options { zero_ahead_bytes: 0, ..Options::new(1 << 30, 1) };
    readable(checkpoint::open(Arc::new(disk), options))
}

fn pack_disk(path: &Path, fill: impl FnOnce(Recovered)) {
    let disk = SimulatedDisk::default();
    fill(open(disk.clone()));
    let entry = |name: String| Entry(name.clone(), disk.read(&name).unwrap());
    pack(path, disk.list().unwrap().into_iter().map(entry).collect());
}

fn unpack_disk(path: &Path) -> Recovered {
    let disk = SimulatedDisk::default();
    for Entry(name, contents) in unpack(path) {
        disk.create(&name).unwrap().write_at(0, &contents).unwrap();
    }
    open(disk)
}

fn pack(path: &Path, entries: Vec<Entry>) {
    let packed = zstd::encode_all(&Archive(entries).encode_to_vec()[..], 9).unwrap();
    std::fs::write(path, packed).unwrap();
}

fn unpack(path: &Path) -> Vec<Entry> {
    let archive = zstd::decode_all(readable(std::fs::File::open(path))).unwrap();
    Archive::decode(Bytes::from(archive)).unwrap().0
}

#[track_caller]
fn readable<T>(result: Result<T, impl std::fmt::Display>) -> T {
    result.unwrap_or_else(|error| panic!("a frozen file cannot be read: {error}\n{ADVICE}"))
}
