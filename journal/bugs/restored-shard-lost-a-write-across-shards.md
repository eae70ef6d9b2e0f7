# A restored shard lacked a write across shards

**Fixed.** Found by an independent check of the operator's tools.

**How it showed.** After `restore --shard` to 90 ms past a `RENAME`, the key had neither name.

**Cause.** The shard asked the running decider, which had long dropped its decision.

**Fix.** The restore takes the decision from the same backup, as `export` does.

**Cost.** It reads the deciding shards too.

**Test.** `a_restored_shard_has_the_writes_across_shards_that_were_answered_by_its_date` in `crates/waybill/tests/disks/archive.rs`. It shows the bug only if its date falls before the release.
