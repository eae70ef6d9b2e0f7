//! What goes with a request through its commands, parted by who writes it and how long it lasts.

use cluster::Database;

use crate::audience::{Audience, Published};
use crate::cache::Candidate;
use crate::changes::Changes;
use crate::history::Recorder;
use crate::meter::Meter;
use crate::removals::Removals;
use crate::taken::Taken;
use crate::undo::UndoLog;
use crate::versions::Versions;
use crate::{CountingDebt, Life};

/// The terms on which a request runs. The caller sets them for each request.
#[derive(Default)]
pub struct Context {
    pub meter: Meter,
    pub database: Database,
    pub turn: Turn,
    /// How long the request was held before it was logged. It may repeat what has lapsed since.
    pub waited: std::time::Duration,
    /// With an undo log, the meter can stop a request at any point, and the caller must then roll
    /// it back. Without one, it can stop a request only before its first change.
    pub undo: Option<UndoLog>,
    /// Present while a script or transaction runs. Its pops go here, since it may not return them.
    pub removals: Option<Box<Removals>>,
    pub effects: Effects,
    pub carried: Carried,
}

/// How a blocking command stands to those that wait with it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Turn {
    /// It has just arrived, and may take what there is.
    #[default]
    Arrived,
    /// It must wait even if there is an item, since that is owed to another.
    Queued,
    /// It has waited. As in Redis, a pop then passes over a key that has become something other
    /// than what it waits for.
    Woken,
}

/// What commands have done beyond replying. They only add to these lists, and the caller drains them.
#[derive(Default)]
pub struct Effects {
    /// Items that a pop, rather than a move, handed to the client.
    pub taken: Taken,
    pub changed: Changes,
    /// The messages to deliver, unless the request is rolled back.
    pub published: Vec<Published>,
    /// The lives that commands have given a length, or passed on to another key. Those given as dates are left out.
    pub lives: Vec<Life>,
    /// The keys that have become evictable, even if that was rolled back. Only this replica cares.
    pub candidates: Vec<Candidate>,
    /// How many expired keys have been freed.
    pub expired: u64,
}

/// The parts of the shard that the caller lends to every request in turn.
#[derive(Default)]
pub struct Carried {
    /// Every item that leaves a list, set or sorted set.
    pub history: Recorder,
    /// Where to keep what is overwritten. Only this replica's readers care.
    pub versions: Option<Box<Versions>>,
    /// Who is subscribed. The caller keeps this up to date, and commands only read it.
    pub audience: Audience,
    /// Which notifications are published. If any are, the list of changes must have every key.
    pub events: crate::EventClasses,
    pub counting_debt: CountingDebt,
    pub unshared: crate::UnsharedStrings,
    /// The least token that the shard may give a job. It is zero below level 4.
    pub next_token: u64,
}

impl Context {
    /// Whether nothing is left of the last request.
    pub fn is_drained(&self) -> bool {
        let Effects { taken, changed, published, .. } = &self.effects;
        let is_open = self.undo.is_some() || self.removals.is_some();
        changed.is_empty() && !is_open && published.is_empty() && taken.iter().len() == 0
    }
}
