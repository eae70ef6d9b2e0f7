//! The keys of `mixed`: their names, sizes, contents and popularity.
//!
//! A key's number is its rank in popularity. The coldest tenth are the big ones (9.7% of all keys
//! hold 40 KB and 0.3% hold 1 MB), and the others hold 200 B or 2 KB, two to one.

use std::io::Write;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use crate::bench::Plan;
use crate::bench::jobs::filler;

pub const SMALL_BYTES: usize = 100;
/// Under uniform popularity the big keys still get only what Zipf gives them among 40 million.
const BIG_SHARE_IF_UNIFORM: f64 = 0.006;
/// Scatters the keys' bodies over the filler.
const SPACING: u64 = 2_592_223;

#[derive(Clone, Copy)]
pub struct Keys {
    pub count: u32,
    /// Strings of `SMALL_BYTES`, not hashes.
    pub small: bool,
    zipf: Option<Zipf<f64>>,
}

impl Keys {
    pub fn new(plan: &Plan) -> Keys {
        let zipf = Zipf::new(plan.keys.into(), 1.0).expect("there are keys");
        Keys { count: plan.keys, small: plan.small_keys, zipf: (!plan.uniform).then_some(zipf) }
    }

    fn first_big(&self) -> u32 {
        if self.small { self.count } else { self.count - self.count / 10 }
    }

    pub fn pick(&self, random: &mut SmallRng) -> u32 {
        match self.zipf {
            Some(zipf) => (random.sample(zipf) as u32 - 1).min(self.count - 1),
            None if !self.small && random.random_bool(BIG_SHARE_IF_UNIFORM) => {
                random.random_range(self.first_big()..self.count)
            }
            None => random.random_range(0..self.first_big()),
        }
    }

    /// Sixteen bytes, for the first hundred million keys.
    pub fn write_name(&self, key: u32, out: &mut Vec<u8>) {
        let kind = if self.small { "text" } else { "hash" };
        out.clear();
        write!(out, "wb:{kind}:{key:08}").expect("a Vec takes any write");
    }

    pub fn body(&self, key: u32) -> &'static [u8] {
        let bytes = match key {
            _ if self.small => SMALL_BYTES,
            _ if key >= self.first_big() && key % 100 < 3 => 1_000_000,
            _ if key >= self.first_big() => 40_000,
            _ if key % 3 == 2 => 2_000,
            _ => 200,
        };
        filler(u64::from(key) * SPACING, bytes)
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[test]
    fn forty_million_keys_hold_about_300_gb() {
        let keys = Keys::new(&Plan::parse_from(["mixed", "--keys", "40000"]));
        let bytes: usize = (0..keys.count).map(|key| keys.body(key).len()).sum();
        assert_eq!(bytes / 1_000_000, 304);
    }
}
