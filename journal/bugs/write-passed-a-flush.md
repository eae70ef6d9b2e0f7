# A write passed a flush, which then got `UNKNOWN` with no fault

**Fixed.** Found by the simulator: seed 7420004 with `--only --whole-jobs --weather calm` on `9ebec88d`, and seed 78000149.

**How it showed.** A pipeline had `FLUSHALL` and then writes. The flush got `UNKNOWN`, and a write behind it succeeded.

**Cause.** The trace shows the flush and three later writes leaving as one run. One shard did not run its part, as happens amid bookings, and another ran the writes. To send the part again would have put it behind them.
A gateway held writes back only if it had notice of a hold, and a notice can be on its way.

**Fix.** Nothing is logged behind a write for several whole shards until that has its answer. This needs no notice.

**Cost.** A pipeline takes one more commit for each `FLUSHALL`, `FLUSHDB` or other write to all shards that has commands behind it. The judge of answer times already allowed that.

**Test.** `a_flush_that_one_shard_turns_away_ends_there_before_the_next_write_leaves`. The seed takes another course on later builds, where 80 seeds with its flags passed before this fix too.

## In a cluster of one shard

Default seed 74100083 on `904fae48` then found a calm answer 43 ms late. Its cluster had one shard, and its pipeline two flushes. The fix had held writes back there too, though no other shard can run them and no key is held.
It now applies only if the cluster file has several shards. With four regions, a flush and a write behind it took 238 ms, against 120 for the flush alone. The test is `writes_share_a_commit_with_the_flush_ahead_of_them_in_a_cluster_of_one_shard`.
