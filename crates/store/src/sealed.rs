//! The wrapping of whatever is written in one piece: `magic, format, body, checksum`.
//!
//! Every future format keeps this wrapping. The checksum is judged before the version, so that a
//! flipped bit is never taken for a newer release, nor a newer release for damage.

use bytes::{Buf, Bytes};

use crate::{Error, FORMAT, Result};

pub(crate) const OVERHEAD: usize = 12;

pub(crate) fn seal(magic: &[u8; 4], body: &[u8]) -> Vec<u8> {
    let mut sealed = [magic, &FORMAT.to_le_bytes(), body].concat();
    sealed.extend(crc32fast::hash(&sealed).to_le_bytes());
    sealed
}

pub(crate) fn unseal(magic: &[u8; 4], file: &str, mut sealed: Bytes) -> Result<Bytes> {
    if sealed.len() < OVERHEAD {
        return Err(Error::damaged(file, "it is too short"));
    }
    let checksum = sealed.split_off(sealed.len() - 4).get_u32_le();
    if checksum != crc32fast::hash(&sealed) || sealed.split_to(4) != magic[..] {
        return Err(Error::damaged(file, "its checksum does not match"));
    }
    match sealed.get_u32_le() {
        1..=FORMAT => Ok(sealed),
        found => Err(Error::Newer { file: file.to_owned(), found }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_not_damage() {
        let mut newer = [b"TEST", &(FORMAT + 1).to_le_bytes()[..], b"body"].concat();
        newer.extend(crc32fast::hash(&newer).to_le_bytes());
        assert!(matches!(unseal(b"TEST", "file", newer.into()), Err(Error::Newer { .. })));
    }

    #[test]
    fn a_flipped_version_bit_is_damage() {
        let mut sealed = seal(b"TEST", b"body");
        sealed[4] ^= 2;
        assert!(matches!(unseal(b"TEST", "file", sealed.into()), Err(Error::Damaged { .. })));
    }
}
