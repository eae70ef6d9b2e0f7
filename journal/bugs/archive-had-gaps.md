# The archive had gaps after restarts, outages and added shards

**Fixed.** Found by an independent check of backups.

**How it showed.** Acknowledged writes could not be restored: around a restart of all replicas, when a late replica opened its lane, when a new shard took slots, and when the store was away for 128 MiB of log.

**Cause.** Each cold start began a timeline that built on nothing, and the unarchived log was only in memory.

**Fix.** Timelines are linked, a new shard archives the state in which it began, and the backlog goes to a spool on disk. A checkpoint spools a copy of the unfinished segment. Ending that segment instead would have made each replica's turn come before the writer's upload.

**Cost.** The spool takes disk while the store is away, and each checkpoint first writes what is unarchived. A full spool still leaves a gap.

**Test.** `restarts_of_all_while_the_store_is_away_leave_no_write_out`, `a_store_that_stays_away_costs_bounded_memory_and_no_gap` and `pruning_keeps_what_a_link_builds_on_until_no_kept_time_needs_it` in `crates/sim/tests/cluster/archive.rs`.
