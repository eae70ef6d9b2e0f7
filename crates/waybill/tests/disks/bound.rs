//! The disk stays within twice the data plus the log size.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::thread;

use lab::Client;
use resp::Reply;

use super::rig;
use crate::common::{call, eventually, text};

const LOG_SIZE: u64 = 2 << 20;
const ITEMS: usize = 3000;
const ITEM_BYTES: usize = 10_000;
const WRITERS: [&str; 4] = ["eu", "eu", "us-east", "us-west"];

/// The names are listed first, so a file that replaces another meanwhile is not counted beside it.
fn measure(data: &Path) -> (u64, Vec<(OsString, u64)>) {
    let size = |path: PathBuf| Some((path.file_name()?.into(), path.metadata().ok()?.len()));
    let sizes = Vec::from_iter(rig::files(data, "").into_iter().filter_map(size));
    (sizes.iter().map(|(_, bytes)| bytes).sum(), sizes)
}

fn data_bytes(client: &mut Client) -> u64 {
    let info = text(&call(client, "INFO memory"));
    let used = info.lines().find_map(|line| line.strip_prefix("used_memory_dataset:"));
    used.unwrap().parse().unwrap()
}

fn overwrite(mut client: Client, item: &str, batch: usize) {
    for _ in 0..50 {
        eventually("a batch of writes", || {
            (0..batch).for_each(|_| client.queue(&["LSET", "list", "0", item]));
            let replies = Vec::from_iter((0..batch).map(|_| client.receive().unwrap()));
            replies.iter().all(|reply| *reply == Reply::OK).then_some(())
        });
    }
}

/// The bound needs the writes in flight to be under an eighth of the log size.
#[test]
fn writers_that_outrun_checkpoints_are_slowed_even_with_a_peer_away() {
    outrun_checkpoints(6, 0);
}

/// Each of two checkpoints restates them.
#[test]
fn more_writes_in_flight_pass_the_bound_by_twice_their_size_at_most() {
    outrun_checkpoints(10, 2 * WRITERS.len() * 10 * ITEM_BYTES);
}

/// Every checkpoint has to write the whole list, which takes far longer than to fill the log.
fn outrun_checkpoints(batch: usize, excess_bytes: usize) {
    let cluster = rig::start(1, "storage.log_size = '2 MiB'");
    cluster.kill("ap").unwrap();
    let (mut client, data) = (cluster.client("eu"), cluster.data_dir("eu-0"));
    let item = "x".repeat(ITEM_BYTES);
    // A checkpoint from the load is still on the disk later, so the load has no more in flight than the writers.
    let in_flight = WRITERS.len() * batch;
    for number in 0..ITEMS / in_flight {
        // A push that waits behind a slow checkpoint gets `UNKNOWN`, and must then be sent again.
        let push = format!("WB.ONCE {number} RPUSH list {}", vec![&item[..]; in_flight].join(" "));
        eventually("a push", || (!call(&mut client, &push).is_error()).then_some(()));
    }
    let used = eventually("the list to be reported", || {
        Some(data_bytes(&mut client)).filter(|&used| used >= (ITEMS * ITEM_BYTES) as u64)
    });

    let mut fullest = measure(&data);
    thread::scope(|scope| {
        let writers = WRITERS.map(|region| {
            let (client, item) = (cluster.client(region), &item);
            scope.spawn(move || overwrite(client, item, batch))
        });
        while !writers.iter().all(|writer| writer.is_finished()) {
            fullest = measure(&data).max(std::mem::take(&mut fullest));
            thread::yield_now();
        }
    });
    let (fullest, files) = fullest;
    println!("at most {fullest} bytes on disk, for {used} of data: {files:?}");
    assert!(fullest <= 2 * used + LOG_SIZE + excess_bytes as u64);
    assert_eq!(call(&mut client, "LLEN list"), Reply::Integer(ITEMS as i64));

    call(&mut client, "DEL list");
    eventually("the room to be given back", || (measure(&data).0 <= LOG_SIZE).then_some(()));
}
