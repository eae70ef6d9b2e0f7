//! Which calls must follow which, because one was answered before the other was sent.
//!
//! Each answer reaches some *audiences*, and each call belongs to one. A call must follow every
//! answer that had reached its audience when it was sent. With right clocks that is every earlier
//! answer, which makes the serial order a strict one.

use std::collections::BTreeMap;
use std::time::Duration;

use order::Time;

use crate::system::history::{CallId, Clocks, ConnectionId, Reads};
use crate::system::{History, Plan};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Audience {
    Region(usize),
    /// A node, in one run of its program.
    Process(usize, u64),
    /// A connection that allows stale reads.
    Connection(ConnectionId),
}

/// An answer and a call of the same instant come in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Moment {
    Answered(CallId),
    Sent(CallId),
}

/// What has happened for each audience, in order.
pub struct RealTime(BTreeMap<Audience, Vec<(Duration, Moment)>>);

impl RealTime {
    pub fn new(history: &History, plan: &Plan) -> RealTime {
        let mut audiences: BTreeMap<Audience, Vec<_>> = BTreeMap::new();
        let mut add =
            |audience, at, moment| audiences.entry(audience).or_default().push((at, moment));
        for (id, call) in history.calls.iter().enumerate() {
            let connection = history.connections[call.connection];
            let own = Audience::Connection(call.connection);
            let home = match history.clocks {
                Clocks::MostlyWrong => Audience::Process(connection.node, connection.boot),
                _ => Audience::Region(plan.region(connection.node)),
            };
            // With no fault every shard is in touch, and then all reads are linearizable.
            let allows_stale = connection.reads == Reads::ReadOnly && history.has_faults;
            let may_be_stale = allows_stale && call.ask.writes().is_empty();
            add(if may_be_stale { own } else { home }, call.sent, Moment::Sent(id));

            let Some((at, _)) = call.success() else { continue };
            if allows_stale {
                add(own, at, Moment::Answered(id));
            }
            if history.clocks == Clocks::MostlyWrong {
                add(home, at, Moment::Answered(id));
                continue;
            }
            for region in 0..plan.regions {
                let trip = history.trip(plan, connection.node, plan.host(0, region));
                add(Audience::Region(region), at + trip, Moment::Answered(id));
            }
        }
        audiences.values_mut().for_each(|moments| moments.sort());
        RealTime(audiences)
    }

    pub fn audiences(&self) -> impl Iterator<Item = impl Iterator<Item = Moment>> {
        self.0.values().map(|moments| moments.iter().map(|&(_, moment)| moment))
    }

    /// Takes the order time that each call's answer has shown. Returns, for each call, the highest
    /// one that it must follow, and the call that showed it.
    pub fn floors(&self, shown: &[Time]) -> Vec<(Time, CallId)> {
        let mut floors = vec![(0, 0); shown.len()];
        for moments in self.audiences() {
            let mut highest = (0, 0);
            for moment in moments {
                match moment {
                    Moment::Answered(id) => highest = highest.max((shown[id], id)),
                    Moment::Sent(id) => floors[id] = highest,
                }
            }
        }
        floors
    }
}
