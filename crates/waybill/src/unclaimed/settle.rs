//! Requeues or drops many entries of one list. Each is settled once, however often this runs.

use anyhow::Result;
use client::Client;
use resp::Reply;
use serde_json::Value;

use super::Entry;

/// So many writes are sent together.
const PIPELINE: usize = 1000;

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
    let mut outcomes = vec![Outcome::Listed; entries.len()];
    let (mut rest, mut end) = (&order[..], "BACK");
    while !rest.is_empty() {
        let some = &rest[..rest.len().min(PIPELINE)];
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
        // Until its upgrade is finished, a shard knows the end of no pop.
        let lacks_back = |&it: &usize| matches!(&outcomes[it], Outcome::Failed(why) if why == "ERR syntax error");
        match end == "BACK" && some.iter().any(lacks_back) {
            true => end = "LEFT",
            false => rest = &rest[some.len()..],
        }
    }
    Ok(outcomes)
}
