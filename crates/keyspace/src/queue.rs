//! A list that has been looked up once for many pushes and pops of single items.

use cluster::Database;
use timestamp::Time;

use crate::access::{Reader, Writer};
use crate::collections::End;
use crate::history::Recorder;
use crate::value::{ListMut, Name};
use crate::{Context, Keyspace, Meter, Origin};

/// Its user pays for each item, and gives each popped one a receipt.
pub struct Queue<'a> {
    key: &'a [u8],
    list: ListMut<'a>,
    history: &'a mut Recorder,
}

impl Keyspace {
    /// A list's items from one end, for as long as the meter allows.
    pub fn list_items<'a>(
        &'a self,
        (database, key): (Database, &[u8]),
        end: End,
        time: Time,
        meter: &'a Meter,
    ) -> impl Iterator<Item = Name<'a>> + use<'a> {
        let entry = Reader::new(self, database, time.nanos(), 0, meter).get(key).ok().flatten();
        entry.and_then(|it| it.list().ok()).into_iter().flat_map(move |it| it.scan(end, meter))
    }

    /// Calls `change` if the key holds a list. The context must have no undo log.
    #[inline]
    pub fn edit_queue(
        &mut self,
        key: &[u8],
        time: Time,
        context: &mut Context,
        change: impl FnOnce(Queue),
    ) {
        let mut db = Writer::new(self, time.nanos(), context);
        let Ok(place) = db.place(key) else { return };
        _ = db.take_from(place, |entry, history| {
            entry.list_mut().map(|list| change(Queue { key, list, history }))
        });
    }
}

impl Queue<'_> {
    #[inline]
    pub fn length(&self) -> usize {
        self.list.len()
    }

    #[inline]
    pub fn push(&mut self, end: End, item: &[u8]) {
        self.list.push(end, item);
    }

    /// Lends the item to `take` where it lies. Absent if the list is empty.
    #[inline]
    pub fn pop<R>(&mut self, end: End, take: impl FnOnce(&[u8]) -> R) -> Option<R> {
        self.history.begin_command(if end == End::Left { "lpop" } else { "rpop" });
        self.list.pop_with(end, |item| {
            self.history.note(self.key, Origin::of_end(end), item);
            take(item)
        })
    }
}
