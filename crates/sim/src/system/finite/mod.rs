//! Nodes that can be overloaded: each has so much CPU, network and disk, and no more.
//!
//! Simulating the load that fills a real node would take too long. So one simulated client, command
//! or gateway's message stands for [`Capacity::scale`] real ones, and costs as much as they do. Bytes
//! are never scaled, so a command that stands for many should carry all their bytes. Then every limit
//! that the code states in bytes binds as it really does. What a node does by the clock, such as
//! heartbeats and pings, has its real price.

mod backlog;
mod cpu;
mod pipe;

use std::collections::BTreeMap;
use std::time::Duration;

pub(super) use backlog::Backlog;
pub(super) use cpu::{Channel, Cpu, SharedCores, SocketCalls, Stage, Weight, Work};
use pipe::Pipe;

use super::Side;
use crate::bandwidth::Bandwidth;

/// The payload of a full packet.
pub(super) const PACKET_BYTES: usize = 1448;

/// What one machine can do.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// How many real commands a simulated one stands for.
    pub scale: u32,
    /// The share of a core that each thread gets.
    pub gateway_cores: f64,
    pub replica_cores: f64,
    /// A thread that has used up a time slice waits up to this long for its next, as it does on a
    /// machine with more to run than cores.
    pub longest_wait_for_core: Duration,
    /// What it can send to other nodes.
    pub packets_per_second: f64,
    pub network_bytes_per_second: f64,
    /// All that it sends waits in one deep queue, as in a tunnel. Otherwise its connections take turns.
    pub has_one_queue: bool,
    /// What each connection from another region can bring it, as when its congestion window is small.
    pub inbound: Bandwidth,
    pub disk_bytes_per_second: f64,
}

impl Capacity {
    /// A machine with a core for each thread. It serves about 1,400 simulated commands a second to
    /// clients that do not pipeline, and several times as many to those that do.
    pub const VM: Capacity = Capacity {
        scale: 50,
        gateway_cores: 1.0,
        replica_cores: 1.0,
        longest_wait_for_core: Duration::ZERO,
        packets_per_second: 300e3,
        network_bytes_per_second: 250e6,
        has_one_queue: false,
        inbound: Bandwidth::UNLIMITED,
        disk_bytes_per_second: 200e6,
    };

    /// The same machine with this share of a core for each thread. Less load then fills it.
    pub fn with_cores(self, cores: f64) -> Capacity {
        Capacity { gateway_cores: cores, replica_cores: cores, ..self }
    }

    /// Scales a limit that the code states as a number of commands or requests.
    pub(super) fn scale_down(&self, count: usize) -> usize {
        count.div_ceil(self.scale as usize)
    }

    fn cores(&self, side: Side) -> f64 {
        match side {
            Side::Gateway => self.gateway_cores,
            Side::Replicas => self.replica_cores,
        }
    }
}

/// A connection that competes for a machine's network interface.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    Live { to: usize, shard: usize },
    Bulk { to: usize, shard: usize },
    Transfer { to: usize, shard: usize },
    Clock { to: usize },
    Link(usize),
    All,
}

/// A file that competes for a machine's disk, with its shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum File {
    Log(usize),
    Checkpoint(usize),
}

/// A machine's network interface and disk. Its [`Cpu`] belongs to its process.
pub(super) struct Hardware {
    pub capacity: Capacity,
    interface: Pipe<Flow>,
    /// When each link last began a packet.
    packets: BTreeMap<Flow, Duration>,
    disk: Pipe<File>,
}

impl Hardware {
    pub fn new(capacity: Capacity) -> Hardware {
        Hardware {
            capacity,
            interface: Pipe::default(),
            packets: BTreeMap::new(),
            disk: Pipe::default(),
        }
    }

    /// When the last of these bytes will have left. They fill up the packets of any that still wait.
    pub fn send(&mut self, now: Duration, flow: Flow, bytes: usize) -> Duration {
        let Capacity { scale, packets_per_second, network_bytes_per_second, .. } = self.capacity;
        let least = match flow {
            _ if self.interface.is_busy_with(now, flow) => 0.0,
            // With no scaling, what one turn sends on a link shares a packet here as it really does.
            Flow::Link(_) if scale == 1 && self.packets.insert(flow, now) == Some(now) => 0.0,
            Flow::Link(_) => f64::from(scale),
            _ => 1.0,
        };
        let packets = (bytes as f64 / PACKET_BYTES as f64).max(least);
        let seconds = (packets / packets_per_second).max(bytes as f64 / network_bytes_per_second);
        let flow = if self.capacity.has_one_queue { Flow::All } else { flow };
        self.interface.enqueue(now, flow, Duration::from_secs_f64(seconds))
    }

    /// When these bytes will have been written, if that begins at `start`.
    pub fn write(&mut self, start: Duration, file: File, bytes: usize) -> Duration {
        let seconds = bytes as f64 / self.capacity.disk_bytes_per_second;
        self.disk.enqueue(start, file, Duration::from_secs_f64(seconds))
    }

    /// Drops all that waits, as a crash does.
    pub fn reset(&mut self) {
        *self = Hardware::new(self.capacity);
    }
}
