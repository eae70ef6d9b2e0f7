# One host without the share spoiled the archive

**Fixed.** An independent check found it on eight real processes.

**How it showed.** `[backup]` was applied while one shard's first writer had not mounted the share. `apply` exited with 0, no date could be restored, and `status` said `HEALTHY`.

**Cause.** That writer created the cluster's folder on its own disk. Its peers heard that the log was archived, and dropped it.

**Fix.** [A folder takes uploads only once most hosts have signed it](../archive-identity.md). `apply` refuses a share that any host lacks, and `status` finds `backup-unshared`.

**Test.** `crates/waybill/tests/disks/shares.rs`.
