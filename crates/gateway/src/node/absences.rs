//! Which homes the lists of masters have lacked, so that a subscriber at a marker can be sent their notifications.
//!
//! A client that follows such a list drops the home and subscribes at the marker, and may keep it so for good.

use cluster::ShardId;

use crate::shards::Shards;

/// Numbers the stretches of time in which some home was missing.
pub type Spell = u32;

#[derive(Default)]
pub struct Absences {
    latest: Spell,
    is_lasting: bool,
    /// For each shard, the last spell in which its home was missing.
    missed_in: Vec<Spell>,
}

impl Absences {
    pub fn review(&mut self, shards: &Shards) {
        let health = || shards.iter().map(|it| it.home().health());
        let (worst, best) = (health().min(), health().max());
        self.latest += Spell::from(worst < best && !self.is_lasting);
        self.is_lasting = worst < best;
        self.missed_in.resize(health().count(), 0);
        for (spell, _) in self.missed_in.iter_mut().zip(health()).filter(|it| Some(it.1) < best) {
            *spell = self.latest;
        }
    }

    pub fn latest(&self) -> Spell {
        self.latest
    }

    pub fn was_missing(&self, shard: ShardId, since: Spell) -> bool {
        self.missed_in.get(shard.0).is_some_and(|&it| it >= since)
    }
}
