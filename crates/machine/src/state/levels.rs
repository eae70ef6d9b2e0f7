//! Keeps what a new release computes out of a shard until an operator finishes the upgrade.
//!
//! Each replica announces its build's [`Level`] in its own lane. The operator can then raise the level
//! in force as far as the lowest of those, at one place in the order. Until then a newer build computes
//! exactly what an older one does, so any node can go back. The level in force never falls, since the
//! log and the data may depend on it.

use level::Level;
use level::fixed::format::LANES_MAX;
use prost::Message;
use resp::Reply;

use crate::payload::Payload;

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Announcement {
    #[prost(uint32, tag = "1")]
    lane: u32,
    /// How many lanes the shard has.
    #[prost(uint32, tag = "2")]
    lanes: u32,
    #[prost(uint32, tag = "3")]
    level: u32,
}

impl Announcement {
    pub fn new(lane: usize, lanes: usize, Level(level): Level) -> Announcement {
        Announcement { lane: lane as u32, lanes: lanes as u32, level }
    }

    pub fn is_sound(&self) -> bool {
        self.lane < self.lanes && self.lanes as usize <= LANES_MAX
    }
}

/// Whatever has not been announced is [`Level::FIRST`].
#[derive(Clone, PartialEq, Message)]
pub struct Levels {
    #[prost(uint32, repeated, tag = "1")]
    announced: Vec<u32>,
    #[prost(uint32, tag = "2")]
    in_force: u32,
    /// The level that comes into force with the next envelope, so that each runs at a single one.
    #[prost(uint32, tag = "3")]
    next: u32,
}

impl Levels {
    #[inline]
    pub fn in_force(&self) -> Level {
        Level(self.in_force).max(Level::FIRST)
    }

    pub fn announced_by(&self, lane: usize) -> Level {
        self.announced.get(lane).map_or(Level::FIRST, |&level| Level(level))
    }

    /// Whether the log already has all that this lane would announce. A restore can change the number of lanes.
    pub fn knows(&self, lane: usize, lanes: usize, level: Level) -> bool {
        self.announced_by(lane) == level && self.announced.len() == lanes
    }

    /// Whether every lane runs a build of this level, or `None` while that depends on lanes that have yet to say.
    pub fn do_all_run(&self, Level(level): Level) -> Option<bool> {
        let said = || self.announced.iter().filter(|&&it| it > Level::FIRST.0);
        if said().any(|&it| it < level) {
            return Some(false);
        }
        (said().count() == self.announced.len().max(1)).then_some(true)
    }

    /// Takes in what an envelope says about levels, before anything else in it runs.
    pub(super) fn follow(&mut self, payload: &Payload) {
        self.in_force = self.in_force.max(payload.level).max(std::mem::take(&mut self.next));
        if let Some(Announcement { lane, lanes, level }) = payload.announcement {
            self.announced.resize(lanes as usize, Level::FIRST.0);
            self.announced[lane as usize] = level;
            self.in_force = self.in_force().0;
        }
    }

    /// Brings a level into force if every replica can run it. Returns whether the next envelope has it.
    pub(super) fn raise_to(&mut self, level: Level) -> bool {
        if self.announced.iter().min().is_some_and(|&lowest| level.0 <= lowest) {
            self.next = self.next.max(level.0);
        }
        level <= self.coming()
    }

    /// The level of the next envelope.
    pub(super) fn coming(&self) -> Level {
        self.in_force().max(Level(self.next))
    }

    /// The lane has a new holder, which is only known to run the present level.
    pub(super) fn forget_announcement(&mut self, lane: usize) {
        let Level(level) = self.coming();
        self.announced.get_mut(lane).into_iter().for_each(|announced| *announced = level);
    }

    /// Whether a level waits for an envelope to bring it into force.
    pub fn is_rising(&self) -> bool {
        self.next > self.in_force
    }

    /// Runs `WB.UPGRADE`.
    pub(super) fn finish_upgrade(&mut self, level: Level) -> Reply {
        if self.raise_to(level) {
            return Reply::OK;
        }
        Reply::error(format!("ERR not every replica of this shard runs a release of level {level}"))
    }

    /// Stops the node rather than let it apply what a `build` of its level would misread.
    #[inline]
    pub(super) fn assert_supported_by(&self, build: Level) {
        build.check_reads(self.in_force()).unwrap_or_else(|refusal| panic!("{refusal}"));
    }
}
