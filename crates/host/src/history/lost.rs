//! Finds the jobs that a scheduler has taken and not delivered.
//!
//! A *take* is a job's removal from one of the route's `from` keys. It is *delivered* if the job has since left any
//! key of the route, or is in one now. Each such trace stands for one take, so equal jobs are counted. Order time
//! is shared by all shards, so "since" holds across them, and it does not matter which shard had a key when.
//!
//! A scheduler may take hundreds of jobs at once and push them one by one. So a take that is not delivered is in
//! flight until no job of its *batch*, the takes of one envelope, has been delivered for a grace period. Then it is lost.
//!
//! Without an id, another producer's equal job passes for a delivery. So such a take is *unproven* unless the connection
//! that took the job has stored it too, and there is no other sign of a loss.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use bytes::Bytes;
use cluster::{Config, Database, JobRoute, ShardId};
use order::Time;

use super::Span;
use super::outages::ABSENCE_MIN;
use super::query::{Found, Place, Query, Question, Trace, Trail};
use super::settlements::Settlements;
use super::takers::Takers;

pub const DEFAULT_GRACE: Duration = Duration::from_secs(5);

/// Records this close in time may be in either order. The shards of a pipeline apply it at one time, each with a stamp
/// that may lead that a little, and an index counts only within one shard.
pub(super) const SIMULTANEOUS: Duration = Duration::from_micros(1);

/// How often a look begins again because slots have changed hands during it.
const ATTEMPTS: usize = 20;

/// Puts its query to each of some shards, and returns their answers in the same order.
pub type Ask<'a> =
    &'a mut dyn FnMut(&[ShardId], &(dyn Fn(ShardId) -> Query + Sync)) -> Vec<Result<Found, String>>;

#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    /// The time and id of each lost job's record, oldest first.
    pub lost: Vec<(Time, u64)>,
    /// The same for the takes that only an equal item shows to be delivered, and whose schedulers may not have pushed them.
    /// That item may be another job. Each is in the verdicts of one look.
    pub unproven: Vec<(Time, u64)>,
    pub in_flight: usize,
    /// Present if some of those are older than the grace period. A look after this long tells whether their batches still move.
    pub look_again_after: Option<Duration>,
    /// Takes that may have been delivered where the history has a gap, or no longer reaches.
    pub beyond_reach: usize,
    /// How many of those no later look will count again.
    pub given_up: usize,
    /// A stream of the route that has changed. The history does not follow jobs into one.
    pub stream: Option<Bytes>,
    /// Takes that cannot be traced, because their items lack the route's id.
    pub without_id: usize,
    /// How many takes all looks have found.
    pub taken: usize,
    /// Some take has been traced, which shows that the route fits at least some jobs.
    pub has_any_arrived: bool,
    /// The date after which they have missed no take. Absent if they have missed none at all.
    pub whole_since: Option<Time>,
    /// Takes within the time asked about may have gone with a shard that has been removed.
    pub lacks_removed_shard: bool,
}

/// Follows one route. It remembers the takes that are not delivered, so each look reads only what is new, and a
/// lost job stays known after its record has been pushed out.
#[derive(Default)]
pub struct Watch {
    route: JobRoute,
    database: Option<Database>,
    grace: Duration,
    within: Option<Duration>,
    /// The time up to which each shard's takes have been read.
    read_through: BTreeMap<ShardId, Time>,
    jobs: BTreeMap<u64, Job>,
    batches: BTreeMap<Time, Batch>,
    settlements: Settlements,
    taken: usize,
    has_any_arrived: bool,
    whole_since: Option<Time>,
    /// How many shards had been removed when it last found that the history of one was gone.
    removed_shards: usize,
    /// Departures up to this time may have been in their histories.
    forgotten: Time,
}

/// What an alarm has found. It lets `waybill lost` name those jobs after the queues' records are gone.
pub struct Losses {
    route: JobRoute,
    takes: Vec<Trail>,
}

impl Losses {
    /// Adds them to the answer, if the query is about the same route.
    pub fn tell(&self, query: &Query, found: &mut Found) {
        let Some(Question::Takes(asked)) = &query.question else { return };
        let [own, asked] = [&self.route, asked].map(|JobRoute { from, into, id, id_pattern }| {
            (BTreeSet::from_iter(from.iter().chain(into)), id, id_pattern)
        });
        if own == asked {
            let is_asked =
                |it: &&Trail| Database::new(it.database).is_some_and(|it| query.has_database(it));
            found.known_lost.extend(self.takes.iter().filter(is_asked));
        }
    }
}

#[derive(Default)]
struct Job {
    takes: Vec<Take>,
    departures: BTreeSet<Place>,
    /// For each copy that was in a key at the last look, when that key had last changed.
    waiting: Vec<Time>,
}

struct Take {
    trail: Trail,
    /// The job's departures up to this time are all known.
    traced_through: Time,
    is_settled: bool,
    is_lost: bool,
    is_unproven: bool,
    /// A time by which it had been delivered, if it has been.
    delivered_by: Option<Time>,
}

#[derive(Clone, Copy)]
struct Batch {
    undelivered: usize,
    /// None of its jobs has been delivered later than this.
    last_delivery: Time,
}

impl Watch {
    /// With `within`, the first look goes back no further than that.
    pub fn new(
        route: JobRoute,
        database: Option<Database>,
        grace: Duration,
        within: Option<Duration>,
    ) -> Watch {
        Watch { route, database, grace, within, ..Watch::default() }
    }

    /// Fails, and changes nothing, unless every shard gives a current answer. Any of them might have the job.
    pub fn look(&mut self, config: &Config, ask: Ask) -> Result<Verdicts, String> {
        let shards = Vec::from_iter(config.shard_ids());
        for _ in 0..ATTEMPTS {
            let takes = self.read_takes(&shards, ask)?;
            let traces = match self.trace_query(&takes) {
                Some(query) => ask_all(&shards, |_| query.clone(), ask)?,
                None => Vec::new(),
            };
            // Otherwise a queue could have been on its way from a shard that answered late to one that answered early.
            let has_stayed =
                takes.iter().zip(&traces).all(|(first, then)| first.owned == then.owned);
            if has_stayed && Found::unowned_slots(takes.iter()).is_empty() {
                let ids = &mut HashSet::new();
                shards.iter().zip(&takes).for_each(|(&shard, it)| self.add_takes(shard, it, ids));
                self.add_known_losses(&takes);
                self.add_traces(&traces);
                self.note_removed_shards(config, &takes);
                let all = self.jobs.values().flat_map(|job| &job.takes);
                let unsure = all.filter(|it| it.needs_proof()).map(|it| &it.trail);
                let takers = Takers::ask(unsure, config, ask);
                return Ok(self.judge(&traces, &takers));
            }
        }
        Err("some slots are changing hands, have no owner, or are in a shard that the cluster file lacks".into())
    }

    pub fn losses(&self) -> Losses {
        let takes = self.jobs.values().flat_map(|job| &job.takes);
        let lost = takes.filter(|take| take.is_lost && take.is_open());
        let takes = lost.map(|take| Trail { time: take.traced_through, ..take.trail }).collect();
        Losses { route: self.route.clone(), takes }
    }

    /// Each shard's new takes, however many pages they fill.
    fn read_takes(&self, shards: &[ShardId], ask: Ask) -> Result<Vec<Found>, String> {
        let mut answers = ask_all(shards, |shard| self.takes_query(shard), ask)?;
        for (&shard, found) in shards.iter().zip(&mut answers) {
            while let through @ Some(_) = found.rest_through {
                let query = |shard| Query { through, ..self.takes_query(shard) };
                ask_all(&[shard], query, ask)?.into_iter().for_each(|it| found.add_earlier(it));
            }
        }
        Ok(answers)
    }

    fn takes_query(&self, shard: ShardId) -> Query {
        let after = self.read_through.get(&shard).copied();
        Query {
            question: Some(Question::Takes(self.route.clone())),
            databases: Vec::from_iter(self.database.map(Database::number)),
            after: after.unwrap_or_default(),
            within_ms: self.within.filter(|_| after.is_none()).map(|it| it.as_millis() as u64),
            ..Query::default()
        }
    }

    /// Absent if there is no take to trace.
    fn trace_query(&self, new: &[Found]) -> Option<Query> {
        let new = new.iter().flat_map(|it| &it.departures).map(|&trail| Take::new(trail));
        let new = Vec::from_iter(new);
        let takes = self.jobs.values().flat_map(|job| &job.takes).chain(&new);
        let jobs = takes.clone().map(|it| it.trail.job).collect();
        let databases = BTreeSet::from_iter(takes.clone().map(|it| it.trail.database as u8));
        Some(Query {
            after: takes.map(|it| it.traced_through).min()? - SIMULTANEOUS,
            question: Some(Question::Trace(Trace { route: self.route.clone(), jobs })),
            databases: databases.into_iter().collect(),
            ..Query::default()
        })
    }

    /// `ids` has those that other shards have told of, since two may keep the same legacy.
    fn add_takes(&mut self, shard: ShardId, found: &Found, ids: &mut HashSet<u64>) {
        let mut through = found.now;
        for &trail in &found.departures {
            if ids.insert(trail.id) {
                self.jobs.entry(trail.job).or_default().takes.push(Take::new(trail));
                self.taken += 1;
            }
            // A stamp can be a little later than its envelope's time.
            through = through.max(trail.time);
        }
        let read_through = self.read_through.entry(shard).or_default();
        *read_through = through.max(*read_through);
        let missed = found.whole_after().max(found.rest_through.unwrap_or_default());
        if missed > Time::ZERO {
            self.whole_since = self.whole_since.max(Some(found.calendar.date(missed)));
        }
    }

    fn add_known_losses(&mut self, answers: &[Found]) {
        let mut known = BTreeMap::<u64, Time>::new();
        for Trail { id, time, .. } in answers.iter().flat_map(|it| &it.known_lost) {
            let looked = known.entry(*id).or_default();
            *looked = (*looked).max(*time);
        }
        for take in self.jobs.values_mut().flat_map(|job| &mut job.takes) {
            let looked = known.get(&take.trail.id).copied().unwrap_or_default();
            take.traced_through = take.traced_through.max(looked);
        }
    }

    fn add_traces(&mut self, traces: &[Found]) {
        self.jobs.values_mut().for_each(|job| job.waiting.clear());
        for trail in traces.iter().flat_map(|it| &it.departures) {
            self.jobs.entry(trail.job).or_default().departures.insert(trail.place());
        }
        for Trail { job, time, .. } in traces.iter().flat_map(|it| &it.waiting) {
            self.jobs.entry(*job).or_default().waiting.push(*time);
        }
        traces.iter().for_each(|it| self.settlements.add(it));
        let takes = self.jobs.values().flat_map(|job| &job.takes);
        let records = takes.map(|take| (take.trail.id, take.trail.index));
        self.settlements.keep_for(records.clone());
        let settled = self.settlements.settled(records);
        let mut batches = BTreeMap::new();
        for job in self.jobs.values_mut() {
            job.takes.iter_mut().for_each(|it| it.is_settled |= settled.contains(&it.trail.id));
            job.match_takes();
            for take in &job.takes {
                let time = take.trail.time;
                let batch =
                    batches.entry(time).or_insert(Batch { undelivered: 0, last_delivery: time });
                batch.undelivered += usize::from(take.is_open());
                let delivered_by = take.delivered_by.filter(|_| !take.is_settled);
                self.has_any_arrived |= delivered_by.is_some();
                batch.last_delivery = batch.last_delivery.max(delivered_by.unwrap_or(time));
            }
        }
        // A key's last change is only a bound on a delivery. If none has been made since the last look, that look's stands.
        for (time, batch) in &mut batches {
            match self.batches.get(time) {
                Some(earlier) if earlier.undelivered == batch.undelivered => *batch = *earlier,
                Some(earlier) => {
                    batch.last_delivery = batch.last_delivery.max(earlier.last_delivery)
                }
                None => {}
            }
        }
        self.batches = batches;
    }

    fn note_removed_shards(&mut self, config: &Config, answers: &[Found]) {
        let removed = config.removed_shard_count();
        if self.removed_shards < removed
            && let Some(end) = Found::lack_removed_shard(answers.iter(), config)
            && answers.iter().any(|it| self.within.is_none_or(|within| it.now - within < end))
        {
            (self.removed_shards, self.forgotten) = (removed, self.forgotten.max(end));
            let dates = answers.iter().map(|it| it.calendar.date(end));
            self.whole_since = self.whole_since.max(dates.max());
        }
    }

    fn judge(&mut self, traces: &[Found], takers: &Takers) -> Verdicts {
        let forgotten = self.forgotten;
        let now = traces.iter().map(|it| it.now).min().unwrap_or_default();
        let whole_after = traces.iter().map(Found::whole_after).fold(forgotten, Time::max);
        let forgotten = traces.iter().filter_map(Found::beginning).fold(forgotten, Time::max);
        let Watch { taken, has_any_arrived, whole_since, .. } = *self;
        let mut verdicts = Verdicts { taken, has_any_arrived, whole_since, ..Verdicts::default() };
        verdicts.lacks_removed_shard = self.forgotten > Time::ZERO;
        verdicts.stream = traces.iter().flat_map(|it| &it.trimmed_streams).next().cloned();
        let held = self.grace.max(DEFAULT_GRACE);
        let meets_outage = |from: Time, to: Time| {
            let span = Span { after: from.nanos(), through: to.nanos() };
            traces.iter().flat_map(|it| &it.outages).any(|it| !it.intersection(span).is_empty())
        };
        self.jobs.retain(|_, job| {
            let mut is_kept = false;
            for take in &mut job.takes {
                let Trail { time, id, lacks_id, .. } = take.trail;
                let batch = self.batches[&time];
                let quiet = now.since(batch.last_delivery);
                if !take.is_open() {
                    if take.needs_proof() {
                        let is_owed = takers.may_be_lone(&take.trail, false);
                        let was_there_before = take.delivered_by < Some(time - SIMULTANEOUS);
                        let has_lost_others = batch.undelivered > 0 && quiet >= self.grace;
                        take.is_unproven = meets_outage(time, time + held)
                            || was_there_before
                            || takers.may_be_lone(&take.trail, true)
                            || is_owed && now.since(time) >= self.grace
                            || has_lost_others;
                        verdicts.unproven.extend(take.is_unproven.then_some((time, id)));
                        verdicts.in_flight += usize::from(is_owed && !take.is_unproven);
                        // An outage may have yet to begin, or to be noticed.
                        is_kept |= now.since(time) < held + ABSENCE_MIN;
                    }
                } else if take.traced_through < whole_after && !take.is_lost {
                    verdicts.beyond_reach += 1;
                    // Any other gap may yet be filled.
                    is_kept |= take.traced_through >= forgotten;
                    verdicts.given_up += usize::from(take.traced_through < forgotten);
                    continue;
                } else if quiet < self.grace {
                    verdicts.in_flight += 1;
                    let wait = (now.since(time) >= self.grace).then(|| self.grace - quiet);
                    verdicts.look_again_after = verdicts.look_again_after.max(wait);
                    is_kept = true;
                } else if lacks_id {
                    verdicts.without_id += 1;
                } else {
                    verdicts.lost.push((time, id));
                    (take.is_lost, is_kept) = (true, true);
                }
                take.traced_through = take.traced_through.max(now);
            }
            is_kept
        });
        verdicts.lost.sort_unstable();
        verdicts.unproven.sort_unstable();
        verdicts
    }
}

impl Take {
    fn new(trail: Trail) -> Take {
        let traced_through = trail.time.previous();
        Take {
            trail,
            traced_through,
            is_settled: false,
            is_lost: false,
            is_unproven: false,
            delivered_by: None,
        }
    }

    /// Only an equal item shows its delivery, and nothing has put that in doubt so far.
    fn needs_proof(&self) -> bool {
        let is_decided = self.is_settled || self.is_unproven;
        self.trail.may_have_twin && self.delivered_by.is_some() && !is_decided
    }

    fn is_open(&self) -> bool {
        self.delivered_by.is_none() && !self.is_settled
    }
}

impl Job {
    /// Gives each take, from the last to the first, the earliest trace that may be later and that no other take has.
    fn match_takes(&mut self) {
        let mut departures = self.departures.clone();
        self.waiting.sort_unstable();
        let mut waiting = self.waiting.iter().rev();
        self.takes.sort_by_key(|it| it.trail.place());
        let places = Vec::from_iter(self.takes.iter().map(|it| it.trail.place()));
        let is_take = |place: &Place| places.binary_search(place).is_ok();
        for take in self.takes.iter_mut().rev() {
            let Trail { time, index, may_be_back_at_once, .. } = take.trail;
            let follows = |it: &&Place| {
                !is_take(it) || it.0 > time || may_be_back_at_once && (it.0, it.1) > (time, index)
            };
            let later = departures.range((time - SIMULTANEOUS, 0, 0)..).find(follows).copied();
            let departure = later.and_then(|it| departures.take(&it)).map(|(time, ..)| time);
            take.delivered_by = departure.or_else(|| waiting.next().copied());
        }
    }
}

pub(super) fn ask_all(
    shards: &[ShardId],
    query: impl Fn(ShardId) -> Query + Sync,
    ask: Ask,
) -> Result<Vec<Found>, String> {
    let answers = ask(shards, &query);
    let check = |(shard, answer): (&ShardId, Result<Found, String>)| match answer {
        Ok(found) if found.is_behind => Err(format!("no replica of shard {shard} is up to date")),
        answer => answer.map_err(|why| format!("shard {shard} did not answer: {why}")),
    };
    shards.iter().zip(answers).map(check).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trail(nanos: u64, index: u32, id: u64) -> Trail {
        Trail { time: Time::from_nanos(nanos), index, id, ..Trail::default() }
    }

    #[test]
    fn a_pop_in_another_shard_of_the_same_run_delivers_a_job_whatever_its_index() {
        let take = trail(9000, 7, 1);
        let pops = [(9000, 0, true), (9000, 7, true), (8999, 0, true), (5000, 9, false)];
        for (nanos, index, delivers) in pops {
            let departures = [take, trail(nanos, index, 2)].map(|it| it.place()).into();
            let mut job = Job { takes: vec![Take::new(take)], departures, waiting: Vec::new() };
            job.match_takes();
            assert_eq!(!job.takes[0].is_open(), delivers, "{nanos} {index}");
        }
    }

    #[test]
    fn a_loss_that_one_alarm_knows_is_named_though_another_replica_has_more_history() {
        let take = trail(9000, 0, 1);
        let replica = |gap_through, looked: Option<u64>, awaits_peers| Found {
            now: Time::from_nanos(30_000),
            departures: vec![take],
            gaps: vec![Span { after: 0, through: gap_through }],
            known_lost: Vec::from_iter(looked.map(|it| trail(it, 0, 1))),
            awaits_peers,
            ..Found::default()
        };
        for awaits_peers in [true, false] {
            let found = [Found::best_of([
                replica(20_000, Some(25_000), true),
                replica(20_000, Some(12_000), true),
                replica(15_000, None, awaits_peers),
            ])
            .unwrap()];
            assert_eq!(found[0].whole_after().nanos(), 15_000);
            let mut watch = Watch::default();
            watch.add_takes(ShardId(0), &found[0], &mut HashSet::new());
            watch.add_known_losses(&found);
            watch.add_traces(&found);
            assert_eq!(watch.judge(&found, &Takers::default()).lost, [(take.time, take.id)]);
        }
    }

    #[test]
    fn no_verdict_is_given_while_some_slots_are_in_no_answer() {
        let text = "cluster = 'c'\n[[node]]\nname = 'a'\nregion = 'eu'\ndata = '.'\nshards = [0]\n\
            client = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n";
        let config = Config::parse(text).unwrap();
        for (owned, is_whole) in [(cluster::SlotSet::all(), true), ((0..99).into(), false)] {
            let ask: Ask = &mut |_, _| vec![Ok(Found { owned: owned.clone(), ..Found::default() })];
            assert_eq!(Watch::default().look(&config, ask).is_ok(), is_whole);
        }
    }

    #[test]
    fn takes_are_read_to_their_last_page() {
        let page = |query: Query| {
            let last = query.through.map_or(3, |it| it.nanos());
            let rest_through = (last > 1).then(|| Time::from_nanos(last - 1));
            Ok(Found { departures: vec![trail(last, 0, last)], rest_through, ..Found::default() })
        };
        let ask: Ask = &mut |shards, query| vec![page(query(shards[0]))];
        let found = Watch::default().read_takes(&[ShardId(0)], ask).unwrap().remove(0);
        assert_eq!((found.departures.len(), found.rest_through), (3, None));
    }
}
