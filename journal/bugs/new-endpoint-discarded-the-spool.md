# A new `endpoint` discarded the spool

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** A bucket came back at another address. After `apply`, its whole outage was a gap.

**Cause.** The backlog belonged to one address, and its files were deleted under any other.

**Fix.** The backlog goes to whichever store the cluster has. If that is really a new one, those objects build on no snapshot, and are pruned.

**Test.** `a_store_that_returns_at_another_address_gets_the_log_of_its_outage` in `crates/sim/tests/cluster/archive.rs`.
