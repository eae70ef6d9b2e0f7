# A push was dropped after its early `UNKNOWN`

**Fixed, and never released.** Found by reading [the fix that keeps such pushes](early-unknown-lost-a-retry.md), and by an independent check of recorded requests.

**How it showed.** Under `clients.hold`, 40 redis-py threads sent pipelines with a push through a cut, and `CLIENT KILL` then ended their connections. 35 of the 40 pushes that had got `UNKNOWN` were never applied.
Also, a push that had already got `OOM` was answered `UNKNOWN`, so its client took it for held.

**Cause.** Only a pipeline of plain writes kept its hold, and only if the client itself had left. The early reply did not look whether a write had failed.

**Fix.** Every write of the pipeline keeps its hold, whoever ends the connection, which is closed at once. A read gets `TRYAGAIN`, a blocking pop stops waiting, and a failed write gets its own error.
What a pop then takes is reported as undelivered, and goes back.

**Rejected.** Withdrawing only the pops and scripts: that leaves a hole, as in `DEL q` and `RPUSH q a`. Giving such pipelines no early reply: their client sends them again, perhaps to another node, and the push runs twice.

**Cost.** A removal in such a pipeline is now always applied, though its client has had only `UNKNOWN`. What a `ZREM` or an `LMOVE` takes does not go back.

**What remains.** Nobody is told if such a write fails later. Its shard may be full at the heal, it may hold an `XADD IDMP` that is too old by then, or a later write of its pipeline may have taken effect in another shard (`known_bug_a_push_that_is_overtaken_after_its_early_reply_is_dropped`).

**Tests.** `it_outlives_a_connection_that_is_killed`, `it_keeps_its_hold_whatever_else_its_pipeline_has` and `an_early_reply_hides_no_refusal` in `crates/gateway/tests/pipelines/resends.rs`.
