# Two old disks undid confirmed writes

**Fixed.** An independent check of old disks found it, on real processes.

**How it showed.** Two of four replicas got old disks, beside a third that lagged, while the fourth was down. A job was popped twice and a push was lost. The fourth then dropped the only copy, and `status` said `HEALTHY`. Former holders with old disks revived a shard in the same way.

**Cause.** A start counted peers that were starting too, and so might have forgotten as much.

**Fix.** A start counts only peers that have started, or else hears every lane. A replica that has applied writes which its shard lacks halts, and keeps its folder. [The decision](../old-disks.md) has the options.

**Cost.** More starts wait for an absent node, or for `waybill excuse --region`.

**Test.** `old_disks_wait_for_the_only_one_that_has_a_write` in `crates/sim/tests/former_holders.rs`, and `crates/sim/tests/lost_writes.rs`.
