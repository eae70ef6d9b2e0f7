# Refused writes froze a node with thousands of script workers

**Fixed.** Found by an independent check under heavy load.

**How it showed.** 100,000 writes to a dead shard, from the address of 5,000 workers, stopped the node for 6 to 8 s.

**Cause.** Each failed write walked through all of its host's follow-ups.

**Fix.** A host keeps the takers that are not yet in doubt, and the set of its requests.

**Cost.** Two small sets for each host.

**Test.** `a_failed_write_costs_no_more_beside_thousands_of_workers` in `crates/gateway/tests/pipelines/full_ledger.rs`.
