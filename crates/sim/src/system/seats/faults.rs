//! Draws what befalls whole machines, and an operator who drains and restarts them.
//!
//! The adversary's other faults go on meanwhile, and many of those last long enough for a spare to act.

use std::time::Duration;

use crate::dice::Dice;
use crate::system::adversary::Weather;
use crate::system::upgrader::LATER;
use crate::system::{Feature, Verdict, World};

#[derive(Clone, Copy)]
enum Deed {
    Destroy,
    Isolate,
    Pause,
    Drain,
    Restart,
}

pub struct SeatFaults {
    dice: Dice,
    deeds: Vec<Deed>,
    gap: Duration,
    next_deed: Duration,
    /// The chance, at each poll, that a spare which is half way to a seat is struck.
    ambushes: f64,
    /// When each fault ends, and its station.
    ends: Vec<(Duration, Deed, usize)>,
}

const FAULTS: [Deed; 3] = [Deed::Destroy, Deed::Isolate, Deed::Pause];

impl SeatFaults {
    pub fn new(world: &mut World, seed: u64, weather: Weather) -> SeatFaults {
        use Deed::*;
        let mut dice = Feature::Spares.dice(seed);
        for station in world.plan().spare_stations() {
            if world.plan().features.contains(Feature::Upgrades) && dice.chance(0.7) {
                world.install_on_spare(station, LATER);
            }
        }
        let all = [Destroy, Isolate, Pause, Drain, Restart];
        let deeds = match weather {
            Weather::Calm | Weather::Ticking => Vec::new(),
            Weather::Rolling => vec![Drain, Restart],
            Weather::Stormy => {
                let lasting = dice.pick(&[Destroy, Drain]);
                (0..dice.pick(&[0, 1, 5])).map(|_| dice.pick(&all)).chain([lasting]).collect()
            }
        };
        let (gap, ambushes) = (dice.millis(&[1000, 3000, 10_000]), dice.pick(&[0.0, 0.001, 0.005]));
        SeatFaults { dice, deeds, gap, next_deed: world.now(), ambushes, ends: Vec::new() }
    }

    pub fn poll(&mut self, world: &mut World) {
        let (now, stations) = (world.now(), world.fleet.stations.len());
        for (_, deed, station) in Vec::from_iter(self.ends.extract_if(.., |it| it.0 <= now)) {
            match deed {
                Deed::Isolate => world.isolate(station, false),
                _ => world.revive(station),
            }
        }
        // A machine that was replaced while it was down has no seat by which another fault's end could start it.
        let station = self.dice.below(stations);
        if !world.fleet.stations[station].is_dead
            && world.seat_held_by(station).is_none()
            && self.dice.chance(0.02)
        {
            world.revive(station);
        }
        if world.history.has_faults && !self.deeds.is_empty() && self.dice.chance(self.ambushes) {
            let targets = Vec::from_iter((0..stations).filter(|&it| is_half_way(it, world)));
            if !targets.is_empty() {
                let (deed, station) = (self.dice.pick(&FAULTS), self.dice.pick(&targets));
                self.strike(deed, station, world);
            }
        }
        // A shard has no log in which to appoint anyone until it has been founded.
        let is_founded =
            || !now.is_zero() && (0..world.plan().shards).all(|it| world.history.has_opened(it));
        if now >= self.next_deed && !self.deeds.is_empty() && is_founded() {
            self.next_deed = now + self.dice.up_to(self.gap);
            let holder = world.holder_of(self.dice.below(world.plan().nodes()));
            let station = holder.filter(|_| self.dice.chance(0.85)).unwrap_or(station);
            let deed = self.dice.pick(&self.deeds);
            self.strike(deed, station, world);
        }
    }

    fn strike(&mut self, deed: Deed, station: usize, world: &mut World) {
        let longest = self.dice.millis(&[3000, 7000, 7000]);
        let length = longest / 2 + self.dice.up_to(longest / 2);
        let seat = world.seat_held_by(station).filter(|&seat| world.is_member(seat));
        match deed {
            Deed::Destroy => {
                world.destroy(station);
                self.ends
                    .extend(self.dice.chance(0.5).then(|| (world.now() + length, deed, station)));
            }
            Deed::Isolate => {
                world.isolate(station, true);
                self.ends.push((world.now() + length, deed, station));
            }
            Deed::Pause => world.pause_station(station, length),
            // `waybill drain` refuses it.
            Deed::Drain if seat.is_some_and(|it| world.plan().is_only_a_gateway(it)) => {}
            Deed::Drain => seat.into_iter().for_each(|seat| world.vacate(seat, false)),
            Deed::Restart => seat.into_iter().for_each(|seat| world.restart_in_turn(seat)),
        }
    }

    /// Sees the seats of the dead filled, and then lets the next heal start those machines.
    pub fn finish(self, world: &mut World) -> Verdict {
        world.fleet.restarts.clear();
        world.end_holdups();
        world.expect_replacements()?;
        world.withdraw_orders();
        world.fleet.stations.iter_mut().for_each(|it| it.is_dead = false);
        Ok(())
    }
}

fn is_half_way(station: usize, world: &World) -> bool {
    let is_starting =
        |seat: usize| world.nodes[seat].generation > 0 && !world.nodes[seat].rebuilding.is_empty();
    world.notice_of(station).is_some_and(|it| it.taking.is_some())
        || world.seat_held_by(station).is_some_and(is_starting)
}
