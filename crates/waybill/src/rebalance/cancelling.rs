//! `waybill rebalance --cancel`, which does what it can while some shards are down.

use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Result, ensure};
use balance::Move;
use cluster::{Config, ShardId};
use monitor::words;

use super::admin::{Admin, SETTLES_WITHIN, Status};
use super::describe;

pub fn cancel(config: &Config, admin: &mut Admin) -> Result<()> {
    let (mut under_way, mut down) = (Vec::new(), Vec::new());
    for shard in config.shard_ids() {
        match admin.status_if_up(shard)? {
            None => down.push(shard),
            Some(status) if status.state.has_ended() => {}
            Some(status) => {
                // A move that is past the point of no return ends by itself.
                let _ = admin.cancel(shard);
                under_way.push(status.last);
            }
        }
    }
    let mut is_all_over = true;
    for it in &under_way {
        is_all_over &= await_end(admin, it, down.contains(&it.to))?;
    }
    ensure!(
        down.is_empty(),
        "no answer came from {}; a shard that is down goes on with its own move when it is back, so \
         run this again then",
        words::shards(&down)
    );
    ensure!(is_all_over, "some move has not ended; see `waybill status`");
    println!("No move is under way.");
    Ok(())
}

/// Says what has become of a cancelled move, and returns whether it has ended.
fn await_end(admin: &mut Admin, it: &Move, is_taker_down: bool) -> Result<bool> {
    let (name, taker) = (describe(it), it.to);
    let patience = if is_taker_down { Duration::ZERO } else { SETTLES_WITHIN };
    let is_over = |giver: &Status| giver.state.has_ended() || giver.last.slots != it.slots;
    let Some(giver) = await_status(admin, it.from, patience, is_over)? else {
        println!("The move of {name} has given its slots, and ends when shard {taker} answers.");
        return Ok(false);
    };
    if !it.slots.is_subset(&giver.owns) {
        println!("Too late to cancel: moved {name}.");
        return Ok(true);
    }
    println!("Cancelled the move of {name}.");
    let has_freed = |taker: &Status| taker.taking.is_disjoint(&it.slots);
    if is_taker_down || await_status(admin, taker, patience, has_freed)?.is_none() {
        println!("Shard {taker} will free its copy of those slots when it hears of this.");
    }
    Ok(true)
}

fn await_status(
    admin: &mut Admin,
    shard: ShardId,
    patience: Duration,
    is_awaited: impl Fn(&Status) -> bool,
) -> Result<Option<Status>> {
    let deadline = Instant::now() + patience;
    loop {
        let status = admin.status_if_up(shard)?.filter(&is_awaited);
        if status.is_some() || Instant::now() >= deadline {
            return Ok(status);
        }
        thread::sleep(Duration::from_millis(100));
    }
}
