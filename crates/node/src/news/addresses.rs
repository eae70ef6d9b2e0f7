//! The file `known-addresses`, beside a cluster file. It has the machines which that does not list, so that the cluster
//! can be found when all those that it does list have been replaced.
//!
//! It only says where to ask. Whoever answers there is checked, and believed, like any other machine.
//!
//! Lines are only ever appended, so subcommands may run at once, and damage costs only the lines that it touches:
//!
//! ```text
//! FLEET  invited|heard  NAME  REGION  CLIENT  PEER  HTTP|-
//! ```
//!
//! `FLEET` is the peer address in a `[[node]]` table. It keeps a rehearsal's file, which may be in the same folder and
//! have the same cluster name, from leading to the real cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cluster::{Config, Contact};

const NAME: &str = "known-addresses";

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// The operator gave the address.
    Invited,
    Heard,
}

impl Source {
    fn word(self) -> &'static str {
        match self {
            Source::Invited => "invited",
            Source::Heard => "heard",
        }
    }
}

#[derive(Clone)]
pub struct Addresses {
    path: PathBuf,
    /// The latest first.
    known: Vec<(Source, Contact)>,
}

impl Addresses {
    /// Those that belong to the cluster file at `path`, which has these settings.
    pub fn beside(path: &Path, config: &Config) -> Addresses {
        let path = path.with_file_name(NAME);
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let fleet = BTreeSet::from_iter(config.nodes.iter().map(|it| it.peer.as_str()));
        let own = text.lines().rev().filter_map(parse).filter(|it| fleet.contains(it.0));
        Addresses { path, known: own.map(|(_, source, machine)| (source, machine)).collect() }
    }

    /// The machines that `config` neither knows nor bans, the latest first. A name may have had several addresses.
    pub fn beyond(&self, config: &Config) -> Vec<Contact> {
        let mut lines = BTreeSet::from_iter(config.contacts().iter().map(describe));
        let known = self.known.iter().map(|it| &it.1);
        let welcome = known.filter(|it| config.check_not_banned(&it.name).is_ok());
        welcome.filter(|it| lines.insert(describe(it))).cloned().collect()
    }

    pub fn invited(&self) -> impl Iterator<Item = &Contact> {
        self.known.iter().filter(|it| it.0 == Source::Invited).map(|it| &it.1)
    }

    /// Adds those of the `machines` that are new. `own` has the settings of the cluster file.
    pub fn note(&self, own: &Config, source: Source, machines: Vec<Contact>) -> Result<()> {
        let Some(fleet) = own.table_peers().next() else { return Ok(()) };
        let noted = self.known.iter().filter(|it| it.0 == source || source == Source::Heard);
        let known = noted.map(|it| it.1.clone()).chain(own.contacts());
        let mut known = BTreeSet::from_iter(known.map(|it| describe(&it)));
        let new = machines.iter().filter(|it| it.is_sound()).map(describe);
        let new = new.filter(|it| known.insert(it.clone()));
        // The line before may have been cut short.
        let lines = String::from_iter(new.map(|it| format!("\n{fleet} {} {it}", source.word())));
        if lines.is_empty() {
            return Ok(());
        }
        let append = || {
            let mut file = File::options().append(true).create(true).open(&self.path)?;
            file.write_all(lines.as_bytes())?;
            file.sync_all()
        };
        append().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn describe(Contact { name, region, client, peer, http, .. }: &Contact) -> String {
    format!("{name} {region} {client} {peer} {}", http.as_ref().map_or("-", |it| it.as_str()))
}

fn parse(line: &str) -> Option<(&str, Source, Contact)> {
    let words = Vec::from_iter(line.split_whitespace());
    let [fleet, source, name, region, client, peer, http] = words[..] else { return None };
    let source = [Source::Invited, Source::Heard].into_iter().find(|it| it.word() == source)?;
    let address = |word: &str| word.to_owned().try_into().ok();
    let machine = Contact {
        name: name.into(),
        region: region.into(),
        client: address(client)?,
        peer: address(peer)?,
        http: address(http),
        ..Contact::default()
    };
    machine.is_sound().then_some((fleet, source, machine))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(name: &str, lines: &str) -> Config {
        let table = format!(
            "name = '{name}'\nregion = 'eu'\ndata = 'd'\nshards = [0]\nclient = '{name}:1'\npeer = '{name}:2'"
        );
        Config::parse(&format!("cluster = 'c'\n{lines}\n[[node]]\n{table}")).unwrap()
    }

    #[test]
    fn addresses_outlast_damage_and_lead_neither_a_copy_nor_to_a_banned_machine() {
        let site = tempfile::tempdir().unwrap();
        let (path, own) = (site.path().join("cluster.toml"), file("a", ""));
        let note = |name| {
            let machines = [file(name, "").contacts(), own.contacts()].concat();
            Addresses::beside(&path, &own).note(&own, Source::Heard, machines).unwrap();
            fs::read(site.path().join(NAME)).unwrap()
        };
        let names = |config: &Config| {
            Vec::from_iter(
                Addresses::beside(&path, config).beyond(config).into_iter().map(|it| it.name),
            )
        };
        assert_eq!(note("b"), note("b"));
        fs::write(site.path().join(NAME), [&note("b")[..], b"\na:2 heard \xff"].concat()).unwrap();
        note("c");
        assert_eq!(names(&own), ["c", "b"]);
        assert_eq!(names(&file("a", "security.banned = ['c']")), ["b"]);
        assert!(names(&file("copy", "")).is_empty());
    }
}
