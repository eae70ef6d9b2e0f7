//! Spares, and machines that change between being spares and holding seats.
//!
//! The rest of the simulator goes by seat: `World::nodes[seat]` is the machine that last started there, and former
//! holders that still run come after those. Here each machine is a *station* with a name for life. The first stations are
//! the seats' first holders, and the plan's spares follow.
//!
//! No hello is modelled, so nobody refuses a former holder's messages. The rules of the order alone keep it out.
//!
//! ```text
//! stations  what each machine does in a tick, and how it changes its role
//! controls  faults and operators' commands
//! judge     the promises about seats
//! faults    draws those faults and commands from a seed
//! ```

mod controls;
mod faults;
mod judge;
mod stations;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{Config, Holders, NodeId, ShardId};
use host::news::{Note, Spreader};
use host::seats::{Call, Reply, Spare};
use host::storage::Fetch;
use replica::Level;

pub(super) use faults::SeatFaults;

use super::network::Event;
use super::node::Node;
use super::{Feature, Plan, World, cluster_file, directory};
use crate::dice::Dice;

/// Stations take their turns together, this far apart.
const TICK: Duration = Duration::from_millis(5);

pub struct Fleet {
    dice: Dice,
    /// Empty unless the plan has spares.
    stations: Vec<Station>,
    /// The seats whose links are cut because their holder is isolated.
    cut_seats: BTreeSet<usize>,
    /// By seat, the generation that an operator wants out, and whether at any risk.
    orders: BTreeMap<usize, (u32, bool)>,
    /// The seats that wait for their turn to restart.
    restarts: BTreeSet<usize>,
    /// Each copy takes one of these times in milliseconds, beside its round trip.
    copy_times: Vec<u64>,
    record: judge::Record,
}

struct Station {
    name: String,
    region: usize,
    /// The holders in its data folder.
    saved: Holders,
    /// The seat that it has left, and its disks from then.
    kept: Option<(usize, Node)>,
    /// Absent while it is off.
    run: Option<Run>,
    /// Nothing starts it until it is revived.
    is_dead: bool,
    is_isolated: bool,
    /// The stations that it cannot exchange calls with, whatever the other cuts.
    cut_from: BTreeSet<usize>,
    /// The release that it runs as a spare.
    level: Level,
    /// What a trial finds free on its disk. Absent if that hangs.
    free_bytes: Option<u64>,
}

/// One process of a station.
struct Run {
    launched: Duration,
    spreader: Spreader,
    /// Absent while it runs as a holder.
    spare: Option<Box<Spare>>,
    /// For a spare. A holder's pauses are those of its node.
    paused_until: Duration,
    stop: Option<Stop>,
    inbox: Vec<Letter>,
}

/// Why a holder has begun to stop.
#[derive(Clone, Copy, PartialEq)]
enum Stop {
    StepAside,
    Restart,
}

pub struct Letter {
    from: usize,
    to: usize,
    /// When the exchange began. No process that has started since has a part in it.
    began: Duration,
    body: Body,
}

enum Body {
    Call(Box<Call>),
    Reply(Box<Reply>),
    News(Box<Note>),
    /// From the spare's own thread.
    Copied(ShardId, Box<Fetch>, bool),
}

impl Fleet {
    pub fn new(plan: &Plan, seed: u64) -> Fleet {
        let station = |station| Station {
            name: name_of(station, plan),
            region: region_of(station, plan),
            saved: Holders::default(),
            kept: None,
            run: None,
            is_dead: false,
            is_isolated: false,
            cut_from: BTreeSet::new(),
            level: Level::OF_THIS_BUILD,
            free_bytes: Some(u64::MAX),
        };
        let count = if plan.spares > 0 { plan.spare_stations().end } else { 0 };
        Fleet {
            dice: Feature::Spares.dice(seed),
            stations: (0..count).map(station).collect(),
            cut_seats: BTreeSet::new(),
            orders: BTreeMap::new(),
            restarts: BTreeSet::new(),
            copy_times: vec![5, 50, 50, 400, 1500],
            record: judge::Record::default(),
        }
    }
}

impl Plan {
    /// Those that begin as spares. They take the regions in turn.
    pub fn spare_stations(&self) -> std::ops::Range<usize> {
        self.nodes()..self.nodes() + self.spares * self.regions
    }

    /// Gives each region some spares, which wait so briefly that ordinary faults make them act.
    pub fn add_spares(&mut self, count: usize) {
        self.spares = count;
        self.fleet.replace_after = Some(Duration::from_secs(1));
        self.fleet.replace_many_after = Some(Duration::from_secs(5));
        self.fleet.max_missing = 1;
    }

    /// Puts the spares and these holders in a file. Clients know a seat by one address, whoever holds it.
    pub(super) fn add_fleet(&self, config: &mut Config, holders: &Holders) {
        let spare = |station| {
            let (name, region) = (name_of(station, self), region_of(station, self).to_string());
            let [client, peer] = [6379, 7379].map(|port| directory::address(station, port));
            let contact = cluster::Contact { name, region, client, peer, ..Default::default() };
            cluster::Spare::new(contact, Default::default())
        };
        config.spares = self.spare_stations().map(spare).collect();
        config.fleet = self.fleet.clone();
        config.seat(holders);
        for NodeId(seat) in holders.iter().map(|it| it.seat()) {
            config.nodes[seat].cluster = Some(directory::address(seat, directory::PORT));
        }
    }
}

fn name_of(station: usize, plan: &Plan) -> String {
    if station < plan.nodes() {
        cluster_file::name_of(station)
    } else {
        format!("spare{station:02}")
    }
}

fn region_of(station: usize, plan: &Plan) -> usize {
    station.checked_sub(plan.nodes()).map_or_else(|| plan.region(station), |it| it % plan.regions)
}

impl World {
    /// Call it once the seats' first holders have started.
    pub(super) fn start_fleet(&mut self) {
        if !self.fleet.stations.is_empty() {
            self.plan().spare_stations().for_each(|station| self.boot(station));
            self.net.schedule(self.net.now, Event::FleetTick);
        }
    }

    /// Spares take up each revision of the operator's file at once.
    pub(super) fn revise_spares(&mut self) {
        for station in 0..self.fleet.stations.len() {
            let config = self.config_of(station);
            if let Some(Run { spare: Some(spare), .. }) = &mut self.fleet.stations[station].run {
                spare.set_config(config);
            }
        }
    }

    /// The operator's file, with the holders that the station has saved.
    fn config_of(&self, station: usize) -> Config {
        let Station { region, saved, .. } = &self.fleet.stations[station];
        let near = (0..).find(|&node| self.plan().region(node) == *region).unwrap_or_default();
        let mut config = self.file.config(near, 0, self.plan());
        self.plan().add_fleet(&mut config, saved);
        config
    }

    /// Its position in `nodes`, while it is a seat's last holder or runs as a former one.
    fn machine_at(&self, station: usize) -> Option<usize> {
        self.nodes.iter().position(|it| it.station == Some(station))
    }

    /// A spare is cut off from a node if all the other nodes of its region are.
    fn is_parted(&self, from: usize, to: usize) -> bool {
        let Fleet { stations, cut_seats, .. } = &self.fleet;
        let places = |station: usize| {
            let seat = self.seat_held_by(station);
            (0..self.plan().nodes()).filter(move |&node| {
                seat.map_or(self.plan().region(node) == stations[station].region, |it| it == node)
            })
        };
        let is_cut = |(a, b): (usize, usize)| {
            self.net.cuts[a][b] as usize > [a, b].iter().filter(|it| cut_seats.contains(it)).count()
        };
        let paths = places(from).flat_map(|a| places(to).map(move |b| (a, b)));
        let mut paths = paths.filter(|(a, b)| a != b).peekable();
        let is_shut = |a: usize, b| stations[a].is_isolated || stations[a].cut_from.contains(&b);
        is_shut(from, to) || is_shut(to, from) || paths.peek().is_some() && paths.all(is_cut)
    }

    fn post(&mut self, letter: Letter) {
        let [from, to] = [letter.from, letter.to].map(|it| self.fleet.stations[it].region);
        let delay =
            self.plan().delay_between(from, to) + self.fleet.dice.up_to(self.net.plan.jitter);
        self.net.schedule(self.net.now + delay, Event::Letter(letter));
    }

    pub(super) fn deliver_letter(&mut self, letter: Letter) {
        if (letter.from == letter.to || !self.is_parted(letter.from, letter.to))
            && let Some(run) = &mut self.fleet.stations[letter.to].run
            && run.launched <= letter.began
        {
            run.inbox.push(letter);
        }
    }
}
