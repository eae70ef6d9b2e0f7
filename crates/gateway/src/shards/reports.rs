//! What a gateway has to tell one shard's ledger about removals, which it names so that any owner of their slots understands.
//!
//! Reports go in *parcels*, one in each settlement, and several are in flight while that delays no commit. A report may be
//! repeated at will, so a parcel is sent again as soon as the shard has answered a later settlement and not its own.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Recalled, Settlement, Unsent};

const PARCEL_BYTES: usize = 256 << 10;
const PARCELS_MAX: usize = 16;

/// A parcel that takes this much longer than the quickest has waited in a queue, as clients' writes then do too.
const QUEUEING_MAX: Duration = Duration::from_millis(150);

/// One call of [`Reports::withdraw`] looks at so many of the reports that wait.
const ROUTED_MAX: usize = 4096;

pub enum Report {
    /// Only this gateway knows that the item is in doubt.
    Recalled(Recalled),
    Unsent(Unsent),
}

impl Report {
    pub fn slot(&self) -> u16 {
        cluster::slot_of_qualified(match self {
            Report::Recalled(it) => &it.receipt.key,
            Report::Unsent(it) => &it.key,
        })
    }

    pub fn is_recall(&self) -> bool {
        self.recalled().is_some()
    }

    pub fn recalled(&self) -> Option<&Recalled> {
        if let Report::Recalled(it) = self { Some(it) } else { None }
    }

    fn bytes(&self) -> usize {
        match self {
            Report::Recalled(it) => weight(it),
            Report::Unsent(it) => size_of::<Report>() + it.key.len(),
        }
    }
}

pub fn weight(Recalled { receipt, .. }: &Recalled) -> usize {
    size_of::<Recalled>() + receipt.key.len() + receipt.item.len()
}

struct Parcel {
    serial: u64,
    sent: Duration,
    reports: Vec<Report>,
}

#[derive(Default)]
pub struct Reports {
    waiting: VecDeque<Report>,
    in_flight: VecDeque<Parcel>,
    /// How many parcels may be in flight beside the first.
    extra_parcels: usize,
    quickest: Option<Duration>,
    /// The size of all reports, and how many of them are recalls.
    bytes: usize,
    recalls: usize,
}

impl Reports {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = &Report> {
        self.in_flight.iter().flat_map(|it| &it.reports).chain(&self.waiting)
    }

    pub fn has_recalls(&self) -> bool {
        self.recalls > 0
    }

    /// Whether a backlog calls for a settlement before the next regular one.
    pub fn is_pressing(&self) -> bool {
        self.bytes > PARCEL_BYTES && self.may_send()
    }

    fn may_send(&self) -> bool {
        !self.waiting.is_empty() && self.in_flight.len() <= self.extra_parcels
    }

    pub fn push(&mut self, report: Report) {
        self.bytes += report.bytes();
        self.recalls += usize::from(report.is_recall());
        self.waiting.push_back(report);
    }

    /// Takes back reports that this shard may no longer be able to act on.
    pub fn withdraw(&mut self, is_elsewhere: impl Fn(&Report) -> bool) -> Vec<Report> {
        let next = self.waiting.drain(..self.waiting.len().min(ROUTED_MAX));
        let (mut gone, left): (Vec<_>, Vec<_>) = next.partition(&is_elsewhere);
        left.into_iter().rev().for_each(|it| self.waiting.push_front(it));
        self.in_flight.retain_mut(|parcel| {
            gone.extend(parcel.reports.extract_if(.., |it| is_elsewhere(it)));
            !parcel.reports.is_empty()
        });
        self.discount(&gone);
        gone
    }

    /// Adds a parcel, if there is room for one, to the settlement of the batch with this serial.
    pub fn fill(&mut self, now: Duration, serial: u64, settlement: &mut Settlement) {
        if !self.may_send() {
            return;
        }
        let (mut reports, mut bytes) = (Vec::new(), 0);
        while let Some(report) = self.waiting.pop_front_if(|_| bytes < PARCEL_BYTES) {
            match &report {
                Report::Recalled(it) => settlement.recalled.push(it.clone()),
                Report::Unsent(it) => settlement.unsent.push(it.clone()),
            }
            bytes += report.bytes();
            reports.push(report);
        }
        self.in_flight.push_back(Parcel { serial, sent: now, reports });
    }

    pub fn settled(&mut self, now: Duration, serial: u64) {
        while let Some(parcel) = self.in_flight.pop_front_if(|it| it.serial <= serial) {
            if parcel.serial < serial {
                self.extra_parcels /= 2;
                // They go last, so that a report which the shard cannot answer yet holds up no others.
                self.waiting.extend(parcel.reports);
                continue;
            }
            let took = now.saturating_sub(parcel.sent);
            let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
            self.extra_parcels = match took <= quickest + QUEUEING_MAX {
                true => (self.extra_parcels + 1).min(PARCELS_MAX - 1),
                false => self.extra_parcels.saturating_sub(1),
            };
            self.discount(&parcel.reports);
        }
    }

    fn discount(&mut self, reports: &[Report]) {
        self.bytes -= reports.iter().map(Report::bytes).sum::<usize>();
        self.recalls -= reports.iter().filter(|it| it.is_recall()).count();
        // The links may be different by the next backlog.
        if self.is_empty() {
            *self = Reports::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::Receipt;

    use super::*;

    /// Sends 5,000 recalls of 8 kB in rounds, and returns how many parcels each round had. A round's parcel with this
    /// position is answered after `delay`, or never.
    fn rounds(delay: impl Fn(u64) -> Option<u64>) -> Vec<u64> {
        let (mut reports, mut now, mut serial) = (Reports::default(), Duration::ZERO, 0);
        let receipt = Receipt { item: vec![0; 8000].into(), ..Receipt::default() };
        let recall = |name| Recalled { name, receipt: receipt.clone(), ..Recalled::default() };
        (0..5000).for_each(|name| reports.push(Report::Recalled(recall(name))));
        let (mut listed, mut sizes) = (Vec::new(), Vec::new());
        while reports.has_recalls() {
            let (mut sent, began) = (Vec::new(), now);
            while reports.may_send() {
                let mut settlement = Settlement::default();
                serial += 1;
                reports.fill(now, serial, &mut settlement);
                sent.push((serial, settlement));
            }
            sizes.push(sent.len() as u64);
            for (position, (serial, settlement)) in (0..).zip(sent) {
                let Some(millis) = delay(position) else { continue };
                now = began + Duration::from_millis(millis);
                listed.extend(settlement.recalled.iter().map(|it| it.name));
                reports.settled(now, serial);
            }
            serial += 1;
            reports.settled(now, serial);
        }
        listed.sort_unstable();
        assert!(listed.into_iter().eq(0..5000) && reports.is_empty());
        sizes
    }

    #[test]
    fn a_backlog_takes_few_commits() {
        assert!(rounds(|_| Some(200)).len() < 16);
    }

    #[test]
    fn a_narrow_link_is_not_flooded() {
        assert_eq!(rounds(|position| Some(400 + 200 * position)).into_iter().max(), Some(2));
    }

    #[test]
    fn an_answer_to_a_later_parcel_does_not_stand_for_one_that_was_lost() {
        assert!(rounds(|position| (position != 1).then_some(200)).len() > 16);
    }
}
