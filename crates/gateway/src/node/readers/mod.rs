//! Several gateways in one node, which its clients see as one.
//!
//! The *first* gateway accepts every connection, and runs every command but plain reads. So all that spans connections
//! stays in one place. Under load it *lends* a connection that is reading to a *reading gateway*, or *reader*, which is a whole gateway on a
//! thread of its own. The connection comes back at once with any other command, and whenever the first gateway *recalls* it.
//!
//! ```text
//! roster   the first gateway's list of its reading gateways, and its roll calls
//! balance  how many reading gateways the load needs, and which should pass connections on
//! tally    what a reading gateway has counted for the node
//! commons  the floor and the memory that all gateways share
//! ```

mod balance;
pub mod commons;
pub mod roster;
pub mod tally;

use std::sync::Arc;
use std::time::Duration;

use wire::GatewayId;

use crate::config::Config;
use crate::event::ClientId;
pub use balance::ThreadTime;
use commons::Commons;
use tally::Tally;

/// A reading gateway reports at least this often, and the first gateway reviews the load.
pub const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// All that a reading gateway begins with.
pub struct Charter {
    pub(crate) config: Config,
    pub(crate) commons: Arc<Commons>,
    pub(crate) seed: u64,
    /// Counts the starts of the node's reading gateways.
    pub number: u64,
}

impl Charter {
    pub fn node(&self) -> cluster::NodeId {
        self.config.node
    }
}

/// What the first gateway tells a reading gateway, beside the connections that it lends.
pub enum Order {
    Revise(Box<Config>),
    /// Report. If it `recalls`, first send every connection back.
    RollCall {
        number: u64,
        recalls: bool,
    },
    /// Send this share of the connections back, to be lent to another gateway.
    Shed {
        share: f32,
        to: GatewayId,
    },
    /// Send every connection back, report, and end.
    Retire,
}

/// What a reading gateway tells the first gateway.
#[derive(Default)]
pub struct Report {
    /// The roll call that this report answers, if any.
    pub answers: Option<u64>,
    /// See [`crate::Gateway::note_thread_time`].
    pub busy: f32,
    /// In how many shards it can read by the nearest replica.
    pub readable: usize,
    /// How many of its connections have ended since its last report.
    pub ended: usize,
    pub tally: Option<Box<Tally>>,
    pub is_last: bool,
}

/// A letter that is due. It is written only as it leaves, so that it is never out of date.
pub enum Dispatch {
    Connection(ClientId, GatewayId),
    Start(GatewayId),
    Revision(GatewayId),
    Order(GatewayId, Order),
    Report {
        has_tally: bool,
    },
    /// A report that answers this roll call.
    Answer {
        number: u64,
        is_last: bool,
    },
}

/// What a reading gateway keeps for its next report.
#[derive(Default)]
pub struct Duty {
    pub ended: usize,
    pub has_retired: bool,
}
