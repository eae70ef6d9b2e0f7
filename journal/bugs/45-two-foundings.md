# 45. Two replicas end in different foundings, and never commit

**Fixed in part.**

**How it showed.** In `waybill-sim order --replay 13131564` at `3a93944a`, both disks of a shard of two are lost before any commit, and one comes back with only its mark.

**Cause.** That disk counts its peer as empty on an old message, and founds the shard again.

**Fix.** An empty disk answers a marked one's challenge, and counts towards a founding only once it has. The reverse race is closed too: having answered, the empty disk asks that lane anew,
so that a late word from the lane's earlier disk cannot draw it into the earlier founding.

A marked disk's word is still taken unconfirmed. An independent check found two faults in that, both in the simulator. Each needs a hello that arrives after a disk has been replaced and formed.
In a shard of two, the replicas end in different foundings as before. In a shard of four, hellos from before the founding make a founder of the new disk. It then bears witness to the start of a second
empty disk though it knows nothing, so a write that only one absent replica still has could be lost.
The cure is to have marked disks confirm too, which ends both. It adds a round trip to every founding, and no time was left to retime and check the recorded stories and scenes that this shifts.

**Cost.** A founding that counts on an empty disk takes one more round trip. Empty disks send a message that they did not send before.

**Test.** `an_old_message_from_an_empty_disk_founds_nothing` and `an_empty_disk_that_has_helped_to_found_the_shard_joins_no_earlier_founding`, in `crates/sim/tests/foundings.rs`.
The two `known_bug_45_` tests there are expected to fail.
