//! Moves the clients' slots from shard to shard, for as long as the faults last.
//!
//! With three shards or more, the last takes no part. The judge cannot know when a slot changed hands,
//! so it needs some that never do, for the rules that speak of two slots of one shard.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cluster::{SLOTS, SlotSet};
use lab::Client;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use resp::Reply;

use crate::clients::Load;
use crate::record::{Entry, Move};

const TIMEOUT: Duration = Duration::from_secs(1);
/// This limit only turns a hang into a verdict.
const END_LIMIT: Duration = Duration::from_secs(120);

struct Mover<'a> {
    load: &'a Load<'a>,
    random: ChaCha8Rng,
    /// How many shards take part.
    shards: usize,
    /// The slot of each group of keys, and the shard in which it was last seen.
    groups: Vec<(u16, usize)>,
}

struct Shard {
    owns: SlotSet,
    is_idle: bool,
}

/// Moves slots until `meanwhile` returns, and then waits for the last moves to end.
pub fn while_moving(load: &Load, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    let (mut mover, stop) = (Mover::new(load), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| mover.run(&stop));
        let outcome = meanwhile();
        stop.store(true, Relaxed);
        outcome
    })?;
    mover.finish();
    Ok(())
}

impl<'a> Mover<'a> {
    fn new(load: &'a Load<'a>) -> Mover<'a> {
        let place = |(group, tag): (usize, &String)| (cluster::slot_of(tag.as_bytes()), group / 2);
        let shards = (load.keys.shards - 1).max(2);
        let groups =
            load.keys.groups().iter().enumerate().map(place).filter(|it| it.1 < shards).collect();
        Mover { load, random: ChaCha8Rng::seed_from_u64(load.seed), shards, groups }
    }

    fn run(&mut self, stop: &AtomicBool) {
        while !stop.load(Relaxed) {
            // The faults make any step fail. The shards must end a move that has begun regardless.
            let _ = self.step();
            thread::sleep(Duration::from_millis(self.random.random_range(0..1200)));
        }
    }

    /// Once the faults are over, every move must end, and leave each slot with one owner.
    fn finish(&mut self) {
        let deadline = Instant::now() + END_LIMIT;
        while let Err(error) = self.check_at_rest() {
            if Instant::now() > deadline {
                return self.load.recorder.add(&Entry::Incident(format!("{error:#}")));
            }
            thread::sleep(Duration::from_millis(200));
        }
    }

    fn check_at_rest(&mut self) -> Result<()> {
        let mut client = self.connect()?;
        let mut unowned = SlotSet::all();
        for (id, shard) in self.look(&mut client)?.iter().enumerate() {
            ensure!(shard.is_idle, "a move from shard {id} does not end");
            let shared = shard.owns.difference(&unowned);
            ensure!(shared.is_empty(), "shard {id} and another both own slots {shared}");
            unowned = unowned.difference(&shard.owns);
        }
        ensure!(unowned.is_empty(), "no shard owns slots {unowned}");
        Ok(())
    }

    fn step(&mut self) -> Result<()> {
        let mut client = self.connect()?;
        let shards = self.look(&mut client)?;
        let &(slot, from) = self.groups.choose(&mut self.random).context("no groups")?;
        let to = (from + self.random.random_range(1..self.shards)) % self.shards;
        // A long reach takes other groups along.
        let reach = *[0, 50, 4000].choose(&mut self.random).expect("it is not empty");
        let around = slot.saturating_sub(reach)..(slot + reach + 1).min(SLOTS as u16);
        let slots = shards[from].owns.intersection(&around.into());
        ensure!(shards[from].is_idle && slots.contains(slot), "the slot is moving already");
        let (slots, at) = (slots.to_string(), self.load.recorder.now());
        self.load.recorder.add(&Entry::Move(Move { slots: slots.clone(), from, to, at }));
        let [from, to] = [from, to].map(|shard| shard.to_string());
        client.call(&["WB.MOVE", "START", &from, &to, &slots])?;
        if self.random.random_ratio(1, 5) {
            thread::sleep(Duration::from_millis(self.random.random_range(0..800)));
            client.call(&["WB.MOVE", "CANCEL", &from])?;
        }
        Ok(())
    }

    fn connect(&mut self) -> Result<Client> {
        let node = self.load.nodes.choose(&mut self.random).context("no nodes")?;
        let mut client = Client::connect_within(node.addr, &self.load.login, TIMEOUT)?;
        client.set_timeout(TIMEOUT)?;
        Ok(client)
    }

    /// Asks every shard what it owns, and records the groups that have arrived somewhere else.
    fn look(&mut self, client: &mut Client) -> Result<Vec<Shard>> {
        let shards = (0..self.load.keys.shards).map(|shard| status(client, shard));
        let shards = shards.collect::<Result<Vec<_>>>()?;
        for (slot, owner) in &mut self.groups {
            let found = shards.iter().position(|shard| shard.owns.contains(*slot));
            if let Some(shard) = found.filter(|shard| shard != owner) {
                *owner = shard;
                self.load.recorder.add(&Entry::Arrival { slot: *slot, shard });
            }
        }
        Ok(shards)
    }
}

fn status(client: &mut Client, shard: usize) -> Result<Shard> {
    let reply = client.call(&["WB.MOVE", "STATUS", &shard.to_string()])?;
    let Reply::Array(words) = &reply else { bail!("the status of shard {shard} is {reply:?}") };
    let field = |name: &'static str| match words.chunks(2).find(|it| it[0] == Reply::bulk(name)) {
        Some([_, Reply::Bulk(value)]) => Ok(String::from_utf8_lossy(value)),
        _ => bail!("the status of shard {shard} lacks {name}"),
    };
    Ok(Shard { owns: field("owns")?.parse()?, is_idle: field("phase")? == "idle" })
}
