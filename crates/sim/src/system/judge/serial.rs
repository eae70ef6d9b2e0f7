//! One serial order for all shards: it exists if "must come before" has no cycle.
//!
//! A call must come before another if they touch one key in that order, if one connection sent
//! them in that order, or if the first was answered before the second was sent ([`RealTime`]).
//! A read comes after the write whose value it saw, and before the next.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use super::keys::Cause;
use super::model::{Model, WriteId};
use super::real_time::{Moment, RealTime};
use super::sightings::{Sighting, sightings};
use crate::system::history::{CallId, Clocks};
use crate::system::{History, Plan, Verdict, promise};

/// Lanes that share a time get stamps a few ticks apart.
const DRIFT: u64 = 100;

/// Expiries are in whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(1);

/// The first points are the calls. The rest stand for expiries, moments, and repeated writes.
type Point = usize;

struct Graph<'a> {
    history: &'a History,
    model: &'a Model,
    edges: Vec<Vec<(Point, &'static str)>>,
    /// The point at which each write took effect.
    writes: HashMap<WriteId, Point>,
    /// For each key, the point that made each version.
    makers: BTreeMap<&'a str, Vec<Point>>,
}

pub fn check(history: &History, model: &Model, plan: &Plan) -> Verdict {
    let sightings = sightings(history, model)?;
    check_shard_orders(history, model)?;
    let real_time = RealTime::new(history, plan);
    let edges = vec![Vec::new(); history.calls.len()];
    let mut graph =
        Graph { history, model, edges, writes: HashMap::new(), makers: BTreeMap::new() };
    graph.order_keys(&sightings);
    graph.order_connections();
    graph.order_in_real_time(&real_time);
    let cycle = graph.find_cycle();
    promise!("serial order", cycle.is_empty(), "each must come before the next:{cycle}");
    check_times(history, model)?;
    if history.clocks != Clocks::MostlyWrong {
        sightings.iter().try_for_each(|sighting| check_expiry(history, model, sighting))?;
    }
    check_floors(history, model, &sightings, &real_time)
}

/// Nobody finds a key gone before the life that it was given has passed in true time.
fn check_expiry(history: &History, model: &Model, sighting: &Sighting) -> Verdict {
    let Cause::Expiry(set, life) = sighting.first_with_its_value(model).cause else {
        return Ok(());
    };
    let due = history.calls[set].sent + life;
    let is_early =
        history.calls[sighting.call].success().is_some_and(|(at, _)| at + ROUNDING < due);
    let (read, set) = (|| history.describe(sighting.call), || history.describe(set));
    promise!("expiry", !is_early, "{} misses {}", read(), set());
    Ok(())
}

/// Two writes in the wrong order make a cycle only if some reader happens to look between them.
/// Their order times give them away without one.
fn check_times(history: &History, model: &Model) -> Verdict {
    let mut lasts: HashMap<usize, (CallId, u64)> = HashMap::new();
    for (id, call) in history.calls.iter().enumerate().filter(|&(id, _)| model.is_sole(id)) {
        let Some((_, effect)) = model.effect_of(id) else { continue };
        if let Some((last, stamp)) = lasts.insert(call.connection, (id, effect.stamp)) {
            let is_fine = stamp <= effect.stamp + DRIFT;
            let (first, second) = (|| history.describe(last), || history.describe(id));
            promise!("order times", is_fine, "{} is ordered after {}", first(), second());
        }
    }
    Ok(())
}

/// Likewise in real time. A write is stamped above every write that had been answered or seen, and
/// a read misses nothing below those, whichever keys they touched.
fn check_floors(
    history: &History,
    model: &Model,
    sightings: &[Sighting],
    real_time: &RealTime,
) -> Verdict {
    let stamp = |id| model.effect_of(id).filter(|_| model.is_sole(id)).map(|(_, it)| it.stamp);
    let mut shown: Vec<_> = (0..history.calls.len()).map(|id| stamp(id).unwrap_or(0)).collect();
    for sighting in sightings {
        shown[sighting.call] = shown[sighting.call].max(sighting.first_with_its_value(model).since);
    }
    let floors = real_time.floors(&shown);
    for (id, &(floor, earlier)) in floors.iter().enumerate() {
        let (call, earlier) = (|| history.describe(id), || history.describe(earlier));
        let is_fine = stamp(id).is_none_or(|stamp| stamp >= floor);
        promise!("order times", is_fine, "{} is below {}", call(), earlier());
    }
    for &Sighting { call, key, last, .. } in sightings {
        let (floor, earlier) = floors[call];
        let missed = model.keys.versions[key].get(last + 1);
        let is_fine = missed.is_none_or(|missed| missed.since + DRIFT > floor);
        let (call, earlier) = (|| history.describe(call), || history.describe(earlier));
        promise!("order times", is_fine, "{key} in {} is older than {}", call(), earlier());
    }
    Ok(())
}

/// With any clocks, no write is ordered before one of its shard that was answered before it was sent.
fn check_shard_orders(history: &History, model: &Model) -> Verdict {
    let mut writes: Vec<_> = model.effects.iter().collect();
    writes.sort_by_key(|(_, effect)| effect.position);
    let mut last_sent: HashMap<usize, WriteId> = HashMap::new();
    for (&write, effect) in writes {
        // Calls are numbered in the order sent.
        let earlier = last_sent.entry(effect.shard).or_insert(write);
        *earlier = write.max(*earlier);
        for &call in &model.attempts[&write] {
            let answered = history.calls[call].success().map_or(Duration::MAX, |(at, _)| at);
            let (first, second) = (|| history.describe(*earlier), || history.describe(call));
            let is_fine = answered > history.calls[*earlier].sent;
            promise!("linearizable writes", is_fine, "{} precedes {}", first(), second());
        }
    }
    Ok(())
}

impl Graph<'_> {
    fn new_point(&mut self) -> Point {
        self.edges.push(Vec::new());
        self.edges.len() - 1
    }

    fn add(&mut self, from: Option<Point>, to: Point, why: &'static str) {
        if let Some(from) = from.filter(|&from| from != to) {
            self.edges[from].push((to, why));
        }
    }

    fn order_keys(&mut self, sightings: &[Sighting]) {
        let model = self.model;
        for &write in model.effects.keys() {
            let point = if model.is_sole(write) { write } else { self.new_point() };
            self.writes.insert(write, point);
            model.attempts[&write].iter().for_each(|&call| self.add(Some(point), call, "a repeat"));
        }
        for (key, versions) in &model.keys.versions {
            let mut makers: Vec<Point> = Vec::new();
            for version in versions {
                let known = version.writer().and_then(|write| self.writes.get(&write).copied());
                let maker = known.unwrap_or_else(|| self.new_point());
                self.add(makers.last().copied(), maker, "the key's order");
                makers.push(maker);
            }
            self.makers.insert(key, makers);
        }
        for &Sighting { call, key, first, last } in sightings {
            let (seen, missed) = (self.makers[key][first], self.makers[key].get(last + 1).copied());
            self.add(Some(seen), call, "it was seen by");
            missed.into_iter().for_each(|missed| self.add(Some(call), missed, "it did not see"));
        }
    }

    fn order_connections(&mut self) {
        // The last call that succeeded, and the last write in doubt that took effect.
        let mut lasts = vec![(None, None); self.history.connections.len()];
        for (id, call) in self.history.calls.iter().enumerate() {
            let (last, doubtful) = &mut lasts[call.connection];
            let is_applied = self.model.is_sole(id) && self.model.effect_of(id).is_some();
            if is_applied {
                // A write in doubt has no place among later reads, but it has among later writes.
                self.add(*doubtful, id, "the pipeline's order");
            }
            if call.success().is_some() {
                self.add(last.replace(id), id, "the connection's order");
            } else if is_applied {
                self.add(*last, id, "the connection's order");
                *doubtful = Some(id);
            }
        }
    }

    /// Chains each audience's moments, so that real time takes a linear number of edges.
    fn order_in_real_time(&mut self, real_time: &RealTime) {
        for moments in real_time.audiences() {
            let mut head = None;
            for moment in moments {
                match moment {
                    Moment::Answered(id) => {
                        let next = self.new_point();
                        self.add(head.replace(next), next, "");
                        self.add(Some(id), next, "it was answered before the next was sent");
                    }
                    Moment::Sent(id) => {
                        self.add(head, id, "");
                        // Any attempt may be the one that ran, and none came before the first.
                        if self.history.clocks == Clocks::Right
                            && let Some(&write) = self.writes.get(&id)
                        {
                            self.add(head, write, "");
                        }
                    }
                }
            }
        }
    }

    /// A short cycle in words, or nothing.
    fn find_cycle(&self) -> String {
        let mut incoming = vec![0; self.edges.len()];
        self.edges.iter().flatten().for_each(|&(to, _)| incoming[to] += 1);
        let mut free: Vec<Point> = (0..incoming.len()).filter(|&it| incoming[it] == 0).collect();
        while let Some(point) = free.pop() {
            for &(to, _) in &self.edges[point] {
                incoming[to] -= 1;
                free.extend((incoming[to] == 0).then_some(to));
            }
        }
        // Each stuck point waits for another, so a walk backward ends up going round.
        let mut waits_for = HashMap::new();
        for from in (0..incoming.len()).filter(|&point| incoming[point] > 0) {
            waits_for.extend(self.edges[from].iter().map(|&(to, _)| (to, from)));
        }
        let Some(mut point) = incoming.iter().position(|&count| count > 0) else {
            return String::new();
        };
        while let Some(earlier) = waits_for.remove(&point) {
            point = earlier;
        }
        self.cycle_through(point).expect("the walk came back to it")
    }

    fn cycle_through(&self, start: Point) -> Option<String> {
        let (mut came_from, mut frontier) = (HashMap::new(), VecDeque::from([start]));
        while !came_from.contains_key(&start) {
            let point = frontier.pop_front()?;
            for &(to, why) in &self.edges[point] {
                came_from.entry(to).or_insert_with(|| {
                    frontier.push_back(to);
                    (point, why)
                });
            }
        }
        let (mut lines, mut point) = (Vec::new(), start);
        while lines.is_empty() || point != start {
            let (from, why) = came_from[&point];
            lines.push(match from < self.history.calls.len() {
                true => format!("\n  {}   ({why})", self.history.describe(from)),
                false if why.is_empty() => String::new(),
                false => format!("\n  an expiry or a repeated write   ({why})"),
            });
            point = from;
        }
        Some(lines.into_iter().rev().collect())
    }
}
