# Replicas that were restored with different keys joined

**Fixed.** Found by an independent check of backups.

**How it showed.** A late shard's log reached the store between two nodes' `restore --accept-loss`. All four served, and a new job was popped twice.

**Cause.** A founding is known by its time, and only the tables were hashed into that.

**Fix.** A digest of the keys moves that time too.

**Cost.** A restore reads its keys once more. Two different states still get one time once in a million. All nodes of a shard must be restored by one release.

**Test.** `restored_states_that_differ_only_in_their_keys_are_different_foundings` in `crates/sim/tests/cluster/archive.rs`.
