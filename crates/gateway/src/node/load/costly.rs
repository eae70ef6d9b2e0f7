//! Which keys this gateway's commands spend most [work](wire::billing) on, from a sample.
//!
//! A sample is taken each time that about a *step* of work has been done, and stands for all work since the one
//! before. So a rare and costly command is as sure to show as many cheap ones, and most commands only add to a sum.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{HOTTEST, Key};

/// The step doubles after this many samples, so a window has a few times as many at most.
const SAMPLES: u64 = 256;
const STEP_MIN: u64 = 20_000;
/// A key that takes less than this share of a core is not worth naming.
const SHARE_MIN: f32 = 0.0005;

#[derive(Clone, Debug, PartialEq)]
pub struct CostlyKey {
    pub key: Key,
    /// The user who has spent most on it.
    pub user: Bytes,
    /// The share of a core that its commands have taken.
    pub work: f32,
}

#[derive(Default)]
pub struct WorkSampler {
    /// The work since the last sample, and how much makes the next one due.
    unsampled: u64,
    due: u64,
    step: u64,
    samples: u64,
    total: u64,
    /// This window's work by key and user.
    spent: FxHashMap<(Key, Bytes), u64>,
}

impl WorkSampler {
    /// Returns whether [`WorkSampler::sample`] must follow.
    #[inline]
    pub fn note(&mut self, work: u32) -> bool {
        self.unsampled += u64::from(work);
        self.unsampled >= self.due
    }

    /// `chance` is random, so that the steps keep time with no pattern of commands.
    pub fn sample(&mut self, key: Option<Key>, user: &Bytes, chance: u32) {
        let work = std::mem::take(&mut self.unsampled);
        if let Some(key) = key {
            *self.spent.entry((key, user.clone())).or_default() += work;
        }
        (self.total, self.samples) = (self.total + work, self.samples + 1);
        self.step = self.step.max(STEP_MIN) << u32::from(self.samples.is_multiple_of(SAMPLES));
        self.due = self.step / 2 + u64::from(chance) % self.step;
    }

    /// Ends a window of this length. Returns its costliest keys, together with those that other gateways have found.
    pub fn end_window<'a>(
        &mut self,
        length: Duration,
        of_others: impl Iterator<Item = &'a CostlyKey>,
    ) -> Vec<CostlyKey> {
        let share = |work: u64| work as f32 / length.as_nanos() as f32;
        // A key that one ordinary sample has hit may be there by chance.
        let own = self.spent.drain().filter(|&(_, work)| work > 3 * self.step);
        let own = own.map(|((key, user), work)| CostlyKey { key, user, work: share(work) });
        let mut parts = Vec::from_iter(own.chain(of_others.cloned()));
        parts.sort_by(|a, b| {
            a.key.cmp(&b.key).then(b.work.total_cmp(&a.work)).then(a.user.cmp(&b.user))
        });
        let sum = |parts: &[CostlyKey]| CostlyKey {
            work: parts.iter().map(|it| it.work).sum(),
            ..parts[0].clone()
        };
        let mut keys = Vec::from_iter(parts.chunk_by(|a, b| a.key == b.key).map(sum));
        keys.sort_by(|a, b| b.work.total_cmp(&a.work));
        keys.truncate(HOTTEST);
        keys.retain(|it| it.work >= SHARE_MIN);
        (self.step, self.due) = (self.total / SAMPLES, 0);
        (self.total, self.samples) = (0, 0);
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rare_script_outweighs_the_key_that_is_named_most() {
        let (mut sampler, mut chance) = (WorkSampler::default(), 1_u32);
        for _ in 0..2 {
            for turn in 0..400_000 {
                let (name, user, work) = match turn % 40_000 {
                    0 => ("report".into(), "reports", 50_000_000),
                    turn if turn % 2 == 0 => ("hot".into(), "web", 1000),
                    turn => (format!("cold{turn}"), "web", 1000),
                };
                if sampler.note(work) {
                    chance = chance.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
                    sampler.sample(Some(Key { slot: 0, name: name.into() }), &user.into(), chance);
                }
            }
            assert!(sampler.spent.len() < 8 * SAMPLES as usize);
            let keys = sampler.end_window(Duration::from_secs(2), [].iter());
            let [first, second] = &keys[..] else { panic!("{keys:?}") };
            assert_eq!((&first.key.name[..], &first.user[..]), (&b"report"[..], &b"reports"[..]));
            assert!((0.25..0.27).contains(&first.work), "{first:?}");
            assert!(second.key.name == "hot" && (0.06..0.14).contains(&second.work), "{second:?}");
        }
    }
}
