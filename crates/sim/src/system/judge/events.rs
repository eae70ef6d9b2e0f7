//! No client keeps a copy that is out of date, and each keyspace notification comes once, in order and soon.

use std::time::Duration;

use super::serial::ROUNDING;
use crate::system::history::{Ask, ConnectionId};
use crate::system::troubles::{AFTERMATH, Spells};
use crate::system::workload::sessions::{Listener, Session};
use crate::system::{History, Verdict, promise};

/// With no fault, news comes within this long. An expiry needs the next sweep, and a commit.
const PROMPTLY: Duration = Duration::from_secs(1);

/// The events of a session.
const EVENTS: [&str; 3] = ["set", "expire", "expired"];

/// Returns how many copies were invalidated, and how many expiries were heard of.
pub fn check(history: &History) -> Verdict<(u64, u64)> {
    let faults = history.unhealed(|_| true, Duration::MAX);
    for copy in &history.copies {
        let Some(outdated) = copy.outdated else { continue };
        let dropped = copy.invalidated.unwrap_or(end_of(history, copy.connection));
        let is_prompt = dropped <= outdated || faults.longest_calm(outdated..dropped) <= PROMPTLY;
        promise!("invalidations", is_prompt, "{copy:?} was kept until {dropped:?}");
    }
    let log = &history.sessions;
    for listener in &log.listeners {
        let mut heard = vec![Vec::new(); log.sessions.len()];
        listener
            .events
            .iter()
            .for_each(|(at, number, event)| heard[*number].push((*at, &event[..])));
        for (number, (session, heard)) in log.sessions.iter().zip(heard).enumerate() {
            let flaw = flaw_in(history, &faults, listener, session, &heard);
            let (connection, told) = (listener.connection, flaw.unwrap_or_default());
            promise!(
                "notifications",
                flaw.is_none(),
                "{told}: c{connection} got {heard:?} of {number}, {session:?}"
            );
        }
    }
    let invalidated = history.copies.iter().filter(|it| it.invalidated.is_some());
    let expiries = log.listeners.iter().flat_map(|it| &it.events).filter(|it| it.2 == "expired");
    Ok((invalidated.count() as u64, expiries.count() as u64))
}

fn end_of(history: &History, connection: ConnectionId) -> Duration {
    history.connections[connection].ended.expect("every connection ends with the run")
}

fn flaw_in(
    history: &History,
    faults: &Spells,
    listener: &Listener,
    &Session { life, sent, ref answer }: &Session,
    heard: &[(Duration, &str)],
) -> Option<&'static str> {
    let events = Vec::from_iter(heard.iter().map(|&(_, event)| event));
    let is_early = |&(at, event): &(Duration, &str)| {
        event == "expired" && at + ROUNDING + history.overstated_by(at) < sent + life
    };
    if !events.is_empty() && !EVENTS.windows(events.len()).any(|part| part == events) {
        return Some("repeated or out of order");
    } else if heard.iter().any(is_early) {
        return Some("too early");
    }
    let answered = match answer.as_ref().map(|(at, answer)| (*at, answer.code())) {
        Some((at, None)) => at,
        Some((_, Some("UNKNOWN"))) | None => return None,
        Some(_) => return (!events.is_empty()).then_some("never written"),
    };
    // A shard that was out of reach gets the setting from the others.
    let configured = history.sessions.configured.clone().expect("no session comes before that");
    let is_configured = !history.had_faults_by(configured.end)
        || configured.end < sent && faults.longest_calm(configured.end..sent) > AFTERMATH;
    let ended = end_of(history, listener.connection).max(answered);
    let may_be_flushed = || {
        let mut calls = history.calls.iter().filter(|it| matches!(it.ask, Ask::Flush { .. }));
        calls.any(|it| it.success().is_none_or(|(at, _)| at > sent))
    };
    let owed = match faults.longest_calm(answered..ended) {
        _ if !is_configured || sent < listener.begun => return None,
        calm if calm > life + PROMPTLY && !may_be_flushed() => 3,
        calm if calm > PROMPTLY => 2,
        _ => 0,
    };
    (events.len() < owed || !EVENTS.starts_with(&events)).then_some("missing")
}
