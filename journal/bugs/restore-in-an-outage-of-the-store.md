# A restore or its undo left times out of the archive while the store was away

**Fixed.** Found by an independent test of recovery, and left open by [an earlier fix](spooled-log-without-its-origin.md).

**How it showed.** After a restore during an outage of the store, no time since the old shard's last checkpoint could be restored.
After an undo, the archive gave the old shard's data for the whole time in which the restored one had run.

**Causes.** Segments stayed in memory until a checkpoint, since a restart can make them again from the log. But a replica that is set aside never starts again.
And `undo-restore` set the restored replica's spool aside with its folder. The store then had no sign of that timeline, so the link across it passed for an outage.

**Fix.** While uploads fail or are late, each segment is spooled as it ends. `undo-restore` hands the spool to the folder that it puts back, and that replica uploads it as it is.
It cannot join the ordinary backlog, since the link covers the same times, and the news of that upload would delete it. The spool of a whole restore goes only to the store for which it was made.

We did not let `restore` replay the log. One disk cannot tell which of its last envelopes have committed, and a wrong guess would put a write into the archive that never took effect.

**Cost.** During an outage of the store, each replica writes and syncs up to 1 MiB for each `log_every`. Each replica uploads its own copy of a legacy. Release 0.2.1 deletes those files as unknown.

**What stays.** A shard that is killed and never starts again leaves its last `log_every` out, as it does with a store that works. The first seconds of an outage wait for the first failed upload.

**Tests.** `a_restore_while_the_store_is_away_loses_neither_the_old_log_nor_the_restored_state` and `the_archive_gets_a_restore_that_is_undone_while_the_store_is_away` in `crates/waybill/tests/disks/archive.rs`.
The former test killed its node right after the write, which no archive could have had. It now waits for the spool first, and also checks the data of each date.
