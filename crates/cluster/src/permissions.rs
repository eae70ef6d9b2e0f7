//! The keys, channels and databases to which the cluster file confines a user.

use crate::validate::Mistake;
use crate::{Database, Role, User};

/// A script's call carries its user's patterns through the log, so they must stay small.
const PATTERNS_MAX: usize = 64;
const PATTERN_BYTES_MAX: usize = 256;

/// What a user may touch, within its role. The patterns are Redis's globs.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Permissions {
    #[prost(string, repeated, tag = "1")]
    pub keys: Vec<String>,
    #[prost(string, repeated, tag = "2")]
    pub channels: Vec<String>,
    /// One bit for each database.
    #[prost(uint32, tag = "3")]
    databases: u32,
}

impl Permissions {
    pub fn has_database(&self, database: Database) -> bool {
        self.databases & 1 << database.number() != 0
    }

    pub fn databases(&self) -> impl Iterator<Item = Database> {
        Database::all().filter(|&database| self.has_database(database))
    }
}

impl User {
    /// Absent if it may touch everything.
    pub fn permissions(&self) -> Option<Permissions> {
        if self.keys.is_none() && self.channels.is_none() && self.databases.is_none() {
            return None;
        }
        let or_all = |patterns: &Option<Vec<String>>| patterns.clone().unwrap_or(vec!["*".into()]);
        let is_listed = |database: &Database| {
            self.databases.as_ref().is_none_or(|numbers| numbers.contains(&database.number()))
        };
        let databases = Database::all().filter(is_listed).map(|it| 1 << it.number()).sum();
        Some(Permissions { keys: or_all(&self.keys), channels: or_all(&self.channels), databases })
    }
}

pub(crate) fn check(index: usize, user: &User) -> Result<(), Mistake> {
    let mistake =
        |key, message: &str| Err(Mistake::new(&["user", &index.to_string(), key], message));
    if user.role == Role::Admin && user.permissions().is_some() {
        let message = "an admin can flush, move and see everything, so it cannot have `keys`, \
            `channels` or `databases`; use the role read-write";
        return mistake("role", message);
    }
    for (key, patterns) in [("keys", &user.keys), ("channels", &user.channels)] {
        check_patterns(patterns.as_deref().unwrap_or_default()).or_else(|it| mistake(key, it))?;
    }
    check_databases(&user.databases).or_else(|it| mistake("databases", it))
}

pub(crate) fn check_patterns(patterns: &[String]) -> Result<(), &'static str> {
    if patterns.len() > PATTERNS_MAX || patterns.iter().any(|it| it.len() > PATTERN_BYTES_MAX) {
        return Err("give at most 64 patterns, of at most 256 bytes each");
    }
    Ok(())
}

pub(crate) fn check_databases(numbers: &Option<Vec<u8>>) -> Result<(), &'static str> {
    if numbers.iter().flatten().any(|&number| Database::new(number).is_none()) {
        return Err("the databases are numbered from 0 to 15");
    }
    Ok(())
}
