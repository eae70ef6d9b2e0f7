# 44. The documented cures for an absent shard fail

**Open.** No fix has been attempted yet.

**How it showed.** After a power cut, `trust-disk --without-shard` does not get a healthy shard serving if the absent shards have most of the nodes, whether they are dead or were never started. It also refuses if the absent shard was added on the same nodes, unless `--shard` is given.

**Cause.** A cold start needs half of the wall clocks in the cluster file, those of excused shards included. `trust-disk` also wants to vouch for the excused shard's empty folder.

**Fix.** Planned: count only the wall clocks of shards that are not excused, and skip those shards' folders.

**Test.** `known_bug_44_a_shard_serves_again_once_two_dead_shards_are_excused`, in `crates/sim/tests/cluster/known_bugs.rs`, is expected to fail.
