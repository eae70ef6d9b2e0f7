//! Finds one order time for a long pipeline of writes that spans shards.
//!
//! Shards order independently, so a second write could land before the first unless it waited for
//! its stamp, a trip for each. Instead the gateway asks each replica involved to reserve, takes a time above all
//! their answers, and sends the whole *run* with that time. The answers also bound the times of
//! earlier writes still in flight, since links keep their order. One round serves every waiting
//! client, and costs one round trip inside the region.
//!
//! A shard takes no other write from this gateway while it is reserved. So one whose replica is in
//! another region, after a failure, is reserved first, in a round of its own. Its answer then joins
//! the next near round, and neither healthy shards nor their clients wait for the long trip.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use wire::{RESERVATION_LIFE, Reservation, Reserve, Time, span};

use crate::client::Client;
use crate::context::Context;
use crate::shard::Shard;
use crate::{ClientId, Config};

/// Past the expected trip. Well short of what the replicas allow: a run that misses its reservation
/// may have to be refused, while a round that is given up only costs time.
const PATIENCE: Duration = RESERVATION_LIFE.checked_div(3).unwrap();

/// A run's time is its gateway's mark modulo this. Two runs with one time could be applied in
/// opposite orders by two shards.
const MARKS: Time = cluster::NODES_MAX as Time * GENERATIONS * STARTS;

/// A machine that has been replaced serves on until it hears of that, so its successors differ.
const GENERATIONS: Time = 4;

/// A run can outlive its process, unknown to the replicas that the next one asks.
const STARTS: Time = 8;

/// The longest that a far replica is expected to hold its promises back. Any less and the run's time
/// would lie in the future, which delays the near shards instead.
const FAR_STALL: Duration = Duration::from_millis(50);

type Clients = FxHashMap<ClientId, Box<Client>>;

/// Clients that want a round, and the shards that must be asked for them.
#[derive(Default)]
struct Party {
    shards: BTreeSet<usize>,
    clients: Vec<ClientId>,
}

impl Party {
    fn add(&mut self, client: ClientId, shards: Option<BTreeSet<usize>>) {
        self.clients.push(client);
        self.shards.extend(shards.into_iter().flatten());
    }
}

fn longest_trip(shards: &BTreeSet<usize>, context: &Context) -> Duration {
    shards.iter().map(|&shard| context.shards[shard].lead()).max().unwrap_or_default()
}

/// A far replica holds its promises back for what the lead lacks of the trip, and its whole shard
/// waits. So the lead is as long as it can be with the run's time not in the future when the run
/// reaches the nearest shard. If this whole region takes a detour, that is all of the trip.
fn far_lead(trip: Duration, context: &Context) -> Duration {
    let nearest = context.shards.iter().map(Shard::lead).min().unwrap_or_default();
    ((trip + nearest) / 2).max(trip.saturating_sub(FAR_STALL))
}

struct Round {
    /// Each shard's answer.
    reserved: BTreeMap<usize, Option<Time>>,
    clients: Vec<ClientId>,
    /// The replicas' answers are ahead of their clocks by the lead. A run sent before that has
    /// passed would drag their clocks into the future, and their shards would wait for the wall.
    earliest: Duration,
    deadline: Duration,
}

impl Round {
    fn is_answered(&self) -> bool {
        self.reserved.values().all(Option::is_some)
    }

    fn is_void(&self, context: &Context) -> bool {
        context.now >= self.deadline
            || self.reserved.keys().any(|&shard| !context.shards[shard].holds_reservation())
    }

    fn end(self, context: &mut Context) {
        for &shard in self.reserved.keys() {
            context.shards[shard].release(context.now, &mut context.outputs);
            context.unblock(shard);
            context.touch(shard);
        }
        context.awake.extend(self.clients);
    }
}

pub struct Rounds {
    mark: Time,
    /// By shard, the number of the round in which it was last asked.
    asked_in: Vec<u64>,
    number: u64,
    near: Option<Round>,
    far: Option<Round>,
    /// Clients that wait for the far round to end, to start their own.
    want_far: Vec<ClientId>,
    last_time: Time,
}

impl Rounds {
    pub fn new(config: &Config) -> Rounds {
        let generation = Time::from(config.generation) % GENERATIONS;
        let machine = config.index as Time * GENERATIONS + generation;
        Rounds {
            mark: (machine * STARTS + Time::from(config.start) % STARTS) % MARKS,
            asked_in: vec![0; config.routes.len()],
            number: 0,
            near: None,
            far: None,
            want_far: Vec::new(),
            last_time: 0,
        }
    }

    pub fn next_wake(&self) -> Duration {
        let due = |round: &Round| if round.is_answered() { round.earliest } else { round.deadline };
        let far = self.far.as_ref().map_or(Duration::MAX, |round| round.deadline);
        self.near.as_ref().map_or(far, |round| due(round).min(far))
    }

    /// The shards must have been flushed, so that their answers cover every write sent so far.
    pub fn start(&mut self, clients: &mut Clients, context: &mut Context) {
        if self.near.is_some() {
            return;
        }
        let answered = self.far.take_if(|round| round.is_answered());
        let is_held = |shard| answered.as_ref().is_some_and(|it| it.reserved.contains_key(&shard));
        let mut waiting = std::mem::take(&mut context.want_round);
        if self.far.is_none() {
            waiting.append(&mut self.want_far);
        }
        let (mut near, mut far) = (Party::default(), Party::default());
        for &id in answered.iter().flat_map(|round| &round.clients) {
            // They take what they have. Waiting for yet another far shard could go on for ever.
            let can_join = |shard, it: &Shard| is_held(shard) || it.is_ready() && !it.is_far();
            near.add(id, clients.get_mut(&id).map(|client| client.join_round(can_join, context)));
        }
        for id in waiting {
            let can_join = |shard, it: &Shard| is_held(shard) || it.is_ready();
            let shards = clients.get_mut(&id).map(|client| client.join_round(can_join, context));
            let is_far =
                shards.iter().flatten().any(|&it| !is_held(it) && context.shards[it].is_far());
            if is_far { &mut far } else { &mut near }.add(id, shards);
        }
        near.shards.retain(|&shard| !is_held(shard));
        far.shards.retain(|&shard| !is_held(shard));
        if self.far.is_some() {
            self.want_far.extend(far.clients);
        } else if !far.shards.is_empty() {
            let (distant, close) = far.shards.iter().partition(|&&it| context.shards[it].is_far());
            let trip = longest_trip(&distant, context);
            let lead = far_lead(trip, context);
            let both_trips = trip + longest_trip(&close, context);
            self.far = Some(self.ask(Party { shards: distant, ..far }, lead, both_trips, context));
        }
        if !near.shards.is_empty() || answered.is_some() {
            let trip = longest_trip(&near.shards, context);
            let mut round = self.ask(near, trip, trip, context);
            if let Some(answered) = answered {
                round.reserved.extend(answered.reserved);
                round.deadline = round.deadline.min(answered.deadline);
            }
            self.near = Some(round);
        }
    }

    pub fn note(&mut self, shard: usize, reservation: &Reservation) {
        let rounds = self.near.iter_mut().chain(&mut self.far);
        let answer = rounds.filter_map(|round| round.reserved.get_mut(&shard)).next();
        if let Some(answer) = answer.filter(|_| reservation.round == self.asked_in[shard]) {
            *answer = Some(reservation.time);
        }
    }

    /// Sends the run if every shard has answered, and gives up rounds for which it is too late.
    pub fn finish(&mut self, clients: &mut Clients, context: &mut Context) {
        for round in [&mut self.near, &mut self.far] {
            if let Some(round) = round.take_if(|round| round.is_void(context)) {
                round.end(context);
            }
        }
        let is_due = |round: &mut Round| round.is_answered() && context.now >= round.earliest;
        if let Some(round) = self.near.take_if(is_due) {
            self.send_run(&round, clients, context);
            round.end(context);
        }
    }

    fn ask(
        &mut self,
        party: Party,
        lead: Duration,
        trip: Duration,
        context: &mut Context,
    ) -> Round {
        self.number += 1;
        let reserve = Reserve { round: self.number, lead: span(lead), trip: span(trip) };
        for &shard in &party.shards {
            self.asked_in[shard] = self.number;
            context.shards[shard].reserve(context.now, reserve.clone(), &mut context.outputs);
        }
        Round {
            reserved: party.shards.into_iter().map(|shard| (shard, None)).collect(),
            clients: party.clients,
            earliest: context.now + lead,
            deadline: context.now + trip + PATIENCE,
        }
    }

    fn send_run(&mut self, round: &Round, clients: &mut Clients, context: &mut Context) {
        let floors = round.clients.iter().filter_map(|id| clients.get(id));
        let floors = floors.map(|client| client.write_floor(context));
        let highest = round.reserved.values().flatten().copied().chain(floors);
        let highest = highest.fold(self.last_time, Time::max);
        self.last_time = (highest / MARKS + 1).saturating_mul(MARKS) | self.mark;
        for &shard in round.reserved.keys() {
            context.shards[shard].begin_run(self.last_time);
        }
        for id in &round.clients {
            if let Some(client) = clients.get_mut(id) {
                client.dispatch(Some(self.last_time), context);
            }
        }
    }
}
