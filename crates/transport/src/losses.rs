//! How a path loses packets when it is not congested: at random, and in bursts.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crate::feedback::{Flight, Run};

/// A path that has lost nothing for this long gets no parity.
const LOSS_MEMORY: Duration = Duration::from_secs(180);
/// A new path is taken to lose this share until it has carried so many packets. By then a loss of
/// one in 1,000 has almost surely shown itself.
const PRESUMED_LOSS: f64 = 0.002;
const PRESUMED_PACKETS: u64 = 4000;
/// Loss is averaged over this time, to be exact, and over this many packets, to notice its onset.
const AVERAGE_TIME: Duration = Duration::from_secs(30);
const AVERAGE_PACKETS: f64 = 2000.0;

const BURST_MEMORY: Duration = Duration::from_secs(60);
/// A run of losses is a burst if random loss would give it less often than this.
const BURST_CHANCE: f64 = 1e-6;
const BURST_PACKETS_MIN: u64 = 3;
/// Repeats would not outlast a longer burst.
const BURST_MAX: Duration = Duration::from_millis(40);
const REPEAT_DELAY_MIN: Duration = Duration::from_millis(15);
const REPEAT_DELAY_MAX: Duration = Duration::from_millis(45);

/// What all connections to one node have learnt. One that is new or idle thus knows its path too.
#[derive(Clone, Default)]
pub struct SharedLosses(Arc<Mutex<Losses>>);

impl SharedLosses {
    pub fn get(&self) -> Losses {
        *self.lock()
    }

    pub fn handle_flight(&self, now: Duration, flight: Flight, is_congested: bool) {
        self.lock().handle_flight(now, flight, is_congested);
    }

    fn lock(&self) -> MutexGuard<'_, Losses> {
        self.0.lock().expect("only one thread uses it")
    }
}

#[derive(Clone, Copy, Default)]
pub struct Losses {
    overall: Share,
    random: Share,
    random_of_late: Share,
    packets: u64,
    last_loss: Option<Duration>,
    /// When the last burst came, and how long bursts are.
    bursts: Option<(Duration, Duration)>,
}

/// A moving average.
#[derive(Clone, Copy, Default)]
struct Share {
    lost: f64,
    packets: f64,
}

impl Losses {
    fn handle_flight(&mut self, now: Duration, flight: Flight, is_congested: bool) {
        let age = flight.length.div_duration_f64(AVERAGE_TIME);
        self.overall.add(age, flight.lost_packets, flight.packets());
        self.last_loss.take_if(|at| *at + LOSS_MEMORY < now);
        self.bursts.take_if(|(at, _)| *at + BURST_MEMORY < now);
        if is_congested || !flight.has_caught_up {
            return;
        }
        let burst = flight.run.filter(|&run| self.is_burst(run));
        if let Some(Run { length, .. }) = burst.filter(|burst| burst.length <= BURST_MAX) {
            let usual = self.bursts.map_or(length, |(_, usual)| (3 * usual + length) / 4);
            self.bursts = Some((now, usual));
        }
        let lost = if burst.is_some() { flight.scattered_losses() } else { flight.lost_packets };
        self.random.add(age, lost, flight.packets());
        self.random_of_late.add(flight.packets() as f64 / AVERAGE_PACKETS, lost, flight.packets());
        self.packets += flight.packets();
        if lost > 0 {
            self.last_loss = Some(now);
        }
    }

    /// The share that is lost for any reason.
    pub fn overall(&self) -> f64 {
        self.overall.get()
    }

    /// The share that has been seen to be lost at random.
    pub fn random(&self) -> f64 {
        self.last_loss.map_or(0.0, |_| self.random.get().max(self.random_of_late.get()))
    }

    /// The share that is taken to be lost at random.
    pub fn feared(&self) -> f64 {
        self.random().max(if self.packets < PRESUMED_PACKETS { PRESUMED_LOSS } else { 0.0 })
    }

    /// How long after its first copy everything should be sent again, if at all.
    pub fn repeat_delay(&self) -> Option<Duration> {
        self.bursts.map(|(_, length)| (length * 3 / 2).clamp(REPEAT_DELAY_MIN, REPEAT_DELAY_MAX))
    }

    fn is_burst(&self, run: Run) -> bool {
        run.packets >= BURST_PACKETS_MIN && self.random().powf(run.packets as f64) < BURST_CHANCE
    }
}

/// The chance that more than `lost` of so many packets are lost.
pub fn chance_of_more(lost: usize, packets: usize, loss: f64) -> f64 {
    let loss = loss.min(0.99);
    let mut exactly = (1.0 - loss).powi(packets as i32);
    let mut more = 1.0 - exactly;
    for count in 1..=lost.min(packets) {
        exactly *= (packets + 1 - count) as f64 / count as f64 * loss / (1.0 - loss);
        more -= exactly;
    }
    more
}

impl Share {
    /// What came before loses weight by `age`, in units of the average's memory.
    fn add(&mut self, age: f64, lost: u64, packets: u64) {
        self.lost = self.lost / (1.0 + age) + lost as f64;
        self.packets = self.packets / (1.0 + age) + packets as f64;
    }

    fn get(&self) -> f64 {
        self.lost / self.packets.max(1.0)
    }
}
