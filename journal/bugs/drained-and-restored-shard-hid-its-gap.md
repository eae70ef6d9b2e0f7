# A shard that was drained and then restored hid the gap in its history

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Three jobs went from a schedule to a queue after a backup, and ran. The queue's shard was drained, and then restored with `--shard`. Once the other nodes had restarted, the `[[lost]]` alarm named the three as lost.

**Cause.** A shard that has none of a route's slots counts its gaps only up to when it last lost a slot, so that a hot queue there hides no lost job. A restored shard takes its backup's time for that. It has forgotten that it had the queue afterwards, and so reported no gap.

**Fix.** Such a shard also counts its gaps up to its last cold start, since it cannot tell whether that followed a restore.

**Cost.** If a busy shard has pushed out its records from before a cold start, `lost` now says that it cannot tell of the takes from before then, even if that shard never had the route's keys.

**Test.** `a_shard_without_a_routes_keys_may_have_had_them_until_its_last_cold_start`.
