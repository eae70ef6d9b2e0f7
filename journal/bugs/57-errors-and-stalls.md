# 57. Other errors with no fault, and stalls

**Open.** No fix has been attempted yet.

**How it showed.** [known-bugs.md](../known-bugs.md#errors-with-no-fault-and-stalls) lists them. The worst is a rebuild that fails 3 to 6% of pops on full machines. None loses data.

**Cause.** They differ, and some are not traced.

**Fix.** Planned: run each again, fix those that break a promise, and move those that are only slow to the page on performance.

**Test.** `known_bug_57_a_link_that_suddenly_narrows_strands_no_job`, in `crates/sim/tests/cluster/known_bugs.rs`, which shows one of them, is expected to fail.
