//! The seat of the congestion controller in quinn, which owns whatever sits there.
//!
//! Ours decides nothing. It notes what quinn tells it, and answers with the window that it was
//! last given. The [`Connection`](crate::connection::Connection) reads the notes, a flight at a time.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

/// A flight is a round trip, but long enough to hold a few acknowledgements.
const FLIGHT_MIN: Duration = Duration::from_millis(50);
/// Packets that are lost together within less time than this are left to parity.
const BURST_MIN: Duration = Duration::from_millis(5);
const GAPS_MAX: usize = 32;

/// What became of the packets whose fate was learnt in about one round trip.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flight {
    pub length: Duration,
    /// The shortest that was measured.
    pub round_trip: Duration,
    /// What was added to the stream meanwhile, and whether all of it had left at any time.
    pub written_bytes: u64,
    pub has_caught_up: bool,
    pub acked_bytes: u64,
    pub lost_bytes: u64,
    pub acked_packets: u64,
    pub lost_packets: u64,
    /// The largest run of losses that lasted for some time.
    pub run: Option<Run>,
}

#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub packets: u64,
    pub length: Duration,
}

impl Flight {
    pub fn packets(&self) -> u64 {
        self.acked_packets + self.lost_packets
    }

    /// The losses apart from its run. A full queue drops packets here and there.
    pub fn scattered_losses(&self) -> u64 {
        self.lost_packets.saturating_sub(self.run.map_or(0, |run| run.packets))
    }

    /// In bytes delivered a second.
    pub fn rate(&self) -> f64 {
        self.acked_bytes as f64 / self.length.as_secs_f64()
    }
}

#[derive(Clone)]
pub struct Feedback(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    window: u64,
    was_asked: bool,
    has_acks: bool,
    flight: Flight,
    flight_began: Duration,
    /// When the latest packet that has been acknowledged was sent.
    newest_acked: Option<Instant>,
    /// The last few, the latest first.
    gaps: VecDeque<Gap>,
    /// When the last of the packets that have just been found lost was sent.
    newest_lost: Option<Instant>,
}

/// A stretch of sending time from which no packet was acknowledged in its turn.
struct Gap {
    from: Instant,
    to: Instant,
    lost_packets: u64,
}

impl Notes {
    /// Returns whether the packets belong to a run, of which quinn may yet find more.
    fn add_losses(&mut self, packets: u64) -> bool {
        self.flight.lost_packets += packets;
        let Some(sent) = self.newest_lost.take() else { return false };
        let gap = self.gaps.iter_mut().find(|gap| gap.from < sent && sent < gap.to);
        let Some(gap) = gap else { return false };
        gap.lost_packets += packets;
        let run = Run { packets: gap.lost_packets, length: sent - gap.from };
        if run.length >= BURST_MIN && self.flight.run.is_none_or(|it| it.packets < run.packets) {
            self.flight.run = Some(run);
        }
        true
    }
}

impl Feedback {
    pub fn new(now: Duration, window: u64) -> Feedback {
        let flight = Flight { round_trip: Duration::MAX, ..Flight::default() };
        Feedback(Arc::new(Mutex::new(Notes {
            window,
            flight,
            flight_began: now,
            ..Notes::default()
        })))
    }

    pub fn set_window(&self, window: u64) {
        self.notes().window = window;
    }

    pub fn note_written(&self, bytes: usize) {
        self.notes().flight.written_bytes += bytes as u64;
    }

    pub fn note_caught_up(&self) {
        self.notes().flight.has_caught_up = true;
    }

    /// Whether quinn has asked for the window since the last call. It asks only when it has
    /// something to send, so if it asked and sent nothing, the window or its pacing held it back.
    pub fn take_was_asked(&self) -> bool {
        std::mem::take(&mut self.notes().was_asked)
    }

    /// Whether a packet has been acknowledged since the last call.
    pub fn take_has_acks(&self) -> bool {
        std::mem::take(&mut self.notes().has_acks)
    }

    /// Takes the number of packets lost since the last call, which quinn tells no controller, and
    /// quinn's smoothed round trip. Returns the flight if it is over.
    pub fn advance(&self, now: Duration, lost_packets: u64, smoothed: Duration) -> Option<Flight> {
        let notes = &mut *self.notes();
        let is_in_run = notes.add_losses(lost_packets);
        // When packets are few, every sample includes the receiver's delay in acknowledging.
        // quinn's estimate leaves that out.
        notes.flight.round_trip = notes.flight.round_trip.min(smoothed);
        let length = now - notes.flight_began;
        if length < notes.flight.round_trip.max(FLIGHT_MIN) * if is_in_run { 2 } else { 1 } {
            return None;
        }
        notes.flight_began = now;
        let next = Flight { round_trip: Duration::MAX, ..Flight::default() };
        Some(Flight { length, ..std::mem::replace(&mut notes.flight, next) })
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().expect("only one thread uses it")
    }
}

impl Controller for Feedback {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let notes = &mut *self.notes();
        notes.has_acks = true;
        notes.flight.acked_bytes += bytes;
        notes.flight.acked_packets += 1;
        notes.flight.round_trip = notes.flight.round_trip.min(now - sent);
        if let Some(before) = notes.newest_acked.filter(|&before| before + BURST_MIN <= sent) {
            notes.gaps.truncate(GAPS_MAX - 1);
            notes.gaps.push_front(Gap { from: before, to: sent, lost_packets: 0 });
        }
        notes.newest_acked = notes.newest_acked.max(Some(sent));
    }

    fn on_congestion_event(&mut self, _: Instant, last_sent: Instant, _: bool, lost_bytes: u64) {
        let notes = &mut *self.notes();
        notes.flight.lost_bytes += lost_bytes;
        notes.newest_lost = Some(last_sent);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        let mut notes = self.notes();
        notes.was_asked = true;
        notes.window
    }

    fn initial_window(&self) -> u64 {
        self.notes().window
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Feedback {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
