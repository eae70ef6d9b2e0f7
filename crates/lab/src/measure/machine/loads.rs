//! The loads of one machine, and the keys and jobs that they use.

use std::fmt;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU32;

use clap::ValueEnum;
use cluster::slot_of;

use crate::Login;

/// The first node has the lower half of the slots, and this list among them.
pub const QUEUE: &str = "{b}jobs";
const SLOTS: u16 = 16_384;
/// It is deep enough that a pop never finds the list empty.
const BACKLOG: u32 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Load {
    /// GETs on 600 connections, flat out
    Get,
    /// GETs on 300 connections, sixteen at a time
    Get16,
    /// As get, with a SET on other connections for every nine
    Mix,
    /// As mix, sixteen at a time
    Mix16,
    /// As mix, with three quarters of the keys on the neighbour
    MixPlain,
    /// As mix-plain, sixteen at a time
    Mix16Plain,
    /// A sixteenth of 2 million operations a second and a quarter of the hot queue's, with the other regions' writes
    Share,
    /// As share, with three quarters of the keys on the neighbour
    SharePlain,
    /// As share, with twice the GETs and SETs
    Share2,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Verb {
    Get,
    Set,
    Pop,
    Push,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    /// A connection sends again once it has been answered.
    FlatOut,
    /// So many commands a second, at random times. Their latency counts from when they were due.
    Rate(f64),
    /// This share of the first stream's commands.
    Beside(f64),
    /// So many commands in all, flat out. They take the keys in turn.
    Count(u32),
}

/// Commands of one kind, on connections of their own.
#[derive(Clone, Copy)]
pub struct Stream<'a> {
    pub name: &'static str,
    pub addr: SocketAddr,
    pub login: &'a Login,
    pub connections: usize,
    /// How many commands a connection sends at once.
    pub depth: usize,
    pub pace: Pace,
    pub verb: Verb,
    /// The numbers of its keys, the most popular first.
    pub keys: &'a [u32],
}

/// Where a server's clients connect.
pub struct Target {
    pub addr: SocketAddr,
    /// Its peers in the other regions.
    pub far: Vec<SocketAddr>,
    pub login: Login,
}

/// What one server holds.
pub struct Store {
    /// Node by node, so that a pipeline of them seldom spans shards.
    all: Vec<u32>,
    own: Vec<u32>,
    /// A quarter of these are its own.
    scattered: Vec<u32>,
    /// How many jobs have been pushed.
    pub jobs: AtomicU32,
}

impl Store {
    pub fn new(keys_on_a_node: u32) -> Store {
        let numbers = 0..2 * keys_on_a_node;
        let in_slots = |slots: std::ops::Range<u16>| {
            let slot = |key: u32| slot_of(&[&b"k:"[..], &digits(key)].concat());
            Vec::from_iter(numbers.clone().filter(|&key| slots.contains(&slot(key))))
        };
        let (own, scattered) = (in_slots(0..SLOTS / 2), in_slots(SLOTS / 3..SLOTS));
        let all = [&own[..], &in_slots(SLOTS / 2..SLOTS)].concat();
        Store { all, own, scattered, jobs: AtomicU32::new(0) }
    }

    pub fn fill<'a>(&'a self, target: &'a Target) -> [Stream<'a>; 2] {
        let Target { addr, login, .. } = target;
        [(Verb::Set, self.all.len() as u32), (Verb::Push, BACKLOG)].map(|(verb, count)| Stream {
            name: "fill",
            addr: *addr,
            login,
            connections: 50,
            depth: 200,
            pace: Pace::Count(count),
            verb,
            keys: &self.all,
        })
    }
}

impl Load {
    pub fn streams<'a>(self, target: &'a Target, store: &'a Store) -> Vec<Stream<'a>> {
        let is_plain = matches!(self, Load::MixPlain | Load::Mix16Plain | Load::SharePlain);
        let keys = if is_plain { &store.scattered } else { &store.own };
        let stream = |verb, connections, depth, pace| {
            let name = ["get", "set", "pop", "push"][verb as usize];
            let Target { addr, login, .. } = target;
            Stream { name, addr: *addr, login, connections, depth, pace, verb, keys }
        };
        let mix = |depth| {
            let writes = stream(Verb::Set, 600, depth, Pace::Beside(1.0 / 9.0));
            vec![stream(Verb::Get, 600, depth, Pace::FlatOut), writes]
        };
        let share = |times: f64| {
            let mut streams = vec![
                stream(Verb::Get, 1000, 1, Pace::Rate(112_500.0 * times)),
                stream(Verb::Set, 1000, 1, Pace::Rate(12_500.0 * times)),
                stream(Verb::Pop, 1250, 1, Pace::Rate(6250.0)),
                stream(Verb::Push, 40, 5, Pace::Rate(6250.0)),
            ];
            let writes = streams[1..].to_vec();
            for (&addr, write) in
                target.far.iter().flat_map(|it| std::iter::repeat(it).zip(&writes))
            {
                let (name, keys) = ("far", &store.own[..]);
                streams.push(Stream { name, addr, connections: 10, depth: 10, keys, ..*write });
            }
            streams
        };
        match self {
            Load::Get => vec![stream(Verb::Get, 600, 1, Pace::FlatOut)],
            Load::Get16 => vec![stream(Verb::Get, 300, 16, Pace::FlatOut)],
            Load::Mix | Load::MixPlain => mix(1),
            Load::Mix16 | Load::Mix16Plain => mix(16),
            Load::Share | Load::SharePlain => share(1.0),
            Load::Share2 => share(2.0),
        }
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is skipped").get_name())
    }
}

/// A key's name ends with these, and its value or a job begins with them.
pub fn digits(mut number: u32) -> [u8; 9] {
    let mut digits = [0; 9];
    for digit in digits.iter_mut().rev() {
        (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
    }
    digits
}
