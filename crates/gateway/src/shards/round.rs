//! Finds one order time for a long pipeline of writes that spans shards.
//!
//! Shards order independently, so a write must wait for the time bound of the one before it in
//! another shard, at the cost of one RTT each. In a *round*, the gateway instead asks each replica
//! involved for a reservation, takes a time above all their answers, and sends a whole *run* of
//! writes with that time. The answers also bound the times of earlier writes, since links keep
//! their order.
//!
//! One round serves every waiting connection. A reserved shard takes no other write from this
//! gateway. So shards whose replica is in another region, after a failure, are reserved first, and
//! the healthy ones do not wait for that long trip.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::ShardId;
use wire::{RESERVATION_LIFE, Reservation, Reserve, Time};

use super::link::Outbox;
use super::shard::Shard;
use crate::config::Config;

/// How late an answer may be. This is well short of what the replicas allow: a run that misses its
/// reservation may have to be refused, while a round that is given up only costs time.
const PATIENCE: Duration = Duration::from_millis(20);
const _: () = assert!(PATIENCE.as_millis() * 3 <= RESERVATION_LIFE.as_millis());

/// An RTT below the first is not worth planning for, and one above the second is another region's.
const NEGLIGIBLE_RTT: Duration = Duration::from_millis(5);
const FAR_RTT: Duration = Duration::from_millis(25);

/// Two runs with one time could be applied in opposite orders by two shards. So each gateway has a
/// mark of its own, which is the remainder of its runs' times by this number.
const MARKS: u64 = cluster::NODES_MAX as u64 * GENERATIONS * STARTS;

/// A machine that has been replaced serves on until it hears of that, so its successor's mark differs.
const GENERATIONS: u64 = 4;

/// A run can outlive its process, unknown to the replicas that the next process asks.
const STARTS: u64 = 8;

struct Round {
    /// Each shard's answer, once it has come.
    reserved: BTreeMap<ShardId, Option<Time>>,
    /// The shards that are asked once those have answered.
    unasked: Vec<ShardId>,
    /// The run must be ordered above this time too.
    floor: Time,
    /// The answers are ahead of the replicas' clocks until then. A run that was sent sooner would
    /// push those clocks ahead, and lengthen every other write's commit wait.
    send_at: Duration,
    deadline: Duration,
}

impl Round {
    fn is_answered(&self) -> bool {
        self.reserved.values().all(Option::is_some)
    }
}

pub struct Rounds {
    mark: u64,
    number: u64,
    current: Option<Round>,
    last_time: Time,
}

impl Rounds {
    pub fn new(config: &Config) -> Rounds {
        let generation = u64::from(config.generation) % GENERATIONS;
        let machine = config.node.0 as u64 * GENERATIONS + generation;
        let mark = (machine * STARTS + u64::from(config.start) % STARTS) % MARKS;
        Rounds { mark, number: 0, current: None, last_time: Time::ZERO }
    }

    pub fn is_idle(&self) -> bool {
        self.current.is_none()
    }

    pub fn next_wake(&self) -> Duration {
        let is_complete = |round: &Round| round.is_answered() && round.unasked.is_empty();
        let due = |round: &Round| if is_complete(round) { round.send_at } else { round.deadline };
        self.current.as_ref().map_or(Duration::MAX, due)
    }

    /// Begins a round, whose first questions [`Rounds::ask`] sends.
    pub fn begin(&mut self, members: BTreeSet<ShardId>, floor: Time) {
        assert!(self.is_idle());
        self.number += 1;
        self.current = Some(Round {
            reserved: BTreeMap::new(),
            unasked: members.into_iter().collect(),
            floor,
            send_at: Duration::ZERO,
            deadline: Duration::MAX,
        });
    }

    /// Asks the shards whose turn has come. They must be flushed, so that their answers cover every
    /// write sent so far.
    pub fn ask(&mut self, now: Duration, shards: &mut [Shard], outbox: &mut Outbox) {
        let Some(round) = self.current.as_mut().filter(|round| round.is_answered()) else { return };
        if round.unasked.iter().any(|&id| !shards[id].is_open()) {
            round.deadline = now;
            return;
        }
        let is_far = |id: ShardId| shards[id].rtt() >= FAR_RTT;
        let has_far = round.unasked.iter().any(|&id| is_far(id));
        let asked: Vec<_> = round.unasked.extract_if(.., |id| is_far(*id) == has_far).collect();
        let Some(slowest) = asked.iter().map(|&id| shards[id].rtt()).max() else { return };
        let trip = if slowest > NEGLIGIBLE_RTT { slowest } else { Duration::ZERO };
        // A reserved lane holds up its shard from the time that it answered until the run arrives,
        // so it is asked to answer `lead` ahead of its clock. If near shards are still to be asked,
        // a lead of a whole trip would put the run's time in their future, and delay them instead.
        let lead = if round.unasked.is_empty() { trip } else { trip / 2 };
        for id in asked {
            let [lead, trip] = [lead, trip].map(|it| it.as_nanos() as u64);
            let reserve = Reserve { round: self.number, lead, trip };
            shards[id].reserve(now, reserve, outbox);
            round.reserved.insert(id, None);
        }
        round.send_at = now + lead;
        round.deadline = round.deadline.saturating_add(PATIENCE).min(now + trip + PATIENCE);
    }

    pub fn note(&mut self, shard: ShardId, reservation: &Reservation) {
        let answer = self.current.as_mut().and_then(|round| round.reserved.get_mut(&shard));
        if let Some(answer) = answer.filter(|_| reservation.round == self.number) {
            *answer = Some(reservation.time);
        }
    }

    /// Returns the members of a round that is over, which the caller must then release. If the round
    /// has succeeded, they take the run's writes until then.
    pub fn conclude(&mut self, now: Duration, shards: &mut [Shard]) -> Option<Vec<ShardId>> {
        let round = self.current.as_ref()?;
        let has_failed =
            now >= round.deadline || round.reserved.keys().any(|&id| !shards[id].has_reservation());
        if !has_failed {
            if !round.is_answered() || !round.unasked.is_empty() || now < round.send_at {
                return None;
            }
            let answers = round.reserved.values().flatten().copied();
            let highest = answers.fold(self.last_time.max(round.floor), Time::max);
            let multiple = (highest.nanos() / MARKS + 1).saturating_mul(MARKS);
            self.last_time = Time::from_nanos(multiple.saturating_add(self.mark));
            for &id in round.reserved.keys() {
                shards[id].begin_run(self.last_time);
            }
        }
        self.current.take().map(|round| round.reserved.into_keys().collect())
    }
}
