//! How much memory the node's machine or cgroup allows it.

use std::sync::LazyLock;

use monitor::{memory_needed, words};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tracing::warn;

/// In bytes, as it was at the start. It is absent if the kernel does not say.
pub static MEMORY: LazyLock<Option<u64>> = LazyLock::new(|| {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let nothing = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, nothing);
    let cgroup = system.process(pid)?.cgroup_limits();
    Some(cgroup.map_or(system.total_memory(), |it| it.total_memory)).filter(|&it| it > 0)
});

/// The `limits.max_memory` for a node with one shard and this much memory, in whole MiB.
pub fn max_memory_for(memory: u64) -> u64 {
    (memory / memory_needed(1 << 20)) << 20
}

/// Warns if the kernel would kill the node before its replicas held this much data.
pub fn compare_with(max_data: u64) {
    let needed = memory_needed(max_data);
    if let Some(room) = MEMORY.filter(|&room| max_data > 0 && room < needed) {
        let (needed, room) = (words::bytes(needed), words::bytes(room));
        warn!("a node that reaches `limits.max_memory` needs {needed}, and this one has {room}");
    }
}
