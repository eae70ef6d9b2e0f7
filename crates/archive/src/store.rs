//! All that an archive asks of the place where it is kept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

/// Each call blocks, and fails with a line for the operator.
pub trait Store: Sync {
    /// The object must appear whole or not at all.
    fn put(&self, name: &str, contents: Bytes) -> Result<(), String>;

    /// These objects in order. It may fetch a few ahead.
    fn get(&self, names: Vec<String>) -> Box<dyn Iterator<Item = Result<Bytes, String>> + '_>;

    /// The name and size of every object under a folder, at any depth.
    fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, String>;

    /// The folders directly in a folder, each by the last part of its name.
    fn folders(&self, folder: &str) -> Result<BTreeSet<String>, String>;

    fn delete(&self, names: &[String]) -> Result<(), String>;
}

/// For tests and the simulator.
#[derive(Default)]
pub struct MemoryStore(Mutex<BTreeMap<String, Bytes>>);

impl MemoryStore {
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Store for MemoryStore {
    fn put(&self, name: &str, contents: Bytes) -> Result<(), String> {
        self.objects().insert(name.into(), contents);
        Ok(())
    }

    fn get(&self, names: Vec<String>) -> Box<dyn Iterator<Item = Result<Bytes, String>> + '_> {
        let get = |name| self.objects().get(&name).cloned().ok_or("it is missing".into());
        Box::new(names.into_iter().map(get))
    }

    fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, String> {
        let (objects, prefix) = (self.objects(), format!("{folder}/"));
        let inside = objects.iter().filter(|it| folder.is_empty() || it.0.starts_with(&prefix));
        Ok(inside.map(|(name, contents)| (name.clone(), contents.len() as u64)).collect())
    }

    fn folders(&self, folder: &str) -> Result<BTreeSet<String>, String> {
        let prefix = format!("{folder}/");
        let first_step =
            |name: &String| Some(name.strip_prefix(&prefix)?.split_once('/')?.0.into());
        Ok(self.objects().keys().filter_map(first_step).collect())
    }

    fn delete(&self, names: &[String]) -> Result<(), String> {
        names.iter().for_each(|name| drop(self.objects().remove(name)));
        Ok(())
    }
}
