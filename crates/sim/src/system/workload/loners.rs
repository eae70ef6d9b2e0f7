//! Clients that each send one unusual request at a time.

use std::time::Duration;

use super::{LISTS, Workload, scripted};
use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Ask, ConnectionId, Reads};

/// Makes a loner's next request, and gives the pauses in milliseconds that may follow it.
type Habit = fn(&mut Workload, &mut Dice) -> (Ask, &'static [u64]);

pub(super) struct Loner {
    habit: Habit,
    dice: Dice,
    connection: Option<ConnectionId>,
    next_at: Duration,
}

impl Loner {
    pub fn new(habit: Habit, dice: Dice) -> Loner {
        Loner { habit, dice, connection: None, next_at: Duration::ZERO }
    }

    pub fn act(&mut self, workload: &mut Workload, world: &mut World) {
        let open = self.connection.filter(|&it| world.is_open(it));
        if world.now() < self.next_at || open.is_some_and(|it| world.unanswered(it) > 0) {
            return;
        }
        let dice = &mut self.dice;
        let connection = open.unwrap_or_else(|| {
            world.connect(dice.below(world.plan().nodes()), Reads::Linearizable, Duration::ZERO)
        });
        let (ask, pauses) = (self.habit)(workload, dice);
        world.send(connection, vec![ask]);
        self.connection = Some(connection);
        self.next_at = world.now() + dice.millis(pauses) * workload.slowness;
    }
}

/// Takes an item off a queue, and then meets a refusal that Redis would not make. That may change nothing.
pub(super) fn get_refused(workload: &mut Workload, dice: &mut Dice) -> (Ask, &'static [u64]) {
    let tag = workload.keys.tags[dice.below(workload.keys.tags.len())].clone();
    let (key, number) = (format!("{tag}{}", dice.pick(&LISTS)), workload.next_number());
    let script = scripted::doomed(&key, number);
    let ask = match dice.below(3) {
        0 => Ask::Write(script),
        1 => Ask::Once(format!("{tag}{number}"), script),
        _ => {
            let commands = vec![format!("LTRIM {key} 1 -1"), script];
            Ask::Transaction { guard: None, commands }
        }
    };
    (ask, &[20, 200])
}

/// Moves an item or reads a list, in a script that needs more than the usual limit on work. A few never end.
pub(super) fn run_long(workload: &mut Workload, dice: &mut Dice) -> (Ask, &'static [u64]) {
    let tag = &workload.keys.tags[dice.below(workload.keys.tags.len())];
    let (source, target) = (format!("{tag}q"), format!("{tag}r"));
    let ask = match dice.below(8) {
        0 => Ask::Write(scripted::endless(&source, workload.next_number())),
        1..5 => Ask::Write(scripted::long_transfer(&source, &target, workload.next_number())),
        _ => Ask::Read(scripted::long_listing(&source)),
    };
    (ask, &[600, 1200])
}

pub(super) fn take_tour(workload: &mut Workload, dice: &mut Dice) -> (Ask, &'static [u64]) {
    let tag = workload.keys.tags[dice.below(workload.keys.tags.len())].clone();
    (Ask::Write(scripted::tour(&tag, workload.next_number())), &[20, 200])
}
