//! Finds a running cluster from a file that may be out of date. It learns no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::Result;
use cluster::{Config, Contact, Edition, News};
use prost::Message;
use rand::seq::SliceRandom;
use resp::Reply;

use super::OwnFile;
use super::addresses::Source;
use crate::http::{SURVEY_TIMEOUT, ask_any};
use crate::redis_client::{self, Credentials, is_about_login};

/// The answer to `GET /news` and `WB.NEWS`.
#[derive(Message)]
struct Public {
    #[prost(string, tag = "1")]
    cluster: String,
    /// Its file has only the public settings.
    #[prost(message, required, tag = "2")]
    news: News,
    /// Of that file's users.
    #[prost(fixed32, optional, tag = "3")]
    users_digest: Option<u32>,
}

/// The cluster file at `path`, brought up to date by the machines that answer first: its settings, its nodes, and who
/// holds each seat. The users, the paths and the archive stay this file's, and so do its bans. If none answers, so does all the rest.
///
/// It asks only at HTTP ports, so it is for the subcommands that can do nothing without those.
pub fn locate(path: &Path) -> Result<Config> {
    locate_named(path, None, &[])
}

/// With a login, it asks at client ports if too few machines answer at their HTTP ports. It asks on while it knows no
/// machine or region by one of the `names`, since few may have heard of a spare that has just joined.
pub fn locate_named(path: &Path, login: Option<&Credentials>, names: &[String]) -> Result<Config> {
    locate_from(&OwnFile::read(path)?, login, names)
}

pub(crate) fn locate_from(
    own: &OwnFile,
    credentials: Option<&Credentials>,
    names: &[String],
) -> Result<Config> {
    let mut search = Search { own, names, found: Public::default(), heard: Vec::new() };
    search.ask_at_http_ports()?;
    if let Some(credentials) = credentials {
        search.ask_at_client_ports(credentials)?;
    }
    let config = update(own, &search.found)?;
    // The file's folder need not be writable.
    _ = own.addresses.note(&own.config, Source::Heard, config.expected_contacts());
    Ok(config)
}

fn update(own: &OwnFile, found: &Public) -> Result<Config> {
    let (text, mut config) = own.in_force(None, &found.news)?;
    config.applied_users_digest = found.users_digest.filter(|_| text != own.text);
    // The HTTP port has no TLS, so it has no say in whether a password is sent in the clear or to a banned node, or in
    // which store is asked with which keys.
    config.backup = own.config.backup.clone();
    config.security.banned.extend_from_slice(&own.config.security.banned);
    config.security.client_tls = own.config.security.client_tls;
    let hosts = |machines: [Vec<Contact>; 2]| {
        BTreeSet::from_iter(machines.concat().iter().map(|it| it.client.host().to_owned()))
    };
    config.hosts_by_hearsay = &hosts([config.contacts(), own.addresses.beyond(&config)])
        - &hosts([own.config.contacts(), own.addresses.invited().cloned().collect()]);
    config.users = own.config.users.clone();
    Ok(config)
}

/// It takes the news of two regions, or of two machines if there is one region. One that is cut off or banned has old news.
pub(super) fn are_enough(own: &OwnFile, news: &News, heard: &[Contact]) -> bool {
    let Ok((_, config)) = own.in_force(None, news) else { return false };
    let has_regions = own.config.regions().len() > 1;
    let welcome = heard.iter().filter(|it| config.check_not_banned(&it.name).is_ok());
    let places = welcome.map(|it| if has_regions { &it.region } else { &it.name });
    BTreeSet::from_iter(places).len() >= 2
}

struct Search<'a> {
    own: &'a OwnFile,
    names: &'a [String],
    /// All that the machines in `heard` have told.
    found: Public,
    heard: Vec<Contact>,
}

impl Search<'_> {
    fn has_enough(&self) -> bool {
        let is_known = |name: &String| {
            let known = self.own.in_force(None, &self.found.news).map(|it| it.1.contacts());
            known.is_ok_and(|it| it.iter().any(|it| it.name == *name || it.region == *name))
        };
        are_enough(self.own, &self.found.news, &self.heard) && self.names.iter().all(is_known)
    }

    fn take_in(&mut self, machine: &Contact, answer: &[u8]) {
        let Ok(told) = Public::decode(answer) else { return };
        if told.cluster == self.own.config.cluster {
            self.found.news.merge(&told.news);
            if told.news.file == self.found.news.file {
                self.found.users_digest = told.users_digest;
            }
            self.heard.push(machine.clone());
        }
    }

    fn ask_at_http_ports(&mut self) -> Result<()> {
        let OwnFile { config, addresses, .. } = self.own;
        let mut machines = [config.contacts(), addresses.beyond(config)].concat();
        machines.shuffle(&mut rand::rng());
        let addresses = machines.iter().filter_map(|it| it.http.clone()).collect();
        let asked = ask_any(&self.own.config, addresses, "/news", |address, body| {
            self.take_in(machines.iter().find(|it| it.http.as_ref() == Some(address))?, &body);
            self.has_enough().then_some(())
        });
        asked.map(drop)
    }

    /// Each round asks two machines of each region: one that the file or the news lists, and the latest of the others.
    fn ask_at_client_ports(&mut self, credentials: &Credentials) -> Result<()> {
        let mut asked = BTreeSet::from_iter(self.heard.iter().map(|it| it.client.clone()));
        let began = Instant::now();
        while !self.has_enough() && began.elapsed() < 2 * SURVEY_TIMEOUT {
            let config = Arc::new(update(self.own, &self.found)?);
            let (mut listed, mut round) = (config.contacts(), BTreeMap::new());
            listed.shuffle(&mut rand::rng());
            // The others take no clients.
            listed.sort_by_key(|it| config.seat_of(&it.name, None).is_none());
            for (kind, machines) in
                [listed, self.own.addresses.beyond(&config)].into_iter().enumerate()
            {
                for machine in machines.into_iter().filter(|it| !asked.contains(&it.client)) {
                    round.entry((kind, machine.region.clone())).or_insert(machine);
                }
            }
            if round.is_empty() {
                break;
            }
            let (sender, answers) = mpsc::channel();
            for machine in round.into_values() {
                asked.insert(machine.client.clone());
                let (config, credentials, sender) =
                    (config.clone(), credentials.clone(), sender.clone());
                thread::Builder::new().name("news-call".into()).spawn(move || {
                    let client = redis_client::connect_within(
                        &config,
                        &machine,
                        &credentials,
                        SURVEY_TIMEOUT,
                    );
                    _ = sender.send((client.and_then(|mut it| it.call_ok(&["WB.NEWS"])), machine));
                })?;
            }
            drop(sender);
            while !self.has_enough()
                && let Ok((answer, machine)) = answers.recv_timeout(SURVEY_TIMEOUT)
            {
                match answer {
                    Ok(Reply::Bulk(answer)) => self.take_in(&machine, &answer),
                    // The subcommand will meet this too, and say so.
                    Err(why) if is_about_login(&why.to_string()) => return Ok(()),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

/// What it takes to find the nodes, and the numeric settings that their reports show anyway.
fn public_part(text: &str) -> Option<toml::Table> {
    const PUBLIC: [&str; 17] = [
        "cluster",
        "revision",
        "edition",
        "level",
        "least_level",
        "founding_shards",
        "removed_shards",
        "node",
        "spare",
        "round_trips",
        "dial",
        "fleet",
        "limits",
        "storage",
        "links",
        "tuning",
        "security",
    ];
    let mut file = text.parse::<toml::Table>().ok()?;
    file.retain(|key, _| PUBLIC.contains(&key));
    for (key, value) in &mut file {
        match &key[..] {
            "security" => value.as_table_mut()?.retain(|key, _| key == "banned"),
            // Each table must name a folder.
            "node" | "spare" => {
                for machine in value.as_array_mut()? {
                    let name = machine.get("name")?.clone();
                    machine.as_table_mut()?.insert("data".into(), name);
                }
            }
            _ => {}
        }
    }
    Some(file)
}

pub(super) fn make_public(cluster: &str, news: &News) -> Vec<u8> {
    let file = news.file.as_ref().and_then(|file| {
        Some(Edition { text: public_part(&file.text)?.to_string(), stores: Vec::new(), ..*file })
    });
    let config = news.file.as_ref().and_then(|file| Config::parse(&file.text).ok());
    let users_digest = config.map(|it| it.users_digest());
    let news = News { file, ..news.of_machines() };
    Public { cluster: cluster.into(), news, users_digest }.encode_to_vec()
}
