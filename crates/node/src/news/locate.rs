//! Finds a running cluster from a file that may be out of date. This needs no login, and learns no secret.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use cluster::{Config, Contact, Edition, News};
use prost::Message;
use rand::seq::SliceRandom;

use super::OwnFile;
use crate::http::ask_any;

/// The answer to `GET /news`.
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
pub fn locate(path: &Path) -> Result<Config> {
    locate_from(&OwnFile::read(path)?)
}

pub(crate) fn locate_from(own: &OwnFile) -> Result<Config> {
    let found = gather(own)?;
    let (text, mut config) = own.in_force(None, &found.news)?;
    config.applied_users_digest = found.users_digest.filter(|_| text != own.text);
    // This port has no TLS, so it has no say in whether a password is sent in the clear or to a banned node, or in
    // which store is asked with which keys.
    config.backup = own.config.backup.clone();
    config.security.banned.extend_from_slice(&own.config.security.banned);
    config.security.client_tls = own.config.security.client_tls;
    let hosts = |it: &Config| {
        BTreeSet::from_iter(it.contacts().iter().map(|it| it.client.host().to_owned()))
    };
    config.hosts_by_hearsay = &hosts(&config) - &hosts(&own.config);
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

fn gather(own: &OwnFile) -> Result<Public> {
    let mut machines = own.config.contacts();
    machines.shuffle(&mut rand::rng());
    let (mut all, mut heard) = (Public::default(), Vec::new());
    let addresses = machines.iter().filter_map(|it| it.http.clone()).collect();
    ask_any(&own.config, addresses, "/news", |address, body| {
        let told = Public::decode(body).ok().filter(|it| it.cluster == own.config.cluster)?;
        all.news.merge(&told.news);
        if told.news.file == all.news.file {
            all.users_digest = told.users_digest;
        }
        heard.extend(machines.iter().find(|it| it.http.as_ref() == Some(address)).cloned());
        are_enough(own, &all.news, &heard).then_some(())
    })?;
    Ok(all)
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
