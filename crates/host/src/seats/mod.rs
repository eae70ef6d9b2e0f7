//! How a spare takes a seat. docs/internals/seats.md has the reasons.
//!
//! ```text
//!   Spare ── Call, in rounds ──►  Desk of each holder in its region      "are you there? who else calls?"
//!         └─ Call, if silent ──►  Desk of that seat's other replicas     "do you hear it? appoint me"
//! ```
//!
//! Nobody calls a spare. Each `Desk` is a notice board, on which spares find each other and the operator's orders.
//!
//! ```text
//! message  calls and replies
//! desk     what a holder answers, and what it puts in its shards' logs
//! lookout  which seats a spare finds vacant
//! pairing  which of those is its own to take
//! trials   whether its disk could hold one
//! spare    its steps: copy, appoint, start
//! ```

mod desk;
mod lookout;
mod message;
mod pairing;
mod spare;
mod trials;

use std::time::Duration;

use cluster::Fleet;

pub(crate) use desk::Desk;
pub use desk::SeatEvent;
pub use message::{Call, Held, Hindrance, Notice, Reply};
pub use spare::{Cause, Spare, SpareOutput};

use crate::CONNECT_TIMEOUT;

/// The time between two calls of a spare that has nothing to do.
fn round(fleet: &Fleet) -> Duration {
    fleet.replace_after.map_or(CONNECT_TIMEOUT, |wait| CONNECT_TIMEOUT.min(wait / 10))
}

/// For how long a call or a reply shows that its sender is there. That allows for one that is lost, and a new dial.
fn lapse(fleet: &Fleet) -> Duration {
    2 * round(fleet) + CONNECT_TIMEOUT
}

/// The rules that the simulator takes out, one at a time, to show that it would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A seat's silence counts only while the spare hears most of its region and the seat's other replicas.
    SilenceNeedsWitnesses,
    /// A spare that hears only a minority of its region takes nothing.
    SparesHearTheirRegion,
    /// An appointment is logged only after a majority without the seat has answered anew.
    AppointmentsAwaitEchoes,
    /// No seat is vacant while one of its other replicas hears its holder.
    PeersMustMissTheHolder,
    /// With more than `max_missing` seats silent, a spare waits for `replace_many_after`.
    ManyMissingWaitLonger,
    /// Spares share out the vacant seats, and at most `max_rebuilds` of them copy.
    SparesPair,
    /// A spare that has stopped calling has no claim.
    NoticesLapse,
    /// A holder stops on purpose only in its turn.
    StopsTakeTurns,
    /// A former holder keeps its data until its successor says that it has settled.
    DataOutlastsTheChange,
}

switch::rules!(Rule);
