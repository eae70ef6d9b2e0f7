//! What is kept of a popped item until its client is known to have it.

use std::mem::take;

use bytes::Bytes;
use prost::Message;

use crate::Time;

/// A popped item, kept until its client is known to have it.
#[derive(Clone, PartialEq, Message)]
pub struct Receipt {
    /// The position of the pop's reply in its `Outcomes`.
    #[prost(uint32, tag = "1")]
    pub position: u32,
    #[prost(bytes = "bytes", tag = "2")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "3")]
    pub item: Bytes,
    /// The hashed `WB.ONCE` id of the pop, or empty. A repeat of it takes the item over.
    #[prost(bytes = "bytes", tag = "4")]
    pub once: Bytes,
    /// The code of the item's `keyspace::Origin`.
    #[prost(fixed64, tag = "5")]
    pub origin: u64,
    /// A packed receipt may leave `item` empty, and give the item's range in the replies instead.
    #[prost(uint32, tag = "6")]
    pub item_start: u32,
    #[prost(uint32, tag = "7")]
    pub item_end: u32,
}

impl Receipt {
    /// Decodes receipts that are packed end to end, and gives each its item.
    pub fn unpack(mut packed: Bytes, replies: Bytes) -> impl Iterator<Item = Receipt> {
        std::iter::from_fn(move || {
            let mut receipt = Receipt::decode_length_delimited(&mut packed).ok()?;
            let span = take(&mut receipt.item_start) as usize..take(&mut receipt.item_end) as usize;
            if !span.is_empty() {
                receipt.item = replies.slice_ref(replies.get(span)?);
            }
            Some(receipt)
        })
    }

    /// A copy that keeps no larger buffer in memory.
    pub fn detached(&self) -> Receipt {
        let [key, item, once] =
            [&self.key, &self.item, &self.once].map(|it| Bytes::copy_from_slice(it));
        Receipt { key, item, once, ..*self }
    }
}

/// An item that is in doubt after all, because its connection broke after its delivery was confirmed.
#[derive(Clone, PartialEq, Message)]
pub struct Recalled {
    /// Numbers a session's recalled items from 1, so that each is listed once.
    #[prost(uint64, tag = "1")]
    pub number: u64,
    #[prost(message, required, tag = "2")]
    pub popped_at: Time,
    #[prost(message, required, tag = "3")]
    pub receipt: Receipt,
}
