//! Requeues or drops many entries of one list. Each is settled once, however often this runs.

use std::collections::HashSet;

use anyhow::{Result, bail};
use bytes::Bytes;
use client::Client;
use resp::Reply;
use serde_json::Value;

use super::Entry;

/// So many writes are sent together.
const PIPELINE: usize = 1000;

pub const NEWER_VALUE: &str = "a newer value has its place";

#[derive(Clone, Copy, PartialEq)]
pub enum Verb {
    Requeue,
    Drop,
}

impl Verb {
    pub fn done(self) -> &'static str {
        if self == Verb::Requeue { "requeued" } else { "dropped" }
    }
}

#[derive(Clone)]
pub enum Outcome {
    Listed,
    Settled(Verb),
    /// It has been settled or confirmed since it was read.
    Gone,
    Failed(String),
}

impl Outcome {
    pub fn failure(&self) -> Option<&str> {
        if let Outcome::Failed(why) = self { Some(why) } else { None }
    }

    pub fn remark(&self) -> String {
        match self {
            Outcome::Listed | Outcome::Settled(_) => String::new(),
            Outcome::Gone => "  (gone meanwhile)".into(),
            Outcome::Failed(why) => format!("  (failed: {why})"),
        }
    }

    pub fn add_to(&self, mut object: Value) -> Value {
        match self {
            Outcome::Listed => {}
            Outcome::Settled(verb) => object["outcome"] = verb.done().into(),
            Outcome::Gone => object["outcome"] = "gone".into(),
            Outcome::Failed(why) => {
                (object["outcome"], object["error"]) = ("failed".into(), why.clone().into())
            }
        }
        object
    }
}

/// Returns an outcome for each entry. The last to have left goes back first, so that they are in their old order.
///
/// Nothing is written behind a write that has failed. So however this ends, the entries that are left are the oldest,
/// and the next run puts them in front.
pub fn settle(
    client: &mut Client,
    key: &[u8],
    entries: &[Entry],
    verb: Verb,
) -> Result<Vec<Outcome>> {
    let mut order = Vec::from_iter(0..entries.len());
    order.sort_by_key(|&it| {
        std::cmp::Reverse((&entries[it].order, entries[it].popped_ms, entries[it].id))
    });
    let mut outcomes = vec![Outcome::Failed("a later job has failed".into()); entries.len()];
    if verb == Verb::Requeue {
        let places = Vec::from_iter(order.iter().map(|&it| entries[it].place()));
        let mut are_taken = are_taken(client, key, &places)?.into_iter();
        for index in order.extract_if(.., |_| are_taken.next() == Some(true)) {
            outcomes[index] = Outcome::Failed(NEWER_VALUE.into());
        }
    }
    let (mut rest, mut end) = (&order[..], "BACK");
    while !rest.is_empty() {
        let some = &rest[..rest.len().min(PIPELINE)];
        client.call_ok(&["WB.WRITES", "STRICT"])?;
        for id in some.iter().map(|&it| entries[it].id.to_string()) {
            match verb {
                Verb::Requeue => client.queue(&[b"WB.REQUEUE", key, id.as_bytes(), end.as_bytes()]),
                Verb::Drop => client.queue(&[b"WB.DROP", key, id.as_bytes()]),
            }
        }
        client.flush()?;
        for &index in some {
            outcomes[index] = match client.receive()? {
                Reply::Integer(0) => Outcome::Gone,
                Reply::Error(why) => Outcome::Failed(why.into()),
                _ => Outcome::Settled(verb),
            };
        }
        match some.iter().find_map(|&it| outcomes[it].failure()) {
            // Until its upgrade is finished, a shard knows the end of no pop.
            Some("ERR syntax error") if end == "BACK" => end = "LEFT",
            Some(_) => break,
            None => rest = &rest[some.len()..],
        }
    }
    Ok(outcomes)
}

/// Where in its key an item goes back to.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Place {
    /// A list or a set has room for any item.
    Free,
    WholeKey,
    Field(Bytes),
}

/// For each item, whether a newer value or an item before it has its place.
///
/// A shard refuses such a write itself once its upgrade is finished. Before that it would give the item up.
pub fn are_taken(client: &mut Client, key: &[u8], places: &[Place]) -> Result<Vec<bool>> {
    let (mut verdicts, mut claimed) = (Vec::new(), HashSet::new());
    for some in places.chunks(PIPELINE) {
        for place in some {
            match place {
                Place::Free => {}
                Place::WholeKey => client.queue(&[b"EXISTS", key]),
                Place::Field(name) => client.queue(&[b"HEXISTS", key, name]),
            }
        }
        for place in some {
            verdicts.push(match (*place != Place::Free).then(|| client.receive()).transpose()? {
                None => false,
                Some(Reply::Error(why)) if !why.starts_with("WRONGTYPE") => bail!("{why}"),
                Some(found) => found != Reply::Integer(0) || !claimed.insert(place),
            });
        }
    }
    Ok(verdicts)
}
