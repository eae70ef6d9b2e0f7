//! The changes that time alone causes. They are made at the start of an envelope, in the order of these tables.
//!
//! Each row also says when it next has work, so that a quiet shard writes an empty envelope then.

use std::time::Duration;

use keyspace::Context;
use timestamp::Time;

use super::session::Session;
use super::{State, blocking};

struct Chore {
    /// The first order time at which `run` must be called.
    due: fn(&State) -> Option<Time>,
    run: fn(&mut State, &mut Context),
}

/// For a chore that can wait for some other reason to write an envelope.
const WHENEVER: fn(&State) -> Option<Time> = |_| None;

const IN_EVERY_ENVELOPE: &[Chore] = &[
    Chore {
        due: |state| state.tables.moves.next_chore(state.lifetimes()),
        run: |state, _| state.review_departure(),
    },
    Chore {
        due: |state| state.keyspace.next_expiry(),
        run: |state, context| {
            let (time, limits) = (state.tables.stamp, state.limits());
            let most = limits.swept().saturating_add(state.tables.sweep_credit as usize);
            state.keyspace.sweep_into(context, time, most, limits);
            state.thin_tombstones();
        },
    },
    Chore {
        due: |state| Some(state.tables.time_of(state.tables.once.next_expiry()?)),
        run: |state, _| {
            let (age, most) = (state.tables.measured_age(), state.limits().swept());
            state.tables.once.forget_expired(age, most);
        },
    },
    Chore {
        due: |state| Some(state.keyspace.time_of_date(state.tables.waiters.alarms.first()?)),
        run: blocking::serve_alarms,
    },
];

/// These run at most once in `chore_interval`.
const AT_INTERVALS: &[Chore] = &[
    Chore {
        due: |state| state.tables.uploads.next_expiry(state.lifetimes()),
        run: |state, _| {
            let lifetimes = state.lifetimes();
            state.tables.uploads.forget_expired(state.tables.stamp, lifetimes);
        },
    },
    Chore { due: WHENEVER, run: |state, _| state.doubt_moved_receipts() },
    Chore {
        due: WHENEVER,
        run: |State { budget, tables, .. }, _| {
            while budget.has_time_to_spare() && tables.ledger.shed_unseen(budget) {}
        },
    },
    Chore {
        due: |state| state.tables.holds.next_chore(state.tables.next_chores),
        run: State::review_holds,
    },
    Chore { due: next_review_of_sessions, run: review_sessions },
    Chore {
        due: |state| state.tables.audience.next_lapse().map(|(time, _)| time),
        run: State::forget_lapsed_listener,
    },
    Chore {
        due: WHENEVER,
        run: |State { tables, .. }, _| {
            tables.kept_places.forget_lapsed(tables.stamp, tables.moves.is_handing_over());
        },
    },
    Chore { due: |state| soon_if(state, state.has_wake_backlog()), run: blocking::serve_backlog },
    Chore {
        due: |state| soon_if(state, !state.tables.waiters.timed_out().is_empty()),
        run: |state, _| blocking::review_timeouts(state),
    },
];

pub fn next(state: &State) -> Time {
    let chores = IN_EVERY_ENVELOPE.iter().chain(AT_INTERVALS);
    chores.filter_map(|chore| (chore.due)(state)).min().unwrap_or(Time::MAX)
}

/// `elapsed` is the time since the last envelope.
pub fn run(state: &mut State, elapsed: Duration, context: &mut Context) {
    let limits = state.limits();
    let is_late =
        state.keyspace.next_expiry().is_some_and(|it| state.tables.stamp.since(it).as_secs() > 0);
    let pace = if is_late { limits.nanos_per_late_swept() } else { limits.nanos_per_swept() };
    let earned = elapsed.as_nanos() as usize / pace;
    state.tables.sweep_credit += earned.min(limits.swept_for_time()) as u64;
    state.is_doing_chores = true;
    IN_EVERY_ENVELOPE.iter().for_each(|chore| (chore.run)(state, context));
    if state.tables.stamp >= state.tables.next_chores {
        state.tables.next_chores = state.tables.stamp + state.lifetimes().chore_interval();
        AT_INTERVALS.iter().for_each(|chore| (chore.run)(state, context));
    }
    state.is_doing_chores = false;
}

/// Lets the sweep keep up with any rate of writes.
pub fn end_envelope(state: &mut State) {
    let earned = state.budget.metered() / state.limits().work_per_swept();
    state.tables.sweep_credit = state.keyspace.next_expiry().map_or(0, |_| earned as u64);
}

impl State {
    /// When the first life ended that the last envelope has had to leave unswept, if there is one.
    pub fn unswept_since(&self) -> Option<Time> {
        let stamp = self.tables.stamp;
        self.keyspace.next_expiry().filter(|_| self.keyspace.has_ended_lives(stamp))
    }
}

fn soon_if(state: &State, has_work: bool) -> Option<Time> {
    has_work.then_some(state.tables.next_chores)
}

fn next_review_of_sessions(state: &State) -> Option<Time> {
    let (tables, lifetimes) = (&state.tables, state.lifetimes());
    let times = tables.sessions.iter().map(|(&id, session)| {
        let has_waiters = tables.waiters.has_any(id);
        let life = if has_waiters { lifetimes.waiter_lease() } else { lifetimes.session() };
        session.next_overdue(lifetimes).min(session.last_heard + life)
    });
    times.chain(soon_if(state, tables.sessions.values().any(Session::is_settling))).min()
}

/// Lists overdue receipts, and ends the waits and the sessions of gateways that have fallen silent.
fn review_sessions(state: &mut State, _: &mut Context) {
    let (time, lifetimes) = (state.tables.stamp, state.lifetimes());
    let State { tables, budget, .. } = state;
    let mut silent = Vec::new();
    tables.sessions.retain(|&id, session| {
        session.resume_settling(&mut tables.ledger, budget);
        session.move_overdue(time, &mut tables.ledger, budget);
        let silence = time.since(session.last_heard);
        if silence >= lifetimes.waiter_lease() && tables.waiters.has_any(id) {
            silent.push(id);
            return true;
        }
        silence < lifetimes.session()
            || session.has_receipts()
            || session.allow_grace(time)
            || session.has_young_batch(time, lifetimes)
    });
    silent.into_iter().for_each(|session| blocking::dismiss_session(state, session));
    state.tables.end_superseded_sessions(lifetimes.receipt());
}
