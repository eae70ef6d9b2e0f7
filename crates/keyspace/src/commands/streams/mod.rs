//! Stream commands.

mod acks;
mod claims;
mod consume;
pub mod doubts;
mod follow;
mod group_info;
mod groups;
mod idempotence;
mod ids;
mod info;
pub mod leases;
mod page;
mod pending;
mod ranges;
mod trimming;
mod writes;

pub use acks::{xack, xackdel, xdelex};
pub use claims::{xautoclaim, xclaim, xnack};
pub use consume::{needs_of_consumer, xreadgroup};
pub use follow::{Bookmark, Form, Glimpse, Resumption, first_key_at, resumption, timeout, xread};
pub use groups::xgroup;
pub use idempotence::{Sender, xcfgset};
pub use info::xinfo;
pub use pending::xpending;
pub use ranges::{xlen, xrange, xrevrange};
pub use writes::{adds_without_trimming, xadd, xdel, xsetid, xtrim};

use crate::access::{Place, Reader, Writer};
use crate::meter::Meter;
use crate::value::{Entry, Record, Stream, StreamId};
use level::Level;
use page::Page;
use resp::Reply;

/// The level that brought groups, and with them the options and replies of Redis 8.8.
pub const GROUPS: Level = Level::SECOND;

fn has_groups(meter: &Meter) -> bool {
    meter.level().reaches(GROUPS)
}

fn current<'a>(db: &'a Writer, place: Place) -> Result<Option<&'a Stream>, Reply> {
    db.get(place).map(Entry::stream).transpose()
}

/// What the clock of a stream shows, or would if the stream were made now.
fn time_in(db: &Writer, stream: Option<&Stream>) -> u64 {
    stream.map_or(db.present().unix_millis(), |it| it.now(db.present()))
}

/// What ties a stream's clock to the shard's age from now on. Below level 3 nothing does.
fn new_tie(db: &Writer) -> Option<timestamp::Calendar> {
    db.meter().level().reaches(Level::THIRD).then(|| db.present().calendar)
}

/// Changes a stream that has been found. With `Err`, `change` must have changed nothing.
fn edit<R>(
    db: &mut Writer,
    place: Place,
    change: impl FnOnce(&mut Stream) -> Result<R, Reply>,
) -> Result<R, Reply> {
    let tie = new_tie(db);
    let edited = edit_plainly(db, place, |stream| {
        let before = stream.len();
        Ok((stream.change_tied(tie, change)?, stream.len() < before))
    });
    let (result, has_deleted) = edited?.expect("the caller has found it");
    if has_deleted {
        db.context.mention(crate::Kind::Stream, "xdel", place.key);
    }
    Ok(result)
}

/// As [`Writer::edit`], and charges for the stored names that `change` looks up.
fn edit_plainly<R>(
    db: &mut Writer,
    place: Place,
    change: impl FnOnce(&mut Stream) -> Result<R, Reply>,
) -> Result<Option<R>, Reply> {
    let mut searched = 0;
    let edited = db.edit(place, |entry| {
        let stream = entry.stream_mut()?;
        let before = stream.searched_bytes();
        let result = change(stream);
        searched = stream.searched_bytes() - before;
        result
    });
    // Each pending entry weighs its names, so the limit on memory bounds what one command has done by now.
    db.charge_request(searched * db.prices().stored_name_byte());
    edited
}

fn read<'a>(db: &mut Reader<'a>, key: &[u8]) -> Result<Option<&'a Stream>, Reply> {
    db.get(key)?.map(Entry::stream).transpose()
}

fn id_reply(id: StreamId) -> Reply {
    Reply::bulk(id.text())
}

/// An entry's id, and its fields and values.
fn entry_reply(record: Record) -> Vec<Reply> {
    vec![id_reply(record.id()), Reply::Array(record.strings().map(Reply::bulk).collect())]
}

fn record_reply(record: Record) -> Reply {
    Reply::Array(entry_reply(record))
}

fn map_reply(fields: impl IntoIterator<Item = (&'static str, Reply)>) -> Reply {
    Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
}

fn records_reply<'a>(records: impl Iterator<Item = Record<'a>>, count: usize) -> Reply {
    Reply::Array(records.take(count).map(record_reply).collect())
}
