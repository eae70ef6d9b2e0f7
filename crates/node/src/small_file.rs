//! A file that holds one message behind its length and checksum, and is replaced whole.
//!
//! Reading tells damage from absence and from a disk that fails, so each file's owner must have a rule for it.
//! docs/reference/recovery.md lists those rules.

use std::fs;
use std::io::ErrorKind;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use prost::Message;
use store::Changes;

use crate::transfer::message;

pub(crate) struct SmallFile<M> {
    name: &'static str,
    holds: PhantomData<M>,
}

pub(crate) enum Found<M> {
    Absent,
    Sound(M),
    /// The error names the file.
    Damaged(anyhow::Error),
}

impl<M> Found<M> {
    /// For a file whose damage is an error.
    pub fn undamaged(self) -> Result<Option<M>> {
        match self {
            Found::Absent => Ok(None),
            Found::Sound(message) => Ok(Some(message)),
            Found::Damaged(why) => Err(why),
        }
    }
}

impl<M: Message + Default> SmallFile<M> {
    pub const fn named(name: &'static str) -> Self {
        SmallFile { name, holds: PhantomData }
    }

    pub fn path(&self, folder: &Path) -> PathBuf {
        folder.join(self.name)
    }

    pub fn read(&self, folder: &Path) -> Result<Found<M>> {
        let path = self.path(folder);
        let context = || format!("cannot read {}", path.display());
        Ok(match fs::read(&path) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Found::Absent
            }
            Err(it) if it.kind() == ErrorKind::PermissionDenied => {
                return Err(it).with_context(context);
            }
            // A bad sector is damage too.
            bytes => match bytes.map_err(Into::into).and_then(|it| decode(&it)) {
                Ok(message) => Found::Sound(message),
                Err(why) => Found::Damaged(why.context(format!("{} is damaged", path.display()))),
            },
        })
    }

    pub fn write(&self, folder: &Path, message: &M) -> Result<()> {
        write_bytes(&self.path(folder), &encode(message))
    }

    pub fn write_with(&self, changes: &mut Changes, folder: &Path, message: &M) {
        changes.write(&self.path(folder), encode(message));
    }

    pub fn remove(&self, folder: &Path) -> Result<()> {
        remove(&self.path(folder))
    }
}

pub(crate) fn encode(message: &impl Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message::write(&mut bytes, message).expect("memory takes it");
    bytes
}

/// Zeros would pass for an empty message, checksum and all.
pub(crate) fn decode<M: Message + Default>(bytes: &[u8]) -> Result<M> {
    ensure!(!bytes.starts_with(&[0; 8]), "it begins with zeros");
    message::read(&mut &bytes[..])
}

/// For a file that is a copy of another, or has a plain form that an earlier release reads.
pub(crate) fn write_bytes(path: &Path, bytes: &[u8]) -> Result<()> {
    store::replace_file(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// The file need not exist.
pub(crate) fn remove(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("cannot delete {}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_every_cut_and_zeros_are_damage() {
        let (folder, file) = (tempfile::tempdir().unwrap(), SmallFile::<String>::named("file"));
        assert!(matches!(file.read(folder.path()), Ok(Found::Absent)));
        file.write(folder.path(), &"some words".into()).unwrap();
        assert!(matches!(file.read(folder.path()), Ok(Found::Sound(it)) if it == "some words"));
        let sound = fs::read(file.path(folder.path())).unwrap();
        let flipped = (0..sound.len() * 8).map(|bit| {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        let cut = (0..sound.len()).map(|length| sound[..length].to_vec());
        for bytes in flipped.chain(cut).chain([vec![0; sound.len()]]) {
            fs::write(file.path(folder.path()), &bytes).unwrap();
            assert!(matches!(file.read(folder.path()), Ok(Found::Damaged(_))), "{bytes:?}");
        }
    }
}
