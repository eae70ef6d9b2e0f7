//! The heuristics that make the order quick. A mistake in one costs time, and never an answer.
//!
//! Each heuristic is a type with private state. It may read the whole replica, as `&Order`, and it
//! returns advice: a lane to suspect, a time to send, a range to fetch. Nothing in this folder gets
//! `&mut Order`, so nothing here can write the state of `safety`.
//!
//! A heuristic that is itself part of the `Order` that it reads is small and `Copy`. Its caller
//! updates a copy, and stores that back.

pub mod ballots;
pub mod failure_detector;
pub mod fetch_server;
pub mod head_start;
pub mod heartbeat_timer;
pub mod jitter_margin;
pub mod link_stats;
mod network;
pub mod pace;
pub mod peak;
pub mod reopening;
pub mod repair;
pub mod retention;
pub mod start_delay;
pub mod straggler;

use std::time::Duration;

/// Whether something happened, at `then`, no more than `span` ago.
fn within(then: Option<Duration>, now: Duration, span: Duration) -> bool {
    then.is_some_and(|then| now.saturating_sub(then) <= span)
}
