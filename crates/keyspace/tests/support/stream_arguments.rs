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
#[derive(Default)]
pub struct StreamArguments {
    millis: u64,
}

impl StreamArguments {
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
            "*" | "new-id" | "id" | "first-id" | "last-id" | "after-id"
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
            "id" | "first-id" | "last-id" | "after-id" => self.recent(rng),
            _ => return None,
        })
    }

    fn recent(&self, rng: &mut impl Rng) -> String {
        let millis = (self.millis + 1).saturating_sub(rng.random_range(0..12));
        format!("{millis}{}", ["", "-0", "-1", "-2"][rng.random_range(0..4)])
    }
}
