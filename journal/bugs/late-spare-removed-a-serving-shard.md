# A late spare's file removed the only shard that served

**Fixed.** An independent check of [an earlier fix](empty-disk-refused-the-file.md) found it, on real processes.

**How it showed.** Shard 0 was exchanged for shard 1. The holders lost their disks, and were restored from a backup that still had shard 0. A spare that had kept its folder then brought the later file. Every holder dropped shard 0, with its acknowledged writes, and logged that its folder could be deleted.

**Cause.** The earlier fix let a node skip the check of removed shards unless it served a shard that stays. Its guess was that others had checked every applied file. But they did so before the restore.

**Fix.** A node checks whenever any of its replicas serves. One with an empty disk serves nothing, and still follows the file.

**Cost.** As in 0.2.0, a running node that was cut off while all its shards were closed and removed refuses the file until it restarts.

**The rest of it.** A node saves a file before it judges it, and a start goes by the saved file, as in 0.2.0. So the shard still went at the next restart, and the abandoned file's users took effect at once. Editions were ranked by revision, and a restore takes revisions back.

The news now has a *restoration*: an order time, and the edition that the restored cluster went on with. Merging drops every other edition from before that time, on the spare too. A restored node publishes it once it serves and has heard a majority of its shards. Until then it takes files only from holders.

| Other design | Why not |
|---|---|
| A counter of restores in the rank | Two restores of one backup onto empty disks get the same number. |
| `restore` itself stamps the file | Run on one node by mistake, it would overrule a running cluster. And of nodes with different files, the last to be restored would win. |
| Refuse the file at each start | The spare keeps the higher rank, and so refuses every later `apply`. |

**Limits.** It needs the wall clocks of a restore to be later than the abandoned `apply`. A machine of 0.2.0 does not know restorations, and keeps its file until it is upgraded.

**Test.** `a_late_spare_does_not_remove_a_restored_shard_even_after_a_restart` and the next in `crates/waybill/tests/seats/growing.rs`, and the one in `crates/cluster/src/news.rs`.
