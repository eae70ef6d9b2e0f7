//! `waybill unclaimed`: the jobs whose pops may not have reached a worker, in all shards.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime};

use anstream::println;
use anyhow::{Result, bail};
use bytes::Bytes;
use client::Client;
use cluster::{Config, Database};
use node::redis_client;
use resp::Reply;

use crate::login::{LoginArgs, nodes_to_try};
use crate::status::ClusterFile;

/// How many jobs to ask for at once. The node may send fewer.
const PAGE: &str = "1000";

#[derive(clap::Args)]
#[command(
    after_help = "Any role may run it, and it changes nothing. Settle a job with WB.REQUEUE or WB.DROP."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// List the jobs of this list. Without it, the lists that have any but unseen ones are named, up to
    /// 1,000 for each shard and database
    list: Option<OsString>,
    /// The database of that list
    #[arg(long, default_value_t = 0, requires = "list")]
    db: u8,
    /// The node to ask [default: the first that can answer]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    #[command(flatten)]
    login: LoginArgs,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.cluster.path())?;
        let nodes = nodes_to_try(&config, self.node.as_deref())?;
        let credentials = self.login.credentials();

        let mut problems = Vec::new();
        for node in nodes {
            match redis_client::connect(&config, node, &credentials).and_then(|it| self.ask(it)) {
                Ok(lines) => {
                    lines.iter().for_each(|line| println!("{line}"));
                    return Ok(());
                }
                Err(problem) => problems.push(format!("{}: {problem:#}", config.nodes[node].name)),
            }
        }
        bail!("no node could list the unclaimed jobs\n  {}", problems.join("\n  "))
    }

    fn ask(&self, mut client: Client) -> Result<Vec<String>> {
        let (heading, mut lines) = match &self.list {
            None => (format!("{:>8}  list", "jobs"), lists(&mut client)?),
            Some(list) => {
                select(&mut client, self.db)?;
                let heading = row(["id", "state", "popped at", "through"], "job");
                (heading, entries(&mut client, list.as_bytes())?.iter().map(describe).collect())
            }
        };
        lines.insert(0, if lines.is_empty() { "No job is unclaimed.".into() } else { heading });
        Ok(lines)
    }
}

fn select(client: &mut Client, database: u8) -> Result<()> {
    client.call_ok(&["SELECT", &database.to_string()]).map(drop)
}

fn lists(client: &mut Client) -> Result<Vec<String>> {
    let mut lists = Vec::new();
    for database in Database::all() {
        let listing = match select(client, database.number())
            .and_then(|()| client.call_ok(&["WB.UNCLAIMED"]))
        {
            Err(error) if error.to_string().starts_with("NOPERM") => continue,
            listing => listing?,
        };
        for entry in elements(&listing)? {
            let [Reply::Bulk(key), Reply::Integer(jobs)] = elements(entry)? else {
                bail!("unexpected entry {entry:?}");
            };
            lists.push((database, key.to_vec(), *jobs));
        }
    }
    lists.sort();
    let line = |(database, key, jobs): &(Database, Vec<u8>, i64)| {
        let place =
            if database.is_undivided() { format!("  (--db {database})") } else { "".into() };
        format!("{jobs:>8}  {}{place}", key.escape_ascii())
    };
    Ok(lists.iter().map(line).collect())
}

pub struct Entry {
    pub id: i64,
    pub job: Bytes,
    pub popped_ms: u64,
    node: Bytes,
    state: Bytes,
    origin: Vec<Reply>,
}

/// All that the ledger has for one key of the client's database.
pub fn entries(client: &mut Client, list: &[u8]) -> Result<Vec<Entry>> {
    use Reply::{Bulk, Integer};
    let mut entries = Vec::<Entry>::new();
    loop {
        let last_id = entries.last().map_or(0, |it| it.id).to_string();
        let page = client.call_ok(&[b"WB.UNCLAIMED", list, PAGE.as_bytes(), last_id.as_bytes()])?;
        if elements(&page)?.is_empty() {
            return Ok(entries);
        }
        for entry in elements(&page)? {
            let [Integer(id), Bulk(job), Integer(popped_ms), Bulk(node), Bulk(state), origin @ ..] =
                elements(entry)?
            else {
                bail!("unexpected entry {entry:?}");
            };
            let [job, node, state] = [job, node, state].map(Bytes::clone);
            let (id, popped_ms, origin) = (*id, popped_ms.unsigned_abs(), origin.to_vec());
            entries.push(Entry { id, job, popped_ms, node, state, origin });
        }
    }
}

fn describe(Entry { id, job, popped_ms, node, state, origin }: &Entry) -> String {
    use Reply::Bulk;
    let popped = SystemTime::UNIX_EPOCH + Duration::from_millis(*popped_ms);
    let popped = humantime::format_rfc3339_seconds(popped).to_string();
    let [state, node, job] = [state, node, job].map(|it| it.escape_ascii().to_string());
    let place = match &origin[..] {
        [Bulk(kind), Bulk(name)] if kind == "hash" => format!("  (field {})", name.escape_ascii()),
        [_, Bulk(score) | Reply::Double(score)] => format!("  (score {})", score.escape_ascii()),
        _ => String::new(),
    };
    row([&id.to_string(), &state, &popped, &node], &(job + &place))
}

fn row([id, state, popped, node]: [&str; 4], job: &str) -> String {
    format!("{id:>8}  {state:11}  {popped:20}  {node:12}  {job}")
}

fn elements(reply: &Reply) -> Result<&[Reply]> {
    match reply {
        Reply::Array(elements) => Ok(elements),
        _ => bail!("unexpected reply {reply:?}"),
    }
}
