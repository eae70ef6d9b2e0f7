# A restore that had been undone gave one host's file to the running cluster

**Fixed.** An independent check of the operator's tools found it, on real processes. No release has it.

**How it showed.** `restore` was run on one node by mistake, and undone. That host's file had a higher revision, which had never been applied. It reached every node, and locked a user out.

**Cause.** The restore's note stayed in the data folder, so the node [announced the restore](restore-took-a-spare-back-to-its-first-file.md) as soon as it served.

**Fix.** The note counts only while some shard's folder is from that restore.
Deleting it in `undo-restore` would have missed the operator who deletes the shard's folder instead, and the undo that is taken back.
A second check found that a later `restore --shard` made the note count again. That now deletes a note which no longer counts.

**Test.** `a_restore_that_was_undone_spreads_no_hosts_file` in `crates/waybill/tests/seats/restoring.rs`.
