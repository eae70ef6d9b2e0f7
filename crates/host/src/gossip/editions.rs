//! The latest news that a node has of whether each other node is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;

const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

/// One version of the news of a node. Tags 6 and 7 are retired.
#[derive(Clone, Message)]
pub struct Edition {
    #[prost(uint32, tag = "1")]
    pub node: u32,
    /// Names one run of that node.
    #[prost(fixed64, tag = "2")]
    pub life: u64,
    #[prost(uint64, tag = "3")]
    pub serial: u64,
    /// This outranks the same serial without it.
    #[prost(bool, tag = "4")]
    pub is_lost: bool,
    /// In milliseconds, when the packet left. So no node's clock has to be right.
    #[prost(uint32, tag = "5")]
    pub age: u32,
}

impl Edition {
    /// Of two editions of one life, the greater is the later.
    pub fn version(&self) -> (u64, bool) {
        (self.serial, self.is_lost)
    }

    fn fingerprint(&self) -> u64 {
        let word = self.life ^ (self.serial << 1 | u64::from(self.is_lost)).wrapping_mul(MIXER);
        (word ^ word >> 32).wrapping_mul(MIXER).rotate_left(32).wrapping_mul(MIXER)
    }
}

pub struct Known {
    pub edition: Edition,
    /// When [`Edition::age`] was right.
    dated: Duration,
}

impl Known {
    pub fn age(&self, now: Duration) -> Duration {
        Duration::from_millis(self.edition.age.into()) + now.saturating_sub(self.dated)
    }

    /// The edition, as it is to be sent now.
    pub fn aged(&self, now: Duration) -> Edition {
        let age = self.age(now).as_millis().try_into().unwrap_or(u32::MAX);
        Edition { age, ..self.edition.clone() }
    }
}

#[derive(Default)]
pub struct Editions {
    by_life: BTreeMap<u64, Known>,
    summary: u64,
}

impl Editions {
    /// Two nodes have the same summary if they know the same editions, and otherwise all but never.
    pub fn summary(&self) -> u64 {
        self.summary
    }

    pub fn get(&self, life: u64) -> Option<&Known> {
        self.by_life.get(&life)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Known> {
        self.by_life.values()
    }

    /// Replaces any other edition of that life.
    pub fn insert(&mut self, now: Duration, edition: Edition) {
        self.summary ^= edition.fingerprint();
        let former = self.by_life.insert(edition.life, Known { edition, dated: now });
        self.summary ^= former.map_or(0, |it| it.edition.fingerprint());
    }

    pub fn mark_lost(&mut self, now: Duration, life: u64) {
        if let Some(Known { edition, .. }) = self.get(life).filter(|it| !it.edition.is_lost) {
            self.insert(now, Edition { is_lost: true, age: 0, ..edition.clone() });
        }
    }

    /// Forgets the nodes that have been lost for this long.
    pub fn forget_losses(&mut self, now: Duration, after: Duration) {
        let is_over = |_: &u64, it: &mut Known| it.edition.is_lost && it.age(now) >= after;
        for (_, known) in self.by_life.extract_if(.., is_over) {
            self.summary ^= known.edition.fingerprint();
        }
    }
}
