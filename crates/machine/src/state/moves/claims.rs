//! What a shard says of its slots and its moves, so that a backup's shards can be told apart without
//! reading their data, and a restored shard fitted among those that kept running.

use cluster::{ShardId, SlotSet};
use prost::Message;
use timestamp::Time;
use wire::OwnerMap;

use super::taker::Arrival;
use super::{Departure, Moves, Phase, Stage, Standing};
use crate::Tables;

#[derive(Clone, PartialEq, Message)]
pub struct Claims {
    /// The stamp of the shard's last envelope.
    #[prost(message, required, tag = "1")]
    pub as_of: Time,
    #[prost(message, required, tag = "2")]
    pub owned: SlotSet,
    /// Its move as a giver, if it has given the slots and the move has not ended.
    #[prost(message, optional, tag = "3")]
    pub(crate) given: Option<Departure>,
    /// Its last move from each giver.
    #[prost(message, repeated, tag = "4")]
    pub(crate) arrivals: Vec<ArrivalClaim>,
    #[prost(message, required, tag = "10")]
    pub map: OwnerMap,
    /// The slots that it has lost, and still has keys for.
    #[prost(message, required, tag = "11")]
    pub set_aside: SlotSet,
}

#[derive(Clone, PartialEq, Message)]
pub struct ArrivalClaim {
    #[prost(uint32, tag = "1")]
    pub giver: u32,
    #[prost(message, required, tag = "2")]
    pub id: Time,
    #[prost(message, required, tag = "3")]
    pub slots: SlotSet,
    #[prost(message, required, tag = "4")]
    pub standing: Standing,
}

impl Claims {
    pub fn is_sound(&self) -> bool {
        let moving = self.given.iter().map(|it| &it.slots);
        let arriving = self.arrivals.iter().map(|it| &it.slots);
        moving.chain(arriving).chain([&self.owned, &self.set_aside]).all(SlotSet::is_sound)
            && self.map.is_sound()
    }

    /// Whether [`Tables::claims`] would differ from these only in their time. This allocates nothing.
    pub fn stand_in(&self, Tables { moves, .. }: &Tables) -> bool {
        let Claims { as_of: _, owned, given, arrivals, map, set_aside } = self;
        let claimed = arrivals.iter().map(|it| (it.giver, it.id, &it.slots, it.standing));
        *owned == moves.owned
            && given.as_ref() == moves.given()
            && claimed.eq(moves.arrivals.iter().map(Arrival::outline))
            && map == moves.owners.map()
            && set_aside == moves.owners.set_aside()
    }

    /// Its move, if it has given the slots and still has their contents.
    pub(crate) fn frozen(&self) -> Option<&Departure> {
        self.given.as_ref().filter(|it| it.phase() == Phase::Given)
    }

    pub(crate) fn has_taken(&self, departure: &Departure) -> bool {
        self.arrivals.iter().any(|it| {
            (it.giver, it.id) == (departure.giver, departure.id)
                && matches!(it.standing.stage(), Stage::Taken | Stage::Finished)
                && !it.standing.took_before(departure.given_at)
        })
    }
}

impl Departure {
    pub fn taker_id(&self) -> ShardId {
        ShardId(self.taker as usize)
    }

    pub(super) fn has_been_taken(&self) -> bool {
        matches!(self.phase(), Phase::Draining | Phase::Done)
    }
}

impl Tables {
    pub fn claims(&self) -> Claims {
        Claims {
            as_of: self.stamp,
            owned: self.moves.owned.clone(),
            given: self.moves.given().cloned(),
            arrivals: self.moves.arrivals.iter().map(Arrival::claim).collect(),
            map: self.moves.owners.map().clone(),
            set_aside: self.moves.owners.set_aside().clone(),
        }
    }
}

impl Moves {
    fn given(&self) -> Option<&Departure> {
        self.departure.as_ref().filter(|it| matches!(it.phase(), Phase::Given | Phase::Draining))
    }

    /// The moves of a shard that is founded at `time` with `slots`, and that was saved with these.
    /// It takes up only its moves with running shards: `leaving`, and those that it has `taken`.
    pub(in crate::state) fn restored(
        &self,
        time: Time,
        slots: &SlotSet,
        leaving: Option<Departure>,
        taken: &[Departure],
        bid: OwnerMap,
    ) -> Moves {
        let owned = leaving.as_ref().map_or(slots.clone(), |it| slots.difference(&it.slots));
        let arrival = |departure: &Departure| {
            let saved = self.arrivals.iter().find(|it| it.has_taken(departure));
            saved.cloned().unwrap_or_else(|| Arrival::taken(departure))
        };
        let arrivals = taken.iter().map(arrival).collect();
        Moves {
            owned,
            former: None,
            owned_since: time,
            last_change: None,
            changed: time,
            departure: leaving,
            arrivals,
            owners: self.owners.restored(bid, &slots.difference(&self.owned)),
        }
    }
}
