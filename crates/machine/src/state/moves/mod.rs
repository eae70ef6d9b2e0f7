//! A shard's part in moving slots, as giver and as taker. docs/internals/moves.md explains the protocol.
//!
//! ```text
//!   giver   Start ── Warn ── Give ───────────── Release ───────────── End
//!   taker      Open ── Parcel … Parcel ── Parcel with Take ── Late … Late
//! ```
//!
//! If *take* is late, the taker is sent `Decline`, and `TakeBack` then returns the giver to copying.
//!
//! The steps are ordinary ops, which the giver's `replica::mover` sends. Any of them may be lost,
//! repeated or late, or come from a replica that is behind, so each names its move and says what it
//! expects. A step that does not fit does nothing.

mod claims;
mod giver;
mod owners;
mod steps;
mod taker;

use bytes::Bytes;
use cluster::{ShardId, SlotSet};
use level::{Level, Lifetimes};
use prost::Message;
use resp::Reply;
use timestamp::Time;
use wire::{Holdings, Malformed, MoveCommand, ShardState};

use super::State;
use crate::Rule;
pub use claims::Claims;
pub use giver::{Departure, Phase};
use owners::Owners;
pub use steps::*;
pub(super) use taker::Builders;
use taker::{Arrival, SavedArrival};

/// What a shard owns, and the moves that it takes part in.
#[derive(Clone, Default)]
pub struct Moves {
    /// The keyspace is told of each change to these two.
    pub(super) owned: SlotSet,
    pub(super) owned_since: Time,
    /// Only gateways are told of this. It is not saved, so no command may depend on it.
    last_change: Option<wire::SlotChange>,
    /// The slots that it has owned, and owns no longer.
    former: Option<SlotSet>,
    /// When its [`Holdings`] last changed.
    changed: Time,
    /// Its last move as a giver. It has one at a time.
    departure: Option<Departure>,
    /// The last move from each giver. One that has ended is kept, to say how it did.
    arrivals: Vec<Arrival>,
    owners: Owners,
}

#[derive(Message)]
pub(super) struct SavedMoves {
    #[prost(message, required, tag = "1")]
    owned: SlotSet,
    #[prost(message, required, tag = "2")]
    owned_since: Time,
    #[prost(message, required, tag = "3")]
    changed: Time,
    #[prost(message, optional, tag = "4")]
    departure: Option<Departure>,
    #[prost(message, repeated, tag = "5")]
    arrivals: Vec<SavedArrival>,
    #[prost(message, required, tag = "15")]
    owners: Owners,
    #[prost(message, optional, tag = "17")]
    former: Option<SlotSet>,
}

impl Moves {
    pub fn owned(&self) -> &SlotSet {
        &self.owned
    }

    pub fn departure(&self) -> Option<&Departure> {
        self.departure.as_ref()
    }

    pub fn owners(&self) -> &Owners {
        &self.owners
    }

    /// Differs whenever [`Moves::holdings`] would.
    pub fn changed(&self) -> Time {
        self.changed
    }

    /// When the shard last gained or lost a slot.
    pub fn owned_since(&self) -> Time {
        self.owned_since
    }

    /// Whether it has given slots away, and does not know yet whether they were taken.
    #[inline]
    pub fn is_handing_over(&self) -> bool {
        self.departure.as_ref().is_some_and(|it| it.phase == Phase::Given as i32)
    }

    pub fn is_receiving(&self) -> bool {
        self.arrivals.iter().any(Arrival::is_staging)
    }

    /// Whether no move, in or out, still needs this shard.
    pub fn is_idle(&self) -> bool {
        self.departure.as_ref().is_none_or(|it| it.has_ended())
            && self.arrivals.iter().all(Arrival::has_ended)
    }

    /// Whether the shard has slots, or by its map of owners has had some.
    pub fn has_ever_owned(&self, me: ShardId) -> bool {
        let map = self.owners.map();
        !self.owned.is_empty()
            || map.last_move(me).is_some()
            || !map.slots_where(|owner| owner == me).is_empty()
    }

    /// Lives are being put off. Returns the slots that it has given, and that may yet come back.
    pub(super) fn note_put_off(&mut self) -> SlotSet {
        let given = self.departure.as_mut().filter(|it| it.phase() == Phase::Given);
        given.map_or_else(SlotSet::default, |departure| {
            departure.has_put_off = true;
            departure.slots.clone()
        })
    }

    /// The slots of the moves to this shard that have not ended.
    fn arriving(&self) -> SlotSet {
        let unfinished = self.arrivals.iter().filter(|it| !it.has_ended());
        unfinished.flat_map(|it| it.slots().ranges()).collect()
    }

    pub fn holdings(&self, as_of: Time) -> Holdings {
        let warned = self.departure.as_ref().filter(|it| it.give_at.is_some());
        let shards_in = |state| self.owners.map().shards_in(state).map(|it| it.0 as u32).collect();
        Holdings {
            active: shards_in(ShardState::Active),
            closed: shards_in(ShardState::Closed),
            as_of,
            events: self.owners.map().events(),
            owned: self.owned.clone(),
            former: self.former.clone(),
            leaving: warned.map(|it| it.slots.clone()).unwrap_or_default(),
            give_at: warned.and_then(|it| it.give_at).unwrap_or_default(),
            is_handing_over: self.is_handing_over(),
            brake: self.departure.as_ref().and_then(Departure::brake).cloned().map(Box::new),
            last_change: self.last_change,
        }
    }

    pub(super) fn next_chore(&self, lifetimes: Lifetimes) -> Option<Time> {
        self.departure.as_ref()?.next_chore(lifetimes)
    }

    pub(super) fn save(&self) -> SavedMoves {
        SavedMoves {
            owned: self.owned.clone(),
            former: self.former.clone(),
            owned_since: self.owned_since,
            changed: self.changed,
            departure: self.departure.clone(),
            arrivals: self.arrivals.iter().map(Arrival::save).collect(),
            owners: self.owners.clone(),
        }
    }

    pub(super) fn load(saved: SavedMoves) -> Result<Moves, Malformed> {
        let SavedMoves { owned, former, owned_since, changed, departure, arrivals, owners } = saved;
        let arrivals = Vec::from_iter(arrivals.into_iter().map(Arrival::load));
        let is_sound = owned.is_sound()
            && former.iter().all(SlotSet::is_sound)
            && owners.is_sound()
            && departure.as_ref().is_none_or(|it| it.slots.is_sound())
            && arrivals.iter().all(|it| it.slots().is_sound());
        let moves = Moves {
            owned,
            former,
            owned_since,
            last_change: None,
            changed,
            departure,
            arrivals,
            owners,
        };
        is_sound.then_some(moves).ok_or(Malformed::Content("a damaged set of slots"))
    }

    /// No slot is in two roles at once.
    pub(super) fn check_invariants(&self) {
        let frozen = self.departure.iter().filter(|it| it.phase() == Phase::Given);
        let staged = self.arrivals.iter().filter(|it| it.is_staging());
        let mut used = self.owned.clone();
        for slots in frozen
            .map(|it| &it.slots)
            .chain(staged.map(Arrival::slots))
            .chain([self.owners.set_aside()])
        {
            assert!(used.is_disjoint(slots));
            used = used.union(slots);
        }
    }
}

impl State {
    /// Runs a step of a move. A step for a taker is answered with its [`Standing`].
    pub(super) fn run_move_step(
        &mut self,
        encoded: &Bytes,
        history: &mut keyspace::history::Recorder,
    ) -> Reply {
        let Ok(Step { id, giver, restarts, level, action: Some(action) }) =
            Step::decode(encoded.clone())
        else {
            return Reply::error("ERR a malformed step of a move");
        };
        // A step can outlive the disks from which it was made, in a gateway or on the network.
        let moves = &self.tables.moves;
        let own_taker = moves.departure.as_ref().filter(|_| !action.is_for_taker());
        let taker = own_taker.map_or(self.shard, Departure::taker_id);
        if restarts.lacks_any_of(moves.owners.map().restarts(ShardId(giver as usize), taker))
            && Rule::RestartVoidsSteps.is_kept()
        {
            return Reply::error("ERR a shard has restarted since this step of a move was made");
        }
        let standing = match action {
            // The giver's slots may hold what this shard cannot read. Its level shows that an operator has
            // finished the upgrade, so this shard follows if it can, and the giver then sends the step again.
            Action::Open(_) | Action::Parcel(_) if Level(level) > self.level() => {
                if self.tables.levels.raise_to(Level(level)) {
                    return Reply::error("ERR this shard is only now rising to the giver's level");
                }
                self.refuse_arrival(giver, id)
            }
            Action::Open(slots) if slots.is_sound() => self.open_arrival(giver, id, slots),
            Action::Decline(it) if it.slots.is_sound() => self.decline_arrival(giver, id, it),
            Action::Open(_) | Action::Decline(_) => Standing::default(),
            Action::Parcel(parcel) => self.receive_parcel(giver, id, parcel, history),
            Action::Refuse(()) => self.refuse_arrival(giver, id),
            Action::Late(late) => self.receive_late(giver, id, *late),
            own => {
                self.advance_departure(id, own);
                self.record_departure();
                return Reply::OK;
            }
        };
        Reply::Bulk(standing.encode_to_vec().into())
    }

    pub(super) fn run_move_command(&mut self, command: &MoveCommand) -> Reply {
        let outcome = match command {
            MoveCommand::Start(start) => self.start_move(start),
            MoveCommand::Cancel(()) => self.cancel_move(),
            MoveCommand::Describe(()) => return self.describe_moves(),
            MoveCommand::Close(()) => self.close(),
            MoveCommand::Adopt(slots) => self.adopt(slots),
            MoveCommand::Discard(()) => {
                self.discard();
                Ok(())
            }
        };
        self.record_departure();
        outcome.map_or_else(Reply::error, |()| Reply::OK)
    }

    /// Any slot that the shard gains by this gets a new epoch.
    fn set_owned(&mut self, owned: SlotSet) {
        let gained = owned.difference(&self.tables.moves.owned);
        self.record_gain(&gained);
        let age = self.tables.measured_age();
        if let Some(traces) = self.tables.once.traces.as_mut().filter(|_| !gained.is_empty()) {
            traces.note_gap(age);
        }
        self.tables.kept_places.open(&gained, self.tables.stamp + self.lifetimes().kept_place());
        self.change_owned(owned);
    }

    fn change_owned(&mut self, owned: SlotSet) {
        let remembers = self.level().reaches(level::Level::SECOND);
        let (moves, time) = (&mut self.tables.moves, self.tables.stamp);
        let former = moves.former.take().unwrap_or_default().union(&moves.owned).difference(&owned);
        moves.former = (remembers && !former.is_empty()).then_some(former);
        self.trail.record(time, &[], || super::StepKind::Owns(owned.clone()));
        self.keyspace.set_owned(owned.clone(), time);
        moves.last_change = Some(wire::SlotChange { at: time, previous: moves.owned_since });
        (moves.owned, moves.owned_since, moves.changed) = (owned, time, time);
    }
}
