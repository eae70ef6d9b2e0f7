# An excuse beside a shard that had missed a move gave a slot two owners

**Fixed.** An independent check of old disks found it, on real processes.

**How it showed.** A giver with old disks was told to do without two shards. The one that answered had missed the move, so the giver served the slot again.

**Cause.** An excuse counted however few shards answered.

**Fix.** It counts only if more shards answer than can have missed a move.

**Cost.** Of N shards, from four up, at most N/2 - 1 can be excused.

**Test.** `an_excuse_does_not_count_if_all_that_answer_may_have_missed_a_move` in `crates/sim/tests/cluster/dead_shards.rs`.
