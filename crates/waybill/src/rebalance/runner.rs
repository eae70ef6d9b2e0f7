//! Starts moves and follows them. The shards carry each one out, so this may be killed at any time.

use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Result, anyhow};
use balance::Move;
use cluster::Config;
use indicatif::{ProgressBar, ProgressStyle};
use node::http::{SURVEY_TIMEOUT, survey};

use super::admin::{Admin, SETTLES_WITHIN, State};
use super::describe;
use super::survey::awaited_shard;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Carries out `moves`. A shard gives to one shard and takes from one at a time, so `pace` limits
/// what each sends and what each receives. After one move has failed, no more are started.
///
/// A move fails too if it turns out to need one of the shards that are `down`.
pub fn run(
    config: &Config,
    admin: &mut Admin,
    mut waiting: Vec<Move>,
    pace: u64,
    down: &[cluster::ShardId],
) -> Result<()> {
    let count = waiting.len();
    let bar = ProgressBar::new(waiting.iter().map(|it| it.bytes).sum());
    let layout = "{wide_bar} {bytes} of {total_bytes}, {msg}, {eta} left";
    bar.set_style(ProgressStyle::with_template(layout)?);
    let (mut running, mut moved_bytes, mut failure) = (Vec::<Move>::new(), 0, None);
    let mut next_look = Instant::now();
    while !(waiting.is_empty() && running.is_empty()) {
        let clash = |a: &Move, b: &Move| a.from == b.from || a.to == b.to;
        while let Some(next) = waiting.iter().position(|a| !running.iter().any(|b| clash(a, b))) {
            admin.start(&waiting[next], pace)?;
            running.push(waiting.remove(next));
            next_look = Instant::now() + SETTLES_WITHIN / 2;
        }
        if !down.is_empty() && Instant::now() >= next_look {
            next_look = Instant::now() + SETTLES_WITHIN / 2;
            let answers = survey(config, &Vec::from_iter(config.node_ids()), SURVEY_TIMEOUT)?;
            for it in &running {
                if let Some(shard) = awaited_shard(&answers, it.from).filter(|it| down.contains(it))
                {
                    admin.cancel(it.from)?;
                    failure = Some(anyhow!(
                        "the move of {} needs shard {shard}, which is down, and was cancelled. A move \
                         needs most shards, and at least three. It needs all if it is the first to \
                         an added shard, or its giver has started on an excuse or amid the move",
                        describe(it)
                    ));
                }
            }
        }
        thread::sleep(POLL_INTERVAL);
        let mut copied_bytes = 0;
        for it in std::mem::take(&mut running) {
            let status = admin.status(it.from)?;
            match status.state {
                State::Running(share) if status.last.slots == it.slots => {
                    copied_bytes += (share * it.bytes as f64) as u64;
                    running.push(it);
                }
                State::Cancelling if status.last.slots == it.slots => running.push(it),
                _ if it.slots.is_disjoint(&status.owns) => {
                    moved_bytes += it.bytes;
                    bar.suspend(|| println!("Moved {}.", describe(&it)));
                }
                state => {
                    let why = match state {
                        State::Full => "was given up, because that shard ran out of memory or disk",
                        _ => "was cancelled",
                    };
                    failure.get_or_insert(anyhow!("the move of {} {why}", describe(&it)));
                    waiting.clear();
                }
            }
        }
        bar.set_position(moved_bytes + copied_bytes);
        bar.set_message(format!("{} of {count} moves", count - waiting.len() - running.len()));
    }
    bar.finish_and_clear();
    failure.map_or(Ok(()), Err)
}
