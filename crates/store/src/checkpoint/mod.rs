//! Incremental checkpoints: numbered **parts**, each a sequence of chunks, and a **head**.
//!
//! A new checkpoint writes only the parts that changed, end to end into fresh **packs**, and keeps
//! the others where they lie. It takes effect when its manifest is renamed into place. The number
//! of syncs thus depends on the bytes written, not on the number of parts.
//!
//! A pack is removed once no part lies in it. So that a few cold parts cannot pin many dead bytes,
//! a checkpoint also rewrites the survivors of the emptiest packs, until the waste is within
//! [`Options::garbage_bytes`].

mod draft;
mod manifest;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::{Buf, Bytes};

use crate::disk::{Disk, exists, list_numbered, numbered, size_of};
use crate::{Error, Options, Position, Result, Volumes, log, sealed};
pub use draft::Draft;
use manifest::{Extent, Manifest};

const PREFIX: &str = "pack";
const CONDEMNED: &str = "damaged";
const CONDEMNED_MAGIC: &[u8; 4] = b"WBDA";
const CHUNK_HEADER_BYTES: usize = 8;

pub type PartId = u32;

/// The latest checkpoint, and the means to make the next.
pub struct Checkpoints {
    disk: Arc<dyn Disk>,
    options: Options,
    /// The manifest without its head, which is large and needed only at the start.
    manifest: Manifest,
}

impl Checkpoints {
    pub(crate) fn open(disk: Arc<dyn Disk>, options: Options) -> Result<(Checkpoints, Vec<Bytes>)> {
        let mut manifest = Manifest::read(&*disk)?;
        for (&pack, &bytes) in &manifest.pack_bytes {
            let name = numbered(PREFIX, pack);
            if size_of(&*disk, &name)? < bytes {
                return Err(Error::damaged(name, "it is too short"));
            }
        }
        let head = std::mem::take(&mut manifest.head);
        Ok((Checkpoints { disk, options, manifest }, head))
    }

    /// See [`crate::Log::resize`].
    pub fn resize(&mut self, log_bytes: u64) {
        self.options = Options::new(log_bytes, self.options.salt);
    }

    /// The position from which the log continues this checkpoint.
    pub fn log_position(&self) -> Position {
        self.manifest.log_position
    }

    pub fn volumes(&self) -> Volumes {
        Volumes::on(self.disk.clone())
    }

    /// Records damage that [`Checkpoints::read`] has found, so that [`crate::open`] finds it too.
    pub fn condemn(&self, damage: &Error) -> Result<()> {
        sealed::create(&*self.disk, CONDEMNED_MAGIC, CONDEMNED, damage.to_string().as_bytes())
    }

    /// The size of the packs.
    pub fn bytes(&self) -> u64 {
        self.manifest.pack_bytes.values().sum()
    }

    pub fn parts(&self) -> impl Iterator<Item = PartId> {
        self.manifest.parts.keys().copied()
    }

    pub fn parts_in(&self, range: RangeInclusive<PartId>) -> impl Iterator<Item = PartId> {
        self.manifest.parts.range(range).map(|(&part, _)| part)
    }

    pub fn part_bytes(&self, part: PartId) -> Option<u64> {
        self.manifest.parts.get(&part).map(|extent| extent.bytes)
    }

    pub fn options(&self) -> Options {
        self.options
    }

    /// All the chunks of `part`, end to end.
    pub fn read_whole(&self, part: PartId) -> Result<Vec<u8>> {
        let mut whole = Vec::new();
        self.read(part, |chunk| {
            whole.extend_from_slice(chunk);
            Ok::<_, Infallible>(())
        })?;
        Ok(whole)
    }

    /// Hands each chunk of `part` to `take`, once verified.
    pub fn read<E: ToString>(
        &self,
        part: PartId,
        mut take: impl FnMut(&[u8]) -> std::result::Result<(), E>,
    ) -> Result<()> {
        let Some(extent) = self.manifest.parts.get(&part) else { return Ok(()) };
        let name = numbered(PREFIX, extent.pack);
        let damaged = |problem: &str| Error::damaged(&name, format!("part {part}: {problem}"));
        let file = self.disk.open(&name).map_err(Error::reading(&name))?;
        let (mut offset, end) = (extent.offset, extent.offset.saturating_add(extent.bytes));
        let mut chunk = Vec::new();
        while offset < end {
            let mut header = [0; CHUNK_HEADER_BYTES];
            file.read_at(offset, &mut header).map_err(Error::reading(&name))?;
            let mut fields = &header[..];
            let (length, checksum) = (fields.get_u32_le(), fields.get_u32_le());
            let body = offset + CHUNK_HEADER_BYTES as u64;
            if body + u64::from(length) > end {
                return Err(damaged("a chunk runs past its end"));
            }
            chunk.resize(length as usize, 0);
            file.read_at(body, &mut chunk).map_err(Error::reading(&name))?;
            if checksum != chunk_checksum(extent.pack, offset, &chunk) {
                return Err(damaged("a chunk fails its checksum"));
            }
            take(&chunk).map_err(|objection| Error::unintelligible(&name, objection))?;
            offset = body + u64::from(length);
        }
        Ok(())
    }

    /// Starts the next checkpoint. Returns it with the parts that the caller must write: those that
    /// `changed`, and those that have to move. Any part left unwritten is dropped.
    pub fn begin(
        &mut self,
        changed: impl IntoIterator<Item = PartId>,
    ) -> Result<(Draft<'_>, Vec<PartId>)> {
        self.begin_with_kin(changed, |_| [])
    }

    /// As [`Checkpoints::begin`], and a part that has to move takes its `kin` along.
    pub fn begin_with_kin<K: IntoIterator<Item = PartId>>(
        &mut self,
        changed: impl IntoIterator<Item = PartId>,
        kin: impl Fn(PartId) -> K,
    ) -> Result<(Draft<'_>, Vec<PartId>)> {
        self.remove_unused()?;
        let mut wanted: BTreeSet<PartId> = changed.into_iter().collect();
        let mut next = self.manifest.clone();
        loop {
            next.parts.retain(|part, _| !wanted.contains(part));
            next.pack_bytes = packs_to_keep(&next, self.options.garbage_bytes);
            let moves = |_: &PartId, it: &mut Extent| !next.pack_bytes.contains_key(&it.pack);
            let moved = Vec::from_iter(next.parts.extract_if(.., moves).map(|(part, _)| part));
            let kin = moved.iter().flat_map(|&part| kin(part));
            let kin = Vec::from_iter(kin.filter(|part| self.manifest.parts.contains_key(part)));
            let leaves_more_garbage = kin.iter().any(|part| next.parts.contains_key(part));
            wanted.extend(moved.into_iter().chain(kin));
            if !leaves_more_garbage {
                break;
            }
        }
        Ok((Draft::new(self, next), wanted.into_iter().collect()))
    }

    /// Gives back the space of replaced packs, abandoned drafts and the log behind the checkpoint.
    pub fn remove_unused(&self) -> Result<()> {
        for pack in list_numbered(&*self.disk, PREFIX)? {
            if !self.manifest.pack_bytes.contains_key(&pack) {
                let name = numbered(PREFIX, pack);
                self.disk.remove(&name).map_err(Error::io("remove", &name))?;
            }
        }
        Manifest::remove_unfinished(&*self.disk)?;
        log::cut_before(&*self.disk, self.manifest.log_position, self.options)
    }
}

/// Whether the file of this name is part of a checkpoint.
pub(crate) fn owns(name: &str) -> bool {
    name.starts_with(PREFIX) || name.starts_with(manifest::NAME)
}

pub(crate) fn check_not_condemned(disk: &dyn Disk) -> Result<()> {
    if !exists(disk, CONDEMNED)? {
        return Ok(());
    }
    let file = disk.read(CONDEMNED).map_err(Error::reading(CONDEMNED))?;
    let why = sealed::unseal(CONDEMNED_MAGIC, CONDEMNED, file)?;
    Err(Error::damaged("the checkpoint", String::from_utf8_lossy(&why)))
}

/// Whether the disk has a manifest, or a pack, which shows that it once had one.
pub(crate) fn has_begun(disk: &dyn Disk) -> Result<bool> {
    Ok(exists(disk, manifest::NAME)? || !list_numbered(disk, PREFIX)?.is_empty())
}

/// Gives a new disk its first manifest, which names no part and the log's beginning.
pub(crate) fn begin(disk: &dyn Disk, options: Options) -> Result<()> {
    Manifest::default().commit(disk, options.flush_bytes).map(drop)
}

/// The fullest packs whose dead bytes fit in `allowance` together, with their sizes.
fn packs_to_keep(manifest: &Manifest, mut allowance: u64) -> BTreeMap<u64, u64> {
    let mut live = BTreeMap::<u64, u64>::new();
    for extent in manifest.parts.values() {
        *live.entry(extent.pack).or_default() += extent.bytes;
    }
    let size = |pack: u64| manifest.pack_bytes.get(&pack).copied().unwrap_or(0);
    let mut packs: Vec<_> = live.into_iter().collect();
    packs.sort_by_key(|&(pack, live)| u128::from(size(pack)) * 1024 / u128::from(live.max(1)));
    packs.retain(|&(pack, live)| {
        let left = allowance.checked_sub(size(pack).saturating_sub(live));
        allowance = left.unwrap_or(allowance);
        left.is_some()
    });
    packs.into_iter().map(|(pack, _)| (pack, size(pack))).collect()
}

/// Covers the chunk's place as well, so that a misdirected write is caught.
fn chunk_checksum(pack: u64, offset: u64, chunk: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&pack.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.update(chunk);
    hasher.finalize()
}
