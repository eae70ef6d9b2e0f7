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
    move_line: Line,
    marker_line: Line,
    has_markers: bool,
}

impl Rebalancer {
    pub fn new(mut dice: Dice) -> Rebalancer {
        Rebalancer {
            gap: dice.millis(&[100, 500, 2000]),
            cancels: dice.pick(&[0.0, 0.0, 0.1]),
            cancels_late: dice.chance(0.25),
            next_at: Duration::ZERO,
            move_line: Line::default(),
            marker_line: Line::default(),
            has_markers: false,
            dice,
        }
    }

    pub fn poll(&mut self, world: &mut World) {
        if !std::mem::replace(&mut self.has_markers, true) {
            let tags = world.plan().plain_tags();
            let asks = tags.map(|tag| Ask::Write(format!("APPEND {tag}marker 0,"))).collect();
            self.marker_line.send(asks, &mut self.dice, world);
        } else if self.dice.chance(0.03) {
            self.marker_line.ask(LIST_MARKERS.into(), &mut self.dice, world);
        }
        let giver = self.dice.pick(&Vec::from_iter(world.file().shards()));
        let Some(replica) = world.freshest(giver) else { return };
        let mut takers = Vec::from_iter(world.takers.iter().copied().filter(|&it| it != giver));
        takers.sort_by_key(|&taker| (taker < giver, taker));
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
            None if is_due && !replica.owned_slots().is_empty() && !takers.is_empty() => {
                let taker = self.dice.pick(&takers);
                let slots = self.pick_slots(replica.owned_slots(), world);
                let pace = self.dice.pick(&[0, 0, 3000, 100_000]);
                format!("WB.MOVE START {giver} {taker} {slots} PACE {pace}")
            }
            None => return,
        };
        self.next_at = world.now() + self.dice.up_to(self.gap);
        self.move_line.ask(command, &mut self.dice, world);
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
}

/// An operator's connection, which now and then goes to another node.
#[derive(Default)]
pub struct Line(Option<ConnectionId>);

impl Line {
    pub fn is_waiting(&self, world: &World) -> bool {
        self.0.is_some_and(|it| world.is_open(it) && world.unanswered(it) > 0)
    }

    pub fn ask(&mut self, command: String, dice: &mut Dice, world: &mut World) {
        self.send(vec![Ask::Setting(command)], dice, world);
    }

    /// Sends nothing while the last command is unanswered.
    fn send(&mut self, asks: Vec<Ask>, dice: &mut Dice, world: &mut World) {
        let open = self.0.filter(|&it| world.is_open(it));
        if open.is_some_and(|it| world.unanswered(it) > 0) {
            return;
        }
        let connection = open.filter(|_| dice.chance(0.8)).unwrap_or_else(|| {
            open.inspect(|&it| world.hang_up(it, false));
            world.connect(dice.below(world.plan().nodes()), Reads::Linearizable, Duration::ZERO)
        });
        self.0 = Some(connection);
        world.send(connection, asks);
    }
}
