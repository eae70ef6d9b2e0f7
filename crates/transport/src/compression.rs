//! Compresses the messages that are too long for a [patch](crate::patches), since traffic between regions is paid for by the byte.
//!
//! Each is compressed by itself, and only once for all the links that it takes. An end gets such messages only if it has said
//! that it takes them, which an earlier release never does.

use std::collections::VecDeque;

use bytes::Bytes;
use zstd::zstd_safe::{self, CCtx, DCtx};

use crate::Error;
use crate::format::Record;
use crate::patches;

const LEVEL: i32 = 1;
const MESSAGE_BYTES_MAX: usize = 16 << 20;
/// A message must shrink by this part. After one that has not, so many go as they are.
const SAVING_PART: usize = 8;
const SKIPPED: u32 = 15;
/// So many are remembered for the other links.
const RECENT: usize = 16;

/// What the links of one endpoint share.
#[derive(Default)]
pub struct Compression {
    pub is_on: bool,
    encoder: Option<CCtx<'static>>,
    decoder: Option<DCtx<'static>>,
    to_skip: u32,
    /// Each message, and what it has shrunk to.
    recent: VecDeque<(Bytes, Option<Bytes>)>,
}

impl Compression {
    pub fn shrink(&mut self, record: &mut Record) {
        let message = &record.message;
        if !(patches::MESSAGE_BYTES_MAX + 1..=MESSAGE_BYTES_MAX).contains(&message.len()) {
            return;
        }
        let shrunk = match self.recent.iter().find(|it| std::ptr::eq(&it.0[..], &message[..])) {
            Some((_, shrunk)) => shrunk.clone(),
            None => {
                let shrunk = self.compress(message);
                self.recent.truncate(RECENT - 1);
                self.recent.push_front((message.clone(), shrunk.clone()));
                shrunk
            }
        };
        if let Some(shrunk) = shrunk {
            (record.message, record.is_compressed) = (shrunk, true);
        }
    }

    /// Call it once every link has had its turn.
    pub fn forget(&mut self) {
        self.recent.clear();
    }

    pub fn restore(&mut self, mut record: Record) -> Result<Record, Error> {
        const DAMAGED: Error = Error::Malformed("a damaged compressed message");
        if record.is_compressed {
            let length = zstd_safe::get_frame_content_size(&record.message).ok().flatten();
            let length = length.filter(|&it| it <= MESSAGE_BYTES_MAX as u64).ok_or(DAMAGED)?;
            let mut message = Vec::with_capacity(length as usize);
            let decoder = self.decoder.get_or_insert_with(DCtx::create);
            decoder.decompress(&mut message, &record.message).map_err(|_| DAMAGED)?;
            record.message = message.into();
        }
        Ok(record)
    }

    fn compress(&mut self, message: &[u8]) -> Option<Bytes> {
        if let Some(left) = self.to_skip.checked_sub(1) {
            self.to_skip = left;
            return None;
        }
        // It fails if there is too little room.
        let mut room = Vec::with_capacity(message.len() - message.len() / SAVING_PART);
        let fits =
            self.encoder.get_or_insert_with(CCtx::create).compress(&mut room, message, LEVEL);
        self.to_skip = if fits.is_ok() { 0 } else { SKIPPED };
        fits.ok().map(|_| room.into())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    /// Returns what has crossed.
    fn carry(message: &Bytes, compression: &mut Compression) -> Bytes {
        let mut record = Record { message: message.clone(), ..Record::default() };
        compression.shrink(&mut record);
        let crossed = record.message.clone();
        assert_eq!(Compression::default().restore(record).unwrap().message, message);
        crossed
    }

    fn jobs() -> Bytes {
        let job = |id| format!(r#"{{"class":"Mailer","queue":"default","args":[{}]}}"#, id * 7919);
        String::from_iter((0..100).map(job)).into()
    }

    #[test]
    fn a_message_is_compressed_once_for_all_its_links() {
        let (message, compression) = (jobs(), &mut Compression::default());
        let [first, second] = [(); 2].map(|()| carry(&message, compression));
        assert!(first.len() < message.len() / 4 && first.as_ptr() == second.as_ptr());
        assert_eq!(carry(&message.slice(..1000), compression).len(), 1000);
    }

    #[test]
    fn noise_goes_as_it_is_and_is_seldom_tried() {
        let (mut dice, compression) = (ChaCha20Rng::seed_from_u64(1), &mut Compression::default());
        let noise = Bytes::from_iter((0..5000).map(|_| dice.random::<u8>()));
        assert_eq!(carry(&noise, compression), noise);
        let skipped = (0..100).take_while(|_| carry(&jobs(), compression) == jobs()).count();
        assert_eq!(skipped, SKIPPED as usize);
    }

    #[test]
    fn a_message_that_is_damaged_or_expands_too_far_is_an_error() {
        let huge = zstd::bulk::compress(&vec![0; MESSAGE_BYTES_MAX + 1], LEVEL).unwrap();
        let short = carry(&jobs(), &mut Compression::default()).slice(..40);
        for message in [Bytes::from_static(b"no frame"), huge.into(), short] {
            let record = Record { message, is_compressed: true, ..Record::default() };
            assert!(Compression::default().restore(record).is_err());
        }
    }
}
