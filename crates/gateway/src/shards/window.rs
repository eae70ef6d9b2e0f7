//! Limits how much a gateway has in flight to one shard, to what that has shown it can commit in time.

use std::time::Duration;

fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

const LEAST_BYTES: usize = 16 << 10;
const MOST_BYTES: usize = 48 << 20;
const STANDING: Duration = Duration::from_millis(100);

pub struct Window {
    in_flight: usize,
    limit: usize,
    late: Option<(Duration, usize)>,
}

impl Default for Window {
    fn default() -> Window {
        Window { in_flight: 0, limit: knob("FIRST", 1024.0) as usize * 1024, late: None }
    }
}

impl Window {
    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn open(&mut self, bytes: usize) {
        self.in_flight += bytes;
    }

    pub fn close(&mut self, bytes: usize, ahead: usize, sent: Duration, now: Duration, was_sent_once: bool) {
        self.in_flight -= bytes;
        if !was_sent_once {
            return;
        }
        let took = now.saturating_sub(sent).max(Duration::from_millis(1));
        let allowed = Duration::from_millis(450);
        let fitting = (ahead as f64 * allowed.div_duration_f64(took)) as usize;
        if took <= allowed {
            (self.limit, self.late) = (self.limit.max(fitting).min(MOST_BYTES), None);
            return;
        }
        let (since, best) = self.late.get_or_insert((now, 0));
        *best = fitting.max(*best);
        if now >= *since + STANDING {
            (self.limit, self.late) = (self.limit.min(*best).max(LEAST_BYTES), None);
        }
    }

    pub fn give_up(&mut self, bytes: usize) {
        self.in_flight -= bytes;
        self.limit = LEAST_BYTES;
    }
}
