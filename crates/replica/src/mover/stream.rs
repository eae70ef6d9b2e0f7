//! One attempt at the copy: when to begin a pass, and how many parcels to have on their way.

use std::collections::VecDeque;
use std::time::Duration;

use prost::Message;

use super::export::Exporter;
use crate::Rules;
use crate::state::State;
use crate::state::moves::{Departure, Parcel, Phase, Stage, Standing};

/// The bytes of parcels that may be unanswered. Clients' writes queue behind them.
const WINDOW_BYTES: usize = 2 << 20;

/// A pass this small shows that the last one will be short.
const SMALL_PASS_BYTES: usize = 1 << 20;

/// The least time from one pass to the next, apart from the last.
const PASS_GAP: Duration = Duration::from_millis(50);

/// A slow copy sends an empty parcel this often, to show that it is getting somewhere.
const QUIET_MAX: Duration = Duration::from_millis(150);

pub struct Stream {
    attempt: u64,
    exporter: Exporter,
    /// The parcels that the taker is not known to have, oldest first.
    unanswered: VecDeque<Unanswered>,
    next_number: u64,
    /// After a failure, when they may be sent again.
    retry_at: Duration,
    last_sent: Duration,
    /// When the pace allows the next parcel of the first pass.
    paced_until: Duration,
    /// The pace from which that was reckoned.
    pace: u64,
    /// The bytes of the latest pass and of the one before.
    pass_bytes: [usize; 2],
    /// A pass has been answered that was small, or not much smaller than the one before.
    has_caught_up: bool,
    has_sent_take: bool,
}

struct Unanswered {
    parcel: Parcel,
    bytes: usize,
    /// Absent if it is to be sent again.
    errand: Option<u64>,
}

impl Stream {
    pub fn new(departure: &Departure, standing: &Standing, rules: Rules) -> Stream {
        Stream {
            attempt: standing.attempt,
            exporter: Exporter::new(departure.slots.clone(), standing.progress, rules),
            unanswered: VecDeque::new(),
            next_number: 0,
            retry_at: Duration::ZERO,
            last_sent: Duration::ZERO,
            paced_until: Duration::ZERO,
            pace: departure.pace,
            pass_bytes: [usize::MAX; 2],
            has_caught_up: false,
            has_sent_take: false,
        }
    }

    /// Whether further passes would not make the last one any shorter.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// The next parcel, if one is due. It must be sent as the errand with this id. No new pass but
    /// the last begins unless `may_begin_pass`.
    pub fn poll(
        &mut self,
        now: Duration,
        errand: u64,
        state: &State,
        departure: &Departure,
        may_begin_pass: bool,
    ) -> Option<Parcel> {
        if now < self.retry_at {
            return None;
        } else if let Some(failed) = self.unanswered.iter_mut().find(|it| it.errand.is_none()) {
            failed.errand = Some(errand);
            return Some(failed.parcel.clone());
        }
        let in_flight: usize = self.unanswered.iter().map(|it| it.bytes).sum();
        if self.has_sent_take || in_flight >= WINDOW_BYTES {
            return None;
        }
        let is_given = departure.phase() == Phase::Given;
        let is_rested = self.unanswered.is_empty() && now >= self.last_sent + PASS_GAP;
        if !self.exporter.is_in_pass() && (is_given || is_rested && may_begin_pass) {
            self.exporter.begin_pass(state, departure);
            self.pass_bytes = [0, self.pass_bytes[0]];
        }
        if std::mem::replace(&mut self.pace, departure.pace) < departure.pace {
            self.paced_until = self.paced_until.min(now);
        }
        // Later passes must outrun the writes, so only the first is paced.
        let is_paced = !is_given && !self.exporter.has_base() && departure.pace > 0;
        let parcel = if !self.exporter.is_in_pass() {
            return None;
        } else if !is_paced || now >= self.paced_until {
            self.exporter.next_parcel()
        } else if now >= self.last_sent + QUIET_MAX {
            self.exporter.empty_parcel()
        } else {
            return None;
        };
        let bytes = parcel.encoded_len();
        if is_paced && now >= self.paced_until {
            // Credit lasts only as long as the rounding of the caller's wake-ups.
            let from = self.paced_until.max(now.saturating_sub(super::TICK));
            self.paced_until = from + Duration::from_secs_f64(bytes as f64 / departure.pace as f64);
        }
        let parcel = Parcel { attempt: self.attempt, number: self.next_number, ..parcel };
        self.next_number += 1;
        self.unanswered.push_back(Unanswered {
            parcel: parcel.clone(),
            bytes,
            errand: Some(errand),
        });
        self.pass_bytes[0] += bytes;
        (self.last_sent, self.has_sent_take) = (now, parcel.take.is_some());
        Some(parcel)
    }

    pub fn awaits(&self, errand: u64) -> bool {
        self.unanswered.iter().any(|it| it.errand == Some(errand))
    }

    /// Takes the result of one of its errands. False if the attempt cannot go on.
    pub fn take_result(&mut self, now: Duration, errand: u64, standing: Option<Standing>) -> bool {
        if standing.is_some_and(|it| (it.stage(), it.attempt) != (Stage::Staging, self.attempt)) {
            return false;
        }
        let applied = standing.map_or(0, |standing| standing.parcels);
        self.unanswered.retain(|it| it.parcel.number >= applied);
        if self.awaits(errand) {
            // The taker has turned away all that were behind it.
            self.unanswered.iter_mut().for_each(|it| it.errand = None);
            self.retry_at = now + super::TICK;
        } else if self.unanswered.is_empty() && !self.exporter.is_in_pass() {
            let [last, before] = self.pass_bytes;
            self.has_caught_up |= last <= SMALL_PASS_BYTES || last >= before / 4 * 3;
        }
        true
    }
}
