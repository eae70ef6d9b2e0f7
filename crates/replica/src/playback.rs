//! Replays a shard's recorded envelopes on a snapshot, up to a chosen time.

use bytes::Bytes;
use cluster::{ScriptCall, ShardId};
use order::{Cut, Time};

use crate::state::Timing;
use crate::timed_snapshots::TimedSnapshots;
use crate::{Level, Rule, Snapshot, State, payload};

pub struct Playback {
    state: State,
    cut: Cut,
    until: Time,
    /// The state at that time, once it has passed.
    taken: Option<TimedSnapshots>,
}

impl Playback {
    pub fn new(shard: ShardId, base: Snapshot, until: Time, build: Level) -> Playback {
        let Snapshot { cut, keyspace, tables } = base;
        let mut state = State::new(tables.moves.owned().clone(), keyspace, tables).in_build(build);
        state.shard = shard;
        Playback { state, cut, until, taken: None }
    }

    pub fn set_stops(&mut self, stops: Vec<ScriptCall>) {
        self.state.set_stops(stops);
    }

    /// Takes the next envelope, and returns whether more are of use. Those just after the chosen time only settle the
    /// lives that began just before it, as they do for [`crate::Replica::snapshot_at`].
    pub fn apply(&mut self, time: Time, payload: Bytes) -> bool {
        if time > self.until && self.taken.is_none() && Rule::PlaybackStopsOnTime.is_kept() {
            self.taken = Some(self.take());
        }
        if self.taken.as_ref().is_some_and(|it| !it.is_holding()) {
            return false;
        }
        self.state.apply(time, payload.clone());
        self.state.take_notified();
        self.state.forget_old_versions(time);
        if let Some(taken) = &mut self.taken {
            taken.follow(&self.state, || payload::timing(payload.clone()));
        }
        true
    }

    /// The state at the chosen time. It has the cut of its base, for which a restore has no use.
    pub fn finish(mut self) -> Snapshot {
        self.taken.take().unwrap_or_else(|| self.take()).into_first().expect("one was taken")
    }

    fn take(&self) -> TimedSnapshots {
        let (keyspace, tables) = (self.state.keyspace.clone(), self.state.tables.clone());
        let mut taken = TimedSnapshots::default();
        taken.hold(self.until, Snapshot { cut: self.cut.clone(), keyspace, tables });
        taken.follow(&self.state, Timing::default);
        taken
    }
}
