//! What every object has around its message.
//!
//! ```text
//! object = "WBAR" format:4 checksum:16 size:4 LZ4 block
//! ```
//!
//! The checksum covers the name too, so an object cannot stand in for another.

use bytes::Bytes;
use prost::Message;
use replica::Level;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::name::Name;
use crate::{Error, Result, Store};

const MAGIC: &[u8; 4] = b"WBAR";
/// Every later release must read this one. `tests/frozen` has a sample.
const FORMAT: u32 = 1;

/// One cluster's folder in a store.
#[derive(Clone, Copy)]
pub struct Folder<'a> {
    pub store: &'a dyn Store,
    pub path: &'a str,
}

impl<'a> Folder<'a> {
    /// Returns the object's size.
    pub fn put(self, name: Name, object: Bytes) -> Result<u64> {
        let size = object.len() as u64;
        self.store.put(&name.within(self.path), object).map_err(Error::Store)?;
        Ok(size)
    }

    pub fn delete(self, names: impl Iterator<Item = Name>) -> Result<()> {
        self.store
            .delete(&Vec::from_iter(names.map(|it| it.within(self.path))))
            .map_err(Error::Store)
    }

    pub fn get<M: Message + Default>(self, name: Name) -> Result<M> {
        Ok(self.get_all(vec![name]).next().expect("one was asked for")?.1)
    }

    pub fn get_all<M: Message + Default>(
        self,
        names: Vec<Name>,
    ) -> impl Iterator<Item = Result<(Name, M)>> + 'a {
        let objects = self.store.get(names.iter().map(|it| it.within(self.path)).collect());
        names.into_iter().zip(objects).map(|(name, object)| {
            let object = object.map_err(|why| Error::Unreadable { name: name.to_string(), why })?;
            Ok((name, open(&name, &object)?))
        })
    }
}

fn checksum(name: &Name, format: u32, body: &[u8]) -> u128 {
    xxh3_128_with_seed(body, xxh3_64(format!("{format} {name}").as_bytes()))
}

pub fn seal(name: &Name, message: &impl Message) -> Bytes {
    let body = lz4_flex::block::compress_prepend_size(&message.encode_to_vec());
    let checksum = checksum(name, FORMAT, &body).to_le_bytes();
    [MAGIC, &FORMAT.to_le_bytes(), &checksum[..], &body].concat().into()
}

/// The format and the body of an object that passes its checksum.
fn split<'a>(name: &Name, object: &'a [u8]) -> Option<(u32, &'a [u8])> {
    let (format, rest) = object.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (stated, body) = rest.split_first_chunk()?;
    let format = u32::from_le_bytes(*format);
    (u128::from_le_bytes(*stated) == checksum(name, format, body)).then_some((format, body))
}

pub fn is_sound(name: &Name, object: &[u8]) -> bool {
    split(name, object).is_some()
}

fn open<M: Message + Default>(name: &Name, object: &[u8]) -> Result<M> {
    let (format, body) =
        split(name, object).ok_or_else(|| Error::damaged(name, "it fails its checksum"))?;
    if format > FORMAT {
        return Err(Error::LaterRelease(name.to_string()));
    }
    let message = lz4_flex::block::decompress_size_prepended(body);
    let message = message.map_err(|why| Error::damaged(name, why))?;
    M::decode(Bytes::from(message)).map_err(|why| Error::damaged(name, why))
}

pub fn check_level(name: &Name, level: u32, build: Level) -> Result<()> {
    build.check_reads(Level(level)).map_err(|_| Error::LaterRelease(name.to_string()))
}
