//! One serial order for all shards: it exists if "must come before" has no cycle.
//!
//! A call must come before another if they touch one key in that order, if one connection sent
//! them in that order, if one client had the answer to the first before it sent the second, or if
//! a token leads from one to the other. A read comes after the write whose value it saw, and
//! before the next.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use super::clocks;
use super::keys::Cause;
use super::model::{Model, WriteId};
use super::sightings::{Sighting, check_freshness, sightings};
use crate::system::history::{Ask, CallId, Reads};
use crate::system::{History, Verdict, promise};

/// Lanes that share a time get stamps a few ticks apart.
const DRIFT: u64 = 100;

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

pub fn check(history: &History, model: &Model) -> Verdict {
    let sightings = sightings(history, model)?;
    check_freshness(history, model, &sightings)?;
    check_real_time(history, model)?;
    let edges = vec![Vec::new(); history.calls.len()];
    let mut graph =
        Graph { history, model, edges, writes: HashMap::new(), makers: BTreeMap::new() };
    graph.order_keys(&sightings);
    graph.order_connections();
    graph.order_pools();
    let cycle = graph.find_cycle();
    promise!("serial order", cycle.is_empty(), "each must come before the next:{cycle}");
    check_times(history, model)?;
    check_pool_times(history, model, &sightings)?;
    if history.has_skew {
        return Ok(());
    }
    for sighting in &sightings {
        if let Cause::Expiry(set, life) = sighting.first_with_its_value(model).cause {
            clocks::check_expiry(history, set, life, sighting.call)?;
        }
    }
    clocks::check_reconnects(history, model)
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

/// Likewise for a pool, with any clocks: its writes and tokens are above all that it had been answered,
/// the writes that its reads saw and the tokens that it took included. Its reads miss nothing below that.
fn check_pool_times(history: &History, model: &Model, sightings: &[Sighting]) -> Verdict {
    let stamp = |id| model.effect_of(id).filter(|_| model.is_sole(id)).map(|(_, it)| it.stamp);
    let time = |id: CallId| match (&history.calls[id].ask, history.calls[id].success()) {
        (Ask::Token, Some((_, token))) => token.to_string().parse().ok(),
        _ => stamp(id),
    };
    let taken = |id: CallId| match &history.calls[id].ask {
        Ask::After(token, _) => token.parse().ok(),
        _ => stamp(id),
    };
    let seen = sightings.iter().map(|it| (it.call, it.first_with_its_value(model).since));
    let pool_of = |id: CallId| history.connections[history.calls[id].connection].pool;
    let mut pasts = vec![Vec::new(); history.pools.len()];
    for (id, past) in (0..history.calls.len()).filter_map(|id| Some((id, taken(id)?))).chain(seen) {
        pasts[pool_of(id)].extend(history.calls[id].success().map(|(at, _)| (at, past, id)));
    }
    for past in &mut pasts {
        past.sort();
        past.dedup_by(|later, earlier| later.1 <= earlier.1);
    }
    let floor = |id: CallId| {
        let past = &pasts[pool_of(id)];
        past[..past.partition_point(|it| it.0 < history.calls[id].sent)].last()
    };
    for id in 0..history.calls.len() {
        if let Some((time, &(_, floor, earlier))) = time(id).zip(floor(id)) {
            let (call, earlier) = (|| history.describe(id), || history.describe(earlier));
            promise!("order times", time >= floor, "{} is below {}", call(), earlier());
        }
    }
    for &Sighting { call, key, last, .. } in sightings {
        let missed = model.keys.versions[key].get(last + 1);
        if let Some((missed, &(_, floor, earlier))) = missed.zip(floor(call)) {
            let (call, earlier) = (|| history.describe(call), || history.describe(earlier));
            let is_fine = missed.since + DRIFT > floor;
            promise!("order times", is_fine, "{key} in {} is older than {}", call(), earlier());
        }
    }
    Ok(())
}

/// No write is ordered before one of its shard that was answered before it was sent.
fn check_real_time(history: &History, model: &Model) -> Verdict {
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
            if let (Ask::After(_, token), Some(_)) = (&call.ask, call.success()) {
                self.add(Some(*token), id, "its token");
            }
        }
    }

    /// Chains each pool's moments, so that its order takes a linear number of edges.
    fn order_pools(&mut self) {
        enum Moment {
            Answered(CallId),
            Opened(usize),
            Sent(CallId),
        }
        let history = self.history;
        let calls = || history.calls.iter().enumerate();
        let answers = calls().filter_map(|(id, it)| Some((it.success()?.0, Moment::Answered(id))));
        let pools =
            history.pools.iter().enumerate().map(|(id, it)| (it.opened, Moment::Opened(id)));
        let sends = calls().map(|(id, call)| (call.sent, Moment::Sent(id)));
        let mut moments: Vec<_> = answers.chain(pools).chain(sends).collect();
        moments.sort_by_key(|(at, _)| *at);
        let pool_of = |id: CallId| history.connections[history.calls[id].connection].pool;
        let mut heads = vec![None; history.pools.len()];
        for (_, moment) in moments {
            match moment {
                Moment::Answered(id) => {
                    let head = self.new_point();
                    self.add(heads[pool_of(id)].replace(head), head, "");
                    self.add(Some(id), head, "the client's order");
                }
                Moment::Opened(pool) => {
                    let mut connections = history.connections.iter().filter(|it| it.pool == pool);
                    if !history.has_skew && connections.all(|it| it.reads != Reads::ReadOnly) {
                        heads[pool] = history.pools[pool].follows.and_then(|it| heads[it]);
                    }
                }
                Moment::Sent(id) => self.add(heads[pool_of(id)], id, ""),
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
        let stuck = (0..incoming.len()).filter(|&point| incoming[point] > 0);
        let cycles = stuck.filter_map(|point| self.cycle_through(point)).take(30);
        cycles.min_by_key(String::len).unwrap_or_default()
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
