//! Decides which nodes host some new shards, and gives new nodes their names and ports.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use cluster::{Config, NodeId, REPLICAS_MAX};

pub struct NewShards {
    /// Each region's name and members. A member is a node's name, or the host of a new node.
    pub regions: Vec<(String, Vec<String>)>,
    /// By default, the number of members of the largest region.
    pub count: Option<usize>,
    /// Pairs of regions, each with its RTT in milliseconds.
    pub round_trips: Vec<(String, String, u32)>,
    /// The client port. The next three are for peers, HTTP and cluster clients.
    pub port: u16,
    pub data: PathBuf,
}

#[derive(Default)]
pub struct Placed {
    /// The shards that each of the known nodes gains.
    pub gains: Vec<(NodeId, Vec<usize>)>,
    /// The tables of the others.
    pub new_tables: String,
}

/// What a new node must not collide with.
struct Taken<'a> {
    name: String,
    region: &'a str,
    /// The host and client port, unless the node has been removed.
    address: Option<(&'a str, usize)>,
}

impl NewShards {
    fn members_max(&self) -> usize {
        self.regions.iter().map(|(_, members)| members.len()).max().unwrap_or(0)
    }

    pub fn count(&self) -> usize {
        self.count.unwrap_or(self.members_max())
    }

    /// Each region's members take the shards in turn, so that a region has one replica of each.
    pub(super) fn place(&self, old: &Config, spares: &[(String, Vec<String>)]) -> Result<Placed> {
        let (known, first) = (&old.nodes, old.next_shard());
        let (regions, most) = (&self.regions, self.members_max());
        ensure!((1..=REPLICAS_MAX).contains(&regions.len()), "name 1 to {REPLICAS_MAX} regions");
        ensure!(self.count() >= most, "some hosts would get no shard; use {most} shards or more");
        let mut taken = Vec::from_iter(known.iter().map(|node| Taken {
            name: node.name.clone(),
            region: &node.region,
            address: (!node.is_removed()).then(|| (node.client.host(), node.client.port().into())),
        }));
        taken.extend(old.spares.iter().map(|spare| Taken {
            name: spare.name.clone(),
            region: &spare.region,
            address: Some((spare.client.host(), spare.client.port().into())),
        }));
        let mut placed = Placed::default();
        for (position, (region, members)) in regions.iter().enumerate() {
            let is_repeated = regions[..position].iter().any(|(other, _)| other == region);
            ensure!(!is_repeated, "region {region} is named twice; list all its hosts at once");
            ensure!(!members.is_empty(), "region {region} has no hosts");
            for (index, member) in members.iter().enumerate() {
                let shards = (first.0 + index..first.0 + self.count()).step_by(members.len());
                match known.iter().position(|node| node.name == *member) {
                    Some(id) if known[id].region != *region => {
                        bail!("{member} is in {}, not in {region}", known[id].region)
                    }
                    Some(id) => placed.gains.push((NodeId(id), shards.collect())),
                    None => {
                        let shards = Vec::from_iter(shards);
                        placed.new_tables +=
                            &self.new_table(region, member, Some(&shards), &mut taken)?;
                    }
                }
            }
        }
        for (region, hosts) in spares {
            for host in hosts {
                placed.new_tables += &self.new_table(region, host, None, &mut taken)?;
            }
        }
        Ok(placed)
    }

    /// With no `shards`, it is the table of a spare.
    fn new_table<'a>(
        &self,
        region: &'a str,
        host: &'a str,
        shards: Option<&[usize]>,
        taken: &mut Vec<Taken<'a>>,
    ) -> Result<String> {
        let neighbours = taken.iter().filter(|it| it.address.is_some_and(|(on, _)| on == host));
        if let Some(other) = neighbours.clone().find(|it| it.region != region) {
            bail!("{host} is in both {} and {region}; a host is in one region", other.region);
        }
        // A host that has a node already gets another, on the next four ports.
        let ends = neighbours.filter_map(|it| Some(it.address?.1 + 4));
        let port = ends.fold(usize::from(self.port), usize::max);
        let (kind, stem, shards) = match shards {
            Some(shards) => ("node", region.to_owned(), format!("shards = {shards:?}\n")),
            None => ("spare", format!("{region}-spare"), String::new()),
        };
        let mut names = (0..=taken.len()).map(|number| format!("{stem}-{number}"));
        let name = names.find(|name| taken.iter().all(|it| it.name != *name));
        let name = name.expect("there are more names than nodes");
        taken.push(Taken { name: name.clone(), region, address: Some((host, port)) });
        let host = if host.contains(':') { format!("[{host}]") } else { host.to_owned() };
        let [client, peer, http, cluster] =
            [0, 1, 2, 3].map(|step| format!("{host}:{}", port + step));
        Ok(format!(
            "\n[[{kind}]]\nname = {name:?}\nregion = {region:?}\nclient = {client:?}\n\
             cluster = {cluster:?}\npeer = {peer:?}\nhttp = {http:?}\ndata = {:?}\n{shards}",
            self.data.join(&name)
        ))
    }
}
