//! What an import has done, and what it has found.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use cluster::Database;

/// How many keys of one finding are kept by name.
const NAMES_MAX: usize = 20;

/// A key, and its database in Redis.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub database: u32,
    pub key: Bytes,
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "db {} \"{}\"", self.database, self.key.escape_ascii())
    }
}

/// A count of keys, and the first few with what was found of each.
#[derive(Default)]
pub struct Sample {
    pub count: u64,
    pub first: Vec<(Name, &'static str)>,
}

impl Sample {
    pub(super) fn add(&mut self, name: Name, finding: &'static str) {
        self.count += 1;
        if self.first.len() < NAMES_MAX {
            self.first.push((name, finding));
        }
    }
}

#[derive(Default)]
pub struct Report {
    /// The keys that were written, and the bytes of their values.
    pub copied: u64,
    pub copied_bytes: u64,
    pub deleted: u64,
    /// The keys that the verification found to be the same on both sides.
    pub same: u64,
    pub different: Sample,
    /// The keys that only Waybill has. For a mirror they count as different.
    pub extra: Sample,
    /// The databases that are empty in Redis and were left alone, with their keys in Waybill. They may
    /// be another application's, so a mirror does not empty them, but it fails.
    pub extra_databases: Vec<(Database, i64)>,
    /// The keys that Waybill cannot take, or not all of, each with the reason.
    pub left_out: BTreeMap<Name, String>,
    /// What Waybill cannot take that is not a key.
    pub also_left_out: Vec<String>,
    pub warnings: Vec<String>,
}
