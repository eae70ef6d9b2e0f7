//! Keeps a new command out of a shard until every replica can run it.
//!
//! Each replica announces its build's [`Level`] in its own lane. The lowest of those comes into
//! force at one place in the order, and until then a newer build treats its new commands as
//! unknown, exactly as an older one does. The level in force never falls, since the log and the
//! data may depend on it.

use level::Level;
use level::fixed::format::LANES_MAX;
use prost::Message;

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
}

impl Levels {
    #[inline]
    pub fn in_force(&self) -> Level {
        Level(self.in_force).max(Level::FIRST)
    }

    pub fn announced_by(&self, lane: usize) -> Level {
        self.announced.get(lane).map_or(Level::FIRST, |&level| Level(level))
    }

    /// Takes in what an envelope says about levels, before anything else in it runs.
    pub(super) fn follow(&mut self, payload: &Payload) {
        self.in_force = self.in_force.max(payload.level);
        payload.announcement.inspect(|&it| self.hear(it));
        self.assert_supported();
    }

    fn hear(&mut self, Announcement { lane, lanes, level }: Announcement) {
        self.announced.resize(lanes as usize, Level::FIRST.0);
        self.announced[lane as usize] = level;
        let lowest = self.announced.iter().copied().min();
        self.in_force = self.in_force.max(lowest.unwrap_or_default());
    }

    /// Stops the node rather than let it apply what it would misread.
    pub(super) fn assert_supported(&self) {
        assert!(
            self.in_force() <= Level::OF_THIS_BUILD,
            "this shard has been upgraded past this release; install the newer one again"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(announcements: &[(usize, u32)]) -> Levels {
        let mut levels = Levels::default();
        for &(lane, level) in announcements {
            levels.hear(Announcement::new(lane, 3, Level(level)));
        }
        levels
    }

    #[test]
    fn a_level_needs_every_lane_at_once_and_then_stays() {
        assert_eq!(after(&[(0, 2), (1, 2)]).in_force(), Level(1));
        assert_eq!(after(&[(0, 2), (1, 2), (0, 1), (2, 2)]).in_force(), Level(1));
        assert_eq!(after(&[(0, 3), (1, 2), (2, 3)]).in_force(), Level(2));
        assert_eq!(after(&[(0, 2), (1, 2), (2, 2), (0, 1)]).in_force(), Level(2));
    }
}
