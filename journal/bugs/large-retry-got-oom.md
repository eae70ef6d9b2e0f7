# A large retry, or one across slots, got `OOM` though it had been applied

**Fixed.** Found by reading the fix for small retries.

**How it showed.** On a full shard, the retry of an applied `WB.ONCE` of 3 MiB was told that it was not applied. So was one that spans slots, or that follows another write's `OOM`.

**Cause.** The gateway left only small writes in one slot to their shard.

**Fix.** It marks any remembered write that it would refuse for memory (`pipeline/repeats.rs`). An upload begins anew under another name, and holds no longer ask for room. Such a write's `OOM` raises no fence behind another, or a busy connection would never be served again.
Nor does its shard void what follows it: an independent check saw that give pops `TRYAGAIN` as a full shard got room.

**Cost.** A large first try is uploaded before it gets `OOM`, and a full shard takes one upload at a time.

**Tests.** `a_full_shard_is_sent_a_retry_that_is_uploaded_in_parts` and the two that follow it, in `crates/gateway/tests/pipelines/resends.rs`.

**A later mistake.** This fix let [a pipeline go on behind such a retry](pipeline-passed-a-retrys-oom.md).
