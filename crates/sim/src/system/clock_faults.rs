//! What goes wrong with the clocks in a seed that has [`Feature::Clocks`].

use std::time::Duration;

use super::features::Feature;
use super::{Crash, World};
use crate::dice::Dice;

const DAY: i64 = 86_400_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Every wall clock steps alike, which must fail nothing in any weather.
    StepWalls,
    /// The rest come only in storms, and those of clocks strike only a minority.
    JumpMonotonic,
    /// Both clocks jump, which looks just like a pause.
    JumpBoth,
    /// The monotonic clock jumps by too little to be noticed.
    Nudge,
    /// So does the wall clock, which then cannot show it either.
    NudgeBoth,
    Suspend,
    Lopsided,
    ColdStart,
}

enum Sequel {
    Start(usize),
    EndLag(usize),
}

pub struct ClockFaults {
    dice: Dice,
    faults: Vec<Fault>,
    /// The sizes of steps to draw from, in milliseconds.
    steps: Vec<i64>,
    /// A minority of the nodes: a region, a shard or a single one.
    unsound: Vec<usize>,
    next_fault: Duration,
    sequels: Vec<(Duration, Sequel)>,
}

impl ClockFaults {
    pub fn new(world: &World, seed: u64, is_stormy: bool) -> ClockFaults {
        use Fault::*;
        let (mut dice, plan) = (Feature::Clocks.dice(seed), world.plan());
        let (victim, reach) = (dice.below(plan.nodes()), dice.below(3));
        let group = |node| [plan.region(node), node / plan.regions, node][reach];
        let mut unsound =
            Vec::from_iter((0..plan.nodes()).filter(|&it| group(it) == group(victim)));
        unsound.truncate((plan.nodes() - 1) / 2);
        let all =
            [StepWalls, JumpMonotonic, JumpBoth, Nudge, NudgeBoth, Suspend, Lopsided, ColdStart];
        let (faults, steps) = match is_stormy {
            // A cold start just after a step of a day would rightly end every `WB.ONCE` record.
            true => (
                (0..dice.pick(&[1, 2, 4])).map(|_| dice.pick(&all)).collect(),
                vec![0, 100, 2000, -2000, 20_000],
            ),
            false => (vec![StepWalls], vec![0, 0, 100, 2000, -2000, DAY, -DAY, 7000 * DAY]),
        };
        let next_fault = world.now() + dice.up_to(Duration::from_secs(1));
        ClockFaults { dice, faults, steps, unsound, next_fault, sequels: Vec::new() }
    }

    pub fn poll(&mut self, world: &mut World) {
        let now = world.now();
        for (_, sequel) in self.sequels.extract_if(.., |(at, _)| *at <= now) {
            match sequel {
                Sequel::Start(node) => world.start(node),
                Sequel::EndLag(node) => world.lag(node, Duration::ZERO),
            }
        }
        if now >= self.next_fault {
            self.next_fault = now + self.dice.up_to(Duration::from_secs(5));
            let fault = self.dice.pick(&self.faults);
            self.strike(fault, world);
        }
    }

    fn strike(&mut self, fault: Fault, world: &mut World) {
        let (now, nodes) = (world.now(), world.plan().nodes());
        let jump = self.dice.millis(&[700, 2000, 10_000, 3_600_000, DAY as u64]);
        let length = self.dice.up_to(Duration::from_secs(4));
        let unsound = self.unsound.iter().copied();
        match fault {
            Fault::StepWalls => world.step_all_walls(self.dice.pick(&self.steps)),
            Fault::JumpMonotonic => unsound.for_each(|node| world.jump_monotonic(node, jump)),
            Fault::JumpBoth => unsound.for_each(|node| world.jump_both(node, jump)),
            Fault::NudgeBoth => unsound.for_each(|node| world.jump_both(node, length / 10)),
            Fault::Nudge => unsound.for_each(|node| world.jump_monotonic(node, length / 10)),
            Fault::Suspend => {
                // Half of the time, one node's wall clock stands still too. Only a witness makes up for that.
                let freezes = length.as_millis().is_multiple_of(2)
                    && world.plan().reads != cluster::ReadProof::Local;
                let frozen = self.unsound.first().filter(|_| freezes);
                frozen.into_iter().for_each(|&node| world.freeze(node, length));
                unsound.for_each(|node| world.suspend(node, length));
            }
            Fault::Lopsided => {
                let node = self.dice.below(nodes);
                world.lag(node, self.dice.millis(&[20, 80, 200]));
                self.sequels.push((now + 2 * length, Sequel::EndLag(node)));
            }
            Fault::ColdStart => {
                let error = self.dice.pick(&[0, 5000, -5000, 20_000, -20_000]);
                unsound.filter(|_| error != 0).for_each(|node| world.skew(node, error));
                for node in 0..nodes {
                    world.crash(node, Crash::PowerLoss);
                    let outage = length / 2 + self.dice.up_to(length / 4);
                    self.sequels.push((now + outage, Sequel::Start(node)));
                }
            }
        }
    }
}
