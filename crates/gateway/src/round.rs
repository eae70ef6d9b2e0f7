//! Finds one order time for pipelined writes that span shards.
//!
//! Shards order independently, so a second write could land before the first unless it waited a
//! whole commit. Instead the gateway asks each replica involved to reserve, takes a time above all
//! their answers, and sends the whole *run* with that time. The answers also bound the times of
//! earlier writes still in flight, since links keep their order. One round serves every waiting
//! client, and costs one round trip inside the region.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use wire::{RESERVATION_LIFE, Reservation, Time};

use crate::ClientId;
use crate::client::Client;
use crate::context::Context;

/// Past its lead. Well short of what the replicas allow: a run that misses its reservation may
/// have to be refused, while a round that is given up only costs time.
const PATIENCE: Duration = RESERVATION_LIFE.checked_div(3).unwrap();

/// A run's time is its gateway's index modulo this. Two runs with one time could be applied in
/// opposite orders by two shards.
const GATEWAYS: Time = 4096;

type Clients = FxHashMap<ClientId, Box<Client>>;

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
}

pub struct Rounds {
    index: Time,
    number: u64,
    current: Option<Round>,
    last_time: Time,
}

impl Rounds {
    pub fn new(gateway: usize) -> Rounds {
        Rounds { index: gateway as Time % GATEWAYS, number: 0, current: None, last_time: 0 }
    }

    pub fn next_wake(&self) -> Duration {
        let due = |round: &Round| if round.is_answered() { round.earliest } else { round.deadline };
        self.current.as_ref().map_or(Duration::MAX, due)
    }

    /// The shards must have been flushed, so that their answers cover every write sent so far.
    pub fn start(&mut self, clients: &mut Clients, context: &mut Context) {
        if self.current.is_some() || context.want_round.is_empty() {
            return;
        }
        let waiting = std::mem::take(&mut context.want_round);
        let mut shards = BTreeSet::new();
        for id in &waiting {
            if let Some(client) = clients.get_mut(id) {
                client.join_round(&mut shards, context);
            }
        }
        let leads = shards.iter().map(|&shard| context.shards[shard].lead());
        let Some(lead) = leads.max() else { return };
        self.number += 1;
        for &shard in &shards {
            context.shards[shard].reserve(context.now, self.number, lead, &mut context.outputs);
        }
        self.current = Some(Round {
            reserved: shards.into_iter().map(|shard| (shard, None)).collect(),
            clients: waiting,
            earliest: context.now + lead,
            deadline: context.now + lead + PATIENCE,
        });
    }

    pub fn note(&mut self, shard: usize, reservation: &Reservation) {
        let round = self.current.as_mut().filter(|_| reservation.round == self.number);
        if let Some(answer) = round.and_then(|round| round.reserved.get_mut(&shard)) {
            *answer = Some(reservation.time);
        }
    }

    /// Sends the run if every shard has answered, or gives the round up if it is too late.
    pub fn finish(&mut self, clients: &mut Clients, context: &mut Context) {
        let Some(round) = &self.current else { return };
        let is_void = context.now >= round.deadline
            || round.reserved.keys().any(|&shard| !context.shards[shard].holds_reservation());
        if !is_void && (!round.is_answered() || context.now < round.earliest) {
            return;
        }
        let round = self.current.take().expect("checked above");
        if is_void {
            context.stats.abandoned_rounds += 1;
        } else {
            self.send_run(&round, clients, context);
        }
        for &shard in round.reserved.keys() {
            context.shards[shard].release(context.now, &mut context.outputs);
            context.unblock(shard);
            context.touch(shard);
        }
        context.awake.extend(round.clients);
    }

    fn send_run(&mut self, round: &Round, clients: &mut Clients, context: &mut Context) {
        let floors = round.clients.iter().filter_map(|id| clients.get(id));
        let floors = floors.map(|client| client.write_floor(context));
        let highest = round.reserved.values().flatten().copied().chain(floors);
        let highest = highest.fold(self.last_time, Time::max);
        self.last_time = (highest / GATEWAYS + 1).saturating_mul(GATEWAYS) | self.index;
        for &shard in round.reserved.keys() {
            context.shards[shard].begin_run(self.last_time);
        }
        for id in &round.clients {
            if let Some(client) = clients.get_mut(id) {
                client.dispatch(Some(self.last_time), context);
            }
        }
        context.stats.runs += 1;
    }
}
