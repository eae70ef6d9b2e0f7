# A wrong clock, or nodes that were short of CPU, made lives longer

**Fixed in part.** It came with the fix for [bug 17](17-lives-ended-early.md), whose lives ended early.

**How it showed.** With right clocks, and two clusters of 8 to 12 nodes on two busy cores, `PEXPIRETIME` moved later by 50 to 130 ms, in every key of a shard. It moved by 58 ms when one region restarted with its wall clocks 0.6 s ahead.
A read can then find a key after its time. `waybill check` judges that to 2 ms, and reported it twice.

**Cause.** The shard [wrote time off](../../docs/lives.md#outages) that had really passed. Each of these lowers the lanes' reach, at worst to their limits, which trail by about a commit. That was just enough for a write-off.

- One lane's wall clock gains across a restart, and the other lanes are charged for it.
- A starved node's idea of the cluster's clock strays by 10 to 50 ms and returns. Each fall is taken off the other lanes' reach, and each return counts as a leap that nobody has measured.
- A replica that first starts after the shard has lives begins with a reach that is a commit behind.

**Fix.** A shard writes off nothing under 0.25 s, where it was 50 ms. Less than that moves no date, and a read of a key that is due waits for it. A giver still vouches for no more than 50 ms, so no life that moves ends early for it.
A restored cluster of one node still writes off from 50 ms, since it then stops measuring. An independent check found that its lives would otherwise end up to 0.3 s early.

On a busy machine, a series of clock faults then moved no date in three clusters. It had moved dates in all three before, by up to 204 ms.

**Cost.** Until the lanes have made such time up, at a millisecond a second, a write finds a key gone that much later, a read of a key that is due waits that much longer, and a life that moves is longer by its hand-over.

**Still open.** Limits that trail by over 0.3 s still lead to a write-off. What is left to try is to charge a fall only as far as it goes below the earlier ones.

**Test.** `a_little_unmeasured_time_moves_no_date_but_is_not_vouched_for`, in `crates/machine/src/state/ageing.rs`, and `a_lone_node_that_is_restored_counts_no_short_leap`. `known_bug_17_no_life_is_longer_for_clocks_that_stray_and_return` beside it shows what is open.
