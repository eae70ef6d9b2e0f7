# Nodes that are short of CPU can make lives longer

**Open.** It came with the fix for [bug 17](17-lives-ended-early.md), whose lives ended early.

**How it showed.** With right clocks, and two clusters of 8 to 12 nodes on two busy cores, `PEXPIRETIME` moved later by 50 to 130 ms, in every key of a shard.
A read can then find a key after its time. `waybill check` judges that to 2 ms, and reported it once, at 135 ms.

**Cause.** The shard [wrote time off](../../docs/lives.md#outages) that had really passed. There were two ways.

- A starved node's idea of the cluster's clock strays by 10 to 50 ms and returns. Each fall is taken off the other lanes' reach, and each return counts as a leap that nobody has measured.
  These add up faster than the allowance for drift wears them off.
- A replica that first starts after the shard has lives begins with a reach that is a commit behind. When its batches come late, nobody vouches for them in time.

**Fix.** None yet. A higher threshold for write-offs would let a life that moves end early by as much. What is left to try is to keep the steady clocks from moving on delayed pings,
and to charge a fall only as far as it goes below the earlier ones.

**Test.** `known_bug_17_no_life_is_longer_for_clocks_that_stray_and_return`, in `crates/machine/src/state/ageing.rs`, shows the first way.
