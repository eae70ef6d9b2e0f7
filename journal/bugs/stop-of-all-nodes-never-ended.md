# A stop of all nodes never ended

**Fixed.** Found by an independent check of the fix for [a stop that lost jobs](stop-lost-jobs-of-dead-workers.md).

**How it showed.** All nodes got SIGTERM while workers died with jobs unread. Some ran until they were killed.

**Cause.** A node waited without limit for a ledger to list those jobs, and the nodes that had none had taken its majority away.

**Fix.** It waits for 20 s, and then writes the jobs to `unlisted-jobs` in its folder. Its next start reports them, and deletes the file once they are listed. A ledger lists each removal once, so a repeat does no harm.

**Cost.** Release 0.2 ignores that file. A node that never runs again leaves those jobs only in the history.

**Test.** `a_node_that_stops_after_all_others_lists_its_jobs_in_doubt_when_it_is_back` in `crates/waybill/tests/returns.rs`.
