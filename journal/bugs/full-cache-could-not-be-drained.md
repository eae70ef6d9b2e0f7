# A full cache could not be drained into one shard

**Fixed.** Found by an independent check of leads. `rebalance --drain` evicted all the taker's cache keys and then gave up, though the other keys took a quarter of a shard.

**Cause.** The plan counts on cache keys making way. But those that are on their way cannot be evicted, and one move brought a whole shard of them.

**Fix.** Where there are cache keys, a move brings at most half of what the other data will leave free. It costs a few more hand-overs. One slot or undivided database still moves whole.

**Test.** `plans::a_move_that_its_taker_cannot_hold_at_once_is_made_in_parts`.
