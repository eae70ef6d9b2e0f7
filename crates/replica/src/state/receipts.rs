//! A shard's copies of popped items, kept in case their replies never arrive.

use std::mem::take;

use bytes::Bytes;
use order::Time;
use prost::Message;

/// A popped item, kept until its client is known to have it.
#[derive(Clone, Message)]
pub struct Receipt {
    /// Of the reply, in its outcomes.
    #[prost(uint32, tag = "1")]
    pub position: u32,
    #[prost(bytes = "bytes", tag = "2")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "3")]
    pub item: Bytes,
    /// The `WB.ONCE` id of the pop, or empty. A repeat of it takes the item over.
    #[prost(bytes = "bytes", tag = "4")]
    pub once: Bytes,
    /// In a packed receipt, these may stand for the item: where it is in [`Receipts::replies`].
    #[prost(uint32, tag = "6")]
    pub item_start: u32,
    #[prost(uint32, tag = "7")]
    pub item_end: u32,
}

/// The receipts of one [`Outcomes`].
#[derive(Clone, Message)]
pub struct Receipts {
    #[prost(uint64, tag = "1")]
    pub number: u64,
    #[prost(fixed64, tag = "2")]
    pub time: Time,
    /// Encoded end to end. Nearly all are dropped unread, and one string is far cheaper to keep
    /// and to free than two for each pop.
    #[prost(bytes = "bytes", tag = "3")]
    packed: Bytes,
    /// Shared with the outcomes, if the items make up most of them. Otherwise empty.
    #[prost(bytes = "bytes", tag = "4")]
    replies: Bytes,
}

impl Receipts {
    pub fn new(number: u64, time: Time, packed: Bytes, replies: Bytes) -> Receipts {
        Receipts { number, time, packed, replies }
    }

    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Receipt> + use<> {
        let (mut packed, replies) = (self.packed.clone(), self.replies.clone());
        std::iter::from_fn(move || {
            let mut receipt = Receipt::decode_length_delimited(&mut packed).ok()?;
            let span = take(&mut receipt.item_start) as usize..take(&mut receipt.item_end) as usize;
            if !span.is_empty() {
                receipt.item = replies.slice_ref(replies.get(span)?);
            }
            Some(receipt)
        })
    }

    /// Those that stay get their own copies of their items.
    pub fn retain(&mut self, keep: impl FnMut(&Receipt) -> bool) {
        let mut packed = Vec::new();
        self.iter().filter(keep).for_each(|receipt| receipt.pack(&mut packed));
        (self.packed, self.replies) = (packed.into(), Bytes::new());
    }
}

impl Receipt {
    pub fn pack(&self, packed: &mut Vec<u8>) {
        self.encode_length_delimited(packed).expect("a Vec grows");
    }
}
