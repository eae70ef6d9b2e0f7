//! Holds what happens to the seats against the promises, at every tick. It goes by the true state of machines and links.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;
use std::time::Duration;

use cluster::{Holder, Holders, NodeId};

use super::TICK;
use crate::system::{Verdict, World, promise};

/// A node that has been in a spare's reach for this long has answered it.
const HEARD_WITHIN: Duration = Duration::from_millis(700);
/// One that has been out of its reach for this long no longer counts as heard.
const MISSED_WITHIN: Duration = Duration::from_millis(1500);
/// What a replacement may take beyond the file's waits, with a few copies that break.
const REPLACED_WITHIN: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Record {
    /// What stations have published, and the seats that have begun to stop in their turn, since the last tick.
    pub published: Vec<Holder>,
    pub stops: Vec<usize>,
    /// The seats and generations that an operator has ever wanted out.
    pub ordered: BTreeSet<(usize, u32)>,
    /// How often a former holder has started in the belief that it had its seat.
    pub ghosts: u64,
    /// The run is over for the spares.
    pub is_closed: bool,
    /// An order stands for a while after it was last given.
    orders_end: Duration,
    latest: Holders,
    /// By seat and generation, who was appointed.
    names: BTreeMap<(usize, u32), String>,
    /// By seat, shard and generation, the first and the last term that were open.
    terms: BTreeMap<(usize, usize, u32), (u64, u64)>,
    /// By seat, the highest generation that has started in all its shards.
    started: BTreeMap<usize, u32>,
    /// By spare and seat, the last stretch in which the one could reach the other.
    reach: BTreeMap<(usize, usize), Range<Duration>>,
    /// By spare and seat, since when the spare has had cause to miss the seat.
    missed_since: BTreeMap<(usize, usize), Duration>,
    /// The spares that have had cause for `replace_after`, each with the seat and its generation.
    justified: BTreeSet<(usize, usize, u32)>,
    /// The seats for which an appointment may be under way, and when a spare last wanted each.
    changing: BTreeMap<usize, Duration>,
}

impl World {
    /// That of the seat's last appointment.
    pub fn generation_of(&self, seat: usize) -> u32 {
        self.fleet.record.latest.get(NodeId(seat)).map_or(0, |it| it.generation)
    }

    pub fn appointments(&self) -> usize {
        self.fleet.record.names.len()
    }

    /// From its appointment to its start, a new holder counts as the shard's one bad disk.
    pub(in crate::system) fn has_changing_seat(&self, shard: usize) -> bool {
        self.file.hosts(shard).iter().any(|seat| self.fleet.record.changing.contains_key(seat))
    }

    pub(super) fn judge_seats(&mut self) -> Verdict {
        for station in 0..self.fleet.stations.len() {
            self.follow_reach(station);
        }
        take(&mut self.fleet.record.published)
            .iter()
            .try_for_each(|it| self.judge_appointment(it))?;
        for seat in take(&mut self.fleet.record.stops) {
            // A shard that it has not taken up yet has no replica there to lose.
            let shards = self.nodes[seat].file.shards_on(seat);
            let mut peers = shards.flat_map(|shard| self.file.hosts(shard));
            let away = peers.find(|&&it| it != seat && self.is_member(it) && !self.is_serving(it));
            promise!(
                "one seat at a time",
                away.is_none() || self.history.has_faults,
                "n{seat} stops in its turn while {away:?} is away"
            );
        }
        if self.has_orders() {
            self.fleet.record.orders_end = self.now() + host::HANDSHAKE_TIMEOUT;
        }
        self.follow_changes();
        self.judge_terms()
    }

    fn follow_reach(&mut self, station: usize) {
        let now = self.now();
        let Some(notice) = self.notice_of(station) else { return };
        self.fleet.record.changing.extend(notice.taking.map(|seat| (seat as usize, now)));
        for seat in 0..self.plan().nodes() {
            let known = self.fleet.stations[station].saved.get(NodeId(seat));
            let knows_holder = known.map_or(0, |it| it.generation) == self.nodes[seat].generation;
            if knows_holder && self.is_awake(station) && self.reaches(station, seat) {
                let reach = self.fleet.record.reach.entry((station, seat)).or_insert(now..now);
                *reach = if now <= reach.end + TICK { reach.start..now } else { now..now };
            }
        }
        let region = self.fleet.stations[station].region;
        for seat in (0..self.net.plan.nodes()).filter(|&it| self.net.plan.region(it) == region) {
            let generation = self.generation_of(seat);
            let Record { reach, missed_since, justified, .. } = &mut self.fleet.record;
            let reach = |seat: usize| reach.get(&(station, seat));
            let has_witnesses = |shard| {
                let hosts = self.file.hosts(shard);
                let heard = hosts.iter().filter(|&&it| it != seat).filter_map(|&it| reach(it));
                2 * heard.filter(|it| now <= it.end + MISSED_WITHIN).count() > hosts.len()
            };
            let since = missed_since.entry((station, seat)).or_insert(now);
            if reach(seat).is_some_and(|it| it.end == now && it.start + HEARD_WITHIN <= now)
                || !self.file.shards_on(seat).all(has_witnesses)
            {
                *since = now;
            }
            if self.net.plan.fleet.replace_after.is_some_and(|wait| now >= *since + wait) {
                justified.insert((station, seat, generation));
            }
        }
    }

    fn judge_appointment(&mut self, holder: &Holder) -> Verdict {
        let (NodeId(seat), name) = (holder.seat(), &holder.node.name);
        let (station, replaced) = (self.station_named(name), self.generation_of(seat));
        let record = &mut self.fleet.record;
        let first = record.names.entry((seat, holder.generation)).or_insert(name.clone());
        promise!("one holder", first == name, "{first} and {name} are both appointed to n{seat}");
        let has_cause = holder.generation <= replaced
            || record.ordered.contains(&(seat, replaced))
            || record.justified.contains(&(station, seat, replaced));
        promise!("no storms", has_cause, "{name} is appointed to n{seat} at {:?}", self.net.now);
        if record.latest.insert(holder) {
            let Holder { generation, is_settled, .. } = holder;
            self.net
                .trace(|| format!("SEATS n{seat} has {name}: {generation}, settled: {is_settled}"));
            self.fleet.orders.retain(|&it, order| it != seat || order.0 >= holder.generation);
        }
        Ok(())
    }

    fn follow_changes(&mut self) {
        for seat in 0..self.plan().nodes() {
            let (node, generation) = (&self.nodes[seat], self.generation_of(seat));
            let Some(process) = &node.process else { continue };
            let mut orders = process.replica_side.hosted().iter().map(|it| it.replica.order());
            let record = &mut self.fleet.record;
            if orders.clone().all(|it| it.is_started()) {
                record.started.insert(seat, node.generation);
            }
            if node.generation == generation
                && process.is_running(self.net.now)
                && orders
                    .all(|it| it.open_term().is_some() && it.is_caught_up() && it.hears_majority())
            {
                record
                    .changing
                    .retain(|&it, last| it != seat || self.net.now < *last + MISSED_WITHIN);
            } else if let Some(last) = record.changing.get_mut(&seat) {
                *last = self.net.now;
            }
        }
    }

    /// A former holder may believe that its last term is still open. It must open none after its successor's first.
    fn judge_terms(&mut self) -> Verdict {
        let terms = &mut self.fleet.record.terms;
        for (node, process) in self.nodes.iter().filter_map(|it| Some((it, it.process.as_ref()?))) {
            for hosted in process.replica_side.hosted() {
                let Some(term) = hosted.replica.order().open_term() else { continue };
                let (seat, shard) = (process.id.node, hosted.shard);
                terms.entry((seat, shard, node.generation)).or_insert((term, term)).1 = term;
                let all = terms.range((seat, shard, 0)..(seat, shard + 1, 0)).map(|it| it.1);
                let is_in_order = all.is_sorted_by(|earlier, later| earlier.1 < later.0);
                promise!(
                    "one holder",
                    is_in_order,
                    "two machines write in n{seat}'s lane of s{shard}"
                );
            }
        }
        Ok(())
    }

    pub(super) fn judge_erasure(&self, seat: usize, generation: u32) -> Verdict {
        let is_succeeded = self.fleet.record.started.get(&seat) > Some(&generation);
        let is_needless = is_succeeded || !self.file.has_node(seat);
        promise!("former data", is_needless, "n{seat}'s is erased before any successor has it");
        Ok(())
    }

    /// Heals all but the dead, and waits for spares to take their seats and those to be drained, as far as the promises go.
    pub fn expect_replacements(&mut self) -> Verdict {
        let fleet = &self.plan().fleet;
        let Some((wait, longer)) = fleet.replace_after.zip(fleet.replace_many_after) else {
            return Ok(());
        };
        let (mut since, mut appointments) = (BTreeMap::new(), self.appointments());
        // The other replicas need a moment to come back.
        let earliest_end = self.now() + Duration::from_secs(3);
        let seats = 0..self.plan().nodes();
        while seats.clone().any(|it| self.is_vacant(it))
            && (self.now() < earliest_end || !since.is_empty())
        {
            self.heal();
            self.run_for(Duration::from_millis(100))?;
            // A holder that steps aside first waits for its clients.
            let is_in_grace = self.now() < earliest_end + gateway::GRACE_PERIOD
                && seats.clone().any(|seat| self.needs_grace(seat));
            if std::mem::replace(&mut appointments, self.appointments()) < appointments
                || is_in_grace
            {
                since.clear();
            }
            since.retain(|&seat, _| self.is_replaceable(seat));
            for seat in seats.clone().filter(|&seat| self.is_replaceable(seat)) {
                let deadline = *since.entry(seat).or_insert(self.now()) + wait.max(longer);
                promise!(
                    "replacing",
                    self.now() < deadline + REPLACED_WITHIN,
                    "n{seat} stays vacant"
                );
            }
        }
        Ok(())
    }

    /// Whether the last machine to be appointed to the seat is dead, or is to be drained.
    fn is_vacant(&self, seat: usize) -> bool {
        let appointed = self.fleet.record.latest.get(NodeId(seat));
        let station = appointed.map_or(seat, |it| self.station_named(&it.node.name));
        let is_dead = self.fleet.stations[station].is_dead;
        self.file.has_node(seat) && (is_dead || self.fleet.orders.contains_key(&seat))
    }

    fn is_replaceable(&self, seat: usize) -> bool {
        let region = self.plan().region(seat);
        let near = (0..self.plan().nodes()).filter(|&it| self.plan().region(it) == region);
        let near = near.filter(|&it| self.file.has_node(it));
        let replicas = |shard| self.voters().filter(move |it| it.0 == shard).map(|it| it.1);
        let lacks_only_one = |shard| {
            let serving = replicas(shard).filter(|it| match it.order().is_log_only() {
                true => it.is_on_duty(),
                false => it.is_serving() && it.order().open_term().is_some(),
            });
            serving.filter(|it| it.lane() != region).count() + 1
                == self.file.hosts(shard).len().max(3)
        };
        let level = self.file.shards_on(seat).flat_map(replicas).map(|it| it.level().0).max();
        let can_take = |station: usize| {
            let own = &self.fleet.stations[station];
            own.region == region
                && own.kept.as_ref().is_none_or(|it| it.0 == seat)
                && self.notice_of(station).is_some_and(|it| Some(it.level) >= level)
        };
        self.is_vacant(seat)
            && !self.plan().is_only_a_gateway(seat)
            && self.file.shards_on(seat).all(lacks_only_one)
            && 2 * (1 + near.clone().filter(|&it| self.is_up(it)).count()) > near.count()
            && (0..self.fleet.stations.len()).any(can_take)
    }

    /// Waits until each living machine is a settled holder or an empty spare, and all know the same holders.
    /// The stations then take no more turns, since what follows leaps through days and stops whole shards.
    pub(in crate::system) fn expect_settled_fleet(&mut self) -> Verdict {
        if self.fleet.stations.is_empty() || self.fleet.record.is_closed {
            return Ok(());
        }
        self.withdraw_orders();
        let deadline = self.now() + gateway::GRACE_PERIOD + REPLACED_WITHIN;
        let mut calm_since = self.now();
        while self.now() < calm_since.max(self.fleet.record.orders_end) + MISSED_WITHIN {
            let unrest = (0..self.fleet.stations.len()).find(|&it| !self.is_at_rest(it));
            calm_since = if unrest.is_some() { self.now() } else { calm_since };
            promise!(
                "replacing",
                calm_since < deadline,
                "station {unrest:?} does not come to rest"
            );
            self.heal();
            self.run_for(Duration::from_millis(100))?;
        }
        self.fleet.record.is_closed = true;
        self.wait_until_whole()
    }

    fn is_at_rest(&self, station: usize) -> bool {
        let (own, latest) = (&self.fleet.stations[station], &self.fleet.record.latest);
        let has_settled = |seat| latest.get(NodeId(seat)).is_none_or(|it| it.is_settled);
        let is_done = match self.seat_held_by(station) {
            Some(seat) if !self.is_member(seat) || !self.file.has_node(seat) => return true,
            Some(seat) => self.is_serving(seat) && has_settled(seat),
            None => {
                own.kept.is_none() && self.notice_of(station).is_some_and(|it| it.taking.is_none())
            }
        };
        own.is_dead || is_done && own.saved == *latest
    }
}
