# A full shard put off the retry of a request across shards

**Fixed.**

- **How it showed.** With the first key's shard or database above its hard limit, `WB.ONCE id MSETNX a … b …` got `TRYAGAIN` at every try, also if it had been applied. On real processes that was so for 6 of 6 retries and 3 of 3 new writes, under either limit.
- **Cause.** The gateway marks such a write as one that may only repeat. The mark was on the request inside the `Decide`, and a full shard looks at the op itself when it chooses what to put off.
- **Fix.** The gateway marks the `Decide` too, which level 3 already understands. From level 4 the mark survives when the shard puts an uploaded request into the `Decide`. Below that, a marked request is not uploaded ahead of its holds.
  The same runs give the first reply to each retry and `OOM` to each new write, also at level 3.
- **Test.** `full_shards::a_retry_across_shards_gets_its_first_reply_above_a_hard_limit` in the simulator.
