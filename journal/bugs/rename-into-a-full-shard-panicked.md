# `WB.ONCE id RENAME` into a full shard panicked its node

**Fixed.** An independent check of the fixes to retries found it, on real processes. It came with leaving retries to their shards, and no release has it.

**How it showed.** The node died with "attempt to subtract with overflow" as it answered.

**Cause.** A connection counts its commands that may store data. A `RENAME` is not one when it is queued. `Plan::leave_to_shard` made it one, so it was taken off a count that it had never been put on.

**Fix.** Only a write that may store data is marked as unsure of its growth. The others pass a full shard anyway.

**Test.** `a_rename_into_a_full_shard_that_may_be_a_retry_gets_its_answer` in `crates/gateway/tests/pipelines/resends.rs`.
