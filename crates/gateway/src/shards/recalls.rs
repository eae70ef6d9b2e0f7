//! Copies of delivered items that their clients may not have read.
//!
//! A reply is confirmed once its client's host has it, and the shard then forgets its items. A worker can still
//! hang, and die much later with that reply unread. To keep its receipt open instead would put every running job
//! in doubt when a node dies, and hold up moves. So the gateway keeps a copy until the connection's next command,
//! and *recalls* it to the ledger if the connection breaks first. Only if it can keep none does the receipt stay open.
//!
//! A shard lists each removal once however often it is told, so a recall is simply repeated until its owner has it.

use std::collections::{BTreeMap, VecDeque};

use wire::{Recalled, ReceiptId};

/// A settlement carries about this much of recalled items.
const SETTLEMENT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Recalls {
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

    pub fn keep(&mut self, receipt: ReceiptId, items: Vec<Recalled>) {
        self.bytes += items.iter().map(weight).sum::<usize>();
        self.copies.insert(receipt, items);
    }

    /// Removes and returns the copies of one reply's items, if there are any.
    pub fn release(&mut self, receipt: ReceiptId) -> Vec<Recalled> {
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
