//! The cluster file's `[fleet]` and `[[spare]]` tables.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::time::Duration;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::validate::{Mistake, check_name};
use crate::{Address, Config, Contact};

/// When spares take the seats of silent nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fleet {
    /// How long a seat must be silent. With `None`, written "never", only an operator replaces a node.
    #[serde(serialize_with = "write_or_never", deserialize_with = "read_or_never")]
    pub replace_after: Option<Duration>,
    /// With more of a region's seats silent, as in a lost rack, spares wait for `replace_many_after`.
    pub max_missing: usize,
    #[serde(serialize_with = "write_or_never", deserialize_with = "read_or_never")]
    pub replace_many_after: Option<Duration>,
    /// How many of a region's spares may copy at once.
    pub max_rebuilds: usize,
}

impl Default for Fleet {
    fn default() -> Fleet {
        Fleet {
            replace_after: Some(Duration::from_mins(5)),
            max_missing: 3,
            replace_many_after: Some(Duration::from_hours(1)),
            max_rebuilds: 2,
        }
    }
}

fn read_or_never<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Duration>, D::Error> {
    match String::deserialize(input)?.as_str() {
        "never" => Ok(None),
        time => humantime_serde::deserialize(time.into_deserializer()).map(Some),
    }
}

fn write_or_never<S: Serializer>(time: &Option<Duration>, output: S) -> Result<S::Ok, S::Error> {
    match time {
        None => output.serialize_str("never"),
        Some(time) => humantime_serde::serialize(time, output),
    }
}

/// A node that begins with no seat. Its settings mean what they do in a `[[node]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spare {
    pub name: String,
    pub region: String,
    pub client: Address,
    pub cluster: Option<Address>,
    pub cluster_announce: Option<Address>,
    pub peer: Address,
    pub http: Option<Address>,
    pub data: PathBuf,
}

impl Spare {
    pub fn new(contact: Contact, data: PathBuf) -> Spare {
        let Contact { name, region, client, cluster, cluster_announce, peer, http } = contact;
        Spare { name, region, client, cluster, cluster_announce, peer, http, data }
    }

    pub fn contact(&self) -> Contact {
        let Spare { name, region, client, cluster, cluster_announce, peer, http, .. } =
            self.clone();
        Contact { name, region, client, cluster, cluster_announce, peer, http }
    }
}

pub(crate) fn check(config: &Config) -> Result<(), Mistake> {
    let fleet = &config.fleet;
    let waits =
        [("replace_after", fleet.replace_after), ("replace_many_after", fleet.replace_many_after)];
    for (key, wait) in waits {
        if wait.is_some_and(|it| it.as_secs() == 0) {
            let message = "a hiccup would replace a node; write at least \"1s\", or \"never\"";
            return Err(Mistake::new(&["fleet", key], message));
        }
    }
    if fleet.max_rebuilds == 0 {
        let message = "allow at least one, or set replace_after = \"never\"";
        return Err(Mistake::new(&["fleet", "max_rebuilds"], message));
    }
    check_spares(config)
}

fn check_spares(config: &Config) -> Result<(), Mistake> {
    // Private networks of different regions may reuse an address, if [dial] tells them apart.
    let scope = |region| (!config.dial.is_empty()).then_some(region);
    let seats = config.node_ids().map(|seat| &config.nodes[seat]);
    let mut peers: HashMap<_, _> =
        seats.map(|it| ((scope(&it.region), &it.peer), &it.name)).collect();
    let mut names: HashSet<_> = config.nodes.iter().map(|it| &it.name).collect();
    let regions = config.regions();
    for (index, spare) in config.spares.iter().enumerate() {
        let mistake = |key, message| Mistake::new(&["spare", &index.to_string(), key], message);
        check_name(&spare.name).map_err(|message| mistake("name", message))?;
        if !names.insert(&spare.name) {
            return Err(mistake("name", format!("two nodes are named {}; rename one", spare.name)));
        }
        if !regions.contains(&spare.region.as_str()) {
            let (region, known) = (&spare.region, regions.join(", "));
            let message = format!("no seat is in region \"{region}\"; use one of {known}");
            return Err(mistake("region", message));
        }
        if let Some(other) = peers.insert((scope(&spare.region), &spare.peer), &spare.name) {
            let message = format!("{other} also has the address {}; change one", spare.peer);
            return Err(mistake("peer", message));
        }
        spare.contact().check_ports().map_err(|(key, message)| mistake(key, message))?;
        if spare.data.as_os_str().is_empty() {
            return Err(mistake("data", "the data folder is empty; name a folder".into()));
        }
    }
    Ok(())
}
