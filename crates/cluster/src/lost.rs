//! The cluster file's `[[lost]]` tables, each of which runs `waybill lost` as an alarm.
//!
//! ```toml
//! [[lost]]
//! from = ["schedule", "retry"]
//! into = "queue:*"
//! id = "jid"
//! ```

use std::time::Duration;

use regex::bytes::{Regex, RegexBuilder};
use serde::{Deserialize, Deserializer};

use crate::validate::Mistake;
use crate::{Config, Database};

/// The way that a scheduler's jobs are meant to go. The patterns are Redis's globs.
#[derive(Clone, PartialEq, prost::Message)]
pub struct JobRoute {
    /// Every job that leaves one of these keys must come back to one, or reach one of `into`.
    #[prost(string, repeated, tag = "1")]
    pub from: Vec<String>,
    #[prost(string, repeated, tag = "2")]
    pub into: Vec<String>,
    /// The field of a job's JSON that identifies it, with dots between the names of nested ones.
    #[prost(string, optional, tag = "3")]
    pub id: Option<String>,
    /// A regular expression whose first match, or that match's first group, identifies a job.
    #[prost(string, optional, tag = "4")]
    pub id_pattern: Option<String>,
}

impl JobRoute {
    /// It matches bytes, since a job need not be text.
    pub fn id_regex(&self) -> Result<Option<Regex>, regex::Error> {
        let build = |it| RegexBuilder::new(it).unicode(false).dot_matches_new_line(true).build();
        self.id_pattern.as_deref().map(build).transpose()
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostAlarm {
    #[serde(deserialize_with = "patterns")]
    from: Vec<String>,
    #[serde(deserialize_with = "patterns")]
    into: Vec<String>,
    id: Option<String>,
    id_pattern: Option<String>,
    /// Every database is watched if this is absent.
    db: Option<u8>,
    /// How long a scheduler may hold jobs without delivering any of them.
    #[serde(default, with = "humantime_serde")]
    pub grace: Option<Duration>,
}

impl LostAlarm {
    pub fn route(&self) -> JobRoute {
        let LostAlarm { from, into, id, id_pattern, .. } = self.clone();
        JobRoute { from, into, id, id_pattern }
    }

    pub fn database(&self) -> Option<Database> {
        self.db.and_then(Database::new)
    }
}

fn patterns<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "give a key or a pattern in quotes, or a list of them")]
    enum Patterns {
        One(String),
        Several(Vec<String>),
    }
    Ok(match Patterns::deserialize(input)? {
        Patterns::One(pattern) => vec![pattern],
        Patterns::Several(patterns) => patterns,
    })
}

pub(crate) fn check(config: &Config) -> Result<(), Mistake> {
    for (index, alarm) in config.lost.iter().enumerate() {
        let mistake =
            |key, message: &str| Err(Mistake::new(&["lost", &index.to_string(), key], message));
        if alarm.from.is_empty() || alarm.into.is_empty() {
            return mistake("from", "name at least one key in each of `from` and `into`");
        } else if alarm.id.is_some() && alarm.id_pattern.is_some() {
            return mistake("id_pattern", "give either `id` or `id_pattern`");
        } else if let Err(error) = alarm.route().id_regex() {
            return mistake("id_pattern", &error.to_string());
        } else if alarm.db.is_some() && alarm.database().is_none() {
            return mistake("db", "the databases are numbered from 0 to 15");
        }
    }
    Ok(())
}
