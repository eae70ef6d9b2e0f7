# Held writes were refused because they might be repeats

**Fixed for pushes. Open for `XADD IDMP`.** Found by an independent check of [an earlier fix](retry-outlived-its-first-try.md).

**How it showed.** Under a hold of ten minutes, a first `XADD IDMP` got a final error after 80 s, and a push to a list in `unique_pushes` would after four minutes. By reading, a `WB.ONCE` whose retry reached a new node after six minutes still ran twice.

**Cause.** Only the shard knows what it has applied, and it had forgotten. The node could only refuse, or not even that.

**Fix.** At level 3, a write that has waited says when it came, and its shard looks back to then. A lapsed item leaves a trace for 31 minutes (`machine/src/state/traces.rs`).
The shard knows from when its traces are complete, and refuses an older push. While a replica has been silent for four minutes, ids leave traces too, and a use of one gets the final error.

**Rejected.** Keeping every record for 36 minutes: seven times the memory, counted as data. Asking the cut-off replica: it lacks what was in flight at the cut. Traces of ids at all times: a program could no longer use an id again.

**Undone.** Streams first kept lapsed messages for 31 minutes too. Those count as data, and an independent check filled a shard with them for good, with no fault. They need bounded traces of their own.

**Cost.** Up to 64 MiB more in a shard and its checkpoints. After a long outage, an id cannot be used again with the same command for 31 minutes.

**What remains.** Traces do not follow moved slots, and have a bound. Past either, a held push is refused, and an id that changes nodes can run again.
A new push within five minutes of an equal one that its node has failed is dated back to that (`known_bug_a_failed_unique_push_dates_a_later_equal_one_back`). It has the same bytes as a retry, which would be doubled without the date.

**Tests.** The last three of `crates/machine/src/state/tests/unique_pushes.rs`, and `a_write_that_is_held_for_ten_minutes_tells_its_shard_when_it_came` in the gateway.
