# A push that was held through a standstill was judged as of too early a time

**Fixed from level 4.** Found by an independent test of the core, on real processes.

**How it showed.** Under a hold of ten minutes, the regions were parted two and two for 378 s. New jobs for a list in `unique_pushes` then got the error of an old retry.

**Cause.** A held push is judged as of the measured age less its wait. That age stands until the envelopes from before the outage are settled, so for a moment after the heal the outage was taken off twice.
That time lay before the shard had begun to keep traces. In an older shard, a push would instead count as the repeat of an item that had lapsed before it came, which the test shows.

**Fix.** The wait is taken off the age that a quorum has timed. The result is never above the measured age.

**Cost.** None that we know of.

**Test.** `so_is_one_that_was_held_while_its_shard_stood_still`. The refusal needs a race. One more run of its script showed it on neither build, and nor did two scenes of the simulator, so the cause is from the code and that test.
