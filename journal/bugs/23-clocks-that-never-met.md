# 23. One frozen node stopped a majority, and two clocks never met

**Fixed.**

**How it showed.** Nodes that restarted beside one that had been frozen for an hour took its time, and their own disks fenced them off for that hour. With one region of three down, a node that had been frozen for 10 s
never agreed with the sound one. A cluster whose shards were in different regions restarted with two clocks, and never served again.

**Cause.** While lives ended by order time, no rule could risk going to the later of two clocks. Where the wall clocks did not decide, each rule waited.

**Fix.** A leap ahead is harmless since [bug 17](17-lives-ended-early.md). So when a shard has had no majority that can use the time for 10 s, [the latest time wins](../../docs/internals/clocks.md#when-clocks-do-not-meet).
The calendar then takes the earliest date, or one fast node could make `EXPIREAT` delete a key at once. Counting every region's wall clocks at every node would also have ended the third case, and is not needed.

**Cost.** Such a stall still lasts 10 s and an overlap. `TIME` can be behind for 20 s afterwards. A shard that is restored with a time far ahead now takes the cluster's clock along, where it used to wait. Pongs have two new fields.

**Test.** `crates/sim/tests/cluster/stalls.rs` has the three cases, the date, and random storms of one node's clocks. `clocks_stall_a_cluster_without_the_rule_that_it_needs` shows each scene fail without its rule.

An independent check found that the leap was not harmless to a shard of one or two replicas. [That is fixed](17-lives-ended-early.md).
