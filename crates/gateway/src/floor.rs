//! A client's causal past is one number, its floor: the highest order time that it has written or
//! read. Stock clients spread one application over a pool of connections and carry no token, so
//! connections from one address with one name share a floor.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use wire::{Status, Time, span};

/// How far ahead of the wall clock a client's token may be. Shards wait for the wall to reach
/// such a time, so a made-up token must not be able to cost them more than a commit does anyway.
const TOKEN_TOLERANCE: Duration = Duration::from_millis(100);

/// A reading of the wall clock that is this far below the estimate is doubted, for this long.
const STEP_BACK: Duration = Duration::from_millis(200);
const STEP_BACK_LASTS: Duration = Duration::from_secs(2);

/// A reading that took longer than this to fetch may have waited out a pause or a cut.
const PROMPT_TRIP: Duration = Duration::from_millis(500);
/// Until a trip is this short, the time is asked for again, but not for ever: it may be far.
const SHORT_TRIP: Duration = Duration::from_millis(10);
const TRIPS_MAX: u32 = 8;

pub type PoolId = usize;

struct Pool {
    key: (IpAddr, Bytes),
    floor: Time,
    members: usize,
}

#[derive(Default)]
pub struct Pools {
    ids: BTreeMap<(IpAddr, Bytes), PoolId>,
    pools: Vec<Pool>,
    unused: Vec<PoolId>,
    /// Of all floors so far. A pool is forgotten with its last connection; the next one starts here.
    pub highest: Time,
}

impl Pools {
    pub fn join(&mut self, address: IpAddr, name: &Bytes) -> PoolId {
        let key = (address, name.clone());
        let id = *self.ids.entry(key.clone()).or_insert_with(|| {
            let pool = Pool { key, floor: 0, members: 0 };
            match self.unused.pop() {
                Some(id) => {
                    self.pools[id] = pool;
                    id
                }
                None => {
                    self.pools.push(pool);
                    self.pools.len() - 1
                }
            }
        });
        self.pools[id].members += 1;
        id
    }

    pub fn leave(&mut self, id: PoolId) {
        let pool = &mut self.pools[id];
        pool.members -= 1;
        if pool.members == 0 {
            self.ids.remove(&pool.key);
            self.unused.push(id);
        }
    }

    pub fn floor(&self, id: PoolId) -> Time {
        self.pools[id].floor
    }

    pub fn raise(&mut self, id: PoolId, time: Time) {
        self.pools[id].floor = self.pools[id].floor.max(time);
        self.highest = self.highest.max(time);
    }
}

/// The time of day as the replicas tell it. Theirs is checked against their peers'; this node's
/// own might be a day off.
#[derive(Default)]
pub struct Clock {
    /// A wall time, and when it was heard.
    wall: Option<(Time, Duration)>,
    /// When the latest unbroken series of lower readings began, and when it last grew.
    doubt: Option<(Duration, Duration)>,
    highest_clock: Time,
    /// The shortest prompt trip, which is the most by which `wall` can be early, and their number.
    shortest_trip: Option<Duration>,
    trips: u32,
}

impl Clock {
    /// `trip` is how long ago the status was asked for, if it was.
    pub fn observe(&mut self, now: Duration, status: &Status, trip: Option<Duration>) {
        if !status.serving {
            return;
        }
        self.highest_clock = self.highest_clock.max(status.clock);
        if let Some(trip) = trip.filter(|&trip| trip <= PROMPT_TRIP) {
            self.shortest_trip = Some(self.shortest_trip.map_or(trip, |old| old.min(trip)));
            self.trips = self.trips.saturating_add(1);
        }
        // After a pause or a cut, what arrives first is as old as the outage. So a step back is
        // believed only once it has lasted.
        let is_lower = self.wall_at(now) > Some(status.wall.saturating_add(span(STEP_BACK)));
        let doubt = self.doubt.filter(|&(_, latest)| now < latest + STEP_BACK_LASTS);
        let since = doubt.map_or(now, |(since, _)| since);
        self.doubt = Some((since, now)).filter(|_| is_lower && now < since + STEP_BACK_LASTS);
        if self.doubt.is_none() {
            // A reading that may only be late must not lower the estimate, or a token could fall
            // below what its client has seen.
            let most = trip.map_or(Time::MAX, |trip| status.wall.saturating_add(span(trip)));
            let kept = self.wall_at(now).filter(|_| !is_lower).unwrap_or(0);
            self.wall = Some((kept.clamp(status.wall, most), now));
        }
    }

    pub fn wants_reading(&self) -> bool {
        self.trips < TRIPS_MAX && self.shortest_trip.is_none_or(|trip| trip > SHORT_TRIP)
    }

    /// A time that `instant` was not after. `None` until some reading is known to have been fresh.
    pub fn latest_wall_at(&self, instant: Duration) -> Option<Time> {
        self.wall_at(instant + self.shortest_trip?)
    }

    /// `None` until some replica has started.
    pub fn wall_at(&self, instant: Duration) -> Option<Time> {
        let (wall, heard) = self.wall?;
        Some(wall.saturating_add(span(instant)).saturating_sub(span(heard)))
    }

    /// The highest token that is believable. A higher one would drag shards' clocks along.
    pub fn token_limit(&self, now: Duration) -> Option<Time> {
        Some(self.wall_at(now + TOKEN_TOLERANCE)?.max(self.highest_clock))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_does_not_set_the_clock_back_but_a_lasting_step_does() {
        let mut clock = Clock::default();
        let mut hear = |now: u64, wall: u64| {
            let (now, wall) = (Duration::from_secs(now), span(Duration::from_secs(wall)));
            clock.observe(now, &Status { serving: true, wall, ..Status::default() }, None);
            Duration::from_nanos(clock.wall_at(now).unwrap()).as_secs()
        };
        assert_eq!([hear(0, 100), hear(5, 101), hear(5, 105)], [100, 105, 105]);
        assert_eq!([hear(6, 56), hear(7, 57), hear(8, 58)], [106, 107, 58]);
    }

    #[test]
    fn a_small_step_back_is_believed_only_if_lateness_cannot_explain_it() {
        let (mut clock, millis) = (Clock::default(), Duration::from_millis);
        let mut hear = |wall: u64, trip: Option<u64>| {
            let status = Status { serving: true, wall: span(millis(wall)), ..Status::default() };
            clock.observe(Duration::ZERO, &status, trip.map(millis));
            Duration::from_nanos(clock.wall_at(Duration::ZERO).unwrap()).as_millis()
        };
        let heard = [hear(1000, None), hear(900, None), hear(900, Some(150)), hear(900, Some(1))];
        assert_eq!(heard, [1000, 1000, 1000, 901]);
    }
}
