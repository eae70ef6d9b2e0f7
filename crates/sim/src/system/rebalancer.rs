//! An operator who moves slots back and forth for as long as a run lasts, and sometimes cancels.
//!
//! It also keeps one key in every slot that clients use, and lists those keys all the time.

use std::time::Duration;

use cluster::{Database, SlotSet, slot_of};
use replica::MovePhase;

use super::World;
use super::history::{Ask, ConnectionId, Reads};
use crate::dice::Dice;

pub const LIST_MARKERS: &str = "KEYS *marker";

pub struct Rebalancer {
    dice: Dice,
    /// The longest rest between two commands.
    gap: Duration,
    /// The share of its turns in which it cancels a move, and in which it looks for one to cancel
    /// just as its slots are given.
    cancels: f64,
    cancels_late: bool,
    next_at: Duration,
    /// For commands about moves, and for listing the markers.
    lines: [Option<ConnectionId>; 2],
    has_markers: bool,
}

impl Rebalancer {
    pub fn new(mut dice: Dice) -> Rebalancer {
        Rebalancer {
            gap: dice.millis(&[100, 500, 2000]),
            cancels: dice.pick(&[0.0, 0.0, 0.1]),
            cancels_late: dice.chance(0.25),
            next_at: Duration::ZERO,
            lines: [None; 2],
            has_markers: false,
            dice,
        }
    }

    pub fn poll(&mut self, world: &mut World) {
        if !std::mem::replace(&mut self.has_markers, true) {
            let tags = world.plan().plain_tags();
            self.send(
                1,
                tags.map(|tag| Ask::Write(format!("APPEND {tag}marker 0,"))).collect(),
                world,
            );
        } else if self.dice.chance(0.03) {
            self.send(1, vec![Ask::Setting(LIST_MARKERS.into())], world);
        }
        let giver = self.dice.below(world.plan().shards);
        let replicas = world.replicas().filter(|&(shard, _)| shard == giver);
        let Some((_, replica)) = replicas.max_by_key(|(_, it)| it.order().applied_time()) else {
            return;
        };
        let is_due = world.now() >= self.next_at;
        let command = match replica.departure().filter(|it| !it.has_ended()) {
            Some(departure) => {
                let is_giving = departure.phase() == MovePhase::Given
                    || departure.give_at.is_some_and(|it| it <= replica.order().horizon());
                let cancels = self.cancels_late && is_giving && self.dice.chance(0.05)
                    || is_due && self.dice.chance(self.cancels);
                if !cancels {
                    return;
                }
                format!("WB.MOVE CANCEL {giver}")
            }
            None if is_due && !replica.owned_slots().is_empty() => {
                let shards = world.plan().shards;
                let taker = (giver + 1 + self.dice.below(shards - 1)) % shards;
                let slots = self.pick_slots(replica.owned_slots(), world);
                let pace = self.dice.pick(&[0, 0, 3000, 100_000]);
                format!("WB.MOVE START {giver} {taker} {slots} PACE {pace}")
            }
            None => return,
        };
        self.next_at = world.now() + self.dice.up_to(self.gap);
        self.send(0, vec![Ask::Setting(command)], world);
    }

    /// All that the shard owns, or some of the slots in use with a few of their neighbours. A database
    /// other than 0 moves whole.
    fn pick_slots(&mut self, owned: &SlotSet, world: &World) -> SlotSet {
        let used = world.plan().used_tags().map(|tag| slot_of(tag.as_bytes()));
        let picked = Vec::from_iter(used.filter(|_| self.dice.chance(0.5)));
        let some =
            picked.into_iter().map(|slot| slot - self.dice.pick(&[0, slot.min(300)])..slot + 1);
        let some = SlotSet::from_iter(some).intersection(&Database::ZERO.slots().into());
        let database = world.plan().database;
        let whole = (database.is_undivided() && self.dice.chance(0.5)).then(|| database.slots());
        let some = SlotSet::from_iter(some.ranges().chain(whole)).intersection(owned);
        if some.is_empty() || self.dice.chance(0.1) { owned.clone() } else { some }
    }

    /// Sends nothing while the line's last command is unanswered.
    fn send(&mut self, line: usize, asks: Vec<Ask>, world: &mut World) {
        let open = self.lines[line].filter(|&it| world.is_open(it));
        if open.is_some_and(|it| world.unanswered(it) > 0) {
            return;
        }
        let connection = open.filter(|_| self.dice.chance(0.8)).unwrap_or_else(|| {
            open.inspect(|&it| world.hang_up(it, false));
            let node = self.dice.below(world.plan().nodes());
            world.connect(node, Reads::Linearizable, Duration::ZERO)
        });
        self.lines[line] = Some(connection);
        world.send(connection, asks);
    }
}
