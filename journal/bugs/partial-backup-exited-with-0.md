# A backup that lacked slots exited with 0

**Fixed.** Found by an independent check of the operator's tools.

**How it showed.** Half of the slots had no owner, and a nightly job could have deleted the last backup that had them.

**Cause.** Only a missed shard changed the exit status.

**Fix.** Lacking slots do too.

**Cost.** None.

**Test.** `a_backup_that_lacks_slots_fails` in `crates/waybill/tests/disks/archive.rs`.
