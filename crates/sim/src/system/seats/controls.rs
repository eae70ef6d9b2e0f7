//! What can be done to a station, and what an operator can ask for.

use std::time::Duration;

use host::seats::Notice;
use replica::Level;

use crate::system::{Crash, World};

impl World {
    /// The station that last started in this seat, unless it has left.
    pub fn holder_of(&self, seat: usize) -> Option<usize> {
        self.nodes[seat].station
    }

    pub fn seat_held_by(&self, station: usize) -> Option<usize> {
        self.machine_at(station).filter(|&machine| machine < self.plan().nodes())
    }

    /// What the station says of itself, if it runs as a spare.
    pub fn notice_of(&self, station: usize) -> Option<&Notice> {
        Some(self.fleet.stations[station].run.as_ref()?.spare.as_ref()?.notice())
    }

    pub fn has_former_data(&self, station: usize) -> bool {
        self.fleet.stations[station].kept.is_some()
    }

    /// Has every copy to a spare take this long.
    pub fn set_copy_time(&mut self, millis: u64) {
        self.fleet.copy_times = vec![millis];
    }

    /// Sets what a spare's trials find free on its disk. With `None`, the next one hangs.
    pub fn set_spare_disk(&mut self, station: usize, free_bytes: Option<u64>) {
        self.fleet.stations[station].free_bytes = free_bytes;
    }

    /// Cuts the station's power. Only [`World::revive`] starts it again.
    pub fn destroy(&mut self, station: usize) {
        self.fault(|| format!("SEATS station {station} dies"));
        match self.machine_at(station) {
            Some(seat) if seat < self.plan().nodes() => self.crash(seat, Crash::PowerLoss),
            Some(machine) => {
                let seat = self.nodes[machine].process.as_ref().expect("it runs").id.node;
                self.nodes[machine].crash(Crash::PowerLoss, &mut self.net);
                self.fleet.stations[station].kept = Some((seat, self.nodes.remove(machine)));
            }
            None => {}
        }
        let own = &mut self.fleet.stations[station];
        (own.run, own.is_dead) = (None, true);
    }

    /// Starts the station with the disks that it had, unless it runs.
    pub fn revive(&mut self, station: usize) {
        self.fleet.stations[station].is_dead = false;
        match self.seat_held_by(station) {
            Some(seat) => self.start(seat),
            None if self.fleet.stations[station].run.is_none() => self.boot(station),
            None => {}
        }
    }

    /// Restarts a spare on another release.
    pub fn install_on_spare(&mut self, station: usize, level: Level) {
        if self.notice_of(station).is_some() {
            let own = &mut self.fleet.stations[station];
            (own.run, own.level) = (None, level);
            self.boot(station);
        }
    }

    pub fn pause_station(&mut self, station: usize, length: Duration) {
        if let Some(seat) = self.seat_held_by(station) {
            self.pause(seat, 0, length);
        } else if let Some(run) = &mut self.fleet.stations[station].run {
            run.paused_until = self.net.now + length;
        }
    }

    /// Cuts the machine off from all others, or ends that. Its seat's next holder is not cut off.
    pub fn isolate(&mut self, station: usize, is_isolated: bool) {
        self.fault(|| format!("SEATS station {station} is isolated: {is_isolated}"));
        self.fleet.stations[station].is_isolated = is_isolated;
        self.follow_isolation();
    }

    /// Loses the calls and the news between two stations, and nothing else.
    pub fn part_stations(&mut self, station: usize, other: usize) {
        self.fleet.stations[station].cut_from.insert(other);
    }

    /// Cuts go by seat. So a former holder that is isolated only hears nothing, while its own messages still arrive.
    pub(super) fn follow_isolation(&mut self) {
        let seats = self.plan().nodes();
        for machine in 0..self.nodes.len() {
            let station = self.nodes[machine].station;
            let is_isolated = station.is_some_and(|it| self.fleet.stations[it].is_isolated);
            let others = (0..seats).filter(|&it| it != machine);
            let paths = others.flat_map(|other| [(machine, other), (other, machine)]);
            if machine >= seats {
                self.nodes[machine].forgotten_until =
                    if is_isolated { Duration::MAX } else { Duration::ZERO };
            } else if is_isolated && self.fleet.cut_seats.insert(machine) {
                paths.for_each(|(from, to)| self.cut(from, to));
            } else if !is_isolated && self.fleet.cut_seats.remove(&machine) {
                paths.for_each(|(from, to)| self.mend(from, to));
            }
        }
    }

    /// The part of [`World::heal`] for stations. The dead stay dead.
    pub(in crate::system) fn heal_stations(&mut self) {
        self.fleet.cut_seats.clear();
        for own in &mut self.fleet.stations {
            own.is_isolated = false;
            own.cut_from.clear();
        }
        for station in 0..self.fleet.stations.len() {
            if !self.fleet.stations[station].is_dead {
                self.revive(station);
            }
        }
    }

    /// Runs `waybill drain` or `waybill replace`, until the seat has another holder.
    pub fn vacate(&mut self, seat: usize, accepts_risk: bool) {
        self.net.trace(|| format!("SEATS n{seat} is to be vacated"));
        self.fleet.orders.insert(seat, (self.generation_of(seat), accepts_risk));
        self.allow_vacating(seat);
    }

    /// Tells the judge that the seat's present holder may lose it without falling silent.
    pub(in crate::system) fn allow_vacating(&mut self, seat: usize) {
        self.fleet.record.ordered.insert((seat, self.generation_of(seat)));
    }

    /// Has the seat's holder restart when it gets its turn, as `waybill restart` does.
    pub fn restart_in_turn(&mut self, seat: usize) {
        self.fleet.restarts.insert(seat);
    }

    /// Interrupts the operator's commands.
    pub fn withdraw_orders(&mut self) {
        self.fleet.orders.clear();
        self.fleet.restarts.clear();
    }

    /// Whether an operator's command has yet to take effect.
    pub fn has_orders(&self) -> bool {
        !self.fleet.orders.is_empty() || !self.fleet.restarts.is_empty()
    }
}
