# 57. Other errors with no fault, and stalls

**Open.** The list has been sorted, and no time was left for a fix.

**How it showed.** [known-bugs.md](../known-bugs.md#errors-with-no-fault-and-stalls) lists them. The worst is a rebuild that fails 3 to 6% of pops on full machines. None loses data.

**Cause.** They differ, and some are not traced.

**Fix.** What is only slow has moved to [the page on performance](../../docs/performance.md#other-things-that-are-slow). Three items went with other fixes: the clocks that never met, the lane that closed again, and the simulator's throttled fetch.
The items with a seed were run again. A slow node still fails its region's writes in one drill. The seeds of the large writes pass, which proves little, since any change deals a seed another schedule.
The items that need separate or quiet machines, the rebuild among them, were not run again.

**Test.** `known_bug_57_a_link_that_suddenly_narrows_strands_no_job`, in `crates/sim/tests/cluster/known_bugs.rs`, which shows one of them, is expected to fail.
So is `known_bug_57_an_overloaded_witness_delays_nothing_in_a_region_of_two_nodes`, in `overload.rs` beside it.
