//! Clients that work as the schedulers of job-queue libraries do. Each removes some items with a script
//! or a transaction, and then pushes them, one at a time, on any connection of its pool. It never repeats
//! a push that has failed. Some pushes reach no node, as on a dead connection, and some come after a long pause.

use std::collections::VecDeque;
use std::time::Duration;

use super::members::SORTED_SET;
use super::{Workload, scripted};
use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Answer, Ask, CallId, ConnectionId, FollowUp, Reads};

/// Of so many pushes, one reaches no node, and one is followed by a pause that outlasts its follow-up.
const VANISHES_EVERY: u64 = 13;
const PAUSES_EVERY: u64 = 47;
const PAUSE: Duration = Duration::from_secs(4);

/// The command that pushes an item. No client takes from that list, and `number` makes it unlike any other.
pub fn push(tag: &str, item: &str, number: u64) -> String {
    format!("RPUSH {tag}sent{number} {item}")
}

pub struct Scheduler {
    dice: Dice,
    /// Its connections, which may be to several nodes.
    pool: Vec<ConnectionId>,
    /// The key that it takes from, and how many items at most.
    source: (String, usize),
    step: Step,
    next_at: Duration,
}

enum Step {
    Idle,
    Filling(CallId),
    Removing(CallId),
    /// The items that it has yet to push, and its last push.
    Pushing(VecDeque<FollowUp>, Option<CallId>),
}

impl Scheduler {
    pub fn new(dice: Dice) -> Scheduler {
        let (pool, source) = Default::default();
        Scheduler { dice, pool, source, step: Step::Idle, next_at: Duration::ZERO }
    }

    /// Any connection of the pool. One that the node has closed is replaced.
    fn connection(&mut self, world: &mut World) -> ConnectionId {
        let place = self.dice.below(self.pool.len());
        if !world.is_open(self.pool[place]) {
            self.pool[place] = world.connect_beside(self.pool[place]);
        }
        self.pool[place]
    }

    fn send(&mut self, asks: Vec<Ask>, world: &mut World) -> CallId {
        let connection = self.connection(world);
        world.send(connection, asks).end - 1
    }

    /// Its process ends, and so gives up the items that it holds.
    fn exit(&mut self, resets: bool, world: &mut World) {
        self.pool.drain(..).for_each(|connection| world.hang_up(connection, resets));
        if let Step::Pushing(items, _) = std::mem::replace(&mut self.step, Step::Idle) {
            world.history.follow_ups.extend(items);
        }
    }
}

impl Workload {
    pub(super) fn schedule(&mut self, scheduler: &mut Scheduler, world: &mut World) {
        if self.is_rude && scheduler.dice.chance(0.0002) {
            return scheduler.exit(true, world);
        }
        let awaited = match scheduler.step {
            Step::Filling(call) | Step::Removing(call) | Step::Pushing(_, Some(call)) => Some(call),
            Step::Idle | Step::Pushing(_, None) => None,
        };
        let awaited = awaited.map(|call| &world.history.calls[call]);
        if awaited.is_some_and(|call| call.answer.is_none() && world.is_open(call.connection))
            || world.now() < scheduler.next_at
        {
            return;
        }
        let mut pause = Duration::ZERO;
        scheduler.step = match std::mem::replace(&mut scheduler.step, Step::Idle) {
            Step::Idle => self.fill(scheduler, world),
            Step::Filling(_) => {
                let removal = self.removal(scheduler);
                Step::Removing(scheduler.send(vec![removal], world))
            }
            Step::Removing(removal) => {
                let call = &world.history.calls[removal];
                let is_protected = world.is_serving(world.history.node_of(call));
                let items = call.success().map(|(_, answer)| removed_items(&call.ask, answer));
                let follow_up = |item: &Answer| FollowUp {
                    removal,
                    item: item.to_string(),
                    push: None,
                    is_protected,
                };
                Step::Pushing(items.into_iter().flatten().map(follow_up).collect(), None)
            }
            Step::Pushing(mut items, _) => match items.pop_front() {
                None => Step::Idle,
                Some(follow_up) => {
                    let is_short = follow_up.item.len() < 16 && !follow_up.item.contains('*');
                    // Most push the same bytes. The others leave nothing to recognise.
                    let keeps = follow_up.removal % 4 > 0 && is_short;
                    let (tag, number) = (self.tag(), self.next_number());
                    let ask = push(&tag, if keeps { &follow_up.item } else { "other" }, number);
                    let connection = scheduler.connection(world);
                    let vanishes = number.is_multiple_of(VANISHES_EVERY);
                    let push =
                        (!vanishes).then(|| world.send(connection, vec![Ask::Write(ask)]).start);
                    if number.is_multiple_of(PAUSES_EVERY) {
                        pause = PAUSE;
                        // A stopping node does not wait for so long.
                        items.iter_mut().for_each(|it| it.is_protected = false);
                    }
                    let is_protected = follow_up.is_protected && !vanishes;
                    let follow_up = FollowUp { is_protected, ..follow_up };
                    world.history.follow_ups.push(FollowUp { push, ..follow_up });
                    Step::Pushing(items, push)
                }
            },
        };
        scheduler.next_at = world.now() + pause + scheduler.dice.millis(&[0, 0, 0, 20, 400]);
        // A process that is killed closes its sockets in good order, nearly always in mid-write.
        let is_writing = matches!(scheduler.step, Step::Pushing(_, Some(_)));
        if self.is_rude && is_writing && scheduler.dice.chance(0.03) {
            scheduler.exit(false, world);
        }
    }

    /// Adds some items to its source, after it has started anew if it must.
    fn fill(&mut self, scheduler: &mut Scheduler, world: &mut World) -> Step {
        if !scheduler.pool.iter().any(|&connection| world.is_open(connection)) {
            let dice = &mut scheduler.dice;
            let (node, hold) = (dice.below(world.plan().nodes()), dice.millis(&[0, 0, 60_000]));
            let first = world.connect(node, Reads::Linearizable, hold);
            scheduler.pool = vec![first];
            let (others, spans_nodes) = (dice.pick(&[0, 0, 2, 2]), dice.chance(0.5));
            for _ in 0..others {
                let node = if spans_nodes { dice.below(world.plan().nodes()) } else { node };
                scheduler.pool.push(world.connect_like(first, node));
            }
            let name = if self.prefers_members() { SORTED_SET } else { "q" };
            scheduler.source = (format!("{}{name}", self.tag()), dice.pick(&[1, 1, 2, 3, 8, 30]));
        }
        let (key, count) = &scheduler.source;
        let add = |_| match (self.next_number(), key.ends_with(SORTED_SET)) {
            (number, true) => Ask::Write(format!("ZADD {key} {} m{number}", number % 7)),
            (number, false) => Ask::Write(format!("RPUSH {key} i{number}")),
        };
        let asks = (0..*count).map(add).collect();
        Step::Filling(scheduler.send(asks, world))
    }

    fn removal(&mut self, scheduler: &mut Scheduler) -> Ask {
        let ((key, count), number) = (&scheduler.source, self.next_number());
        let tag = &key[..key.len() - 1];
        let command = match scheduler.dice.below(6) {
            _ if key.ends_with(SORTED_SET) => scripted::removal("ZMPOP", key, number, *count),
            0 => scripted::transfer(key, &format!("{tag}r"), number),
            3 if *count <= 3 => format!("LMPOP 2 {key} {tag}{number} LEFT COUNT {count}"),
            1 | 2 => {
                let commands = vec![
                    format!("LRANGE {key} 0 {}", count - 1),
                    format!("LTRIM {key} {count} -1"),
                    format!("GET {tag}{number}"),
                ];
                return Ask::Transaction { guard: None, commands };
            }
            _ => scripted::removal("LMPOP", key, number, *count),
        };
        if scheduler.dice.chance(0.1) {
            return Ask::Once(format!("{tag}{number}"), command);
        }
        Ask::Write(command)
    }
}

/// A move returns its item too, but not in a list.
fn removed_items<'a>(ask: &Ask, answer: &'a Answer) -> Vec<&'a Answer> {
    let place = if matches!(ask, Ask::Transaction { .. }) { 0 } else { 1 };
    let items = answer.items().get(place).map_or(&[][..], Answer::items);
    items.iter().map(|item| item.items().first().unwrap_or(item)).collect()
}
