# A push was dropped after its early `UNKNOWN`

**Fixed, and never released.** Found by reading [the fix that keeps such pushes](early-unknown-lost-a-retry.md), and by an independent check of recorded requests.

**How it showed.** Under `clients.hold`, 40 redis-py threads sent pipelines with a push through a cut, and `CLIENT KILL` then ended their connections. 35 of the 40 pushes that had got `UNKNOWN` were never applied.
Also, a push that had already got `OOM` was answered `UNKNOWN`, so its client took it for held.

**Cause.** Only a pipeline of plain writes kept its hold, and only if the client itself had left. The early reply did not look whether a write had failed.

**Fix.** A write with an early reply keeps its hold, whoever ends the connection, which is closed at once. A failed write gets its own error.
A pipeline that also reads, removes or runs a script gets no early reply. It waits with its hold, as in 0.2.0.

**Wrong guess.** We first answered such pipelines early too, with `TRYAGAIN` for the reads, and ran all their writes at the heal. An independent check saw an `LTRIM` run behind a refused `LRANGE`, which lost the batch.
It also saw a `WB.ONCE` pop listed in doubt, though its retry had delivered the job.

**Rejected.** Withdrawing only the pops and scripts: that leaves a hole, as in `DEL q` and `RPUSH q a`.

**Cost.** The client of such a pipeline may time out. If it sends the pipeline again to another node, the push can run twice. If it hangs up and does not, the push may never run.

**What remains.** Nobody is told if such a write fails later. Its shard may be full at the heal, it may hold an `XADD IDMP` that is too old by then (`known_bug_a_push_beside_an_idempotent_entry_is_dropped_after_its_early_reply`), or a later write of its pipeline may have taken effect in another shard (`known_bug_a_push_that_is_overtaken_after_its_early_reply_is_dropped`).

**Tests.** `it_outlives_a_connection_that_is_killed`, `a_pipeline_that_also_reads_or_takes_gets_no_early_reply_and_keeps_its_hold` and `an_early_reply_hides_no_refusal` in `crates/gateway/tests/pipelines/resends.rs`.
