# 10. `adopt` brought back popped jobs

**Fixed.**

**How it showed.** A slot moved from shard 0 to 1, its jobs were popped, it moved back, and shard 0 got its earlier disks. `status`, the guide and `adopt` all said that the slot would
begin empty. After `adopt --accept-loss` the jobs were popped again.

**Cause.** The shard had set its older keys for that slot aside, and `WB.MOVE ADOPT` served whatever was there.

**Fix.** The shard refuses to adopt a slot in which it has keys set aside. `waybill adopt` says to export and discard them first. They are not dropped unasked, since they may be the only copy
of something.

An independent check repeated the case on real processes, and read the other ways by which a shard gains a slot. It found none that serves keys which are set aside.

**Cost.** Two more steps for the operator in that case. It changes what a logged command does.

**Test.** `a_slot_is_not_adopted_with_the_older_keys_that_are_set_aside_in_it` in `crates/sim/tests/cluster/owners.rs`. The simulator's operator now discards before it adopts.
