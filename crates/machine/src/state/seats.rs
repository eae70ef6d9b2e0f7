//! Who holds each of the shard's seats, and which seat may change now.
//!
//! Replicas judge when a seat should change, by what they hear. The log only settles their races: of two
//! appointments to one seat the first stands, and no seat changes while another does.

use std::collections::BTreeMap;

use cluster::Holder;
use level::Level;
use level::fixed::format::LANES_MAX;
use prost::{Message, Oneof};
use timestamp::Time;

use super::levels::Levels;
use crate::{Payload, Rule};

#[derive(Clone, PartialEq, Message)]
pub struct SeatChange {
    /// The seat's lane.
    #[prost(uint32, tag = "1")]
    lane: u32,
    #[prost(oneof = "SeatStep", tags = "2, 3, 4")]
    step: Option<SeatStep>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum SeatStep {
    #[prost(message, tag = "2")]
    Appoint(Box<Appoint>),
    /// The holder of this generation serves, and means to stay. This also ends its turn.
    #[prost(uint32, tag = "3")]
    Settled(u32),
    #[prost(message, tag = "4")]
    TakeTurn(SeatTurn),
}

#[derive(Clone, PartialEq, Message)]
pub struct Appoint {
    #[prost(message, required, tag = "1")]
    pub holder: Holder,
    /// The lane's [`Seats::generation`] when the author found the seat vacant.
    #[prost(uint32, tag = "2")]
    pub replaces: u32,
    /// The level of the new holder's release.
    #[prost(uint32, tag = "3")]
    pub level: u32,
}

/// A holder's leave to stop on purpose. It need only last until the peers see its lane sealed.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct SeatTurn {
    /// Names the holder's process, so that the next one does not stop too.
    #[prost(fixed64, tag = "1")]
    pub process: u64,
    #[prost(message, required, tag = "2")]
    pub until: Time,
}

impl SeatChange {
    pub fn new(lane: usize, step: SeatStep) -> SeatChange {
        SeatChange { lane: lane as u32, step: Some(step) }
    }

    pub fn is_sound(&self) -> bool {
        (self.lane as usize) < LANES_MAX
            && !matches!(&self.step, Some(SeatStep::Appoint(it)) if !it.holder.is_sound())
    }
}

/// Both tables are by lane.
#[derive(Clone, PartialEq, Message)]
pub struct Seats {
    #[prost(btree_map = "uint32, message", tag = "1")]
    holders: BTreeMap<u32, Holder>,
    #[prost(btree_map = "uint32, message", tag = "2")]
    turns: BTreeMap<u32, SeatTurn>,
}

impl Seats {
    /// The last holder that this log has appointed to each seat.
    pub fn holders(&self) -> impl Iterator<Item = &Holder> {
        self.holders.values()
    }

    /// That of the lane's last appointment, or zero.
    pub fn generation(&self, lane: usize) -> u32 {
        self.holders.get(&(lane as u32)).map_or(0, |it| it.generation)
    }

    pub fn turn(&self, lane: usize, now: Time) -> Option<SeatTurn> {
        self.turns.get(&(lane as u32)).copied().filter(|it| now < it.until)
    }

    pub fn is_unsettled(&self, lane: usize) -> bool {
        self.holders.get(&(lane as u32)).is_some_and(|it| !it.is_settled)
    }

    /// Whether no other seat than this lane's is changing.
    pub fn may_change(&self, lane: usize, now: Time) -> bool {
        let is_changing = |other| self.is_unsettled(other) || self.turn(other, now).is_some();
        !(0..LANES_MAX).filter(|&other| other != lane).any(is_changing)
            || !Rule::SeatsChangeInTurn.is_kept()
    }

    /// Takes in what an envelope says about seats, after what it says about levels.
    pub(super) fn follow(&mut self, payload: &mut Payload, now: Time, levels: &mut Levels) {
        if payload.seat_changes.is_empty() && payload.announcement.is_none() {
            return;
        }
        for SeatChange { lane, step } in std::mem::take(&mut payload.seat_changes) {
            step.into_iter().for_each(|step| self.take_step(lane, step, now, levels.coming()));
        }
        // What such a lane has announced may be the word of its former holder.
        let unsettled = (0..LANES_MAX).filter(|&lane| self.is_unsettled(lane));
        if Rule::AppointmentsRespectLevels.is_kept() {
            unsettled.for_each(|lane| levels.forget_announcement(lane));
        }
    }

    fn take_step(&mut self, lane: u32, step: SeatStep, now: Time, level: Level) {
        let (may_change, present) =
            (self.may_change(lane as usize, now), self.generation(lane as usize));
        match step {
            SeatStep::Appoint(it) => {
                let is_next = it.replaces == present && it.holder.generation > present;
                if may_change
                    && (is_next || !Rule::AppointmentsNameTheirGeneration.is_kept())
                    && (Level(it.level) >= level || !Rule::AppointmentsRespectLevels.is_kept())
                {
                    self.holders.insert(lane, it.holder);
                    self.turns.clear();
                }
            }
            SeatStep::Settled(generation) if generation >= present => {
                self.holders.entry(lane).and_modify(|it| it.is_settled = true);
                self.turns.remove(&lane);
            }
            SeatStep::TakeTurn(turn) if may_change && !self.is_unsettled(lane as usize) => {
                self.turns.insert(lane, turn);
            }
            SeatStep::Settled(_) | SeatStep::TakeTurn(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use cluster::{Contact, NodeId};

    use super::*;
    use crate::state::Announcement;

    const LATER: Level = Level(Level::OF_THIS_BUILD.0 + 1);

    #[derive(Default)]
    struct Log(Seats, Levels, u64);

    impl Log {
        fn apply(&mut self, mut payload: Payload) {
            self.2 += 1;
            self.1.follow(&payload);
            self.0.follow(&mut payload, Time::from_nanos(self.2), &mut self.1);
        }

        fn step(&mut self, lane: usize, step: SeatStep) {
            let seat_changes = vec![SeatChange::new(lane, step)];
            self.apply(Payload { seat_changes, ..Payload::empty() });
        }

        /// Returns whether it took effect.
        fn appoint(&mut self, lane: usize, replaces: u32, Level(level): Level) -> bool {
            let node = Contact { name: self.2.to_string(), ..Contact::default() };
            let holder = Holder::new(NodeId(lane), replaces + 1, node);
            let appoint = Appoint { holder: holder.clone(), replaces, level };
            self.step(lane, SeatStep::Appoint(appoint.into()));
            self.0.holders().any(|it| *it == holder)
        }

        fn announce_all(&mut self, level: Level) {
            for announcement in (0..3).map(|lane| Some(Announcement::new(lane, 3, level))) {
                self.apply(Payload { announcement, ..Payload::empty() });
            }
        }
    }

    #[test]
    fn the_first_appointment_stands_until_a_later_one_names_it() {
        let mut log = Log::default();
        assert_eq!([0, 0, 1].map(|replaces| log.appoint(1, replaces, LATER)), [true, false, true]);
    }

    #[test]
    fn no_seat_changes_until_the_present_holder_of_another_has_settled() {
        let mut log = Log::default();
        assert!(log.appoint(1, 0, LATER));
        log.step(1, SeatStep::Settled(0));
        log.step(2, SeatStep::TakeTurn(SeatTurn { process: 1, until: Time::MAX }));
        assert!(log.0.turn(2, Time::ZERO).is_none() && !log.appoint(2, 0, LATER));
        log.step(1, SeatStep::Settled(1));
        assert!(log.appoint(2, 0, LATER));
    }

    #[test]
    fn a_turn_holds_up_other_seats_until_it_lapses() {
        let mut log = Log::default();
        log.step(0, SeatStep::TakeTurn(SeatTurn { process: 1, until: Time::from_nanos(3) }));
        assert_eq!([(); 2].map(|()| log.appoint(1, 0, LATER)), [false, true]);
    }

    #[test]
    fn the_level_never_passes_that_of_a_new_holder() {
        let mut log = Log::default();
        log.announce_all(LATER);
        assert!(log.appoint(1, 0, Level::OF_THIS_BUILD));
        log.announce_all(LATER);
        log.step(1, SeatStep::Settled(1));
        assert!(!log.1.raise_to(LATER));
        log.announce_all(LATER);
        assert!(log.1.raise_to(LATER));
        assert!(!log.appoint(1, 1, Level::OF_THIS_BUILD));
        switch::take_out([Rule::AppointmentsRespectLevels]);
        assert!(log.appoint(1, 1, Level::OF_THIS_BUILD));
    }
}
