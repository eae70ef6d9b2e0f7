//! Stream commands. There are no consumer groups.

mod follow;
mod ids;
mod info;
mod ranges;
mod trimming;
mod writes;

pub use follow::{Resumption, first_key_at, resumption, timeout, xread};
pub use info::xinfo;
pub use ranges::{xlen, xrange, xrevrange};
pub use writes::{xadd, xdel, xsetid, xtrim};

use crate::access::Reader;
use crate::value::{Entry, Record, Stream, StreamId};
use resp::Reply;

fn read<'a>(db: &mut Reader<'a>, key: &[u8]) -> Result<Option<&'a Stream>, Reply> {
    db.get(key)?.map(Entry::stream).transpose()
}

fn id_reply(id: StreamId) -> Reply {
    Reply::Bulk(id.to_string().into())
}

fn record_reply(record: Record) -> Reply {
    let strings = record.strings().map(Reply::bulk).collect();
    Reply::Array(vec![id_reply(record.id()), Reply::Array(strings)])
}

fn records_reply<'a>(records: impl Iterator<Item = Record<'a>>, count: usize) -> Reply {
    Reply::Array(records.take(count).map(record_reply).collect())
}
