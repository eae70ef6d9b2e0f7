# The job made each checkpoint rewrite its whole shard

**Found by** the run on 240 machines.

**How it showed.** The queue's shard wrote all its 5 GB four times in six minutes, at 0.2 to 0.4 cores, on machines with none to spare.

**Cause.** A checkpoint wrote each changed slot whole, and the jobs' hashes change every slot.

**Fix.** It writes only a slot's changed keys, as [an overlay](../overlays.md). That entry has the numbers.

**Cost.** Up to an eighth of the log's room, and 12 bytes of disk for each key.

**Tests.** `snapshots::checkpoints_of_scattered_writes_follow_what_has_changed_from_level_4` and `overlays_survive_any_changes_crashes_and_full_disks_within_their_allowance`, in the replica.
