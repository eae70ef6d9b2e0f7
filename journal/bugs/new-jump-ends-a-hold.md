# A jump of the monotonic clock ends a hold, and its connection is then refused for 10 s or more

**Open.** No fix has been attempted yet. Nothing is lost.

**How it showed.** In an independent check, one region's monotonic clocks jumped by two hours. The 26 held writes in flight there got `UNKNOWN`. Their three connections were then refused 289 later writes, although those were held too.

**Cause.** A hold runs by the monotonic clock alone, as it always has. The later refusals used to end after 20 ms, and now last as long as [bug 13's fix](13-hole-in-a-pipeline.md) needs.

**Fix.** Planned: count towards a hold only the time that the wall clock shows too.

**Test.** `known_bug_a_hold_outlasts_a_jump_of_the_monotonic_clock`, in `crates/gateway/tests/pipelines/holds.rs`, is expected to fail.
