# The archive offered a moment that lacked a removed shard

**Fixed.** Seed 63000437 of the cluster simulator showed it at `39ae593e`. A scripted scene has the same symptom; the seed itself was not traced.

**How it showed.** `backups` listed a moment just before a shard's removal, which `restore` refused.

**Cause.** A segment's name has the count of shards at its end. If the leaving shard had not archived its last seconds, the others' names said that they were complete from the segment's beginning.

**Fix.** Where a shard has gone missing or the count has fallen, the listing reads the shards' claims, at doubling distances from 50 ms, and begins at the first whole moment. Reading them for every range would cost an object for each shard and kept snapshot.

**Test.** `no_moment_is_offered_at_which_a_shard_that_never_archived_it_still_had_slots` in `crates/sim/tests/cluster/archive.rs`.
