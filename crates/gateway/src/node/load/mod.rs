//! Which keys this gateway's commands name most, from a sample.
//!
//! The sample is a reservoir: it has the same size at any load, and each command of a window is as likely
//! to be in it. A busy gateway pays little more than a count and a comparison for each command.

mod costly;

use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use cluster::Database;
use resp::Reply;
use rustc_hash::FxHashMap;
use wire::Op;

use crate::pipeline::plan::{Plan, Planned};
pub use costly::CostlyKey;
use costly::WorkSampler;

const WINDOW: Duration = Duration::from_secs(2);
/// The most samples that a window has.
const SAMPLES: usize = 512;
/// How many of the hottest slots, and of the hottest keys, are kept.
const HOTTEST: usize = 16;
/// Fewer samples than this may be chance.
const HOT_SAMPLES: u32 = 4;
const KEY_BYTES_MAX: usize = 128;

/// Commands a second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rate {
    pub reads: f32,
    pub writes: f32,
    samples: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Key {
    /// The key's slot, or the first slot of its database if that is undivided.
    pub slot: u16,
    /// The key, or only its start if it is long.
    pub name: Bytes,
}

/// The commands of the last full window. Each counts for its first key.
#[derive(Clone, Debug, Default)]
pub struct Load {
    /// Every slot that was sampled, hottest first.
    pub slots: Vec<(u16, Rate)>,
    /// The hottest few, in the same order.
    pub keys: Vec<(Key, Rate)>,
    /// The few that have taken most work, in that order.
    pub costly: Vec<CostlyKey>,
}

struct Sample {
    key: Key,
    is_write: bool,
}

#[derive(Default)]
pub struct Sampler {
    /// The commands of this window, and the count at which the next is sampled.
    commands: u64,
    next_sample: u64,
    dice: u64,
    began: Duration,
    /// A command that names no key has an empty place.
    samples: Vec<Option<Sample>>,
    work: WorkSampler,
    last: Load,
    /// What each reading gateway that has reported in this window had in its own last one.
    of_readers: std::collections::BTreeMap<wire::GatewayId, Load>,
}

impl Sampler {
    #[inline]
    pub fn note(&mut self, command: &Planned, database: Database) {
        self.commands += 1;
        if self.commands > self.next_sample {
            self.sample(command, database);
        }
    }

    /// For a read that has no plan.
    #[inline]
    pub(crate) fn note_read(&mut self, key: impl FnOnce() -> Option<Bytes>, database: Database) {
        self.commands += 1;
        if self.commands > self.next_sample {
            self.keep(key(), false, database);
        }
    }

    /// This user has caused so much work with a command whose first key that is.
    #[inline]
    pub(crate) fn note_work(&mut self, work: u32, user: &Bytes, key: impl FnOnce() -> Option<Key>) {
        if self.work.note(work) {
            let chance = self.roll();
            self.work.sample(key(), user, chance);
        }
    }

    #[cold]
    fn sample(&mut self, command: &Planned, database: Database) {
        let (name, is_write) = match command {
            Planned::Read { op, .. } => (first_key(op), false),
            Planned::Other(plan) => (first_key_of(plan), plan.is_write()),
        };
        self.keep(name, is_write, database);
    }

    #[cold]
    fn keep(&mut self, name: Option<Bytes>, is_write: bool, database: Database) {
        let sample = name.map(|name| Sample { key: Key::new(database, &name), is_write });
        if self.samples.len() < SAMPLES {
            return self.samples.push(sample);
        }
        let place = self.roll() as usize % SAMPLES;
        self.samples[place] = sample;
        // The chance that none of the commands after the nth and up to the mth is taken is (n / m) ^ SAMPLES.
        let chance = (f64::from(self.roll()) + 1.0) / 2_f64.powi(32);
        self.next_sample = (self.commands as f64 / chance.powf(1.0 / SAMPLES as f64)) as u64;
    }

    fn roll(&mut self) -> u32 {
        self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.dice >> 32) as u32
    }

    pub fn tick(&mut self, now: Duration) {
        if now < self.began + WINDOW {
            return;
        }
        let length = now - std::mem::replace(&mut self.began, now);
        let seconds = length.as_secs_f32();
        let readers = Vec::from_iter(std::mem::take(&mut self.of_readers).into_values());
        let mut keys =
            self.tally(seconds, |key| key.clone(), readers.iter().flat_map(|it| &it.keys));
        let slots = self.tally(seconds, |key| key.slot, readers.iter().flat_map(|it| &it.slots));
        keys.truncate(HOTTEST);
        keys.retain(|(_, rate)| rate.is_sure());
        let costly = self.work.end_window(length, readers.iter().flat_map(|it| &it.costly));
        self.last = Load { slots, keys, costly };
        self.samples.clear();
        (self.commands, self.next_sample) = (0, 0);
    }

    pub(crate) fn note_reader(&mut self, reader: wire::GatewayId, load: Load) {
        self.of_readers.insert(reader, load);
    }

    pub fn load(&self) -> &Load {
        &self.last
    }

    fn tally<'a, T: Hash + Ord + Clone + 'a>(
        &self,
        seconds: f32,
        group: impl Fn(&Key) -> T,
        of_readers: impl Iterator<Item = &'a (T, Rate)>,
    ) -> Vec<(T, Rate)> {
        let mut rates: FxHashMap<T, Rate> = FxHashMap::default();
        let weight = self.commands as f32 / self.samples.len() as f32;
        for sample in self.samples.iter().flatten() {
            let rate = rates.entry(group(&sample.key)).or_default();
            rate.samples += 1;
            let count = if sample.is_write { &mut rate.writes } else { &mut rate.reads };
            *count += weight / seconds;
        }
        for (name, more) in of_readers {
            let rate = rates.entry(name.clone()).or_default();
            (rate.reads, rate.samples) = (rate.reads + more.reads, rate.samples + more.samples);
        }
        let mut rates = Vec::from_iter(rates);
        rates.sort_unstable_by(|a, b| b.1.total().total_cmp(&a.1.total()).then(a.0.cmp(&b.0)));
        rates
    }
}

impl Key {
    pub(crate) fn new(database: Database, name: &[u8]) -> Key {
        let slot = crate::pipeline::plan::routing_slot(database, name);
        Key { slot, name: Bytes::copy_from_slice(&name[..name.len().min(KEY_BYTES_MAX)]) }
    }

    pub(crate) fn of_op(database: Database, op: &Op) -> Option<Key> {
        first_key(op).map(|name| Key::new(database, &name))
    }

    pub(crate) fn of_plan(plan: &Plan) -> Option<Key> {
        first_key_of(plan).map(|name| Key::new(plan.database(), &name))
    }

    /// The fields with which each row of `WB.HOTKEYS` begins.
    fn fields(&self) -> [Reply; 3] {
        let database = Database::of_slot(self.slot).number();
        let (database, slot) = (Reply::Integer(database.into()), Reply::Integer(self.slot.into()));
        [Reply::Bulk(self.name.clone()), database, slot]
    }
}

impl Rate {
    fn total(self) -> f32 {
        self.reads + self.writes
    }

    fn is_sure(self) -> bool {
        self.samples >= HOT_SAMPLES
    }
}

impl Load {
    pub fn hottest_slots(&self) -> impl Iterator<Item = (u16, Rate)> {
        self.slots.iter().copied().take(HOTTEST).filter(|(_, rate)| rate.is_sure())
    }

    /// The reply to `WB.HOTKEYS`.
    pub(crate) fn hot_keys(&self) -> Reply {
        let row = |(key, rate): &(Key, Rate)| {
            let rates = [rate.reads, rate.writes].map(|it| Reply::Integer(it as i64));
            Reply::Array(key.fields().into_iter().chain(rates).collect())
        };
        Reply::Array(self.keys.iter().map(row).collect())
    }

    /// The reply to `WB.HOTKEYS WORK`.
    pub(crate) fn costly_keys(&self) -> Reply {
        let row = |it: &CostlyKey| {
            let rest = [Reply::Integer((it.work * 1e6) as i64), Reply::Bulk(it.user.clone())];
            Reply::Array(it.key.fields().into_iter().chain(rest).collect())
        };
        Reply::Array(self.costly.iter().map(row).collect())
    }
}

fn first_key_of(plan: &Plan) -> Option<Bytes> {
    first_key(&Op::decode(plan.request()?.clone()).ok()?.0)
}

fn first_key(op: &Op) -> Option<Bytes> {
    let of = |args: &[Bytes]| Some((*keyspace::lookup(&args[0])?.keys(args).first()?).clone());
    match op {
        Op::Command(args) | Op::Once(_, args) => of(args),
        Op::Transaction { commands, .. } => commands.iter().find_map(|args| of(args)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_sample_finds_the_hot_key_and_its_rate_even_in_a_fixed_pattern() {
        let mut sampler = Sampler::default();
        for window in 1..=2 {
            for turn in 0..400_000 {
                let key = if turn % 4 == 0 { "hot".into() } else { format!("cold{turn}").into() };
                let op = Op::Command(["GET".into(), key].into_iter().collect());
                sampler.note(&Planned::Read { slot: 0, op }, Database::ZERO);
            }
            assert_eq!(sampler.samples.len(), SAMPLES);
            sampler.tick(window * WINDOW);
            let [(key, rate)] = &sampler.load().keys[..] else { panic!("{:?}", sampler.last.keys) };
            assert_eq!(key.name, "hot");
            assert!((40_000.0..60_000.0).contains(&rate.reads), "{rate:?}");
        }
    }
}
