# 56. The judges allow more than the promises do

**Open.** No fix has been attempted yet.

**How it showed.** `waybill check` counts answers that break the 1.5 s, and never fails a run for them. In a stormy run the simulator accepts any `TRYAGAIN` or `UNKNOWN`, at any node and time.

**Cause.** Allowances were added after failing runs, where the system should have been fixed.

**Fix.** Planned: remove each allowance that the promises do not justify, and fix what then fails.

**Test.** `known_bug_56_a_refusal_that_took_a_minute_fails_the_check`, in `crates/check/tests/planted.rs`, is expected to fail.
