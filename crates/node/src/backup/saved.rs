//! A cluster's state at one time, in a backup's folder or in an archive.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use bucket::Access;
use cluster::{ShardId, SlotSet};
use order::{Calendar, Time};
use replica::{Layout, Snapshot, State, Tables};

use super::archived::{Archive, Archived, in_words};
use super::folder::{Header, read_headers, read_shard};

pub enum Source {
    /// One that `backup` wrote, or that holds the files of one or more runs of `recover`.
    Folder(PathBuf),
    /// `cluster` is the one that is meant, should several share the store.
    Archive { access: Access, date: Time, cluster: Option<String> },
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Source::Folder(path) => path.display().fmt(formatter),
            Source::Archive { access, .. } => access.url.fmt(formatter),
        }
    }
}

pub struct Saved {
    shards: Shards,
    pub layout: Layout,
    /// The latest of its shards' times.
    pub time: Time,
    pub date: Time,
    pub calendar: Calendar,
}

enum Shards {
    InFolder(PathBuf, BTreeMap<ShardId, Header>),
    Archived(Archived),
}

impl Saved {
    pub fn open(source: &Source) -> Result<Saved> {
        let (access, date, cluster) = match source {
            Source::Folder(folder) => return Saved::open_folder(folder),
            Source::Archive { access, date, cluster } => (access, *date, cluster.as_deref()),
        };
        let archived = Archive::open(access)?.at(date, cluster)?;
        let claims = archived.claims().with_context(|| format!("cannot restore from {source}"))?;
        let (time, calendar) = (archived.point.time, archived.point.calendar);
        Ok(Saved {
            shards: Shards::Archived(archived),
            layout: Layout::new(claims),
            time,
            date,
            calendar,
        })
    }

    fn open_folder(folder: &Path) -> Result<Saved> {
        let headers = read_headers(folder)
            .with_context(|| format!("cannot read a backup in {}", folder.display()))?;
        let claims = headers.iter().map(|(&shard, header)| (shard, header.claims.clone()));
        let last = headers.values().max_by_key(|header| header.time).expect("there is a header");
        let (time, calendar) = (last.time, last.calendar);
        Ok(Saved {
            layout: Layout::new(claims.collect()),
            shards: Shards::InFolder(folder.into(), headers),
            time,
            date: calendar.date(time),
            calendar,
        })
    }

    /// One saved shard's tables, and at least the contents of `slots`.
    pub fn read(&self, shard: ShardId, slots: &SlotSet) -> Result<Snapshot> {
        match &self.shards {
            Shards::InFolder(folder, headers) => read_shard(folder, &headers[&shard], slots),
            Shards::Archived(archived) => archived.read(shard),
        }
    }

    /// Whether every node, with this release or with 0.2.0, reads these same keys for this time and these tables.
    pub fn is_unambiguous(&self, shard: &Snapshot) -> bool {
        match &self.shards {
            // The files of several runs of `recover` can be mixed in many ways.
            Shards::InFolder(_, headers) => headers.values().all(|it| it.time == self.time),
            // Release 0.2.0 settles lives by envelopes from after the date.
            Shards::Archived(_) => {
                let Snapshot { keyspace, tables, .. } = shard.clone();
                !State::new(tables.moves.owned().clone(), keyspace, tables).has_lives()
            }
        }
    }

    /// Gives the held keys of `slots` what requests across shards had made of them, which is still with the shards that
    /// decided those. `sources` has the slots of each saved shard, and `deciders` keeps the tables that this reads.
    pub fn complete_holds(
        &self,
        snapshot: &mut Snapshot,
        slots: &SlotSet,
        sources: &BTreeMap<ShardId, SlotSet>,
        deciders: &mut BTreeMap<ShardId, Tables>,
    ) -> Result<()> {
        let mut holds = snapshot.tables.holds.clone();
        holds.keep_only(slots);
        let anchors = holds.anchors();
        for (&other, _) in sources.iter().filter(|(_, slots)| !slots.is_disjoint(&anchors)) {
            if let Entry::Vacant(entry) = deciders.entry(other) {
                entry.insert(self.read(other, SlotSet::EMPTY)?.tables);
            }
        }
        let known = Vec::from_iter(deciders.iter().map(|(shard, it)| (&sources[shard], &it.holds)));
        holds.complete(&mut snapshot.keyspace, &known);
        snapshot.tables.complete_intents(&mut snapshot.keyspace, slots, &known);
        Ok(())
    }

    /// The cluster whose archive this is, unless the cluster file or the address has named that.
    pub fn other_cluster(&self) -> Option<&str> {
        let Shards::Archived(archived) = &self.shards else { return None };
        archived.other_cluster.as_deref()
    }

    /// Describes the restore that the cluster had been through by this date, if its archive reaches back beyond that.
    pub fn earlier_restore(&self) -> Option<String> {
        let Shards::Archived(archived) = &self.shards else { return None };
        archived.earlier_restore.clone()
    }

    /// A cluster that has data takes another's archive only from an address that names it.
    pub fn check_cluster(&self, source: &Source) -> Result<()> {
        let Some(other) = self.other_cluster() else { return Ok(()) };
        bail!(
            "{source} has no archive of this cluster, but only of {other}. If you mean to take that \
             cluster's keys, use --from {}/{other}",
            source.to_string().trim_end_matches('/')
        )
    }

    /// Fails if this is a date that only some shards have archived.
    pub fn check_covered(&self) -> Result<()> {
        let Shards::Archived(Archived { alternatives, .. }) = &self.shards else { return Ok(()) };
        self.layout.check_whole().map_err(|why| {
            anyhow!(
                "the archive covers {} only in part: {why}. {alternatives}",
                in_words(self.date)
            )
        })
    }
}
