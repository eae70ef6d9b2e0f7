//! Replays a shard's recorded envelopes on a snapshot, up to a chosen time.

use bytes::Bytes;
use cluster::{ScriptCall, ShardId};
use order::{Cut, Time};

use crate::state::Timing;
use crate::{Level, Rule, Snapshot, State};

pub struct Playback {
    state: State,
    cut: Cut,
    until: Time,
}

impl Playback {
    pub fn new(shard: ShardId, base: Snapshot, until: Time, build: Level) -> Playback {
        let Snapshot { cut, keyspace, tables } = base;
        let mut state = State::new(tables.moves.owned().clone(), keyspace, tables).in_build(build);
        state.shard = shard;
        Playback { state, cut, until }
    }

    pub fn set_stops(&mut self, stops: Vec<ScriptCall>) {
        self.state.set_stops(stops);
    }

    /// Applies the next envelope, unless that is past the chosen time. Returns whether it did.
    pub fn apply(&mut self, time: Time, payload: Bytes) -> bool {
        if time > self.until && Rule::PlaybackStopsOnTime.is_kept() {
            return false;
        }
        self.state.apply(time, payload);
        self.state.take_notified();
        self.state.forget_old_versions(time);
        true
    }

    /// The state at the chosen time. It has the cut of its base, for which a restore has no use.
    ///
    /// Later envelopes have no say in it, since one node may find them in the archive and another not. So the lives
    /// that the log had yet to settle count from the chosen time. Any write that was answered by then began no later.
    pub fn finish(self) -> Snapshot {
        let (mut keyspace, mut tables) = (self.state.keyspace.clone(), self.state.tables.clone());
        let timing = Timing::all_came_at(self.until, tables.finding(), order::MAX_REPLICAS as u32);
        tables.catch_up(&mut keyspace, &timing);
        Snapshot { cut: self.cut, keyspace, tables }
    }
}
