//! While nothing is wrong, a write takes one commit and a read takes none.
//!
//! A call's time counts from its sending, and not from the reply ahead of it. Otherwise a shared connection
//! could fall further and further behind, by a little for each call.

use std::collections::BTreeSet;
use std::time::Duration;

use super::model::{Model, tried_as_read};
use super::ownership::believed_owners;
use super::pace::Pace;
use super::pipelines::{hands_out, only_slot, saves};
use crate::system::history::{Answer, Ask, Call, CallId};
use crate::system::troubles::{Span, Spells};
use crate::system::workload::{large, scripted};
use crate::system::{History, Plan, Verdict, promise};

/// A lane that has flapped backs off for 8 s, and a head start takes as long to follow a route.
const SETTLING: Duration = Duration::from_secs(8);

/// What a hand-over, a step of the wall clocks or a large value has held up is answered within this time.
const CATCHING_UP: Duration = Duration::from_secs(1);

/// A reply to a client that has closed would cause a reset. So one that has stopped sending gets those behind a popped
/// item only when that has been acknowledged, and no reset has followed. That takes up to two looks at its socket.
const DELIVERY: Duration = Duration::from_millis(500);

/// A key that has given a node a job counts as busy there for at least this long after the reply.
const BUSY_FOR: Duration = Duration::from_millis(1000);

/// The least number of jobs that go as a convoy.
const CONVOY_JOBS: usize = 4;

pub fn check(history: &History, model: &Model, plan: &Plan) -> Verdict {
    // On narrow links and behind tiny queues, the load decides how long a call takes.
    if !plan.bandwidths.is_empty() || plan.max_queued_bytes < usize::MAX {
        return Ok(());
    }
    let judge = Judge { history, model, plan, unsettled: unsettled(history, model, plan) };
    let paces = Vec::from_iter((0..plan.nodes()).map(|node| Pace::at(node, history, plan)));
    let mut answered = vec![Vec::new(); history.connections.len()];
    for (id, call) in history.calls.iter().enumerate() {
        answered[call.connection].extend(call.answer.is_some().then_some(id));
    }
    (answered.iter().zip(&history.connections))
        .try_for_each(|(calls, connection)| judge.check_connection(calls, paces[connection.node]))
}

struct Judge<'a> {
    history: &'a History,
    model: &'a Model,
    plan: &'a Plan,
    unsettled: Spells,
}

/// The latest times at which a call goes to its shard, and at which its result comes back.
struct Schedule<'a> {
    call: &'a Call,
    leaves: Duration,
    returns: Duration,
}

/// Until when the earlier calls of a connection can hold up the next.
#[derive(Default)]
struct Ahead<'a> {
    /// The answer to the last call that holds up all behind it.
    barrier: Duration,
    write_leaves: Duration,
    write_answered: Duration,
    /// The end of the reads since the last write, if they stay out of the log.
    reads_end: Duration,
    /// The last watched transaction. That may wait for its turn, so no command for another shard goes before its answer,
    /// nor any write behind one.
    watched: Option<&'a Call>,
    /// A hand-out waits for the answers of those that are for other shards.
    saves: Vec<&'a Call>,
    is_strict: bool,
}

impl<'a> Judge<'a> {
    fn check_connection(&self, calls: &[CallId], pace: Pace) -> Verdict {
        let mut ahead = Ahead::default();
        let schedules = calls.iter().map(|&id| self.schedule(id, pace, &mut ahead));
        let schedules = Vec::from_iter(schedules);
        let (mut last_reply, mut delivered) = (Duration::ZERO, Duration::ZERO);
        for (place, (&id, own)) in calls.iter().zip(&schedules).enumerate() {
            // A read that has not left when a later write comes may go through the log with it.
            let mut beside = schedules[place..].iter().take_while(|it| it.call.sent <= own.leaves);
            let carrier =
                beside.find(|it| is_write(it.call)).filter(|_| own.call.sent < last_reply);
            let due = own.returns.max(carrier.map_or(last_reply, |it| it.returns.max(last_reply)));
            last_reply = own.call.answered();
            let stopped = self.history.connections[own.call.connection].stopped_sending;
            let due = if stopped.is_some_and(|it| it < due) { due.max(delivered) } else { due };
            if self.model.effect_of(id).is_some_and(|(_, it)| !it.took.is_empty()) {
                delivered = last_reply + DELIVERY + pace.intake;
            }
            let is_fine = last_reply <= due || !self.is_bounded(own.call);
            let described = || self.history.describe(id);
            promise!(
                "calm answer time",
                is_fine,
                "due at {due:.4?}, by {pace:.0?}: {}",
                described()
            );
        }
        Ok(())
    }

    fn schedule(&self, id: CallId, pace: Pace, ahead: &mut Ahead<'a>) -> Schedule<'a> {
        let call = &self.history.calls[id];
        let pace = pace.with_delay(self.history.request_delay_in(call.sent..call.answered()));
        let mut leaves = call.sent.max(ahead.barrier) + pace.intake;
        let watched = ahead.watched.filter(|it| self.may_go_elsewhere(call, it));
        let turn_is_over = watched.map_or(Duration::ZERO, Call::answered);
        let returns;
        if is_write(call) {
            // A script is first loaded in the other shards, and an id is first bound in its own.
            if self.model.is_script(&call.ask) || matches!(call.ask, Ask::Once(..)) {
                leaves += pace.commit + pace.changes_of_shard;
            }
            leaves =
                leaves.max(if ahead.is_strict { ahead.write_answered } else { ahead.write_leaves });
            leaves = leaves.max(turn_is_over);
            ahead.saves.retain(|it| it.answered() >= call.sent);
            if hands_out(self.model, call) {
                let awaited = ahead.saves.iter().filter(|it| self.may_be_apart(call, it));
                leaves = awaited.map(|it| it.answered()).fold(leaves, Duration::max);
            }
            ahead.saves.extend(saves(self.model, call).then_some(call));
            let follows_write = leaves < ahead.write_answered;
            leaves = if follows_write { leaves } else { leaves.max(ahead.reads_end) };
            let changes = if call.sent < ahead.write_answered {
                pace.changes_of_shard
            } else {
                Duration::ZERO
            };
            // A wrong guess that it will change nothing costs a read.
            if !follows_write && self.may_be_tried(id) {
                leaves += pace.read;
            }
            // A watched transaction is sent again for as long as it may wait for its turn.
            if let Ask::Transaction { guard: Some(guard), .. } = call.ask
                && self.has_rival(call)
            {
                let turn = replica::Level::SECOND.lifetimes().turn();
                leaves = leaves.max(self.history.calls[guard].answered() + turn + pace.commit);
            }
            returns = leaves + changes + pace.commit;
            (ahead.write_leaves, ahead.write_answered) = (leaves, call.answered());
            if matches!(call.ask, Ask::Transaction { guard: Some(_), .. })
                && self.plan.all_shards() > 1
            {
                ahead.watched = Some(call);
            }
        } else {
            leaves = leaves.max(ahead.write_answered);
            // An answer that is older than the one ahead of it is read again.
            returns = leaves + 2 * pace.read;
            ahead.reads_end = returns.min(call.answered());
            ahead.write_leaves = ahead.write_leaves.max(turn_is_over);
        }
        ahead.is_strict |= call.ask.begins_strict_pipeline();
        let is_flush = matches!(call.ask, Ask::Flush { .. }) && self.plan.all_shards() > 1;
        if is_flush
            || !self.is_bounded(call)
            || !is_write(call) && !matches!(call.ask, Ask::Read(_))
        {
            ahead.barrier = call.answered();
        }
        Schedule { call, leaves, returns }
    }

    /// Whether their gateway may have taken the call to need another shard than a transaction that is still out.
    fn may_go_elsewhere(&self, call: &'a Call, watched: &'a Call) -> bool {
        let only_key = |it: &'a Call| only_slot(self.model, it).and(it.ask.key());
        let keys = match &call.ask {
            _ if watched.answered() < call.sent => return false,
            _ if is_write(call) => only_key(call).map(|it| vec![it]),
            Ask::Read(text) => Some(history::Command::parse(text).map_or(Vec::new(), |it| it.keys)),
            _ => return false,
        };
        let Some((keys, own)) = keys.zip(only_key(watched)) else { return true };
        let owners = |key| believed_owners(self.history, self.model, watched, key, call.answered());
        keys.into_iter().any(|key| {
            self.model.slot_of(key) != self.model.slot_of(own)
                && BTreeSet::from_iter([key, own].into_iter().flat_map(owners)).len() > 1
        })
    }

    /// Whether their gateway may have sent a write and an earlier one to different shards.
    fn may_be_apart(&self, call: &Call, earlier: &Call) -> bool {
        let Some(keys) = call.ask.key().zip(earlier.ask.key()) else { return true };
        let owners = |key| believed_owners(self.history, self.model, earlier, key, call.answered());
        BTreeSet::from_iter([keys.0, keys.1].into_iter().flat_map(owners)).len() > 1
    }

    /// No pop is tried from a key that has lately given its node a job.
    fn may_be_tried(&self, id: CallId) -> bool {
        let (history, call) = (self.history, &self.history.calls[id]);
        let process = |it: &Call| (history.node_of(it), history.connections[it.connection].boot);
        let is_lone_pop = |id| {
            tried_as_read(&history.calls[id]).is_some_and(|it| it.effect == history::Effect::Pop)
                && !history.compounds.contains(&id)
        };
        let has_got_job = |other: CallId| {
            let it = &history.calls[other];
            it.success().is_some_and(|(at, _)| at <= call.sent && call.answered() < at + BUSY_FOR)
                && (process(it), it.ask.key()) == (process(call), call.ask.key())
                && is_lone_pop(other)
                && self.model.effect_of(other).is_some_and(|(_, it)| !it.took.is_empty())
        };
        let mut recent =
            (0..id).rev().take_while(|&it| call.sent < history.calls[it].sent + BUSY_FOR);
        tried_as_read(call).is_some() && !(is_lone_pop(id) && recent.any(has_got_job))
    }

    /// Whether a transaction of another node may have lost its watch on the same key, and still have its place in line.
    fn has_rival(&self, call: &Call) -> bool {
        let (history, turn) = (self.history, replica::Level::SECOND.lifetimes().turn());
        // A guard is the `GET` of the watched key.
        let watched = |it: &Call| match it.ask {
            Ask::Transaction { guard: Some(guard), .. } => Some(&history.calls[guard].ask),
            _ => None,
        };
        let mut earlier = history.calls.iter().take_while(|it| it.sent < call.answered());
        earlier.any(|it| {
            watched(it).is_some_and(|key| Some(key) == watched(call))
                && history.node_of(it) != history.node_of(call)
                && it
                    .success()
                    .is_none_or(|(at, answer)| *answer == Answer::Nil && call.sent < at + turn)
        })
    }

    /// The other calls have only the limits in `contract`.
    fn is_bounded(&self, call: &Call) -> bool {
        let is_paced = self.plan.paces_writes() && is_write(call);
        call.success().is_some()
            && call.ask.timeout().is_none()
            && !matches!(call.ask, Ask::Setting(_))
            && !is_long(call)
            && !super::crossings::may_await_release(&call.ask, self.plan)
            && !is_paced
            && !self.unsettled.touch(call.sent..call.answered())
    }
}

fn is_write(call: &Call) -> bool {
    !call.ask.writes().is_empty()
}

fn is_long(call: &Call) -> bool {
    matches!(&call.ask, Ask::Read(it) | Ask::Write(it) if scripted::is_long(it))
}

/// When a connection had enough jobs unanswered for a convoy, and its node did hold keys for them. Others may meet those holds, and later their notice.
fn convoys(history: &History, model: &Model) -> Vec<Span> {
    let mut jobs = vec![(None, Vec::<Span>::new()); history.connections.len()];
    for call in history.calls.iter().filter(|it| it.answer.is_some()) {
        let (saved_at, spans) = &mut jobs[call.connection];
        if hands_out(model, call) {
            spans.extend(saved_at.take().map(|since| since..call.answered()));
        } else if saves(model, call) {
            saved_at.get_or_insert(call.sent);
        }
    }
    let mut convoys = Vec::new();
    for ((_, spans), connection) in jobs.iter().zip(&history.connections) {
        let together = spans.windows(CONVOY_JOBS).map(|it| (&it[0], &it[CONVOY_JOBS - 1]));
        let together = together.filter(|(first, last)| last.start <= first.end);
        convoys.extend(together.map(|(first, last)| first.start..last.end).filter(|it| {
            let span = (connection.node, it.start)..=(connection.node, it.end);
            history.plain_holds.range(span).next().is_some()
        }));
    }
    let first = convoys.iter().map(|it| it.start).min().unwrap_or(Duration::MAX);
    convoys.extend(history.met_notices.iter().filter(|&&at| at >= first).map(|&at| at..at));
    convoys
}

/// The times at which more than its own work may slow a call.
fn unsettled(history: &History, model: &Model, plan: &Plan) -> Spells {
    let followed_by = |time| move |it: Span| it.start..it.end.saturating_add(time);
    // Each node starts at the time zero, and each lane is closed until its shard has been founded.
    let lanes = || history.closures.values().map(|it| it.iter().map(|&(from, to)| from..to));
    let (foundings, closures) =
        (lanes().flat_map(|it| it.take(1)), lanes().flat_map(|it| it.skip(1)));
    let faults = history.troubles.spans().filter(|it| !it.end.is_zero()).chain(closures);
    // A node that is asked to stop holds transactions back before its lanes close.
    let faults = faults.chain(history.leaves.iter().map(|&(_, at)| at..at));

    let changes = history.maps.changes.iter().map(|&(at, ..)| at);
    let hand_overs = changes.map(|at| at.saturating_sub(super::ownership::HAND_OVER_MAX)..at);
    let steps = history.wall_steps.iter().map(|&at| at..at);
    let is_large = |it: &&Call| {
        large::bytes_in(&it.ask) + it.success().map_or(0, |it| large::bytes_in_answer(it.1)) > 0
    };
    // Only on finite nodes does a long request take time that others must wait for.
    let stalls = |it: &Call| plan.capacity.is_some() && is_long(it);
    let large = history.calls.iter().filter(|it| is_large(it) || stalls(it));
    let large = large.map(|it| (it.sent, &it.answer));
    let floods = history.broadcasts.messages.iter().filter(|it| it.padding > 0);
    let large = large.chain(floods.map(|it| (it.sent, &it.answer)));
    let large = large.map(|(sent, answer)| sent..answer.as_ref().map_or(sent, |it| it.0));
    let hold_ups =
        foundings.chain(hand_overs).chain(steps).chain(large).chain(convoys(history, model));

    // Every clock has just leapt by days when the audit begins.
    let audit = history.calls.get(history.audit).filter(|_| history.audit > 0);
    (faults.map(followed_by(SETTLING)))
        .chain(hold_ups.map(followed_by(CATCHING_UP)))
        .chain(audit.map(|it| it.sent..Duration::MAX))
        .collect()
}
