//! One link between two regions, packet by packet: two [`transport`] endpoints under a steady load,
//! a bottleneck, and perhaps a TCP flow beside them.
//!
//! Every message must arrive intact, once and in order. The TCP connection under the link only delays its frames.

pub mod command;
mod rival;

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use transport::{Credentials, Endpoint, Event, Peer, Role, Stats};

pub use self::rival::Algorithm;
use self::rival::Rival;
use crate::dice::Dice;
use crate::route::{Bottleneck, Conditions, Route};

/// The bytes of IP and UDP headers in each packet.
const HEADER_BYTES: usize = 28;
/// As between heartbeats in a busy shard.
const MESSAGE_GAP: Duration = Duration::from_millis(2);
const JITTER_PERIOD: Duration = Duration::from_millis(100);
const SMALLEST_MESSAGE: usize = 200;
const LINK: transport::LinkId = 1;

/// The link. Its end 0 sends the load, and its end 1 only small messages.
pub struct Link {
    now: Duration,
    dice: Dice,
    round_trip: Duration,
    jitter: Jitter,
    ends: [End; 2],
    /// It limits only what end 0 sends.
    bottleneck: Bottleneck,
    rival: Option<Rival>,
    in_flight: BTreeMap<(Duration, u64), (usize, Arrival)>,
    posted: u64,
    message_gap: Duration,
    next_message: Duration,
    report: Report,
}

struct End {
    endpoint: Endpoint,
    route: Route,
    bytes_per_second: f64,
    /// When it sent each message, and how many of them have arrived.
    sent: Vec<Duration>,
    arrived: usize,
}

/// A delay that comes and goes, as in queues that other traffic fills but does not overflow.
#[derive(Default)]
struct Jitter {
    most: Duration,
    delay: Duration,
    next_change: Duration,
    /// For each end, when its last packet left.
    last_left: [Duration; 2],
}

impl Jitter {
    /// When a packet leaves that would otherwise leave at `time`.
    fn hold(&mut self, end: usize, time: Duration, dice: &mut Dice) -> Duration {
        if !self.most.is_zero() && self.next_change <= time {
            (self.delay, self.next_change) = (dice.up_to(self.most), time + JITTER_PERIOD);
        }
        self.last_left[end] = self.last_left[end].max(time + self.delay);
        self.last_left[end]
    }
}

enum Arrival {
    Packet(Vec<u8>),
    Frame(Bytes),
}

/// What became of end 0's traffic during one [`Link::run_for`].
#[derive(Default)]
pub struct Report {
    length: Duration,
    /// How much longer than the one-way trip each message took, in ascending order.
    delays: Vec<Duration>,
    delivered_bytes: u64,
    wire_bytes: u64,
    packets: u64,
    dropped_packets: u64,
    rival_bytes: u64,
    /// Of messages that went by TCP.
    pub tcp_bytes: u64,
}

impl Link {
    /// A perfect and idle link, whose TCP connection has just opened.
    pub fn new(round_trip: Duration, seed: u64) -> Link {
        let mut dice = Dice::new(crate::jitter::vary(seed));
        let ends = [Role::Dialler(address(1)), Role::Acceptor].map(|role| {
            let mut endpoint = Endpoint::new(Credentials::throwaway(), dice.seed());
            endpoint.open(Duration::ZERO, LINK, Peer { name: "peer".into(), role });
            End {
                endpoint,
                route: Route::default(),
                bytes_per_second: 0.0,
                sent: Vec::new(),
                arrived: 0,
            }
        });
        Link {
            now: Duration::ZERO,
            dice,
            round_trip,
            jitter: Jitter::default(),
            ends,
            bottleneck: Bottleneck::new(1e9, Duration::from_millis(50)),
            rival: None,
            in_flight: BTreeMap::new(),
            posted: 0,
            message_gap: MESSAGE_GAP,
            next_message: Duration::ZERO,
            report: Report::default(),
        }
    }

    pub fn offer(&mut self, bytes_per_second: f64) {
        self.ends[0].bytes_per_second = bytes_per_second;
    }

    /// Sets the mean time between two messages. A longer one makes them larger.
    pub fn set_message_gap(&mut self, gap: Duration) {
        self.message_gap = gap;
    }

    pub fn set_parity(&mut self, is_on: bool) {
        self.ends.iter_mut().for_each(|end| end.endpoint.set_parity(is_on));
    }

    /// Sets the conditions of both directions.
    pub fn impair(&mut self, conditions: Conditions) {
        (0..2).for_each(|from| self.impair_from(from, conditions));
    }

    pub fn impair_from(&mut self, end: usize, conditions: Conditions) {
        self.ends[end].route.conditions = conditions;
    }

    pub fn limit(&mut self, bytes_per_second: f64, queue: Duration) {
        self.bottleneck = Bottleneck::new(bytes_per_second, queue);
    }

    pub fn set_jitter(&mut self, most: Duration) {
        self.jitter.most = most;
    }

    pub fn reroute(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    pub fn add_rival(&mut self, algorithm: Algorithm) {
        self.rival = Some(Rival::new(algorithm, self.round_trip, self.now));
    }

    pub fn stats(&self, end: usize) -> Stats {
        self.ends[end].endpoint.stats(LINK).expect("it is open")
    }

    /// How long the oldest message that has not arrived has been on its way, in either direction.
    pub fn longest_wait(&self) -> Duration {
        let waiting = self.ends.iter().filter_map(|end| end.sent.get(end.arrived));
        waiting.map(|&sent| self.now - sent).max().unwrap_or_default()
    }

    pub fn run_for(&mut self, length: Duration) -> Report {
        let limit = self.now + length;
        let rival_bytes = |link: &Link| link.rival.as_ref().map_or(0, Rival::delivered_bytes);
        let rival_began = rival_bytes(self);
        while self.now < limit {
            self.step();
            let wakes = self.ends.iter().map(|end| end.endpoint.next_wake());
            let arrival = self.in_flight.first_key_value().map(|(&(at, _), _)| at);
            let wakes = wakes.chain(arrival).chain(self.rival.as_ref().map(Rival::next_wake));
            let next = wakes.fold(self.next_message, Duration::min);
            self.now = next.max(self.now + Duration::from_micros(1));
        }
        let mut report = std::mem::take(&mut self.report);
        report.delays.sort();
        Report { length, rival_bytes: rival_bytes(self) - rival_began, ..report }
    }

    fn step(&mut self) {
        let now = self.now;
        while let Some(next) = self.in_flight.first_entry().filter(|next| next.key().0 <= now) {
            let (to, arrival) = next.remove();
            let endpoint = &mut self.ends[to].endpoint;
            match arrival {
                Arrival::Packet(bytes) => {
                    let (from, length) = (address(1 - to), bytes.len());
                    endpoint.handle_datagrams(now, from, None, bytes[..].into(), length);
                }
                Arrival::Frame(bytes) => {
                    endpoint.handle_frame(now, LINK, bytes).expect("it is sound")
                }
            }
        }
        if self.next_message <= now {
            self.next_message += self.message_gap / 2 + self.dice.up_to(self.message_gap);
            (0..2).for_each(|end| self.send_message(end));
        }
        (0..2).for_each(|end| self.follow(end));
        if let Some(rival) = &mut self.rival {
            rival.advance(now, || {
                let left = self.bottleneck.admit(now, rival::PACKET_BYTES);
                let is_lost = left.is_none_or(|at| self.ends[0].route.loses(at, &mut self.dice));
                (self.bottleneck.free_at(now) + self.round_trip, is_lost)
            });
        }
    }

    /// Its size is between a half and one and a half times the mean.
    fn send_message(&mut self, from: usize) {
        let end = &mut self.ends[from];
        let mean = (end.bytes_per_second * self.message_gap.as_secs_f64()) as usize;
        let length = (mean / 2 + self.dice.below(mean + 1)).max(SMALLEST_MESSAGE);
        end.endpoint.send(self.now, LINK, message(end.sent.len(), length));
        end.sent.push(self.now);
    }

    fn follow(&mut self, end: usize) {
        self.ends[end].endpoint.advance(self.now);
        while let Some(event) = self.ends[end].endpoint.poll_event() {
            match event {
                Event::Message(_, bytes) => self.receive(1 - end, &bytes),
                Event::Frame(_, bytes) => {
                    if end == 0 && !transport::is_control(&bytes) {
                        self.report.tcp_bytes += bytes.len() as u64;
                    }
                    self.post(self.now, 1 - end, Arrival::Frame(bytes));
                }
                Event::Switched(..) | Event::Lossy(..) => {}
            }
        }
        while let Some(transmit) = self.ends[end].endpoint.poll_transmit() {
            transmit.datagrams().for_each(|packet| self.send_packet(end, packet));
        }
    }

    fn send_packet(&mut self, from: usize, packet: &[u8]) {
        let mut left = self.now;
        if from == 0 {
            self.report.packets += 1;
            self.report.wire_bytes += (packet.len() + HEADER_BYTES) as u64;
            match self.bottleneck.admit(self.now, packet.len() + HEADER_BYTES) {
                Some(at) => left = at,
                None => return self.report.dropped_packets += 1,
            }
        }
        let copies = self.ends[from].route.carry(left, packet, &mut self.dice);
        let left = self.jitter.hold(from, left, &mut self.dice);
        for (held, bytes) in copies {
            self.post(left + held, 1 - from, Arrival::Packet(bytes));
        }
    }

    fn post(&mut self, left: Duration, to: usize, arrival: Arrival) {
        self.posted += 1;
        self.in_flight.insert((left + self.round_trip / 2, self.posted), (to, arrival));
    }

    fn receive(&mut self, from: usize, bytes: &[u8]) {
        let end = &mut self.ends[from];
        let (number, sent) = (end.arrived, end.sent[end.arrived]);
        assert!(bytes == message(number, bytes.len()), "message {number} is damaged or missing");
        end.arrived += 1;
        if from == 0 {
            self.report.delivered_bytes += bytes.len() as u64;
            self.report.delays.push((self.now - sent).saturating_sub(self.round_trip / 2));
        }
    }
}

fn address(end: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1 + end as u8], 7000))
}

/// Its bytes follow from its number and its length, and do not repeat.
fn message(number: usize, length: usize) -> Bytes {
    let mut bytes = BytesMut::with_capacity(length + 8);
    bytes.put_u8(1);
    bytes.put_u32(number as u32);
    let mut word = (number as u64) << 32 | length as u64;
    while bytes.len() < length {
        word = word.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(1);
        bytes.put_u64(word);
    }
    bytes.freeze().slice(..length)
}

impl Report {
    /// The added delay that this share of the messages stayed within.
    pub fn delay(&self, share: f64) -> Duration {
        let last = self.delays.len().saturating_sub(1);
        self.delays.get((last as f64 * share) as usize).copied().unwrap_or(self.length)
    }

    /// In bytes of messages a second.
    pub fn goodput(&self) -> f64 {
        self.delivered_bytes as f64 / self.length.as_secs_f64()
    }

    pub fn rival_goodput(&self) -> f64 {
        self.rival_bytes as f64 / self.length.as_secs_f64()
    }

    /// Bytes on the wire for each byte of a message.
    pub fn expansion(&self) -> f64 {
        (self.wire_bytes + self.tcp_bytes) as f64 / self.delivered_bytes as f64
    }

    /// The share of packets that the bottleneck dropped.
    pub fn dropped(&self) -> f64 {
        self.dropped_packets as f64 / self.packets.max(1) as f64
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p99, p999, most] =
            [0.5, 0.99, 0.999, 1.0].map(|share| self.delay(share).as_secs_f64() * 1e3);
        write!(f, "added ms: p50 {p50:.0} p99 {p99:.0} p99.9 {p999:.0} max {most:.0}; ")?;
        write!(f, "{:.2} MB/s at {:.2}x the bytes; ", self.goodput() / 1e6, self.expansion())?;
        write!(f, "dropped {:.2}%; ", self.dropped() * 100.0)?;
        write!(
            f,
            "by TCP {} kB; rival {:.2} MB/s",
            self.tcp_bytes / 1000,
            self.rival_goodput() / 1e6
        )
    }
}
