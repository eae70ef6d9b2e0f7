//! Lets a repeat of a `WB.ONCE` pop make its receipts anew, since the first answer's may have been confirmed and dropped.
//!
//! They follow the reply in the pop's record. An item that is in the reply is not copied, and a key is left out if
//! it is the same as the last. Only the first receipt has the time of the removal.

use bytes::Bytes;
use keyspace::Taken;
use memchr::memmem;
use timestamp::Time;

use super::receipts::{self, Receipt, Source};

/// An item is looked for only so far behind the last one, which bounds the work by the items' size.
const REACH_BYTES: usize = 256;

pub fn append_receipts(taken: &Taken, mut removed_at: Option<Time>, reply: &mut Vec<u8>) {
    let (reply_bytes, mut from, mut last_key) = (reply.len(), 0, None);
    for (key, item, origin) in taken.iter() {
        let near = &reply[from..reply_bytes.min(from + key.len() + item.len() + REACH_BYTES)];
        let (copy, span) = match memmem::find(near, item) {
            Some(at) => {
                from += at + item.len();
                (&[][..], (from - item.len()) as u32..from as u32)
            }
            None => (item, 0..0),
        };
        let is_same = last_key.replace(key) == Some(key);
        let key = if is_same { &[] } else { key };
        receipts::pack(
            is_same.into(),
            [key, copy, &[]],
            Source { origin: origin.code(), removed_at: removed_at.take(), key_ends_at: None },
            span,
            reply,
        );
    }
}

/// The receipts behind a reply of so many bytes, with plain keys. A record of level 1 has none.
pub fn receipts_in(record: &Bytes, reply_bytes: usize) -> impl Iterator<Item = Receipt> + use<> {
    let (mut key, mut removed_at) = (Bytes::new(), None);
    Receipt::unpack(record.slice(reply_bytes..), record.clone()).map(move |receipt| {
        if receipt.position == 0 {
            key = receipt.key;
        }
        removed_at = removed_at.or(receipt.removed_at);
        Receipt { key: key.clone(), removed_at, ..receipt }
    })
}
