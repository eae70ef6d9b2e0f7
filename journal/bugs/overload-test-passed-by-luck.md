# A test of overload during a checkpoint passed by luck

**Fixed.** We found it when a change to starts moved its timing.

**How it showed.** With its start shifted by 1 to 777 ms, `it_does_so_too_if_the_overload_ends_during_a_checkpoint` failed in 6 of 11 runs.

**Cause.** The replicas' checkpoints drift apart, and some last under the 100 ms at which the test looked. So it might never see two at once, or it timed the recovery just as the other two began theirs.

**Fix.** All four now begin their first checkpoint together, and the test looks every 2 ms. Its limits are the same. A second test keeps the checks of the overload with a checkpoint every five seconds.

**Test.** Both passed with each of eight shifts.
