# 04. A restored lone replica erased itself if its manifest was missing

**Fixed.**

**How it showed.** `waybill serve` was restored from a backup with 1,001 keys, and its `manifest` was moved away. It started, deleted its pack,
and answered `DBSIZE` with 0.

**Cause.** A missing manifest meant that there was no checkpoint yet, and that the log from position 0 held everything. But a restore saves its whole
state at position 0. Opening the store then deleted every pack that no manifest named, before anything had been verified.

**Fix.** A new disk gets an empty log and an empty manifest before it holds anything, so the lack of either is always damage. Opening changes nothing
until the manifest, the sizes of its packs and the log have proved sound. Unused packs are deleted only once the checkpoint and the order have loaded.

**Cost.** A new format, and three more syncs when a shard's folder is made.

**Test.** `a_disk_that_lacks_a_file_is_left_as_it_is` in `crates/store/tests/crashes.rs`, and
`a_restored_lone_replica_that_lacks_files_refuses_to_start_and_changes_nothing` in `crates/waybill/tests/disks/damage.rs`.

**Checked.** An independent check removed every combination of a lone replica's kinds of file, and emptied them too. The node refused and changed nothing, or had all its data, or waited with an empty folder and served nothing.
The exception is the documented way to give up a log's end: without both `watermark` and the last segment, it goes on without that segment's writes. A flipped bit in a pack is found only after the log's torn tail has been cut off,
but any start cuts that off, and it holds nothing that was acknowledged.

A second check read the code again, and removed each one and each pair of the cluster file, the identity files, the lock and the shard's folder. No start served an empty shard beside files that held data.
