//! `waybill check`: holds a real cluster to its promises while it fails under load.
//!
//! ```text
//! clients ──┐                                      ┌── judge ── report
//! faults ───┼── record (JSON lines) ── history ────┤
//! settle ───┘                                      └── timeline
//! ```
//!
//! It knows only what the documents promise and what a client can see. The three steps can run
//! together on one machine ([`Local`]), or apart: several machines [`record`](Remote::record) while
//! someone else injects faults, and one then [`settle`](Remote::settle)s and calls [`judge_files`].

mod clients;
mod faults;
pub mod history;
mod holdups;
pub mod judge;
pub mod keys;
mod local;
mod moves;
mod overtime;
pub mod record;
mod remote;
mod report;
mod settle;
mod timeline;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub use clients::Route;
pub use faults::Kind;
pub use local::{Local, Redis};
pub use remote::Remote;
pub use report::Report;

/// Judges the records of one run. `slack` is how far apart the recorders' clocks may have been.
pub fn judge_files(
    records: &[PathBuf],
    slack: record::Micros,
    picture: Option<&Path>,
) -> Result<Report> {
    let history = history::History::read(records)?;
    if let Some(path) = picture {
        fs::write(path, timeline::draw(&history))
            .with_context(|| format!("cannot write {path:?}"))?;
    }
    Ok(Report::new(&history, if history.recorders > 1 { slack } else { 0 }))
}
