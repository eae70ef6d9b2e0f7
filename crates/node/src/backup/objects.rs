//! A real store, as the `archive` crate uses one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::thread;

use bucket::Bucket;
use bytes::Bytes;

/// One stream from an S3 store is several times slower than a restore can read.
const FETCHES_AHEAD: usize = 6;

pub(super) struct Objects(pub Arc<Bucket>);

fn in_words<T>(result: anyhow::Result<T>) -> Result<T, String> {
    result.map_err(|why| format!("{why:#}"))
}

impl archive::Store for Objects {
    fn put(&self, name: &str, contents: Bytes) -> Result<(), String> {
        in_words(self.0.put(name, contents))
    }

    fn get(&self, names: Vec<String>) -> Box<dyn Iterator<Item = Result<Bytes, String>> + '_> {
        let mut unbegun = names.into_iter().map(|name| {
            let bucket = self.0.clone();
            thread::spawn(move || in_words(bucket.get(&name)))
        });
        let mut begun = VecDeque::new();
        Box::new(std::iter::from_fn(move || {
            begun.extend(unbegun.by_ref().take(FETCHES_AHEAD - begun.len()));
            Some(begun.pop_front()?.join().expect("a fetch does not panic"))
        }))
    }

    fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, String> {
        in_words(self.0.list(folder))
    }

    fn folders(&self, folder: &str) -> Result<BTreeSet<String>, String> {
        in_words(self.0.folders(folder))
    }

    fn delete(&self, names: &[String]) -> Result<(), String> {
        in_words(self.0.delete(names))
    }
}
