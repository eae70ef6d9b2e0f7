# A restore after the loss of all disks undid every `apply`

**Fixed.** Found by a trial of the manual.

**How it showed.** Removed users came back, `[backup]` was gone, and hosts restored for different numbers of shards.

**Cause.** The applied file was only in the data folders.

**Fix.** Nodes put each applied file in the archive, and `waybill backup` adds the one that its node has saved. `restore` takes it up if it continues the host's file. Release 0.2.0 ignores those files.

**Cost.** Backups now hold the hashes of passwords. If a peer address has changed since the host's file, or the backup was taken away from any data folder, the operator must still copy the file. Which spares held seats is not restored.

**Test.** `a_cluster_that_has_lost_every_disk_is_restored_with_its_applied_users` in `crates/waybill/tests/seats/access.rs`.

**A wrong first fix.** At first the highest revision won. But a restore can take revisions back, and an independent check of the fixes saw a second restore bring back an abandoned file, with a removed user.
Now the order times of the editions decide, within an archive and against the file that a node has saved. `a_restore_takes_up_no_file_that_an_earlier_restore_has_left_behind` shows it.
