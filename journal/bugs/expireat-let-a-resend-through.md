# `EXPIREAT` let a re-sent push through `unique_pushes`

**Fixed.** Found by an independent check of job queues.

**How it showed.** A transaction with a push and `EXPIREAT` or `PERSIST`, sent twice, queued its job twice.

**Cause.** Every write that neither grew nor set a relative TTL was taken for a removal, which exempts its transaction.

**Fix.** Expiries and the upkeep of streams no longer count as removals.

**Cost.** None.

**Test.** `only_a_removal_exempts_a_transaction_from_unique_pushes` in `crates/gateway/tests/pipelines/resends.rs`.
