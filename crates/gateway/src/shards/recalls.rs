//! Copies of delivered items that their clients may not have read.
//!
//! A reply is confirmed once its client's host has it, and the shard then forgets its items. A worker can still
//! hang, and die much later with that reply unread. To keep its receipt open instead would put every running job
//! in doubt when a node dies, and hold up moves. So the gateway keeps a copy until the connection's next command,
//! and *recalls* it to the ledger if the connection breaks first. Only if it can keep none does the receipt stay open.
//!
//! A shard lists each removal once however often it is told, so a recall is simply [repeated](super::reports) until its owner has it.
//!
//! Under load the next command comes soon. So at first the gateway keeps the shard's message as it is, and copies out
//! only the items that are still unread after [`PACKED_FOR`].

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use wire::{Recalled, Receipt, ReceiptId, Time, Unsent};

use super::reports::{Report, Reports, weight};

const PACKED_FOR: Duration = Duration::from_millis(500);

/// The items of one `Outcomes`.
#[derive(Clone, Default)]
pub struct Packed {
    pub session: u64,
    pub popped_at: Time,
    pub rank: u32,
    pub receipts: Bytes,
    pub replies: Bytes,
}

impl Packed {
    pub fn bytes(&self) -> usize {
        self.receipts.len() + self.replies.len()
    }

    pub fn unpack(&self) -> impl Iterator<Item = Receipt> + use<> {
        Receipt::unpack(self.receipts.clone(), self.replies.clone())
    }
}

pub fn pop_of(item: &Recalled) -> (Time, Option<u16>) {
    (item.popped_at, Some(cluster::slot_of_qualified(&item.receipt.key)))
}

/// Those of its replies that are kept, by position.
struct Kept {
    items: Packed,
    since: Duration,
    is_kept: Vec<bool>,
    count: usize,
}

impl Kept {
    fn copies(&self, number: u64) -> impl Iterator<Item = Recalled> {
        let Kept { items, is_kept, .. } = self;
        let wanted = items.unpack().filter(|it| is_kept.get(it.position as usize) == Some(&true));
        Receipt::named((items.session, number), items.rank, wanted).map(|(name, receipt)| {
            Recalled { name, popped_at: items.popped_at, receipt: receipt.detached() }
        })
    }
}

#[derive(Default)]
pub struct Recalls {
    /// By the number of their outcomes.
    packed: BTreeMap<u64, Kept>,
    copies: BTreeMap<ReceiptId, Vec<Recalled>>,
    /// The replies that were never sent, by number and position.
    unsent: BTreeMap<u64, (Packed, BTreeMap<u32, bool>)>,
    bytes: usize,
}

impl Recalls {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps the items of one of so many `replies`, which came at `since`.
    #[inline]
    pub fn keep(&mut self, receipt: ReceiptId, items: &Packed, replies: usize, since: Duration) {
        let kept = self.packed.entry(receipt.number).or_insert_with(|| {
            self.bytes += items.bytes();
            Kept { items: items.clone(), since, is_kept: vec![false; replies], count: 0 }
        });
        let was_kept = std::mem::replace(&mut kept.is_kept[receipt.position as usize], true);
        kept.count += usize::from(!was_kept);
    }

    /// The reply has been read.
    #[inline]
    pub fn forget(&mut self, receipt: ReceiptId) {
        if let Some(kept) = self.packed.get_mut(&receipt.number)
            && std::mem::take(&mut kept.is_kept[receipt.position as usize])
        {
            kept.count -= 1;
            if kept.count == 0 {
                self.bytes -= kept.items.bytes();
                self.packed.remove(&receipt.number);
            }
        } else {
            self.take_copies(receipt);
        }
    }

    /// Frees the messages that are kept for only a few of their items by now.
    pub fn unpack_old(&mut self, now: Duration) {
        while let Some((&number, kept)) = self.packed.first_key_value()
            && now >= kept.since + PACKED_FOR
        {
            self.unpack(number);
        }
    }

    /// When its items were popped, with their slots if they are unpacked.
    pub fn pops(&self) -> impl Iterator<Item = (Time, Option<u16>)> {
        let copies = self.copies.values().flatten().map(pop_of);
        copies.chain(self.packed.values().map(|it| (it.items.popped_at, None)))
    }

    pub fn copies_of(&self, id @ ReceiptId { number, position }: ReceiptId) -> Vec<Recalled> {
        let packed = self.packed.get(&number).into_iter().flat_map(|it| it.copies(number));
        let unpacked = self.copies.get(&id).into_iter().flatten().cloned();
        packed.filter(|it| it.receipt.position == position).chain(unpacked).collect()
    }

    /// Removes and returns the copies of one reply's items, if there are any.
    pub fn release(&mut self, receipt: ReceiptId) -> Vec<Recalled> {
        self.unpack(receipt.number);
        self.take_copies(receipt)
    }

    fn unpack(&mut self, number: u64) {
        let Some(kept) = self.packed.remove(&number) else { return };
        self.bytes -= kept.items.bytes();
        for copy in kept.copies(number) {
            let id = ReceiptId { number, position: copy.receipt.position };
            self.bytes += weight(&copy);
            self.copies.entry(id).or_insert_with(|| Vec::with_capacity(1)).push(copy);
        }
    }

    fn take_copies(&mut self, receipt: ReceiptId) -> Vec<Recalled> {
        let items = self.copies.remove(&receipt).unwrap_or_default();
        self.bytes -= items.iter().map(weight).sum::<usize>();
        items
    }

    /// Notes a reply that was never sent, and whether its items are to go back.
    pub fn note_unsent(&mut self, receipt: ReceiptId, items: &Packed, returns: bool) {
        let new = || (items.clone(), BTreeMap::new());
        self.unsent.entry(receipt.number).or_insert_with(new).1.insert(receipt.position, returns);
    }

    /// Names the items of those replies. A repeat may yet deliver those of a `WB.ONCE` pop, so they are left out.
    pub fn report_unsent(&mut self, reports: &mut Reports) {
        for (number, (items, replies)) in std::mem::take(&mut self.unsent) {
            let is_unsent = |it: &Receipt| it.once.is_empty() && replies.contains_key(&it.position);
            let wanted = items.unpack().filter(is_unsent);
            for (name, receipt) in Receipt::named((items.session, number), items.rank, wanted) {
                let (key, popped_at) = (Bytes::copy_from_slice(&receipt.key), items.popped_at);
                let returns = replies[&receipt.position];
                reports.push(Report::Unsent(Unsent { name, popped_at, key, returns }));
            }
        }
    }
}
