# A pipeline went on behind a `WB.ONCE` that got `OOM`

**Fixed, and never released.** Found by an independent check of [the fix for large retries](large-retry-got-oom.md).

**How it showed.** One connection sent a `WB.ONCE` push every 3 ms while a full shard got room. Up to 124 of them passed a failure that the client had not been told of, so its re-sent jobs landed out of order.

**Cause.** Behind an `OOM`, a write that may be a retry is refused by its shard. That takes a commit, in which the fence could end.

**Fix.** Later writes that add data to its slot wait for its verdict, and its `OOM` raises a second fence (`pipeline/fences.rs`). Once the shard has room, the node itself refuses what only that fence stops.
A possible retry gets `TRYAGAIN` there, as it does behind any other failed write.

**Rejected.** Sending those to the shard as well: each would keep the fence up for the next, and a busy connection would never be served again. Giving them `OOM`: that is the earlier bug, since the write may have been applied.

**Cost.** A connection that keeps sending such writes is served again 0.25 to 0.5 s after its node learns of the room. It was at most 0.25 s.

**Tests.** `a_write_behind_such_a_retry_waits_for_its_verdict_and_fails_if_that_is_oom` and the one before it, in `crates/gateway/tests/pipelines/resends.rs`.
The simulator's judge of errors takes the new `TRYAGAIN` only behind an `OOM` of the same connection and slot.
