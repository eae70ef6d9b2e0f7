//! An operator who backs a whole cluster up amid requests across shards, and restores it. None may be torn.
//!
//! This comes after the ordinary judge, which cannot follow a cluster that goes back.

use std::time::Duration;

use super::history::{Answer, Ask, ConnectionId, Reads};
use super::rebalancer::Rebalancer;
use super::{Feature, Verdict, World, promise};
use crate::dice::Dice;

const PATIENCE: Duration = Duration::from_secs(60);

pub fn play(world: &mut World, mut dice: Dice) -> Verdict {
    let shards = Vec::from_iter(world.file().shards());
    if shards.len() < 2 {
        return Ok(());
    }
    world.takers = shards.clone();
    let keys = Vec::from_iter(world.plan().plain_tags().map(|tag| format!("{tag}tally")));
    let mut rebalancer = Rebalancer::new(Dice::new(dice.bits()));
    let clients = Vec::from_iter((0..6).map(|_| connect(world, &mut dice)));
    let count = |_| Ask::Transaction {
        guard: None,
        commands: keys.iter().map(|key| format!("INCRBY {key} 1")).collect(),
    };
    // Each read keeps the next request waiting, so these go on while the backup is taken.
    let turns = || (0..8).map(count).flat_map(|it| [it, Ask::Read(format!("GET {}", keys[0]))]);
    for &client in &clients {
        if world.plan().features.contains(Feature::Moves) {
            rebalancer.poll(world);
        }
        world.send(client, turns().collect());
        world.run_for(dice.up_to(Duration::from_millis(100)))?;
    }
    let Some(backup) = world.save(&shards)? else { return Ok(()) };
    shards.iter().for_each(|&shard| world.stop_shard(shard));
    for &shard in &shards {
        let disks = world.restored(shard, &backup, None);
        world.put_in(disks);
    }
    shards.iter().for_each(|&shard| world.start_shard(shard));
    world.wait_until_whole()?;
    let is_free = |world: &World| world.replicas().all(|(_, it)| it.stats().holds.bytes == 0);
    promise!("progress", world.run_until(PATIENCE, is_free)?, "a restored hold is never released");
    world.finish_moves()?;
    let deadline = world.now() + PATIENCE;
    loop {
        let client = connect(world, &mut dice);
        let read = world.send(client, vec![Ask::Read(format!("MGET {}", keys.join(" ")))]).start;
        world.run_until(PATIENCE, |world| world.unanswered(client) == 0)?;
        world.hang_up(client, false);
        if let Some((_, tallies @ Answer::List(each))) = world.history.calls[read].success() {
            promise!("all or nothing", each.iter().all(|it| *it == each[0]), "restored {tallies}");
            return Ok(());
        }
        promise!("progress", world.now() < deadline, "{}", world.history.describe(read));
        world.run_for(PATIENCE / 100)?;
    }
}

fn connect(world: &mut World, dice: &mut Dice) -> ConnectionId {
    world.connect(dice.below(world.plan().nodes()), Reads::Linearizable, Duration::ZERO)
}
