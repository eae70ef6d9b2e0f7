# A restore with a new store brought back removed users

**Fixed.** An independent check of restores found it, on real processes.

**How it showed.** A cluster had lost its disks and its store. It was restored from a backup, with a new `backup.to` in the hosts' files. A user who had been removed with `apply` could log in.

**Cause.** [An earlier fix](rehearsal-wrote-to-the-real-archive.md) took a changed store for the sign of a rehearsal, and left the whole applied file out.

**Fix.** The node takes the applied file, with its own `[backup]` or none in place of that file's. This suits both a rehearsal and a real restore.
Counting only a missing table as a rehearsal would still have failed a cluster that has no new store yet.

**A mistake in it.** The next check restored a cluster in which one host's file lacked `[backup]`. The two editions had one revision and time, so a checksum chose, and in five runs of seven the cluster stopped archiving.
The edited one now yields. So one host whose file still has the old store brings that back, which is open: either host may be the mistaken one. The test is `one_hosts_missing_store_yields_to_the_file_as_it_was_applied`.

**Cost.** Such a restore first watches the old archive, as any other with a different store does.

**Test.** `a_restore_with_a_new_store_keeps_the_rest_of_the_applied_file` in `crates/waybill/tests/seats/restoring.rs`.
