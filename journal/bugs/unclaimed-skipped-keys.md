# `waybill unclaimed` skipped keys past a shard's first 1,000

**Partly fixed.** Found by an independent check of job queues.

**How it showed.** Beside 1,000 other keys with entries, `--requeue --through eu-0` found no job and exited with 0.

**Cause.** A shard's listing of keys has a cap and no cursor.

**Fix.** The command exits with 1, and says why, if a shard's listing is still full at the end.

**Still open.** Later keys are reached only by name. A user who is confined to some keys gets a filtered listing, and so no such error. Both need a cursor that reveals no key.

**Test.** `a_listing_that_a_shard_has_cut_short_is_a_failure`.
