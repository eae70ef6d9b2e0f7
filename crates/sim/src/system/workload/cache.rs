//! A cache with many short TTLs. Its application's threads share connections, and wait for none of each other's replies.
//!
//! Some key ends every few milliseconds in every shard. So anything that waits for an expiry shows here, as a
//! connection that falls behind.

use std::time::Duration;

use super::Workload;
use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Ask, ConnectionId, Reads};

/// It is busy for a part of each period, so that its calls do not crowd out the others.
const PERIOD: Duration = Duration::from_millis(4000);
const BUSY: Duration = Duration::from_millis(2500);
const UNANSWERED_MAX: usize = 300;

const ENTRIES_PER_SLOT: usize = 16;
const COUNTERS_PER_SLOT: usize = 3;
const FIELDS_PER_SLOT: usize = 3;
const LIVES: &[u64] = &[5, 30, 100, 200, 400, 1000];

/// The judge tells writes apart by their words. So no counter is given the same life twice, and the counters get new
/// names once this many lives have been used.
const COUNTER_LIVES: u64 = 401;

pub(super) struct Cache {
    dice: Dice,
    connections: [Option<ConnectionId>; 2],
    counted: u64,
}

impl Cache {
    pub fn new(dice: Dice) -> Cache {
        Cache { dice, connections: [None; 2], counted: 0 }
    }

    fn field(&mut self, tag: &str) -> String {
        format!("{tag}field{}", self.dice.below(FIELDS_PER_SLOT))
    }

    /// One of its connections, if that has room. They last until a node closes them, so they live through faults.
    fn pick_connection(&mut self, world: &mut World) -> Option<ConnectionId> {
        let connection = &mut self.connections[self.dice.below(2)];
        if connection.is_none_or(|it| !world.is_open(it) && self.dice.chance(0.05)) {
            let node = self.dice.below(world.plan().nodes());
            *connection = Some(world.connect(node, Reads::Linearizable, Duration::ZERO));
        }
        connection.filter(|&it| world.is_open(it) && world.unanswered(it) < UNANSWERED_MAX)
    }
}

impl Workload {
    pub(super) fn use_cache(&mut self, cache: &mut Cache, world: &mut World) {
        let phase = world.now().as_millis() % (PERIOD * self.slowness).as_millis();
        if phase < BUSY.as_millis()
            && cache.dice.chance(0.5)
            && let Some(connection) = cache.pick_connection(world)
        {
            let asks = self.cache_request(cache);
            world.send(connection, asks);
        }
    }

    /// What one thread sends at once.
    fn cache_request(&mut self, cache: &mut Cache) -> Vec<Ask> {
        match cache.dice.below(24) {
            0..=7 => vec![Ask::Read(format!("GET {}", self.entry(cache)))],
            8..=10 => {
                let keys = [(); 4].map(|()| self.entry(cache));
                vec![Ask::Read(format!("MGET {}", keys.join(" ")))]
            }
            11..=16 => vec![self.set_entry(cache)],
            17 | 18 => self.count_request(cache).into(),
            20 | 21 => {
                let (tag, life) = (self.tag(), cache.dice.pick(LIVES));
                let (field, value) = (cache.field(&tag), self.next_number());
                vec![Ask::Write(format!("HSETEX {tag}fields FIELDS 1 {field} {value} PX {life}"))]
            }
            22 | 23 => {
                let tag = self.tag();
                vec![Ask::Read(format!(
                    "HMGET {tag}fields {} {}",
                    cache.field(&tag),
                    cache.field(&tag)
                ))]
            }
            // A producer saves a job's data, and pushes the job in what may be another shard.
            _ => {
                let tag = self.tag();
                vec![self.set_entry(cache), Ask::Write(self.push(&tag))]
            }
        }
    }

    fn entry(&mut self, cache: &mut Cache) -> String {
        format!("{}c{}", self.tag(), cache.dice.below(ENTRIES_PER_SLOT))
    }

    fn set_entry(&mut self, cache: &mut Cache) -> Ask {
        let life = cache.dice.pick(LIVES);
        Ask::Write(format!("SET {} {} PX {life}", self.entry(cache), self.next_number()))
    }

    /// A rate limiter counts a request, and renews the counter's life.
    fn count_request(&mut self, cache: &mut Cache) -> [Ask; 2] {
        cache.counted += 1;
        let (name, life) = (cache.counted / COUNTER_LIVES, 1 + cache.counted * 97 % COUNTER_LIVES);
        let key = format!("{}n{name}.{}", self.tag(), cache.dice.below(COUNTERS_PER_SLOT));
        [format!("INCRBY {key} {}", self.next_number()), format!("PEXPIRE {key} {life}")]
            .map(Ask::Write)
    }
}
