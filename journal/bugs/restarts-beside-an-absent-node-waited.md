# Restarted processes beside an absent node waited for an operator

**The problem.** One region was cut off, and two processes of a shard crashed and started again. Three replicas ran, and took no write in 45 s.
Since [old disks](../old-disks.md), a start counted only peers that had started, and nothing could show that a restarted peer's disk was current.

**The fix** is [a note of the last sync](../sync-note.md) in shared memory.

**Tests.** `crates/sim/tests/intact_disks.rs`, and `processes_that_restart_beside_an_absent_region_need_no_operator` on real processes.
