//! Redis's snapshot format, in version 10, which Redis 7.0 and later read.
//!
//! Each type is written in its plainest form, and Redis packs it as it loads it. Only a stream has
//! no plain form.

use std::collections::BTreeMap;
use std::io::{Result, Write};

use cluster::Database;
use crc::{Digest, Table};

use super::CHECKSUM;
use super::listpack::{Listpack, Trailers};
use super::read_stream::{SAME_FIELDS, WITH_COUNTS, WITH_HANDED_BACK};
use crate::value::Producers;
use crate::{ConsumerGroup, Contents, Elements, Listed, Record, Skew, StreamId, StreamMarks};

pub(super) const LIBRARY: u8 = 0xF5;
const EXPIRY: u8 = 0xFC;
const SELECT: u8 = 0xFE;
const END: u8 = 0xFF;

/// A stream's node is closed at the sizes at which Redis closes its own.
const NODE_ENTRIES: usize = 100;
const NODE_BYTES: usize = 4096;

const VERSION: u16 = 10;

/// One value, followed by the version and a checksum.
pub fn dump(contents: Contents) -> Vec<u8> {
    sealed(|rdb| rdb.value(None, contents))
}

/// See [`Listed::dump_without_entries`]. This has the form of Redis 8.8, and is meant only for Waybill's `RESTORE`.
pub fn dump_without_entries(stream: Contents, producers: &Producers) -> Vec<u8> {
    let Contents::Stream(_, _, groups, skew) = stream else { panic!("it is no stream") };
    sealed(|rdb| {
        let none = StreamMarks { last_id: StreamId::MIN, last_deleted: StreamId::MIN, added: 0 };
        rdb.bytes(&[WITH_HANDED_BACK])?;
        rdb.stream(&[], none)?;
        rdb.each(groups, |rdb, (name, group)| rdb.group(name, group, skew, true))?;
        rdb.producers(producers)
    })
}

/// What `FUNCTION DUMP` gives, for the texts of libraries of functions.
pub fn dump_libraries<'a>(mut sources: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    sealed(|rdb| sources.try_for_each(|source| rdb.add_library(source)))
}

fn sealed(write: impl FnOnce(&mut Rdb<Vec<u8>>) -> Result<()>) -> Vec<u8> {
    let mut rdb = Rdb::new(Vec::new(), Trailers::Padded);
    let written = write(&mut rdb).and_then(|()| rdb.bytes(&VERSION.to_le_bytes()));
    written.expect("a vector grows");
    rdb.output.extend_from_slice(&rdb.checksum.finalize().to_le_bytes());
    rdb.output
}

pub struct Rdb<W> {
    output: W,
    checksum: Digest<'static, u64, Table<16>>,
    database: Option<Database>,
    trailers: Trailers,
    depends_on_trailers: bool,
}

impl<W: Write> Rdb<W> {
    fn new(output: W, trailers: Trailers) -> Rdb<W> {
        let checksum = CHECKSUM.digest();
        Rdb { output, checksum, database: None, trailers, depends_on_trailers: false }
    }

    /// Whether it has a stream that only servers with its kind of trailers can read.
    pub fn depends_on_trailers(&self) -> bool {
        self.depends_on_trailers
    }

    pub fn begin(output: W, trailers: Trailers) -> Result<Rdb<W>> {
        let mut rdb = Rdb::new(output, trailers);
        rdb.bytes(format!("REDIS{VERSION:04}").as_bytes())?;
        Ok(rdb)
    }

    pub fn add(&mut self, database: Database, listed: Listed) -> Result<()> {
        if self.database.replace(database) != Some(database) {
            self.bytes(&[SELECT, database.number()])?;
        }
        if let Some(expiry) = listed.expiry {
            self.bytes(&[EXPIRY])?;
            self.bytes(&expiry.to_le_bytes())?;
        }
        self.value(Some(listed.key), listed.contents)
    }

    /// Adds a list that is in no keyspace.
    pub fn add_list(&mut self, key: &[u8], items: &[String]) -> Result<()> {
        if self.database.replace(Database::ZERO) != Some(Database::ZERO) {
            self.bytes(&[SELECT, 0])?;
        }
        let names = items.iter().map(|it| crate::Name::Plain(it.as_bytes()));
        self.value(Some(key), Contents::List((items.len(), Box::new(names))))
    }

    pub fn add_library(&mut self, source: &[u8]) -> Result<()> {
        self.bytes(&[LIBRARY])?;
        self.string(source)
    }

    fn value(&mut self, key: Option<&[u8]>, contents: Contents) -> Result<()> {
        self.bytes(&[match contents {
            Contents::String(_) => 0,
            Contents::List(_) => 1,
            Contents::Set(_) => 2,
            Contents::Hash(_) => 4,
            Contents::ExpiringHash(_) => 24,
            Contents::SortedSet(_) => 5,
            Contents::Stream(..) => WITH_COUNTS,
        }])?;
        key.into_iter().try_for_each(|key| self.string(key))?;
        match contents {
            Contents::String(string) => self.string(string),
            Contents::List(items) | Contents::Set(items) => {
                self.each(items, |rdb, item| rdb.string(&item))
            }
            Contents::Hash(fields) => self.each(fields, |rdb, (name, value)| {
                rdb.string(name)?;
                rdb.string(value)
            }),
            Contents::ExpiringHash((count, fields)) => {
                let fields = Vec::from_iter(fields);
                let first = fields.iter().filter_map(|it| it.2).min().unwrap_or(0);
                self.bytes(&first.to_le_bytes())?;
                self.each((count, Box::new(fields.into_iter())), |rdb, (name, value, expiry)| {
                    rdb.number(expiry.map_or(0, |it| it - first + 1))?;
                    rdb.string(name)?;
                    rdb.string(value)
                })
            }
            Contents::SortedSet(members) => self.each(members, |rdb, (name, score)| {
                rdb.string(&name)?;
                rdb.bytes(&score.to_le_bytes())
            }),
            Contents::Stream((_, records), marks, groups, skew) => {
                self.stream(&Vec::from_iter(records), marks)?;
                self.each(groups, |rdb, (name, group)| rdb.group(name, group, skew, false))
            }
        }
    }

    pub fn finish(mut self) -> Result<()> {
        self.bytes(&[END])?;
        self.output.write_all(&self.checksum.finalize().to_le_bytes())?;
        self.output.flush()
    }

    fn each<T>(
        &mut self,
        (count, mut elements): Elements<T>,
        write: impl Fn(&mut Self, T) -> Result<()>,
    ) -> Result<()> {
        self.number(count as u64)?;
        elements.try_for_each(|element| write(self, element))
    }

    fn stream(&mut self, records: &[Record], marks: StreamMarks) -> Result<()> {
        let (mut entries, mut bytes) = (0, 0);
        let nodes = Vec::from_iter(records.split_inclusive(|record| {
            entries += 1;
            bytes += record.strings().map(<[u8]>::len).sum::<usize>();
            let is_full = entries == NODE_ENTRIES || bytes >= NODE_BYTES;
            if is_full {
                (entries, bytes) = (0, 0);
            }
            is_full
        }));
        self.number(nodes.len() as u64)?;
        for node in nodes {
            let first = node[0].id();
            self.string([first.millis(), first.sequence()].map(u64::to_be_bytes).as_flattened())?;
            let pack = stream_node(node, self.trailers);
            self.depends_on_trailers |= pack.depends_on_trailers;
            self.string(&pack.finish())?;
        }
        self.number(records.len() as u64)?;
        let first_id = records.first().map_or(StreamId::MIN, |record| record.id());
        for id in [marks.last_id, first_id, marks.last_deleted] {
            self.number(id.millis())?;
            self.number(id.sequence())?;
        }
        self.number(marks.added)
    }

    fn group(
        &mut self,
        name: &[u8],
        group: &ConsumerGroup,
        skew: Skew,
        is_for_8_8: bool,
    ) -> Result<()> {
        self.string(name)?;
        let (last_id, read) = (group.cursor.last_id, group.cursor.entries_read.unwrap_or(u64::MAX));
        for number in [last_id.millis(), last_id.sequence(), read, group.pending_count() as u64] {
            self.number(number)?;
        }
        let mut consumers = BTreeMap::from_iter(group.consumers().map(|(name, it)| {
            (name, (skew.date(it.times.seen), it.times.active.map(|it| skew.date(it)), vec![]))
        }));
        let mut handed_back = Vec::new();
        let mut entries = Vec::from_iter(group.pending_from(StreamId::MIN));
        if is_for_8_8 {
            // Waybill lines up those of one millisecond as they are listed.
            let places = BTreeMap::from_iter(group.line().map(|it| it.1).zip(0..));
            entries.sort_by_key(|it| places.get(&it.0));
        }
        for (id, pending) in entries {
            self.bytes(&id.to_bytes())?;
            self.bytes(&skew.date(pending.since).to_le_bytes())?;
            self.number(pending.deliveries)?;
            match pending.owner.as_deref() {
                None if is_for_8_8 => handed_back.push(id),
                // In the older form every pending entry has a consumer, so those that were handed back get a nameless one.
                owner => consumers.entry(owner.unwrap_or_default()).or_default().2.push(id),
            }
        }
        self.number(consumers.len() as u64)?;
        for (name, (seen, active, ids)) in consumers {
            self.string(name)?;
            self.bytes(&seen.to_le_bytes())?;
            if is_for_8_8 {
                self.bytes(&active.unwrap_or(u64::MAX).to_le_bytes())?;
            }
            self.ids(&ids)?;
        }
        if is_for_8_8 { self.ids(&handed_back) } else { Ok(()) }
    }

    fn ids(&mut self, ids: &[StreamId]) -> Result<()> {
        self.number(ids.len() as u64)?;
        ids.iter().try_for_each(|id| self.bytes(&id.to_bytes()))
    }

    fn producers(&mut self, producers: &Producers) -> Result<()> {
        let settings = producers.settings;
        settings.limits().into_iter().try_for_each(|it| self.number(it))?;
        let mut messages = BTreeMap::<_, Vec<_>>::new();
        for (producer, message, id) in producers.messages() {
            messages.entry(producer).or_default().push((message, id));
        }
        self.number(messages.len() as u64)?;
        for (producer, messages) in messages {
            self.string(producer)?;
            self.number(messages.len() as u64)?;
            for (message, id) in messages {
                self.string(message)?;
                self.number(id.millis())?;
                self.number(id.sequence())?;
            }
        }
        [settings.added, settings.duplicates].into_iter().try_for_each(|it| self.number(it))
    }

    fn string(&mut self, string: &[u8]) -> Result<()> {
        self.number(string.len() as u64)?;
        self.bytes(string)
    }

    /// The first two bits say how wide the number is.
    fn number(&mut self, number: u64) -> Result<()> {
        if number < 1 << 6 {
            self.bytes(&[number as u8])
        } else if number < 1 << 14 {
            self.bytes(&(number as u16 | 0x4000).to_be_bytes())
        } else if let Ok(number) = u32::try_from(number) {
            self.bytes(&[0x80])?;
            self.bytes(&number.to_be_bytes())
        } else {
            self.bytes(&[0x81])?;
            self.bytes(&number.to_be_bytes())
        }
    }

    fn bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.checksum.update(bytes);
        self.output.write_all(bytes)
    }
}

/// A node begins with the first entry's field names. An entry that has the same ones omits them.
fn stream_node(records: &[Record], trailers: Trailers) -> Listpack {
    let (first, mut pack) = (records[0].id(), Listpack::new(trailers));
    let names = Vec::from_iter(records[0].strings().step_by(2));
    // The live entries, and the deleted ones.
    [records.len() as i64, 0, names.len() as i64].into_iter().for_each(|it| pack.integer(it));
    names.iter().for_each(|name| pack.string(name));
    pack.integer(0);
    for record in records {
        let is_alike = record.strings().step_by(2).eq(names.iter().copied());
        let before = pack.len();
        pack.integer(if is_alike { SAME_FIELDS } else { 0 });
        pack.integer(record.id().millis().wrapping_sub(first.millis()) as i64);
        pack.integer(record.id().sequence().wrapping_sub(first.sequence()) as i64);
        if is_alike {
            record.strings().skip(1).step_by(2).for_each(|value| pack.string(value));
        } else {
            pack.integer(record.strings().count() as i64 / 2);
            record.strings().for_each(|string| pack.string(string));
        }
        // Lets Redis walk backward.
        pack.integer((pack.len() - before) as i64);
    }
    pack
}
