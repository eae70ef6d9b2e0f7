//! What keeps one team from taking all of a shared cluster: a cap on a database's memory, and a user's share of work.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Deserializer, de};

use crate::validate::Mistake;
use crate::{Config, DATABASES, Database};

/// One `[database.N]` table of the cluster file.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DatabaseSettings {
    /// Bytes of this database in one shard above which writes that add more are refused.
    #[serde(deserialize_with = "crate::settings::some_size")]
    pub max_memory: Option<usize>,
}

/// Each database that has a memory cap, with that cap in bytes.
pub type DatabaseCaps = BTreeMap<Database, usize>;

/// The part of each shard's time that a user's commands may take. The file has it as a percentage, such as `"10%"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkShare {
    millionths: u32,
}

impl WorkShare {
    /// Absent unless it is from 0.01 to 100.
    pub fn of_percent(percent: f64) -> Option<WorkShare> {
        let millionths = (percent * 1e4).round() as u32;
        (0.01..=100.0).contains(&percent).then_some(WorkShare { millionths })
    }

    pub fn millionths(self) -> u32 {
        self.millionths
    }

    /// From 0 to 1.
    pub fn ratio(self) -> f64 {
        f64::from(self.millionths) / 1e6
    }
}

impl fmt::Display for WorkShare {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}%", f64::from(self.millionths) / 1e4)
    }
}

impl<'de> Deserialize<'de> for WorkShare {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<WorkShare, D::Error> {
        let text = String::deserialize(input).ok();
        let percent = text.and_then(|it| it.strip_suffix('%')?.trim_end().parse().ok());
        percent.and_then(WorkShare::of_percent).ok_or_else(|| {
            de::Error::custom("write a percentage from \"0.01%\" to \"100%\", in quotes")
        })
    }
}

impl Config {
    pub fn database_caps(&self) -> DatabaseCaps {
        let tables = self.databases.iter();
        tables.filter_map(|(name, it)| database_named(name).zip(it.max_memory)).collect()
    }
}

/// Only the plain spelling counts, so that no database has two tables.
fn database_named(name: &str) -> Option<Database> {
    Database::all().find(|it| it.to_string() == name)
}

pub(crate) fn check(config: &Config) -> Result<(), Mistake> {
    match config.databases.keys().find(|name| database_named(name).is_none()) {
        Some(name) => {
            let message = format!("the databases are numbered from 0 to {}", DATABASES - 1);
            Err(Mistake::new(&["database", name], message))
        }
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(tables: &str) -> Result<Config, String> {
        let node = "[[node]]\nname = 'a'\nregion = 'eu'\nclient = '127.0.0.1:1'\n\
            peer = '127.0.0.1:2'\ndata = 'a'\nshards = [0]";
        Config::parse(&format!("cluster = 'c'\n{tables}\n{node}")).map_err(|it| it.to_string())
    }

    fn user(line: &str) -> Result<Config, String> {
        parse(&format!(
            "[[user]]\nname = 'u'\nrole = 'read-write'\npassword_hash = '$argon2id$x'\n{line}"
        ))
    }

    #[test]
    fn a_cap_names_one_of_the_databases() {
        let caps =
            parse("[database.3]\nmax_memory = '2 MiB'\n[database.4]").unwrap().database_caps();
        assert_eq!(Vec::from_iter(caps), [(Database::new(3).unwrap(), 2 << 20)]);
        for name in ["16", "03", "cache", "-1"] {
            let error = parse(&format!("[database.{name}]\nmax_memory = 1")).unwrap_err();
            assert!(error.contains("line 2") && error.contains("from 0 to 15"), "{error}");
        }
        assert!(parse("[database.3]\nmax_memory = 0").unwrap_err().contains("out of range"));
    }

    #[test]
    fn a_share_is_a_percentage() {
        let share = user("work_share = '2.5 %'\nhold = '1m'").unwrap().users[0].work_share.unwrap();
        assert_eq!((share.millionths(), share.to_string()), (25_000, "2.5%".into()));
        for value in ["0.1", "'10'", "'0%'", "'101%'", "'NaN%'", "'-5%'"] {
            let error = user(&format!("work_share = {value}")).unwrap_err();
            assert!(error.contains("line 6") && error.contains("percentage"), "{value}: {error}");
        }
    }

    #[test]
    fn a_user_that_can_pop_has_a_share_only_with_a_hold() {
        let with = |clients: &str, role: &str, hold: &str| {
            let user =
                format!("name = 'u'\nrole = '{role}'\npassword_hash = '$argon2id$x'\n{hold}");
            parse(&format!("{clients}\n[[user]]\n{user}\nwork_share = '5%'")).map(drop)
        };
        for (clients, hold) in
            [("", ""), ("", "hold = '5s'"), ("clients.hold = '10m'", "hold = '0s'")]
        {
            assert!(with(clients, "read-write", hold).unwrap_err().contains("needs a `hold`"));
        }
        assert_eq!(with("clients.hold = '10m'", "admin", ""), Ok(()));
        assert_eq!(with("", "read-only", ""), Ok(()));
    }

    #[test]
    fn a_changed_share_shows_in_the_digest_and_closes_no_connection() {
        let [free, capped] =
            ["", "work_share = '5%'"].map(|line| user(&format!("hold = '1m'\n{line}")).unwrap());
        assert_ne!(free.users_digest(), capped.users_digest());
        assert!(capped.users[0].continues(&free.users[0]));
    }
}
