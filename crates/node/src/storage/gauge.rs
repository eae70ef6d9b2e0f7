//! The thread that measures the room on a replica's disk.

use std::time::Duration;
use std::{io, thread};

use store::{RealDisk, Space};

use super::Host;

/// The replica's own writes do not change what it has room for, so this only follows the disk's other users.
const MEASURE_EVERY: Duration = Duration::from_secs(1);

pub(super) fn spawn(disk: RealDisk, host: &Host) -> io::Result<()> {
    let remote = host.remote.clone();
    host.spawn_background("gauge", move || {
        loop {
            thread::sleep(MEASURE_EVERY);
            // If the disk has failed, the log will say so.
            let space = Space::measure(&disk).ok();
            let told =
                remote.call(move |turn| space.map(|it| turn.storage.policy.handle_space(it)));
            if told.is_err() {
                return;
            }
        }
    })
}
