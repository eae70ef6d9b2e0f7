//! Whether a gateway is thought to be there, so that no job is handed to the waiting workers of a dead one.
//!
//! A wrong guess costs only time. A waiter that is passed over is void, and its gateway sends it again with its place in line.

use level::Level;
use prost::Message;

use crate::payload::Payload;

/// How a session's last batch came.
#[derive(Clone, Copy, Message)]
pub struct Route {
    #[prost(uint32, tag = "1")]
    lane: u32,
    /// That lane's replica has lost the gateway since.
    #[prost(bool, tag = "2")]
    is_broken: bool,
}

/// What the author of the envelope that is being applied knew of lanes and gateways.
#[derive(Default)]
pub struct Presence {
    /// Absent below level 4, where sessions have no routes.
    author: Option<u32>,
    lost_lanes: u32,
    absent: Vec<u64>,
}

impl Presence {
    pub fn take_from(payload: &mut Payload, level: Level) -> Presence {
        Presence {
            author: level.reaches(Level::FOURTH).then_some(payload.author),
            lost_lanes: payload.lost_lanes,
            absent: std::mem::take(&mut payload.absent),
        }
    }

    /// The sessions whose routes [`Presence::review`] may change.
    pub fn absent(&self) -> &[u64] {
        &self.absent
    }

    /// A session that has moved to another lane is no longer the author's to report.
    pub fn review(&self, session: u64, route: &mut Option<Route>) {
        if route.map(|it| it.lane) == self.author {
            *route = self.route_of(session);
        }
    }

    /// The route of a session that has a batch in this envelope. The author's report is newer than that batch.
    pub fn route_of(&self, session: u64) -> Option<Route> {
        Some(Route { lane: self.author?, is_broken: self.absent.contains(&session) })
    }

    pub fn is_lost(&self, route: Route) -> bool {
        route.is_broken || self.lost_lanes.unbounded_shr(route.lane) & 1 == 1
    }
}
