//! What is kept of a popped item until its client is known to have it.

use std::collections::BTreeMap;
use std::mem::take;

use bytes::Bytes;
use cluster::SlotSet;
use prost::Message;
use xxhash_rust::xxh3::xxh3_64_with_seed;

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
    /// When the item left its key, if this receipt is for a repeat of a `WB.ONCE` pop. Absent below level 3.
    #[prost(message, optional, tag = "8")]
    pub removed_at: Option<Time>,
    /// The order time at which the key was to end, if it had a TTL and the item may return. Absent below level 3.
    #[prost(message, optional, tag = "9")]
    pub key_ends_at: Option<Time>,
    /// The [`rank`](crate::Outcomes::rank) of its outcomes, and its count among its reply's items of this key. With
    /// `position` they order the pops of an envelope. Neither is packed: see [`Receipt::ranked`].
    #[prost(uint32, tag = "10")]
    pub rank: u32,
    #[prost(uint64, tag = "11")]
    pub count: u64,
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

    /// Gives each receipt of a session's outcomes with this number its *name*, which is never zero. With the time of
    /// the outcomes, that stands for one removal, whoever reports it to whichever shard.
    ///
    /// A reply's items of one key must all be there or all be missing, since they are told apart by their order.
    pub fn named(
        outcomes: (u64, u64),
        rank: u32,
        receipts: impl Iterator<Item = Receipt>,
    ) -> impl Iterator<Item = (u64, Receipt)> {
        Receipt::counted(outcomes, receipts)
            .map(move |(place, it)| (Receipt::name_at(place), it.ranked(rank, place)))
    }

    /// Adds the rank of its outcomes and the count of its [place](Receipt::counted), if they have a rank.
    pub fn ranked(self, rank: u32, (_, count): (u64, u64)) -> Receipt {
        if rank == 0 { self } else { Receipt { rank, count, ..self } }
    }

    /// The name of the receipt that has this place.
    pub fn name_at((series, count): (u64, u64)) -> u64 {
        hash(&count.to_le_bytes(), series)
    }

    /// Gives each its place: a number for its reply and key, and its count among the receipts that share those.
    pub fn counted(
        (session, number): (u64, u64),
        receipts: impl Iterator<Item = Receipt>,
    ) -> impl Iterator<Item = ((u64, u64), Receipt)> {
        let (mut position, mut counts) = (0, BTreeMap::<u64, u64>::new());
        receipts.map(move |receipt| {
            if std::mem::replace(&mut position, receipt.position) != receipt.position {
                counts.clear();
            }
            let reply = match &receipt.once[..] {
                [] => {
                    hash([session, number, position.into()].map(u64::to_le_bytes).as_flattened(), 0)
                }
                // A repeat in the same envelope has the same time, and must have the same name too.
                once => Receipt::name_of_pop(once),
            };
            let of_key = hash(&receipt.key, reply);
            let count = counts.entry(of_key).or_default();
            *count += 1;
            ((of_key, *count), receipt)
        })
    }

    /// A name for all the items of the pop with this hashed `WB.ONCE` id.
    pub fn name_of_pop(once: &[u8]) -> u64 {
        hash(once, 0)
    }

    /// A copy that keeps no larger buffer in memory.
    pub fn detached(&self) -> Receipt {
        let [key, item, once] =
            [&self.key, &self.item, &self.once].map(|it| Bytes::copy_from_slice(it));
        Receipt { key, item, once, ..*self }
    }
}

fn hash(bytes: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(bytes, seed).max(1)
}

/// An item that is in doubt after all, because its connection broke after its delivery was confirmed.
#[derive(Clone, PartialEq, Message)]
pub struct Recalled {
    /// See [`Receipt::named`]. A shard lists each name once, so a recall may be repeated and may cross any other report.
    #[prost(fixed64, tag = "4")]
    pub name: u64,
    #[prost(message, required, tag = "2")]
    pub popped_at: Time,
    #[prost(message, required, tag = "3")]
    pub receipt: Receipt,
}

/// Of which old pops a gateway may still send a report. A shard must remember that those have been settled.
#[derive(Clone, PartialEq, Message)]
pub struct Recallable {
    /// It speaks only of the pops in these slots, up to the time `through`.
    #[prost(message, required, tag = "1")]
    pub slots: SlotSet,
    #[prost(message, required, tag = "2")]
    pub through: Time,
    /// Their times, in rising order.
    #[prost(message, repeated, tag = "3")]
    pub times: Vec<Time>,
}

/// An item whose reply was never sent. Unlike a [`crate::Doubt`], this finds its entry in any shard. It never makes one.
#[derive(Clone, PartialEq, Message)]
pub struct Unsent {
    /// See [`Receipt::named`].
    #[prost(fixed64, tag = "1")]
    pub name: u64,
    #[prost(message, required, tag = "2")]
    pub popped_at: Time,
    #[prost(bytes = "bytes", tag = "3")]
    pub key: Bytes,
    /// The item is to go back where it came from.
    #[prost(bool, tag = "4")]
    pub returns: bool,
}
