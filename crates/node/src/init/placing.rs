//! Decides which nodes host some new shards, and gives new nodes their names and ports.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use cluster::{Config, NodeId, REPLICAS_MAX, Spare};

pub struct NewShards {
    /// Each region's name and members. A member is a node's name, or the host of a new node.
    pub regions: Vec<(String, Vec<String>)>,
    /// The region and members of the log-only replicas, if there are to be any.
    pub log_only: Option<(String, Vec<String>)>,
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

/// What a new table is for.
#[derive(Clone, Copy)]
enum Purpose<'a> {
    Full(&'a [usize]),
    LogOnly(&'a [usize]),
    Gateway,
    Spare,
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

    /// Each region's members take the shards in turn, so that a region has one replica of each. Only the running
    /// cluster knows the spares that have `joined`.
    pub(super) fn place(
        &self,
        (old, joined): (&Config, &[Spare]),
        gateways: &[(String, Vec<String>)],
        spares: &[(String, Vec<String>)],
    ) -> Result<Placed> {
        let (count, first) = (self.regions.len(), old.next_shard().0);
        ensure!((1..=REPLICAS_MAX).contains(&count), "name 1 to {REPLICAS_MAX} regions");
        ensure!(
            self.log_only.is_none() || count == REPLICAS_MAX - 1,
            "a log-only replica is the fifth beside four full ones; name four regions"
        );
        let shards = Vec::from_iter(first..first + self.count());
        self.place_these((old, joined), &shards, gateways, spares)
    }

    pub(super) fn place_these(
        &self,
        (old, joined): (&Config, &[Spare]),
        shards: &[usize],
        gateways: &[(String, Vec<String>)],
        spares: &[(String, Vec<String>)],
    ) -> Result<Placed> {
        let (known, regions) =
            (&old.nodes, Vec::from_iter(self.regions.iter().chain(&self.log_only)));
        let most = regions.iter().map(|(_, members)| members.len()).max().unwrap_or(0);
        ensure!(shards.len() >= most, "some hosts would get no shard; use {most} shards or more");
        let mut taken = Vec::from_iter(known.iter().map(|node| Taken {
            name: node.name.clone(),
            region: &node.region,
            address: (!node.is_removed()).then(|| (node.client.host(), node.client.port().into())),
        }));
        taken.extend(old.spares.iter().chain(joined).map(|spare| Taken {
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
                let shards =
                    Vec::from_iter(shards.iter().copied().skip(index).step_by(members.len()));
                let is_log_only = position == self.regions.len();
                match known.iter().position(|node| node.name == *member) {
                    Some(id) if known[id].region != *region => {
                        bail!("{member} is in {}, not in {region}", known[id].region)
                    }
                    Some(id) if known[id].log_only != is_log_only => {
                        bail!(
                            "{member} can have only {} replicas",
                            if is_log_only { "full" } else { "log-only" }
                        )
                    }
                    Some(id) => placed.gains.push((NodeId(id), shards)),
                    None => {
                        let purpose = if is_log_only {
                            Purpose::LogOnly(&shards)
                        } else {
                            Purpose::Full(&shards)
                        };
                        placed.new_tables +=
                            &self.new_table(region, member, purpose, &mut taken)?;
                    }
                }
            }
        }
        for (purpose, regions) in [(Purpose::Gateway, gateways), (Purpose::Spare, spares)] {
            for (region, hosts) in regions {
                for host in hosts {
                    placed.new_tables += &self.new_table(region, host, purpose, &mut taken)?;
                }
            }
        }
        Ok(placed)
    }

    fn new_table<'a>(
        &self,
        region: &'a str,
        host: &'a str,
        purpose: Purpose,
        taken: &mut Vec<Taken<'a>>,
    ) -> Result<String> {
        let neighbours = taken.iter().filter(|it| it.address.is_some_and(|(on, _)| on == host));
        if let Some(other) = neighbours.clone().find(|it| it.region != region) {
            bail!("{host} is in both {} and {region}; a host is in one region", other.region);
        }
        // A host that has a node already gets another, on the next four ports.
        let ends = neighbours.filter_map(|it| Some(it.address?.1 + 4));
        let port = ends.fold(usize::from(self.port), usize::max);
        let (kind, stem, shards) = match purpose {
            Purpose::Full(shards) => ("node", region.to_owned(), format!("shards = {shards:?}\n")),
            Purpose::LogOnly(shards) => {
                ("node", region.to_owned(), format!("shards = {shards:?}\nlog_only = true\n"))
            }
            Purpose::Gateway => {
                ("node", format!("{region}-gateway"), "shards = []\ngateway_only = true\n".into())
            }
            Purpose::Spare => ("spare", format!("{region}-spare"), String::new()),
        };
        let mut names = (0..=taken.len()).map(|number| format!("{stem}-{number}"));
        let name = names.find(|name| taken.iter().all(|it| it.name != *name));
        let name = name.expect("there are more names than nodes");
        taken.push(Taken { name: name.clone(), region, address: Some((host, port)) });
        let host = if host.contains(':') { format!("[{host}]") } else { host.to_owned() };
        let [client, peer, http, cluster] =
            [0, 1, 2, 3].map(|step| format!("{host}:{}", port + step));
        let cluster = if let Purpose::Gateway = purpose {
            String::new()
        } else {
            format!("cluster = {cluster:?}\n")
        };
        Ok(format!(
            "\n[[{kind}]]\nname = {name:?}\nregion = {region:?}\nclient = {client:?}\n\
             {cluster}peer = {peer:?}\nhttp = {http:?}\ndata = {:?}\n{shards}",
            self.data.join(&name)
        ))
    }
}
