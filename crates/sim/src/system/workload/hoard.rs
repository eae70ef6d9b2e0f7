//! An application that caches more pages than a shard has room for, and takes locks among them.
//!
//! The patterns of cache keys also name the locks and every queue, which must stay all the same.

use std::time::Duration;

use super::members::{SET, SORTED_SET};
use super::splitters::PART;
use super::streams::STREAM;
use super::{LISTS, Workload};
use crate::dice::Dice;
use crate::system::history::{Ask, ConnectionId, Reads};
use crate::system::{Plan, World};

/// What follows the tag in the names of its keys.
pub const PAGE: &str = "page";
pub const LOCK: &str = "lock";

const PAGES_PER_SLOT: usize = 12;
const UNANSWERED_MAX: usize = 8;

/// What follows the tag in the names of cache keys is one of these, with no further letter behind it.
const NAMED: [&str; 8] = [PAGE, LOCK, PART, LISTS[0], LISTS[1], SET, SORTED_SET, STREAM];

/// Whether the plan makes this a cache key.
pub fn is_named(plan: &Plan, key: &str) -> bool {
    let name = key.split_once('}').map_or("", |(_, name)| name);
    let mut rests = NAMED.iter().filter_map(|it| name.strip_prefix(it));
    !plan.cache.keys.is_empty() && rests.any(|rest| !rest.starts_with(char::is_lowercase))
}

pub fn patterns() -> cluster::Cache {
    let both = |name| [format!("{{*}}{name}"), format!("{{*}}{name}[^a-z]*")];
    cluster::Cache { keys: NAMED.map(both).concat(), databases: None }
}

pub fn add_to(plan: &mut Plan) {
    plan.cache = patterns();
    plan.eviction_mark = [2 << 10, 6 << 10, 16 << 10][plan.nodes() % 3];
}

pub(super) struct Hoard {
    dice: Dice,
    /// Two write, and the others only read, so that their reads wait for no write.
    connections: [Option<ConnectionId>; 4],
}

impl Hoard {
    pub fn new(dice: Dice) -> Hoard {
        Hoard { dice, connections: [None; 4] }
    }

    pub fn act(&mut self, workload: &mut Workload, world: &mut World) {
        if !self.dice.chance(0.4 / f64::from(workload.slowness)) {
            return;
        }
        let index = self.dice.pick(&[0, 1, 2, 2, 2, 3, 3, 3]);
        let connection = &mut self.connections[index];
        if connection.is_none_or(|it| !world.is_open(it) && self.dice.chance(0.05)) {
            let node = self.dice.below(world.plan().nodes());
            *connection = Some(world.connect(node, Reads::Linearizable, Duration::ZERO));
        }
        let has_room = |&it: &_| world.is_open(it) && world.unanswered(it) < UNANSWERED_MAX;
        let Some(connection) = connection.filter(has_room) else { return };
        let ask = if index >= 2 {
            let keys = [PAGE, PAGE, PAGE, PAGE, LOCK].map(|name| self.key(name, workload));
            Ask::Read(format!("MGET {}", keys.join(" ")))
        } else if self.dice.chance(0.1) {
            let (key, life) = (self.key(LOCK, workload), self.dice.pick(&[400, 2000]));
            Ask::Write(format!("SET {key} {} NX PX {life}", workload.next_number()))
        } else {
            let (key, life) = (self.key(PAGE, workload), self.dice.pick(&[900, 3_600_000]));
            let width = self.dice.pick(&[1, 100, 100, 1200]);
            let width = if world.plan().paces_writes() { 1 } else { width };
            Ask::Write(format!("SET {key} {:0width$} PX {life}", workload.next_number()))
        };
        world.send(connection, vec![ask]);
    }

    fn key(&mut self, name: &str, workload: &mut Workload) -> String {
        format!("{}{name}{}", workload.tag(), self.dice.below(PAGES_PER_SLOT))
    }
}
