# A rehearsed restore wrote to the real cluster's archive

**Fixed.** What this entry leaves open was [closed later](rehearsal-became-the-latest-backup.md). An independent check of the operator's tools found it. It came with keeping the applied file in backups.

**How it showed.** A copy with the same addresses and no `[backup]` got that table back from `applied`. The real cluster's `backups` then exited with 1.

**Cause.** To `restore`, such a copy looks like the real cluster after it has lost its disks.

**Fix.** Before it takes up a file that names another store than the node's, `restore` watches that archive until its next segment is overdue. If it grows, and the node's own peers lack the file, the node keeps its own.
Dropping `[backup]` every time would have left a really restored cluster with no archive.

That did not help while the real cluster was stopped. So an edition now says since which revision its store has been in force. If the node's file is of such a revision and lacks the store, someone has taken it out, and the node [keeps its own `[backup]`](restore-with-a-new-store-brought-back-users.md).
An edition of 0.2.0 does not say, so the next one goes by the host's own file.
A real cluster is left with no archive if its table was added by hand on the hosts, and it is restored from a file without that edit. `restore` says so.

**Open.** A file from before the table was applied has nothing to take out. The copy of a stopped cluster then has the same files, backup and store as the cluster itself after a loss of its disks, so no rule can tell them apart.
Machine ids and authorities do not: clones share them, and a real restore may have new ones. Refusing until the operator chooses would halt every real restore from the hosts' first files, for the sake of a far rarer rehearsal.
The copy also takes up the store if its address was changed after the copy's file, or if 0.2.0 made the last `apply`.

**Cost.** Such a restore waits until `log_every` and 4 s have passed since the last segment, and at most 64 s.

**Test.** `a_copy_of_a_running_cluster_does_not_take_up_its_archive` and the two after it, in `crates/waybill/tests/seats/restoring.rs`.
