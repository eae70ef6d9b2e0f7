//! Which names are those of cache keys.

use cluster::Database;

use crate::commands::{glob_matches, is_literal};

/// The cluster file's `[cache]` table, made quick to match. The default has no keys.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CacheKeys {
    patterns: Vec<Pattern>,
    /// One bit for each database.
    databases: u16,
}

#[derive(Clone, Debug, PartialEq)]
enum Pattern {
    Prefix(Box<[u8]>),
    Glob(Box<[u8]>),
}

impl CacheKeys {
    pub fn new(table: &cluster::Cache) -> CacheKeys {
        let pattern = |text: &String| match text.as_bytes() {
            [prefix @ .., b'*'] if is_literal(prefix) => Pattern::Prefix(prefix.into()),
            glob => Pattern::Glob(glob.into()),
        };
        let databases = Database::all().filter(|&it| table.has_database(it));
        CacheKeys {
            patterns: table.keys.iter().map(pattern).collect(),
            databases: databases.map(|it| 1 << it.number()).sum(),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.patterns.is_empty()
    }

    #[inline]
    pub fn contains(&self, database: Database, key: &[u8]) -> bool {
        let fits = |pattern: &Pattern| match pattern {
            Pattern::Prefix(prefix) => key.starts_with(prefix),
            Pattern::Glob(glob) => glob_matches(glob, key),
        };
        self.databases & 1 << database.number() != 0 && self.patterns.iter().any(fits)
    }
}
