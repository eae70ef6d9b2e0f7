//! A push whose request is in doubt, while a worker waits for it.
//!
//! The list is empty afterwards whatever the verdict, so only the worker's new lease is in doubt. Its gateway gets the
//! reply as a [`Promise`], which it keeps back until it knows the verdict.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use cluster::{Database, SlotSet, slot_of};
use keyspace::history::Request;
use keyspace::{Context, Kind, Need, Readiness};
use prost::Message;
use wire::intents::{ListFilter, Part, Promise};
use wire::{Op, Outcome};

use super::super::detached;
use super::table::{Handover, IdInDoubt, Intent, Jobs};
use crate::state::blocking::{self, Parking};
use crate::state::execute::{Decoded, NotRun};
use crate::state::outcomes::OutcomesBuilder;
use crate::state::waiters::Waiter;
use crate::state::{State, StepKind};

/// Only so many lists are looked at for [`State::awaited_lists`].
const LISTS_MAX: usize = 1024;

impl State {
    /// The lists of the first take that waits for each stream.
    pub fn awaited_lists(&self) -> ListFilter {
        let waiters = &self.tables.waiters;
        let first_at = |stream| waiters.lines.first_from(stream, Bound::Included(Need::DueJob));
        let takes = waiters.awaited_streams().filter_map(first_at).map(|it| it.1);
        let lists = takes.flat_map(|it| it.wait.items()).take(LISTS_MAX);
        lists.map(|it| ListFilter::of(it.0)).fold(ListFilter::default(), ListFilter::and)
    }

    /// The first in line at this list, if a push would give it exactly that item, in a stream that allows an intent.
    /// It comes with its op.
    fn taker_at(&self, list: &Bytes) -> Option<(Arc<Waiter>, Decoded)> {
        let (time, slot) = (self.tables.stamp, slot_of(list));
        let departure = self.tables.moves.departure().filter(|it| !it.has_ended());
        let is_quiet = self.budget.may_wake()
            && !self.has_wake_backlog()
            && self.tables.kept_places.is_empty()
            && departure.is_none_or(|it| !it.slots.contains(slot))
            && self.keyspace.outline(list, time).is_none()
            && !self.keyspace.awaits_sweep(list, time)
            && self.is_uncontended(list);
        let waiter = self.tables.waiters.first_for(list, Kind::List).filter(|_| is_quiet)?;
        let decoded = Op::decode(waiter.op.clone());
        let Ok((Op::Command(args), _)) = &decoded else { return None };
        let take = keyspace::lookup_at(self.level(), &args[0]).filter(|it| it.keeps_leases())?;
        // A take of several pairs has more keys. A third is its list of dead jobs.
        let ([_, stream] | [_, stream, _]) = take.keys(args)[..] else { return None };
        let is_met = |(key, need): &(Bytes, Need)| {
            self.keyspace.readiness(key, need, time) == Readiness::Now
        };
        let is_fit = blocking::may_be_woken(self, waiter)
            && Op::database_of(&waiter.op) == Database::ZERO
            && [list, stream].into_iter().all(|key| *Database::ZERO.qualify(key) == **key)
            && !waiter.has_timed_out
            && !waiter.wait.needs.iter().any(is_met)
            && self.may_doubt_jobs_of(stream);
        is_fit.then(|| (waiter.clone(), decoded))
    }

    /// As [`State::run_op`], for a decision whose request is this push.
    pub(super) fn hand_over(
        &mut self,
        session: u64,
        (part, request): (&Part, &Decoded),
        push: &[Bytes],
        parking: &Parking,
        context: &mut Context,
        out: &mut OutcomesBuilder,
    ) -> Result<(), NotRun> {
        let (list, time) = (&push[1], self.tables.stamp);
        let is_possible = self.takes_intents()
            && self.may_decide_since(time - self.lifetimes().hold())
            && Op::database_of(&part.request) == Database::ZERO
            && Op::screen_of(&part.request).is_none()
            && slot_of(list) == part.home();
        let taker = is_possible.then(|| self.taker_at(list)).flatten();
        let (waiter, take) = taker.ok_or(NotRun::PutOff)?;
        let (mut pushed, mut once) = (OutcomesBuilder::new(out.next_op()), None);
        let bare;
        let request = match request {
            Ok((Op::Once(id, args), protocol)) => {
                let identity = self.unused_identity(id, part.home()).ok_or(NotRun::PutOff)?;
                once = Some(IdInDoubt::new(&identity, self.life_of_record(true)));
                bare = Ok((Op::Command(args.clone()), *protocol));
                &bare
            }
            other => other,
        };
        let trace = self.keyspace.trace_of(list);
        self.run_op(session, &part.request, request, parking, context, &mut pushed)?;
        if self.keyspace.outline(list, time).is_none() {
            return Err(NotRun::PutOff);
        }

        // The history and the stream's followers learn of the job only if it commits.
        let history = std::mem::take(&mut context.carried.history);
        let glimpses = self.glimpses.count();
        let mut took = OutcomesBuilder::new(waiter.id);
        _ = self.run_op(waiter.session, &waiter.op, &take, &Parking::WOKEN, context, &mut took);
        let leases = took.take_leases().pop();
        if leases.is_none() {
            self.keyspace.store_decided(list, None, time, context);
            self.follow_changes(context);
            self.stirred = Default::default();
        }
        context.carried.history = history;
        self.keyspace.restore_trace(trace);
        let leases = leases.ok_or(NotRun::PutOff)?;

        blocking::remove(self, &waiter);
        let jobs = vec![Jobs { stream: leases.key.clone(), tokens: vec![leases.first_token] }];
        self.postpone(&jobs, context);
        self.follow_changes(context);
        self.give_pledges(part);
        let reply = Bytes::from(took.replies);
        self.glimpses.withhold(glimpses, part.pact.id);
        let promise = Promise { pact: part.pact.clone(), reply: reply.clone(), leases };
        self.tell(waiter.session, waiter.id, Outcome::Parked, &promise.encode_to_vec());
        self.trail.record(time, &waiter.op, || StepKind::Woken(reply.clone()));
        let handover = Some(Handover {
            list: detached(list),
            item: detached(&push[2]),
            session: waiter.session,
            node: self.tables.sessions[&waiter.session].node.clone(),
            take: Some(waiter.id),
            reply,
            once,
        });
        self.tables.holds.intents.add(Intent { jobs, handover, ..Intent::of(&part.pact, time) });
        let mark = out.mark();
        out.replies.extend(pushed.replies);
        out.push_reply(mark);
        Ok(())
    }

    /// A take that gets no job parks again in its old place. The outcome names no leases, since its gateway may
    /// have passed the job on long before, so that nothing proves it to have reached no worker.
    pub(super) fn end_handover(
        &mut self,
        intent: &Intent,
        has_committed: bool,
        context: &mut Context,
    ) {
        let Some(Handover { list, item, session, node, take, reply, .. }) = &intent.handover else {
            return;
        };
        self.glimpses.end_withholding(intent.id, has_committed);
        if has_committed {
            self.keyspace.leave_trace(list, intent.since, self.tables.stamp);
            if let Some(id) = self.tables.remember_id_of(intent) {
                self.tables.lives.note_once_id(&id);
                self.budget.charge(self.prices().once_record());
            }
            let history = &mut context.carried.history;
            history.begin_op(Request::Command, Database::ZERO, *session, || node.clone());
            history.note_lease(list, &intent.jobs[0].stream, item);
        }
        match *take {
            Some(take) if has_committed => self.tell(*session, take, Outcome::Replied, reply),
            Some(take) => self.tell(*session, take, Outcome::Void, &[]),
            None => {}
        }
    }

    /// The verdicts of these slots will go to their next owner, so the takes that wait for those cannot be told.
    pub(in crate::state) fn dismiss_promises(&mut self, slots: &SlotSet) {
        let intents = &self.tables.holds.intents;
        let leaving =
            intents.iter().filter(|it| it.handover.is_some() && slots.contains(it.anchor as u16));
        for id in BTreeSet::from_iter(leaving.map(|it| it.id)) {
            let mut intent = self.tables.holds.intents.remove(id).expect("it was just found");
            let Handover { session, take, .. } = intent.handover.as_mut().expect("it has one");
            take.take().inspect(|&take| self.tell(*session, take, Outcome::Superseded, &[]));
            self.tables.holds.intents.add(intent);
        }
    }

    /// Gives a take that has left its line an outcome, unless its session has ended.
    fn tell(&mut self, session: u64, take: wire::OpId, outcome: Outcome, reply: &[u8]) {
        if self.tables.sessions.contains_key(&session) {
            let mut out = OutcomesBuilder::new(take);
            out.replies.extend_from_slice(reply);
            out.push_with_reply(outcome, 0);
            self.post(session, &mut out);
        }
    }
}
