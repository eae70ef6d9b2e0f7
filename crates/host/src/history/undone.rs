//! The times during which a shard ran on a restore that has since been undone.
//!
//! What it removed then is in no log that it has now, so its records go on as if it had only been down. An empty file
//! named `undone-AFTER-THROUGH` makes that time a gap. The undo writes it as `undone-AFTER`, since the end is known
//! only when the replica has caught up again.

use std::io;
use std::sync::Arc;

use order::Time;
use store::Disk;

use super::Span;

const PREFIX: &str = "undone-";
const OPEN: u64 = u64::MAX;

pub(super) struct Undone(Vec<Span>);

impl Undone {
    pub fn read(disk: &Arc<dyn Disk>) -> io::Result<Undone> {
        let parse = |name: String| {
            let times = name.strip_prefix(PREFIX)?;
            let (after, through) = match times.split_once('-') {
                Some((after, through)) => (after, through.parse().ok()?),
                None => (times, OPEN),
            };
            Some(Span { after: after.parse().ok()?, through })
        };
        Ok(Undone(disk.list()?.into_iter().filter_map(parse).collect()))
    }

    pub fn begin(disk: &Arc<dyn Disk>, after: Time) -> io::Result<()> {
        disk.create(&format!("{PREFIX}{}", after.nanos()))?.sync()?;
        disk.sync_folder()
    }

    /// If this is lost in a crash, the span only ends later.
    pub fn end(&mut self, disk: &Arc<dyn Disk>, now: Time) -> io::Result<()> {
        for span in self.0.iter_mut().filter(|it| it.through == OPEN) {
            span.through = now.nanos();
            let name = format!("{PREFIX}{}", span.after);
            disk.rename(&name, &format!("{name}-{}", span.through))?;
            disk.sync_folder()?;
        }
        Ok(())
    }

    /// Their parts within a span.
    pub fn within(&self, span: Span) -> impl Iterator<Item = Span> {
        self.0.iter().map(move |it| it.intersection(span)).filter(|it| !it.is_empty())
    }
}
