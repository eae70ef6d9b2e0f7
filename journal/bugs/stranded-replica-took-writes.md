# A replica that needed a checkpoint kept its gateways, whose writes got `UNKNOWN`

**Fixed.** Found by the simulator: default seed 74100135 on `904fae48`.

**How it showed.** One link between two replicas was cut. A write at a node with no fault, and with a sound majority in reach, got `UNKNOWN`.

**Cause.** The nearest replica missed a large envelope, and its peers dropped that before it could fetch it. That seed keeps only 2 KiB of applied envelopes, where a real node keeps 128 MiB.
The replica could apply nothing for the 1.6 s until it had a checkpoint. Its lane stayed open, and it said only that it was slow.
A gateway leaves a slow replica, but first lets those batches finish that a write in another shard has followed, since it could not send them again. They had committed, and only this replica could not say so.
Meanwhile the gateway sent no other write to that shard.

**Fix.** A replica that is left behind and needs a checkpoint takes no writes, as one does that has been unable to apply for 3 s. Its gateways go elsewhere at once, and get their outcomes there.
The need for a checkpoint alone is not enough, since a moment's silence of the peers might show that too.

**Cost.** A followed write that has not yet committed then gets `TRYAGAIN`.

**Test.** `a_pipeline_is_answered_though_its_replica_must_fetch_a_checkpoint`. It failed 14 of 16 jitters without the fix.
