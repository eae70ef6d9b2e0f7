//! The files of one folder: the replica's own records, and the *legacies* of shards that have been removed.
//!
//! An empty file named `legacy-SHARD-END` says that the folder keeps that shard's records, of which none is later
//! than that time. What its segments lack is a gap like any other, so copying a legacy is filling its gaps.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyspace::history::Series;
use order::Time;
use store::Disk;
use store::history::Segments;

use super::query::Legacy;

/// Each series gets one in so many of the bytes.
const SHARES: [u64; 3] = [2, 4, 4];

/// The number of the shard whose legacy is meant, or `None` for the replica's own records.
pub(super) type Source = Option<u32>;

/// One shard's records.
pub(super) struct Records {
    pub series: Vec<Segments>,
    /// Each record up to this time is in the files or in a gap.
    pub through: Time,
}

impl Records {
    fn new(
        source: Source,
        through: Time,
        open: impl Fn(&str) -> io::Result<Segments>,
    ) -> io::Result<Records> {
        let prefix = source.map(|shard| format!("shard{shard}.")).unwrap_or_default();
        let series = Series::ALL.iter().map(|it| open(&format!("{prefix}{}", it.name())));
        Ok(Records { series: series.collect::<io::Result<_>>()?, through })
    }

    fn open(disk: &Arc<dyn Disk>, source: Source, through: Time) -> io::Result<Records> {
        Records::new(source, through, |name| Segments::open(disk.clone(), name, through.nanos()))
    }

    fn bytes(&self) -> u64 {
        self.series.iter().map(Segments::bytes).sum()
    }

    fn set_limit(&mut self, bytes: u64) -> io::Result<()> {
        self.series.iter_mut().zip(SHARES).try_for_each(|(it, share)| it.set_limit(bytes / share))
    }
}

pub(super) struct Files(BTreeMap<Source, Records>);

impl Files {
    /// Forgets the replica's own records beyond `through`.
    pub fn open(disk: &Arc<dyn Disk>, through: Time) -> io::Result<Files> {
        let open = |(source, through)| Ok((source, Records::open(disk, source, through)?));
        sources(disk, through)?.map(open).collect::<io::Result<_>>().map(Files)
    }

    /// Changes nothing on the disk.
    pub fn inspect(disk: &Arc<dyn Disk>) -> io::Result<Files> {
        let segments = |name: &str| Segments::inspect(disk.clone(), name);
        let open = |(source, through)| Ok((source, Records::new(source, through, segments)?));
        let mut files = Files(sources(disk, Time::ZERO)?.map(open).collect::<io::Result<_>>()?);
        let last_legacy = files.legacies().map(|it| it.end.nanos()).max();
        let own = files.own();
        let through = own.series.iter().filter_map(Segments::end).max().max(last_legacy);
        let through = through.ok_or_else(|| io::Error::other("it has no file of one"))?;
        own.series.iter_mut().for_each(|it| it.assume_whole_through(through));
        own.through = Time::from_nanos(through);
        Ok(files)
    }

    /// Begins to keep a legacy, unless it does already.
    pub fn adopt(&mut self, disk: &Arc<dyn Disk>, Legacy { shard, end }: Legacy) -> io::Result<()> {
        if self.of(Some(shard)).is_none() {
            disk.create(&format!("legacy-{shard}-{}", end.nanos()))?.sync()?;
            disk.sync_folder()?;
            self.0.insert(Some(shard), Records::open(disk, Some(shard), end)?);
        }
        Ok(())
    }

    pub fn own(&mut self) -> &mut Records {
        self.of(None).expect("every folder has them")
    }

    pub fn of(&mut self, source: Source) -> Option<&mut Records> {
        self.0.get_mut(&source)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Source, &Records)> {
        self.0.iter().map(|(&source, records)| (source, records))
    }

    pub fn legacies(&self) -> impl Iterator<Item = Legacy> {
        self.iter().filter_map(|(source, it)| Some(Legacy { shard: source?, end: it.through }))
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().map(Records::bytes).sum()
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.0.values_mut().flat_map(|it| &mut it.series).try_for_each(Segments::sync)
    }

    /// The replica's own records may take `size`, and so may all legacies together. All must fit `room`.
    pub fn set_limit(&mut self, size: u64, room: u64) -> io::Result<()> {
        let (count, mut left) = (self.0.len() as u64 - 1, room);
        for legacy in self.0.values_mut().skip(1) {
            legacy.set_limit(size.min(room / 2) / count)?;
            left -= legacy.bytes();
        }
        self.own().set_limit(size.min(left))
    }
}

/// What the folder keeps, each with its end.
fn sources(disk: &Arc<dyn Disk>, own: Time) -> io::Result<impl Iterator<Item = (Source, Time)>> {
    let legacy = |name: String| {
        let (shard, end) = name.strip_prefix("legacy-")?.split_once('-')?;
        Some((Some(shard.parse().ok()?), Time::from_nanos(end.parse().ok()?)))
    };
    Ok(disk.list()?.into_iter().filter_map(legacy).chain([(None, own)]))
}
