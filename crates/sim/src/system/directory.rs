//! The nodes' cluster addresses, and the replies that name them. Node 7's is `n7:6380`.

use std::ops::Range;

use cluster::Address;

use super::history::{Answer, Ask, Call};

pub const CLUSTER_SLOTS: &str = "CLUSTER SLOTS";

pub const PORT: u16 = 6380;

pub fn address(node: usize, port: u16) -> Address {
    format!("n{node}:{port}").try_into().expect("it has a host and a port")
}

/// The slots and nodes in the call's answer, if that is a well-formed one to `CLUSTER SLOTS`.
pub fn ranges_of(call: &Call) -> Option<Vec<(Range<u16>, usize)>> {
    let range = |entry: &Answer| {
        let [first, last, master] = entry.items() else { return None };
        let slots = first.number()? as u16..last.number()? as u16 + 1;
        Some((slots, node_named(&master.items().first()?.to_string())?))
    };
    let (_, answer) = call.success().filter(|_| asks_for_ranges(call))?;
    answer.items().iter().map(range).collect()
}

pub fn asks_for_ranges(call: &Call) -> bool {
    matches!(&call.ask, Ask::Setting(command) if command == CLUSTER_SLOTS)
}

fn node_named(host: &str) -> Option<usize> {
    host.strip_prefix('n')?.parse().ok()
}
