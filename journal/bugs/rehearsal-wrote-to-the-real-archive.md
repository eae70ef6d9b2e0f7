# A rehearsed restore wrote to the real cluster's archive

**Fixed while the real cluster runs.** An independent check of the operator's tools found it. It came with keeping the applied file in backups.

**How it showed.** A copy with the same addresses and no `[backup]` got that table back from `applied`. The real cluster's `backups` then exited with 1.

**Cause.** To `restore`, such a copy looks like the real cluster after it has lost its disks.

**Fix.** Before it takes up a file that names another store than the node's, `restore` watches that archive until its next segment is overdue. If it grows, and the node's own peers lack the file, the node keeps its own.
Dropping `[backup]` every time would have left a really restored cluster with no archive.

**Cost.** Such a restore waits until `log_every` and 4 s have passed since the last segment, and at most 64 s.

**Test.** `a_copy_of_a_running_cluster_does_not_take_up_its_archive` in `crates/waybill/tests/seats/restoring.rs`.
