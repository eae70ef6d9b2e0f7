# `backups` listed a date that `restore` refused

**Fixed.** Found by the simulator's seed 61000024.

**How it showed.** A shard's archive had a gap while another shard was added.

**Cause.** The listing compared the number of shards with the lowest count that any of them stated.

**Fix.** It takes the highest. Where the number of shards has changed and one is absent, the claims decide.

**Cost.** A listing may read a few objects.

**Test.** `a_new_shard_does_not_stand_in_for_one_that_is_missing` in `crates/archive/src/catalog.rs`.
