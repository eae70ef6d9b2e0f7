//! Redis Cluster clients. Each stays in one region, divides its pipelines among that region's nodes.
//! Their slot maps are often stale, or ignored.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Workload;
use crate::system::history::{Ask, CallId, ConnectionId};
use crate::system::{World, directory};

#[derive(Default)]
pub struct Router {
    habits: Habits,
    /// When it starts afresh, with other habits.
    restarts_at: Duration,
    next_at: Duration,
    /// The node for each slot that it knows of.
    map: BTreeMap<u16, usize>,
    /// Its connection to each node.
    connections: BTreeMap<usize, ConnectionId>,
    /// The calls whose answers it has not looked at yet.
    pending: Vec<CallId>,
    /// `WB.ONCE` commands that have failed.
    retries: Vec<Ask>,
    /// A `WATCH`, with a `GET` behind it. Nothing else is sent until its transaction is.
    watch: Option<CallId>,
}

#[derive(Clone, Copy, Default)]
struct Habits {
    region: usize,
    hold: Duration,
    /// It does not wait for answers before it sends more.
    streams: bool,
    is_strict: bool,
    /// The share of its pipelines that go whole to a node picked at random.
    astray: f64,
    /// The share of errors after which it corrects its map.
    learning: f64,
}

impl Workload {
    pub(super) fn route(&mut self, router: &mut Router, world: &mut World) {
        let is_over = |id: CallId, world: &World| {
            let call = &world.history.calls[id];
            call.answer.is_some() || !world.is_open(call.connection)
        };
        let over = Vec::from_iter(router.pending.extract_if(.., |&mut id| is_over(id, world)));
        self.take_answers(router, &over, world);
        if let Some(watch) = router.watch.take_if(|&mut watch| is_over(watch + 1, world)) {
            self.end_watch(router, watch, world);
        }
        let is_idle = router.pending.is_empty() && router.watch.is_none();
        let has_room = router.habits.streams && router.pending.len() < 60 && router.watch.is_none();
        if world.now() >= router.restarts_at {
            if is_idle || self.is_rude {
                self.restart(router, world);
            }
        } else if world.now() >= router.next_at && (is_idle || has_room) {
            if is_idle && self.dice.chance(0.1) {
                self.begin_watch(router, world);
            } else {
                self.send_pipeline(router, world);
            }
            let longest = self.dice.millis(&[2, 20, 200, 700]);
            router.next_at = world.now() + self.dice.up_to(longest) * self.slowness;
        }
    }

    fn restart(&mut self, router: &mut Router, world: &mut World) {
        for &connection in router.connections.values() {
            world.hang_up(connection, self.is_rude && self.dice.chance(0.5));
        }
        let habits = Habits {
            region: self.dice.below(world.plan().regions),
            hold: self.dice.millis(&[0, 0, 0, 0, 4000, 60_000]),
            streams: self.dice.chance(0.5),
            is_strict: self.dice.chance(0.1),
            astray: self.dice.pick(&[0.0, 0.2, 1.0]),
            learning: self.dice.pick(&[0.0, 0.3, 1.0]),
        };
        let life = self.dice.millis(&[1000, 3000, 9000, 9000]) * self.slowness.isqrt();
        let retries = std::mem::take(&mut router.retries);
        *router = Router { habits, restarts_at: world.now() + life, retries, ..Router::default() };
        self.ask_for_map(router, world);
    }

    fn take_answers(&mut self, router: &mut Router, over: &[CallId], world: &mut World) {
        let mut has_trouble = false;
        for &id in over {
            let call = &world.history.calls[id];
            has_trouble |= call.success().is_none();
            if let Some(ranges) = directory::ranges_of(call) {
                for slot in self.keys.tags.iter().map(|tag| cluster::slot_of(tag.as_bytes())) {
                    let range = ranges.iter().find(|(slots, _)| slots.contains(&slot));
                    router.map.extend(range.map(|&(_, node)| (slot, node)));
                }
            } else if call.success().is_none() && matches!(call.ask, Ask::Once(..)) {
                router.retries.push(call.ask.clone());
            }
        }
        // A node that is down refuses at once, and this must not become a busy loop.
        if has_trouble && self.dice.chance(router.habits.learning / 2.0) {
            self.ask_for_map(router, world);
        }
    }

    fn ask_for_map(&mut self, router: &mut Router, world: &mut World) {
        let node = self.any_node(router, world);
        self.send_part(router, node, vec![Ask::Setting(directory::CLUSTER_SLOTS.into())], world);
    }

    fn send_pipeline(&mut self, router: &mut Router, world: &mut World) {
        let mut asks = Vec::from_iter(router.retries.drain(..router.retries.len().min(3)));
        for _ in 0..self.dice.pick(&[1, 1, 2, 3, 6, 20]) {
            let pop = self.dice.chance(0.05).then(|| self.blocking_pop());
            asks.push(pop.map_or_else(|| self.anything(), Ask::Write));
        }
        // Not every client knows where `WB.ONCE` has its key.
        if self.dice.chance(0.2) {
            let (tag, node) = (self.tag(), self.any_node(router, world));
            let once = Ask::Once(format!("{tag}{}", self.next_number()), self.append(&tag));
            let behind = Ask::Write(self.append(&tag));
            self.send_part(router, node, vec![once, behind], world);
        }
        let astray = self.dice.chance(router.habits.astray).then(|| self.any_node(router, world));
        let mut parts: BTreeMap<usize, Vec<Ask>> = BTreeMap::new();
        for ask in asks {
            let node = astray.unwrap_or_else(|| self.node_for(router, &ask, world));
            parts.entry(node).or_default().push(ask);
        }
        for (node, mut asks) in parts {
            if router.habits.is_strict && self.dice.chance(0.2) {
                asks.insert(0, Ask::begin_strict_pipeline());
            }
            self.send_part(router, node, asks, world);
        }
    }

    fn begin_watch(&mut self, router: &mut Router, world: &mut World) {
        let key = format!("{}a", self.tag());
        let asks = vec![Ask::Watch(key.clone()), Ask::Read(format!("GET {key}"))];
        let node = if self.dice.chance(router.habits.astray) {
            self.any_node(router, world)
        } else {
            self.node_for(router, &asks[0], world)
        };
        let connection = self.connection_to(router, node, world);
        router.watch = Some(world.send(connection, asks).start);
    }

    fn end_watch(&mut self, router: &mut Router, watch: CallId, world: &mut World) {
        let [watched, read] = [watch, watch + 1].map(|id| &world.history.calls[id]);
        let connection = watched.connection;
        if !world.is_open(connection) {
            return;
        }
        let ask = match (&watched.ask, watched.success().and(read.success())) {
            (Ask::Watch(key), Some(_)) => self.transaction(&key[..key.len() - 1], Some(watch + 1)),
            _ => Ask::Setting("UNWATCH".into()),
        };
        router.pending.extend(world.send(connection, vec![ask]));
    }

    fn send_part(&mut self, router: &mut Router, node: usize, asks: Vec<Ask>, world: &mut World) {
        let connection = self.connection_to(router, node, world);
        router.pending.extend(world.send(connection, asks));
    }

    fn connection_to(&mut self, router: &mut Router, node: usize, world: &mut World) -> usize {
        if let Some(&open) = router.connections.get(&node).filter(|&&it| world.is_open(it)) {
            return open;
        }
        let connection = world.connect_to_cluster(node, router.habits.hold);
        // Cluster clients send `READONLY` for reasons of their own, and it must not make reads stale.
        let settings = [
            self.dice.chance(0.2).then(|| Ask::Setting("READONLY".into())),
            router.habits.is_strict.then(Ask::begin_strict_pipeline),
        ];
        world.send(connection, settings.into_iter().flatten().collect());
        router.connections.insert(node, connection);
        connection
    }

    /// The slots that it knows nothing of all go to one node.
    fn node_for(&self, router: &Router, ask: &Ask, world: &World) -> usize {
        let slot = ask.first_key().map(|key| cluster::slot_of(key.as_bytes()));
        let known = slot.and_then(|slot| router.map.get(&slot).copied());
        known.unwrap_or(world.plan().host(0, router.habits.region))
    }

    fn any_node(&mut self, router: &Router, world: &World) -> usize {
        world.plan().host(self.dice.below(world.plan().shards), router.habits.region)
    }
}
