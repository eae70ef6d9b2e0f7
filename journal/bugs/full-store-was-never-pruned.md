# A full store was never pruned

**Fixed.** Found by an independent check of backups.

**How it showed.** A shorter `keep` deleted nothing, and archiving had ended for good.

**Cause.** Pruning followed only a snapshot that had been stored.

**Fix.** It also follows every fourth failed upload. A failed snapshot deletes its own parts.

**Cost.** A store that refuses uploads is listed about every 12 s by each replica.

**Test.** `a_store_that_takes_no_object_is_still_pruned` in `crates/sim/tests/cluster/archive.rs`.
