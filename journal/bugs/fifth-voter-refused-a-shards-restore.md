# The fifth voter refused the restore of one shard

**Fixed.** Found by an independent test of the tools.

**How it showed.** Two shards shared their nodes, so both had to stop. `restore --shard 0` worked on the four full nodes, and was refused on the log-only one. That node then exited at its start, and voted in no shard.

**Cause.** A restore must learn which slots the other shards own, from their running replicas or from its own disk. A log-only disk cannot tell.

**Fix.** A log-only replica begins empty and is given no slots, so it no longer needs that answer.

**Cost.** It may accept a restore that the full nodes refuse. It is then one empty disk, which catches up, or is undone.

**Test.** `it_takes_part_in_the_restore_of_one_shard_whose_nodes_have_another` in `crates/waybill/tests/seats/log_only.rs`.
