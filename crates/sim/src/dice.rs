//! The one source of chance in a run.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Dice that share nothing with the seed's other dice, so that using them changes no other draw.
    pub fn named(seed: u64, name: &str) -> Dice {
        let mut dice = Dice::new(seed);
        dice.0.set_stream(wire::fingerprint(name.as_bytes()).into());
        dice
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn seed(&mut self) -> [u8; 32] {
        self.0.random()
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound as u32) as usize
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())]
    }

    pub fn millis(&mut self, options: &[u64]) -> Duration {
        Duration::from_millis(self.pick(options))
    }

    /// The time until the next of events that come at random, `mean` apart.
    pub fn exponential(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(1.0 - self.0.random::<f64>()).ln())
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        if most.is_zero() {
            return most;
        }
        Duration::from_nanos(self.0.random_range(0..=most.as_nanos() as u64))
    }
}
