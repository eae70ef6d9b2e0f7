//! A client whose every request takes an item off a queue, and then meets a refusal that Redis would not
//! make. None of them may change anything.

use std::time::Duration;

use super::{LISTS, Workload, scripted};
use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Ask, ConnectionId, Reads};

pub(super) struct Doomed {
    dice: Dice,
    connection: Option<ConnectionId>,
    next_at: Duration,
}

impl Doomed {
    pub fn new(dice: Dice) -> Doomed {
        Doomed { dice, connection: None, next_at: Duration::ZERO }
    }
}

impl Workload {
    pub(super) fn get_refused(&mut self, doomed: &mut Doomed, world: &mut World) {
        let open = doomed.connection.filter(|&it| world.is_open(it));
        if world.now() < doomed.next_at || open.is_some_and(|it| world.unanswered(it) > 0) {
            return;
        }
        let dice = &mut doomed.dice;
        let connection = open.unwrap_or_else(|| {
            world.connect(dice.below(world.plan().nodes()), Reads::Linearizable, Duration::ZERO)
        });
        let tag = self.keys.tags[dice.below(self.keys.tags.len())].clone();
        let (key, number) = (format!("{tag}{}", dice.pick(&LISTS)), self.next_number());
        let script = scripted::doomed(&key, number);
        let ask = match dice.below(3) {
            0 => Ask::Write(script),
            1 => Ask::Once(format!("{tag}{number}"), script),
            _ => {
                let commands = vec![format!("LTRIM {key} 1 -1"), script];
                Ask::Transaction { guard: None, commands }
            }
        };
        world.send(connection, vec![ask]);
        doomed.connection = Some(connection);
        doomed.next_at = world.now() + dice.millis(&[20, 200]) * self.slowness;
    }
}
