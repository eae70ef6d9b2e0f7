//! `SUBSCRIBE` and its kin, and what a subscriber may send.

use bytes::Bytes;
use keyspace::TopicKind;
use resp::{Protocol, Reply};

use super::call::{Action, Call, Handled};
use super::permissions;
use crate::words::{is, quote};

pub fn subscribe(call: &mut Call, args: &[Bytes], kind: TopicKind) -> Handled {
    permissions::check(call.profile, |guard, _| guard.check_topics(kind, &args[1..]))?;
    call.pubsub.subscribe(call.now, call.profile.id, kind, &args[1..])?;
    Ok(Action::Confirm)
}

pub fn unsubscribe(call: &mut Call, args: &[Bytes], kind: TopicKind) -> Handled {
    call.pubsub.unsubscribe(call.now, call.profile.id, kind, &args[1..]);
    Ok(Action::Confirm)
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
