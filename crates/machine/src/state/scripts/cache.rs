//! The scripts that a shard knows, so that the log need carry only their names.
//!
//! One that came by `SCRIPT LOAD` is *pinned*, and stays until `SCRIPT FLUSH`. One that came by
//! `EVAL` may have to make room for another, the least recently used first.

use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use level::Level;
use level::Lifetimes;
use level::fixed::format::SCRIPT_CACHE_BYTES;
use level::fixed::size;
use prost::Message;
use script::{Script, Sha};
use timestamp::Time;
use wire::{Malformed, ScriptsStatus};

#[derive(Clone)]
struct Entry {
    script: Arc<Script>,
    /// Absent if it is pinned.
    last_used: Option<Time>,
}

#[derive(Clone, Default)]
pub struct ScriptCache {
    entries: OrdMap<Sha, Entry>,
    unpinned: OrdSet<(Time, Sha)>,
    bytes: usize,
    pinned_bytes: usize,
    removals: u64,
    calls: u64,
    /// The least time that the next call may see. It is zero below level 4.
    next_time: Time,
    flushed_at: Time,
}

/// Pinned scripts leave no room for another.
pub struct CacheFull;

#[derive(Message)]
pub struct SavedScripts {
    #[prost(message, repeated, tag = "1")]
    scripts: Vec<SavedScript>,
    #[prost(uint64, tag = "2")]
    removals: u64,
    #[prost(uint64, tag = "3")]
    calls: u64,
    #[prost(message, required, tag = "4")]
    flushed_at: Time,
    #[prost(uint64, tag = "5")]
    next_nanos: u64,
}

#[derive(Message)]
struct SavedScript {
    #[prost(bytes = "bytes", tag = "1")]
    source: Bytes,
    #[prost(message, optional, tag = "2")]
    last_used: Option<Time>,
}

fn weight(script: &Script) -> usize {
    size::SCRIPT + script.source().len()
}

impl ScriptCache {
    pub fn get(&self, sha: Sha) -> Option<&Arc<Script>> {
        self.entries.get(&sha).map(|entry| &entry.script)
    }

    /// Adds a script, or notes that it has been used. A pinned one stays pinned.
    pub fn keep(
        &mut self,
        script: &Arc<Script>,
        pins: bool,
        time: Time,
        lifetimes: Lifetimes,
    ) -> Result<(), CacheFull> {
        match self.entries.get(&script.sha()).map(|entry| entry.last_used) {
            Some(None) => return Ok(()),
            Some(Some(used)) if !pins && time < used + lifetimes.script_use() => return Ok(()),
            Some(Some(used)) => self.remove_unpinned(used, script.sha()),
            None if self.pinned_bytes + weight(script) > SCRIPT_CACHE_BYTES => {
                return Err(CacheFull);
            }
            None => {}
        }
        while self.bytes + weight(script) > SCRIPT_CACHE_BYTES {
            let &(used, sha) = self.unpinned.get_min().expect("the pinned ones leave room");
            self.remove_unpinned(used, sha);
            self.removals += 1;
        }
        self.insert(Entry { script: script.clone(), last_used: (!pins).then_some(time) });
        Ok(())
    }

    pub fn flush(&mut self, time: Time) {
        *self = ScriptCache {
            removals: self.removals + 1,
            calls: self.calls,
            next_time: self.next_time,
            flushed_at: time,
            ..Self::default()
        };
    }

    pub fn flushed_at(&self) -> Time {
        self.flushed_at
    }

    /// Each script, and whether it is pinned.
    pub fn iter(&self) -> impl Iterator<Item = (&Script, bool)> {
        self.entries.values().map(|entry| (&*entry.script, entry.last_used.is_none()))
    }

    /// Adds another shard's scripts, as far as there is room.
    pub fn absorb(&mut self, other: &ScriptCache, lifetimes: Lifetimes) {
        for Entry { script, last_used } in other.entries.values() {
            _ = self.keep(script, last_used.is_none(), last_used.unwrap_or_default(), lifetimes);
        }
    }

    /// Numbers the calls, so that an operator can name one, and so that two in one envelope draw
    /// different random numbers.
    pub fn count_call(&mut self) -> u64 {
        self.calls += 1;
        self.calls
    }

    /// What `TIME` gives a script that runs at `time`.
    pub fn time_for_call(&self, time: Time) -> Time {
        time.max(self.next_time)
    }

    /// A logged call has read `TIME`, so no script sees that microsecond again. Scripts name things by it, since on Redis
    /// no two run in one microsecond.
    pub fn note_told(&mut self, time: Time, level: Level) {
        if level.reaches(Level::FOURTH) {
            self.next_time = wire::time_after_scripts(time, 1);
        }
    }

    pub fn status(&self) -> ScriptsStatus {
        ScriptsStatus { count: self.entries.len() as u64, removals: self.removals }
    }

    pub fn save(&self) -> SavedScripts {
        let scripts = self.entries.values().map(|entry| SavedScript {
            source: entry.script.source().clone(),
            last_used: entry.last_used,
        });
        SavedScripts {
            scripts: scripts.collect(),
            removals: self.removals,
            calls: self.calls,
            flushed_at: self.flushed_at,
            next_nanos: self.next_time.nanos(),
        }
    }

    pub fn load(saved: SavedScripts) -> Result<ScriptCache, Malformed> {
        const DAMAGED: Malformed = Malformed::Content("a damaged script");
        let SavedScripts { scripts, removals, calls, flushed_at, next_nanos } = saved;
        let next_time = Time::from_nanos(next_nanos);
        let mut cache =
            ScriptCache { removals, calls, next_time, flushed_at, ..ScriptCache::default() };
        for SavedScript { source, last_used } in scripts {
            let script = Arc::new(Script::compiled_before(&source).or(Err(DAMAGED))?);
            if cache.get(script.sha()).is_some()
                || cache.bytes + weight(&script) > SCRIPT_CACHE_BYTES
            {
                return Err(DAMAGED);
            }
            cache.insert(Entry { script, last_used });
        }
        Ok(cache)
    }

    fn insert(&mut self, entry: Entry) {
        self.bytes += weight(&entry.script);
        match entry.last_used {
            Some(used) => _ = self.unpinned.insert((used, entry.script.sha())),
            None => self.pinned_bytes += weight(&entry.script),
        }
        self.entries.insert(entry.script.sha(), entry);
    }

    fn remove_unpinned(&mut self, used: Time, sha: Sha) {
        self.unpinned.remove(&(used, sha));
        self.bytes -= weight(&self.entries.remove(&sha).expect("both hold it").script);
    }
}
