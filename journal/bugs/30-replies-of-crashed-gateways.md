# 30. The replies of crashed gateways piled up in every replica

**Fixed.**

**How it showed.** A node was killed 16 times while large replies were on their way to it. A replica on another node, with 1 MiB of data, grew by over 500 MiB in memory and on disk.

**Cause.** Each start of a gateway is a new session. The old one kept its uncollected replies for two hours, and each session may hold 16 MiB and one more reply, whatever the others hold.

**Fix.** A shard ends a session that has uncollected replies once it has been silent for 5 s and its node has been heard in another session since. Its receipts have gone to the
ledger by then, and its counters stay, so no batch runs twice. A shard thus keeps the replies of one session for each node, and of those that spoke in the last 5 s.
We tried asking that the other session be heard 5 s later than this one. That left the whole pile after a quick run of crashes.

**Cost.** It changes what a log means. If the session's gateway is alive after all, its writes in flight get `UNKNOWN`. That takes a crashed gateway's last batch being ordered after its
successor's, and then 5 s of silence from the successor.

**Test.** `the_replies_of_a_crashed_gateway_are_freed_once_its_node_has_another` in `crates/machine/src/state/tests.rs`.

**Checked.** An independent check found that this could leave a hole in a live gateway's pipeline. The dropped replies included an `OOM`, and the write that had been sent behind it ran when the session was restarted. A restarted session
now runs no op that was sent before its gateway had either all the old outcomes or the news of the restart. That costs such a gateway one more round trip, and holds after a restore too.
The test is `a_restarted_session_runs_no_write_that_was_sent_behind_a_dropped_outcome`.

A second check read what a live gateway then sees, and found no doubled write and no job that misses the ledger. With 46 uncollected replies of 14 MB over 16 crashes, a replica grew by 38 MiB.
