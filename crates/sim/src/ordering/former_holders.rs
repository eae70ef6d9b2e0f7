//! Machines that were replaced while they were only cut off.
//!
//! The adversary's own cuts part lanes, so a replaced machine soon hears of its successor. These seeds
//! also part machines: a former holder and its successor are on opposite sides, each with some of the
//! peers. Meanwhile other disks are lost, and former holders are installed afresh with their old settings.

use std::collections::BTreeSet;

use super::world::World;
use crate::dice::Dice;

pub(super) struct FormerHolders {
    dice: Dice,
    reinstalls: bool,
    is_mild: bool,
    /// A lane that stays with the former holders from scene to scene. Otherwise each scene draws its sides.
    ally: Option<usize>,
}

impl FormerHolders {
    /// It has dice of its own, so that a seed without it keeps its other draws.
    pub fn draw(seed: u64, lanes: usize, is_wanted: Option<bool>) -> Option<FormerHolders> {
        let mut dice = Dice::named(seed, "former holders");
        let is_drawn = dice.chance(0.2);
        let (reinstalls, is_mild) = (dice.chance(0.7), dice.chance(0.5));
        let ally = dice.chance(0.5).then(|| dice.below(lanes));
        is_wanted.unwrap_or(is_drawn).then_some(FormerHolders { dice, reinstalls, is_mild, ally })
    }

    /// Whether other faults should be rare and scenes long, so that starts finish on both sides.
    pub fn is_mild(&self) -> bool {
        self.is_mild
    }

    /// Draws the sides for a scene. Returns whether the division should be its only cut.
    pub fn divide(&mut self, world: &mut World) -> bool {
        let is_divided = self.dice.chance(0.85);
        let lanes = if self.dice.chance(0.3) { 0 } else { self.dice.bits() };
        for index in 0..world.machines.len() {
            let machine = &mut world.machines[index];
            let is_far = match self.ally {
                None => (lanes >> machine.lane & 1 == 1) != machine.replaced,
                // A machine that has lost its disk is the one that could complete their majority.
                Some(_) if machine.rebuilding && machine.generation == 0 => self.dice.chance(0.7),
                Some(ally) => machine.replaced || machine.lane == ally,
            };
            machine.side = is_divided && is_far;
            if machine.side {
                world.note(index, || "is on the far side".into());
            }
        }
        self.dice.chance(0.6)
    }

    /// Perhaps empties the disk of a former holder that has crashed. In a shard of two, any other
    /// former holder would be all the peers that it has, so nothing could stop it.
    pub fn reinstall(&mut self, world: &mut World, index: usize) {
        let lane = world.machines[index].lane;
        let is_succeeded =
            world.machines.iter().any(|it| it.lane == lane && !it.replaced && !it.rebuilding);
        if self.reinstalls && is_succeeded && world.config.replicas > 2 && self.dice.chance(0.5) {
            world.wipe(index);
        }
    }

    /// Whether a reinstalled machine could hear a majority made of other former holders and one old disk.
    /// No replica can tell that from a power cut in which one disk was lost, so no seed may draw it.
    pub fn old_disk_could_clone_shard(&self, world: &World) -> bool {
        let former = world.machines.iter().filter(|it| it.replaced);
        let lanes = BTreeSet::from_iter(former.map(|it| it.lane));
        self.reinstalls && lanes.len() >= world.copies_promised()
    }
}
