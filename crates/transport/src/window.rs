//! The congestion controller: CUBIC, deaf to random loss, and with a floor.
//!
//! Delay alone never shrinks the window, so a longer route costs nothing. Loss alone does not
//! either, unless it is heavy. A loss counts if it comes with two of three signs: a longer round
//! trip, more losses than usual, and a backlog.
//!
//! What happens then depends on whether the load fits. Writes come at their own rate, and cannot
//! slow down as a download does. So while the link keeps up with them, the floor leaves room for
//! them, and other flows share the rest. If it falls behind for a while, it *yields*: the floor drops
//! to half of what the path has carried, and above that it competes as a gentle TCP flow does.

use std::collections::VecDeque;
use std::time::Duration;

use crate::feedback::Flight;
use crate::losses::chance_of_more;

/// The window of a path that has shown no congestion, or this many times the load if that is more.
/// Writes cannot wait for a slow start, and the node's admission of writes limits what it sends.
const OPEN_BYTES: f64 = 8e6;
const OPEN_GAIN: f64 = 3.0;
/// A sender that has no more than this in flight is not the cause of any congestion.
const LEAST_BYTES: f64 = 32e3;

/// A round trip that is this much longer than the shortest of late has met a queue.
const QUEUE_MIN: Duration = Duration::from_millis(4);
/// One that is longer by this much has met a *long* queue.
const LONG_QUEUE: Duration = Duration::from_millis(20);
/// A flight that is slower than this, in bytes a second, has filled no link. An idle shard's heartbeats take half as much. Their
/// acknowledgements are delayed, so their round trip is only an average, which a busy machine lengthens.
const FILLING_RATE_MIN: f64 = 40e3;
/// How long the shortest round trip, the highest rate and congestion are remembered.
const MEMORY: Duration = Duration::from_secs(10);
/// The flights over which the load is judged, so that a pause does not pass for a low rate.
const LOAD_FLIGHTS: usize = 8;
/// Losses are not random if chance would give so many less often than this.
const UNUSUAL_CHANCE: f64 = 1e-3;
/// Losing this share for so many flights is congestion even without a queue, as behind a policer.
const HEAVY_LOSS: f64 = 0.1;
const HEAVY_FLIGHTS: usize = 3;

/// A path is *lossy* if it steadily loses this share where there is no queue.
const LOSSY_FROM: f64 = 0.02;

/// The floor while the link keeps up, as a multiple of the load.
const KEEPING_UP_GAIN: f64 = 2.0;
/// The floor while it yields, as a share of the path's highest rate.
const YIELDING_SHARE: f64 = 0.5;
/// It yields after falling behind for this long, which outlasts the start of another flow.
const STRAIN_MAX: Duration = Duration::from_secs(2);

/// CUBIC's constants from RFC 9438, in bytes and seconds, but growing a quarter as fast. The floor
/// already gives us half of the path, so a TCP flow should win most of the rest.
const KEPT_SHARE: f64 = 0.7;
const CUBIC_GAIN: f64 = 0.4 * 1200.0 / 4.0;
const RENO_GAIN: f64 = 0.53 * 1200.0 / 4.0;
/// A large window would take a minute to come back. So if other flows have had this long to fill the
/// path, and there is no queue, it also doubles at this pace.
const QUIET_TIME: Duration = Duration::from_secs(8);
const DOUBLING_TIME: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Window {
    bytes: f64,
    flights: Flights,
    cut: Option<Cut>,
    last_congested: Option<Duration>,
    /// The time spent falling behind, less the other time.
    strain: Duration,
    /// While it yields, the rate that the floor allows, in bytes a second.
    yielded_rate: Option<f64>,
    /// These two are as of the last flight.
    is_lossy: bool,
    shortest_round_trip: Option<Duration>,
}

impl Default for Window {
    fn default() -> Window {
        Window {
            bytes: OPEN_BYTES,
            flights: Flights::default(),
            cut: None,
            last_congested: None,
            strain: Duration::ZERO,
            yielded_rate: None,
            is_lossy: false,
            shortest_round_trip: None,
        }
    }
}

impl Window {
    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// Whether congestion has lately come twice, or has caused a backlog. One stray signal is not
    /// worth going without parity.
    pub fn is_congested(&self) -> bool {
        self.last_congested.is_some()
    }

    pub fn is_lossy(&self) -> bool {
        self.is_lossy
    }

    pub fn has_queue(&self) -> bool {
        self.flights.have_queue()
    }

    pub fn meets_long_queue(&self, round_trip: Duration) -> bool {
        self.shortest_round_trip.is_some_and(|shortest| round_trip > shortest + LONG_QUEUE)
    }

    /// Whether the last flight, or the one before, was too small for any window to hold back, and yet even its quickest
    /// packet met a long queue. Jitter does not do that, but a narrow link does.
    pub fn has_standing_queue(&self) -> bool {
        let is_small = |it: &&Flight| it.rate() >= FILLING_RATE_MIN && !is_sizeable(it);
        self.flights.iter().take(2).filter(is_small).any(|it| self.meets_long_queue(it.round_trip))
    }

    pub fn has_heavy_loss_without_queue(&self) -> bool {
        self.flights.have_heavy_loss() && !self.flights.have_queue()
    }

    /// The share of packets that most of the last flights have lost at least.
    pub fn steady_loss(&self) -> f64 {
        self.flights.steady_loss(|_| true)
    }

    /// Returns whether the flight's losses may be due to congestion. `usual_loss` is the share that
    /// the path loses without any.
    pub fn handle_flight(&mut self, now: Duration, flight: Flight, usual_loss: f64) -> bool {
        self.flights.add(now, flight);
        let shortest = self.flights.shortest_round_trip();
        self.shortest_round_trip = Some(shortest);
        self.is_lossy =
            self.flights.steady_loss(|it| it.round_trip <= shortest + QUEUE_MIN) >= LOSSY_FROM;
        let has_queue = self.flights.have_queue();
        self.cut.iter_mut().for_each(|cut| cut.handle_flight(now, flight.length, has_queue));
        let load = self.flights.load_bytes();

        let is_sizeable = is_sizeable(&flight);
        // A short queue's losses may have been learnt as the usual ones before we yielded.
        let is_unusual = self.yielded_rate.is_some() || is_unusual(flight, usual_loss);
        let signs = [has_queue, is_unusual, !flight.has_caught_up];
        let has_overflowed = flight.lost_packets > 0 && signs.iter().filter(|&&it| it).count() >= 2;
        let is_congested = is_sizeable && (has_overflowed || self.flights.have_heavy_loss());
        // The flight after a cut tells of packets that were sent before it.
        let is_news = is_congested && self.cut.is_none_or(|cut| cut.flights_since > 1);
        self.last_congested.take_if(|at| *at + MEMORY < now);
        if self.cut.is_some_and(|cut| !flight.has_caught_up || is_news && now < cut.at + MEMORY) {
            self.last_congested = Some(now);
        }
        if is_news {
            // A window far above the load must come down at once, or the cut would change nothing.
            let from_bytes = self.bytes.min(KEEPING_UP_GAIN * load);
            // CUBIC's fast convergence: a window that has not regained its size makes more room.
            let is_losing = self.cut.is_some_and(|cut| from_bytes < cut.from_bytes);
            let share = if is_losing { (1.0 + KEPT_SHARE) / 2.0 } else { 1.0 };
            self.cut = Some(Cut::new(now, share * from_bytes));
        }
        self.follow_strain(now, flight, is_congested);

        let open = OPEN_BYTES.max(OPEN_GAIN * load);
        self.cut.take_if(|cut| cut.window(now) >= open);
        self.bytes = self.cut.map_or(open, |cut| cut.window(now).max(self.floor(flight)));
        // The first heavy flight cuts no window, but says nothing of random loss either.
        let is_heavy = flight.scattered_losses() as f64 > HEAVY_LOSS * flight.packets() as f64;
        // Nor does a flight on a narrow link, which overflows its queue with far less than the least window.
        is_congested || is_sizeable && is_heavy || self.has_standing_queue()
    }

    fn follow_strain(&mut self, now: Duration, flight: Flight, is_congested: bool) {
        // Losses that hold it down at the floor come from a flow that does not yield in turn, such
        // as one of BBR's, or from a path that has narrowed. Either way it should try again.
        let is_pinned =
            |cut: Cut| self.yielded_rate.is_some() && cut.window(now) < self.floor(flight);
        if self.cut.is_some_and(|cut| !(is_congested && is_pinned(cut)))
            && self.flights.are_falling_behind()
        {
            self.strain = (self.strain + flight.length).min(2 * STRAIN_MAX);
        } else {
            self.strain = self.strain.saturating_sub(flight.length);
        }
        if self.strain.is_zero() {
            self.yielded_rate = None;
        } else if self.strain >= STRAIN_MAX && self.yielded_rate.is_none() {
            self.yielded_rate = Some(YIELDING_SHARE * self.flights.highest_rate());
            // A second cut at once leaves half, since CUBIC alone takes a minute to make room.
            self.cut = Some(Cut::new(now, KEPT_SHARE * self.flights.load_bytes()));
        }
    }

    fn floor(&self, flight: Flight) -> f64 {
        let floor = match self.yielded_rate {
            Some(rate) => rate * flight.round_trip.as_secs_f64(),
            None => KEEPING_UP_GAIN * self.flights.load_bytes(),
        };
        floor.max(LEAST_BYTES)
    }
}

fn is_sizeable(flight: &Flight) -> bool {
    (flight.acked_bytes + flight.lost_bytes) as f64 > LEAST_BYTES / 2.0
}

/// Whether the flight lost more than chance explains.
fn is_unusual(flight: Flight, usual_loss: f64) -> bool {
    let (lost, packets) = (flight.scattered_losses() as usize, flight.packets() as usize);
    lost as f64 > usual_loss * packets as f64
        && chance_of_more(lost - 1, packets, usual_loss) < UNUSUAL_CHANCE
}

/// The flights of late, the latest first, each with the time when it ended.
#[derive(Clone, Default)]
struct Flights(VecDeque<(Duration, Flight)>);

impl Flights {
    fn add(&mut self, now: Duration, flight: Flight) {
        self.0.truncate(self.0.partition_point(|&(at, _)| now < at + MEMORY));
        self.0.push_front((now, flight));
    }

    fn iter(&self) -> impl Iterator<Item = &Flight> {
        self.0.iter().map(|(_, flight)| flight)
    }

    /// The previous flight counts too, since another flow may have yielded and emptied the queue.
    fn have_queue(&self) -> bool {
        let shortest = self.shortest_round_trip();
        self.iter().take(2).any(|flight| flight.round_trip > shortest + QUEUE_MIN)
    }

    fn shortest_round_trip(&self) -> Duration {
        self.iter().map(|flight| flight.round_trip).min().unwrap_or_default()
    }

    /// The lower quartile, so that the overflows of a queue that comes and goes do not count.
    fn steady_loss(&self, counts: impl Fn(&Flight) -> bool) -> f64 {
        let mut shares = [0.0; LOAD_FLIGHTS];
        for (share, flight) in shares.iter_mut().zip(self.iter()).filter(|(_, it)| counts(it)) {
            *share = flight.lost_packets as f64 / flight.packets().max(1) as f64;
        }
        shares.sort_by(f64::total_cmp);
        shares[LOAD_FLIGHTS / 4]
    }

    fn have_heavy_loss(&self) -> bool {
        let is_heavy = |it: &&Flight| it.lost_packets as f64 > HEAVY_LOSS * it.packets() as f64;
        self.iter().take(HEAVY_FLIGHTS).filter(is_heavy).count() == HEAVY_FLIGHTS
    }

    /// Whether there is a backlog that is not clearly shrinking.
    fn are_falling_behind(&self) -> bool {
        let sum =
            |bytes: fn(&Flight) -> u64| self.iter().take(LOAD_FLIGHTS).map(bytes).sum::<u64>();
        self.iter().next().is_some_and(|flight| !flight.has_caught_up)
            && sum(|flight| flight.written_bytes) > sum(|flight| flight.acked_bytes) / 5 * 4
    }

    /// The most that has lately been delivered in a round trip.
    fn load_bytes(&self) -> f64 {
        let load = |flight: &Flight| flight.rate() * flight.round_trip.as_secs_f64();
        self.iter().take(LOAD_FLIGHTS).map(load).fold(0.0, f64::max)
    }

    /// Over several flights, since acknowledgements that come in a clump exaggerate one.
    fn highest_rate(&self) -> f64 {
        let rates = Vec::from_iter(self.iter().map(Flight::rate));
        let mean = |rates: &[f64]| rates.iter().sum::<f64>() / rates.len() as f64;
        rates.windows(LOAD_FLIGHTS.min(rates.len())).map(mean).fold(0.0, f64::max)
    }
}

/// The last time that the window was made smaller.
#[derive(Clone, Copy)]
struct Cut {
    at: Duration,
    from_bytes: f64,
    flights_since: u32,
}

impl Cut {
    fn new(at: Duration, from_bytes: f64) -> Cut {
        Cut { at, from_bytes, flights_since: 0 }
    }

    fn handle_flight(&mut self, now: Duration, length: Duration, has_queue: bool) {
        self.flights_since += 1;
        if !has_queue && now > self.at + QUIET_TIME {
            self.from_bytes *= length.div_duration_f64(DOUBLING_TIME).exp2();
        }
    }

    fn window(self, now: Duration) -> f64 {
        let elapsed = (now - self.at).as_secs_f64();
        let regained_after = (self.from_bytes * (1.0 - KEPT_SHARE) / CUBIC_GAIN).cbrt();
        let cubic = self.from_bytes + CUBIC_GAIN * (elapsed - regained_after).powi(3);
        cubic.max(KEPT_SHARE * self.from_bytes + RENO_GAIN * f64::from(self.flights_since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_shards_late_heartbeats_show_no_standing_queue() {
        let has_queue = |acked_packets| {
            let mut window = Window::default();
            for (at, round_trip) in [(150, 150), (350, 200)] {
                let [at, round_trip] = [at, round_trip].map(Duration::from_millis);
                let (length, acked_bytes) = (round_trip, 500 * acked_packets);
                let flight =
                    Flight { length, round_trip, acked_packets, acked_bytes, ..Flight::default() };
                window.handle_flight(at, flight, 0.0);
            }
            window.has_standing_queue()
        };
        assert_eq!([8, 30].map(has_queue), [false, true]);
    }
}
