//! A disk in memory that is as unkind as POSIX allows, and repeats itself for a given seed.
//!
//! Each file has the bytes that a reader sees and the bytes that are durable. At a power cut every
//! unsynced sector and every unsynced change to the folder survives or not by a toss of its own. A
//! failed sync forgets that its sectors were dirty, as Linux does, so that syncing again succeeds
//! and saves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, File};

const SECTOR: usize = 512;

/// Clones are handles on the same disk; [`SimulatedDisk::copy`] makes another disk.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    files: BTreeMap<u64, Contents>,
    next_file: u64,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    /// Each is atomic: names with their new file, or none.
    unsynced_changes: Vec<Vec<(String, Option<u64>)>>,
    steps_left: Option<u64>,
    /// Whether the steps beyond those fail as on a full disk.
    fails_as_full: bool,
    capacity: Option<u64>,
    syncs: u64,
    written_bytes: u64,
}

#[derive(Clone, Default)]
struct Contents {
    seen: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
}

impl SimulatedDisk {
    /// An independent disk in the same state. Putting it back later makes an old disk.
    pub fn copy(&self) -> SimulatedDisk {
        SimulatedDisk(Arc::new(Mutex::new(self.state().clone())))
    }

    /// Lets `steps` more changes or syncs succeed, then fails them all. `None` mends the disk.
    pub fn fail_after(&self, steps: Option<u64>) {
        let mut state = self.state();
        (state.steps_left, state.fails_as_full) = (steps, false);
    }

    /// The same, but they fail for lack of room. On some file systems even a removal can.
    pub fn fill_up_after(&self, steps: u64) {
        let mut state = self.state();
        (state.steps_left, state.fails_as_full) = (Some(steps), true);
    }

    /// Refuses writes that would take the files past `bytes` in all.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity = bytes;
    }

    /// Loses a random part of all that is unsynced, and mends a failing disk.
    pub fn cut_power(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.state();
        let luck = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for change in std::mem::take(&mut state.unsynced_changes) {
            if random.random_bool(luck) {
                apply(&mut state.durable_names, &change);
            }
        }
        state.names = state.durable_names.clone();
        state.forget_unnamed_files();
        for file in state.files.values_mut() {
            let sizes = [file.durable.len(), file.seen.len()];
            let size = match random.random_range(0..3) {
                2 => random.random_range(sizes[0].min(sizes[1])..=sizes[0].max(sizes[1])),
                which => sizes[which],
            };
            file.dirty_sectors.retain(|_| random.random_bool(luck));
            file.write_back(size);
            file.seen = file.durable.clone();
        }
        state.steps_left = None;
    }

    /// Flips one random bit, and names the file; `None` if the disk holds no bytes.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.state();
        let filled: Vec<_> =
            state.names.iter().filter(|(_, id)| !state.files[id].seen.is_empty()).collect();
        let (name, id) = *filled.get(random.random_range(0..filled.len().max(1)))?;
        let file = state.files.get_mut(id)?;
        let (at, bit) = (random.random_range(0..file.seen.len()), 1 << random.random_range(0..8));
        file.seen[at] ^= bit;
        if let Some(byte) = file.durable.get_mut(at) {
            *byte ^= bit;
        }
        Some(name.clone())
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    pub fn written_bytes(&self) -> u64 {
        self.state().written_bytes
    }

    pub fn syncs(&self) -> u64 {
        self.state().syncs
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no panic under the lock")
    }
}

impl State {
    fn step(&mut self) -> io::Result<()> {
        match &mut self.steps_left {
            Some(0) if self.fails_as_full => return Err(ErrorKind::StorageFull.into()),
            Some(0) => return Err(io::Error::other("simulated disk failure")),
            Some(steps) => *steps -= 1,
            None => {}
        }
        Ok(())
    }

    fn find(&self, name: &str) -> io::Result<u64> {
        self.names.get(name).copied().ok_or(ErrorKind::NotFound.into())
    }

    fn file(&mut self, id: u64) -> io::Result<&mut Contents> {
        self.files.get_mut(&id).ok_or(ErrorKind::NotFound.into())
    }

    fn change_folder(&mut self, change: Vec<(String, Option<u64>)>) -> io::Result<()> {
        self.step()?;
        apply(&mut self.names, &change);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn forget_unnamed_files(&mut self) {
        let named: BTreeSet<_> = self.names.values().collect();
        self.files.retain(|id, _| named.contains(id));
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|id| self.files[id].seen.len() as u64).sum()
    }
}

fn apply(names: &mut BTreeMap<String, u64>, change: &[(String, Option<u64>)]) {
    for (name, file) in change {
        match file {
            Some(id) => names.insert(name.clone(), *id),
            None => names.remove(name),
        };
    }
}

impl Contents {
    fn write_back(&mut self, size: usize) {
        self.durable.resize(size, 0);
        for sector in std::mem::take(&mut self.dirty_sectors) {
            let end = ((sector + 1) * SECTOR).min(size).min(self.seen.len());
            let range = (sector * SECTOR).min(end)..end;
            self.durable[range.clone()].copy_from_slice(&self.seen[range]);
        }
    }
}

impl Disk for SimulatedDisk {
    fn free_bytes(&self) -> io::Result<u64> {
        let state = self.state();
        Ok(state.capacity.map_or(u64::MAX, |it| it.saturating_sub(state.used_bytes())))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.state();
        let id = state.next_file;
        state.change_folder(vec![(name.to_owned(), Some(id))])?;
        state.next_file += 1;
        state.files.insert(id, Contents::default());
        Ok(Box::new(SimulatedFile { disk: self.clone(), id }))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(SimulatedFile { disk: self.clone(), id: self.state().find(name)? }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        let id = state.find(from)?;
        state.change_folder(vec![(from.to_owned(), None), (to.to_owned(), Some(id))])
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        let id = state.find(name)?;
        state.change_folder(vec![(name.to_owned(), None)])?;
        // The real disk frees a file in synced steps, so a name that comes back may have less in it.
        if !state.names.values().any(|&other| other == id) {
            let file = state.file(id)?;
            file.seen.truncate(file.seen.len() / 2);
            file.write_back(file.seen.len());
        }
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state.syncs += 1;
        state.unsynced_changes.clear();
        state.durable_names = state.names.clone();
        state.forget_unnamed_files();
        Ok(())
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    id: u64,
}

impl File for SimulatedFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.state().file(self.id)?.seen.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.state();
        let rest = state.file(self.id)?.seen.get(offset as usize..);
        let bytes = rest.and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.disk.state();
        state.step()?;
        let room = state.capacity.map_or(u64::MAX, |all| all.saturating_sub(state.used_bytes()));
        let file = state.file(self.id)?;
        let start = offset as usize;
        let wanted_end = start + bytes.len();
        // A full disk takes what fits before it complains.
        let end = wanted_end.min(file.seen.len().saturating_add(room as usize));
        if end > start {
            file.seen.resize(file.seen.len().max(end), 0);
            file.seen[start..end].copy_from_slice(&bytes[..end - start]);
            file.dirty_sectors.extend(start / SECTOR..end.div_ceil(SECTOR));
            state.written_bytes += (end - start) as u64;
        }
        if end < wanted_end { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.step()?;
        state.file(self.id)?.seen.resize(size as usize, 0);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = self.disk.state();
        let outcome = state.step();
        state.syncs += 1;
        let file = state.file(self.id)?;
        match outcome {
            Ok(()) => file.write_back(file.seen.len()),
            Err(_) => file.dirty_sectors.clear(),
        }
        outcome
    }
}
