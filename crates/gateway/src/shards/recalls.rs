//! Copies of delivered items that their clients may not have read.
//!
//! A reply is confirmed once its client's host has it, and the shard then forgets its items. A worker can still
//! hang, and die much later with that reply unread. To keep its receipt open instead would put every running job
//! in doubt when a node dies, and hold up moves. So the gateway keeps a copy until the connection's next command,
//! and *recalls* it to the ledger if the connection breaks first. Only if it can keep none does the receipt stay open.
//!
//! A shard lists each removal once however often it is told, so a recall is simply repeated until its owner has it.
//!
//! Under load the next command comes soon. So at first the gateway keeps the shard's message as it is, and copies out
//! only the items that are still unread after [`PACKED_FOR`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use wire::{Recalled, Receipt, ReceiptId, Time};

const PACKED_FOR: Duration = Duration::from_millis(500);

/// A settlement carries about this much of recalled items.
const SETTLEMENT_BYTES: usize = 256 << 10;

/// The items of one `Outcomes`.
#[derive(Clone, Default)]
pub struct Packed {
    pub session: u64,
    pub popped_at: Time,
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

/// Those of its replies that are kept, by position.
struct Kept {
    items: Packed,
    since: Duration,
    is_kept: Vec<bool>,
    count: usize,
}

#[derive(Default)]
pub struct Recalls {
    /// By the number of their outcomes.
    packed: BTreeMap<u64, Kept>,
    copies: BTreeMap<ReceiptId, Vec<Recalled>>,
    /// The items for this shard's ledger, each with the serial of the first batch that carried it.
    outgoing: VecDeque<(Recalled, Option<u64>)>,
    bytes: usize,
}

impl Recalls {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether any item is on its way to a ledger.
    pub fn is_busy(&self) -> bool {
        !self.outgoing.is_empty()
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

    /// Removes and returns the copies of one reply's items, if there are any.
    pub fn release(&mut self, receipt: ReceiptId) -> Vec<Recalled> {
        self.unpack(receipt.number);
        self.take_copies(receipt)
    }

    fn unpack(&mut self, number: u64) {
        let Some(Kept { items, is_kept, .. }) = self.packed.remove(&number) else { return };
        self.bytes -= items.bytes();
        let wanted = items.unpack().filter(|it| is_kept.get(it.position as usize) == Some(&true));
        for (name, receipt) in Receipt::named((items.session, number), wanted) {
            let id = ReceiptId { number, position: receipt.position };
            let copy = Recalled { name, popped_at: items.popped_at, receipt: receipt.detached() };
            self.bytes += weight(&copy);
            self.copies.entry(id).or_insert_with(|| Vec::with_capacity(1)).push(copy);
        }
    }

    fn take_copies(&mut self, receipt: ReceiptId) -> Vec<Recalled> {
        let items = self.copies.remove(&receipt).unwrap_or_default();
        self.bytes -= items.iter().map(weight).sum::<usize>();
        items
    }

    /// Has this shard list an item, which another may have handed out before its slot moved.
    pub fn send(&mut self, item: Recalled) {
        self.bytes += weight(&item);
        self.outgoing.push_back((item, None));
    }

    /// Takes back the items that this shard may no longer be able to list.
    pub fn withdraw(&mut self, is_elsewhere: impl Fn(&Recalled) -> bool) -> Vec<Recalled> {
        let (gone, left): (VecDeque<_>, _) =
            self.outgoing.drain(..).partition(|(item, _)| is_elsewhere(item));
        self.outgoing = left;
        gone.into_iter().map(|(item, _)| item).inspect(|it| self.bytes -= weight(it)).collect()
    }

    /// The items for the batch with this serial. Each is repeated until the shard has applied one that has it.
    pub fn for_settlement(&mut self, serial: u64) -> Vec<Recalled> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        for (item, first_serial) in &mut self.outgoing {
            first_serial.get_or_insert(serial);
            items.push(item.clone());
            bytes += weight(item);
            if bytes >= SETTLEMENT_BYTES {
                break;
            }
        }
        items
    }

    pub fn settled(&mut self, serial: u64) {
        let is_applied = |it: &mut (_, Option<u64>)| it.1.is_some_and(|first| first <= serial);
        while let Some((item, _)) = self.outgoing.pop_front_if(is_applied) {
            self.bytes -= weight(&item);
        }
    }
}

fn weight(Recalled { receipt, .. }: &Recalled) -> usize {
    size_of::<Recalled>() + receipt.key.len() + receipt.item.len()
}
