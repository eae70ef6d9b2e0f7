# 44. The documented cures for an absent shard failed

**Fixed.**

**How it showed.** After a power cut, `trust-disk --without-shard` did not get a healthy shard serving if the absent shards had most of the nodes, whether they were dead or had never been started. It also refused if the absent shard was added on the same nodes, unless `--shard` was given.

**Cause.** A cold start needed half of the wall clocks in the cluster file, those of excused shards included. `trust-disk` also wanted to vouch for the excused shard's empty folder.

**Fix.** A node that has an excuse does not count the nodes that host only excused shards. It still needs half of the others, listens for 5 s first, and starts no later than any of those that it hears. It waits while one is behind most of the rest. Its peers take the time from it.
The excuse ends once it has the time. `trust-disk` skips the folders of excused shards. A restarted shard still waits for every shard that is not excused.

**Cost.** Such a start goes by fewer wall clocks, and misses a step of the calendar that only the excused shards have logged. One wall clock that is behind holds it up, until that is set right or its node is stopped.
If every clock that it hears is ahead alike, it cannot tell that from a long stop, and lives end early. For that start they are all the clocks that the cluster has, and `trust-disk` says to check them. [Bug 17](17-lives-ended-early.md) has the test for that.

An independent check found that the first fix went by most of the clocks that it heard. So two that were ahead, of nine nodes, put the shard's time two hours ahead.

**Test.** `a_shard_serves_again_once_two_dead_shards_are_excused_and_ends_no_life_early` and `a_start_without_excused_shards_waits_while_its_wall_clocks_disagree` in `crates/sim/tests/cluster/lives.rs`, and `a_shard_that_was_added_on_nodes_that_then_restarted_can_be_excused` in `crates/waybill/tests/deploying.rs`.
