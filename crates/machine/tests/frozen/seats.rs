//! Appointments and turns, both those that take effect and those that do not.

use cluster::{Address, Contact, Holder, NodeId};
use level::Level;
use waybill_machine::Payload;
use waybill_machine::state::{Appoint, SeatChange, SeatStep, SeatTurn};

use crate::recorder::{Recorder, TICK};

pub fn seats(it: &mut Recorder) {
    let appoint = |lane, name: &str, replaces, Level(level)| {
        let [client, peer] =
            [1, 2].map(|port| Address::try_from(format!("{name}:{port}")).unwrap());
        let (name, region) = (name.into(), "eu".into());
        let node = Contact { name, region, client, peer, ..Contact::default() };
        let holder = Holder::new(NodeId(lane), replaces + 1, node);
        SeatChange::new(lane, SeatStep::Appoint(Appoint { holder, replaces, level }.into()))
    };
    let settled = |lane, generation| SeatChange::new(lane, SeatStep::Settled(generation));
    let began = it.time;
    let turn = |lane, ticks| {
        let until = began + TICK * ticks;
        SeatChange::new(lane, SeatStep::TakeTurn(SeatTurn { process: 7, until }))
    };
    let level = Level::OF_THIS_BUILD;
    for change in [
        turn(0, 3),
        appoint(1, "during-a-turn", 0, level),
        appoint(1, "too-old", 0, Level::FIRST),
        appoint(1, "first", 0, level),
        appoint(1, "second", 0, level),
        appoint(2, "beside-another", 0, level),
        settled(1, 0),
        turn(3, 100),
        settled(1, 1),
        turn(2, 100),
    ] {
        it.apply(Payload { seat_changes: vec![change], ..Payload::empty() });
    }
}
