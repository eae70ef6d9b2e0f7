//! Tries a spare's disk. A spare copies shards only to memory, so nothing else would show that it cannot hold a seat.

use std::io;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use store::{Disk, RealDisk};
use tracing::warn;

const INTERVAL: Duration = Duration::from_secs(2);
const NAME: &str = "trial";
/// A holder can open its log in this much, and then says itself if its data does not fit.
const FREE_BYTES_MIN: u64 = 8 << 20;

/// Tells `listen` whether each trial has succeeded, until that returns false.
pub fn spawn(folder: PathBuf, listen: impl Fn(bool) -> bool + Send + 'static) -> io::Result<()> {
    let work = move || {
        let mut was_sound = true;
        loop {
            let outcome = try_once(&folder);
            if let Err(why) = &outcome
                && was_sound
            {
                warn!("this spare takes no seat while its disk fails: {why}");
            }
            was_sound = outcome.is_ok();
            if !listen(was_sound) {
                return;
            }
            thread::sleep(INTERVAL);
        }
    };
    thread::Builder::new().name("disk-trial".into()).spawn(work).map(drop)
}

fn try_once(folder: &Path) -> io::Result<()> {
    let disk = RealDisk::new(folder)?;
    if disk.free_bytes()? < FREE_BYTES_MIN {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let mut file = disk.create(NAME)?;
    file.write_at(0, &[1; 512])?;
    file.sync()
}
