//! What is promised only while the clocks are right. A breach shows to clients only if one happens to
//! look in the right place, so the order's times are held against the true time.

use std::time::Duration;

use order::Time;

use super::model::Model;
use crate::system::history::{Answer, Ask, CallId, Reads};
use crate::system::{History, Verdict, promise};

/// Expiries are in whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(1);

/// A connection's writes and tokens are above every write that was answered before it opened.
pub fn check_reconnects(history: &History, model: &Model) -> Verdict {
    let calls = || history.calls[..history.audit].iter().enumerate();
    let stamp = |id| model.effect_of(id).filter(|_| model.is_sole(id)).map(|(_, it)| it.stamp);
    let mut answered: Vec<(Duration, Time, CallId)> =
        calls().filter_map(|(id, call)| Some((call.success()?.0, stamp(id)?, id))).collect();
    answered.sort();
    answered.dedup_by(|later, earlier| later.1 <= earlier.1);
    for (id, call) in calls() {
        let connection = history.connections[call.connection];
        let time = match (&call.ask, call.success()) {
            (Ask::Token, Some((_, Answer::Text(token)))) if connection.reads != Reads::ReadOnly => {
                token.parse().ok()
            }
            _ => stamp(id),
        };
        let before = answered[..answered.partition_point(|it| it.0 <= connection.opened)].last();
        if let Some((time, &(_, past, earlier))) = time.zip(before) {
            let (call, earlier) = (|| history.describe(id), || history.describe(earlier));
            promise!("reconnects", time >= past, "{} is below {}", call(), earlier());
        }
    }
    Ok(())
}

/// `read` has seen the key to which `set` gave this life, or a time after it, and found it gone.
pub fn check_expiry(history: &History, set: CallId, life: Duration, read: CallId) -> Verdict {
    let due = history.calls[set].sent + life;
    let is_early = history.calls[read].success().is_some_and(|(at, _)| at + ROUNDING < due);
    let (read, set) = (|| history.describe(read), || history.describe(set));
    promise!("expiry", !is_early, "{} misses {}", read(), set());
    Ok(())
}
