//! Applications that use a cluster in every way that it allows.
//!
//! Each slot has two strings that are only appended to, two lists of numbered items, and keys that
//! are set once and expire. A value therefore says exactly which writes its reader saw. In some runs
//! keys are also deleted, flushed and given other expiries, so that their absence recurs.

pub mod bookers;
pub mod broadcast;
mod cache;
mod consumers;
pub mod crossers;
pub mod hoard;
pub mod large;
pub mod leasers;
mod line;
mod loners;
pub mod members;
mod routers;
pub mod schedulers;
pub mod scripted;
pub mod sessions;
pub mod splitters;
mod streamers;
pub mod streams;
pub mod trackers;

use std::collections::BTreeMap;
use std::time::Duration;

use self::cache::Cache;
use self::consumers::Consumer;
use self::crossers::Crosser;
use self::large::LargeValues;
use self::loners::Loner;
use self::routers::Router;
use self::schedulers::Scheduler;
use self::streamers::Streamer;
use super::history::{Ask, CallId, ConnectionId, Reads};
use super::{Feature, World};
use crate::dice::Dice;

pub const SLOTS_PER_SHARD: usize = 2;
pub const STRINGS: [&str; 2] = ["a", "b"];
pub const LISTS: [&str; 2] = ["q", "r"];

#[derive(Clone, Copy, Debug)]
enum Role {
    /// Deep pipelines of everything.
    Mixer,
    Reader,
    Worker,
    Producer,
    /// `WATCH`, read, write.
    Watcher,
    /// Empties the ledger.
    Janitor,
}

struct Line {
    connection: ConnectionId,
    role: Role,
    next_at: Duration,
    /// It does not wait for answers before it sends more.
    streams: bool,
    is_strict: bool,
    last_call: Option<CallId>,
}

struct App {
    lines: Vec<Line>,
    moves_at: Duration,
    /// Its `WB.ONCE` calls that have not been seen to succeed.
    onces: Vec<CallId>,
}

/// A client that sends one command at a time, each to a node that it picks anew in any region.
#[derive(Default)]
struct Hopper {
    /// Its connection to each node.
    connections: BTreeMap<usize, ConnectionId>,
    last_call: Option<CallId>,
    /// The node that it is on its way to, and when it gets there.
    next: Option<(usize, Duration)>,
}

/// The keys that some clients share.
#[derive(Default)]
struct Keys {
    tags: Vec<String>,
    /// A command may name keys of several slots.
    has_one_shard: bool,
    expiring: Vec<String>,
}

pub struct Workload {
    dice: Dice,
    apps: Vec<App>,
    hoppers: Vec<Hopper>,
    routers: Vec<Router>,
    schedulers: Vec<Scheduler>,
    streamers: Vec<Streamer>,
    loners: Vec<Loner>,
    cache: Option<Cache>,
    hoard: Option<hoard::Hoard>,
    consumers: Vec<Consumer>,
    crossers: Vec<Crosser>,
    /// Those of the client whose turn it is.
    keys: Keys,
    /// Those of the other kind of client, if plain and cluster clients are in different databases.
    other_keys: Option<Keys>,
    /// Clients hang up in the middle of their calls.
    is_rude: bool,
    /// The share of a pipeline's commands that delete a key or change its expiry.
    pub deletes: f64,
    /// The share of pipelines with a `FLUSHALL`.
    pub flushes: f64,
    flushes_sent: usize,
    /// Stretches the pauses between calls.
    slowness: u32,
    has_sets: bool,
    stream_ids: Option<streams::Ids>,
    large_values: Option<LargeValues>,
    largest_value: usize,
    number: u64,
}

impl Workload {
    pub fn new(world: &World, is_rude: bool, slowness: u32, mut dice: Dice) -> Workload {
        let (plan, slots) = (world.plan(), dice.pick(&[1, SLOTS_PER_SHARD]));
        let tags = (0..plan.shards).flat_map(|shard| plan.tags(shard).take(slots)).collect();
        let app = |_| App { lines: Vec::new(), moves_at: world.now(), onces: vec![] };
        let apps = (0..dice.pick(&[2, 4, 8])).map(app).collect();
        // Large values split batches and fill windows.
        let is_padded =
            is_rude && dice.chance(0.03) && !plan.features.contains(Feature::LargeValues);
        // No write can have many more fragments than this with the sizes that ship.
        let padding_max = (300 << 10).min(512 * plan.upload_sizes.fragment_bytes);
        let largest_value = if is_padded { padding_max } else { 1 };
        let hoppers = (0..dice.pick(&[1, 2, 4])).map(|_| Hopper::default()).collect();
        let has_one_shard = plan.all_shards() == 1 || plan.database.is_undivided();
        let apart = Keys { tags: plan.tags_apart().collect(), ..Keys::default() };
        let has = |feature| plan.features.contains(feature);
        let schedulers = match has(Feature::Schedulers) {
            true => (0..3).map(|_| Scheduler::new(Dice::new(dice.bits()))).collect(),
            false => Vec::new(),
        };
        Workload {
            schedulers,
            large_values: has(Feature::LargeValues)
                .then(|| LargeValues::new(Dice::new(dice.bits()))),
            streamers: [(Feature::StreamedReads, false), (Feature::PipelinedReads, true)]
                .into_iter()
                .filter(|it| has(it.0))
                .map(|(_, waits)| Streamer::new(waits, Dice::new(dice.bits())))
                .collect(),
            loners: [
                has(Feature::Refusals)
                    .then(|| Loner::new(loners::get_refused, Dice::new(dice.bits()))),
                has(Feature::LongRequests)
                    .then(|| Loner::new(loners::run_long, Dice::new(dice.bits()))),
                has(Feature::Commands)
                    .then(|| Loner::new(loners::take_tour, Dice::new(dice.bits()))),
            ]
            .into_iter()
            .flatten()
            .collect(),
            cache: has(Feature::Cache).then(|| Cache::new(Dice::new(dice.bits()))),
            consumers: (0..4 * usize::from(has(Feature::Groups)))
                .map(|name| Consumer::new(name, Dice::new(dice.bits())))
                .collect(),
            hoard: has(Feature::Eviction).then(|| hoard::Hoard::new(Dice::new(dice.bits()))),
            crossers: (0..5 * usize::from(has(Feature::Crossings)))
                .map(|_| Crosser::new(Dice::new(dice.bits())))
                .collect(),
            stream_ids: has(Feature::Streams).then(Default::default),
            dice,
            apps,
            hoppers,
            routers: (0..plan.routers).map(|_| Router::default()).collect(),
            keys: Keys { tags, has_one_shard, expiring: Vec::new() },
            other_keys: (!apart.tags.is_empty()).then_some(apart),
            is_rude,
            deletes: 0.0,
            flushes: 0.0,
            flushes_sent: 0,
            slowness,
            has_sets: plan.has_sets,
            largest_value,
            number: 0,
        }
    }

    pub fn add_apps(&mut self, count: usize, now: Duration) {
        self.apps.extend((0..count).map(|_| App { lines: vec![], moves_at: now, onces: vec![] }));
    }

    /// Lets every application act on what it has heard.
    pub fn poll(&mut self, world: &mut World) {
        self.stream_ids.iter_mut().for_each(|ids| ids.hear(&world.history));
        self.large_values.iter_mut().for_each(|values| values.advance(world.now()));
        let mut apps = std::mem::take(&mut self.apps);
        for app in &mut apps {
            let is_broken = app.lines.iter().any(|line| !world.is_open(line.connection));
            if is_broken || world.now() >= app.moves_at {
                self.reconnect(app, is_broken, world);
                continue;
            }
            for line in &mut app.lines {
                let room = if line.streams { 60 } else { 0 };
                if world.now() >= line.next_at && world.unanswered(line.connection) <= room {
                    self.act(line, &mut app.onces, world);
                }
            }
        }
        self.apps = apps;
        let mut hoppers = std::mem::take(&mut self.hoppers);
        hoppers.iter_mut().for_each(|hopper| self.hop(hopper, world));
        self.hoppers = hoppers;
        let mut schedulers = std::mem::take(&mut self.schedulers);
        schedulers.iter_mut().for_each(|scheduler| self.schedule(scheduler, world));
        self.schedulers = schedulers;
        let mut streamers = std::mem::take(&mut self.streamers);
        streamers.iter_mut().for_each(|streamer| self.stream(streamer, world));
        self.streamers = streamers;
        let mut loners = std::mem::take(&mut self.loners);
        loners.iter_mut().for_each(|loner| loner.act(self, world));
        self.loners = loners;
        let mut consumers = std::mem::take(&mut self.consumers);
        consumers.iter_mut().for_each(|consumer| consumer.act(self, world));
        self.consumers = consumers;
        let mut crossers = std::mem::take(&mut self.crossers);
        crossers.iter_mut().for_each(|crosser| crosser.act(self, world));
        self.crossers = crossers;
        if let Some(mut cache) = self.cache.take() {
            self.use_cache(&mut cache, world);
            self.cache = Some(cache);
        }
        if let Some(mut hoard) = self.hoard.take() {
            hoard.act(self, world);
            self.hoard = Some(hoard);
        }
        let mut routers = std::mem::take(&mut self.routers);
        self.swap_keys();
        routers.iter_mut().for_each(|router| self.route(router, world));
        self.swap_keys();
        self.routers = routers;
    }

    fn swap_keys(&mut self) {
        if let Some(other) = &mut self.other_keys {
            std::mem::swap(&mut self.keys, other);
        }
    }

    fn hop(&mut self, hopper: &mut Hopper, world: &mut World) {
        let last = hopper.last_call.map(|id| &world.history.calls[id]);
        if last.is_some_and(|call| call.answer.is_none() && world.is_open(call.connection)) {
            return;
        }
        let (node, arrival) = *hopper.next.get_or_insert_with(|| {
            let node = self.dice.below(world.plan().nodes());
            let from = last.map_or(node, |call| world.history.node_of(call));
            let pause = self.dice.millis(&[0, 0, 0, 30]) * self.slowness;
            (node, world.now() + world.history.trip(world.plan(), from, node) + pause)
        });
        if world.now() < arrival {
            return;
        }
        let ask = match last.map(|call| &call.ask) {
            Some(Ask::Write(append)) => {
                Ask::Read(format!("GET {}", append.split(' ').nth(1).expect("it names a key")))
            }
            _ if self.dice.chance(0.6) => self.read(),
            _ => {
                let tag = self.tag();
                Ask::Write(self.append(&tag))
            }
        };
        let open = hopper.connections.get(&node).copied().filter(|&it| world.is_open(it));
        let connection =
            open.unwrap_or_else(|| world.connect(node, Reads::Linearizable, Duration::ZERO));
        hopper.connections.insert(node, connection);
        hopper.last_call = Some(world.send(connection, vec![ask]).start);
        hopper.next = None;
    }

    fn reconnect(&mut self, app: &mut App, is_broken: bool, world: &mut World) {
        let is_busy =
            |line: &Line| world.is_open(line.connection) && world.unanswered(line.connection) > 0;
        if !self.is_rude && app.lines.iter().any(is_busy) {
            return;
        }
        for line in app.lines.drain(..) {
            if self.is_rude && self.dice.chance(0.1) {
                world.stop_sending(line.connection);
            } else if self.is_rude && self.dice.chance(0.3) {
                world.die_slowly(line.connection, self.dice.millis(&[20, 200, 200]));
            } else {
                let resets = self.is_rude && self.dice.chance(0.4);
                let is_owed =
                    world.is_open(line.connection) && world.unanswered(line.connection) > 0;
                if resets && is_owed && line.connection % 2 == 0 {
                    world.reset_in_next_write(line.connection, false);
                } else {
                    world.hang_up(line.connection, resets);
                }
            }
        }
        if is_broken && self.dice.chance(0.5) {
            app.moves_at = world.now() + self.dice.millis(&[20, 100]);
            return;
        }
        let node = self.dice.below(world.plan().nodes());
        app.moves_at =
            world.now() + self.dice.millis(&[300, 1000, 3000, 9000]) * self.slowness.isqrt();
        for _ in 0..self.dice.pick(&[1, 2, 3]) {
            use Role::*;
            let reads = if self.dice.chance(0.15) { Reads::ReadOnly } else { Reads::Linearizable };
            let hold = self.dice.millis(&[0, 0, 0, 0, 4000, 60_000]);
            let roles = [Mixer, Mixer, Mixer, Reader, Reader, Worker, Worker, Producer];
            let rare = self.dice.chance(0.15);
            let role =
                if rare { self.dice.pick(&[Watcher, Janitor]) } else { self.dice.pick(&roles) };
            let is_strict = self.dice.chance(0.2);
            app.lines.push(Line {
                connection: world.connect(node, reads, hold),
                is_strict,
                role,
                next_at: world.now(),
                streams: matches!(role, Mixer | Producer) && self.dice.chance(0.4),
                last_call: None,
            });
        }
    }

    fn act(&mut self, line: &mut Line, onces: &mut Vec<CallId>, world: &mut World) {
        let mut asks = Vec::new();
        // A `WB.ONCE` is sent again when it has failed, and now and then for no reason.
        onces.retain(|&id| {
            let call = &world.history.calls[id];
            let is_over = call.answer.is_some() || !world.is_open(call.connection);
            let is_due =
                is_over && call.success().is_none() || self.is_rude && self.dice.chance(0.02);
            let is_sent = is_due && asks.len() < 3;
            asks.extend(is_sent.then(|| call.ask.clone()));
            !is_sent && (is_due || !is_over)
        });
        if line.is_strict && (line.last_call.is_none() || self.dice.chance(0.1)) {
            asks.insert(0, Ask::begin_strict_pipeline());
        }
        // More than one turn of held writes.
        let is_deep = self.is_rude && !line.is_strict && self.dice.chance(0.001);
        let depth = if is_deep { 800 } else { self.dice.pick(&[1, 1, 2, 3, 6, 20]) };
        match line.role {
            Role::Mixer => {
                let start = asks.len();
                asks.extend((0..depth).map(|_| self.anything()));
                if self.dice.chance(self.flushes) {
                    let place = start + self.dice.below(depth + 1);
                    asks.splice(place..place, self.flush(world.plan().all_shards()));
                }
            }
            Role::Reader => asks.extend((0..depth.min(6)).map(|_| self.read())),
            Role::Producer => asks.extend((0..depth.min(3)).flat_map(|_| self.job())),
            Role::Worker if self.prefers_stream() => {
                asks.extend([self.follow_stream(), self.read()])
            }
            Role::Worker => {
                let pop = self.blocking_pop();
                asks.extend([self.maybe_once(pop), self.read()]);
            }
            Role::Watcher => asks = self.watch(line.last_call, asks, world),
            Role::Janitor => asks.extend(self.tidy(line.last_call, world)),
        }
        let calls = world.send(line.connection, asks);
        line.last_call = calls.clone().last();
        onces.extend(calls.filter(|&id| matches!(world.history.calls[id].ask, Ask::Once(..))));
        let longest =
            if line.streams { self.dice.millis(&[10, 200]) } else { self.dice.millis(&[2, 60]) };
        line.next_at = world.now() + self.dice.up_to(longest) * self.slowness;
    }

    fn anything(&mut self) -> Ask {
        let tag = self.tag();
        if self.dice.chance(self.deletes) {
            return self.delete_or_expire(&tag);
        }
        let write = match self.dice.below(20) {
            0..=5 => return self.read(),
            6 | 7 => return self.transaction(&tag, None),
            13 if self.prefers_stream() && self.dice.chance(0.3) => return self.follow_stream(),
            _ if self.prefers_stream() => return self.change_stream(&tag),
            8 => self.set_expiring(&tag),
            9 | 10 => self.push(&tag),
            12 if self.prefers_members() => return self.pop_at_random(&tag),
            11 | 12 => self.pop(&tag),
            13 if self.dice.chance(0.1) => self.blocking_pop(),
            _ => self.append(&tag),
        };
        self.maybe_once(write)
    }

    fn delete_or_expire(&mut self, tag: &str) -> Ask {
        let key = match self.dice.below(3) {
            _ if self.prefers_stream() => format!("{tag}{}", streams::STREAM),
            0 => format!("{tag}{}", self.queue()),
            1 => self.string(),
            _ => self.recent_expiring().unwrap_or(format!("{tag}a")),
        };
        let (tag, name) = key.split_at(key.find('}').expect("it has a tag") + 1);
        let unused = format!("{tag}{}", self.next_number());
        // The audit comes days later, and must find its keys either there for good or gone.
        let longest = if name.starts_with('e') { 3_600_000 } else { 2000 };
        let command = match self.dice.below(4) {
            0 => return self.maybe_once(format!("DEL {key} {unused}")),
            1 => format!("PERSIST {key}"),
            _ => format!("PEXPIRE {key} {}", self.dice.pick(&[1, 30, 100, 200, 500, longest])),
        };
        self.set_apart(command, unused)
    }

    fn make_unique(&mut self, tag: &str, command: String) -> Ask {
        let unused = format!("{tag}{}", self.next_number());
        self.set_apart(command, unused)
    }

    /// Makes a command unlike any other, with a key that none has named.
    fn set_apart(&mut self, command: String, unused: String) -> Ask {
        if self.dice.chance(0.2) {
            return Ask::Once(unused, command);
        }
        Ask::Transaction { guard: None, commands: vec![command, format!("GET {unused}")] }
    }

    /// It has no argument to make it unlike any other, so its capitals count, while they last.
    fn flush(&mut self, shards: usize) -> Vec<Ask> {
        const NAME: &str = "flushall";
        let number = self.flushes_sent;
        self.flushes_sent += 1;
        let spell = |(place, letter): (usize, char)| match number >> place & 1 {
            0 => letter.to_ascii_uppercase(),
            _ => letter,
        };
        let command: String = NAME.char_indices().map(spell).collect();
        if number >> NAME.len() == 0 { Ask::flush(&command, shards) } else { Vec::new() }
    }

    /// The main job: save something, then push an item that stands for it.
    fn job(&mut self) -> [Ask; 2] {
        let (first, second) = (self.tag(), self.tag());
        [Ask::Write(self.append(&first)), Ask::Write(self.push(&second))]
    }

    fn read(&mut self) -> Ask {
        if self.prefers_stream() {
            return self.read_stream();
        }
        if self.prefers_members() && self.dice.chance(0.3) {
            return members::reads(&self.tag())[self.dice.below(2)].clone();
        }
        Ask::Read(match self.dice.below(8) {
            0 => format!("LRANGE {}{} 0 -1", self.tag(), self.dice.pick(&LISTS)),
            1 | 2 => format!("MGET {} {} {}", self.string(), self.string(), self.string()),
            _ => format!("GET {}", self.string()),
        })
    }

    fn string(&mut self) -> String {
        if !self.keys.expiring.is_empty() && self.dice.chance(0.2) {
            return self.recent_expiring().expect("there is one");
        }
        format!("{}{}", self.tag(), self.dice.pick(&STRINGS))
    }

    fn recent_expiring(&mut self) -> Option<String> {
        let back = self.dice.below(self.keys.expiring.len().clamp(1, 3));
        self.keys.expiring.iter().nth_back(back).cloned()
    }

    fn append(&mut self, tag: &str) -> String {
        format!("APPEND {tag}{} {},", self.dice.pick(&STRINGS), self.next_number())
    }

    fn set_expiring(&mut self, tag: &str) -> String {
        let (number, life) = (self.next_number(), self.dice.pick(&[50, 200, 400, 900, 3_600_000]));
        self.keys.expiring.push(format!("{tag}e{number}"));
        let padding = "0".repeat(self.dice.below(self.largest_value));
        format!("SET {tag}e{number} {} PX {life}", self.maybe_large(format!("{padding}{number}")))
    }

    fn push(&mut self, tag: &str) -> String {
        if self.prefers_members() {
            return self.add_member(tag);
        }
        format!("RPUSH {tag}q {}", self.new_value("i"))
    }

    /// The second key never exists. It only makes the command unlike any other.
    fn pop(&mut self, tag: &str) -> String {
        if self.prefers_members() {
            return self.pop_members(tag);
        }
        let (list, count) = (self.dice.pick(&LISTS), self.dice.pick(&[1, 1, 3]));
        format!("LMPOP 2 {tag}{list} {tag}{} LEFT COUNT {count}", self.next_number())
    }

    fn blocking_pop(&mut self) -> String {
        let (tag, number) = (self.tag(), self.next_number());
        let timeout = self.dice.pick(&["0.020", "0.150", "0.600", "3.000"]);
        if self.prefers_members() {
            return self.wait_for_member(&tag, number, timeout);
        }
        let other = if self.keys.has_one_shard { self.tag() } else { tag.clone() };
        match self.dice.below(6) {
            0 | 1 => format!("BLMOVE {tag}q {other}r LEFT RIGHT {timeout}{number:07}"),
            2 => format!("BLPOP {tag}r {tag}q {tag}{number} {timeout}"),
            3 if self.is_rude => format!("BLPOP {tag}q {tag}{number} 0"),
            _ => format!("BLPOP {tag}q {tag}{number} {timeout}"),
        }
    }

    fn maybe_once(&mut self, command: String) -> Ask {
        if !self.dice.chance(0.12) {
            return Ask::Write(command);
        }
        Ask::Once(format!("{}{}", self.tag(), self.next_number()), command)
    }

    fn transaction(&mut self, tag: &str, guard: Option<CallId>) -> Ask {
        let mut commands = vec![self.append(tag)];
        for _ in 0..self.dice.below(3) {
            commands.push(match self.dice.below(4) {
                _ if self.prefers_stream() => self.add_entry(tag),
                0 => self.push(tag),
                1 => self.pop(tag),
                2 => format!("GET {tag}b"),
                _ => self.append(tag),
            });
        }
        Ask::Transaction { guard, commands }
    }

    fn watch(&mut self, last: Option<CallId>, mut asks: Vec<Ask>, world: &World) -> Vec<Ask> {
        if let Some(Ask::Read(get)) = last.map(|id| &world.history.calls[id].ask) {
            asks.push(self.transaction(&get["GET ".len()..get.len() - 1], last));
        } else {
            let key = format!("{}a", self.tag());
            asks.extend([Ask::Watch(key.clone()), Ask::Read(format!("GET {key}"))]);
        }
        asks
    }

    fn tidy(&mut self, last: Option<CallId>, world: &World) -> Vec<Ask> {
        let mut asks = Vec::new();
        if let Some(call) = last.map(|id| &world.history.calls[id])
            && let (Ask::Unclaimed(key), Some((_, listing))) = (&call.ask, call.success())
        {
            for entry in listing.items().iter().take(2) {
                let verb = self.dice.pick(&["REQUEUE", "DROP"]);
                let command = format!("WB.{verb} {key} {}", entry.items()[0]);
                asks.push(Ask::Once(format!("{key}{}", self.next_number()), command));
            }
        }
        asks.push(Ask::Unclaimed(format!("{}{}", self.tag(), self.queue())));
        asks
    }

    fn tag(&mut self) -> String {
        self.keys.tags[self.dice.below(self.keys.tags.len())].clone()
    }

    fn new_value(&mut self, prefix: &str) -> String {
        let name = format!("{prefix}{}", self.next_number());
        self.maybe_large(name)
    }

    fn maybe_large(&mut self, name: String) -> String {
        match &mut self.large_values {
            Some(values) => values.enlarge(name),
            None => name,
        }
    }

    fn next_number(&mut self) -> u64 {
        self.number += 1;
        self.number
    }
}
