//! What goes wrong with the packets in a stormy seed that has [`Feature::Packets`].

use std::time::Duration;

use super::World;
use super::features::Feature;
use crate::dice::Dice;
use crate::route::Conditions;

#[derive(Clone, Copy)]
enum Fault {
    Loss,
    Bursts,
    Reordering,
    Doubling,
    Corruption,
    Blocked,
    /// To a size that QUIC can live with, or to one that it cannot.
    SmallPackets,
    Mended,
}

/// The paths that a fault strikes.
#[derive(Clone, Copy)]
enum Reach {
    All,
    Node,
    FromNode,
    OnePath,
}

pub struct PacketFaults {
    dice: Dice,
    faults: Vec<Fault>,
    gap: Duration,
    next_fault: Duration,
}

impl PacketFaults {
    pub fn new(seed: u64) -> PacketFaults {
        use Fault::*;
        let mut dice = Feature::Packets.dice(seed);
        let all = [Loss, Loss, Bursts, Reordering, Doubling, Corruption, Blocked, SmallPackets];
        let mut faults = Vec::from_iter((0..dice.pick(&[1, 2, 4, 8])).map(|_| dice.pick(&all)));
        faults.push(Mended);
        let gap = dice.millis(&[500, 2000, 6000]);
        PacketFaults { dice, faults, gap, next_fault: Duration::ZERO }
    }

    pub fn poll(&mut self, world: &mut World) {
        if world.now() < self.next_fault {
            return;
        }
        let dice = &mut self.dice;
        self.next_fault = world.now() + dice.up_to(self.gap);
        let (fault, nodes) = (dice.pick(&self.faults), world.plan().nodes());
        let reach =
            dice.pick(&[Reach::All, Reach::All, Reach::Node, Reach::FromNode, Reach::OnePath]);
        let (node, other) = (dice.below(nodes), dice.below(nodes));
        let is_struck = |from, to| match reach {
            Reach::All => true,
            Reach::Node => from == node || to == node,
            Reach::FromNode => from == node,
            Reach::OnePath => (from, to) == (node, other),
        };
        let share = dice.pick(&[0.001, 0.01, 0.01, 0.05, 0.3]);
        let (burst, payload_max) = (dice.millis(&[10, 10, 30, 100]), dice.pick(&[1300, 1200, 500]));
        world.impair_packets(is_struck, |it| match fault {
            Fault::Loss => it.loss = share,
            Fault::Bursts => it.burst = burst,
            Fault::Reordering => it.reordered = share,
            Fault::Doubling => it.doubled = share,
            Fault::Corruption => it.corrupted = share,
            Fault::Blocked => it.payload_max = Some(0),
            Fault::SmallPackets => it.payload_max = Some(payload_max),
            Fault::Mended => *it = Conditions::default(),
        });
    }
}
