//! Some shard is out for long, while the others move slots, restart, are restored, and get any disks that they have ever had.
//!
//! That takes more shards than a seed's own cluster has, so this has a cluster of its own. A shard that is out may
//! only be cut off, and go on serving.

use std::time::Duration;

use cluster::SlotSet;

use super::{Restorer, SECOND};
use crate::dice::Dice;
use crate::system::rollback::{Disks, Saved};
use crate::system::{Plan, Verdict, World};

#[derive(Clone, Copy, Debug)]
enum Deed {
    Restart,
    /// The copy may be from before or after any other that the shard has had since.
    SwapDisks,
    /// `restore --shard`, beside the shards in reach.
    Restore,
    /// Every shard gets its copy of one earlier moment.
    PutAllBack,
}

struct Outages<'a> {
    restorer: Restorer<'a>,
    out: Vec<usize>,
    /// The shards that have been stopped since all last served, and the slots that each had a share in.
    stopped: Vec<(usize, SlotSet)>,
    /// For each moment and each shard, its disks, and the slots that it had a share in.
    copies: Vec<Vec<(Disks, SlotSet)>>,
    backup: Option<Saved>,
}

/// Returns how often a shard began to serve while another was out. `alter` may change the plan, say to break a rule.
pub fn play(mut dice: Dice, is_traced: bool, alter: impl FnOnce(&mut Plan)) -> Verdict<u64> {
    let (shards, regions) = (dice.pick(&[3, 4, 4, 4, 5, 5]), dice.pick(&[1, 1, 1, 3]));
    let mut plan = Plan { moves_slots: true, distance: 0.3, ..Plan::new(shards, regions) };
    alter(&mut plan);
    let mut world = World::new(plan, dice.bits());
    if is_traced {
        world.trace();
    }
    world.wait_until_whole()?;
    world.run_for(SECOND)?;
    let backup = world.save(&Vec::from_iter(0..shards))?;
    let restorer = Restorer::new(&mut world, dice);
    let mut outages =
        Outages { restorer, out: Vec::new(), stopped: Vec::new(), copies: Vec::new(), backup };
    let starts = (0..3).map(|_| outages.step().map(u64::from)).sum::<Verdict<u64>>()?;
    let mut restorer = outages.restorer;
    restorer.world.heal();
    restorer.world.wait_until_whole()?;
    restorer.world.check_services()?;
    restorer.mend()?;
    restorer.judge().map(|()| starts)
}

impl Outages<'_> {
    fn step(&mut self) -> Verdict<bool> {
        use Deed::*;
        self.restorer.world.heal();
        self.restorer.world.wait_until_whole()?;
        self.stopped.clear();
        self.restorer.world.run_for(self.restorer.dice.millis(&[0, 500, 500, 500]))?;
        self.change_outage();
        self.restorer.work()?;
        let Restorer { world, .. } = &self.restorer;
        let copy = |shard| (world.copy_shard(shard), self.restorer.slots_of(&[shard]));
        self.copies.push(world.file().shards().map(copy).collect());
        self.restorer.work_for(4 * SECOND)?;
        if self.restorer.dice.chance(0.7) {
            self.restorer.end_moves()?;
        }
        if self.restorer.dice.chance(0.6) {
            self.change_outage();
        }
        let all = Vec::from_iter(self.restorer.world.file().shards());
        let mut others = Vec::from_iter(all.iter().copied().filter(|it| !self.out.contains(it)));
        let dice = &mut self.restorer.dice;
        let (shard, moment) =
            (others.remove(dice.below(others.len())), dice.below(self.copies.len()));
        let deed = dice.pick(&[Restart, SwapDisks, SwapDisks, SwapDisks, Restore, PutAllBack]);
        let with_another = dice.chance(0.3).then(|| dice.pick(&all)).filter(|&it| it != shard);
        self.restorer.world.net.trace(|| format!("next comes {deed:?}, for shard {shard}"));
        match deed {
            Restart => self.restorer.world.stop_shard(shard),
            SwapDisks => {
                self.put_back(&Vec::from_iter(with_another.into_iter().chain([shard])), moment)
            }
            PutAllBack => self.put_back(&all, moment),
            Restore => self.restore(shard, &others)?,
        }
        let world = &mut *self.restorer.world;
        world.start_shard(shard);
        let serves = |it: &World| it.freshest(shard).is_some_and(|it| it.is_serving());
        let has_started = world.run_until(6 * SECOND, serves)?;
        world.run_for(Duration::from_millis(300))?;
        world.check_services()?;
        Ok(has_started && !self.out.is_empty())
    }

    fn change_outage(&mut self) {
        let Restorer { world, dice, .. } = &mut self.restorer;
        let all = Vec::from_iter(world.file().shards());
        world.heal();
        self.out = (0..dice.pick(&[0, 1, 1, 1, 2, 2])).map(|_| dice.pick(&all)).collect();
        world.takers = all.iter().copied().filter(|it| !self.out.contains(it)).collect();
        for &shard in &self.out {
            world.net.trace(|| format!("FAULT shard {shard} is out"));
            let hosts = world.file().hosts(shard).to_vec();
            for outside in (0..world.plan().nodes()).filter(|it| !hosts.contains(it)) {
                for &inside in &hosts {
                    world.cut(inside, outside);
                    world.cut(outside, inside);
                }
            }
        }
        for &shard in &self.out {
            if self.restorer.dice.chance(0.3) {
                self.stopped.push((shard, self.restorer.slots_of(&[shard])));
                self.restorer.world.stop_shard(shard);
            }
        }
    }

    fn put_back(&mut self, shards: &[usize], moment: usize) {
        self.restorer.stop(shards);
        for (_, slots) in self.stopped.iter().filter(|(shard, _)| shards.contains(shard)) {
            self.restorer.give_up(slots);
        }
        for &shard in shards {
            let (disks, slots) = &self.copies[moment][shard];
            self.restorer.give_up(slots);
            self.restorer.world.put_in(disks.copy());
        }
        shards.iter().for_each(|&shard| self.restorer.world.start_shard(shard));
    }

    fn restore(&mut self, shard: usize, others: &[usize]) -> Verdict {
        self.restorer.stop(&[shard]);
        let world = &mut *self.restorer.world;
        if let Some((backup, running)) = self.backup.as_ref().zip(world.save(others)?) {
            let disks = world.restored(shard, backup, Some((&[shard], &running)));
            world.put_in(disks);
        }
        Ok(())
    }
}
