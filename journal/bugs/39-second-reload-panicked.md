# 39. A second reload panicked after the first had failed

**Fixed.**

**How it showed.** A reload that added a shard met a full disk while it opened that shard. Room was made, the reload was repeated, and the node aborted.

**Cause.** The data folder took up the new file before the shards had been opened. The second reload thus found nothing to add, and announced a shard that had no replica.

**Fix.** The folder opens the new shards itself, and keeps the earlier file if any of them fails.

**Cost.** None.

**Test.** `a_reload_that_could_not_open_its_new_shards_can_be_repeated` in `crates/waybill/tests/disks/damage.rs`.

**Checked.** An independent check read the change and repeated the case on real processes, and found no fault.
