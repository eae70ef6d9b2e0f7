# A graceful stop lost the jobs of workers that had just died

**Fixed.** Found by an independent check of large loads.

**How it showed.** 5,000 hung workers were killed, each with a job of 8 kB unread. Their node was stopped eleven seconds later, and about 3,000 jobs were in neither the list nor the ledger.

**Cause.** Only the gateway has those copies. It sent 256 KiB of them in each settlement, and the same ones until they were answered, which is 1 MB a second. A stop gave up after 4 s.

**Fix.** Each settlement carries a new parcel, and up to 16 are in flight while their commits stay quick (`gateway/src/shards/reports.rs`). The 5,000 jobs are listed in 3 s.
A node waits for that before it leaves, and [saves what is left](stop-of-all-nodes-never-ended.md).

**Cost.** A node that cannot reach the shard of such a job takes 20 s longer to stop. A crash in those seconds still leaves the jobs only in the history.

**Test.** `a_node_stays_until_it_has_listed_the_jobs_of_a_worker_that_has_died` in `crates/sim/tests/cluster/unread.rs`, and the tests in `reports.rs`.
