//! What a node's work costs, and when each of its two threads is free for more.
//!
//! `journal/finite-nodes.md` says which measurement each price comes from.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Capacity;
use crate::dice::Dice;
use crate::system::Side;

/// One read or write of a socket.
const SOCKET_CALL: Duration = Duration::from_micros(6);
/// To copy and check a byte.
const BYTE: Duration = Duration::from_nanos(1);
/// To encode or decode a message between a gateway and a replica, and to route it.
const LINK_MESSAGE: Duration = Duration::from_nanos(500);
/// To make or take in a heartbeat or a clock's message.
const PEER_MESSAGE: Duration = Duration::from_micros(4);
/// All that a gateway does for one command.
const COMMAND: Duration = Duration::from_nanos(900);
const READ: Duration = Duration::from_nanos(400);
const APPLIED_OP: Duration = Duration::from_nanos(600);

/// A thread may lose its core after running for about this long.
const TIME_SLICE: Duration = Duration::from_millis(3);

/// A turn that has been reading for longer reads again before it advances, as the real loop does.
const PAUSE: Duration = Duration::from_millis(20);

/// The replicas' thread may run this far ahead of the time, which saves most of an idle node's events.
const GRAIN: Duration = Duration::from_micros(100);

/// The parts of a turn, in order. Each takes effect at once, and the next waits for what it cost.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Read,
    Advance,
    /// Writing to other nodes, and to the other thread.
    Send,
    /// Writing to clients.
    Reply,
}

/// The way by which a message comes or goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// Between a node's own two threads.
    Mailbox,
    Link(usize),
    Peer {
        shard: usize,
        lane: usize,
    },
    Clock(usize),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Weight {
    /// It comes with the clients' load, and so stands for many.
    Load,
    /// There would be no more of it under the real load.
    Upkeep,
}

/// Reads or writes of clients' sockets.
#[derive(Clone, Copy, Default)]
pub struct SocketCalls {
    pub count: u32,
    pub bytes: usize,
}

#[derive(Clone, Copy)]
pub enum Work {
    /// The messages that one stage passes through one socket share a call.
    Message(Channel, Weight, usize),
    Clients(SocketCalls),
    Commands(u64),
    Replicas(replica::Effort),
}

#[derive(Default)]
struct Thread {
    next: Stage,
    free_at: Duration,
    /// When this turn began, by the monotonic clock, unless it has read twice already.
    may_read_again: Option<Duration>,
    /// The sockets for which the current stage has paid a call.
    called: BTreeSet<(Channel, Weight)>,
    /// All the time that it has been busy.
    used: Duration,
}

/// The cores of one machine on which all nodes run. Threads take turns, so each one's work delays all others.
pub struct SharedCores {
    count: f64,
    free_at: Duration,
}

impl SharedCores {
    pub fn new(count: f64) -> SharedCores {
        SharedCores { count, free_at: Duration::ZERO }
    }

    /// When work of this price will be done.
    fn run(&mut self, now: Duration, price: Duration) -> Duration {
        self.free_at = self.free_at.max(now) + price.div_f64(self.count);
        self.free_at
    }
}

/// By [`Side`].
#[derive(Default)]
pub struct Cpu([Thread; 2]);

impl Cpu {
    /// Begins the stage, if the thread is free and has come to it.
    pub fn begin(&mut self, side: Side, stage: Stage, now: Duration, mono: Duration) -> bool {
        if !self.is_free(side, now) {
            return false;
        }
        let thread = &mut self.0[side as usize];
        if (stage, thread.next) == (Stage::Read, Stage::Advance) {
            return thread.may_read_again.take_if(|began| mono > *began + PAUSE).is_some();
        }
        if stage != thread.next {
            return false;
        }
        thread.called.clear();
        thread.next = match stage {
            Stage::Read => {
                thread.may_read_again = Some(mono);
                Stage::Advance
            }
            Stage::Advance => Stage::Send,
            Stage::Send => Stage::Reply,
            Stage::Reply => Stage::Read,
        };
        true
    }

    pub fn is_free(&self, side: Side, now: Duration) -> bool {
        self.free_at(side) <= now + if side == Side::Replicas { GRAIN } else { Duration::ZERO }
    }

    pub fn free_at(&self, side: Side) -> Duration {
        self.0[side as usize].free_at
    }

    pub fn is_in_turn(&self, side: Side) -> bool {
        self.0[side as usize].next != Stage::Read
    }

    /// Whether the replicas' thread keeps their lock until after `time`. It does not hold that while it
    /// writes.
    pub fn holds_replicas(&self, time: Duration) -> bool {
        let thread = &self.0[Side::Replicas as usize];
        matches!(thread.next, Stage::Advance | Stage::Send) && thread.free_at > time
    }

    pub fn used(&self, side: Side) -> Duration {
        self.0[side as usize].used
    }

    /// Has each thread finish what it has begun at a new pace.
    pub fn change_pace(&mut self, now: Duration, old: &Capacity, new: &Capacity) {
        for side in [Side::Gateway, Side::Replicas] {
            let thread = &mut self.0[side as usize];
            let left = thread.free_at.saturating_sub(now);
            let new_left = left.mul_f64(pace(old, side) / pace(new, side));
            (thread.free_at, thread.used) = (now + new_left, thread.used - left + new_left);
        }
    }

    pub fn spend(
        &mut self,
        now: Duration,
        (side, work): (Side, Work),
        capacity: &Capacity,
        shared: Option<&mut SharedCores>,
        dice: &mut Dice,
    ) {
        let thread = &mut self.0[side as usize];
        let mut price = work.price(capacity.scale);
        if let Work::Message(channel, weight, _) = work
            && channel != Channel::Mailbox
            && thread.called.insert((channel, weight))
        {
            price += SOCKET_CALL * weight.times(capacity.scale);
        }
        let mut time = price.div_f64(capacity.cores(side));
        let longest_wait = capacity.longest_wait_for_core;
        if !longest_wait.is_zero() && dice.chance(time.div_duration_f64(TIME_SLICE).min(1.0)) {
            // Most waits are short.
            let longest_wait = dice.up_to(longest_wait);
            time += dice.up_to(longest_wait);
        }
        let turn_ends = shared.map_or(now, |cores| cores.run(now, price));
        thread.free_at = (thread.free_at.max(now) + time).max(turn_ends);
        thread.used += time;
    }
}

/// The share of the time in which a busy thread runs. It waits for a quarter of the longest wait on average.
fn pace(capacity: &Capacity, side: Side) -> f64 {
    capacity.cores(side) / (1.0 + (capacity.longest_wait_for_core / 4).div_duration_f64(TIME_SLICE))
}

impl Weight {
    fn times(self, scale: u32) -> u32 {
        if self == Weight::Load { scale } else { 1 }
    }
}

impl SocketCalls {
    /// How long they take the gateway's thread, unless it loses its core.
    pub fn time(self, capacity: &Capacity) -> Duration {
        Work::Clients(self).price(capacity.scale).div_f64(capacity.gateway_cores)
    }
}

impl Work {
    fn price(self, scale: u32) -> Duration {
        match self {
            Work::Message(Channel::Mailbox, weight, _) => LINK_MESSAGE * weight.times(scale),
            Work::Message(Channel::Link(_), weight, bytes) => {
                LINK_MESSAGE * weight.times(scale) + BYTE * bytes as u32
            }
            Work::Message(_, _, bytes) => PEER_MESSAGE + BYTE * bytes as u32,
            Work::Clients(SocketCalls { count, bytes }) => {
                SOCKET_CALL * count * scale + BYTE * bytes as u32
            }
            Work::Commands(count) => COMMAND * count as u32 * scale,
            Work::Replicas(replica::Effort { ops, reads, metered }) => {
                (APPLIED_OP * ops as u32 + READ * reads as u32) * scale + metered
            }
        }
    }
}
