//! Confines a command that names no key to one node's share of the shards.
//!
//! A cluster client sends `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` to every node, and adds up the answers.

use bytes::Bytes;
use cluster::{Database, SLOTS, ShardId, SlotMap, SlotSet, slot_of};
use keyspace::Merge;
use resp::{Protocol, Reply};
use wire::Op;

use crate::plan::{DataCommand, Finish, Plan, Planned, Planner, Redirection, Work};
use crate::words::is;

const SHARE_CHANGED: &str =
    "ERR this node's slots have changed since the scan began; start it again";

/// A cursor has a slot and a position in its low 46 bits. The next seven tell which share it was made
/// for, and it then still fits a JavaScript number.
const TAG_SHIFT: u32 = 46;
const SLOT_SHIFT: u32 = 32;

pub struct Share<'a> {
    pub map: &'a SlotMap,
    pub protocol: Protocol,
    /// The node's shards, in ascending order.
    pub shards: Vec<ShardId>,
}

impl Share<'_> {
    /// An `Err` is the whole reply, and need not be an error.
    pub fn everywhere(&self, command: DataCommand, merge: Merge) -> Result<Planned, Reply> {
        if self.shards.is_empty() {
            return Err(merge.merge(Vec::new(), 0));
        }
        let mut plan = Planner { map: self.map, database: Database::ZERO, protocol: self.protocol }
            .everywhere(command, merge);
        if let Work::Everywhere { skipped, .. } = &mut plan.work {
            *skipped = self.map.shards().filter(|it| !self.shards.contains(it)).collect();
        }
        Ok(Planned::Other(plan))
    }

    pub fn scan(&self, command: DataCommand) -> Result<Planned, Reply> {
        let mut args = command.into_args();
        let slot = keyspace::cursor_slot(&args)?;
        let cursor = parse_cursor(&args[1]).expect("it has a slot");
        if cursor != 0 && cursor >> TAG_SHIFT != self.tag() {
            return Err(Reply::error(SHARE_CHANGED));
        }
        let next = self.slots().range_from(slot).map(|range| range.start);
        let Some(first_slot) = next.filter(|&next| usize::from(next) < SLOTS) else {
            return Err(Reply::Array(vec![Reply::bulk("0"), Reply::Array(Vec::new())]));
        };
        if first_slot != slot {
            args[1] = (u64::from(first_slot) << SLOT_SHIFT).to_string().into();
        }
        let plan = Plan::read(first_slot, Op::Command(args).encode(self.protocol))
            .finishing(Finish::List { listing: None, cursor_tag: Some(self.tag()) });
        Ok(Planned::Other(Plan { redirection: Redirection::Barred, ..plan }))
    }

    fn slots(&self) -> SlotSet {
        self.shards.iter().flat_map(|&shard| self.map.slots(shard).ranges()).collect()
    }

    fn tag(&self) -> u64 {
        u64::from(wire::fingerprint(self.slots().to_string().as_bytes()) % 128)
    }
}

/// The slot of every key that a `KEYS` or `SCAN` can find, if its pattern spells out a `{tag}`.
pub fn slot_of_pattern(args: &[Bytes]) -> Option<u16> {
    let pattern = match args {
        [name, pattern] if is(name, "keys") => pattern,
        [name, _, options @ ..] if is(name, "scan") => {
            &options.chunks_exact(2).rfind(|option| is(&option[0], "match"))?[1]
        }
        _ => return None,
    };
    let literal = pattern.split(|byte| b"*?[\\".contains(byte)).next()?;
    let after_brace = literal.splitn(2, |&byte| byte == b'{').nth(1)?;
    let tag_length = after_brace.iter().position(|&byte| byte == b'}')?;
    (tag_length > 0).then(|| slot_of(literal))
}

/// Marks the cursor in a shard's reply to `SCAN`. Returns `None` if the reply needs no change.
pub fn tag_cursor(reply: &Bytes, tag: u64) -> Option<Reply> {
    let (Reply::Array(mut page), _) = Reply::decode(reply).ok()?? else { return None };
    let Reply::Bulk(text) = page.first_mut()? else { return None };
    let cursor = parse_cursor(text).filter(|&cursor| cursor != 0)?;
    *text = (cursor | tag << TAG_SHIFT).to_string().into();
    Some(Reply::Array(page))
}

fn parse_cursor(text: &[u8]) -> Option<u64> {
    str::from_utf8(text).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_has_a_slot_only_if_no_wildcard_comes_before_the_end_of_its_tag() {
        let slot = |command: &'static str| {
            slot_of_pattern(&Vec::from_iter(command.split(' ').map(Bytes::from)))
        };
        for command in ["KEYS {a}*", "KEYS x{a}?{b}", "SCAN 0 MATCH * COUNT 5 match {a}*"] {
            assert_eq!(slot(command), Some(slot_of(b"a")), "{command}");
        }
        for command in ["KEYS *{a}", "KEYS {a*}", "KEYS {}{a}", "KEYS {[a]}", "SCAN 0 TYPE {a}"] {
            assert_eq!(slot(command), None, "{command}");
        }
    }
}
