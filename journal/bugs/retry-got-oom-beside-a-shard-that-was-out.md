# The retry of an applied write got `OOM` while one shard was full and another out

**Fixed.**

- **Who found it.** [An independent check](../checking-0.3.md#the-repeat-on-the-final-code) of retries under faults. It showed in 22 of 7,599 retries.
- **How it showed.** `WB.ONCE x MSETNX {a}k 1 {b}k 1` was applied. With one of its shards full and the other paused, the retry got `OOM`, which says that the write was not applied.
- **Cause.** The node left such a write to its shards only if all of them were in reach. Otherwise it refused it as a new one, so silence counted as a no. It did the same behind another write's `OOM`, and when a full holder answered.
- **Fix.** A write that shards remember waits for them, as in any outage. `Pipeline::fail`, through which every such error passes, gives it `TRYAGAIN` in place of any `OOM` of the node's own.
  Only a shard that has said that it is below level 3, and so cannot judge, is excepted.
- **Cost.** A new write under `WB.ONCE` gets `TRYAGAIN` or is held in that state, where it used to get `OOM` at once.
- **Test.** `a_retry_across_a_full_shard_and_one_that_is_out_gets_no_oom`, in the simulator's `full_shards`.
