//! Writes the next revision of a cluster file, and keeps its comments and its other settings.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cluster::{Config, NodeId, REPLICAS_MAX, ShardId};
use toml_edit::{Array, DocumentMut, Item, table, value};

use super::placing::{NewShards, Placed};
use crate::certificates;

/// Reads a file that is about to get the next revision, and also returns it with the present holders. One that is out of
/// date is refused, since it would then pass for a later one.
pub fn load_to_revise(path: &Path) -> Result<(Config, Config)> {
    let (own, running) = (Config::load(path)?, crate::news::locate(path)?);
    ensure!(
        own.is_based_on(&running),
        "revision {} has been applied since {} was written; replace it with what `waybill config` prints",
        running.revision,
        path.display()
    );
    Ok((own, running))
}

/// Adds empty shards, and issues the certificates of any new nodes. Returns the new file.
pub fn add_shards(
    path: &Path,
    old: &Config,
    running: &Config,
    shards: &NewShards,
) -> Result<Config> {
    add(path, old, running, shards.place((old, &running.spares), &[], &[])?, shards)
}

/// Gives each shard that has four replicas a fifth, on the members of [`NewShards::log_only`]. Returns the new file.
pub fn add_log_only(
    path: &Path,
    old: &Config,
    running: &Config,
    fifth: &NewShards,
) -> Result<Config> {
    let lacking = old.shard_ids().filter(|&it| old.hosts(it).len() == REPLICAS_MAX - 1);
    let lacking = Vec::from_iter(lacking.map(|it| it.0));
    ensure!(
        !lacking.is_empty(),
        "no shard has exactly four replicas, so none can gain a log-only fifth"
    );
    add(path, old, running, fifth.place_these((old, &running.spares), &lacking, &[], &[])?, fifth)
}

fn add(
    path: &Path,
    old: &Config,
    running: &Config,
    placed: Placed,
    shards: &NewShards,
) -> Result<Config> {
    let mut draft = Draft::open(path, old, &placed.new_tables)?;
    for (node, gained) in placed.gains {
        draft.shards_of(node)?.extend(gained.into_iter().map(|shard| shard as i64));
        // A seat that comes back goes to the machine of its table, and not to the spare that had it last.
        let last = running.nodes.get(node.0).map_or(0, |it| it.generation);
        if old.nodes[node].is_removed() && last > old.nodes[node].generation {
            draft.file["node"][node.0]["generation"] = value(i64::from(last) + 1);
        }
    }
    for (from, to, ms) in &shards.round_trips {
        draft.file["round_trips"].or_insert(table())[from][to] = value(i64::from(*ms));
    }
    let mut new = draft.check()?;
    new.security.certificates = old.security.certificates.clone();
    if new.security.certificates.is_some() {
        let mut added = new.node_ids().filter(|node| node.0 >= old.nodes.len());
        added.try_for_each(|node| certificates::issue(&new, node, certificates::USUAL_DAYS))?;
    }
    draft.save()
}

/// Removes shards, and so the nodes that host no others, and the spares of a region that has no seat left.
/// It calls `close` once it knows that the file will be valid. Returns the new file.
pub fn remove_shards(
    path: &Path,
    old: &Config,
    shards: &[ShardId],
    close: impl FnOnce() -> Result<()>,
) -> Result<Config> {
    let mut draft = Draft::open(path, old, "")?;
    for shard in old.shard_ids().filter(|shard| shards.contains(shard)) {
        for &node in old.hosts(shard) {
            let hosted = draft.shards_of(node)?;
            hosted.retain(|it| it.as_integer() != Some(shard.0 as i64));
            hosted.fmt();
        }
        list(draft.file["removed_shards"].or_insert(value(Array::new())))?.push(shard.0 as i64);
    }
    let stays = |it: &&cluster::Node| it.shards.iter().any(|shard| !shards.contains(shard));
    let regions = Vec::from_iter(old.nodes.iter().filter(stays).map(|it| &it.region));
    let mut kept = old.spares.iter().map(|it| regions.contains(&&it.region));
    match draft.file.as_table_mut().get_mut("spare") {
        Some(Item::ArrayOfTables(spares)) => spares.retain(|_| kept.next().unwrap_or(true)),
        Some(spares) => list(spares)?.retain(|_| kept.next().unwrap_or(true)),
        None => {}
    }
    let dial = draft.file.as_table_mut().get_mut("dial").and_then(Item::as_table_like_mut);
    for routes in
        dial.into_iter().flat_map(|it| it.iter_mut()).filter_map(|it| it.1.as_table_like_mut())
    {
        let dropped = old.spares.iter().filter(|it| !regions.contains(&&it.region));
        dropped.for_each(|spare| _ = routes.remove(&spare.name));
    }
    draft.check()?;
    close()?;
    draft.save()
}

struct Draft<'a> {
    path: &'a Path,
    old: &'a Config,
    as_read: String,
    file: DocumentMut,
}

impl<'a> Draft<'a> {
    fn open(path: &'a Path, old: &'a Config, new_tables: &str) -> Result<Draft<'a>> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        let file = (text.clone() + new_tables).parse();
        let mut file: DocumentMut = file.context("write each node as a [[node]] table")?;
        file["revision"] = value(i64::from(old.revision) + 1);
        file["edition"].or_insert(value(old.edition_of_copies()));
        file["founding_shards"].or_insert(value(old.founding_shards() as i64));
        Ok(Draft { path, old, as_read: text, file })
    }

    fn shards_of(&mut self, node: NodeId) -> Result<&mut Array> {
        let shards = self.file["node"].get_mut(node.0).and_then(|it| it.get_mut("shards"));
        list(shards.context("the file has changed meanwhile")?)
    }

    fn check(&self) -> Result<Config> {
        let new = Config::parse(&self.file.to_string());
        let new = new.context("these arguments make no valid cluster")?;
        new.check_follows(self.old).map_err(anyhow::Error::msg)?;
        Ok(new)
    }

    fn save(self) -> Result<Config> {
        ensure!(
            Config::read(self.path)? == self.as_read,
            "the file has changed meanwhile; run this again"
        );
        super::edit::replace_file(self.path, &self.file.to_string())?;
        Ok(Config::load(self.path)?)
    }
}

fn list(item: &mut Item) -> Result<&mut Array> {
    item.as_array_mut().context("the file has changed meanwhile")
}
