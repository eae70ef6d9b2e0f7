//! A small file that says how far the log has been synced.
//!
//! A log that has lost its end looks like one that was never longer, and a damaged last frame looks
//! like a torn one. The watermark tells them apart. It is written after each sync and is not synced
//! itself, so a power cut may leave it behind the log, but nothing leaves it ahead.

use std::io::ErrorKind;

use bytes::Buf;

use super::Position;
use crate::disk::{Disk, File};
use crate::{Error, Result, sealed};

pub(super) const NAME: &str = "watermark";
const MAGIC: &[u8; 4] = b"WBWM";

pub(super) struct Watermark(Box<dyn File>);

impl Watermark {
    /// The position up to which the log is known to have been durable. A missing or damaged file
    /// proves nothing and holds no data, so it counts as zero.
    pub fn read(disk: &dyn Disk) -> Result<Position> {
        let file = match disk.read(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            outcome => outcome.map_err(Error::io("read", NAME))?,
        };
        match sealed::unseal(MAGIC, NAME, file) {
            Ok(mut body) => Ok(body.try_get_u64_le().unwrap_or(0)),
            Err(Error::Damaged { .. }) => Ok(0),
            Err(error) => Err(error),
        }
    }

    /// Opens the file, or makes it, and sets it to `synced`.
    pub fn open(disk: &dyn Disk, synced: Position) -> Result<Watermark> {
        let contents = encode(synced);
        let open = || {
            let mut file = match disk.open(NAME) {
                Err(error) if error.kind() == ErrorKind::NotFound => disk.create(NAME)?,
                outcome => outcome?,
            };
            file.write_at(0, &contents)?;
            file.truncate(contents.len() as u64)?;
            Ok(Watermark(file))
        };
        open().map_err(Error::io("write", NAME))
    }

    pub fn raise(&mut self, synced: Position) {
        // The append is durable whatever happens here, and the old watermark is still true.
        let _ = self.0.write_at(0, &encode(synced));
    }
}

fn encode(synced: Position) -> Vec<u8> {
    sealed::seal(MAGIC, &synced.to_le_bytes())
}
