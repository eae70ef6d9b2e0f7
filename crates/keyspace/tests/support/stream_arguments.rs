//! The arguments of stream commands, for the generator.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

const ODD_IDS: [&str; 12] = [
    "0",
    "0-0",
    "-",
    "+",
    "(-",
    "(0-0",
    "1-",
    "1-1-1",
    "+1-01",
    "$",
    "18446744073709551615-18446744073709551615",
    "18446744073709551616",
];

/// Draws ids near a point that moves on, so that most new ones are accepted and most others exist.
pub struct StreamArguments {
    millis: u64,
}

impl StreamArguments {
    pub fn starting_at(millis: u64) -> StreamArguments {
        StreamArguments { millis }
    }

    /// `None` if the placeholder is not a stream's. What Redis decides by its clock or by the size of
    /// its nodes is drawn only if `may_differ`.
    pub fn draw(
        &mut self,
        placeholder: &str,
        may_differ: bool,
        rng: &mut impl Rng,
    ) -> Option<String> {
        Some(match placeholder {
            "*" | "~" if may_differ => placeholder.into(),
            "~" => "=".into(),
            "timeout-ms" => ["10", "10", "0", "-1", "x"].choose(rng)?.to_string(),
            "group" => ["g0", "g0", "g0", "g1", "a-longer-name"].choose(rng)?.to_string(),
            "consumer" => ["c0", "c1", "consumer-2", "consumer-3", ""].choose(rng)?.to_string(),
            "producer" => ["p0", "p0", "p1", ""].choose(rng)?.to_string(),
            "message-id" => rng.random_range(0..6).to_string(),
            "duration" => ["100", "5000", "0", "86401"].choose(rng)?.to_string(),
            // Either all entries have been idle for long enough, or only those that were said to be.
            "min-idle-time" if may_differ => rng.random_range(0..50).to_string(),
            "min-idle-time" => ["0", "0", "10000000", "10000000", "-1"].choose(rng)?.to_string(),
            "idle-time" => ["0", "50000000", "50000000", "-5", "x"].choose(rng)?.to_string(),
            "date" => ["1000", "2000", "-1", "9000000000000"].choose(rng)?.to_string(),
            "position" if rng.random_ratio(3, 4) => ">".into(),
            "position" if rng.random() => "0".into(),
            "*" | "new-id" | "id" | "position" | "first-id" | "last-id" | "after-id"
                if rng.random_ratio(1, 30) =>
            {
                ODD_IDS.choose(rng)?.to_string()
            }
            "*" | "new-id" => {
                self.millis += rng.random_range(0..2);
                format!("{}{}", self.millis, ["", "-*", "-*", "-2"].choose(rng)?)
            }
            "first-id" if rng.random() => "-".into(),
            "last-id" if rng.random() => "+".into(),
            "after-id" if rng.random_ratio(1, 5) => "$".into(),
            "first-id" | "last-id" if rng.random() => format!("({}", self.recent(rng)),
            "id" | "first-id" | "last-id" | "after-id" | "position" => self.recent(rng),
            _ => return None,
        })
    }

    fn recent(&self, rng: &mut impl Rng) -> String {
        let millis = (self.millis + 1).saturating_sub(rng.random_range(0..12));
        format!("{millis}{}", ["", "-0", "-1", "-2"][rng.random_range(0..4)])
    }
}
