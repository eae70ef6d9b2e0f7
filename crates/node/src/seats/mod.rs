//! A real node as a spare, and as the holder of a seat. [`host::seats`] makes every decision.
//!
//! ```text
//!               its folder and the news give it a seat
//!   a start ──┬────────────────────────────────────────────► holder
//!             └──► spare ── appointed, with its copies ────►   │
//!                    ▲                                         │
//!                    └── runs anew, when drained or replaced ──┘
//! ```
//!
//! ```text
//! role     which of the two a process begins as
//! spare    the loop of a node without a seat: calls, copies and its own report
//! port     a spare's peer port, which takes only links for news
//! holder   a holder's answers to spares and operators, and its stepping aside
//! vacate   `waybill drain` and `waybill replace`
//! ```

pub(crate) mod holder;
mod port;
mod role;
pub(crate) mod spare;
mod trial;
mod vacate;

use cluster::{Holder, News, NodeId};
use host::seats::Notice;

pub use self::role::run;
pub use self::vacate::vacate;

fn news_of(holder: &Holder) -> News {
    News { holders: holder.into(), ..News::default() }
}

pub(crate) fn report_of(notice: &Notice) -> monitor::seats::Spare {
    let seat = |number: u32| NodeId(number as usize);
    monitor::seats::Spare {
        name: notice.node.name.clone(),
        region: notice.node.region.clone(),
        age_ms: notice.age_ms,
        taking: notice.taking.map(seat),
        transfer: None,
        held: notice.held.iter().map(|it| (seat(it.seat), it.why().to_string())).collect(),
    }
}
