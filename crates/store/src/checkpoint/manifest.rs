//! The one file that says what the checkpoint is. Replacing it is the checkpoint's commit.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use bytes::Bytes;
use prost::Message;

use super::PartId;
use crate::disk::Disk;
use crate::{Error, Result, sealed};

const MAGIC: &[u8; 4] = b"WBCP";
pub(super) const NAME: &str = "manifest";
const UNFINISHED_NAME: &str = "manifest.new";

#[derive(Clone, Message)]
pub(super) struct Manifest {
    #[prost(uint64, tag = "1")]
    pub log_position: u64,
    #[prost(uint64, tag = "2")]
    pub next_pack: u64,
    #[prost(btree_map = "uint64, uint64", tag = "3")]
    pub pack_bytes: BTreeMap<u64, u64>,
    #[prost(btree_map = "uint32, message", tag = "4")]
    pub parts: BTreeMap<PartId, Extent>,
    #[prost(bytes = "bytes", repeated, tag = "5")]
    pub head: Vec<Bytes>,
}

/// Where a part lies.
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Extent {
    #[prost(uint64, tag = "1")]
    pub pack: u64,
    #[prost(uint64, tag = "2")]
    pub offset: u64,
    #[prost(uint64, tag = "3")]
    pub bytes: u64,
}

impl Manifest {
    pub fn read(disk: &dyn Disk) -> Result<Manifest> {
        let file = disk.read(NAME).map_err(Error::reading(NAME))?;
        let body = sealed::unseal(MAGIC, NAME, file)?;
        Manifest::decode(body).map_err(|problem| Error::unintelligible(NAME, problem))
    }

    /// Replaces the manifest, and returns its size. The packs that it names must be synced.
    pub fn commit(&self, disk: &dyn Disk, flush_bytes: u64) -> Result<u64> {
        let bytes = sealed::seal(MAGIC, &self.encode_to_vec());
        let prepare = || {
            let mut file = disk.create(UNFINISHED_NAME)?;
            for (index, piece) in bytes.chunks(flush_bytes as usize).enumerate() {
                file.write_at(index as u64 * flush_bytes, piece)?;
                file.sync()?;
            }
            // The packs' names must not be overtaken by the rename.
            disk.sync_folder()
        };
        prepare().map_err(Error::io("write", UNFINISHED_NAME))?;
        // From here on we cannot know which manifest a restart would find, so no failure may pass
        // for a full disk, after which the caller would clean up and carry on.
        disk.rename(UNFINISHED_NAME, NAME)
            .and_then(|()| disk.sync_folder())
            .map_err(|cause| Error::io("replace", NAME)(io::Error::other(cause)))?;
        Ok(bytes.len() as u64)
    }

    pub fn remove_unfinished(disk: &dyn Disk) -> Result<()> {
        match disk.remove(UNFINISHED_NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome.map_err(Error::io("remove", UNFINISHED_NAME)),
        }
    }
}
