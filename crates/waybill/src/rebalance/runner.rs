//! Starts moves and follows them. The shards carry each one out, so this may be killed at any time.

use std::thread;
use std::time::Duration;

use anstream::println;
use anyhow::{Result, anyhow};
use balance::Move;
use indicatif::{ProgressBar, ProgressStyle};

use super::admin::{Admin, State};
use super::describe;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Carries out `moves`. A shard gives to one shard and takes from one at a time, so `pace` limits
/// what each sends and what each receives. After one move has failed, no more are started.
pub fn run(admin: &mut Admin, mut waiting: Vec<Move>, pace: u64) -> Result<()> {
    let count = waiting.len();
    let bar = ProgressBar::new(waiting.iter().map(|it| it.bytes).sum());
    let layout = "{wide_bar} {bytes} of {total_bytes}, {msg}, {eta} left";
    bar.set_style(ProgressStyle::with_template(layout)?);
    let (mut running, mut moved_bytes, mut failure) = (Vec::<Move>::new(), 0, None);
    while !(waiting.is_empty() && running.is_empty()) {
        let clash = |a: &Move, b: &Move| a.from == b.from || a.to == b.to;
        while let Some(next) = waiting.iter().position(|a| !running.iter().any(|b| clash(a, b))) {
            admin.start(&waiting[next], pace)?;
            running.push(waiting.remove(next));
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
                        State::Full => "was given up, because that shard ran out of memory",
                        _ => "was cancelled",
                    };
                    failure = Some(anyhow!("the move of {} {why}", describe(&it)));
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
