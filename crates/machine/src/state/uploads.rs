//! The large ops that gateways have sent in fragments, and have not yet asked to run.
//!
//! An upload belongs to no slot and changes no key. Losing one costs only time, since the op that
//! refers to it is then void and its gateway starts over.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use level::{Lifetimes, Limits};
use prost::Message;
use timestamp::Time;
use wire::{Fragment, UploadId};

#[derive(Clone, Default)]
pub struct Uploads {
    /// The uploads, by session and name.
    all: BTreeMap<(u64, UploadId), Upload>,
    bytes: usize,
}

#[derive(Clone)]
struct Upload {
    /// One buffer that grows, so that running the op needs no copy to join the fragments.
    bytes: Arc<Vec<u8>>,
    total: u64,
    last_heard: Time,
}

#[derive(Message)]
pub struct SavedUpload {
    #[prost(fixed64, tag = "1")]
    session: u64,
    /// All that has arrived, as one fragment.
    #[prost(message, required, tag = "2")]
    start: Fragment,
    #[prost(message, required, tag = "3")]
    last_heard: Time,
}

impl Uploads {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps a fragment if it is the next of its op. Returns how many bytes of that op are here.
    ///
    /// A shard that `is_full` takes only one upload at a time, which may be a large delete.
    pub fn add(
        &mut self,
        session: u64,
        fragment: &Fragment,
        time: Time,
        is_full: bool,
        limits: Limits,
    ) -> usize {
        let key = (session, fragment.id);
        let has_room = !is_full || self.all.keys().next().is_none_or(|&first| first == key);
        let held = self.all.get(&key).map_or(0, |upload| upload.bytes.len());
        let total = self.all.get(&key).map_or(fragment.total, |upload| upload.total);
        let is_next = fragment.offset == held as u64
            && (held + fragment.bytes.len()) as u64 <= total
            && total <= limits.upload_bytes();
        if !(has_room && is_next) || fragment.bytes.is_empty() {
            return held;
        }
        let upload = self.all.entry(key).or_insert(Upload {
            bytes: Arc::default(),
            total,
            last_heard: time,
        });
        upload.append(&fragment.bytes);
        upload.last_heard = time;
        self.bytes += fragment.bytes.len();
        upload.bytes.len()
    }

    /// Removes and returns the op, if it is whole.
    pub fn take(&mut self, session: u64, id: UploadId) -> Option<Bytes> {
        let key = (session, id);
        self.all.get(&key).filter(|it| it.bytes.len() as u64 == it.total)?;
        let upload = self.all.remove(&key)?;
        self.bytes -= upload.bytes.len();
        Some(Bytes::from_owner(upload))
    }

    pub fn next_expiry(&self, lifetimes: Lifetimes) -> Option<Time> {
        self.all.values().map(|upload| upload.last_heard + lifetimes.upload()).min()
    }

    pub fn forget_expired(&mut self, time: Time, lifetimes: Lifetimes) {
        let is_over = |_: &_, upload: &mut Upload| time >= upload.last_heard + lifetimes.upload();
        for (_, upload) in self.all.extract_if(.., is_over) {
            self.bytes -= upload.bytes.len();
        }
    }

    pub fn save(&self) -> Vec<SavedUpload> {
        let saved = self.all.iter().map(|(&(session, id), upload)| {
            let bytes = Bytes::from_owner(upload.clone());
            let start = Fragment { id, total: upload.total, offset: 0, bytes };
            SavedUpload { session, start, last_heard: upload.last_heard }
        });
        saved.collect()
    }

    pub fn load(saved: Vec<SavedUpload>, limits: Limits) -> Uploads {
        let mut uploads = Uploads::default();
        for SavedUpload { session, start, last_heard } in saved {
            uploads.add(session, &start, last_heard, false, limits);
        }
        uploads
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.all.values().map(|upload| upload.bytes.len()).sum());
    }
}

impl Upload {
    /// Room is set aside for the whole op, but takes no memory until it is written to.
    fn append(&mut self, bytes: &[u8]) {
        let total = self.total as usize;
        if Arc::get_mut(&mut self.bytes).is_none_or(|own| own.capacity() < total) {
            let mut own = Vec::with_capacity(total);
            own.extend_from_slice(&self.bytes);
            self.bytes = Arc::new(own);
        }
        Arc::get_mut(&mut self.bytes).expect("no snapshot shares it").extend_from_slice(bytes);
    }
}

impl AsRef<[u8]> for Upload {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OP: &[u8] = b"abcdef";
    const LEVEL: level::Level = level::Level::FIRST;
    const NOW: Time = Time::from_nanos(10);

    fn id(command: u64) -> UploadId {
        UploadId { client: 1, command }
    }

    fn fragment(command: u64, offset: usize) -> Fragment {
        let bytes = Bytes::from_static(&OP[offset..offset + 2]);
        Fragment { id: id(command), total: OP.len() as u64, offset: offset as u64, bytes }
    }

    #[test]
    fn an_op_runs_once_and_only_when_it_is_whole() {
        let mut uploads = Uploads::default();
        for (offset, held) in [(2, 0), (0, 2), (0, 2), (4, 2), (2, 4)] {
            assert_eq!(uploads.add(7, &fragment(1, offset), NOW, false, LEVEL.limits()), held);
            assert_eq!(uploads.take(7, id(1)), None);
        }
        let (snapshot, mut uploads) =
            (uploads.clone(), Uploads::load(uploads.save(), LEVEL.limits()));
        assert_eq!(uploads.add(7, &fragment(1, 4), NOW, false, LEVEL.limits()), 6);
        assert_eq!(uploads.take(8, id(1)), None);
        assert_eq!(uploads.take(7, id(1)).unwrap(), OP);
        assert_eq!((uploads.take(7, id(1)), uploads.bytes()), (None, 0));
        assert_eq!(snapshot.bytes(), 4);
    }

    #[test]
    fn a_full_shard_takes_one_upload_and_forgets_one_that_has_stopped() {
        let mut uploads = Uploads::default();
        assert_eq!(uploads.add(7, &fragment(1, 0), NOW, true, LEVEL.limits()), 2);
        assert_eq!(uploads.add(7, &fragment(2, 0), NOW, true, LEVEL.limits()), 0);
        assert_eq!(uploads.add(7, &fragment(1, 2), NOW, true, LEVEL.limits()), 4);
        let expiry = uploads.next_expiry(LEVEL.lifetimes()).unwrap();
        uploads.forget_expired(expiry.previous(), LEVEL.lifetimes());
        assert_eq!(uploads.bytes(), 4);
        uploads.forget_expired(expiry, LEVEL.lifetimes());
        assert_eq!((uploads.bytes(), uploads.next_expiry(LEVEL.lifetimes())), (0, None));
    }
}
