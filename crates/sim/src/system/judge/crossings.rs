//! What the model must know of requests across shards.
//!
//! It runs such a request whole, at the time of its decision, and knows nothing of holds and releases. So one that is
//! half applied or half seen shows as a wrong answer, or as a cycle in the serial order.

use std::time::Duration;

use history::Command;
use history::model::Keys;
use order::Time;
use replica::Step;
use wire::Op;
use wire::holds::Loan;

use super::excuses::Excuses;
use super::model::WriteId;
use crate::system::history::{Ask, Call};
use crate::system::troubles::{AFTERMATH, Span};
use crate::system::workload::bookers::JobAsk;
use crate::system::workload::crossers;
use crate::system::{Feature, History, Plan};

/// A write is answered within 1.5 s of its turn, and within 10 s in all.
const LAST_TURN: Duration = Duration::from_millis(8600);

/// Whether it may have keys in several slots, of which a watched one can be any.
pub fn is_crossing(ask: &Ask, plan: &Plan) -> bool {
    let keys = ask.writes().iter().filter_map(|it| Command::parse(it)).flat_map(|it| it.keys);
    let mut slots = keys.map(|key| plan.slot_of(key));
    may_meet_hold(ask)
        && (matches!(ask, Ask::Transaction { guard: Some(_), .. })
            || slots.next().is_some_and(|first| slots.any(|it| it != first)))
}

/// Whether it needs one of the keys that requests across shards hold.
pub fn may_meet_hold(ask: &Ask) -> bool {
    ask.commands().iter().flat_map(|it| it.split(' ')).any(crossers::is_shared)
        || matches!(ask, Ask::Watch(key) if crossers::is_shared(key))
        || matches!(ask, Ask::Flush { .. })
}

/// A write to held keys waits its turn. This is when that has come at the latest, given when it was `taken_up`: once the
/// requests across shards that other connections had sent by then for one of its keys have been answered, or once
/// its node has last been told to wait, if that is sooner.
///
/// In a fault it can lose its place, and the holds of a failed rival outlast that one's answer. A write that has any rival
/// then has until its node's [last step](last_step) for it.
pub fn turn_of(
    history: &History,
    plan: &Plan,
    excuses: &Excuses,
    call: &Call,
    taken_up: Duration,
) -> Duration {
    if call.ask.writes().is_empty() || !may_meet_hold(&call.ask) {
        return taken_up;
    }
    let keys = |it: &Call| {
        let watched = match it.ask {
            Ask::Transaction { guard: Some(get), .. } => history.calls[get].ask.key(),
            _ => None,
        };
        let commands = it.ask.commands();
        let words = commands.iter().flat_map(|it| it.split(' ')).chain(watched);
        Vec::from_iter(words.filter(|it| crossers::is_shared(it)).map(String::from))
    };
    let own = keys(call);
    let competes = |it: &Call| {
        is_crossing(&it.ask, plan)
            && (own.is_empty() || keys(it).iter().any(|key| own.contains(key)))
    };
    let is_rival = |it: &&Call| {
        it.answer.as_ref().is_some_and(|(at, _)| *at > taken_up)
            && it.connection != call.connection
            && competes(it)
    };
    let span = taken_up..call.answered().clamp(taken_up, taken_up + LAST_TURN);
    let may_hold_keys = |it: &Call| {
        !std::ptr::eq(it, call)
            && taken_up < it.answered().saturating_add(AFTERMATH)
            && competes(it)
    };
    if excuses.has_any_fault_in(span.clone())
        && history.calls.iter().take_while(|it| it.sent < span.end).any(may_hold_keys)
    {
        return last_step(history, call, &own, span);
    }
    let earlier = history.calls.iter().take_while(|it| it.sent <= taken_up);
    // A flush needs every key, and so those of the writes of cache keys too.
    let of_cache = history.splits.iter().filter(|it| own.is_empty() && it.sent <= taken_up);
    let of_cache =
        of_cache.filter_map(|it| Some(it.answer.as_ref()?.0)).filter(|&at| at > taken_up);
    let of_jobs = history.bookings.iter().filter(|it| own.is_empty() && it.sent <= taken_up);
    let of_jobs = of_jobs.filter(|it| matches!(it.ask, JobAsk::Enqueue(_) | JobAsk::Book(_)));
    let of_jobs = of_jobs.map(|it| it.answer.as_ref().map_or(Duration::MAX, |it| it.0));
    let rivals = earlier.filter(is_rival).map(Call::answered).chain(of_cache).chain(of_jobs);
    let last = rivals.max().unwrap_or(taken_up).max(taken_up);
    let node = history.node_of(call);
    let told = history.deferrals.range((node, taken_up)..=(node, call.answered().max(taken_up)));
    told.map(|it| it.1).next_back().map_or(taken_up, |it| it.min(last).min(taken_up + LAST_TURN))
}

/// When in this span its node was last told to wait, or sent a hold or a decision for one of the `keys`, or else when slots
/// last changed hands, since that has a request in line begin again.
fn last_step(history: &History, call: &Call, keys: &[String], span: Span) -> Duration {
    let node = history.node_of(call);
    let end = call.answered().max(span.start);
    let told = history.deferrals.range((node, span.start)..=(node, end));
    let keys = keys.iter().map(|it| wire::fingerprint(it.as_bytes()));
    let tried =
        keys.flat_map(|it| history.attempts.range((node, it, span.start)..=(node, it, end)));
    // A node that nobody has told to wait is only sending its steps again.
    let was_told = told.clone().next().is_some();
    let tried = tried.filter(|_| was_told);
    let moved =
        history.maps.changes.iter().map(|it| it.0).filter(|it| (span.start..end).contains(it));
    let steps = told.map(|it| it.1).chain(tried.map(|it| it.2)).chain(moved);
    steps.max().unwrap_or(span.start).min(span.end)
}

/// Whether it may have to wait for a release. Of the reads, only `WATCH` does, and one that finds a new life over.
pub fn may_await_release(ask: &Ask, plan: &Plan) -> bool {
    match ask {
        Ask::Read(command) => command.split(' ').any(crossers::is_mortal),
        Ask::Flush { .. } => {
            plan.features.contains(Feature::Crossings)
                || plan.features.contains(Feature::WholeJobs)
                || plan.features.contains(Feature::Eviction) && plan.all_shards() > 1
        }
        _ => may_meet_hold(ask),
    }
}

pub fn loans(step: &Step) -> Vec<Loan> {
    match Op::decode(step.op.clone()) {
        Ok((Op::Decide(decide), _)) => decide.terms.loans,
        _ => Vec::new(),
    }
}

pub fn lender<'a>(loans: &'a [Loan], key: &str) -> Option<&'a Loan> {
    loans.iter().find(|loan| loan.guests.iter().any(|it| it.wanted.key == key))
}

/// A life that the write has given to a guest goes on by the ages of its holder. The deciding shard had this `age`.
pub fn send_lives_home(
    keys: &mut Keys,
    write: WriteId,
    loans: &[Loan],
    (stamp, age): (Time, Time),
) {
    let millis = |time: Time| (time.nanos() / 1_000_000) as i64;
    for loan in loans {
        for guest in loan.guests.iter().map(|it| String::from_utf8_lossy(&it.wanted.key)) {
            if keys.has_life_from(&guest, write) {
                let shift = millis(stamp) - millis(age) - loan.written_off;
                keys.put_off_expiries(shift, |key, _| key == guest);
            }
        }
    }
}
