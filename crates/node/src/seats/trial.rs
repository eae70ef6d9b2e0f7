//! Carries out a spare's trials of its disk, on a thread that may hang with that.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::{io, thread};

use store::{Disk, RealDisk};
use tracing::warn;

const NAME: &str = "trial";

/// Makes a trial for each message that it is sent. `listen` gets the free bytes, unless that has failed.
pub fn spawn(
    folder: PathBuf,
    listen: impl Fn(Option<u64>) + Send + 'static,
) -> io::Result<mpsc::Sender<()>> {
    let (sender, requests) = mpsc::channel();
    let work = move || {
        let mut was_sound = true;
        for () in requests {
            let outcome = try_once(&folder);
            if let Err(why) = &outcome
                && was_sound
            {
                warn!("this spare takes no seat while its disk fails: {why}");
            }
            was_sound = outcome.is_ok();
            listen(outcome.ok());
        }
    };
    thread::Builder::new().name("disk-trial".into()).spawn(work).map(|_| sender)
}

fn try_once(folder: &Path) -> io::Result<u64> {
    let disk = RealDisk::new(folder)?;
    let mut file = disk.create(NAME)?;
    file.write_at(0, &[1; 512])?;
    file.sync()?;
    disk.free_bytes()
}
