# 38. A replica that cannot apply fills its disk and memory

**Fixed.**

**How it showed.** A replica was restarted with two of its three links cut. It still got every envelope through the third. With 2 MiB of data, it took 581 MiB of disk and 1,268 MiB of memory in 90 s.

**Cause.** A full log forces a checkpoint, which copies the backlog into the manifest and so makes room again. The replica lacks no envelope, so it never fetches a peer's state.

**Fix.** A checkpoint carries a backlog of over a quarter of the log's limit only if the shard may be waiting for this replica: a majority is present, and no peer that is far ahead
still commits (`order/liveness/backlog.rs`). Otherwise the log stays full, and the replica copies the state of a peer that is ahead. If that fails, it logs no more, and nothing is dropped.
The same run now takes 28 MiB of disk and 83 MiB of memory.

Two siblings had no bound either. Each restart added the size of the log that it found to the log's limit, which now ends once a running peer is known to be ahead.
And while a majority's disks hung, the others went on logging writes, which [the fix of bug 48](48-hung-disks-drain-the-queue.md) ends.
An independent check cut the power of shards of two to four replicas in 24 ways during a bulk load, with 5 to 34 MB on each disk and a log limit of 1 MB. Each came back and lost nothing.

**Cost.** While the fault lasts, the replica copies a peer's changes each time its log fills. A replica that restarts with a log over its limit, as in a bulk load, copies a peer instead of replaying that log.
The backlog can still reach a second of the shard's writes, if that is more than a quarter of the limit.

**Test.** `a_replica_that_cannot_apply_keeps_a_bounded_backlog` and the two tests after it, in `crates/sim/tests/cluster/backlogs.rs`. Each ends by having the shard rely on that replica.
Default seeds draw the fault with the feature `backlogs`.
