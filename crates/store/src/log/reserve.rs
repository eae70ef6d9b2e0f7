//! A file whose blocks are set aside for the log. Once the disk is full it becomes a segment, so that
//! the writes which drain a shard can still be logged.

use std::io::{self, ErrorKind};

use crate::disk::Disk;

pub(super) const NAME: &str = "reserve";

/// It grows by no more than this between two appends.
const STEP_BYTES: u64 = 4 << 20;
/// More than a block, so that a write of this size needs a new one.
const PROBE_BYTES: usize = 8 << 10;

/// Brings the file one step nearer to the size that is wanted, and returns its size. With `must_probe`
/// it fails unless the disk takes a write, even if the file is large enough.
pub(super) fn resize(disk: &dyn Disk, wanted: u64, must_probe: bool) -> io::Result<u64> {
    let mut file = match disk.open(NAME) {
        Err(error) if error.kind() == ErrorKind::NotFound => disk.create(NAME)?,
        outcome => outcome?,
    };
    let size = file.size()?;
    if must_probe {
        let probed = file.write_at(size, &[0; PROBE_BYTES]);
        file.truncate(size).and(probed)?;
    }
    let next = wanted.min(size + STEP_BYTES);
    if next > size { file.allocate(next) } else { file.truncate(next) }.map(|()| next)
}
