# A mirror from a lagging Redis replica exited with 0

**Fixed.** A review of the import found it.

**How it showed.** Waybill got a job that the master had already handed out.

**Cause.** A replica calls its link up until that times out, and the import asked only the replica.

**Fix.** A mirror asks the replica's master for its offset, and waits up to 5 s for the replica to reach it.

**Cost.** A mirror refuses a replica whose master it cannot log in to, and a replica's replica. A server that refuses `INFO` still passes for a master.

**Test.** `a_mirror_takes_a_replica_only_if_that_has_its_masters_last_write` in `crates/waybill/tests/migrating/copies.rs`.
