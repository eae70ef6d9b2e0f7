# A discarded transaction's tracked keys stayed in memory

**Fixed.** Found by an independent check of the guards.

**How it showed.** 40 idle connections kept 2.3 GB, outside every limit.

**Cause.** The copies were dropped only at the next request, and were not counted.

**Fix.** They count as unfinished input, and are dropped when the request ends.

**Cost.** None.

**Test.** `tracked_keys_count_as_unfinished_until_their_transaction_ends` in `crates/gateway/tests/pipelines/open_connections.rs`.
