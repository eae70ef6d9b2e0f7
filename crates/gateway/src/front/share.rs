//! Confines a command that names no key to one node's share of the slots.
//!
//! A cluster client sends such a command to every master in its list, which may be old. `SCAN` and `KEYS` may
//! repeat a key, so they cover every slot for which any list may rely on this node. `DBSIZE` must count no key twice,
//! and `FLUSHALL` must spare the other masters, so they cover the shards whose home this is. The rest cover those that are
//! advertised here now.

use std::collections::BTreeSet;

use bytes::Bytes;
use cluster::{ShardId, SlotSet, slot_of};
use keyspace::Scope;
use resp::Reply;

use crate::node::topology::Topology;
use crate::pipeline::plan::{DataCommand, Planned, Planner, Share, Work};
use crate::pipeline::scan;
use crate::words::is;

/// Whether the command is wrong over a list of masters that lacks one.
pub fn needs_whole_list(command: &DataCommand) -> bool {
    ["dbsize", "flushall", "flushdb"].iter().any(|it| is(&command.args()[0], it))
}

/// An `Err` is the whole reply, and need not be an error.
pub fn plan(
    planner: &Planner,
    topology: &Topology,
    bypassed: &BTreeSet<ShardId>,
    command: DataCommand,
) -> Result<Planned, Reply> {
    let listed = || {
        let covered = topology.covered_slots(bypassed);
        match slot_of_pattern(command.args()) {
            // A marker may have had any slot. Only a client that looks for one tag relies on it alone.
            slot if topology.is_marker(topology.me) => {
                slot.into_iter().map(|slot| slot..slot + 1).collect()
            }
            Some(slot) => covered.intersection(&SlotSet::from(slot..slot + 1)),
            None => covered,
        }
    };
    match command.scope() {
        Scope::Cursor => scan::plan(planner, &listed(), command.into_args()),
        Scope::AllShards(merge) => {
            let share = if is(&command.args()[0], "keys") {
                Share::OwnersOf(listed())
            } else if needs_whole_list(&command) {
                Share::Shards(topology.home_shards().collect())
            } else {
                // A shard that is divided among stand-ins counts where its first slot is.
                let (own, map) = (topology.own_slots(), planner.map);
                let is_own =
                    |&it: &ShardId| map.slots(it).first().is_some_and(|it| own.contains(it));
                Share::Shards(map.shards().filter(is_own).collect())
            };
            let mut plan = planner.everywhere(command, merge);
            if let Work::Everywhere { within, .. } = &mut plan.work {
                *within = Some(Box::new(share));
            }
            let is_empty = plan.work.shards(planner.map).next().is_none();
            if is_empty { Err(merge.merge(Vec::new(), 0)) } else { Ok(Planned::Other(plan)) }
        }
        _ => planner.command(command),
    }
}

/// The slot of every key that a `KEYS` or `SCAN` can find, if its pattern spells out a `{tag}`.
fn slot_of_pattern(args: &[Bytes]) -> Option<u16> {
    let pattern = match args {
        [name, pattern, ..] if is(name, "keys") => pattern,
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
