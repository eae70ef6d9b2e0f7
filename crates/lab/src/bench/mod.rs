//! A load generator for any Redis-protocol server that checks every answer: `waybill bench`.
//!
//! A run fills the queues (`preload`), starts a few threads (`generator`) that each drive a share
//! of a load (`loads`) over their own connections (`pool`, `route`), and afterwards reads what is
//! left (`remains`). The result is a [`Record`], which other generators' records can be merged into, and
//! from which a [`Report`] is drawn.
//!
//! Three rules keep the numbers honest. A request is timed from when it was due, so a stalled
//! server cannot slow the load that would expose it. Only successes have a latency; nils and
//! refusals are counted apart. And the generator times itself, and says when it fell behind.

mod connection;
mod generator;
mod jobs;
mod loads;
mod plan;
pub mod plot;
mod pool;
mod preload;
mod recipe;
mod record;
mod remains;
mod report;
mod route;
mod run;
mod taking;
mod tally;

pub use jobs::Verdict;
pub use plan::{LoadKind, Part, Plan, Preload, Route, TimedFault};
pub use recipe::{Claim, Enqueue, Recipe};
pub use record::{FaultMark, Record};
pub use report::{ALL, GeneratorHealth, Phase, Report, Row, Table};
pub use route::SlotMap;
pub use run::run;
pub use taking::Taking;
pub use tally::{Class, Misses};
