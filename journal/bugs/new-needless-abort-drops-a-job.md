# A needless abort of `WATCH` made arq drop a job

**Fixed.** An independent check found it. The abort is as frequent at `3a93944a`.

**How it showed.** In each of three runs of `scripts/queues faults` with arq, one to three of its 854 plain jobs never ran. In the two runs that were traced, nothing of them was in the store.
With no fault, and other clients deleting keys of the same database, 28 of 1,286 calls of `enqueue_job` returned `None` and queued nothing.

**Cause.** arq watches the absent key of a new job, and takes an abort to mean that the job is already queued. An absent key had no stamp of its own, so its `WATCH` also failed when another key of its slot was deleted or expired.
arq's workers delete keys for every job. The example does not look at what `enqueue_job` returns, and on Redis it would not need to.

`EXEC` also gave a false nil after a flush of other keys, and after a `WATCH` that had itself failed.

**Fix.** A key that goes leaves a tombstone in its slot: the hash of its name, and the stamp of its last write. Tombstones travel with the slot, in checkpoints, transfers and moves, and are part of its digest.
A watch says whether its key was absent, and if so carries the shard's stamp. A shard that has over 131,072 tombstones forgets the older half, and each slot notes the newest stamp that it has forgotten. A flush notes the slot's last change in the same way.
An absent key that was watched before that stamp may or may not have come and gone, so `EXEC` gives an error. So it does after a failed `WATCH`.

The error is `EXECABORT`, like that of any other transaction that is discarded. `TRYAGAIN` would promise that the writes pipelined behind it are refused, and would have some clients repeat the transaction without its `WATCH`.
Forgetting is not counted as a write to the slot, since a shard that has gone back in time claims the slots that it has written.

A life that is put off after a fault still aborts a `WATCH` of its key. That is a true change, which `PEXPIRETIME` shows.

An independent check found that a restore hid a change: a key that was written after its `WATCH`, and that the restore then put back as it had been, let `EXEC` run.
Every watch now carries the shard's stamp. A restored shard notes its first new stamp, hands that on with any slots that it gives, and answers an older watch with the error.
The tests are `no_watch_outlasts_a_restore_that_has_erased_the_changes_since` and `no_watch_outlasts_a_restore_of_the_shard_that_its_key_has_since_left`.
A second check found that a shard which was added after the backup noted no such stamp. It now does: `no_watch_outlasts_the_restore_of_a_shard_that_the_backup_lacks`.
The first found no missed change with thinning or a flush during a move, or with a push that goes straight to a blocked pop.

A shard that was formed again, or had all its disks put back, hid such a change too. It cannot know that it has gone back, and its disks may even be from after the `WATCH`.
But it can only go back in a *cold start*, in which fewer witnesses of a replica's start are running than a start needs. Such a replica dates the start by its confirming hello, and tells those that start after it.
Every envelope carries that time until the shard has logged it, so no `EXEC` comes first. A watch carries the time of its read, and gets the error if that is earlier.
A shard with no slots disregards its starts from before the move that brings its first, so adding a shard ends no watch. `adopt` ends its shard's watches, since the slots begin empty.
At first one running witness was enough. A third check cut that one off before the change, and put the others' disks back, and `EXEC` ran.
Noting the shard's first stamp, as a restore does, would not have done: a quiet shard answers a `WATCH` before its first envelope, and that watch would then have failed with no fault.

**Cost.** Each deletion adds to a tree. The tombstones take up to 2 MiB in a checkpoint and somewhat more in memory, which `max_memory` does not count. A slot that forgets some is saved again.
Slot data has a new version, and the old one is still read from backups.
A watch may no longer outlast a restart of two of its shard's replicas at once, even on the same disks. In a shard with one replica, that is any restart of that node. The store's format and the links' version are now 5.

**Test.** `watches::a_watch_of_an_absent_key_outlasts_the_deletion_of_another` in the simulator, `crates/machine/src/state/tests/watching.rs`, `a_watch_of_an_absent_key_is_exact_across_a_move`,
and `tombstones_and_their_thinning_reach_checkpoints_and_takers`. The simulator's judge used to believe every abort, and now demands a change for it.
The other tests in the simulator's `watches.rs` cover cold starts, restarts of one replica at a time, and an added shard. The judge accepts the error only if two replicas of a shard, or its only one, were restarting at once. `no_watch_outlasts_a_second_forming` runs real processes.
