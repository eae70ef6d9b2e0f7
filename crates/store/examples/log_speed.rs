//! Times the log on a real disk, with and without zeroing ahead or spares, and beside a checkpoint.
//!
//!     cargo run --release -p waybill-store --example log_speed -- FOLDER

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use waybill_store::{Opened, Options, RealDisk};

const RUN: Duration = Duration::from_secs(2);

fn main() {
    let parent = std::env::args().nth(1).expect("usage: log_speed FOLDER");
    let folder = || tempfile::tempdir_in(&parent).unwrap();
    let usual = Options::new(1 << 30, 1);
    println!("writers    batch  zero ahead  checkpoint flush     MB/s   p50 us   p99 us   max us");
    for (writers, batch) in [(1, 1 << 10), (1, 16 << 10), (1, 512 << 10), (240, 1 << 10)] {
        for zero_ahead_bytes in [0, usual.zero_ahead_bytes] {
            let times =
                append(folder().path(), Options { zero_ahead_bytes, ..usual }, writers, batch);
            report(
                &format!("{writers:7} {batch:8} {zero_ahead_bytes:11} {:>17}", "-"),
                batch,
                times,
            );
        }
    }
    compare_spares(Path::new(&parent), usual);
    for flush_bytes in [1 << 20, 4 << 20, 16 << 20, 64 << 20] {
        let (folder, done) = (folder(), AtomicBool::new(false));
        let options = Options { flush_bytes, ..usual };
        let times = thread::scope(|scope| {
            scope.spawn(|| checkpoint(&folder.path().join("checkpoint"), options, &done));
            let times = append(folder.path(), options, 1, 16 << 10);
            done.store(true, Ordering::Relaxed);
            times
        });
        let label =
            format!("{:7} {:8} {:11} {flush_bytes:17}", 1, 16 << 10, usual.zero_ahead_bytes);
        report(&label, 16 << 10, times);
    }
}

/// Four busy logs, each cut by a checkpoint every 256 MiB.
fn compare_spares(path: &Path, usual: Options) {
    let batch = 512 << 10;
    let run = |path: std::path::PathBuf, options: Options| {
        let Opened { mut log, mut checkpoints, .. } = open(&path, options);
        let (records, mut times) = ([Bytes::from(vec![7; batch])], Vec::new());
        let mut began = None::<Instant>;
        for count in 1.. {
            let start = Instant::now();
            log.append(&records).unwrap();
            times.extend(began.map(|_| start.elapsed()));
            if count % 512 == 0 {
                checkpoints.begin([]).unwrap().0.commit(Vec::new(), log.end()).unwrap();
                began.get_or_insert_with(Instant::now);
            }
            if began.is_some_and(|began| began.elapsed() > RUN) {
                break;
            }
        }
        times
    };
    for spare_bytes in [0, usual.spare_bytes] {
        let (folder, options) =
            (tempfile::tempdir_in(path).unwrap(), Options { spare_bytes, ..usual });
        let times = thread::scope(|scope| {
            let paths = ["a", "b", "c", "d"].map(|name| folder.path().join(name));
            let threads = paths.map(|path| scope.spawn(move || run(path, options)));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        report(&format!("{:7} {batch:8} {spare_bytes:17} spare bytes", 4), batch, times);
    }
}

fn open(path: &Path, options: Options) -> Opened {
    waybill_store::open(Arc::new(RealDisk::new(path).unwrap()), options).unwrap()
}

fn append(path: &Path, options: Options, writers: usize, batch: usize) -> Vec<Duration> {
    let logs: Vec<_> = (0..writers).map(|n| open(&path.join(n.to_string()), options).log).collect();
    let (records, began) = ([Bytes::from(vec![7; batch])], Instant::now());
    let run = |mut log: waybill_store::Log| {
        let mut times = Vec::new();
        while began.elapsed() < RUN {
            let start = Instant::now();
            log.append(&records).unwrap();
            times.push(start.elapsed());
        }
        times
    };
    thread::scope(|scope| {
        let threads: Vec<_> = logs.into_iter().map(|log| scope.spawn(|| run(log))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

/// Writes checkpoints of 1 GiB as fast as the disk takes them.
fn checkpoint(path: &Path, options: Options, done: &AtomicBool) {
    let (mut checkpoints, chunk) = (open(path, options).checkpoints, vec![7; 1 << 20]);
    while !done.load(Ordering::Relaxed) {
        let (mut draft, wanted) = checkpoints.begin(0..1024).unwrap();
        wanted.into_iter().for_each(|part| draft.write(part, &chunk).unwrap());
        draft.commit(Vec::new(), 0).unwrap();
    }
}

fn report(label: &str, batch: usize, mut times: Vec<Duration>) {
    times.sort();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize].as_micros();
    let rate = (times.len() * batch) as f64 / RUN.as_secs_f64() / 1e6;
    println!("{label} {rate:8.1} {:8} {:8} {:8}", at(0.5), at(0.99), at(1.0));
}
