//! Tracks which popped items have reached their clients, to tell the shard.
//!
//! The shard keeps a *receipt* for each pop. A *settlement* tells it that all receipts up to some
//! number were delivered, except those that it lists as undecided or in doubt. The shard moves the
//! items in doubt to the unclaimed ledger.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::{Doubt, ReceiptId, Settlement};

/// A reply that is unconfirmed for longer is named singly, so that it holds up no others.
const STRAGGLES_AFTER: Duration = Duration::from_millis(1500);

/// The unconfirmed replies of one `Outcomes`.
struct Open {
    since: Duration,
    /// Whether each reply, by its position, is still unconfirmed.
    is_open: Vec<bool>,
    count: usize,
}

#[derive(Default)]
pub struct Deliveries {
    open: BTreeMap<u64, Open>,
    /// Each with the serial of the first batch that carried it. They are repeated until the shard
    /// has them, since a later settlement that left one out would confirm it.
    doubts: Vec<(Doubt, Option<u64>)>,
    has_news: bool,
    /// The serial of the last settlement with news, until the shard has applied it or a repeat.
    unconfirmed: Option<u64>,
}

impl Deliveries {
    pub fn expect(&mut self, now: Duration, receipt: ReceiptId) {
        let new = || Open { since: now, is_open: Vec::new(), count: 0 };
        let open = self.open.entry(receipt.number).or_insert_with(new);
        open.is_open.resize(receipt.position as usize, false);
        open.is_open.push(true);
        open.count += 1;
    }

    pub fn confirm(&mut self, receipt: ReceiptId) {
        let open = self.open.get_mut(&receipt.number).expect("each receipt is judged once");
        assert!(std::mem::take(&mut open.is_open[receipt.position as usize]));
        open.count -= 1;
        if open.count == 0 {
            self.open.remove(&receipt.number);
        }
        self.has_news = true;
    }

    pub fn doubt(&mut self, receipt: ReceiptId, undelivered: bool) {
        self.confirm(receipt);
        self.doubts.push((Doubt { receipt, undelivered }, None));
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// Whether a settlement is out that the shard may not have applied.
    pub fn is_unconfirmed(&self) -> bool {
        self.unconfirmed.is_some()
    }

    pub fn is_settled(&self) -> bool {
        self.open.is_empty() && !self.has_news && self.unconfirmed.is_none()
    }

    /// What to tell the shard in the batch with this serial.
    pub fn settlement(&mut self, now: Duration, received: u64, serial: u64) -> Settlement {
        let mut settlement = Settlement { through: received, ..Settlement::default() };
        for (&number, open) in &self.open {
            if now < open.since + STRAGGLES_AFTER {
                settlement.through = number - 1;
                break;
            }
            let positions = (0..).zip(&open.is_open).filter(|(_, is_open)| **is_open);
            settlement
                .undecided
                .extend(positions.map(|(position, _)| ReceiptId { number, position }));
        }
        for (doubt, first_serial) in &mut self.doubts {
            first_serial.get_or_insert(serial);
            settlement.doubts.push(*doubt);
        }
        if std::mem::replace(&mut self.has_news, settlement.through < received) {
            self.unconfirmed = Some(serial);
        }
        settlement
    }

    pub fn settled(&mut self, serial: u64) {
        self.doubts.retain(|(_, first_serial)| first_serial.is_none_or(|first| first > serial));
        self.unconfirmed.take_if(|last| *last <= serial);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise a gateway whose commits take longer than its repeats would never be done.
    #[test]
    fn a_settlement_is_confirmed_by_any_copy_of_it_but_not_by_one_with_older_news() {
        let (deliveries, now) = (&mut Deliveries::default(), Duration::ZERO);
        for number in [1, 2] {
            let receipt = ReceiptId { number, position: 0 };
            deliveries.expect(now, receipt);
            deliveries.confirm(receipt);
            deliveries.settlement(now, number, number);
        }
        deliveries.settlement(now, 2, 3);
        deliveries.settled(1);
        assert!(!deliveries.is_settled());
        deliveries.settled(2);
        assert!(deliveries.is_settled());
    }
}
