# Undoing a whole restore shard by shard left slots with no owner

**Fixed.** Found by an independent check of the operator's tools.

**How it showed.** Every command exited with 0, and 4 of 12 queues got `TRYAGAIN`.

**Cause.** The restore had divided the slots anew, and the shards that still ran on it outbid the one that had gone back.

**Fix.** `undo-restore` refuses while a running shard owns slots of the data that it would put back. `--to` is still taken on trust.

**Cost.** It reads that data if other shards run.

**Test.** `a_whole_restore_is_not_undone_beside_a_shard_that_it_has_given_the_slots_to` in `crates/waybill/tests/disks/archive.rs`.
