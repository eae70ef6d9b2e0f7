//! Models of a TCP flow that always has more to send.

use std::collections::VecDeque;
use std::time::Duration;

pub const PACKET_BYTES: usize = 1500;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Algorithm {
    /// Yields to any loss
    Cubic,
    /// Version 1, which yields to no loss, but halves its window for one round in eight
    Bbr,
    /// The same, but it keeps its window in that round, as Linux does
    LinuxBbr,
}

/// What the sender will learn of one packet.
struct Fate {
    known_at: Duration,
    sent: Duration,
    /// How many packets had been delivered when it was sent.
    delivered: u64,
    is_lost: bool,
}

pub struct Rival {
    model: Model,
    in_flight: VecDeque<Fate>,
    delivered: u64,
    next_send: Duration,
}

enum Model {
    Cubic(Cubic),
    Bbr(Bbr),
}

impl Rival {
    pub fn new(algorithm: Algorithm, round_trip: Duration, start: Duration) -> Rival {
        let model = match algorithm {
            Algorithm::Cubic => Model::Cubic(Cubic { window: 10.0, cut: None, round_trip }),
            Algorithm::Bbr => Model::Bbr(Bbr::new(round_trip, 1.0)),
            Algorithm::LinuxBbr => Model::Bbr(Bbr::new(round_trip, 2.0)),
        };
        Rival { model, in_flight: VecDeque::new(), delivered: 0, next_send: start }
    }

    pub fn delivered_bytes(&self) -> u64 {
        self.delivered * PACKET_BYTES as u64
    }

    pub fn next_wake(&self) -> Duration {
        let news = self.in_flight.front().map_or(Duration::MAX, |fate| fate.known_at);
        if self.has_room() { news.min(self.next_send) } else { news }
    }

    /// `send` returns when the packet's fate will be known, and whether it is lost.
    pub fn advance(&mut self, now: Duration, mut send: impl FnMut() -> (Duration, bool)) {
        while let Some(fate) = self.in_flight.pop_front_if(|fate| fate.known_at <= now) {
            self.delivered += u64::from(!fate.is_lost);
            match &mut self.model {
                Model::Cubic(cubic) => cubic.learn(now, &fate),
                Model::Bbr(bbr) => bbr.learn(now, &fate, self.delivered),
            }
        }
        if !self.has_room() || now < self.next_send {
            return;
        }
        // Linux paces by a millisecond's worth of packets, and at least two.
        let pace = self.window_and_pace().1;
        let packets = (pace / 1000.0).max(2.0).floor();
        self.next_send = now + Duration::from_secs_f64(packets / pace);
        for _ in 0..packets as usize {
            let (known_at, is_lost) = send();
            self.in_flight.push_back(Fate {
                known_at,
                sent: now,
                delivered: self.delivered,
                is_lost,
            });
        }
    }

    fn has_room(&self) -> bool {
        (self.in_flight.len() as f64) < self.window_and_pace().0
    }

    /// In packets, and packets a second.
    fn window_and_pace(&self) -> (f64, f64) {
        match &self.model {
            Model::Cubic(it) => (it.window, 2.0 * it.window / it.round_trip.as_secs_f64()),
            Model::Bbr(it) => it.window_and_pace(),
        }
    }
}

/// RFC 9438.
struct Cubic {
    window: f64,
    /// When the window was last cut, and from what.
    cut: Option<(Duration, f64)>,
    round_trip: Duration,
}

impl Cubic {
    fn learn(&mut self, now: Duration, fate: &Fate) {
        match self.cut {
            Some((at, _)) if fate.sent <= at => {}
            _ if fate.is_lost => {
                self.cut = Some((now, self.window));
                self.window = (0.7 * self.window).max(2.0);
            }
            Some((at, from)) => {
                let elapsed = (now - at).as_secs_f64();
                let cubic = from + 0.4 * (elapsed - (from * 0.3 / 0.4).cbrt()).powi(3);
                let reno = 0.7 * from + 0.53 * elapsed / (now - fate.sent).as_secs_f64();
                self.window = cubic.max(reno).max(2.0);
            }
            None => self.window += 1.0,
        }
    }
}

/// It is told the path's least RTT, but empties the queue every 10 s as if to measure it.
struct Bbr {
    round_trip: Duration,
    /// Its window in the round after a probe, as a multiple of what the path holds.
    draining_window_gain: f64,
    /// The highest delivery rate in each of the last ten rounds.
    rates: VecDeque<f64>,
    round_began: Duration,
    rounds: usize,
    /// The rate that its start last reached, and for how many rounds it has not grown by a quarter.
    plateau: (f64, u32),
}

impl Bbr {
    fn new(round_trip: Duration, draining_window_gain: f64) -> Bbr {
        let rates = VecDeque::from([10.0 / round_trip.as_secs_f64()]);
        Bbr {
            round_trip,
            draining_window_gain,
            rates,
            round_began: Duration::ZERO,
            rounds: 0,
            plateau: (0.0, 0),
        }
    }

    fn learn(&mut self, now: Duration, fate: &Fate, delivered: u64) {
        if fate.sent >= self.round_began {
            (self.round_began, self.rounds) = (now, self.rounds + 1);
            let has_grown = self.plateau.1 < 3 && self.rate() > 1.25 * self.plateau.0;
            self.plateau =
                if has_grown { (self.rate(), 0) } else { (self.plateau.0, self.plateau.1 + 1) };
            self.rates.push_front(1.0);
            self.rates.truncate(10);
        }
        let rate = (delivered - fate.delivered) as f64 / (now - fate.sent).as_secs_f64();
        self.rates[0] = self.rates[0].max(rate);
    }

    fn rate(&self) -> f64 {
        self.rates.iter().copied().fold(0.0, f64::max)
    }

    fn window_and_pace(&self) -> (f64, f64) {
        let (window_gain, pacing_gain) = match (self.plateau.1, self.rounds % 8) {
            (..3, _) => (2.89, 2.89),
            (_, 0) => (2.0, 1.25),
            (3, _) => (1.0, 0.75),
            (_, 1) => (self.draining_window_gain, 0.75),
            _ => (2.0, 0.99),
        };
        let is_measuring = self.round_began.as_millis() % 10_000 > 9650;
        let window_gain = if is_measuring { 0.0 } else { window_gain };
        let window = window_gain * self.rate() * self.round_trip.as_secs_f64();
        (window.max(4.0), pacing_gain * self.rate())
    }
}
