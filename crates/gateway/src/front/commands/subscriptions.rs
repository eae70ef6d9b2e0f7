//! `SUBSCRIBE` and its kin, and what a subscriber may send.

use bytes::Bytes;
use keyspace::TopicKind;
use resp::{Args, Protocol, Reply};

use super::call::{Action, Call, Handled};
use super::permissions;
use crate::words::{is, quote};

/// The subscriptions that one command changes in one turn. The next follow once these are confirmed.
const NAMES_AT_ONCE: usize = 4096;

pub fn subscribe(call: &mut Call, args: &[Bytes], kind: TopicKind) -> Handled {
    permissions::check(call.profile, |guard, _| guard.check_topics(kind, &args[1..]))?;
    call.pubsub.check_room(call.profile.id, &args[1..])?;
    let (names, rest) = split(args);
    call.pubsub.subscribe(call.now, call.profile.id, kind, names);
    Ok(Action::Confirm { rest })
}

/// With no names, it ends all the connection's subscriptions of this kind.
pub fn unsubscribe(call: &mut Call, args: &[Bytes], kind: TopicKind) -> Handled {
    let (names, rest) = match call.pubsub.subscriber(call.profile.id) {
        Some(subscriber) if args.len() == 1 => {
            let has_more = subscriber.count(kind) > NAMES_AT_ONCE;
            let names = subscriber.names(kind).take(NAMES_AT_ONCE).cloned().collect();
            (names, has_more.then(|| args.into()))
        }
        _ => {
            let (names, rest) = split(args);
            (names.to_vec(), rest)
        }
    };
    call.pubsub.unsubscribe(call.now, call.profile.id, kind, &names);
    Ok(Action::Confirm { rest })
}

/// The names to take now, and a command for the others.
fn split(args: &[Bytes]) -> (&[Bytes], Option<Args>) {
    let (first, others) = args.split_at(args.len().min(1 + NAMES_AT_ONCE));
    let rest = || args[..1].iter().chain(others).cloned().collect();
    (&first[1..], (!others.is_empty()).then(rest))
}

/// In RESP2 a message looks like a reply, so a subscriber may send only what it can tell from one.
pub fn is_confined(call: &Call) -> bool {
    let subscriber = call.pubsub.subscriber(call.profile.id);
    call.profile.protocol == Protocol::Resp2 && subscriber.is_some_and(|it| it.has_subscriptions())
}

/// Whether a subscriber's command may run now. It must wait for earlier confirmations, unless it
/// adds to them.
pub fn admits(call: &Call, name: &[u8]) -> Result<bool, Reply> {
    const CHANGES: [&str; 6] =
        ["subscribe", "unsubscribe", "psubscribe", "punsubscribe", "ssubscribe", "sunsubscribe"];
    let is_among = |names: &[&str]| names.iter().any(|known| is(name, known));
    if is_among(&CHANGES) {
        Ok(true)
    } else if call.pubsub.subscriber(call.profile.id).is_some_and(|it| it.unanswered() > 0) {
        Ok(false)
    } else if !is_confined(call) || is_among(&["ping", "quit", "reset"]) {
        Ok(true)
    } else {
        Err(Reply::error(format!(
            "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET \
             are allowed in this context",
            quote(name).to_lowercase()
        )))
    }
}
