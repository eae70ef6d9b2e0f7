# 38. A replica that cannot apply fills its disk and memory

**Open.** No fix has been attempted yet.

**How it showed.** A replica was restarted with two of its three links cut. It still got every envelope through the third. With 2 MiB of data, it took 581 MiB of disk and 1,268 MiB of memory in 90 s.

**Cause.** A full log forces a checkpoint, which copies the backlog into the manifest and so makes room again. The replica lacks no envelope, so it never fetches a peer's state.

**Fix.** Planned: fetch a peer's state if the log is full and mostly unapplied, and that peer is ahead.

**Test.** `known_bug_38_a_replica_that_cannot_apply_keeps_a_bounded_backlog`, in `crates/sim/tests/cluster/known_bugs.rs`, is expected to fail.
