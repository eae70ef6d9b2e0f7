# A late spare's file removed the only shard that served

**Fixed while the nodes run. Open after their restart.** An independent check of [an earlier fix](empty-disk-refused-the-file.md) found it, on real processes.

**How it showed.** Shard 0 was exchanged for shard 1. The holders lost their disks, and were restored from a backup that still had shard 0. A spare that had kept its folder then brought the later file. Every holder dropped shard 0, with its acknowledged writes, and logged that its folder could be deleted.

**Cause.** The earlier fix let a node skip the check of removed shards unless it served a shard that stays. Its guess was that others had checked every applied file. But they did so before the restore.

**Fix.** A node checks whenever any of its replicas serves. One with an empty disk serves nothing, and still follows the file.

**Cost.** As in 0.2.0, a running node that was cut off while all its shards were closed and removed refuses the file until it restarts.

**Open.** A node saves a file before it judges it, and a start goes by the saved file with no such check, as in 0.2.0. The shard's folder stays, but is not served. A fix must tell a folder that was restored after the removal from one that only missed the closing.

**Test.** `a_late_spare_does_not_remove_the_only_shard_that_serves`, and for the open part `known_bug_a_restart_takes_up_a_refused_file_that_removes_a_restored_shard`, in `crates/waybill/tests/seats/growing.rs`.
