//! How many bytes a lane may have on their way to a commit.
//!
//! Past a shard's capacity, more writes only make all of them late, and a late write may end as
//! `UNKNOWN`. So the window is what the lane has shown that it can commit in time. By Little's law, a
//! commit with so many bytes ahead of it shows a rate, and that rate says how many would have fitted.

use std::time::Duration;

fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

const LEAST_BYTES: usize = 32 << 10;
const MOST_BYTES: usize = 48 << 20;

/// Commits must be late for this long before the window shrinks. Those that end a stall come at once.
const STANDING: Duration = Duration::from_millis(100);

pub struct Window {
    limit: usize,
    /// Since when every commit has been late, and the most that one of them has shown to fit.
    late: Option<(Duration, usize)>,
    k: [f64; 3],
}

impl Default for Window {
    fn default() -> Window {
        Window { limit: knob("FIRST", 1024.0) as usize * 1024, late: None, k: [knob("T", 450.0), knob("SLOPE", 0.0), knob("TMAX", 500.0)] }
    }
}

impl Window {
    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn note_commit(&mut self, now: Duration, took: Duration, in_flight: usize) {
        let allowed = (self.k[0] - self.k[1] * (self.limit as f64 / 1e6).log2()).min(self.k[2]);
        let allowed = Duration::from_secs_f64(allowed / 1e3);
        let fitting = (in_flight as f64 * allowed.div_duration_f64(took)) as usize;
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
}
