//! One direction of a link, as packets see it: it drops some, queues the others and delays them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rngs::SmallRng;

use super::Conditions;

/// A bottleneck drops a packet that would have to wait longer than this.
const QUEUE: Duration = Duration::from_millis(50);
/// The time from the start of one burst to the next is drawn from this range.
const BURST_GAP_MS: std::ops::Range<u64> = 1000..3000;
/// A forger chooses among this many packets that it has overheard.
const OVERHEARD_MAX: usize = 1000;

/// What a router or a firewall sees of a packet.
#[derive(Clone, Copy)]
pub(super) struct Header {
    /// The packet's whole size, with its IP header.
    pub bytes: usize,
    pub is_udp: bool,
}

pub(super) trait Packet: Clone + Send {
    /// The contents of a UDP packet. If they are changed, the receiver's system still takes it.
    fn payload_mut(&mut self) -> &mut [u8];
}

pub(super) struct Path<P> {
    pub conditions: Conditions,
    /// The packets under way, each with the time when it arrives.
    in_flight: VecDeque<(Instant, P)>,
    /// When the bottleneck's queue will be empty.
    idle_at: Instant,
    /// When the present or the next burst begins.
    burst_at: Instant,
    overheard: Vec<P>,
    random: SmallRng,
}

impl<P: Packet> Path<P> {
    pub fn new(conditions: Conditions, now: Instant, random: SmallRng) -> Path<P> {
        let (in_flight, overheard) = (VecDeque::new(), Vec::new());
        Path { conditions, in_flight, overheard, idle_at: now, burst_at: now, random }
    }

    pub fn send(&mut self, now: Instant, header: Header, packet: P) {
        let link = self.conditions;
        let is_barred = link.cut
            || (header.is_udp && link.blocks_udp)
            || link.largest_packet.is_some_and(|largest| header.bytes > largest);
        if is_barred || self.idle_at > now + QUEUE {
            return;
        }
        self.idle_at = self.idle_at.max(now) + link.time_on_wire(header.bytes);
        if self.is_in_burst(now) || self.random.random::<f64>() < link.loss {
            return;
        }
        let due = self.idle_at + link.delay + link.jitter.mul_f64(self.random.random());
        let forgery = (header.is_udp && link.forges_udp).then(|| self.forge(&packet));
        self.in_flight.push_back((due, packet));
        self.in_flight.extend(forgery.map(|forgery| (due, forgery)));
    }

    fn forge(&mut self, latest: &P) -> P {
        if self.overheard.len() == OVERHEARD_MAX {
            self.overheard.swap_remove(self.random.random_range(0..OVERHEARD_MAX));
        }
        self.overheard.push(latest.clone());
        let mut copy = self.overheard[self.random.random_range(0..self.overheard.len())].clone();
        let payload = copy.payload_mut();
        if self.random.random() && !payload.is_empty() {
            // The headers are at the front, and deserve most of the damage.
            let reach = self.random.random_range(1..=payload.len());
            payload[self.random.random_range(0..reach)] ^= self.random.random_range(1..=u8::MAX);
        }
        copy
    }

    fn is_in_burst(&mut self, now: Instant) -> bool {
        while self.burst_at + self.conditions.burst <= now {
            self.burst_at += Duration::from_millis(self.random.random_range(BURST_GAP_MS));
        }
        self.burst_at <= now
    }

    pub fn next_arrival(&self) -> Option<Instant> {
        self.in_flight.front().map(|(due, _)| *due)
    }

    /// Packets arrive in the order in which they were sent, whatever the jitter.
    pub fn arrive(&mut self, now: Instant) -> Option<P> {
        self.in_flight.pop_front_if(|(due, _)| *due <= now).map(|(_, packet)| packet)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const UDP: Header = Header { bytes: 1000, is_udp: true };

    impl Packet for [u8; 4] {
        fn payload_mut(&mut self) -> &mut [u8] {
            self
        }
    }

    /// Sends a packet in each millisecond. Returns the number and the delay of each that arrives.
    fn run(conditions: Conditions, header: Header, count: u32) -> Vec<(u32, Duration)> {
        let start = Instant::now();
        let mut path = Path::new(conditions, start, SmallRng::seed_from_u64(1));
        (0..count).for_each(|number| path.send(start + number * MS, header, number.to_le_bytes()));
        let mut arrived = Vec::new();
        while let Some(due) = path.next_arrival() {
            assert!(path.arrive(due - MS).is_none());
            while let Some(number) = path.arrive(due).map(u32::from_le_bytes) {
                arrived.push((number, due - (start + number * MS)));
            }
        }
        arrived
    }

    #[test]
    fn random_loss_takes_its_share_and_delays_nothing() {
        let arrived = run(Conditions { loss: 0.01, delay: MS, ..Default::default() }, UDP, 100_000);
        assert!((98_900..99_100).contains(&arrived.len()), "{}", arrived.len());
        assert!(arrived.iter().all(|(_, delay)| *delay == MS));
    }

    #[test]
    fn a_burst_takes_all_that_is_sent_while_it_lasts() {
        let arrived = run(Conditions { burst: 10 * MS, ..Default::default() }, UDP, 100_000);
        let gaps = arrived.windows(2).map(|pair| pair[1].0 - pair[0].0 - 1).filter(|&gap| gap > 0);
        let gaps = Vec::from_iter(gaps);
        assert!((40..60).contains(&gaps.len()) && gaps.iter().all(|&gap| gap == 10), "{gaps:?}");
    }

    #[test]
    fn a_bottleneck_queues_for_a_while_and_then_drops() {
        let half = Conditions { bytes_per_second: Some(500_000), ..Default::default() };
        let arrived = run(half, UDP, 10_000);
        assert!((5000..5050).contains(&arrived.len()), "{}", arrived.len());
        assert_eq!(arrived.iter().map(|(_, delay)| *delay).max(), Some(QUEUE + 2 * MS));
    }

    #[test]
    fn a_forger_adds_old_and_altered_copies() {
        let arrived = run(Conditions { forges_udp: true, ..Default::default() }, UDP, 200);
        let pairs = Vec::from_iter(arrived.chunks(2).map(|pair| (pair[0].0, pair[1].0)));
        assert!(pairs.iter().map(|(real, _)| *real).eq(0..200));
        assert!(pairs.iter().any(|(real, copy)| copy < real));
        assert!(pairs.iter().any(|(_, copy)| *copy >= 200));
    }

    #[test]
    fn a_firewall_and_a_small_path_drop_only_what_they_bar() {
        let firewall = Conditions { blocks_udp: true, ..Default::default() };
        let small = Conditions { largest_packet: Some(1000), ..Default::default() };
        assert_eq!(run(firewall, UDP, 1).len(), 0);
        assert_eq!(run(firewall, Header { is_udp: false, ..UDP }, 1).len(), 1);
        assert_eq!(run(small, Header { bytes: 1001, ..UDP }, 1).len(), 0);
        assert_eq!(run(small, UDP, 1).len(), 1);
    }
}
