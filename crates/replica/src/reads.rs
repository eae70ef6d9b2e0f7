//! Answers reads from the applied state, as soon as that cannot show a client less than its floor.
//!
//! The state may be behind the floor and still be right for one key: once the horizon has passed
//! the floor, this replica holds every write up to it, and can see whether any that is not yet
//! applied touches the key's slot. Nearly always none does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use order::{Now, Order, Time};
use resp::Protocol;
use wire::{Found, Malformed, Op, Question, Read, Response, Validity, WHOLE_SHARD};

use crate::links::Links;
use crate::state::{Footprint, State};
use crate::unapplied::UnappliedWrites;
use crate::{LinkId, intake, wait_for_wall};

/// After this long another replica is the better bet.
const PATIENCE: Duration = Duration::from_millis(1200);

/// How long a read waits for its aim.
const AIM_PATIENCE: Duration = Duration::from_millis(400);

/// Waiting reads are looked at no more often than this, however many there are.
const RESUME_INTERVAL: Duration = Duration::from_micros(250);

const MAX_WAITING: usize = 100_000;

/// The work of the reads in one turn, which is about one unit for each byte of reply. A short pipeline can ask
/// for gigabytes, and making them all at once would silence this replica's beats and keep every
/// other client waiting.
const TURN_BYTES: usize = 4 << 20;

struct Pending {
    link: LinkId,
    id: u64,
    op: Op,
    protocol: Protocol,
    floor: Time,
    /// It must see what was committed by this instant. Folded into `floor` once that is known.
    since: Option<Duration>,
    validity: Validity,
    arrived: Duration,
}

#[derive(Default)]
pub struct Reads {
    waiting: Vec<Pending>,
    /// Waiting for the applied time to reach their aim, and then in order of arrival.
    aimed: BTreeMap<(Time, u64), Pending>,
    aims_taken: u64,
    next_aim_review: Duration,
    /// Put off by [`TURN_BYTES`], or by an aim. They get what newer reads leave of each turn.
    paced: VecDeque<Pending>,
    turn_bytes: usize,
    unapplied: UnappliedWrites,
    next_resume: Duration,
    /// The salt of the next read.
    answered: u64,
}

impl Reads {
    /// Returns the response, or keeps the read for [`Reads::resume`].
    pub fn begin(
        &mut self,
        now: Now,
        link: LinkId,
        read: Read,
        order: &mut Order,
        state: &State,
    ) -> Result<Option<Response>, Malformed> {
        let validity = read.validity();
        let (op, protocol) = Op::decode(read.op)?;
        if read.floor > order.horizon() {
            intake::observe(now, read.floor, order)?;
        }
        let since = read.age.map(|age| now.mono.saturating_sub(Duration::from_nanos(age)));
        let Read { id, floor, aim, .. } = read;
        let arrived = now.mono;
        let mut read = Pending { link, id, op, protocol, floor, since, validity, arrived };
        let has_turn = self.has_turn();
        if has_turn && aim > floor.max(order.applied_time()) && is_current(order) {
            return Ok(self.begin_aimed(now, read, aim, order, state));
        }
        let response = if has_turn { self.attempt(now, &mut read, order, state) } else { None };
        if response.is_none() {
            if self.waiting() >= MAX_WAITING {
                return Ok(Some(Response::Unanswerable(id)));
            }
            if has_turn { self.waiting.push(read) } else { self.paced.push_back(read) }
        }
        Ok(response)
    }

    /// An aim is only a wish, so it is never made the read's own floor.
    fn begin_aimed(
        &mut self,
        now: Now,
        mut read: Pending,
        aim: Time,
        order: &mut Order,
        state: &State,
    ) -> Option<Response> {
        // A barrier that is taken later may be higher, and past the aim.
        if let Some(barrier) = read.since.and_then(|since| order.barrier(now, since)) {
            (read.floor, read.since) = (read.floor.max(barrier), None);
        }
        let floor = aim.max(read.floor);
        let mut question =
            Question { op: &read.op, floor, since: read.since, validity: Validity::ToHorizon };
        if let Some(found) = self.find(now, &mut question, order, state) {
            return Some(read.answer(found));
        }
        if self.waiting() >= MAX_WAITING {
            return Some(Response::Unanswerable(read.id));
        }
        self.aims_taken += 1;
        self.aimed.insert((aim, self.aims_taken), read);
        None
    }

    /// Answers the reads whose aims have been reached. Call it before applying each envelope.
    pub fn meet_aims(&mut self, now: Now, order: &mut Order, state: &State, links: &mut Links) {
        while let Some(first) = self.aimed.first_entry() {
            if first.key().0 > order.applied_time() && is_current(order) {
                return;
            }
            let read = first.remove();
            if self.has_turn() {
                self.answer_or_keep(now, read, order, state, links);
            } else {
                self.paced.push_back(read);
            }
        }
    }

    /// A distant aim never comes first while nearer ones keep arriving, so all get a look.
    fn give_up_old_aims(&mut self, now: Now) {
        if now.mono >= self.next_aim_review {
            self.next_aim_review = now.mono + AIM_PATIENCE / 8;
            let old = self.aimed.extract_if(.., |_, read| now.mono >= read.arrived + AIM_PATIENCE);
            self.paced.extend(old.map(|(_, read)| read));
        }
    }

    pub fn resume(&mut self, now: Now, order: &mut Order, state: &State, links: &mut Links) {
        self.meet_aims(now, order, state, links);
        self.give_up_old_aims(now);
        self.unapplied.forget_through(order.applied_time());
        self.resume_waiting(now, order, state, links);
        while let Some(read) = self.paced.pop_front() {
            if now.mono >= read.arrived + PATIENCE {
                links.send(read.link, Response::Unanswerable(read.id));
            } else if self.has_turn() {
                self.answer_or_keep(now, read, order, state, links);
            } else {
                self.paced.push_front(read);
                break;
            }
        }
        self.turn_bytes = 0;
    }

    /// Whether [`Reads::resume`] has more to do at once.
    pub fn has_backlog(&self) -> bool {
        !self.paced.is_empty()
    }

    fn resume_waiting(&mut self, now: Now, order: &mut Order, state: &State, links: &mut Links) {
        if self.waiting.is_empty() || self.waiting.len() > 64 && now.mono < self.next_resume {
            return;
        }
        self.next_resume = now.mono + RESUME_INTERVAL * (1 + self.waiting.len() as u32 / 512);
        let mut waiting = std::mem::take(&mut self.waiting);
        let mut looked_at = 0;
        waiting.retain_mut(|read| {
            if !self.has_turn() {
                return true;
            }
            let response = self.attempt(now, read, order, state);
            looked_at += usize::from(response.is_none());
            response.map(|response| links.send(read.link, response)).is_none()
        });
        self.paced.extend(waiting.drain(looked_at..));
        self.waiting = waiting;
    }

    pub fn has_turn(&self) -> bool {
        self.turn_bytes < TURN_BYTES
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len() + self.aimed.len() + self.paced.len()
    }

    fn answer_or_keep(
        &mut self,
        now: Now,
        mut read: Pending,
        order: &mut Order,
        state: &State,
        links: &mut Links,
    ) {
        match self.attempt(now, &mut read, order, state) {
            Some(response) => links.send(read.link, response),
            None => self.waiting.push(read),
        }
    }

    fn attempt(
        &mut self,
        now: Now,
        read: &mut Pending,
        order: &mut Order,
        state: &State,
    ) -> Option<Response> {
        if !order.is_started() {
            return Some(Response::Unanswerable(read.id));
        }
        let mut question = Question {
            op: &read.op,
            floor: read.floor,
            since: read.since,
            validity: read.validity,
        };
        let found = self.find(now, &mut question, order, state);
        (read.floor, read.since) = (question.floor, question.since);
        if let Some(found) = found {
            return Some(read.answer(found));
        }
        let is_hopeless = !is_current(order) || now.mono >= read.arrived + PATIENCE;
        is_hopeless.then_some(Response::Unanswerable(read.id))
    }

    /// The answer, if the state is fit to give it.
    pub fn find(
        &mut self,
        now: Now,
        read: &mut Question,
        order: &mut Order,
        state: &State,
    ) -> Option<Found> {
        let current_through = self.current_through(now, read, order, state)?;
        let reading = state.read(read.op, read.floor.max(order.applied_time()), self.answered);
        // Order time can run ahead of the wall, and a key must not be seen to expire early. Any
        // other stamp was waited for before it was applied.
        if reading.stamp > state.tables.stamp && wait_for_wall(now, reading.stamp, order).is_some()
        {
            return None;
        }
        self.answered += 1;
        self.turn_bytes += reading.work;
        Some(Found {
            stamp: reading.stamp,
            // This can be below the stamp, when several lanes share a time. The gateway then asks
            // again, since the next of their envelopes may belong to a run that it has seen part of.
            valid_until: current_through.min(reading.expires.saturating_sub(1)),
            reply: reading.reply,
            is_repeatable: reading.is_repeatable,
        })
    }

    /// The time up to which the state has every write that the read could see, if that is enough.
    fn current_through(
        &mut self,
        now: Now,
        read: &mut Question,
        order: &mut Order,
        state: &State,
    ) -> Option<Time> {
        if let Some(since) = read.since {
            read.floor = read.floor.max(order.barrier(now, since)?);
            read.since = None;
        }
        let applied = order.applied_time();
        let wanted = match read.validity {
            Validity::ToFloor => read.floor.min(order.horizon()),
            Validity::ToHorizon => order.horizon(),
        };
        let mut through = applied;
        if wanted > applied
            && wanted >= read.floor
            && let Footprint::Slots(slots) = state.footprint(read.op)
        {
            self.unapplied.extend_to(wanted, order);
            let slots = slots.into_iter().map(u32::from).chain([WHOLE_SHARD]);
            through = slots.map(|slot| self.unapplied.untouched_through(slot)).min()?;
        }
        (through >= read.floor).then_some(through)
    }
}

impl Pending {
    fn answer(&self, found: Found) -> Response {
        Response::Answer(found.into_answer(self.id, self.protocol))
    }
}

fn is_current(order: &Order) -> bool {
    order.hears_majority() && order.is_caught_up()
}
